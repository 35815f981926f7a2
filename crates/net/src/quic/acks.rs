//! When a device acknowledges, and when a relay stops waiting for that.
//!
//! A device declares a `max_ack_delay` of a second, and uses it only where the relay has said so.
//! That delay, like QUIC's probe timeout, runs from the latest packet, so one acknowledgement covers
//! several seconds of a steady stream.
//! A lost packet then shows when the next one arrives, which on a busy connection is soon.
//! QUIC's own probe timeout includes that second. So wherever the relay has asked for a prompt
//! acknowledgement, it sends a tail loss probe of its own (as in RFC 8985).

use std::time::{Duration, Instant};

/// The longest that a device delays an acknowledgement after the latest packet, and about the
/// longest after the first.
const DELAY: Duration = Duration::from_secs(1);
pub(super) const LONGEST_DELAY: Duration = Duration::from_secs(4);
/// What it declares, which allows for a late timer.
pub(super) const DECLARED_DELAY: Duration = Duration::from_millis(1100);
/// The most bytes of packets that it leaves unacknowledged meanwhile.
pub(super) const DELAYED_BYTES: usize = 6 << 10;
/// A connection is busy while the mean gap between its writes is under this. The next write then
/// reveals a loss no later, at the median, than TCP's retransmission timer would.
const BUSY_GAP: Duration = Duration::from_millis(300);
/// A longer gap counts as this, so that a few writes make a connection busy after any pause.
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// What a probe allows besides the round trip: the 25 ms of a prompt acknowledgement, and jitter.
const PROBE_MARGIN: Duration = Duration::from_millis(75);
/// After this many, QUIC's own probe timeout is near.
const PROBES: u32 = 3;

/// When the relay wants to hear that a chunk has arrived.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Ack {
    /// As usual in QUIC: after two packets or 25 ms.
    #[default]
    Prompt,
    /// Within a second of the last such chunk, or at once if anything is missing.
    Delayed,
}

/// A device's acknowledgement that is being held back.
#[derive(Debug, Clone, Copy)]
pub(super) struct Held {
    pub(super) until: Instant,
    since: Instant,
    bytes: usize,
}

impl Held {
    pub(super) fn new(now: Instant) -> Self {
        Self { until: now + DELAY, since: now, bytes: 0 }
    }

    /// Covers one more packet, unless that is too much.
    pub(super) fn and(self, now: Instant, bytes: usize) -> Option<Self> {
        let (until, bytes) = (now + DELAY, self.bytes + bytes);
        let has_room = bytes < DELAYED_BYTES && now < self.since + LONGEST_DELAY;
        has_room.then_some(Self { until, bytes, ..self })
    }
}

/// How often a relay writes live records to one connection, as a moving average.
#[derive(Debug)]
pub(super) struct WriteRate {
    last: Instant,
    mean_gap: Duration,
}

impl WriteRate {
    pub(super) fn new(now: Instant) -> Self {
        Self { last: now, mean_gap: BUSY_GAP }
    }

    /// Counts a write, and returns whether the connection is busy.
    pub(super) fn count(&mut self, now: Instant) -> bool {
        let gap = now.saturating_duration_since(std::mem::replace(&mut self.last, now));
        self.mean_gap = (7 * self.mean_gap + gap.min(LONGEST_GAP)) / 8;
        self.mean_gap < BUSY_GAP
    }
}

/// The timer of a relay's tail loss probe.
#[derive(Debug, Clone, Copy)]
pub(super) struct Probe {
    pub(super) due: Instant,
    sent: u32,
}

impl Probe {
    pub(super) fn new(now: Instant, round_trip: Duration) -> Self {
        Self { due: now, sent: 0 }.restarted(now, round_trip)
    }

    pub(super) fn restarted(self, now: Instant, round_trip: Duration) -> Self {
        Self { due: now + (round_trip * 5 / 4 + PROBE_MARGIN) * (1 << self.sent), ..self }
    }

    /// The timer of the one after this, if there is to be another.
    pub(super) fn next(self, now: Instant, round_trip: Duration) -> Option<Self> {
        let sent = self.sent + 1;
        (sent < PROBES).then(|| Self { sent, ..self }.restarted(now, round_trip))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_is_busy_only_while_its_writes_are_frequent() {
        let mut now = Instant::now();
        let mut rate = WriteRate::new(now);
        let busy = [100, 60_000, 100, 500].map(|gap_ms| {
            (0..12).fold(false, |_, _| {
                now += Duration::from_millis(gap_ms);
                rate.count(now)
            })
        });
        assert_eq!(busy, [true, false, true, false]);
    }

    /// The acknowledgements of a hundred packets of 300 bytes, which come this far apart.
    fn acknowledgements(gap_ms: u64) -> usize {
        let (start, mut held) = (Instant::now(), None::<Held>);
        let count = |packet| {
            let now = start + Duration::from_millis(packet * gap_ms);
            let was_due = held.take_if(|it| it.until <= now).is_some();
            held = held.unwrap_or(Held::new(now)).and(now, 300);
            assert!(held.is_none_or(|it| it.until < now + DECLARED_DELAY));
            usize::from(was_due) + usize::from(held.is_none())
        };
        (0..100).map(count).sum()
    }

    #[test]
    fn a_steady_stream_is_acknowledged_every_few_seconds_and_its_end_within_the_declared_delay() {
        assert_eq!([200, 800, 1500].map(acknowledgements), [4, 16, 99]);
    }
}
