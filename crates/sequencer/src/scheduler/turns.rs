//! Who commits next.
//!
//! Left to race, n devices build up to n²/2 commits. So they queue, and one at a time gets a
//! short, leased turn. Removals ride on whichever turn is next. When a crowd is waiting, the
//! epoch is first held for one round trip to collect their proposals, which the holder folds in.
//!
//! Of an epoch's turns with removals, only one may carry anything else. If the first comes to
//! nothing, they go to the removals' askers, then to people who have not tried, at shorter and shorter
//! intervals. So neither others' proposals nor any number of stalling devices hold a removal up.
//!
//! A lease decides only when somebody else is invited too. The gate alone picks an epoch's commit.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::wire::{Need, Turn};
use hawser_protocol::{Denial, DeviceId};

use super::attempts::Attempts;
use super::backoff::TurnBackoff;
use super::moves::{Demand, Move, Task};
use super::pacing::Spacing;
use super::queue::{Queue, Waiter};
use super::rejoin_turns::RejoinTurns;
use crate::origin::Origin;
use crate::owner::{Candidate, Owner};
use crate::room::Room;
use crate::trees::Tree;
use crate::turn_terms::{ForeignAdd, TurnTerms};

/// The worst round trip from a leader to a phone, and a little more.
const COLLECTION: Duration = Duration::from_millis(250);
/// How long a collection lasts if much of the crowd is slow, and no removal is waiting.
const SLOW_COLLECTION: Duration = Duration::from_millis(750);
/// The longest that a removal waits for another commit's validation, which its author can make
/// take seconds. It does wait for a reseat's, as few members could commit meanwhile.
const VALIDATION: Duration = Duration::from_millis(500);
/// A removal that has waited this long has been held up by another commit.
const HELD_UP: Duration = Duration::from_millis(150);
/// A device that has waited this long is no longer passed over for a quicker one.
const TIMEOUT: Duration = Duration::from_secs(2);
/// The same for one on a slow link, whose turn would probably lapse and hold up all that rides on it.
const SLOW_TIMEOUT: Duration = Duration::from_secs(20);
/// What another region's round trip is worth in encryptions, and how many make no difference.
const DISTANCE: usize = 1000;
const NOTICEABLE: usize = 100;
/// The most sessions of one volunteer that are invited.
const SESSIONS: usize = 4;
/// After this many failed turns, a removal waits for this fraction of a lease before the next.
const HASTE: u32 = 4;
/// In a group this small no fold is slow or dear, so a crowd is collected at once.
const SMALL_GROUP: usize = 100;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    Collecting {
        since: Instant,
        invited: usize,
    },
    /// A stretched lease yields to a removal from `due` on.
    Leased {
        holder: Candidate,
        due: Instant,
        until: Instant,
    },
    /// A commit is being validated. From `due` on, a removal's commit may race it.
    Validating {
        committer: Candidate,
        due: Option<Instant>,
    },
    /// A commit is being replicated.
    Committing,
}

pub(crate) struct Turns {
    phase: Phase,
    queue: Queue,
    /// Devices that want nothing, but are online and could commit a removal.
    volunteers: Vec<Candidate>,
    /// The waiters and volunteers that have said that their links are slow.
    slow: BTreeSet<DeviceId>,
    backoff: TurnBackoff,
    attempts: Attempts,
    /// Each person's latest turn in this epoch, and perhaps one on another device before it. One that
    /// has lapsed can still win.
    grants: Vec<(Candidate, TurnTerms)>,
    /// Whether this epoch has had a collection, and whether the last one had.
    collected: bool,
    just_folded: bool,
    pub(super) rejoins: RejoinTurns,
    /// Whether this epoch has had a turn.
    has_leased: bool,
    /// When the latest turn began.
    leased_at: Instant,
    /// That turn as it was sent, until it has been repeated or has ended.
    sent: Option<Box<Turn>>,
    spacing: Spacing,
}

impl Turns {
    pub(crate) fn new(now: Instant) -> Self {
        let (queue, volunteers, backoff, attempts, grants, collected, just_folded) =
            Default::default();
        Self {
            phase: Phase::Open,
            queue,
            volunteers,
            backoff,
            attempts,
            grants,
            collected,
            just_folded,
            slow: BTreeSet::new(),
            rejoins: RejoinTurns::default(),
            has_leased: false,
            leased_at: now,
            sent: None,
            spacing: Spacing::new(now),
        }
    }

