//! Where a request came from, and when.

use std::time::Instant;

use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

/// A connected device, and the way back to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The node that it is connected to.
    pub node: u32,
    /// Its connection there.
    pub session: u64,
    /// Who it proved to be.
    pub device: DeviceId,
    /// Whether that node is in this node's region.
    pub near: bool,
}

/// The time, by both clocks.
#[derive(Debug, Clone, Copy)]
pub struct Now {
    /// For leases and other deadlines.
    pub instant: Instant,
    /// The cluster's agreed wall clock, from which the logs take their time.
    pub wall_ms: u64,
}
