//! When and where to dial each peer. Names are looked up on threads of their own, since a slow
//! resolver must not hold up the log. While one is slow or failing, its last answer is dialled.
//!
//! A peer's address comes from the cluster's list. That list may be older than this node's
//! configuration, as when the peer moved while this node was down, so the two are tried in turn.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::config::Config;
use crate::ids::NodeId;
use crate::lane::Lane;
use crate::roster::Node;

const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_millis(300);
/// How long a dial waits for the resolver, if it has answered before.
const LOOKUP: Duration = Duration::from_millis(500);

pub(super) struct Dialer {
    /// Addresses that replace all others, by the peer's name.
    overrides: BTreeMap<String, String>,
    /// The addresses in the configuration, by the peer's uid.
    configured: BTreeMap<u64, String>,
    attempts: BTreeMap<(NodeId, Lane), Attempts>,
}

#[derive(Default)]
struct Attempts {
    count: u32,
    next: Option<Instant>,
    /// One for the listed address, and one for the configured one.
    resolvers: [Resolver; 2],
}

#[derive(Default)]
struct Resolver {
    lookup: Option<(Instant, JoinHandle<Vec<SocketAddr>>)>,
    /// The name, and the last addresses that it had.
    known: (String, Vec<SocketAddr>),
}

impl Dialer {
    pub(super) fn new(config: &Config, overrides: BTreeMap<String, String>) -> Self {
        let configured = config.nodes.iter().map(|node| (node.uid, node.address.clone())).collect();
        Self { overrides, configured, attempts: BTreeMap::new() }
    }

    /// The address to dial now, if it is time to and the address is known.
    pub(super) fn poll(&mut self, node: &Node, lane: Lane, now: Instant) -> Option<SocketAddr> {
        let attempts = self.attempts.entry((node.id, lane)).or_default();
        if attempts.next > Some(now) {
            return None;
        }
        let names = match (self.overrides.get(&node.name), self.configured.get(&node.uid)) {
            (Some(only), _) => &[only][..],
            (None, Some(configured)) if *configured != node.address => &[&node.address, configured],
            (None, _) => &[&node.address],
        };
        let (round, turn) =
            (attempts.count as usize / names.len(), attempts.count as usize % names.len());
        let addresses = match names[turn].parse() {
            Ok(address) => vec![address],
            Err(_) => attempts.resolvers[turn].resolve(names[turn], now)?,
        };
        attempts.count += 1;
        attempts.next = Some(now + (FIRST_RETRY * attempts.count).min(LONGEST_RETRY));
        addresses.into_iter().cycle().nth(round % 64)
    }

    pub(super) fn succeeded(&mut self, node: NodeId, lane: Lane) {
        self.attempts.entry((node, lane)).or_default().count = 0;
    }
}

impl Resolver {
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
        let mut resolver = Resolver { lookup, known };
        assert_eq!(resolver.resolve(name, now), None);
        assert_eq!(resolver.resolve(name, now + LOOKUP).as_ref(), Some(&addresses));

        release.send(Vec::new()).unwrap();
        while resolver.lookup.is_some() {
            assert_eq!(resolver.resolve(name, now + LOOKUP).as_ref(), Some(&addresses));
        }
    }
}
