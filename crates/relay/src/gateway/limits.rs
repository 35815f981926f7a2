//! What a gateway will put up with, and the limiter that holds a session to it.

use std::time::{Duration, Instant};

use hawser_protocol::limits::SLICE_BYTES;
use serde::Deserialize;

/// An operator's limits on devices: the `[limits]` table of the config.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Connections to one node. Those over TCP are limited by its descriptors too.
    pub connections: usize,
    /// Those of them that have not been greeted. One address gets half of what the others leave.
    pub handshakes: usize,
    /// Connections of one device to one gateway. A newer one displaces the oldest.
    pub connections_per_device: usize,
    /// Groups that one connection follows, before it may follow only those of which it is a member.
    pub subscriptions: usize,
    /// Requests a second from one device to one gateway, on average over [`Limits::burst_s`].
    pub requests_per_s: u32,
    /// Kibibytes of requests a second, likewise. A person may post an eighth of that to one group.
    pub request_kib_per_s: u32,
    /// Kibibytes of files a second, sent or fetched. They use none of the other allowances.
    pub file_kib_per_s: u32,
    /// How many seconds of its allowance a device may use at once.
    pub burst_s: u32,
    /// Under overload, the time that a message may queue for at its leader before its sender is told
    /// to pause. Two fifths as much is allowed in the log.
    pub flight_ms: u32,
    /// The messages of one device to one group that may queue there.
    pub flight_messages: usize,
    /// Seconds from connecting until the Hello must have been accepted.
    pub handshake_s: u32,
    /// Seconds for which a connection may neither say nor take anything.
    pub idle_s: u32,
    /// Mebibytes of history kept for returning devices to share, for each gateway. They pool it.
    pub page_cache_mib: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 50_000,
            handshakes: 16_384,
            connections_per_device: 8,
            subscriptions: 4096,
            requests_per_s: 1000,
            request_kib_per_s: 2048,
            file_kib_per_s: 4096,
            burst_s: 20,
            flight_ms: 500,
            flight_messages: 1024,
            handshake_s: 20,
            idle_s: 180,
            page_cache_mib: 64,
        }
    }
}

/// Limits requests, as the time until which their allowance is spent.
#[derive(Debug)]
pub(super) struct RequestLimiter {
    spent_until: Instant,
}

impl RequestLimiter {
    pub(super) fn new(now: Instant) -> Self {
        Self { spent_until: now }
    }

    /// Whether it is as good as new.
    pub(super) fn is_rested(&self, now: Instant) -> bool {
        self.spent_until <= now
    }

    /// Charges for a request of this size, or says how long to wait.
    pub(super) fn charge(
        &mut self,
        now: Instant,
        bytes: usize,
        limits: &Limits,
    ) -> Result<(), Duration> {
        let by_count = 1_000_000_000 / u64::from(limits.requests_per_s);
        self.spend(now, by_count.max(nanos(bytes, limits.request_kib_per_s)), limits)
    }

    /// The same for one slice of a file.
    pub(super) fn charge_slice(
        &mut self,
        now: Instant,
        bytes: usize,
        limits: &Limits,
    ) -> Result<(), Duration> {
        self.spend(now, nanos(bytes.max(SLICE_BYTES), limits.file_kib_per_s), limits)
    }

    fn spend(&mut self, now: Instant, nanos: u64, limits: &Limits) -> Result<(), Duration> {
        let debt = self.spent_until.saturating_duration_since(now);
        let burst = Duration::from_secs(limits.burst_s.into());
        if debt >= burst {
            return Err(debt - burst + Duration::from_secs(1));
        }
        self.spent_until = now + debt + Duration::from_nanos(nanos);
        Ok(())
    }
}

fn nanos(bytes: usize, kib_per_s: u32) -> u64 {
    bytes as u64 * 1_000_000_000 / (u64::from(kib_per_s) << 10)
}
