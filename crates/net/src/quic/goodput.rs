//! Noticing a path that drops whatever exceeds a low rate, as a policer of UDP does.

use std::time::{Duration, Instant};

/// A verdict is given for each such span of time in which data was under way.
const SAMPLE: Duration = Duration::from_millis(1500);
/// So many packets in a sample, which is about 1 Mbit/s, show a path that will do.
const ENOUGH_PACKETS: u64 = 160;
/// With fewer signs of loss than this, the path is only long or the other end is only slow.
const LOSSES: u64 = 2;
/// A silence this long is one such sign. The end of a burst was lost, and its sender has had to probe.
const STALL: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(super) struct Goodput {
    /// When the last packet came, if that left data under way.
    busy_since: Option<Instant>,
    busy: Duration,
    packets: u64,
    losses: u64,
    pub(super) is_throttled: bool,
}

impl Goodput {
    /// A packet has come, with so many signs of loss. `is_busy` says whether more must follow.
    pub(super) fn note_packet(&mut self, now: Instant, losses: u64, is_busy: bool) {
        let Some(since) = std::mem::replace(&mut self.busy_since, is_busy.then_some(now)) else {
            return;
        };
        let silence = now.saturating_duration_since(since);
        self.busy += silence;
        self.packets += 1;
        self.losses += losses + u64::from(silence > STALL);
        if self.busy >= SAMPLE {
            self.is_throttled |= self.packets < ENOUGH_PACKETS && self.losses >= LOSSES;
            (self.busy, self.packets, self.losses) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_path_that_is_both_slow_and_lossy_is_throttled() {
        let is_throttled = |gap_ms: u64, is_lossy: bool, is_busy| {
            let (mut goodput, start) = (Goodput::default(), Instant::now());
            for packet in 0..1000 {
                let now = start + Duration::from_millis(packet * gap_ms);
                goodput.note_packet(now, (is_lossy && packet % 5 == 0).into(), is_busy);
            }
            goodput.is_throttled
        };
        assert!(is_throttled(40, true, true));
        assert!(is_throttled(1000, false, true));
        assert!(!is_throttled(4, true, true));
        assert!(!is_throttled(40, false, true));
        assert!(!is_throttled(40, true, false));
    }
}
