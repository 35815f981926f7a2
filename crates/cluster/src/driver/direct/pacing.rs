//! What the direct lane writes next, and when.
//!
//! Requests pass whatever else waits, and are not paced. Behind the answers that a busy node owes,
//! its own would be so late that it asked for next to nothing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::egress::CROWDED;

/// Datagrams are dropped while this much waits for their peer.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// About the most that is encrypted for one write.
const WRITE_BYTES: usize = 256 << 10;
/// The least and most pace of all the links together, once the node's way out has been [crowded](CROWDED).
/// The peak's steady catching up takes 50 MiB a second, and with less than that its backlog would grow.
const PACED_BYTES_PER_S: (u32, u32) = (64 << 20, 512 << 20);
/// That pace loses one part in the first of these at each review that finds the way crowded, and gains
/// one in the second at any other. So it settles where a third of them do.
const PACE_STEPS: (u32, u32) = (8, 16);
const PACE_REVIEW: Duration = Duration::from_millis(100);
/// A write of less than this is small. A link pays for its packet, and the acknowledgement, as for a full one.
const SMALL_BYTES: usize = 48 << 10;
/// All the links together make small writes this far apart, once they are so many ahead. A node that is
/// busy with many peers then gathers several fetches in a packet, and one that is not holds nothing up.
const SMALL_WRITES: (Duration, u32) = (Duration::from_millis(2), 100);

/// Decides the [`Pacer`]'s rate, on the network's thread.
pub(super) struct Pace {
    in_force: Arc<AtomicU32>,
    bytes_per_s: u32,
    next_review: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Pacer {
    /// Zero while there is no limit.
    bytes_per_s: Arc<AtomicU32>,
    next_write: Option<Instant>,
    /// When the small writes so far are paid for.
    small_paid_at: Option<Instant>,
}

/// What a [`Pacer`] allows at one moment.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    pub(super) answers: bool,
    small_writes: bool,
}

/// The datagrams that wait for one peer.
#[derive(Default)]
pub(super) struct Queue {
    requests: VecDeque<Bytes>,
    answers: VecDeque<Bytes>,
    request_bytes: usize,
    answer_bytes: usize,
}

impl Pace {
    pub(super) fn new(pacer: &Pacer) -> Self {
        let in_force = pacer.bytes_per_s.clone();
        Self { in_force, bytes_per_s: PACED_BYTES_PER_S.0, next_review: None }
    }

    pub(super) fn review(&mut self, delay: Duration, is_paced: bool, now: Instant) {
        if self.next_review.is_none_or(|at| at <= now) {
            self.next_review = Some(now + PACE_REVIEW);
            let (rate, (least, most)) = (self.bytes_per_s, PACED_BYTES_PER_S);
            self.bytes_per_s = match delay >= CROWDED {
                true => least.max(rate - rate / PACE_STEPS.0),
                false => most.min(rate + rate / PACE_STEPS.1),
            };
        }
        self.in_force.store(if is_paced { self.bytes_per_s } else { 0 }, Relaxed);
    }
}

impl Pacer {
    /// Timers are coarser than a small write's share of the pace, so writes may be this far ahead.
    const SLACK: Duration = Duration::from_millis(2);

    pub(super) fn allowance(&mut self, now: Instant) -> Allowance {
        self.next_write.take_if(|at| *at <= now);
        let (gap, ahead) = SMALL_WRITES;
        Allowance {
            answers: self.next_write.is_none_or(|at| at <= now + Self::SLACK),
            small_writes: self.small_paid_at.is_none_or(|at| at <= now + ahead * gap),
        }
    }

    /// How long until it allows more than it does now.
    pub(super) fn wait(&self, now: Instant) -> Duration {
        let (gap, ahead) = SMALL_WRITES;
        let left = [(self.next_write, Self::SLACK), (self.small_paid_at, ahead * gap)]
            .map(|(at, early)| at?.checked_duration_since(now + early));
        left.into_iter().flatten().min().unwrap_or_default().max(Duration::from_millis(1))
    }

    pub(super) fn spend(&mut self, bytes: usize, now: Instant) {
        let time = Duration::from_secs(bytes as u64).checked_div(self.bytes_per_s.load(Relaxed));
        self.next_write = time.map(|time| self.next_write.unwrap_or(now) + time);
        if bytes < SMALL_BYTES {
            self.small_paid_at = self.small_paid_at.max(Some(now)).map(|at| at + SMALL_WRITES.0);
        }
    }
}

