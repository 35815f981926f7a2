//! The pace at which a node that is behind fetches from each of its peers.
//!
//! A peer has one request at a time, whatever the shard. The request's size is a delay-based
//! congestion window, as in LEDBAT (RFC 6817): it is sized to take one heartbeat longer than the
//! distance. So fetching fills whichever link is narrowest, keeps no longer a queue than that in
//! front of anything else, and takes most from the peers that have most room. A request to another
//! region takes two, or that link would idle for much of each round trip.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::config::Timing;
use crate::ids::{NodeId, ShardId};
use crate::peer::Peer;

const MIN_BYTES: u32 = 8 << 10;
pub(crate) const MAX_FETCH_BYTES: u32 = 8 << 20;
/// Added at each answer from another region, so that importers come to equal shares of their link.
const INCREASE_BYTES: u32 = 4000;
/// After this many late answers of the least size, the delay is taken to have some other cause.
const LATE_ANSWERS: u8 = 4;
/// A window that has gone unused for this long says nothing of the link.
const IDLE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct FetchWindows {
    windows: BTreeMap<NodeId, Window>,
    /// The number of the last request to any peer.
    number: u64,
}

struct Window {
    bytes: u32,
    /// When the last request left.
    asked: Instant,
    /// Its shard and its number, until it is answered.
    awaited: Option<(ShardId, u64)>,
    late_answers: u8,
    /// Delay that a smaller window does not cure, as when either node is short of processor time.
    other_delay: Duration,
}

impl FetchWindows {
    /// How much a peer may be asked for, unless it has yet to answer.
    pub(crate) fn room(&self, node: NodeId) -> Option<u32> {
        self.windows
            .get(&node)
            .map_or(Some(MIN_BYTES), |it| it.awaited.is_none().then_some(it.bytes))
    }

    pub(crate) fn awaits(&self, node: NodeId, shard: ShardId) -> bool {
        self.windows.get(&node).and_then(|it| it.awaited).is_some_and(|(it, _)| it == shard)
    }

    /// Returns the number that the request is to have.
    pub(crate) fn note_request(&mut self, node: NodeId, shard: ShardId, now: Instant) -> u64 {
        self.number += 1;
        let window = self.windows.entry(node).or_insert(Window {
            bytes: MIN_BYTES,
            asked: now,
            awaited: None,
            late_answers: 0,
            other_delay: Duration::ZERO,
        });
        (window.asked, window.awaited) = (now, Some((shard, self.number)));
        self.number
    }

    /// `arrived` is when the answer came, less the round trip without queues.
    pub(crate) fn note_answer(
        &mut self,
        (node, number): (NodeId, u64),
        bytes: usize,
        (arrived, is_far): (Instant, bool),
        timing: &Timing,
    ) {
        if let Some(window) = self.windows.get_mut(&node)
            && window.awaited.take_if(|(_, it)| *it == number).is_some()
        {
            window.resize(bytes, arrived.saturating_duration_since(window.asked), is_far, timing);
        }
    }

    /// Gives up the requests whose answers are not coming, and forgets idle windows.
    pub(crate) fn expire(&mut self, peers: &BTreeMap<NodeId, Peer>, now: Instant, timing: &Timing) {
        self.windows.retain(|node, window| {
            let (Some(peer), age) = (peers.get(node), now - window.asked) else { return false };
            let is_silent = age.min(peer.held(now)) > timing.election_timeout;
            let is_lost = age > timing.touch_timeout() && !peer.is_sending_batch();
            if window.awaited.is_some() { !is_silent && !is_lost } else { age < IDLE }
        });
    }
}

impl Window {
    fn resize(&mut self, bytes: usize, delay: Duration, is_far: bool, timing: &Timing) {
        // Importers share a link, so one that took the others' queue for another cause would starve
        // them. Their target grows only as the election timeout does, when the cluster is starved.
        let (target, increase) = match is_far {
            true => ((2 * timing.heartbeat).max(timing.election_timeout / 3), INCREASE_BYTES),
            false => (timing.heartbeat + self.other_delay, 0),
        };
        let factor = target.div_duration_f64(delay).clamp(0.5, 2.0);
        let is_late_anyway = factor < 1.0 && self.bytes == MIN_BYTES;
        self.late_answers = if is_late_anyway { self.late_answers + 1 } else { 0 };
        if self.late_answers == LATE_ANSWERS {
            (self.late_answers, self.other_delay) = (0, delay.min(timing.election_timeout / 3));
        }
        // An answer that did not fill the window says nothing of a larger one.
        let (window, used) = (f64::from(self.bytes), bytes as f64);
        let next = if factor < 1.0 { window * factor } else { window.max(used * factor) };
        self.bytes = (next as u32 + increase).clamp(MIN_BYTES, MAX_FETCH_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after 50 answers that each take `fixed_ms`, and their time on the link.
    fn settled_window(bytes_per_s: u32, fixed_ms: u64) -> u32 {
        let (mut windows, now) = (FetchWindows::default(), Instant::now());
        let (node, shard) = (NodeId(0), ShardId(0));
        for _ in 0..50 {
            let bytes = windows.room(node).unwrap();
            let number = windows.note_request(node, shard, now);
            assert_eq!(windows.room(node), None);
            let took = Duration::from_secs(bytes.into()) / bytes_per_s;
            let arrived = now + took + Duration::from_millis(fixed_ms);
            windows.note_answer(
                (node, number),
                bytes as usize,
                (arrived, false),
                &Timing::default(),
            );
        }
        windows.room(node).unwrap()
    }

    #[test]
    fn a_request_is_for_what_the_link_carries_in_a_heartbeat() {
        assert_eq!([200_000, 50_000_000].map(|it| settled_window(it, 0)), [20_000, 5_000_000]);
    }

    /// Bug N611. Two requests would be under way from then on, and each entry would come twice.
    #[test]
    fn a_late_answer_does_not_pass_for_that_to_the_next_request() {
        let (mut windows, node, now) = (FetchWindows::default(), NodeId(0), Instant::now());
        let late = windows.note_request(node, ShardId(0), now);
        windows.expire(&BTreeMap::new(), now, &Timing::default());
        let next = windows.note_request(node, ShardId(0), now);
        let has_room = [late, next].map(|number| {
            windows.note_answer((node, number), 1, (now, false), &Timing::default());
            windows.room(node).is_some()
        });
        assert_eq!(has_room, [false, true]);
    }

    #[test]
    fn a_delay_that_fetching_does_not_cause_does_not_stop_it() {
        assert!(settled_window(50_000_000, 150) > 1 << 20);
    }
}
