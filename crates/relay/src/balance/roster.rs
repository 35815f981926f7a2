//! What edges and their relays tell each other of their load, four times a second.

use serde::{Deserialize, Serialize};

use super::{Report, Site};

/// What an edge says of itself. Its name comes from its certificate.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct EdgeReport {
    pub(crate) region: u32,
    /// Where devices reach it.
    pub(crate) address: String,
    pub(crate) load: Report,
    pub(crate) is_draining: bool,
}

/// What a relay tells all its edges.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// Every relay that it hears from, itself included, and its region's edges.
    pub(crate) listings: Vec<Listing>,
    /// The edges that the operator wants drained.
    pub(crate) to_drain: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub(crate) site: Site,
    pub(crate) load: Report,
    /// The relay that feeds it, if it is an edge.
    pub(crate) feeder: Option<String>,
}
