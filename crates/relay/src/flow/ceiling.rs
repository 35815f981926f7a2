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
/// An overflow is over after this many reviews, and the retransmissions that it causes after so many.
const EPISODE: u32 = 10;
const ECHO: u32 = 30;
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
        Self { rate: f64::INFINITY, least: 0.0, age: ECHO }
    }
}

impl Ceiling {
    /// Whether an overflow began in the last three seconds.
    pub(super) fn is_recent(&self) -> bool {
        self.age < ECHO
    }

    /// Takes the recent rate of writes, and the drops, excess retransmissions and longest wait
    /// since the last review.
    pub(super) fn review(&mut self, rate: f64, dropped: u64, resent: u64, lag: Duration) -> f64 {
        self.age = self.age.saturating_add(1);
        if dropped > 0 && self.age > EPISODE || resent > 0 && self.age > ECHO {
            // A burst can overflow the queue at a low rate, and pacing it is then enough.
            self.rate = self.rate.min(rate / LEAST);
            (self.least, self.age) = (LEAST * self.rate.min(rate), 0);
        }
        let urgency = lag.div_duration_f64(TOLERABLE.0).clamp(1.0, TOLERABLE.1);
        let growth = GROWTH * (f64::from(self.age) / PATIENCE).powi(3).max(urgency);
        self.rate = self.least.max(self.rate * (1.0 + growth) - COST * (dropped + resent) as f64);
        self.rate
    }
}

/// Tells retransmissions that this node causes from those that phones' own links always need.
///
/// A full way in delays devices' acknowledgements by seconds and drops nothing. If it queues fairly,
/// heartbeats do not show it either. Needless retransmissions do.
#[derive(Debug, Default)]
pub(super) struct Retransmissions {
    /// Their usual share of segments.
    usual: Option<f64>,
}

impl Retransmissions {
    /// What is allowed besides twice the usual share, as a share and at least as a count. Dials to
    /// a minority of dead peers resend up to 57 segments at once.
    const MARGIN: (f64, f64) = (0.004, 60.0);
    /// How much of the way the usual share moves in a review: down, and up.
    const LEARNING: (f64, f64) = (0.05, 0.003);

    /// Takes a review's counts of segments, and returns how many more were sent again than usual.
    pub(super) fn excess(&mut self, sent: u64, again: u64) -> u64 {
        let (sent, again) = (sent.max(1) as f64, again as f64);
        let usual = self.usual.get_or_insert(again / sent);
        let excess = again - 2.0 * *usual * sent - Self::MARGIN.1.max(Self::MARGIN.0 * sent);
        let error = again / sent - *usual;
        *usual += error * if error < 0.0 { Self::LEARNING.0 } else { Self::LEARNING.1 };
        excess as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The counts are those of a relay that had lost 19 of its 39 peers.
    #[test]
    fn dials_to_dead_peers_are_no_excess() {
        let mut retransmissions = Retransmissions::default();
        let again = |review| if review % 10 == 9 { 42 } else { 0 };
        assert!((0..600).all(|review| retransmissions.excess(3300, again(review)) == 0));
    }
}
