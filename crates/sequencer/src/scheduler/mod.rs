//! A leader's own state for one group. None of it is replicated: losing it costs a retry.

mod additions;
mod attempts;
mod backoff;
mod bucket;
mod chores;
pub(crate) mod commit_check;
mod cooldown;
mod early_turns;
mod fan_out;
mod moves;
mod pacing;
mod queue;
mod recovery;
mod refusals;
mod rejoin_priority;
mod rejoin_turns;
mod removals;
mod repair;
mod reprieves;
mod reseat_packages;
mod search;
mod seat_gate;
mod seat_offers;
mod seatings;
mod starved_senders;
pub(crate) mod succession;
mod suspended_proposals;
mod tree_search;
mod turned_away;
mod turns;
mod upload_time;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::limits::COMMIT_BYTES;
use hawser_protocol::rules::Change;
use hawser_protocol::wire::{Addition, Message, Reason, Removal, Turn};
use hawser_protocol::{Denial, DeviceId, GroupId};

use self::additions::{Additions, can_add};
use self::attempts::Tried;
pub(crate) use self::bucket::Buckets;
use self::commit_check::{CommitCheck, only_removes};
use self::cooldown::Cooldown;
use self::fan_out::FanOut;
pub use self::fan_out::GROUP_BYTES_PER_S;
use self::moves::Demand;
pub(crate) use self::moves::{Move, Task};
use self::pacing::{Pacing, are_owned_by};
use self::queue::CROWD;
use self::recovery::Recovery;
use self::removals::Removals;
pub(crate) use self::removals::{check_removal, check_targets};
pub(crate) use self::removals::{find_siblings, split};
use self::repair::Repair;
pub(crate) use self::reseat_packages::ReseatPackages;
use self::seat_offers::SeatOffers;
pub(crate) use self::seat_offers::TurnEnd;
use self::seatings::Seatings;
pub(crate) use self::seatings::{Ground, Seating};
use self::starved_senders::{Left, StarvedSenders};
use self::suspended_proposals::SuspendedProposals;
pub(crate) use self::tree_search::TreeSearch;
use self::turned_away::TurnedAway;
use self::turns::Turns;
use crate::origin::{Now, Origin};
use crate::owner::{Candidate, Owner};
use crate::room::Room;
use crate::state::{Group, State};
use crate::trees::Tree;
use crate::turn_terms::TurnTerms;

/// A lease allows for a distant phone's round trip, and for the work that its commit will take.
const LEASE: Duration = Duration::from_millis(400);
const LEASE_PER_OPERATION: Duration = Duration::from_micros(200);
/// Reseating a member costs as much as this many encryptions, its key package's journey included.
const RESEAT_OPERATIONS: usize = 8;
/// The most key packages, by size, in one reseat. Members beyond that rejoin by themselves.
const RESEAT_BYTES: usize = COMMIT_BYTES / 3 * 2;
/// How long a removal waits for a reseat that too few have asked for to be believed.
const DOUBTFUL_RESEAT: Duration = Duration::from_secs(1);
/// How many of each node's online members are remembered as able to commit a removal.
const VOLUNTEERS: usize = 3;

pub(crate) struct CommitScheduler {
    /// The group as it will be once everything proposed is committed.
    pub(crate) tip: Group,
    pub(crate) turns: Turns,
    pub(crate) removals: Removals,
    pub(crate) additions: Additions,
    pub(crate) seatings: Seatings,
    pub(crate) seat_offers: SeatOffers,
    pub(crate) suspended_proposals: SuspendedProposals,
    pub(crate) repair: Repair,
    pub(crate) recovery: Recovery,
    /// Set while the current tree cannot be loaded.
    pub(crate) tree_search: Option<TreeSearch>,
    pub(crate) fan_out: FanOut,
    /// The records of GapNotes that may be uncommitted, by author and asker.
    pub(crate) gap_notes: BTreeMap<(DeviceId, DeviceId), u64>,
    pub(crate) starved_senders: StarvedSenders,
    /// Since the group halted.
    pub(crate) turned_away: TurnedAway,
    pacing: Pacing,
    reprieves: Buckets,
    cooldown: Option<Cooldown>,
    surprised: refusals::Surprised,
    /// A suspended member that is online, to commit a departure if nobody else does.
    standby: Option<Origin>,
    /// Whether the last commit removed nobody although a removal was waiting.
    overtaken: bool,
    /// The epoch that is proposed, but not yet committed.
    pub(crate) proposed: Option<Proposed>,
    /// Who made the last commit that this leader has taken, and the epoch that it began.
    pub(crate) last_commit: Option<(DeviceId, u64)>,
    /// When the scheduler is next to be looked at.
    pub(crate) alarm: Option<Instant>,
    /// When this leader last logged a departure.
    pub(crate) departed: Option<Instant>,
    /// How often it has logged the end of the group again for each member.
    pub(crate) restated: BTreeMap<DeviceId, u32>,
}

