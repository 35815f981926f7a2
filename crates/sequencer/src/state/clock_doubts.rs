//! The spans in which the log's time may have been behind the true time.
//!
//! Unless a majority of clocks agree, the slowest of a majority dates the log, and nobody can tell
//! whether it is slow or the others are fast. No date in such a span is early by more than the
//! fastest clock was ahead, nor by more than the span's length, as the time is right at its end. So
//! what was logged in a span expires later by the lesser of those, however the clock is put right.
//! The same goes for a shortening of retention, whose date may have been taken from the log meanwhile.

use hawser_protocol::wire::Retention;
use serde::{Deserialize, Serialize};

use super::STOP_MS;

/// The earliest first.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct ClockDoubts(Vec<Doubt>);

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Doubt {
    began_ms: u64,
    ended_ms: Option<u64>,
    /// The most by which a clock was seen to be ahead. The leaps of the log's time are added, as the
    /// right clock may not have been heard.
    lag_ms: u64,
}

impl Doubt {
    /// The most by which a date in it can be early, as of this time.
    fn error_ms(&self, time_ms: u64) -> u64 {
        self.lag_ms.min(self.ended_ms.unwrap_or(time_ms) - self.began_ms)
    }
}

impl ClockDoubts {
    /// Whether the log's time is in doubt now.
    pub(crate) fn is_open(&self) -> bool {
        self.0.last().is_some_and(|it| it.ended_ms.is_none())
    }

    /// Begins or ends a span. One that begins soon after another continues it, so they stay few.
    pub(super) fn set_open(&mut self, is_open: bool, time_ms: u64) {
        if is_open == self.is_open() {
            return;
        }
        match self.0.last_mut().filter(|it| it.ended_ms.is_none_or(|at| time_ms - at <= STOP_MS)) {
            Some(last) => last.ended_ms = (!is_open).then_some(time_ms),
            None => self.0.push(Doubt { began_ms: time_ms, ended_ms: None, lag_ms: 0 }),
        }
    }

    /// The log's time has advanced by this much from one entry to the next.
    pub(super) fn note_step(&mut self, step_ms: u64) {
        if step_ms > STOP_MS
            && let Some(open) = self.0.last_mut().filter(|it| it.ended_ms.is_none())
        {
            open.lag_ms = open.lag_ms.saturating_add(step_ms);
        }
    }

    /// The lag that is allowed for in the present span, if there is one.
    pub(crate) fn lag_ms(&self) -> u64 {
        self.0.last().filter(|it| it.ended_ms.is_none()).map_or(0, |it| it.lag_ms)
    }

    pub(super) fn note_lag(&mut self, lag_ms: u64) {
        if let Some(open) = self.0.last_mut().filter(|it| it.ended_ms.is_none()) {
            open.lag_ms = open.lag_ms.max(lag_ms);
        }
    }

    /// The time of the oldest records that must still be kept for the sake of these spans. History
    /// has aged to the first of these times, and the second is the log's.
    pub(super) fn advance(&mut self, aged_ms: u64, time_ms: u64, setting: &Retention) -> u64 {
        // The margins are for a leap too small to tell from a quiet spell, and for the time that a
        // leader takes to log a doubt.
        let cutoff_ms =
            |it: &Doubt| setting.cutoff_ms(aged_ms.saturating_sub(it.error_ms(time_ms) + STOP_MS));
        let oldest_ms = |it: &Doubt| cutoff_ms(it).max(it.began_ms.saturating_sub(STOP_MS));
        self.0.retain(|it| it.ended_ms.is_none_or(|at| cutoff_ms(it) + it.error_ms(time_ms) <= at));
        self.0.iter().map(oldest_ms).min().unwrap_or(u64::MAX)
    }
}
