//! When and where to dial each peer. Names are looked up on threads of their own, since a slow
//! resolver must not hold up the log. While one is slow or failing, its last answer is dialled.
//! If that has several addresses, another thread races them.
//!
//! A peer's address comes from the cluster's list. That list may be older than this node's
//! configuration, as when the peer moved while this node was down, so the two are tried in turn. So is
//! the address that an earlier run had learned, as an emptied node's list is only its configuration.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use hawser_net::Resolver;
use mio::net::TcpStream;

use crate::config::Config;
use crate::ids::NodeId;
use crate::lane::Lane;
use crate::node_list::Node;

const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_millis(300);
/// How long a dial waits for the resolver, if it has answered before.
const LOOKUP: Duration = Duration::from_millis(500);
/// The first and the longest gap between warnings of a silent peer. It doubles.
const WARNING_GAP: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(3600));

pub(super) struct Dialer {
    /// Addresses that replace all others, by the peer's name.
    overrides: BTreeMap<String, String>,
    /// The addresses in the configuration, by the peer's uid.
    configured: BTreeMap<u64, String>,
    /// Those that an earlier run had learned, likewise.
    pub(super) learned: BTreeMap<u64, String>,
    attempts: BTreeMap<(NodeId, Lane), Attempts>,
}

#[derive(Default)]
struct Attempts {
    count: u32,
    next: Option<Instant>,
    /// One for each address that a peer may have.
    resolvers: [Resolver; 3],
    race: Option<JoinHandle<io::Result<TcpStream>>>,
    /// The last reason that was logged, since the link was last up.
    failure: Option<String>,
    /// When its silence was last warned of since then, and the gap until the next warning.
    warned: Option<(Instant, Duration)>,
}

impl Dialer {
    pub(super) fn new(config: &Config, overrides: BTreeMap<String, String>) -> Self {
        let configured = config.nodes.iter().map(|node| (node.uid, node.address.clone())).collect();
        Self { overrides, configured, learned: BTreeMap::new(), attempts: BTreeMap::new() }
    }

    /// A socket that is connected or connecting, if it is time for one and the address is known.
    /// A race gives each address `timeout`. The caller times any other attempt.
    pub(super) fn poll(
        &mut self,
        node: &Node,
        lane: Lane,
        timeout: Duration,
        now: Instant,
    ) -> Option<io::Result<TcpStream>> {
        let attempts = self.attempts.entry((node.id, lane)).or_default();
        if attempts.race.is_some() {
            return attempts.race.take_if(|race| race.is_finished()).map(outcome);
        }
        if attempts.next > Some(now) {
            return None;
        }
        let mut names = vec![&node.address];
        for name in [&self.configured, &self.learned].into_iter().filter_map(|it| it.get(&node.uid))
        {
            names.extend((!names.contains(&name)).then_some(name));
        }
        let names = self.overrides.get(&node.name).map_or(names, |only| vec![only]);
        let (round, turn) =
            (attempts.count as usize / names.len(), attempts.count as usize % names.len());
        let addresses = match names[turn].parse() {
            Ok(address) => Ok(vec![address]),
            Err(_) => attempts.resolvers[turn].resolve(names[turn], LOOKUP, now)?,
        };
        attempts.count += 1;
        attempts.next = Some(now + (FIRST_RETRY * attempts.count).min(LONGEST_RETRY));
        addresses.and_then(|addresses| attempts.connect(addresses, round, timeout)).transpose()
    }

    pub(super) fn succeeded(&mut self, node: NodeId, lane: Lane) {
        let attempts = self.attempts.entry((node, lane)).or_default();
        (attempts.count, attempts.failure, attempts.warned) = (0, None, None);
    }

    /// Whether to warn that a dial of a peer's log lane has had no answer.
    pub(super) fn is_silence_news(&mut self, node: NodeId, now: Instant) -> bool {
        self.attempts.entry((node, Lane::Log)).or_default().is_silence_news(now)
    }

    /// Logs why a peer cannot be reached, unless the last attempt failed in the same way.
    pub(super) fn failed(&mut self, node: NodeId, lane: Lane, error: &io::Error) {
        let (attempts, why) =
            (self.attempts.entry((node, lane)).or_default(), hawser_net::explain(error));
        if lane == Lane::Log && attempts.failure.as_ref() != Some(&why) {
            tracing::info!(peer = node.0, why, "cannot connect to a peer");
            attempts.failure = Some(why);
        }
    }
}

impl Attempts {
    fn is_silence_news(&mut self, now: Instant) -> bool {
        let gap = match self.warned {
            Some((at, gap)) if now < at + gap => return false,
            Some((_, gap)) => WARNING_GAP.1.min(2 * gap),
            None => WARNING_GAP.0,
        };
        self.warned = Some((now, gap));
        true
    }

    /// `None` if a race has begun.
    fn connect(
        &mut self,
        mut addresses: Vec<SocketAddr>,
        round: usize,
        timeout: Duration,
    ) -> io::Result<Option<TcpStream>> {
        if let [only] = addresses[..] {
            return TcpStream::connect(only).map(Some);
        }
        // They take turns to go first, as the winner may turn out not to be the peer.
        let first = round.checked_rem(addresses.len()).ok_or(io::ErrorKind::AddrNotAvailable)?;
        addresses.rotate_left(first);
        self.race = Some(thread::Builder::new().spawn(move || {
            let socket = hawser_net::race(addresses, timeout)?;
            socket.set_nonblocking(true)?;
            Ok(TcpStream::from_std(socket))
        })?);
        Ok(None)
    }
}

fn outcome<T>(thread: JoinHandle<io::Result<T>>) -> io::Result<T> {
    thread.join().unwrap_or_else(|_| Err(io::Error::other("its thread panicked")))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug XP7.
    #[test]
    fn a_silent_peer_is_warned_of_at_doubling_gaps() {
        let (mut attempts, began) = (Attempts::default(), Instant::now());
        let warned =
            (0..100).filter(|it| attempts.is_silence_news(began + Duration::from_secs(*it)));
        assert!(warned.eq([0, 5, 15, 35, 75]));
    }

    #[test]
    fn one_attempt_reaches_a_peer_whose_first_address_is_silent() {
        let [silent, live] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = [&silent, &live].map(|it| it.local_addr().unwrap());
        // A listener whose backlog is full drops each SYN.
        socket2::SockRef::from(&silent).listen(0).unwrap();
        let _queued = std::net::TcpStream::connect(addresses[0]).unwrap();

        let mut attempts = Attempts::default();
        attempts.connect(addresses.into(), 0, Duration::from_secs(60)).unwrap();
        assert_eq!(outcome(attempts.race.unwrap()).unwrap().peer_addr().unwrap(), addresses[1]);
    }
}