    /// Notes what a device needs. It keeps its place in the queue if it has one.
    pub(crate) fn ask(&mut self, member: Candidate, need: Need, now: Instant) {
        self.queue.ask(member, need, now);
        if need == Need::Rejoin {
            self.volunteers.retain(|volunteer| volunteer.device() != member.device());
        }
    }

    pub(crate) fn set_slow(&mut self, device: DeviceId, is_slow: bool) {
        _ = if is_slow { self.slow.insert(device) } else { self.slow.remove(&device) };
    }

    /// Keeps a device's valid proposals for the current epoch, or says why not.
    pub(crate) fn propose(
        &mut self,
        author: Candidate,
        proposals: Vec<Bytes>,
        adds: Vec<ForeignAdd>,
        now: Instant,
    ) -> Result<(), Denial> {
        self.queue.propose(author, proposals, adds, now)
    }

    /// A device's proposal was refused, or had a commit refused.
    pub(crate) fn blame(&mut self, device: DeviceId, owner: Owner, now: Instant) {
        self.queue.retain(|other| other.device() != device);
        self.backoff.send(owner, now);
    }

    /// Notes a device that could commit a removal, unless it has said that it has no keys.
    pub(super) fn volunteer(&mut self, member: Candidate) {
        if self.queue.iter().any(|it| it.member.device() == member.device() && it.is_rejoining()) {
            return;
        }
        let oldest = self.other_sessions(member.origin).rev().nth(SESSIONS - 1);
        self.volunteers.retain(|it| it.origin != member.origin && Some(it.origin) != oldest);
        self.volunteers.push(member);
    }

    /// Where else a volunteer seems to be online. Only one of its links may really be alive.
    pub(crate) fn other_sessions(&self, origin: Origin) -> impl DoubleEndedIterator<Item = Origin> {
        let is_other = move |other: &Origin| other.device == origin.device && *other != origin;
        self.volunteers.iter().map(|volunteer| volunteer.origin).filter(is_other)
    }

    pub(super) fn note_sent(&mut self, turn: &Turn) {
        self.sent = Some(Box::new(turn.clone()));
    }

    /// The present turn once more, if its holder now asks from another session. It was most likely sent
    /// to a dead one. The lease is no longer for that.
    pub(crate) fn repeat_for(&mut self, origin: Origin) -> Option<Box<Turn>> {
        let Phase::Leased { holder, .. } = self.phase else { return None };
        self.sent.take_if(|_| holder.device() == origin.device && holder.origin != origin)
    }

    /// The device gives back its turn, if it has one.
    pub(crate) fn pass(&mut self, member: Candidate, now: Instant) {
        let device = member.device();
        self.rejoins.end(device);
        self.volunteers.retain(|volunteer| volunteer.device() != device);
        if matches!(self.phase, Phase::Leased { holder, .. } if holder.device() == device) {
            self.phase = Phase::Open;
            if !self.turn_terms(device).is_some_and(|turn_terms| turn_terms.optional) {
                self.backoff.send(member.owner, now);
            }
        }
    }

    /// Ends the turns of these devices at once, and forgets what they have asked for.
    pub(super) fn dismiss(&mut self, is_dismissed: impl Fn(Candidate) -> bool) {
        if matches!(self.phase, Phase::Leased { holder, .. } if is_dismissed(holder)) {
            self.phase = Phase::Open;
        }
        self.queue.retain(|member| !is_dismissed(member));
        self.volunteers.retain(|member| !is_dismissed(*member));
        self.grants.retain(|(holder, _)| !is_dismissed(*holder));
    }

    /// Whether a device is in the queue.
    pub(crate) fn is_waiting(&self, device: DeviceId) -> bool {
        self.queue.iter().any(|waiter| waiter.member.device() == device)
    }

    /// Where a device is, if it is in the queue for anything but a rejoin.
    pub(super) fn changer(&self, device: DeviceId) -> Option<Origin> {
        let waiter = self.queue.iter().find(|it| it.member.device() == device)?;
        (!waiter.is_rejoining()).then_some(waiter.member.origin)
    }