pub(crate) struct Proposed {
    pub(crate) tree: Arc<Tree>,
    /// What its commit does. A group's first epoch has none.
    pub(crate) change: Option<Change>,
    pub(crate) turn_terms: TurnTerms,
    /// The commit's size, if it is only a repair.
    pub(crate) repair_bytes: Option<usize>,
}

impl CommitScheduler {
    pub(crate) fn new(tip: Group, now: Instant) -> Self {
        let (turns, removals, repair) = (Turns::new(now), Removals::default(), Repair::new(now));
        Self {
            recovery: Recovery::new(tip.reseats()),
            seat_offers: SeatOffers::new(&tip),
            tip,
            turns,
            removals,
            additions: Additions::default(),
            seatings: Seatings::default(),
            suspended_proposals: SuspendedProposals::default(),
            repair,
            tree_search: None,
            fan_out: FanOut::default(),
            gap_notes: <_>::default(),
            starved_senders: StarvedSenders::default(),
            turned_away: TurnedAway::default(),
            pacing: Pacing::new(now),
            reprieves: Buckets::default(),
            cooldown: None,
            surprised: <_>::default(),
            standby: None,
            overtaken: false,
            proposed: None,
            last_commit: None,
            alarm: None,
            departed: None,
            restated: BTreeMap::new(),
        }
    }

    /// Whether any member's removal is waiting, or has been logged as a departure.
    fn is_removing(&self) -> bool {
        !self.removals.is_empty() || self.tip.has_departure()
    }

    /// The wait for what is under way, if anything is.
    pub(crate) fn under_way(&self, now: Instant) -> Option<Move> {
        let wait = self.turns.under_way(self.is_removing(), now)?;
        let doubtful = self.is_removing() && !self.recovery.has_quorum();
        let reseat =
            self.turns.reseating_since().filter(|_| doubtful).map(|at| at + DOUBTFUL_RESEAT);
        let upload = self.turns.cut_short_at(|holder| self.seat_offers.has_sender_besides(holder));
        match reseat.into_iter().chain(upload).min() {
            Some(until) if now >= until => None,
            until => Some(wait.waking_by(until)),
        }
    }

    /// Until when the removals' turn waits for senders that a stream of removals is starving.
    pub(crate) fn stretch_gap(&mut self, now: Instant) -> Option<Instant> {
        let is_due = self.turns.is_due(now) || self.starved_senders.is_stretched();
        if self.removals.left(&self.tip) != Left::Waiting || !is_due {
            return None;
        }
        // Otherwise a device could put off its own removal, and be the only one heard meanwhile.
        self.starved_senders.retain(|sender| !self.removals.is_going(sender, &self.tip));
        self.starved_senders.stretch(now)
    }

    /// What to start, when nothing is under way: removals first, then other changes, then abandoned
    /// additions, then repair, and last whatever a device in backoff wants.
    pub(crate) fn next(&mut self, tree: &Tree, state: &State, time: Now) -> Move {
        let now = time.instant;
        if self.tip.departure.devices.len() == tree.public.member_count() {
            // Everyone has left, so the group is over.
            return Move::Wait(None);
        }
        let is_staying = |it: &Origin| !self.removals.is_going(it.device, &self.tip);
        if let Some(until) = self.recovery.packages.as_ref().and_then(|it| it.waits_until(now)) {
            return Move::Wait(Some(until));
        }
        if let Some(rejoiner) = self.recovery.take_due().filter(is_staying) {
            return Move::Invite(rejoiner, Task::Reseat);
        }
        self.turns.expire(now);
        let (removing, paused_until) = (self.is_removing(), self.pacing.paused_until(now));
        if let Some(until) = paused_until.filter(|_| !removing) {
            return self.during_pause(until, state, now);
        }
        if !(removing || std::mem::take(&mut self.seat_offers.has_gone_first))
            && let Some(next) = self.seating_turn(false, state, time)
        {
            self.seat_offers.has_gone_first = true;
            return self.with_cooldown(next, state, now);
        }
        let unanswered = self.removals.is_unanswered(now);
        let paused_until = paused_until.max(self.turns.rejoins.leased_until(now));
        let demand = Demand {
            removing,
            is_going: &|device| self.removals.is_going(device, &self.tip),
            is_asker: &|device| self.removals.is_asker(device),
            asked_at: self.removals.since(),
            halted: self.tip.is_halted(),
            // A second commit goes before a removal only if nobody seems able to commit that.
            may_rejoin: paused_until.is_none() && (!removing || !self.overtaken || unanswered),
        };
        if let Some(next) = self.turns.next(&demand, tree, now) {
            return self.with_cooldown(next, state, now);
        }
        let spare = self.turns.spare(&demand, now).map(|it| self.with_cooldown(it, state, now));
        let next = if removing { self.removals.search(now) } else { self.chore(tree, state, time) };
        let Move::Wait(_) = next else { return next };
        let standby = || {
            let standby = self.standby.take_if(|_| unanswered && self.tip.has_departure())?;
            (!self.tip.is_departing(standby.device)).then_some(Move::Invite(standby, Task::Change))
        };
        let wait = next.waking_by(self.additions.due()).waking_by(paused_until);
        let spare = spare.or_else(standby);
        spare.or_else(|| self.seating_turn(true, state, time).filter(|_| !removing)).unwrap_or(wait)
    }

