//! Telling whether a link that brings records also carries the device's requests.
//!
//! Only an answer shows that it does: a Pong, or the device's own message. Records show nothing, and
//! a ping ends only with its Pong. But on a slow link either may be queued, so a ping's time is
//! counted without what is ahead of it:
//!
//! - **Going up,** that is what the device has sent before it, at the slowest rate that is plausible.
//!   So a ping also goes ahead of a long upload, in case the link has failed already.
//! - **Coming down,** it is whatever the relay had queued. A relay writes in order, so the Pong is late
//!   once a record comes that was logged after the ping's time was up.
//!
//! A link that brings nothing is left to the [keepalive](super::keepalive).

use std::collections::VecDeque;

use hawser_protocol::wire::Ping;

use super::Connection;

/// An uplink is taken to carry this much, which is 16 kbit/s, or this fraction of what it has just
/// been seen to, for so long.
const LEAST_BYTES_PER_MS: u64 = 2;
const SEEN_FRACTION: u64 = 4;
const SEEN_MS: u64 = 10_000;
/// A ping goes ahead of an upload that may take longer than this, but no more often than the second.
const LONG_UPLOAD_MS: u64 = 1000;
const LEADING_GAP_MS: u64 = 400;
/// The relays' clocks and the device's may drift apart by one part in this many.
const DRIFT: i64 = 1024;
/// A record that seems to have come so much sooner than any other was dated by another clock.
const SKEW_MS: i64 = 250;
/// None is taken to have been queued for longer than this, as the log's time may have stood still.
const LONGEST_QUEUE_MS: i64 = 30_000;

/// Bytes that may not have reached the relay, and when the first of them was sent.
#[derive(Debug, Default, Clone, Copy)]
struct Upload {
    bytes: u64,
    began_ms: u64,
}

/// What is known of the current link's way up.
#[derive(Debug, Default)]
pub(super) struct Uplink {
    /// When each unanswered ping was sent, and what went between it and the one before.
    pings: VecDeque<(u64, Upload)>,
    pinged_ms: u64,
    /// What has been sent since the last, as of `drained_ms`.
    upload: Upload,
    drained_ms: u64,
    /// The rate that the last Pong showed, and when that came.
    seen: (u64, u64),
    answered_ms: u64,
    /// When the last record came that was no answer.
    record_ms: u64,
    /// The least by which the device's time of a record's arrival has exceeded its time in the log,
    /// and when that was.
    least_lag: (i64, u64),
    /// Whether a Pong is overdue although records come.
    pub(super) is_deaf: bool,
}

impl Uplink {
    /// That of a link whose Ready has just come, with this time.
    pub(super) fn new(ready_ms: u64, now_ms: u64) -> Self {
        let least_lag = (lag_ms(ready_ms, now_ms), now_ms);
        Self { answered_ms: now_ms, least_lag, ..Self::default() }
    }

    /// Whether a ping should go ahead of a frame of this size.
    pub(super) fn wants_leading_ping(&mut self, bytes: usize, now_ms: u64) -> bool {
        self.drain(now_ms);
        self.pings.is_empty()
            && self.pinged_ms + LEADING_GAP_MS <= now_ms
            && (self.upload.bytes + bytes as u64) / self.bytes_per_ms(now_ms) > LONG_UPLOAD_MS
    }

    pub(super) fn note_sent(&mut self, bytes: usize, now_ms: u64) {
        self.drain(now_ms);
        if self.upload.bytes == 0 {
            self.upload.began_ms = now_ms;
        }
        self.upload.bytes += bytes as u64;
    }

    /// The user is waiting for nothing, so whatever was long has arrived.
    pub(super) fn note_idle(&mut self) {
        self.upload = Upload::default();
    }

    fn note_ping(&mut self, now_ms: u64) {
        self.drain(now_ms);
        self.pings.push_back((now_ms, std::mem::take(&mut self.upload)));
        self.pinged_ms = now_ms;
    }