    /// The terms of a device's turn in this epoch, if it has had one.
    pub(super) fn turn_terms(&self, device: DeviceId) -> Option<&TurnTerms> {
        self.grants
            .iter()
            .find(|(holder, _)| holder.device() == device)
            .map(|(_, turn_terms)| turn_terms)
    }

    /// Whether somebody has been invited to reseat the group in this epoch.
    pub(crate) fn is_reseating(&self) -> bool {
        self.grants.iter().any(|(_, turn_terms)| turn_terms.reseat)
    }

    /// When the present lease began, if it is for a reseat.
    pub(super) fn reseating_since(&self) -> Option<Instant> {
        let Phase::Leased { holder, .. } = self.phase else { return None };
        self.turn_terms(holder.device())?.reseat.then_some(self.leased_at)
    }

    /// When the present lease would have ended but for a long path, if a rejoin waits, or the messages of
    /// anybody but its holder do.
    pub(super) fn cut_short_at(&self, holds_up: impl Fn(DeviceId) -> bool) -> Option<Instant> {
        let Phase::Leased { holder, .. } = self.phase else { return None };
        let has_rejoiner = || self.queue.iter().any(Waiter::is_rejoining);
        self.backoff.upload_from().filter(|_| holds_up(holder.device()) || has_rejoiner())
    }

    /// Whether a person has lately wasted a turn.
    pub(super) fn is_backing_off(&self, owner: Owner, now: Instant) -> bool {
        self.backoff.rejoin_priority(owner, now)
    }

    /// This epoch's turns that carried removals.
    pub(super) fn attempts(&self) -> &Attempts {
        &self.attempts
    }

    /// Sorts first those who are most likely to commit a removal.
    pub(super) fn suspicion(&self, member: Candidate, now: Instant) -> (bool, (u32, u32)) {
        (!self.is_fresh(member, now), self.attempts.turns_of(member))
    }

    /// The wait for what is under way, if anything is. It is `urgent` if a removal is waiting.
    pub(crate) fn under_way(&self, urgent: bool, now: Instant) -> Option<Move> {
        let until = match self.phase {
            Phase::Open => return None,
            Phase::Validating { due: Some(due), .. } if urgent => due,
            Phase::Validating { .. } | Phase::Committing => return Some(Move::Wait(None)),
            Phase::Leased { holder, .. }
                if self.backoff.rejoin_priority(holder.owner, now)
                    && self.is_wanted(urgent, now) =>
            {
                return None;
            }
            Phase::Leased { due, .. } if urgent => due,
            Phase::Leased { until, .. } => until,
            Phase::Collecting { since, invited } => match self.queue.silent() {
                0 => return None,
                silent if urgent || 4 * silent <= invited => since + COLLECTION,
                _ => since + SLOW_COLLECTION,
            },
        };
        (now < until).then_some(Move::Wait(Some(until)))
    }

    /// Ends a lease, a collection or a wait for validation that has run out.
    pub(super) fn expire(&mut self, now: Instant) {
        match std::mem::replace(&mut self.phase, Phase::Open) {
            Phase::Leased { holder, .. } => self.backoff.send(holder.owner, now),
            Phase::Validating { committer, .. } => {
                self.backoff.send(committer.owner, now);
                self.forget(committer);
            }
            _ => {}
        }
        self.sent = None;
        self.queue.drop_silent();
    }

    /// Decides what to start. `None` means that no known device could or would commit, but for
    /// those that have lately failed to.
    pub(super) fn next(&mut self, demand: &Demand, tree: &Tree, now: Instant) -> Option<Move> {
        self.dismiss(|member| (demand.is_going)(member.device()));
        let held_up = demand.asked_at.is_some_and(|at| now >= at + HELD_UP);
        if self.is_time_to_collect(held_up, tree, now) {
            let crowd =
                self.queue.invite_crowd(|device| tree.leaf(device).map_or(0, |leaf| leaf.0));
            self.phase = Phase::Collecting { since: now, invited: crowd.len() };
            self.collected = true;
            Some(Move::Collect(crowd))
        } else if !demand.removing {
            self.next_holder(now)
        } else if let Some(until) = self.spacing.until(held_up, now).filter(|_| !demand.halted) {
            self.rejoiner(demand, now).or(Some(Move::Wait(Some(until))))
        } else {
            self.next_remover(demand, tree, now).or_else(|| self.rejoiner(demand, now))
        }
    }

