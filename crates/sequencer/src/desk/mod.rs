//! A leader's own state for one group. None of it is replicated: losing it costs a retry.

mod additions;
mod bench;
mod moves;
mod queue;
mod recovery;
mod removals;
mod repair;
mod search;
mod tree_search;
mod turns;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::rules::Change;
use hawser_protocol::wire::{Addition, Certificate, Reason, Turn};
use hawser_protocol::{Denial, DeviceId, GroupId};

use self::additions::Additions;
pub(crate) use self::moves::{Move, Task};
use self::queue::CROWD;
use self::recovery::Recovery;
use self::removals::Removals;
pub(crate) use self::removals::check_removal;
use self::repair::Repair;
pub(crate) use self::tree_search::TreeSearch;
use self::turns::Turns;
use crate::grant::Grant;
use crate::origin::{Now, Origin};
use crate::state::{Group, State};
use crate::trees::Tree;

/// A lease allows for a distant phone's round trip, and for the work that its commit will take.
const LEASE: Duration = Duration::from_millis(400);
const LEASE_PER_OPERATION: Duration = Duration::from_micros(200);
/// Reseating a member costs as much as this many encryptions, its key package's journey included.
const RESEAT_OPERATIONS: usize = 8;
/// The most key packages, by size, in one reseat. Members beyond that rejoin by themselves.
const RESEAT_BYTES: usize = 8 << 20;
/// How many of each node's online members are remembered as able to commit a removal.
const VOLUNTEERS: usize = 3;

pub(crate) struct Desk {
    /// The group as it will be once everything proposed is committed.
    pub(crate) tip: Group,
    pub(crate) turns: Turns,
    pub(crate) removals: Removals,
    pub(crate) additions: Additions,
    pub(crate) repair: Repair,
    pub(crate) recovery: Recovery,
    /// Set while the current tree cannot be loaded.
    pub(crate) tree_search: Option<TreeSearch>,
    /// The epoch that is proposed, but not yet committed.
    pub(crate) proposed: Option<Proposed>,
    /// When the desk is next to be looked at.
    pub(crate) alarm: Option<Instant>,
    /// When this leader last logged a departure.
    pub(crate) departed: Option<Instant>,
}

pub(crate) struct Proposed {
    pub(crate) tree: Arc<Tree>,
    /// What its commit does. A group's first epoch has none.
    pub(crate) change: Option<Change>,
    /// The commit's size, if it is only a repair.
    pub(crate) repair_bytes: Option<usize>,
}

impl Desk {
    pub(crate) fn new(tip: Group, now: Instant) -> Self {
        let (turns, removals, repair) = (Turns::new(now), Removals::default(), Repair::new(now));
        Self {
            recovery: Recovery::new(tip.reseats()),
            tip,
            turns,
            removals,
            additions: Additions::default(),
            repair,
            tree_search: None,
            proposed: None,
            alarm: None,
            departed: None,
        }
    }

    /// The wait for what is under way, if anything is.
    pub(crate) fn under_way(&self, now: Instant) -> Option<Move> {
        let urgent = !self.removals.is_empty() || !self.tip.departure.devices.is_empty();
        self.turns.under_way(urgent, now)
    }

    /// What to start, when nothing is under way: removals first, then other changes, then abandoned
    /// additions, then repair, and last whatever a device on the bench wants.
    pub(crate) fn next(&mut self, tree: &Tree, now: Instant) -> Move {
        if self.tip.departure.devices.len() == tree.public.member_count() {
            // Everyone has left, so the group is over.
            return Move::Wait(None);
        }
        if let Some(rejoiner) = self.recovery.take_due() {
            return Move::Invite(rejoiner, Task::Reseat);
        }
        let going = self.removals.targets(&self.tip);
        if let Some(next) = self.turns.next(&going, self.removals.since(), tree, now) {
            return next;
        }
        let next = match going.is_empty() {
            true => self.chore(tree, now),
            false => self.removals.search(now),
        };
        match next {
            Move::Wait(_) => {
                self.turns.spare(!going.is_empty()).unwrap_or(next.waking_by(self.additions.due()))
            }
            _ => next,
        }
    }

    /// What can be done for a group in which nobody is waiting to commit.
    fn chore(&mut self, tree: &Tree, now: Instant) -> Move {
        let reliable = |device| !self.turns.is_benched(device, now);
        let able = |device, it: &Addition| reliable(device) && can_add(device, it, &self.tip, tree);
        match self.additions.next(able, now) {
            Move::Wait(until) => self.repair.next(tree, reliable, now).waking_by(until),
            next => next,
        }
    }

    /// The additions that are no longer left to their askers, as those have gone quiet.
    pub(crate) fn abandoned_additions(&mut self, now: Instant) -> Vec<Addition> {
        self.additions.abandoned(|asker| self.turns.is_waiting(asker), now)
    }

