//! Who answers for a commit that has been refused.

use foldhash::HashSet;
use hawser_protocol::wire::Reason;
use hawser_protocol::{Denial, DeviceId};

use super::commit_check::too_early;
use super::{CommitScheduler, TurnEnd};
use crate::origin::{Now, Origin};
use crate::owner::{Candidate, Owner};
use crate::state::State;
use crate::turn_terms::TurnTerms;

/// The people whose commits of one epoch have met a block, which they could not have known of. The
/// refusal names every blocker, so only the first is excused: an accomplice's block buys no more turns.
#[derive(Default)]
pub(super) struct Surprised {
    epoch: u64,
    people: HashSet<Owner>,
}

impl Surprised {
    fn is_first(&mut self, person: Owner, epoch: u64) -> bool {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.people.clear();
        }
        self.people.insert(person)
    }
}

impl CommitScheduler {
    /// A commit was refused. That costs the `culprits`, whose additions it was given, if there are
    /// any. Otherwise it costs its sender, unless a departure came after the turn began, or the
    /// removal of one of those additions' authors was asked for.
    ///
    /// Returns what to tell the sender: if it is not at fault, a "not now", so that it gives up no
    /// change of its own.
    pub(crate) fn refused(
        &mut self,
        origin: Origin,
        turn_terms: &TurnTerms,
        denial: Denial,
        culprits: &[DeviceId],
        state: &State,
        now: Now,
    ) -> Denial {
        for culprit in culprits {
            self.turns.blame(*culprit, Owner::of(state, *culprit), now.instant);
            self.additions.forget_asker(*culprit);
            self.suspended_proposals.retain(|member| member.device() != *culprit);
        }
        let overtaken = self.commit_check(state).is_overtaken(turn_terms);
        let committer = Candidate::new(state, origin);
        if denial == too_early() {
            self.turns.put_off(committer, now.instant);
            return denial;
        }
        let is_own_fault = culprits.is_empty() && !overtaken;
        let is_surprise = denial.reason == Reason::Blocked
            && self.surprised.is_first(committer.owner, self.tip.epoch());
        if is_own_fault && !is_surprise {
            self.turns.refused(committer, &denial, now.instant);
            if denial.reason.is_final() {
                self.seat_offers.end_turn(origin.device, TurnEnd::Refused);
            }
            return denial;
        }
        self.turns.excused(committer);
        if self.is_removing() {
            self.volunteer(committer, state, now.wall_ms);
        }
        match overtaken {
            _ if is_own_fault => denial,
            true => Reason::Halted.because(format!("a departure came during the turn: {denial}")),
            false => Reason::Unavailable.because(format!("another member's addition: {denial}")),
        }
    }
}
