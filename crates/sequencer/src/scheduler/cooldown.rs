//! The moment after a victim's rejoin, in which it can make a change of its own.
//!
//! A [hold](super::rejoin_priority) keeps back only the author of the commit that the victim has
//! just reported. Two members could take turns, and each cut it off again before it had its turn.
//! So nobody who has lately been reported is given that epoch before the victim has had time to
//! ask, or ahead of it.
//!
//! Such a person keeps their place, and nobody but the victim passes them. So false reports cost an
//! honest person this one wait for each commit.

use std::time::{Duration, Instant};

use hawser_protocol::DeviceId;

use super::CommitScheduler;
use super::moves::{Move, Task};
use crate::owner::Candidate;
use crate::state::State;

/// Time to read the rejoin and to ask, and to claim key packages again in between.
const COOLDOWN: Duration = Duration::from_millis(1000);
const CLAIMING_COOLDOWN: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy)]
pub(super) struct Cooldown {
    victim: DeviceId,
    since: Instant,
    length: Duration,
}

impl Cooldown {
    pub(super) fn new(victim: DeviceId, now: Instant) -> Self {
        Self { victim, since: now, length: COOLDOWN }
    }
}

impl CommitScheduler {
    /// A device has sent Additions, so it will ask for a turn once it has their key packages.
    pub(crate) fn note_claiming(&mut self, device: DeviceId) {
        if let Some(cooldown) = self.cooldown.as_mut().filter(|it| it.victim == device) {
            cooldown.length = CLAIMING_COOLDOWN;
        }
    }

    /// What to do in place of `next`, in an epoch that a victim's rejoin began.
    pub(super) fn with_cooldown(&mut self, next: Move, state: &State, now: Instant) -> Move {
        let (Move::Invite(holder, _), Some(Cooldown { victim, .. })) = (&next, self.cooldown)
        else {
            return next;
        };
        let Some(until) = self.cooldown_until(Candidate::new(state, *holder), now) else {
            return next;
        };
        match self.turns.changer(victim) {
            Some(origin) => {
                self.cooldown = None;
                Move::Invite(origin, Task::Change)
            }
            None => Move::Wait(Some(until)),
        }
    }

    /// Until when a member must leave this epoch to the victim, if it must. A removal never waits.
    pub(super) fn cooldown_until(&self, member: Candidate, now: Instant) -> Option<Instant> {
        let Cooldown { victim, since, length } = self.cooldown?;
        let until = Some(since + length).filter(|until| now < *until)?;
        let yields = member.device() != victim && self.recovery.is_reported(member.owner);
        (yields && !self.is_removing()).then_some(until)
    }
}
