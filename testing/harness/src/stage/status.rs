//! Asks a relay's administration port what any operator could.

use std::net::SocketAddr;
use std::time::Duration;

use hawser_relay::admin::read_page;
use serde::Deserialize;

const TIMEOUT: Duration = Duration::from_millis(300);
/// An overloaded node is slow to answer, and totals over the cluster need every node's figures.
const METRICS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
pub(super) struct Status {
    pub(super) ready: bool,
    /// The time on which the nodes' clocks agree.
    pub(super) time_ms: u64,
    pub(super) shards: Vec<Shard>,
}

#[derive(Deserialize)]
pub(super) struct Shard {
    pub(super) shard: u16,
    pub(super) leader: Option<String>,
}

impl Status {
    /// `None` if the node does not answer promptly.
    pub(super) fn of(admin: SocketAddr) -> Option<Self> {
        serde_json::from_str(&get(admin, "/status")?).ok()
    }
}

pub(super) fn metrics(admin: SocketAddr) -> Option<String> {
    read_page(admin, "/metrics", METRICS_TIMEOUT)
}

pub(super) fn get(admin: SocketAddr, path: &str) -> Option<String> {
    read_page(admin, path, TIMEOUT)
}