    /// A turn for a device that has lately failed, when [`Self::next`] has found no other.
    pub(super) fn spare(&self, demand: &Demand, now: Instant) -> Option<Move> {
        let volunteers = self.volunteers.iter().rev().filter(|_| demand.removing);
        let volunteer = volunteers.min_by_key(|member| self.suspicion(**member, now));
        let waiter = || self.queue.iter().find(|it| demand.may_rejoin || !it.is_rejoining());
        (volunteer.map(|member| Move::Invite(member.origin, Task::Change)))
            .or_else(|| waiter().map(invite))
    }

    /// Starts a turn that should take this long, with such a path. Returns how long it may take.
    pub(super) fn lease(
        &mut self,
        holder: Candidate,
        mut turn_terms: TurnTerms,
        (usual, path): (Duration, usize),
        now: Instant,
    ) -> Duration {
        let lease = self.backoff.lease(holder.owner, usual, path, now);
        let due = now + usual / self.attempts.count().clamp(1, HASTE);
        self.phase = Phase::Leased { holder, due, until: now + lease };
        self.leased_at = now;
        self.rejoins.note_turn(std::mem::replace(&mut self.has_leased, true), now);
        if turn_terms.rejoin && !self.is_backing_off(holder.owner, now) {
            self.rejoins.lease(holder.device(), now + lease);
        }
        if turn_terms.has_removals() {
            self.attempts.note(holder, turn_terms.removals_only);
        }
        if turn_terms.removals_only {
            self.queue.take_back_proposals();
        }
        if let Some(earlier) = self.turn_terms(holder.device()) {
            turn_terms.allow_for(earlier);
        }
        // A slow phone's commit may still be on its way when its owner's next phone is invited.
        let is_sibling =
            |(it, _): &(Candidate, _)| it.owner == holder.owner && it.device() != holder.device();
        let sibling =
            self.grants.iter().rposition(is_sibling).filter(|_| !turn_terms.has_removals());
        let sibling = sibling.map(|place| self.grants.remove(place));
        self.queue.start_turn(holder.device());
        self.forget(holder);
        self.grants.extend(sibling);
        self.queue.send_back(holder.owner, now);
        self.grants.push((holder, turn_terms));
        lease
    }

    /// As many of the others' proposals as this device can fold in, and the additions among them.
    pub(super) fn hand_proposals(
        &mut self,
        holder: DeviceId,
        room: &mut Room,
    ) -> (Vec<Bytes>, Vec<ForeignAdd>) {
        self.queue.hand_proposals(holder, room)
    }

    /// A commit has come. Returns what it must do, or `None` if its sender has to wait. Without a
    /// turn it is taken only if the group is `quiet` and nobody is waiting.
    pub(super) fn offer(
        &mut self,
        member: Candidate,
        quiet: bool,
        now: Instant,
    ) -> Option<TurnTerms> {
        let turn_terms = match (self.turn_terms(member.device()), self.phase) {
            (Some(turn_terms), Phase::Validating { .. } | Phase::Committing) => {
                // If the other commit is refused, the removals still need a committer.
                if turn_terms.has_removals() && !turn_terms.restricted {
                    self.volunteer(member);
                }
                return None;
            }
            (Some(turn_terms), _) => turn_terms.clone(),
            (None, Phase::Open) if quiet && self.queue.iter().next().is_none() => {
                TurnTerms::default()
            }
            (None, _) => {
                if !self.is_waiting(member.device()) {
                    // An Ask may follow, and must still be able to join a fold.
                    self.ask(member, Need::Proposal, now);
                }
                return None;
            }
        };
        if matches!(self.phase, Phase::Leased { holder, .. } if holder.device() != member.device())
        {
            self.queue.restore_holder();
        }
        let due = (!turn_terms.reseat).then(|| now + VALIDATION);
        self.phase = Phase::Validating { committer: member, due };
        Some(turn_terms)
    }

