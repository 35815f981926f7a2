//! Asks a relay's administration port what any operator could.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use serde::Deserialize;

const TIMEOUT: Duration = Duration::from_millis(300);
/// An overloaded node is slow to answer, and totals over the cluster need every node's figures.
const METRICS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
pub(super) struct Status {
    pub(super) ready: bool,
    /// The time on which the nodes' clocks agree.
    pub(super) time_ms: u64,
    #[serde(default)]
    pub(super) unconfirmed_leap_ms: u64,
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
    get_within(METRICS_TIMEOUT, admin, "/metrics").filter(|page| page.starts_with('#'))
}

pub(super) fn get(admin: SocketAddr, path: &str) -> Option<String> {
    get_within(TIMEOUT, admin, path)
}

fn get_within(timeout: Duration, admin: SocketAddr, path: &str) -> Option<String> {
    let mut stream = TcpStream::connect_timeout(&admin, timeout).ok()?;
    stream.set_read_timeout(Some(timeout)).ok()?;
    let request = format!("GET {path} HTTP/1.1\r\nHost: {admin}\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok()?;
    Some(response.split_once("\r\n\r\n")?.1.to_owned())
}
