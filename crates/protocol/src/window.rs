//! Which epochs' messages a group still takes.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// The current epoch and the few before it whose messages may still enter the log.
///
/// A message races the commits of its group. Refusing every loser would starve distant senders
/// while keys change quickly, but one that lost to a removal must be refused, or the removed
/// member could read it. The gate and every receiver move a window along the same log, so a
/// receiver holds the keys for just what the gate lets through.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    epoch: u64,
    /// When each past epoch in the window ended, the latest first.
    ended_ms: VecDeque<u64>,
}

impl Window {
    /// The most past epochs in a window.
    pub const EPOCHS: usize = 8;
    /// How long after its end an epoch leaves the window.
    pub const SPAN_MS: u64 = 20_000;

    /// A window of this epoch alone.
    pub fn new(epoch: u64) -> Self {
        Self { epoch, ended_ms: VecDeque::new() }
    }

    /// The current epoch.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Moves to the next epoch, by a commit that may shut out all earlier ones.
    pub fn advance(&mut self, time_ms: u64, closes: bool) {
        let closes = closes && !crate::planted("stale_message");
        self.epoch += 1;
        self.ended_ms.push_front(time_ms);
        self.ended_ms.truncate(if closes { 0 } else { Self::EPOCHS });
    }

    /// The first epoch in the window at this time in the log.
    pub fn oldest(&self, time_ms: u64) -> u64 {
        let recent = |ended_ms: &&u64| time_ms.saturating_sub(**ended_ms) <= Self::SPAN_MS;
        self.epoch - self.ended_ms.iter().take_while(recent).count() as u64
    }

    /// Whether a message for this epoch may enter the log at this time.
    pub fn admits(&self, epoch: u64, time_ms: u64) -> bool {
        epoch == self.epoch || (self.oldest(time_ms)..self.epoch).contains(&epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removal_shuts_out_every_earlier_epoch() {
        let mut window = Window::new(5);
        window.advance(0, false);
        assert!(window.admits(5, 0));
        window.advance(0, true);
        window.advance(0, false);
        let admitted: Vec<u64> = (0..20).filter(|epoch| window.admits(*epoch, 0)).collect();
        assert_eq!(admitted, [7, 8]);
    }

    #[test]
    fn epochs_leave_by_count_and_by_time() {
        let mut window = Window::new(0);
        (1..=10).for_each(|second| window.advance(second * 1000, false));
        assert_eq!(window.oldest(10_000), 2);
        assert_eq!(window.oldest(10_000 + Window::SPAN_MS), 9);
        assert_eq!(window.oldest(10_001 + Window::SPAN_MS), 10);
    }
}
