//! When and where to dial each peer. Names are looked up on threads of their own, since a slow
//! resolver must not hold up the log.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::ids::NodeId;
use crate::lane::Lane;
use crate::roster::Node;

const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Dialer(BTreeMap<(NodeId, Lane), Attempts>);

#[derive(Default)]
struct Attempts {
    count: u32,
    next: Option<Instant>,
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
}

impl Dialer {
    /// The address to dial now, if it is time to and the address is known.
    pub(super) fn poll(&mut self, node: &Node, lane: Lane, now: Instant) -> Option<SocketAddr> {
        let attempts = self.0.entry((node.id, lane)).or_default();
        if attempts.next > Some(now) {
            return None;
        }
        let addresses = if let Ok(address) = node.address.parse() {
            vec![address]
        } else if let Some(lookup) = attempts.lookup.take_if(|lookup| lookup.is_finished()) {
            lookup.join().unwrap_or_default()
        } else {
            if attempts.lookup.is_none() {
                let name = node.address.clone();
                let lookup = move || name.to_socket_addrs().into_iter().flatten().collect();
                attempts.lookup = thread::Builder::new().spawn(lookup).ok();
            }
            return None;
        };
        attempts.count += 1;
        attempts.next = Some(now + (FIRST_RETRY * attempts.count).min(LONGEST_RETRY));
        addresses.into_iter().cycle().nth((attempts.count as usize - 1) % 64)
    }

    pub(super) fn succeeded(&mut self, node: NodeId, lane: Lane) {
        self.0.entry((node, lane)).or_default().count = 0;
    }
}
