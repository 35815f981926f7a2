//! Turns during the pause that follows a commit which closed the window.
//!
//! Senders need that second only to be free of another such commit. If all turns waited for it, each
//! member that chose to close the window would cost everybody behind it a second. So a device that has
//! waited for long is invited during the pause. The leader cannot know what its commit will do. If that
//! would close the window it is refused, and the device keeps its place for when the pause is over.

use std::time::Instant;

use super::CommitScheduler;
use super::moves::{Move, Task};
use crate::state::State;

impl CommitScheduler {
    /// What to do while commits are paused until this time, and no removal is waiting.
    pub(super) fn during_pause(&mut self, until: Instant, state: &State, now: Instant) -> Move {
        match self.pacing.early_from().zip(self.turns.early_waiter(now)) {
            Some((from, (holder, due))) if from.max(due) <= now => self
                .with_cooldown(Move::Invite(holder, Task::Change), state, now)
                .waking_by(Some(until)),
            Some((from, (_, due))) => Move::Wait(Some(until.min(from.max(due)))),
            None => Move::Wait(Some(until)),
        }
    }
}
