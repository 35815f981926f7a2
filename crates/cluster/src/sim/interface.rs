//! A machine's network interface, through which all its frames pass in turn, in and out alike.

use std::time::{Duration, Instant};

/// What an interface charges, and what it has carried. TCP's acknowledgements are not modelled.
#[derive(Clone, Copy, Debug)]
pub struct Interface {
    per_packet: Duration,
    per_megabyte: Duration,
    mtu: usize,
    free_at: Option<Instant>,
    /// Packets so far, in and out.
    pub packets: u64,
    /// The time that they took.
    pub busy: Duration,
}

impl Interface {
    /// An idle interface, whose packets hold up to `mtu` bytes.
    pub fn new(per_packet: Duration, per_megabyte: Duration, mtu: usize) -> Self {
        Self { per_packet, per_megabyte, mtu, free_at: None, packets: 0, busy: Duration::ZERO }
    }

    /// When a frame that enters now has passed.
    pub(super) fn carry(&mut self, bytes: usize, now: Instant) -> Instant {
        let packets = bytes.div_ceil(self.mtu) as u32;
        let time = self.per_packet * packets + self.per_megabyte * bytes as u32 / 1_000_000;
        self.packets += u64::from(packets);
        self.busy += time;
        self.occupy(time, now)
    }

    /// Keeps it from frames for a while, as other traffic or a pause does. Returns when that ends.
    pub fn occupy(&mut self, time: Duration, now: Instant) -> Instant {
        *self.free_at.insert(self.free_at.map_or(now, |at| at.max(now)) + time)
    }
}
