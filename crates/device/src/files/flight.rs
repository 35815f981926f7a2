//! How many slices of files may be on their way.
//!
//! Whatever else a device says or hears waits behind them. Each answer shows how many the link
//! carries in how long, and so how many it could carry with only a short queue.

use std::collections::VecDeque;

const FIRST: u64 = 2;
const MOST: u64 = 64;
/// How long slices may wait in queues, besides half a round trip.
const QUEUE_MS: u64 = 50;
/// How long an answer counts for.
const MEMORY_MS: u64 = 3000;

pub(crate) struct Flight {
    /// When each unanswered one left, and how many were then on their way with it.
    sent: VecDeque<(u64, u64)>,
    /// When an answer came and how many would fit by it, for each that no later one has bettered.
    fits: VecDeque<(u64, u64)>,
    limit: u64,
    quickest_ms: u64,
}

impl Default for Flight {
    fn default() -> Self {
        Self { sent: VecDeque::new(), fits: VecDeque::new(), limit: FIRST, quickest_ms: u64::MAX }
    }
}

impl Flight {
    pub(crate) fn has_room(&self) -> bool {
        (self.sent.len() as u64) < self.limit
    }

    /// What is on its way will not be answered. The link carries as much as it did.
    pub(crate) fn abandon(&mut self) {
        self.sent.clear();
    }

    pub(crate) fn sent(&mut self, now_ms: u64) {
        self.sent.push_back((now_ms, self.sent.len() as u64 + 1));
    }

    pub(crate) fn answered(&mut self, now_ms: u64) {
        let Some((sent_ms, company)) = self.sent.pop_front() else { return };
        let took_ms = now_ms - sent_ms;
        // One that went alone waited behind none of ours, so that is how long the link now takes.
        self.quickest_ms = if company == 1 { took_ms } else { self.quickest_ms.min(took_ms) };
        let allowed_ms = self.quickest_ms * 3 / 2 + QUEUE_MS;
        let fitting = company * allowed_ms / took_ms.max(1) + u64::from(took_ms <= allowed_ms);
        // A queue delays every answer and jitter only some, so the best of late is believed.
        while self.fits.pop_back_if(|(_, other)| *other <= fitting).is_some() {}
        while self.fits.pop_front_if(|(at_ms, _)| *at_ms + MEMORY_MS < now_ms).is_some() {}
        self.fits.push_back((now_ms, fitting));
        self.limit = self.fits[0].1.min(self.limit + 1).clamp(1, MOST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::rng::DeviceRng;

    /// The longest that a message would wait, and how many slices are answered in ten seconds.
    fn play(mut round_trip_ms: impl FnMut(u64) -> u64, slice_ms: u64) -> (u64, u64) {
        let (mut flight, mut answers) = (Flight::default(), VecDeque::new());
        let (mut busy_until_ms, mut longest_wait_ms, mut answered) = (0, 0, 0);
        for now_ms in 0..10_000 {
            while answers.pop_front_if(|at_ms| *at_ms <= now_ms).is_some() {
                flight.answered(now_ms);
                answered += 1;
            }
            while flight.has_room() {
                flight.sent(now_ms);
                busy_until_ms = busy_until_ms.max(now_ms) + slice_ms;
                answers.push_back(busy_until_ms + round_trip_ms(now_ms));
            }
            longest_wait_ms = longest_wait_ms.max(busy_until_ms.saturating_sub(now_ms));
        }
        (longest_wait_ms, answered)
    }

    #[test]
    fn a_message_waits_little_on_a_slow_link_and_a_fast_one_is_filled() {
        // One megabit a second, and then thirty.
        let (wait_ms, answered) = play(|_| 60, 131);
        assert!(wait_ms <= 4 * 131 && answered * 131 >= 7500, "{wait_ms} {answered}");
        let (wait_ms, answered) = play(|_| 60, 4);
        assert!(wait_ms <= 150 && answered * 4 >= 9000, "{wait_ms} {answered}");
    }

    #[test]
    fn delay_that_is_not_of_its_own_making_does_not_starve_it() {
        let mut rng = DeviceRng::new([0; 32]);
        let (_, jittery) = play(|_| 60 + rng.below(300), 1);
        let (_, slowed) = play(|now_ms| if now_ms < 100 { 20 } else { 300 }, 1);
        assert!(jittery >= 500 && slowed >= 200, "{jittery} {slowed}");
    }
}
