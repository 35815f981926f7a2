//! The proposals of people who are suspended on others' word, which another member commits.
//!
//! A relay cannot tell victims from liars, so a suspension may fall on an honest person. Only a
//! commit can poison a group. So that person still changes keys and adds devices, by proposals, and
//! the leader finds a member that is online to commit them. The liars may be among those, and may
//! leave the proposals out. So the turn goes first to people who have not had one.

use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashSet;
use hawser_protocol::wire::{Reason, Removal, Turn};
use hawser_protocol::{Denial, DeviceId};

use super::CommitScheduler;
use super::moves::{Move, Task};
use super::queue::{FOLDED_BYTES, PERSON_BYTES};
use super::search::Search;
use crate::origin::{Now, Origin};
use crate::owner::{Candidate, Owner};
use crate::room::Room;
use crate::state::State;
use crate::turn_terms::{ForeignAdd, TurnTerms};

/// A device that still wants its change has proposed it again by then.
const LIFETIME: Duration = Duration::from_secs(20);

struct Kept {
    author: Candidate,
    proposals: Vec<Bytes>,
    adds: Vec<ForeignAdd>,
    until: Instant,
}

#[derive(Default)]
pub(crate) struct SuspendedProposals {
    /// Validated for the current epoch.
    kept: Vec<Kept>,
    search: Search,
    /// Members that the search has found, and that have not had a turn since.
    present: Vec<Candidate>,
    /// The people who have had a turn since any of these proposals was last committed.
    tried: HashSet<Owner>,
    /// Whether a turn of this epoch has carried them.
    handed: bool,
}

impl SuspendedProposals {
    /// Keeps a device's proposals in place of its last, if they fit its owner's share.
    fn keep(
        &mut self,
        author: Candidate,
        proposals: Vec<Bytes>,
        adds: Vec<ForeignAdd>,
        now: Instant,
    ) -> bool {
        self.retain(|it| it.device() != author.device());
        let own = self.kept.iter().filter(|it| it.author.owner == author.owner);
        let fits =
            size(&proposals) + own.map(|it| size(&it.proposals)).sum::<usize>() <= PERSON_BYTES;
        self.kept.extend(fits.then_some(Kept { author, proposals, adds, until: now + LIFETIME }));
        fits
    }

    pub(super) fn retain(&mut self, stays: impl Fn(Candidate) -> bool) {
        self.kept.retain(|it| stays(it.author));
    }

    pub(crate) fn note_present(&mut self, present: impl Iterator<Item = Candidate>) {
        if !self.kept.is_empty() {
            self.present.extend(present);
        }
    }

    /// What to do about them, when nobody is waiting to commit.
    pub(super) fn next(&mut self, is_reliable: impl Fn(Origin) -> bool, now: Instant) -> Move {
        self.kept.retain(|it| now < it.until);
        if self.kept.is_empty() {
            (self.search, self.present) = Default::default();
            return Move::Wait(None);
        }
        self.present.retain(|it| is_reliable(it.origin));
        let fresh = self.present.iter().rposition(|it| !self.tried.contains(&it.owner));
        let holder = match fresh {
            Some(place) => Some(self.present.remove(place)),
            None => self.present.pop().inspect(|_| self.tried.clear()),
        };
        let Some(holder) = holder else { return self.search.next(now) };
        self.tried.insert(holder.owner);
        Move::Invite(holder.origin, Task::Add)
    }

    /// Puts as many as fit in a turn. They may be why one came to nothing, so for the rest of that
    /// epoch they get only turns of their own.
    pub(super) fn hand(
        &mut self,
        task: Task,
        room: &mut Room,
        turn: &mut Turn,
        turn_terms: &mut TurnTerms,
    ) {
        if self.kept.is_empty() || (std::mem::replace(&mut self.handed, true) && task != Task::Add)
        {
            return;
        }
        for Kept { proposals, adds, .. } in &self.kept {
            if size(&turn.proposals) + size(proposals) <= FOLDED_BYTES && room.reserve(adds) {
                turn.proposals.extend_from_slice(proposals);
                turn_terms.foreign_adds.extend_from_slice(adds);
            }
        }
    }

    /// An epoch has ended by a commit that served these devices. The others propose again.
    pub(super) fn end_epoch(&mut self, served: &[DeviceId]) {
        if self.kept.iter().any(|it| served.binary_search(&it.author.device()).is_ok()) {
            self.tried.clear();
        }
        *self = Self { tried: std::mem::take(&mut self.tried), ..Self::default() };
    }
}

impl CommitScheduler {
    /// Refuses a commit by a person who is suspended.
    pub(super) fn check_not_suspended(
        &self,
        owner: Owner,
        state: &State,
        now: Now,
    ) -> Result<(), Denial> {
        if self.is_barred(owner, state, now) {
            Err(Denial::suspended_by_operator())
        } else if self.suspended(state, now.wall_ms).contains(&owner) {
            Err(Reason::Overloaded.because("this person's commits are suspended"))
        } else {
            Ok(())
        }
    }

    /// Whether an operator has suspended this person.
    pub(crate) fn is_barred(&self, owner: Owner, state: &State, now: Now) -> bool {
        self.recovery.barred(now.wall_ms).any(|device| Owner::of(state, device) == owner)
    }

    /// Refuses a removal of other people by a person whom an operator has suspended.
    pub(crate) fn check_may_remove(
        &self,
        removal: &Removal,
        state: &State,
        now: Now,
    ) -> Result<(), Denial> {
        let owner = |device| Owner::of(state, device);
        let asker = owner(removal.asker);
        let is_barred = self.is_barred(asker, state, now);
        let names_another = || self.tip.targets(removal).any(|it| owner(it) != asker);
        let person = state.person(removal.asker);
        if is_barred && (removal.accounts.iter().any(|it| Some(*it) != person) || names_another()) {
            // A device takes `Forbidden` for a policy that it has yet to read, and would go on asking.
            return Err(Reason::Invalid.because("an operator has suspended you in this group"));
        }
        Ok(())
    }

    /// Whether a member is suspended only on others' word, and may now have proposals committed.
    pub(crate) fn may_only_propose(&self, member: Candidate, state: &State, now: Now) -> bool {
        let is_own = |device: DeviceId| Owner::of(state, device) == member.owner;
        self.recovery.suspended(now.wall_ms).any(is_own)
            && !self.recovery.barred(now.wall_ms).any(is_own)
            && self.pacing.wait(member.owner, now.instant).is_none()
            && !self.removals.is_going(member.device(), &self.tip)
    }

    /// Keeps a member's valid proposals for the current epoch, or says why not.
    pub(crate) fn propose(
        &mut self,
        author: Candidate,
        proposals: Vec<Bytes>,
        adds: Vec<ForeignAdd>,
        state: &State,
        now: Now,
    ) -> Result<(), Denial> {
        if !self.suspended(state, now.wall_ms).contains(&author.owner) {
            return self.turns.propose(author, proposals, adds, now.instant);
        }
        if self.may_only_propose(author, state, now)
            && self.suspended_proposals.keep(author, proposals, adds, now.instant)
        {
            // It costs another member a turn, even if that one has to leave it out.
            self.pacing.charge_person(author.owner, false, now.instant);
            return Ok(());
        }
        self.check_may_commit(author.owner, state, now)
    }
}

fn size(proposals: &[Bytes]) -> usize {
    proposals.iter().map(Bytes::len).sum()
}
