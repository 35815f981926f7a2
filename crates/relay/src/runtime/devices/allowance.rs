//! One gateway's share of what the [governor](crate::runtime::governor) allows.
//!
//! Each lane has a share, live traffic the largest. What one leaves goes to the most urgent that
//! can use it. Only a lane's own writes are charged to it, so nothing else can starve it.
//!
//! Greetings are neither charged nor held. Their handshakes are what fills the link in a storm of
//! them, and so cut the limit. If they also spent it, little would be left for catching up.

use std::time::{Duration, Instant};

use crate::gateway::Lane;

/// For live traffic, large frames and catching up.
const SHARES: [f64; 3] = [0.7, 0.15, 0.15];
/// What a lane may save up, and so the largest burst; and how far it may be overdrawn.
const SAVED: Duration = Duration::from_millis(8);
const OWED: Duration = Duration::from_millis(50);
/// This many bytes load a link about as much as a packet and its acknowledgement do.
const BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Allowance {
    /// When it was last topped up, if there is a limit.
    limited: Option<Instant>,
    left: [f64; 3],
    spent: u64,
}

impl Allowance {
    /// `limit` is for each second.
    pub(super) fn top_up(&mut self, now: Instant, limit: Option<f64>) {
        let then = std::mem::replace(&mut self.limited, limit.map(|_| now));
        let (Some(then), Some(limit)) = (then, limit) else { return self.left = [0.0; 3] };
        let worth = |time: Duration| limit * time.as_secs_f64();
        let (exhausted, mut spare) = (self.left.iter().position(|left| *left <= 0.0), 0.0);
        for (left, share) in self.left.iter_mut().zip(SHARES) {
            let own = left.max(-worth(OWED)) + share * worth(now - then);
            *left = own.min(share * worth(SAVED));
            spare += own - *left;
        }
        if let Some(lane) = exhausted {
            self.left[lane] = worth(SAVED).min(self.left[lane] + spare);
        }
    }

    pub(super) fn allows(&self, lane: Lane) -> bool {
        self.limited.is_none() || account(lane).is_none_or(|it| self.left[it] > 0.0)
    }

    pub(super) fn spend_on_write(&mut self, lane: Lane, bytes: usize) {
        let Some(account) = account(lane) else { return };
        let cost = 1 + (bytes / BYTES) as u64;
        self.left[account] -= cost as f64;
        self.spent += cost;
    }

    /// All that has ever been spent.
    pub(super) fn spent(&self) -> u64 {
        self.spent
    }
}

fn account(lane: Lane) -> Option<usize> {
    match lane {
        Lane::Greeting => None,
        Lane::Live => Some(0),
        Lane::Bulk => Some(1),
        Lane::Backlog => Some(2),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each of these lanes gets, in hundredths of the limit.
    fn shares<const N: usize>(lanes: [Lane; N]) -> [u64; N] {
        let (mut allowance, start, mut got) = (Allowance::default(), Instant::now(), [0; N]);
        for ms in 0..=5000 {
            allowance.top_up(start + Duration::from_millis(ms), Some(20_000.0));
            for (lane, got) in lanes.into_iter().zip(&mut got) {
                while allowance.allows(lane) {
                    allowance.spend_on_write(lane, 100);
                    *got += 1;
                }
            }
        }
        got.map(|it: u64| (it + 500) / 1000)
    }

    #[test]
    fn live_traffic_comes_first_starves_nothing_and_wastes_nothing() {
        assert_eq!(shares([Lane::Live, Lane::Bulk, Lane::Backlog]), [70, 15, 15]);
        assert_eq!(shares([Lane::Live, Lane::Backlog]), [85, 15]);
        assert_eq!(shares([Lane::Backlog]), [100]);
    }
}
