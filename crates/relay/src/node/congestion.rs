//! How much a shard's leader lets into its log while its own link is full.
//!
//! Every message leaves a leader once for each node, in front of its heartbeats. What the other
//! limits let in can take a thin link many seconds to carry, and every node then falls out of touch.
//! So once heartbeats come back late, a shard may have only as much uncommitted as it has lately
//! committed in [`SPAN`]. Commits that are slow for any other reason, such as a disk, bring no limit.
//! If every commit waits for a slow disk, the span stretches with its syncs, as a gateway's window does.
//!
//! Followers time the leader's heartbeats too, so one that succeeds it starts under the limit. Its
//! own link is idle then, and it would otherwise let in every device's backlog at once.

use std::time::{Duration, Instant};

/// Twice the longest round trip that the cluster's timers are made for.
const LATE: Duration = Duration::from_millis(400);
const SPAN: Duration = Duration::from_millis(500);
/// A commit waits for two syncs of a slow disk, and at times four. Two more let the window grow.
const SPAN_SYNCS: u32 = 6;
/// There is always room for this much in each [`SPAN`], so that the window can open again.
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
    /// How long the slow disk takes to sync that every commit waits for. Zero if there is none.
    sync_time: Duration,
    /// The bytes of about the last [span](Self::span), as of `aged`.
    committed: f64,
    refused: f64,
    aged: Option<Instant>,
}

impl Congestion {
    pub(super) fn set_sync_time(&mut self, time: Duration) {
        self.sync_time = time;
    }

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
        let least = LEAST_BYTES * self.span().div_duration_f64(SPAN);
        let window = self.committed.max(least) * quiet.div_duration_f64(HOLD).max(1.0);
        if uncommitted as f64 <= window {
            return Ok(());
        }
        self.limited_until = Some(now + HOLD);
        self.refused += bytes as f64;
        Err((2.0 * self.refused / window).clamp(1.0, MOST_PATIENCE))
    }

    fn span(&self) -> Duration {
        SPAN + SPAN_SYNCS * self.sync_time
    }

    fn age(&mut self, now: Instant) {
        let passed = now.saturating_duration_since(self.aged.replace(now).unwrap_or(now));
        let kept = 1.0 / (1.0 + passed.div_duration_f64(self.span()));
        self.committed *= kept;
        self.refused *= kept;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 1,000 messages a second to a shard whose every commit needs a disk that syncs once a
    /// second. One heartbeat is late. Returns how many are refused from 10 s to 40 s after it.
    fn refusals(late_at_ms: u64) -> usize {
        const BYTES: usize = 400;
        let (start, mut congestion) = (Instant::now(), Congestion::default());
        congestion.set_sync_time(Duration::from_secs(1));
        let (mut waiting, mut syncing, mut refused) = (0, 0, 0);
        for ms in 0..late_at_ms + 40_000 {
            let now = start + Duration::from_millis(ms);
            if ms % 1000 == 0 {
                congestion.note_committed(now, syncing);
                syncing = std::mem::take(&mut waiting);
            }
            let round_trip = if ms == late_at_ms { LATE } else { LATE / 4 };
            match congestion.admit(now, round_trip, waiting + syncing, BYTES) {
                Ok(()) => waiting += BYTES,
                Err(_) => refused += usize::from(ms >= late_at_ms + 10_000),
            }
        }
        refused
    }

    #[test]
    fn one_late_heartbeat_beside_a_slow_disk_does_not_close_the_window() {
        assert_eq!(refusals(20_000), 0, "under a settled leader");
        assert_eq!(refusals(0), 0, "under a new leader");
    }
}