    /// Leases the current epoch to a device.
    pub(crate) fn invite(
        &mut self,
        group: GroupId,
        holder: DeviceId,
        task: Task,
        tree: &Tree,
        state: &State,
        now: Instant,
    ) -> Turn {
        let mut turn = Turn { group, epoch: self.tip.epoch(), ..Turn::default() };
        match task {
            Task::Change | Task::Add | Task::Own => {
                // Those that are kept back count as left out, or such a holder could starve a crowd.
                let proposals = self.turns.hand_proposals(holder);
                if task != Task::Own {
                    let suit = |it: &Addition| can_add(holder, it, &self.tip, tree);
                    turn.newcomers = self.additions.hand(task, suit);
                    turn.proposals = proposals;
                }
                turn.remove = self.removals.targets(&self.tip);
                turn.warrants = self.removals.warrants(&self.tip);
            }
            Task::Rejoin => {
                turn.group_info = tree.start.group_info.clone();
                turn.sequence = self.tip.seat(holder).map_or(0, |seat| seat.sequence);
            }
            Task::Repair => turn.repair = true,
            Task::Reseat => turn.reseat = self.last_resorts(holder, tree, state),
        }
        let blanked = (turn.proposals.len() + turn.remove.len()) * tree.public.depth() as usize;
        let operations = (tree.path_cost(holder) + blanked).min(tree.public.member_count())
            + RESEAT_OPERATIONS * turn.reseat.len();
        let usual = LEASE + LEASE_PER_OPERATION * operations as u32;
        let (remove, reseat) = (turn.remove.clone(), task == Task::Reseat);
        let packages = turn.reseat.clone();
        let grant =
            Grant { remove, repair: turn.repair, reseat, packages, optional: task == Task::Add };
        turn.lease_ms = self.turns.lease(holder, grant, usual, now).as_millis() as u32;
        turn
    }

    /// A key package for each of the other members.
    fn last_resorts(&self, holder: DeviceId, tree: &Tree, state: &State) -> Vec<Bytes> {
        let members = tree.public.members().map(|member| DeviceId::from(member.id()));
        let staying = members.filter(|device| *device != holder && !self.tip.is_departing(*device));
        let packages = staying.filter_map(|device| Some(&state.active(device).ok()?.last_resort));
        let mut bytes = 0;
        let fits = |package: &&Bytes| {
            bytes += package.len();
            bytes <= RESEAT_BYTES
        };
        packages.filter(|package| !package.is_empty()).take_while(fits).cloned().collect()
    }

    /// Takes one node's sample of online members.
    pub(crate) fn note_present(&mut self, present: &[Origin], now: Instant) {
        self.repair.note_present(present);
        let going = self.removals.targets(&self.tip);
        if !going.is_empty() {
            let staying = present.iter().filter(|origin| {
                self.tip.seat(origin.device).is_ok() && going.binary_search(&origin.device).is_err()
            });
            // Links that are dead, and always named first, must not keep out the living.
            let mut staying: Vec<Origin> = staying.copied().collect();
            staying.sort_by_key(|origin| self.turns.is_benched(origin.device, now));
            staying.into_iter().take(VOLUNTEERS).for_each(|origin| self.turns.volunteer(origin));
        }
    }

    /// Refuses a device whose last commit many members could not read.
    pub(crate) fn check_may_commit(&self, device: DeviceId, time_ms: u64) -> Result<(), Denial> {
        match self.recovery.is_suspended(device, time_ms) {
            true => Err(Reason::Overloaded.because("members could not read this device's commit")),
            false => Ok(()),
        }
    }

    /// Checks what only the leader knows: that a valid commit is also the one that is due.
    pub(crate) fn check(&self, change: &Change, grant: &Grant) -> Result<(), Denial> {
        let removes = |device: &DeviceId| change.removed.binary_search(device).is_ok();
        if !grant.remove.iter().all(removes) {
            return Err(Reason::Invalid.because("the commit leaves out a removal of its turn"));
        }
        let reseats = !change.reseated.is_empty();
        if reseats && !grant.reseat {
            return Err(Reason::Forbidden.because("members are reseated only by invitation"));
        }
        if !change.rejoin && !reseats && !self.tip.departure.devices.iter().all(removes) {
            return Err(Reason::Halted.because("the commit leaves out a departure"));
        }
        for (device, signed_at) in &change.warranted {
            if self.tip.seat(*device)?.epoch > *signed_at {
                return Err(Reason::Forbidden.because("a warrant is older than its target's seat"));
            }
        }
        Ok(())
    }

    /// The proposed epoch is committed. Returns its tree.
    pub(crate) fn committed(&mut self, state: &State, now: Now) -> Option<Arc<Tree>> {
        let Now { instant: now, wall_ms } = now;
        let Proposed { tree, change, repair_bytes } = self.proposed.take()?;
        self.removals.prune(&self.tip, state);
        if let Some(change) = &change {
            self.additions.prune(change);
            self.recovery.committed(change, &self.tip, tree.public.member_count(), wall_ms);
        }
        let served = change.as_ref().map_or(&[][..], |change| &change.served);
        self.turns.committed(
            change.as_ref().map(|change| change.committer),
            |device| served.binary_search(&device).is_err() && self.tip.seat(device).is_ok(),
            |device| self.removals.is_asker(device),
            now,
        );
        let touched = |change: &Change| {
            [&change.added, &change.removed, &change.updated, &change.reseated]
                .map(Vec::len)
                .iter()
                .sum::<usize>()
        };
        if change.as_ref().map_or(0, touched) >= CROWD {
            self.repair.note_damage(now);
        }
        if change.is_some_and(|change| change.closes_window) {
            self.turns.space(now);
        }
        match repair_bytes {
            Some(bytes) => self.repair.charge(bytes, tree.public.member_count(), now),
            None => self.repair.note_activity(now),
        }
        Some(tree)
    }
}

/// Whether a member can make another's addition: it may add others, and has had its seat since.
fn can_add(device: DeviceId, addition: &Addition, group: &Group, tree: &Tree) -> bool {
    let may_add = |member| group.policy.may_add_others(Certificate::of(member).person());
    device != addition.asker
        && group.seat(device).is_ok_and(|seat| seat.epoch <= addition.epoch)
        && tree.public.member_by_id(device.into()).is_some_and(may_add)
}