    /// Starts nothing until the next epoch is committed.
    pub(crate) fn hold(&mut self) {
        self.phase = Phase::Committing;
    }

    /// The commit was refused through its sender's fault, and its turn is over.
    pub(super) fn refused(&mut self, committer: Candidate, denial: &Denial, now: Instant) {
        self.end_validation(committer);
        self.backoff.send(committer.owner, now);
        self.attempts.note_refusal(committer.device(), &denial.detail);
        self.forget(committer);
    }

    /// The commit was refused through no fault of its sender's, who may try again at once.
    pub(super) fn excused(&mut self, committer: Candidate) {
        self.end_validation(committer);
        self.attempts.excuse(committer.owner);
        self.forget(committer);
    }

    /// The commit is in the log, and the next epoch is open. Only some devices still wait, and
    /// only some are still known to be online.
    pub(super) fn committed(
        &mut self,
        committer: Option<Owner>,
        still_waits: impl Fn(Candidate) -> bool,
        still_volunteers: impl Fn(DeviceId) -> bool,
        now: Instant,
    ) {
        self.phase = Phase::Open;
        self.just_folded = std::mem::take(&mut self.collected);
        self.grants.clear();
        self.sent = None;
        self.has_leased = false;
        self.attempts = Attempts::default();
        self.volunteers.retain(|volunteer| still_volunteers(volunteer.device()));
        self.queue.retain(still_waits);
        let known = self.queue.iter().map(|it| it.member).chain(self.volunteers.iter().copied());
        self.slow = known.filter(|it| self.is_slow(*it)).map(|it| it.device()).collect();
        match (committer, self.queue.end_epoch()) {
            (Some(committer), true) => self.backoff.send(committer, now),
            (Some(committer), false) => self.backoff.pardon(committer),
            (None, _) => {}
        }
    }

    /// Takes note of the kind of each commit.
    pub(super) fn note_commit(&mut self, rejoin: bool) {
        self.rejoins.note_commit(rejoin, self.queue.is_holder_rejoining());
    }

    /// The first waiter that could use an [early turn](super::early_turns), and when it is due one.
    pub(super) fn early_waiter(&self, now: Instant) -> Option<(Origin, Instant)> {
        let waiter = self.waiters(now).find(|it| !it.is_rejoining() && !it.closes_window)?;
        Some((waiter.member.origin, waiter.since + TIMEOUT))
    }

    /// The commit came too early, and its sender goes on waiting.
    pub(super) fn put_off(&mut self, committer: Candidate, now: Instant) {
        self.excused(committer);
        self.queue.put_off(committer, now);
    }

    /// A device's turn could carry only removals, so it is still owed the one that it waited for.
    pub(super) fn keep_place(&mut self, device: DeviceId, now: Instant) {
        self.queue.keep_place(device, now);
    }

    /// A commit has just shut out the messages in flight. Leaves time to send them again.
    pub(super) fn space(&mut self, now: Instant) {
        self.spacing.start(self.leased_at, now);
    }

    /// Whether that time is over, and this epoch's removals have had no turn yet.
    pub(super) fn is_due(&self, now: Instant) -> bool {
        self.spacing.until(false, now).is_none() && self.attempts.count() == 0
    }

    /// Opens the epoch again, unless it has moved on without waiting for this commit's verdict.
    fn end_validation(&mut self, refused: Candidate) {
        self.rejoins.end(refused.device());
        if matches!(self.phase, Phase::Validating { committer, .. } if committer.origin == refused.origin)
        {
            self.phase = Phase::Open;
        }
    }

    fn is_time_to_collect(&self, held_up: bool, tree: &Tree, now: Instant) -> bool {
        // Folds and removals that cannot wait for one take it in turns, so neither starves.
        let removal_first = self.just_folded && held_up;
        let gathered = self.just_folded || self.queue.has_gathered(now);
        let small = tree.public.member_count() <= SMALL_GROUP;
        let may_fold = !self.collected && self.attempts.count() == 0;
        may_fold && self.queue.has_crowd() && (small || (gathered && !removal_first))
    }