    pub(super) fn hear_pong(&mut self, now_ms: u64) {
        if let Some((_, upload)) = self.pings.pop_front().filter(|(_, it)| it.bytes > 0) {
            self.seen = (upload.bytes / (now_ms - upload.began_ms).max(1), now_ms);
        }
        (self.answered_ms, self.drained_ms, self.is_deaf) = (now_ms, now_ms, false);
    }

    /// The longest that a record which has just come can have been queued. `None` if nothing shows that.
    fn queued_ms(&mut self, time_ms: u64, now_ms: u64) -> Option<u64> {
        let (least_ms, at_ms) = self.least_lag;
        let least_ms = least_ms.saturating_add((now_ms - at_ms) as i64 / DRIFT);
        let lag_ms = lag_ms(time_ms, now_ms);
        if lag_ms < least_ms {
            self.least_lag = (lag_ms, now_ms);
        }
        let queued_ms = lag_ms.saturating_sub(least_ms);
        (queued_ms > -SKEW_MS).then(|| queued_ms.clamp(0, LONGEST_QUEUE_MS) as u64)
    }

    /// When the oldest unanswered ping has reached the relay at the latest, but for the round trip.
    fn delivered_ms(&self) -> Option<u64> {
        let (sent_ms, upload) = self.pings.front()?;
        Some(self.answered_ms.max(*sent_ms) + upload.bytes / self.bytes_per_ms(*sent_ms))
    }

    fn bytes_per_ms(&self, now_ms: u64) -> u64 {
        let (rate, at_ms) = self.seen;
        LEAST_BYTES_PER_MS.max(if now_ms < at_ms + SEEN_MS { rate / SEEN_FRACTION } else { 0 })
    }

    /// Nothing is known to move while it is behind an unanswered ping.
    fn drain(&mut self, now_ms: u64) {
        let span_ms = now_ms - std::mem::replace(&mut self.drained_ms, now_ms);
        if self.pings.is_empty() {
            let carried = span_ms.saturating_mul(self.bytes_per_ms(now_ms));
            self.upload.bytes = self.upload.bytes.saturating_sub(carried);
        }
    }
}

fn lag_ms(time_ms: u64, now_ms: u64) -> i64 {
    now_ms.wrapping_sub(time_ms) as i64
}

impl Connection {
    /// A record has come that was logged at this time. One that `is_own` is an answer.
    pub(crate) fn heard_record(&mut self, time_ms: u64, is_own: bool, now_ms: u64) {
        let queued_ms = self.uplink.queued_ms(time_ms, now_ms);
        if is_own {
            (self.uplink.answered_ms, self.uplink.is_deaf) = (now_ms, false);
            return;
        }
        self.uplink.record_ms = now_ms;
        let Some((queued_ms, delivered_ms)) = queued_ms.zip(self.uplink.delivered_ms()) else {
            return;
        };
        // The relay is at least alive, so it is given longer than a silent one.
        let due_ms = delivered_ms + self.keepalive.timeout_ms(true, now_ms) * 3 / 2;
        if due_ms + queued_ms <= now_ms && !std::mem::replace(&mut self.uplink.is_deaf, true) {
            if !self.keepalive.is_overdue() {
                self.keepalive.suspect(now_ms);
            }
            self.look_beyond_current();
        }
    }

    /// When to ping, if the user has waited for an answer while only others' records came.
    pub(super) fn uplink_ping_ms(&self) -> Option<u64> {
        let Uplink { pings, answered_ms, record_ms, .. } = &self.uplink;
        let is_due = self.ready && self.keepalive.is_urgent() && pings.is_empty();
        self.keepalive.awaited_ping_ms(*answered_ms).filter(|_| is_due && answered_ms < record_ms)
    }

    pub(super) fn ping(&mut self, now_ms: u64) {
        self.uplink.note_ping(now_ms);
        self.send_frame(vec![Ping {}.into()]);
    }
}
