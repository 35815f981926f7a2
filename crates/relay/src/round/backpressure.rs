//! What a node's rounds tell its gateways, so that they hold back before any queue is full.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use hawser_archive::{DevicePace, LogDelay};

use crate::link::Command;
use crate::queue_quota::{COMMAND_BYTES, Charge, NODE_BYTES};

/// With commands of this weight waiting for the node, gateways refuse everybody's requests. No one
/// person's shares add up to it.
const CONGESTION: usize = 1 << 30;

/// Shared by a node's rounds and its gateways, on whatever threads they run.
#[derive(Debug, Default)]
pub struct Backpressure {
    /// The weight of the commands that the node has not finished with.
    commanded: AtomicUsize,
    /// Whether they have been waiting too long.
    late: AtomicBool,
    /// The flow controller's limit for all gateways together, or zero if there is none.
    write_limit: AtomicU64,
    /// What they and the feeder share for history, and the origin of its clock. An edge's has no limit.
    history: Mutex<(DevicePace, Option<Instant>)>,
}

impl Backpressure {
    /// Counts commands that a gateway is about to send. Every command must be counted.
    pub fn count(&self, commands: &[(Command, Option<Charge>)]) {
        let weights = commands.iter().map(|(_, charge)| weight(charge.as_ref()));
        self.commanded.fetch_add(weights.sum(), Relaxed);
    }

    /// Whether the node has fallen behind.
    pub fn is_congested(&self) -> bool {
        self.commanded.load(Relaxed) > CONGESTION || self.late.load(Relaxed)
    }

    /// Whether the gateways' commands take more memory than they should.
    pub fn is_short_of_memory(&self) -> bool {
        self.commanded.load(Relaxed) > NODE_BYTES
    }

    /// How many small writes a second the gateways may make together, if there is a limit.
    pub fn write_limit(&self) -> Option<f64> {
        Some(self.write_limit.load(Relaxed) as f64).filter(|limit| *limit > 0.0)
    }

    /// Pays for the bytes of history that a thread has sent, and returns how many more it may send now.
    pub fn history_credit(&self, sent_bytes: usize, now: Instant) -> usize {
        self.with_pace(now, |pace, now| pace.credit(sent_bytes, now))
    }

    /// Says how the log is faring, and how many bytes it has ever brought.
    pub fn set_log_delay(&self, delay: LogDelay, log_bytes: u64, now: Instant) {
        self.with_pace(now, |pace, now| pace.review(delay, log_bytes, now));
    }

    fn with_pace<T>(&self, now: Instant, act: impl FnOnce(&mut DevicePace, Duration) -> T) -> T {
        let (pace, origin) = &mut *self.history.lock().unwrap_or_else(PoisonError::into_inner);
        act(pace, now.saturating_duration_since(*origin.get_or_insert(now)))
    }

    /// The node is carrying out a command.
    pub(crate) fn obey(&self, charge: Option<&Charge>) {
        self.commanded.fetch_sub(weight(charge), Relaxed);
    }

    pub(crate) fn set_late(&self, late: bool) {
        self.late.store(late, Relaxed);
    }

    pub(crate) fn set_write_limit(&self, limit: Option<f64>) {
        self.write_limit.store(limit.unwrap_or(0.0) as u64, Relaxed);
    }
}

fn weight(charge: Option<&Charge>) -> usize {
    charge.map_or(COMMAND_BYTES, Charge::weight)
}
