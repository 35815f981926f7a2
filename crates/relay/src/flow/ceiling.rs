//! The rate at which the machine last dropped packets, which the limit then keeps below.
//!
//! A short queue overflows before heartbeats show it, and thousands of connections then retransmit
//! together. That costs their devices seconds, where a quarter fewer writes cost a tenth of one.
//! So, as in CUBIC (RFC 9438), that rate is approached again only slowly.

use std::time::Duration;

/// Each dropped packet takes this many writes a second off the ceiling. With [`GROWTH`], that
/// settles at about one drop in a thousand writes.
const COST: f64 = 5.0;
/// The least that one overflow leaves of the rate at which it began.
const LEAST: f64 = 0.75;
/// An overflow is over after this many reviews.
const EPISODE: u32 = 10;
/// The growth in a review, and how many reviews without an overflow pass before it quickens.
const GROWTH: f64 = 0.0005;
const PATIENCE: f64 = 600.0;
/// Growth also quickens in proportion to any longer wait of records, up to this many times. They
/// then lose more by waiting than they would by another overflow.
const TOLERABLE: (Duration, f64) = (Duration::from_millis(75), 16.0);

#[derive(Debug)]
pub(super) struct Ceiling {
    rate: f64,
    /// How low the last overflow may take it, and how many reviews ago that began.
    least: f64,
    age: u32,
}

impl Default for Ceiling {
    fn default() -> Self {
        Self { rate: f64::INFINITY, least: 0.0, age: 2 * EPISODE }
    }
}

impl Ceiling {
    /// Whether an overflow began in the last two seconds.
    pub(super) fn is_recent(&self) -> bool {
        self.age < 2 * EPISODE
    }

    /// Takes the recent rate of writes, and the drops and the longest wait since the last review.
    pub(super) fn review(&mut self, rate: f64, dropped: u64, lag: Duration) -> f64 {
        self.age = self.age.saturating_add(1);
        if dropped > 0 && self.age > EPISODE {
            // A burst can overflow the queue at a low rate, and pacing it is then enough.
            self.rate = self.rate.min(rate / LEAST);
            (self.least, self.age) = (LEAST * self.rate.min(rate), 0);
        }
        let urgency = lag.div_duration_f64(TOLERABLE.0).clamp(1.0, TOLERABLE.1);
        let growth = GROWTH * (f64::from(self.age) / PATIENCE).powi(3).max(urgency);
        self.rate = self.least.max(self.rate * (1.0 + growth) - COST * dropped as f64);
        self.rate
    }
}
