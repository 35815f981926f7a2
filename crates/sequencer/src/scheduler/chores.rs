//! The commits that no member is waiting to make, in the order in which somebody is found for them.

use hawser_protocol::wire::Addition;

use super::CommitScheduler;
use super::additions::can_add;
use super::moves::Move;
use super::seatings::may_add;
use crate::origin::Now;
use crate::owner::Owner;
use crate::state::State;
use crate::trees::Tree;

impl CommitScheduler {
    /// What can be done for a group in which nobody is waiting to commit.
    pub(super) fn chore(&mut self, tree: &Tree, state: &State, time: Now) -> Move {
        if let Some(next) = self.seating_turn(false, state, time) {
            return next;
        }
        let (now, suspended) = (time.instant, self.suspended(state, time.wall_ms));
        let reliable = |device| {
            let owner = Owner::of(state, device);
            !self.turns.is_backing_off(owner, now)
                && !suspended.contains(&owner)
                && self.pacing.wait(owner, now).is_none()
        };
        let able = |device, it: &Addition| can_add(device, it, &self.tip, tree) && reliable(device);
        let until = match self.suspended_proposals.next(|it| reliable(it.device), now) {
            Move::Wait(until) => until,
            next => return next,
        };
        let next =
            self.seatings.next(reliable, |it| may_add(it, &self.tip, state), (tree, state), time);
        let until = match next.waking_by(until) {
            Move::Wait(until) => until,
            next => return next,
        };
        match self.additions.next(able, now).waking_by(until) {
            Move::Wait(until) => self.repair.next(tree, reliable, now).waking_by(until),
            next => next,
        }
    }
}
