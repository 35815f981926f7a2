//! How many slices of files may be on their way.
//!
//! Whatever else a device says or hears waits behind them. Each answer shows how many the link
//! carries in how long, and so how many it could carry with only a short queue.

use std::collections::VecDeque;

const FIRST: u64 = 2;
const MOST: u64 = 32;
/// How long slices may wait in queues.
const QUEUE_MS: u64 = 50;

pub(crate) struct Flight {
    /// When each unanswered one left, and how many were then on their way with it.
    sent: VecDeque<(u64, u64)>,
    limit: u64,
    quickest_ms: u64,
}

impl Default for Flight {
    fn default() -> Self {
        Self { sent: VecDeque::new(), limit: FIRST, quickest_ms: u64::MAX }
    }
}

impl Flight {
    pub(crate) fn has_room(&self) -> bool {
        (self.sent.len() as u64) < self.limit
    }

    pub(crate) fn sent(&mut self, now_ms: u64) {
        self.sent.push_back((now_ms, self.sent.len() as u64 + 1));
    }

    pub(crate) fn answered(&mut self, now_ms: u64) {
        let Some((sent_ms, company)) = self.sent.pop_front() else { return };
        let took_ms = now_ms - sent_ms;
        self.quickest_ms = self.quickest_ms.min(took_ms);
        let fitting = (company * (self.quickest_ms + QUEUE_MS)).div_ceil(took_ms.max(1));
        self.limit = fitting.min(self.limit + 1).clamp(1, MOST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The longest that a message would wait, and how many slices are answered in ten seconds.
    fn play(round_trip_ms: u64, slice_ms: u64) -> (u64, u64) {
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
                answers.push_back(busy_until_ms + round_trip_ms);
            }
            longest_wait_ms = longest_wait_ms.max(busy_until_ms.saturating_sub(now_ms));
        }
        (longest_wait_ms, answered)
    }

    #[test]
    fn a_message_waits_little_on_a_slow_link_and_a_fast_one_is_filled() {
        // One megabit a second, and then thirty.
        let (wait_ms, answered) = play(60, 131);
        assert!(wait_ms <= 4 * 131 && answered * 131 >= 7500, "{wait_ms} {answered}");
        let (wait_ms, answered) = play(60, 4);
        assert!(wait_ms <= 150 && answered * 4 >= 9000, "{wait_ms} {answered}");
    }
}
