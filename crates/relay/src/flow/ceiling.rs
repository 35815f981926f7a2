//! The rate at which the machine last dropped packets, which the limit then keeps below.
//!
//! A short queue overflows before heartbeats show it, and thousands of connections then retransmit
//! together. That costs their devices seconds, where a quarter fewer writes cost a tenth of one.
//! So, as in CUBIC (RFC 9438), that rate is approached again only slowly.
//!
//! Excess [`Retransmissions`] have a ceiling of their own. They also come when a carrier falters, at any
//! rate of writes. So while heartbeats show that the link has room, a run of them is one overflow
//! however long it lasts, and the ceiling rises quickly afterwards.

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
/// The growth in a review after an overflow, on a link that has room.
const RECOVERY: f64 = 0.02;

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
    /// If the link `has_room`, something else has probably caused them.
    pub(super) fn review(&mut self, rate: f64, dropped: u64, lag: Duration, has_room: bool) -> f64 {
        let is_prolonged = has_room && dropped > 0 && self.age < EPISODE;
        self.age = if is_prolonged { 0 } else { self.age.saturating_add(1) };
        if dropped > 0 && self.age > EPISODE {
            // A burst can overflow the queue at a low rate, and pacing it is then enough.
            self.rate = self.rate.min(rate / LEAST);
            (self.least, self.age) = (LEAST * self.rate.min(rate), 0);
        }
        let urgency = lag.div_duration_f64(TOLERABLE.0).clamp(1.0, TOLERABLE.1);
        let growth = GROWTH * (f64::from(self.age) / PATIENCE).powi(3).max(urgency);
        let growth = if has_room && self.age > EPISODE { growth.max(RECOVERY) } else { growth };
        self.rate = self.least.max(self.rate * (1.0 + growth) - COST * dropped as f64);
        self.rate
    }
}

/// Tells retransmissions that this node causes from those that phones' own links always need.
///
/// A full way in delays devices' acknowledgements by seconds and drops nothing. If it queues fairly,
/// heartbeats show only a little of it. Needless retransmissions show more.
#[derive(Debug, Default)]
pub(super) struct Retransmissions {
    /// Their usual share of segments.
    usual: Option<f64>,
}

impl Retransmissions {
    /// What is allowed besides twice the usual share, as a share and as a count.
    const MARGIN: (f64, f64) = (0.003, 10.0);
    /// How much of the way the usual share moves in a review: down, and up.
    const LEARNING: (f64, f64) = (0.05, 0.003);

    /// Takes a review's counts of segments, and returns how many more were sent again than usual.
    pub(super) fn excess(&mut self, sent: u64, again: u64) -> u64 {
        let (sent, again) = (sent.max(1) as f64, again as f64);
        let usual = self.usual.get_or_insert(again / sent);
        let excess = again - (2.0 * *usual + Self::MARGIN.0) * sent - Self::MARGIN.1;
        let error = again / sent - *usual;
        *usual += error * if error < 0.0 { Self::LEARNING.0 } else { Self::LEARNING.1 };
        excess as u64
    }
}
