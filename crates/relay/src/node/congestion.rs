//! How much a shard's leader lets into its log while its own link is full.
//!
//! Every message leaves a leader once for each node, in front of its heartbeats. What the other
//! limits let in can take a thin link many seconds to carry, and every node then falls out of touch.
//! So once heartbeats come back late, a shard may have only as much uncommitted as it has lately
//! committed in [`SPAN`]. Commits that are slow for any other reason, such as a disk, bring no limit.
//!
//! Followers time the leader's heartbeats too, so one that succeeds it starts under the limit. Its
//! own link is idle then, and it would otherwise let in every device's backlog at once.

use std::time::{Duration, Instant};

/// Twice the longest round trip that the cluster's timers are made for.
const LATE: Duration = Duration::from_millis(400);
const SPAN: Duration = Duration::from_millis(500);
/// There is always room for this much, so that the window can open again.
const LEAST_BYTES: f64 = 16384.0;
/// The limit lasts for this long after the last late heartbeat or refusal.
const HOLD: Duration = Duration::from_secs(5);
/// A refused device waits up to this many times longer than usual.
const MOST_PATIENCE: f64 = 5.0;

#[derive(Default)]
pub(super) struct Congestion {
    limited_until: Option<Instant>,
    /// When heartbeats last took half of [`LATE`].
    queued: Option<Instant>,
    /// The bytes of about the last [`SPAN`], as of `aged`.
    committed: f64,
    refused: f64,
    aged: Option<Instant>,
}

impl Congestion {
    pub(super) fn note_committed(&mut self, now: Instant, bytes: usize) {
        self.age(now);
        self.committed += bytes as f64;
    }

    /// Takes a round trip of the leader's heartbeats, whether or not this node is the leader.
    pub(super) fn observe(&mut self, now: Instant, round_trip: Duration) {
        if round_trip >= LATE / 2 {
            self.queued = Some(now);
        }
        if round_trip >= LATE {
            self.limited_until = Some(now + HOLD);
        }
    }

    /// Lets in a message of `bytes`, or says how many times longer than usual its sender should wait.
    /// That grows as more is refused than committed, since repeats use the link too.
    pub(super) fn admit(
        &mut self,
        now: Instant,
        round_trip: Duration,
        uncommitted: usize,
        bytes: usize,
    ) -> Result<(), f64> {
        self.observe(now, round_trip);
        if self.limited_until.is_none_or(|until| until <= now) {
            return Ok(());
        }
        self.age(now);
        // Commits may take more than `SPAN` for another reason, and refusals would then never end.
        // So the window widens for as long as the link shows no queue.
        let quiet = self.queued.map_or(Duration::ZERO, |at| now.saturating_duration_since(at));
        let window = self.committed.max(LEAST_BYTES) * quiet.div_duration_f64(HOLD).max(1.0);
        if uncommitted as f64 <= window {
            return Ok(());
        }
        self.limited_until = Some(now + HOLD);
        self.refused += bytes as f64;
        Err((2.0 * self.refused / window).clamp(1.0, MOST_PATIENCE))
    }

    fn age(&mut self, now: Instant) {
        let passed = now.saturating_duration_since(self.aged.replace(now).unwrap_or(now));
        let kept = 1.0 / (1.0 + passed.div_duration_f64(SPAN));
        self.committed *= kept;
        self.refused *= kept;
    }
}
