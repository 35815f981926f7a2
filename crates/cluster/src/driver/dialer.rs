//! When and where to dial each peer. Names are looked up on threads of their own, since a slow
//! resolver must not hold up the log. While one is slow or failing, its last answer is dialled.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::ids::NodeId;
use crate::lane::Lane;
use crate::roster::Node;

const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_millis(300);
/// How long a dial waits for the resolver, if it has answered before.
const LOOKUP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Dialer(BTreeMap<(NodeId, Lane), Attempts>);

#[derive(Default)]
struct Attempts {
    count: u32,
    next: Option<Instant>,
    lookup: Option<(Instant, JoinHandle<Vec<SocketAddr>>)>,
    /// The name, and the last addresses that it had.
    known: (String, Vec<SocketAddr>),
}

impl Dialer {
    /// The address to dial now, if it is time to and the address is known.
    pub(super) fn poll(&mut self, node: &Node, lane: Lane, now: Instant) -> Option<SocketAddr> {
        let attempts = self.0.entry((node.id, lane)).or_default();
        if attempts.next > Some(now) {
            return None;
        }
        let addresses = match node.address.parse() {
            Ok(address) => vec![address],
            Err(_) => attempts.resolve(&node.address, now)?,
        };
        attempts.count += 1;
        attempts.next = Some(now + (FIRST_RETRY * attempts.count).min(LONGEST_RETRY));
        addresses.into_iter().cycle().nth((attempts.count as usize - 1) % 64)
    }

    pub(super) fn succeeded(&mut self, node: NodeId, lane: Lane) {
        self.0.entry((node, lane)).or_default().count = 0;
    }
}

impl Attempts {
    /// `None` while the answer is worth waiting for.
    fn resolve(&mut self, name: &str, now: Instant) -> Option<Vec<SocketAddr>> {
        if self.known.0 != name {
            (self.known, self.lookup) = ((name.to_owned(), Vec::new()), None);
        }
        if let Some((_, lookup)) = self.lookup.take_if(|(_, lookup)| lookup.is_finished()) {
            match lookup.join().unwrap_or_default() {
                none if none.is_empty() => tracing::debug!(name, "a peer's name has no address"),
                addresses => self.known.1 = addresses,
            }
        } else if let Some((began, _)) = self.lookup {
            (now >= began + LOOKUP).then_some(())?;
        } else {
            let name = name.to_owned();
            let lookup = move || name.to_socket_addrs().into_iter().flatten().collect();
            self.lookup = thread::Builder::new().spawn(lookup).ok().map(|thread| (now, thread));
            return None;
        }
        Some(self.known.1.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_addresses_are_dialled_while_the_resolver_hangs_and_when_it_fails() {
        let (name, addresses) = ("quay:7401", vec![SocketAddr::from(([10, 0, 0, 1], 7401))]);
        let ((release, hang), now) = (std::sync::mpsc::channel(), Instant::now());
        let lookup = Some((now, thread::spawn(move || hang.recv().unwrap())));
        let known = (name.into(), addresses.clone());
        let mut attempts = Attempts { lookup, known, ..Attempts::default() };
        assert_eq!(attempts.resolve(name, now), None);
        assert_eq!(attempts.resolve(name, now + LOOKUP).as_ref(), Some(&addresses));

        release.send(Vec::new()).unwrap();
        while attempts.lookup.is_some() {
            assert_eq!(attempts.resolve(name, now + LOOKUP).as_ref(), Some(&addresses));
        }
    }
}
