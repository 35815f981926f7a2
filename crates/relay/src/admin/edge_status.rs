//! What a relay knows of an edge that it feeds.

use serde::{Deserialize, Serialize};

/// An edge, by its latest report.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeStatus {
    /// The name in its certificate.
    pub name: String,
    /// The region whose devices it takes.
    pub region: String,
    /// Where they reach it.
    pub address: String,
    /// How many it has.
    pub devices: u32,
    /// How many more it may have. Zero unless it is serving.
    pub room: u32,
    /// How long a record takes to leave it.
    pub delay_ms: u32,
    /// Whether it is giving up its devices, to stop.
    pub is_draining: bool,
}
