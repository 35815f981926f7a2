//! Choosing which node passes this node's payloads on to each region.
//!
//! A region's nodes take turns, so that all send alike. One whose heartbeats have lately been much
//! later than its neighbours' is passed over.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::ids::NodeId;
use crate::node_list::NodeList;
use crate::payload::Sources;

/// Forwarding costs packets, so it must save the leader at least this much.
const MIN_SAVED_BYTES: usize = 8 << 10;
/// Whatever is proposed within this time has one forwarder, and so shares frames.
const TURN: Duration = Duration::from_millis(2);
/// A forwarder sends its bytes many times over, so a burst is shared out in turns of this size.
const TURN_BYTES: usize = 96 << 10;
/// A node is passed over if it is later than twice its region's median by this much.
const LATENESS_MARGIN: Duration = Duration::from_millis(5);
/// Requests that come within this time of each other are put down to one fault.
const INCIDENT: Duration = Duration::from_millis(500);
/// After two faults within this time, standbys get copies of their own for as long again.
const HEDGE: Duration = Duration::from_secs(10);

/// Whether an entry of this size reaches a region of this many nodes through one of them.
pub fn forwarding_pays(nodes: usize, entry_bytes: usize) -> bool {
    nodes.saturating_sub(1).saturating_mul(entry_bytes) >= MIN_SAVED_BYTES
}

/// One region, as this node feeds it.
pub(crate) struct Region {
    /// In order of id.
    pub(crate) nodes: Vec<NodeId>,
    /// This node, if it is one of them.
    own: Option<NodeId>,
    turn: Option<Turn>,
    /// Where the turns begin, so that leaders do not all choose alike.
    first_turn: usize,
    last_incident: Option<Instant>,
    hedged_until: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Turn {
    node: NodeId,
    until: Instant,
    bytes_left: usize,
}

impl Region {
    pub(crate) fn all(node_list: &NodeList, own: NodeId) -> Vec<Self> {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        node_list.members().for_each(|node| regions.entry(&node.region).or_default().push(node.id));
        let region = |nodes: Vec<NodeId>| Self {
            own: nodes.contains(&own).then_some(own),
            nodes,
            turn: None,
            first_turn: own.0.into(),
            last_incident: None,
            hedged_until: None,
        };
        regions.into_values().map(region).collect()
    }

    /// Chooses among two or more `recipients`, which come in order of id, each with its
    /// [lateness](crate::peer::Peer::lateness). Gives none when it is this node's own turn.
    pub(crate) fn choose(
        &mut self,
        recipients: &[(NodeId, Duration)],
        bytes: usize,
        now: Instant,
    ) -> Option<Sources> {
        let mut prompt = prompt_nodes(recipients);
        prompt.extend(self.own);
        prompt.sort_unstable();
        let (at, until, left) = match self.turn {
            Some(Turn { node, until, bytes_left }) if now < until && bytes <= bytes_left => {
                (prompt.partition_point(|it| *it < node), until, bytes_left)
            }
            Some(last) => (prompt.partition_point(|it| *it <= last.node), now + TURN, TURN_BYTES),
            None => (self.first_turn, now + TURN, TURN_BYTES),
        };
        let forwarder = prompt[at % prompt.len()];
        self.turn = Some(Turn { node: forwarder, until, bytes_left: left.saturating_sub(bytes) });
        let next = [prompt[(at + 1) % prompt.len()], recipients[0].0, recipients[1].0];
        let standby = self.own.or(next.into_iter().find(|node| *node != forwarder))?;
        (forwarder != standby).then_some(Sources { forwarder, standby })
    }

    /// One of its standbys has had to ask this node for a payload.
    pub(crate) fn note_late_forwarder(&mut self, now: Instant) {
        if self.last_incident.is_none_or(|last| now >= last + INCIDENT)
            && self.last_incident.replace(now).is_some_and(|last| now < last + HEDGE)
        {
            self.hedged_until = Some(now + HEDGE);
        }
    }

    /// Whether its standbys are to be sent each payload unasked. That doubles the bytes that enter
    /// the region, and saves a wide-area round trip whenever a forwarder is late.
    pub(crate) fn is_hedged(&self, now: Instant) -> bool {
        self.hedged_until > Some(now)
    }
}

/// At least half of `nodes`.
fn prompt_nodes(nodes: &[(NodeId, Duration)]) -> Vec<NodeId> {
    let mut sorted = Vec::from_iter(nodes.iter().map(|(_, lateness)| *lateness));
    sorted.sort_unstable();
    let (least, median) = (sorted[0], sorted[(sorted.len() - 1) / 2]);
    let limit = median + (median - least) + LATENESS_MARGIN;
    nodes.iter().filter(|(_, lateness)| *lateness <= limit).map(|(node, _)| *node).collect()
}