    /// Keeps a removal that has been checked, unless it is out of proportion to what it does.
    pub(crate) fn take_removal(
        &mut self,
        removal: Removal,
        state: &State,
        now: Instant,
    ) -> Result<(), Denial> {
        let asker = Owner::of(state, removal.asker);
        let is_own = are_owned_by(asker, &Vec::from_iter(self.tip.targets(&removal)), state);
        self.removals.add(removal, &self.tip, state, now)?;
        // Anyone may add and remove devices of their own. The debt keeps them from adding more.
        if is_own {
            self.pacing.charge_person(asker, true, now);
        }
        self.dismiss_the_going();
        Ok(())
    }

    /// A member's revocation or expiry has been logged. That is never delayed, but it closes the
    /// window, so the owner pays as for any removal of a device of their own.
    pub(crate) fn note_ended(&mut self, owner: Owner, now: Instant) {
        self.pacing.charge_person(owner, true, now);
    }

    /// A device that is to be removed does not hold that up with a turn of its own.
    pub(crate) fn dismiss_the_going(&mut self) {
        self.turns.dismiss(|member| self.removals.is_going(member.device(), &self.tip));
        self.suspended_proposals
            .retain(|member| !self.removals.is_going(member.device(), &self.tip));
    }

    /// Notes that a member is online, and could commit a removal.
    pub(crate) fn volunteer(&mut self, member: Candidate, state: &State, time_ms: u64) {
        match self.suspended(state, time_ms).contains(&member.owner) {
            true => self.standby = Some(member.origin),
            false => self.turns.volunteer(member),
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
        (origin, is_over_quota): (Origin, bool),
        task: Task,
        tree: &Tree,
        state: &State,
        now: Now,
    ) -> Turn {
        let (member, holder) = (Candidate::new(state, origin), origin.device);
        self.seat_offers.forget_turn(holder);
        let mut turn = Turn { group, epoch: self.tip.epoch(), ..Turn::default() };
        let mut turn_terms =
            TurnTerms { invited: true, optional: task == Task::Add, ..TurnTerms::default() };
        match task {
            Task::Change | Task::Add | Task::Own => {
                let batch = self.removals.batch(&self.tip, state);
                if !(batch.devices.is_empty() && batch.strike.is_empty()) {
                    // One turn in an epoch may carry more. Whoever wastes turns must not use it up.
                    let is_retry = self.turns.attempts().had_full_turn()
                        || self.turns.is_backing_off(member.owner, now.instant);
                    turn_terms.restricted =
                        is_over_quota || self.check_may_commit(member.owner, state, now).is_err();
                    turn.removals_only = turn_terms.restricted || batch.is_partial || is_retry;
                } else {
                    turn_terms.must_govern =
                        self.check_not_suspended(member.owner, state, now).is_err();
                    turn_terms.is_early = self.pacing.paused_until(now.instant).is_some();
                }
                if batch.devices.is_empty() && !batch.strike.is_empty() {
                    // This halts no message, so no sender may wait for ever if members will not do it.
                    self.seat_offers.note_turn(holder, Vec::new());
                }
                (turn.remove, turn.warrants) = (batch.devices, batch.warrants);
                (turn_terms.named, turn_terms.strike) = (batch.named, batch.strike);
                if !turn.removals_only {
                    // Those that are kept back count as left out, or such a holder could starve a crowd.
                    let room = &mut Room::new(&tree.public, holder, state);
                    let (proposals, proposed) = self.turns.hand_proposals(holder, room);
                    if task != Task::Own {
                        let suit = |it: &Addition| can_add(holder, it, &self.tip, tree);
                        (turn.newcomers, turn_terms.foreign_adds) =
                            self.additions.hand(task, suit, room);
                        turn.proposals = proposals;
                        turn_terms.foreign_adds.extend(proposed);
                        self.suspended_proposals.hand(task, room, &mut turn, &mut turn_terms);
                        let seats = (holder, task, &mut turn);
                        let adds = self.hand_seats(seats, room, (tree, state), now);
                        turn_terms.foreign_adds.extend(adds);
                    }
                }
            }
            Task::Rejoin => {
                turn_terms.rejoin = true;
                turn_terms.is_reprieve = self.is_barred(member.owner, state, now)
                    || (is_over_quota && self.has_reprieve(member.owner, now.instant));
                turn.group_info = tree.start.group_info.clone();
                // A change of leader may undo the tip. What it commits, the device finds in the log.
                let seat = state.group(group).and_then(|committed| committed.seat(holder).ok());
                turn.sequence = seat.map_or(0, |seat| seat.sequence);
            }
            Task::Repair => turn.repair = true,
            Task::Reseat => turn.reseat = self.reseat_packages(holder, tree, state),
        }
        let blanked = (turn.proposals.len() + turn.remove.len()) * tree.public.depth() as usize;
        let path = (tree.path_cost(holder) + blanked).min(tree.public.member_count());
        let operations = path + RESEAT_OPERATIONS * (turn.reseat.len() + turn.seat.len());
        let usual = LEASE + LEASE_PER_OPERATION * operations as u32;
        (turn_terms.remove, turn_terms.removals_only) = (turn.remove.clone(), turn.removals_only);
        (turn_terms.repair, turn_terms.reseat) = (turn.repair, task == Task::Reseat);
        turn_terms.warrant_bytes = turn.warrants.encoded_len();
        turn_terms.packages = turn.reseat.clone();
        turn.lease_ms =
            self.turns.lease(member, turn_terms, (usual, path), now.instant).as_millis() as u32;
        self.turns.note_sent(&turn);
        turn
    }

    /// A key package for each of the other members.
    fn reseat_packages(&mut self, holder: DeviceId, tree: &Tree, state: &State) -> Vec<Bytes> {
        let Some(chosen) = self.recovery.packages.take() else { return Vec::new() };
        let members = tree.public.members().map(|member| DeviceId::from(member.id()));
        let staying = members.filter(|device| *device != holder && !self.tip.is_departing(*device));
        let packages =
            staying.filter_map(|device| state.active(device).ok().and(chosen.of(device)));
        let mut bytes = 0;
        let fits = |package: &&Bytes| {
            bytes += package.len();
            bytes <= RESEAT_BYTES
        };
        packages.take_while(fits).cloned().collect()
    }

    /// Takes one node's sample of online members.
    pub(crate) fn note_present(&mut self, present: &[Origin], state: &State, now: Now) {
        self.repair.note_present(present);
        if !self.is_removing() {
            return;
        }
        let staying = present.iter().filter(|origin| {
            self.tip.seat(origin.device).is_ok()
                && !self.removals.is_going(origin.device, &self.tip)
        });
        let mut staying: Vec<_> = staying.map(|origin| Candidate::new(state, *origin)).collect();
        // Links that are dead, and always named first, must not keep out the living.
        let suspended = self.suspended(state, now.wall_ms);
        staying.sort_by_key(|it| {
            (suspended.contains(&it.owner), self.turns.suspicion(*it, now.instant))
        });
        // A device is taken with all its links, since only one of them may be alive.
        let mut chosen = Vec::with_capacity(VOLUNTEERS);
        for member in staying {
            if chosen.len() < VOLUNTEERS && !chosen.contains(&member.device()) {
                chosen.push(member.device());
            }
            if chosen.contains(&member.device()) {
                self.volunteer(member, state, now.wall_ms);
            }
        }
    }

    /// The members that have been given this epoch's removals, and have not committed them.
    pub(crate) fn failed_turns(&self) -> impl Iterator<Item = (DeviceId, &Tried)> {
        self.turns.attempts().iter()
    }

    /// An operator sets when the suspensions of these devices of one person end.
    pub(crate) fn suspend(&mut self, owner: Owner, until: &[(DeviceId, u64)], time_ms: u64) {
        self.tip.suspend(until, time_ms);
        self.recovery.suspend(until, time_ms);
        self.turns.dismiss(|member| member.owner == owner);
        self.suspended_proposals.retain(|member| member.owner != owner);
    }

    /// The people who may not commit at this time. There are rarely any.
    fn suspended(&self, state: &State, time_ms: u64) -> Vec<Owner> {
        self.recovery.suspended(time_ms).map(|device| Owner::of(state, device)).collect()
    }

    /// Refuses a person who is suspended, or over the rate limit.
    pub(crate) fn check_may_commit(
        &self,
        owner: Owner,
        state: &State,
        now: Now,
    ) -> Result<(), Denial> {
        self.check_not_suspended(owner, state, now)?;
        match self.pacing.wait(owner, now.instant).map(|wait| wait.as_millis() + 1) {
            Some(wait_ms) => Err(Reason::Overloaded
                .because(format!("this person changes the group too often; wait {wait_ms} ms"))),
            None => Ok(()),
        }
    }

    /// A commit has come. Returns what it must do, if it may be the next.
    pub(crate) fn offer(
        &mut self,
        origin: Origin,
        state: &State,
        now: Now,
    ) -> Result<TurnTerms, Denial> {
        let member = Candidate::new(state, origin);
        if self.turns.turn_terms(origin.device).is_none() {
            self.check_may_commit(member.owner, state, now)?;
        }
        let quiet = self.removals.is_empty()
            && self.turns.rejoins.leased_until(now.instant).is_none()
            && self.cooldown_until(member, now.instant).is_none()
            && (self.tip.is_halted() || self.pacing.paused_until(now.instant).is_none());
        let queued = || Reason::Queued.because("others are committing; wait for a turn");
        self.turns.offer(member, quiet, now.instant).ok_or_else(queued)
    }

    pub(crate) fn commit_check<'a>(&'a self, state: &'a State) -> CommitCheck<'a> {
        CommitCheck {
            tip: &self.tip,
            removals: &self.removals,
            state,
            attempts: self.turns.attempts().count(),
        }
    }

    /// The proposed epoch is committed. Returns its tree.
    pub(crate) fn committed(&mut self, state: &State, now: Now) -> Option<Arc<Tree>> {
        let Now { instant: now, wall_ms } = now;
        let Proposed { tree, change, turn_terms, repair_bytes } = self.proposed.take()?;
        self.removals.prune(&self.tip, state);
        (self.standby, self.cooldown) = (None, None);
        if !self.tip.is_halted() {
            self.turned_away = TurnedAway::default();
        }
        if let Some(change) = &change {
            self.additions.prune(change);
            self.seat_offers.end_turn(change.committer, TurnEnd::of(change));
            let owner = Owner::of(state, change.committer);
            if turn_terms.is_reprieve || turn_terms.must_govern {
                self.use_reprieve(owner, change.committer, now);
            }
            self.recovery.committed(change, owner, &self.tip, wall_ms);
            self.turns.note_commit(change.rejoin);
            if turn_terms.removals_only && only_removes(change) {
                self.turns.keep_place(change.committer, now);
            }
            self.pacing.rejoin_priority.note_commit(owner, now);
            if change.rejoin
                && let Some(excuse) = self.recovery.take_excuse(change.committer)
            {
                if let Some(suspect) = excuse.suspect {
                    self.pacing.rejoin_priority.note_rejoin(owner, suspect, now);
                }
                self.cooldown = Some(Cooldown::new(change.committer, now));
                self.pacing.charge_group(change.closes_window, now);
            } else {
                self.pacing.charge_commit(change, &turn_terms, state, now);
            }
            self.overtaken = change.removed.is_empty() && self.is_removing();
        }
        let served = change.as_ref().map_or(&[][..], |change| &change.served);
        self.seatings.end_epoch();
        self.seat_offers.end_epoch(&self.tip, !self.seatings.is_empty(), state);
        self.suspended_proposals.end_epoch(served);
        let suspended = self.suspended(state, wall_ms);
        // Those who may not commit lose their places, and are told why when they ask again.
        let still_waits = |member: Candidate| {
            served.binary_search(&member.device()).is_err()
                && self.tip.seat(member.device()).is_ok()
                && !suspended.contains(&member.owner)
                && self.pacing.wait(member.owner, now).is_none()
        };
        self.turns.committed(
            change.as_ref().map(|change| Owner::of(state, change.committer)),
            still_waits,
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
        // A removal that a rejoin or a policy has overtaken has already waited once.
        if change.is_some_and(|change| change.closes_window) && !self.overtaken {
            self.turns.space(now);
            self.starved_senders.retain(|sender| !self.removals.is_going(sender, &self.tip));
            self.starved_senders.note_closing(self.tip.epoch(), self.removals.left(&self.tip), now);
        }
        match repair_bytes {
            Some(bytes) => self.repair.charge(bytes, tree.public.member_count(), now),
            None => self.repair.note_activity(now),
        }
        Some(tree)
    }
}
