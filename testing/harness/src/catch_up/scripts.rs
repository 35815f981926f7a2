//! The three things that the benchmark's devices do: write a history, read it, and chat meanwhile.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::session::Script;

/// Each group is filled at its own rate, so that all finish together.
pub(super) struct Writing<'a> {
    pub(super) sizes: &'a [u64],
    pub(super) total: u64,
    pub(super) logged: AtomicU64,
    pub(super) deadline: Instant,
}

impl Script for Writing<'_> {
    fn due(&self, device: usize) -> u64 {
        let in_flight = 16 * self.sizes.len() as u64;
        let progress = (self.logged.load(Relaxed) + in_flight).min(self.total);
        (self.sizes[device] * progress).div_ceil(self.total)
    }

    fn note_records(&self, count: u64) {
        self.logged.fetch_add(count, Relaxed);
    }

    fn is_over(&self) -> bool {
        self.logged.load(Relaxed) == self.total || Instant::now() > self.deadline
    }
}

/// Every group is read from its start.
pub(super) struct Reading {
    total: u64,
    began: Instant,
    limit: Duration,
    read: AtomicU64,
    /// The rate for the first three quarters. After that, few of the devices are still reading.
    rate: OnceLock<f64>,
}

impl Reading {
    pub(super) fn new(total: u64, limit: Duration) -> Self {
        Self { total, began: Instant::now(), limit, read: 0.into(), rate: OnceLock::new() }
    }

    pub(super) fn records(&self) -> u64 {
        self.read.load(Relaxed)
    }

    pub(super) fn records_per_s(&self) -> f64 {
        *self.rate.get_or_init(|| self.records() as f64 / self.began.elapsed().as_secs_f64())
    }
}

impl Script for Reading {
    fn note_records(&self, count: u64) {
        if self.read.fetch_add(count, Relaxed) >= self.total / 4 * 3 {
            self.records_per_s();
        }
    }

    fn is_over(&self) -> bool {
        self.records() == self.total || self.began.elapsed() > self.limit
    }
}

/// Each device posts at a steady rate, until it is stopped.
pub(super) struct Chatting {
    /// How many records each had at the start.
    pub(super) posted: Vec<u64>,
    pub(super) each_per_s: f64,
    pub(super) began: Instant,
    pub(super) is_stopped: AtomicBool,
}

impl Script for Chatting {
    fn due(&self, device: usize) -> u64 {
        self.posted[device] + (self.began.elapsed().as_secs_f64() * self.each_per_s) as u64
    }

    fn is_over(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }
}
