//! CUBIC, with room for the packets whose acknowledgement a device is delaying, and deaf to a radio's noise.
//!
//! Those packets have left the network, but count as in flight. Without the room, a few losses would
//! shrink the window to where every few records waited a second for their acknowledgement.
//!
//! CUBIC takes every loss for congestion, so 1% at a round trip of 200 ms holds it to about 1 Mbit/s.
//! As in TCP Veno, a loss counts only if a queue has built up. A short queue can overflow before that
//! shows, so as in BBRv2 it also counts if losses are frequent.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory, Cubic, CubicConfig};

use super::acks::DELAYED_BYTES;

/// Noise loses no more than one byte in this many,
const NOISE_DIVISOR: u64 = 32;
/// give or take five packets and that share of the window.
const NOISE_BYTES: u64 = 6000;
/// There is a queue once the round trip exceeds its least by an eighth, or by this if that is more.
const LEAST_QUEUE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Factory {
    cubic: Arc<CubicConfig>,
    /// How often any of its connections has found packets lost.
    pub(super) losses: AtomicU64,
}

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(Widened {
            cubic: Cubic::new(self.cubic.clone(), now, mtu),
            factory: self,
            noise: Noise::default(),
        })
    }
}

/// Tells a link's random losses from congestion.
#[derive(Clone)]
struct Noise {
    has_queue: bool,
    /// A token bucket of the bytes that noise can account for.
    allowance_bytes: u64,
}

impl Default for Noise {
    fn default() -> Self {
        Self { has_queue: false, allowance_bytes: NOISE_BYTES }
    }
}

impl Noise {
    fn note_ack(&mut self, bytes: u64, window_bytes: u64, round_trip: Duration, least: Duration) {
        self.has_queue = round_trip > least + LEAST_QUEUE.max(least / 8);
        let most_bytes = NOISE_BYTES + window_bytes / NOISE_DIVISOR;
        self.allowance_bytes = most_bytes.min(self.allowance_bytes + bytes / NOISE_DIVISOR);
    }

    /// A loss of no bytes is an ECN mark, which only congestion makes.
    fn explains(&mut self, lost_bytes: u64) -> bool {
        let is_rare = (1..=self.allowance_bytes).contains(&lost_bytes);
        self.allowance_bytes = self.allowance_bytes.saturating_sub(lost_bytes);
        is_rare && !self.has_queue
    }
}

#[derive(Clone)]
struct Widened {
    cubic: Cubic,
    factory: Arc<Factory>,
    noise: Noise,
}

impl Controller for Widened {
    fn window(&self) -> u64 {
        self.cubic.window() + DELAYED_BYTES as u64
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window() + DELAYED_BYTES as u64
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, idle: bool, rtt: &RttEstimator) {
        self.noise.note_ack(bytes, self.cubic.window(), rtt.get(), rtt.min());
        self.cubic.on_ack(now, sent, bytes, idle, rtt);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, persistent: bool, lost: u64) {
        self.factory.losses.fetch_add(1, Ordering::Relaxed);
        if !self.noise.explains(lost) || persistent {
            self.cubic.on_congestion_event(now, sent, persistent, lost);
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.cubic.on_mtu_update(mtu);
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET_BYTES: usize = 1200;

    /// How many of 10,000 packets' losses count as congestion, on a path of 200 ms.
    fn counted(lost_one_in: u32, round_trip_ms: u64) -> usize {
        let (mut noise, bytes) = (Noise::default(), PACKET_BYTES as u64);
        let [round_trip, least] = [round_trip_ms, 200].map(Duration::from_millis);
        let counts = |packet: &u32| {
            noise.note_ack(bytes, 100 * bytes, round_trip, least);
            packet.is_multiple_of(lost_one_in) && !noise.explains(bytes)
        };
        (1..=10_000).filter(counts).count()
    }

    #[test]
    fn a_loss_counts_if_there_is_a_queue_or_losses_are_frequent() {
        assert_eq!([counted(100, 210), counted(100, 250)], [0, 100]);
        assert!(counted(10, 200) > 900);
        assert!(!Noise::default().explains(0));
    }

    #[test]
    fn a_stray_loss_leaves_the_window_alone() {
        let now = Instant::now();
        let mut controller = Arc::<Factory>::default().build(now, PACKET_BYTES as u16);
        controller.on_congestion_event(now, now, false, PACKET_BYTES as u64);
        assert_eq!(controller.window(), controller.initial_window());
        controller.on_congestion_event(now, now, true, PACKET_BYTES as u64);
        assert!(controller.window() < controller.initial_window());
    }
}