impl Allowance {
    pub(super) const ALL: Self = Self { answers: true, small_writes: true };
}

impl Queue {
    pub(super) fn push(&mut self, datagram: Bytes, is_request: bool) {
        if self.request_bytes + self.answer_bytes < MAX_QUEUED_BYTES {
            let (queue, bytes) = match is_request {
                true => (&mut self.requests, &mut self.request_bytes),
                false => (&mut self.answers, &mut self.answer_bytes),
            };
            *bytes += datagram.len();
            queue.push_back(datagram);
        }
    }

    pub(super) fn has_write(&self, allowed: Allowance) -> bool {
        let bytes = self.request_bytes + if allowed.answers { self.answer_bytes } else { 0 };
        let has_any = !self.requests.is_empty() || allowed.answers && !self.answers.is_empty();
        bytes >= SMALL_BYTES || allowed.small_writes && has_any
    }

    /// The frames of the next write, and their size.
    pub(super) fn take_write(&mut self, allowed: Allowance) -> (Vec<Bytes>, usize) {
        let (mut frames, mut bytes) = (Vec::new(), 0);
        for (queue, queued_bytes, may_leave) in [
            (&mut self.requests, &mut self.request_bytes, true),
            (&mut self.answers, &mut self.answer_bytes, allowed.answers),
        ] {
            while let Some(frame) = queue.pop_front_if(|_| may_leave && bytes < WRITE_BYTES) {
                (bytes, *queued_bytes) = (bytes + frame.len(), *queued_bytes - frame.len());
                frames.push(frame);
            }
        }
        (frames, bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowded_node_sends_at_the_pace_however_small_its_writes() {
        for bytes in [1000, WRITE_BYTES] {
            let (mut pacer, began, mut sent) = (Pacer::default(), Instant::now(), 0);
            Pace::new(&pacer).review(CROWDED, true, began);
            for now in (0..1000).map(|ms| began + Duration::from_millis(ms)) {
                while pacer.allowance(now).answers {
                    pacer.spend(bytes, now);
                    sent += bytes;
                }
            }
            assert_eq!(sent >> 20, 64);
        }
    }

    /// Bug XP8.
    #[test]
    fn the_pace_follows_what_the_way_out_has_room_for_and_is_never_below_its_least() {
        for (room_mib, least_mib, most_mib) in [(10, 64, 64), (150, 125, 160), (1000, 512, 512)] {
            let (pacer, began) = (Pacer::default(), Instant::now());
            let mut pace = Pace::new(&pacer);
            for review in 0..200 {
                let mib = pacer.bytes_per_s.load(Relaxed) >> 20;
                assert!(review < 50 || (least_mib..=most_mib).contains(&mib), "{mib}");
                pace.review(
                    CROWDED * u32::from(mib > room_mib),
                    true,
                    began + PACE_REVIEW * review,
                );
            }
        }
    }

    /// Bug XP8.
    #[test]
    fn requests_pass_answers_and_do_not_wait_for_the_pace() {
        let (mut queue, answer) = (Queue::default(), Bytes::from(vec![0; WRITE_BYTES]));
        (0..2).for_each(|_| queue.push(answer.clone(), false));
        queue.push("first".into(), true);
        let unpaid = Allowance { answers: false, ..Allowance::ALL };
        assert_eq!(queue.take_write(unpaid).0, ["first"]);
        assert!(!queue.has_write(unpaid) && queue.has_write(Allowance::ALL));
        queue.push("second".into(), true);
        assert_eq!(queue.take_write(Allowance::ALL).0, ["second".into(), answer]);
    }

    #[test]
    fn small_writes_gather_only_once_there_have_been_many_and_large_ones_never_wait() {
        let (mut pacer, mut queue, began) = (Pacer::default(), Queue::default(), Instant::now());
        let writes = Vec::from_iter((0..10_000).map(|step| {
            let now = began + Duration::from_micros(100) * step;
            queue.push(vec![0; 1000].into(), false);
            let allowed = pacer.allowance(now);
            queue.has_write(allowed).then(|| pacer.spend(queue.take_write(allowed).1, now))
        }));
        assert!(writes[..100].iter().all(Option::is_some));
        assert_eq!(writes[5000..].iter().flatten().count(), 250);
        queue.push(vec![0; SMALL_BYTES].into(), false);
        assert!(queue.has_write(Allowance { small_writes: false, ..Allowance::ALL }));
    }
}
