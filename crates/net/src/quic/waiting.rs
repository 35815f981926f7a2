//! Waiting to be admitted, at no cost in packets.
//!
//! QUIC cannot acknowledge a handshake without beginning it. A device in a relay's queue would so
//! keep repeating its ClientHello, and would then take the whole wait for the round trip. The relay
//! therefore says that the dial is queued, and the device stops its connection's clock until it
//! hears more. Any other QUIC stack discards that datagram.

use std::time::{Duration, Instant};

/// The datagram by which a relay says so.
pub(super) const QUEUED: [u8; 1] = [0];

/// The time as one of a device's connections sees it.
#[derive(Debug, Default)]
pub(super) struct Clock {
    stopped_at: Option<Instant>,
    behind: Duration,
}

impl Clock {
    pub(super) fn now(&self) -> Instant {
        self.stopped_at.unwrap_or_else(Instant::now) - self.behind
    }

    pub(super) fn set_stopped(&mut self, is_stopped: bool) {
        self.behind += self.stopped_at.take().map_or(Duration::ZERO, |at| at.elapsed());
        self.stopped_at = is_stopped.then(Instant::now);
    }

    /// When it will show this time, unless it has stopped.
    pub(super) fn reaches(&self, time: Instant) -> Option<Instant> {
        self.stopped_at.is_none().then(|| time + self.behind)
    }
}
