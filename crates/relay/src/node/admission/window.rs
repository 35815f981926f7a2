//! How many bytes of messages a shard may have uncommitted.
//!
//! This is a delay-based congestion window, after FAST TCP. Whenever messages are let in, it notes
//! how much of the log is uncommitted, and later how long all that took to commit. Their ratio is a
//! rate that the cluster has shown it can carry, and the window is that rate times the target.
//!
//! Each commit sets the window afresh, so it recovers from a pause within two round trips.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The window is never less than this rate carries in the target time. A new leader starts there.
const LEAST_BYTES_PER_S: f64 = 96.0 * 1024.0;
/// Added to each estimate, so that shards which share a bottleneck come to equal shares of it.
const INCREASE_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(in crate::node) struct Window {
    size: usize,
    /// The bytes of the messages that have been let in and are not yet applied.
    in_flight: usize,
    /// Those of them that are in no sample yet.
    unsampled: usize,
    /// All the bytes of the log that have been applied.
    applied: u64,
    samples: VecDeque<Sample>,
}

/// The messages of one round.
struct Sample {
    at: Instant,
    bytes: usize,
    /// How much of the log was then uncommitted, and the count of applied bytes at which that ends.
    uncommitted: usize,
    end: u64,
}

impl Window {
    /// Whether one more message may enter, of any size.
    pub(in crate::node) fn has_room(&self, target: Duration) -> bool {
        self.in_flight <= self.size
            || (self.in_flight as f64) < LEAST_BYTES_PER_S * target.as_secs_f64()
    }

    /// A message has added this much to the log.
    pub(in crate::node) fn note_admitted(&mut self, bytes: usize) {
        self.in_flight += bytes;
        self.unsampled += bytes;
    }

    /// An entry of any kind has been applied.
    pub(in crate::node) fn note_applied(&mut self, bytes: usize) {
        self.applied += bytes as u64;
    }

    /// Starts timing the messages that have been let in since the last call.
    pub(in crate::node) fn start_sample(&mut self, now: Instant, uncommitted: usize) {
        let bytes = std::mem::take(&mut self.unsampled);
        if bytes > 0 {
            let end = self.applied + uncommitted as u64;
            self.samples.push_back(Sample { at: now, bytes, uncommitted, end });
        }
    }

    /// Makes room for the messages that have been applied, and learns from how long they took.
    pub(in crate::node) fn finish_samples(&mut self, now: Instant, target: Duration) {
        while let Some(sample) = self.samples.pop_front_if(|it| it.end <= self.applied) {
            self.in_flight -= sample.bytes;
            let took = now.saturating_duration_since(sample.at).max(Duration::from_millis(1));
            let fits = sample.uncommitted as f64 * target.div_duration_f64(took);
            let fits = fits as usize + INCREASE_BYTES;
            // A prompt commit shows only that at least so much fits.
            self.size = if took <= target { self.size.max(fits) } else { fits };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET: Duration = Duration::from_millis(280);
    const ROUND_TRIP_MS: u64 = 80;

    /// A log that is offered so many bytes in each millisecond, and can carry so many. Returns, for
    /// each millisecond, the bytes that the window held back and those that were uncommitted.
    fn play(offered: usize, capacity: impl Fn(u64) -> usize) -> Vec<(usize, usize)> {
        let (start, mut window, mut carried) = (Instant::now(), Window::default(), VecDeque::new());
        let (mut held, mut unsent, mut uncommitted) = (0, 0, 0);
        Vec::from_iter((0..10_000).map(|time_ms| {
            let now = start + Duration::from_millis(time_ms);
            carried.push_back(capacity(time_ms).min(unsent));
            unsent -= capacity(time_ms).min(unsent);
            let applied = carried.pop_front_if(|_| time_ms >= ROUND_TRIP_MS).unwrap_or(0);
            window.note_applied(applied);
            window.finish_samples(now, TARGET);
            (held, uncommitted) = (held + offered, uncommitted - applied);
            while held >= 100 && window.has_room(TARGET) {
                window.note_admitted(100);
                (held, unsent, uncommitted) = (held - 100, unsent + 100, uncommitted + 100);
            }
            window.start_sample(now, uncommitted);
            (held, uncommitted)
        }))
    }

    #[test]
    fn at_any_overload_the_log_is_kept_busy_and_its_queue_short_from_the_start() {
        for offered in [1500, 4000, 100_000] {
            let run = play(offered, |_| 1000);
            assert!(run.iter().all(|(_, uncommitted)| *uncommitted < 300_000));
            assert!(10_000 * offered - run[9999].0 > 9_800_000);
        }
    }

    #[test]
    fn a_load_that_fits_is_held_back_only_at_its_start_and_around_a_pause() {
        let run = play(1500, |time_ms| if (5000..5800).contains(&time_ms) { 0 } else { 20_000 });
        assert!(run[500..5000].iter().chain(&run[6300..]).all(|(held, _)| *held == 0));
    }
}
