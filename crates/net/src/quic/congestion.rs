//! CUBIC, with room for the packets whose acknowledgement a device is delaying.
//!
//! Those have left the network, but count as in flight. Without the room, a few losses would
//! shrink the window to where every few records waited a second for their acknowledgement.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory, Cubic, CubicConfig};

use super::acks::DELAYED_BYTES;

#[derive(Default)]
pub(super) struct Factory {
    cubic: Arc<CubicConfig>,
    /// How often any of its connections has found packets lost.
    pub(super) losses: AtomicU64,
}

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(Widened(Cubic::new(self.cubic.clone(), now, mtu), self))
    }
}

#[derive(Clone)]
struct Widened(Cubic, Arc<Factory>);

impl Controller for Widened {
    fn window(&self) -> u64 {
        self.0.window() + DELAYED_BYTES as u64
    }

    fn initial_window(&self) -> u64 {
        self.0.initial_window() + DELAYED_BYTES as u64
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, idle: bool, rtt: &RttEstimator) {
        self.0.on_ack(now, sent, bytes, idle, rtt);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, persistent: bool, lost: u64) {
        self.1.losses.fetch_add(1, Ordering::Relaxed);
        self.0.on_congestion_event(now, sent, persistent, lost);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.0.on_mtu_update(mtu);
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