    /// The first in the queue, unless a crowd's changes depend on this turn.
    fn next_holder(&self, now: Instant) -> Option<Move> {
        let yields = |waiter: &&Waiter| self.rejoins.are_yielding(now) && waiter.is_rejoining();
        let first = self.waiters(now).min_by_key(yields)?;
        Some(invite(
            self.folder(self.waiters(now))
                .filter(|_| !self.is_overdue(first, now))
                .unwrap_or(first),
        ))
    }

    /// Whoever will be the quickest, unless somebody has waited too long or a turn has failed.
    fn next_remover(&self, demand: &Demand, tree: &Tree, now: Instant) -> Option<Move> {
        let is_first = self.attempts.count() == 0;
        let waiters =
            self.queue.iter().filter(|it| !it.is_rejoining() && self.is_fresh(it.member, now));
        let overdue = (waiters.clone())
            .find(|it| !self.is_slow(it.member) || self.is_overdue(it, now))
            .filter(|first| self.is_overdue(first, now));
        let folder = || self.folder(waiters.clone()).filter(|it| !self.is_slow(it.member));
        let owed = overdue.or_else(folder).filter(|_| is_first);
        let able = waiters.map(|waiter| waiter.member).chain(self.willing(now));
        let rank = |Candidate { origin, .. }: &Candidate| {
            let path = tree.path_cost(origin.device) + if origin.near { 0 } else { DISTANCE };
            let is_slow = self.slow.contains(&origin.device);
            (!is_first && !(demand.is_asker)(origin.device), is_slow, path / NOTICEABLE)
        };
        let holder = owed.map(|waiter| waiter.member).or_else(|| able.min_by_key(rank))?;
        Some(Move::Invite(holder.origin, Task::Change))
    }

    /// An external commit can remove nobody else, so it goes between removals.
    fn rejoiner(&self, demand: &Demand, now: Instant) -> Option<Move> {
        self.waiters(now).find(|waiter| demand.may_rejoin && waiter.is_rejoining()).map(invite)
    }

    /// Whether a device that is not in backoff could use the epoch.
    fn is_wanted(&self, urgent: bool, now: Instant) -> bool {
        self.waiters(now).next().is_some() || (urgent && self.willing(now).next().is_some())
    }

    /// Whether a person is not in backoff, and has not yet had a turn at this epoch's removals.
    fn is_fresh(&self, member: Candidate, now: Instant) -> bool {
        !self.backoff.rejoin_priority(member.owner, now) && !self.attempts.includes(member.owner)
    }

    /// The waiters that are not in backoff.
    fn waiters(&self, now: Instant) -> impl Iterator<Item = &Waiter> + Clone {
        self.queue
            .iter()
            .filter(move |waiter| !self.backoff.rejoin_priority(waiter.member.owner, now))
    }

    /// The volunteers that are fresh, the latest first.
    fn willing(&self, now: Instant) -> impl Iterator<Item = Candidate> + Clone {
        self.volunteers.iter().rev().copied().filter(move |member| self.is_fresh(*member, now))
    }

    /// One of those whose proposals have been collected, and a quick and near one if it can be.
    fn folder<'a>(&self, waiters: impl Iterator<Item = &'a Waiter>) -> Option<&'a Waiter> {
        let rank = |it: &&Waiter| (self.is_slow(it.member), !it.member.origin.near);
        waiters.filter(|waiter| waiter.has_proposed()).min_by_key(rank)
    }

    fn is_overdue(&self, waiter: &Waiter, now: Instant) -> bool {
        let timeout = if self.is_slow(waiter.member) { SLOW_TIMEOUT } else { TIMEOUT };
        !waiter.has_proposed() && now >= waiter.since + timeout
    }

    fn is_slow(&self, member: Candidate) -> bool {
        self.slow.contains(&member.device())
    }

    /// Forgets a device's requests, and its owner's turns.
    fn forget(&mut self, member: Candidate) {
        self.queue.retain(|other| other.device() != member.device());
        self.volunteers.retain(|volunteer| volunteer.device() != member.device());
        self.grants.retain(|(holder, _)| holder.owner != member.owner);
    }
}

fn invite(waiter: &Waiter) -> Move {
    Move::Invite(
        waiter.member.origin,
        if waiter.is_rejoining() { Task::Rejoin } else { Task::Change },
    )
}
