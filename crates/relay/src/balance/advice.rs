//! What the balance tells a relay's or an edge's gateways.

/// Where a node's devices would be better off.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Advice {
    /// The delay that they get here.
    pub delay_ms: u32,
    /// Whether that is clearly worse than at other relays.
    pub is_slow: bool,
    /// Whether it is so much worse that the node should take next to no newcomers.
    pub is_late: bool,
    /// Whether another relay that is not slow has room beyond its reserve.
    pub has_room_elsewhere: bool,
    /// Whether this one has.
    pub has_room: bool,
    /// Whether this is a relay that is giving all its devices to edges.
    pub unloads: bool,
    /// The other relays, and the region's edges.
    pub destinations: Vec<Destination>,
}

/// Another relay or an edge, and how many devices each gateway should send it. A fraction is a probability.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Destination {
    /// Its name.
    pub relay: String,
    /// Its region, as devices number them.
    pub region: u32,
    /// Its address, if it is an edge.
    pub edge: Option<String>,
    /// Whether it has so many more devices than other edges that no group should gather there.
    pub is_crowded: bool,
    /// Whether it has so many more long backlogs than other edges that it should be given no more.
    pub has_many_readers: bool,
    /// How much sooner it would deliver a record.
    pub gain_ms: u32,
    /// Its share of the devices that cannot be served here, in proportion to the others'.
    pub weight: f64,
    /// How many devices to refer to it.
    pub referrals: f64,
    /// How many besides, of those whose home is its region.
    pub returns: f64,
    /// The share that it should have of the devices that wait for a turn at history.
    pub backlog_share: f64,
}

impl Advice {
    /// The same for each of so many gateways.
    pub(crate) fn divided(mut self, gateways: usize) -> Self {
        for to in &mut self.destinations {
            to.referrals /= gateways as f64;
            to.returns /= gateways as f64;
        }
        self
    }
}
