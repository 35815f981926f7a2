//! What a node's rounds tell its gateways, so that they hold back before any queue is full.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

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
