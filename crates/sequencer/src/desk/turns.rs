//! Who commits next.
//!
//! Left to race, n devices build up to n²/2 commits. So they queue, and one at a time gets a
//! short, leased turn. Removals ride on whichever turn is next. When a crowd is waiting, the
//! epoch is first held for one round trip to collect their proposals, which the holder folds in.
//!
//! A lease decides only when somebody else is invited too. The gate alone picks an epoch's commit.

use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::DeviceId;
use hawser_protocol::wire::Need;

use super::bench::Bench;
use super::moves::{Move, Task};
use super::queue::{Queue, Waiter};
use crate::grant::Grant;
use crate::origin::Origin;
use crate::trees::Tree;

/// The worst round trip from a leader to a phone, and a little more.
const COLLECTION: Duration = Duration::from_millis(250);
/// How long a collection lasts if much of the crowd is slow, and no removal is waiting.
const SLOW_COLLECTION: Duration = Duration::from_millis(750);
/// After a removal, the time that a distant sender needs to encrypt again and be heard.
const SPACING: Duration = Duration::from_millis(200);
/// A removal that has waited this long has been held up by another commit.
const HELD_UP: Duration = Duration::from_millis(150);
/// A device that has waited this long is no longer passed over for a quicker one.
const PATIENCE: Duration = Duration::from_secs(2);
/// What another region's round trip is worth in encryptions, and how many make no difference.
const DISTANCE: usize = 1000;
const NOTICEABLE: usize = 100;
/// The most sessions of one volunteer that are invited.
const SESSIONS: usize = 4;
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
        holder: DeviceId,
        due: Instant,
        until: Instant,
    },
    /// A commit is being validated or replicated.
    Committing,
}

pub(crate) struct Turns {
    phase: Phase,
    queue: Queue,
    /// Devices that want nothing, but are online and could commit a removal.
    volunteers: Vec<Origin>,
    bench: Bench,
    /// This epoch's turns. One that has lapsed can still win.
    grants: Vec<(DeviceId, Grant)>,
    /// Whether this epoch has had a collection, and whether the last one had.
    collected: bool,
    just_folded: bool,
    /// When the latest turn began.
    leased_at: Instant,
    /// No removal is granted before this, but for one that has been held up.
    spaced_until: Instant,
    /// The last removal was granted early, so the next must wait whatever its age.
    crowded: bool,
}

impl Turns {
    pub(crate) fn new(now: Instant) -> Self {
        let (queue, volunteers, bench, grants, collected, just_folded, crowded) =
            Default::default();
        Self {
            phase: Phase::Open,
            queue,
            volunteers,
            bench,
            grants,
            collected,
            just_folded,
            leased_at: now,
            crowded,
            spaced_until: now,
        }
    }

    /// Notes what a device needs. It keeps its place in the queue if it has one.
    pub(crate) fn ask(&mut self, origin: Origin, need: Need, now: Instant) {
        self.queue.ask(origin, need, now);
    }

    /// Notes a device's proposals for the current epoch.
    pub(crate) fn propose(&mut self, origin: Origin, proposals: Vec<Bytes>, now: Instant) {
        self.queue.propose(origin, proposals, now);
    }

    pub(crate) fn volunteer(&mut self, origin: Origin) {
        let oldest = self.other_sessions(origin).rev().nth(SESSIONS - 1);
        self.volunteers.retain(|volunteer| *volunteer != origin && Some(*volunteer) != oldest);
        self.volunteers.push(origin);
    }

    /// Where else a volunteer seems to be online. Only one of its links may really be alive.
    pub(crate) fn other_sessions(&self, origin: Origin) -> impl DoubleEndedIterator<Item = Origin> {
        let is_other = move |other: &Origin| other.device == origin.device && *other != origin;
        self.volunteers.iter().copied().filter(is_other)
    }

    /// The device gives back its turn, if it has one.
    pub(crate) fn pass(&mut self, device: DeviceId, now: Instant) {
        self.volunteers.retain(|volunteer| volunteer.device != device);
        if matches!(self.phase, Phase::Leased { holder, .. } if holder == device) {
            self.phase = Phase::Open;
            if !self.grants.iter().any(|(holder, grant)| *holder == device && grant.optional) {
                self.bench.send(device, now);
            }
        }
    }

    /// Whether a device is in the queue.
    pub(crate) fn is_waiting(&self, device: DeviceId) -> bool {
        self.queue.iter().any(|waiter| waiter.origin.device == device)
    }

    /// Whether somebody has been invited to reseat the group in this epoch.
    pub(crate) fn is_reseating(&self) -> bool {
        self.grants.iter().any(|(_, grant)| grant.reseat)
    }

    /// Whether a device has lately wasted a turn.
    pub(crate) fn is_benched(&self, device: DeviceId, now: Instant) -> bool {
        self.bench.holds(device, now)
    }

    /// The wait for what is under way, if anything is. It is `urgent` if a removal is waiting.
    pub(crate) fn under_way(&self, urgent: bool, now: Instant) -> Option<Move> {
        let until = match self.phase {
            Phase::Open => return None,
            Phase::Committing => return Some(Move::Wait(None)),
            Phase::Leased { holder, .. }
                if self.bench.holds(holder, now) && self.is_wanted(urgent, now) =>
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

    /// Decides what to start, given the devices (in order) that the next commit should remove
    /// and when the first was asked for.
    /// `None` means that no known device could or would commit, but for those on the bench.
    pub(crate) fn next(
        &mut self,
        going: &[DeviceId],
        asked_at: Option<Instant>,
        tree: &Tree,
        now: Instant,
    ) -> Option<Move> {
        if let Phase::Leased { holder, .. } = std::mem::replace(&mut self.phase, Phase::Open) {
            self.bench.send(holder, now);
        }
        self.queue.drop_silent();
        let stays = |device: DeviceId| going.binary_search(&device).is_err();
        self.queue.retain(stays);
        self.volunteers.retain(|volunteer| stays(volunteer.device));

        let held_up = asked_at.is_some_and(|at| now >= at + HELD_UP);
        if self.is_time_to_collect(held_up, tree, now) {
            let crowd =
                self.queue.invite_crowd(|device| tree.leaf(device).map_or(0, |leaf| leaf.0));
            self.phase = Phase::Collecting { since: now, invited: crowd.len() };
            self.collected = true;
            Some(Move::Collect(crowd))
        } else if going.is_empty() {
            self.next_holder(now)
        } else if now < self.spaced_until && (self.crowded || !held_up) {
            self.rejoiner(now).or(Some(Move::Wait(Some(self.spaced_until))))
        } else {
            self.next_remover(tree, now).or_else(|| self.rejoiner(now))
        }
    }

    /// A turn for a device on the bench, when [`Self::next`] has found no other.
    pub(crate) fn spare(&self, removing: bool) -> Option<Move> {
        let volunteer = self.volunteers.last().filter(|_| removing);
        (volunteer.map(|origin| Move::Invite(*origin, Task::Change)))
            .or_else(|| self.queue.iter().next().map(invite))
    }

    /// Starts a turn that should take this long, and returns how long it may take.
    pub(crate) fn lease(
        &mut self,
        holder: DeviceId,
        grant: Grant,
        usual: Duration,
        now: Instant,
    ) -> Duration {
        let lease = usual * self.bench.stretch(holder);
        self.phase = Phase::Leased { holder, due: now + usual, until: now + lease };
        self.leased_at = now;
        self.forget(holder);
        self.grants.push((holder, grant));
        lease
    }

    /// The others' proposals, for this device to fold in.
    pub(crate) fn hand_proposals(&mut self, holder: DeviceId) -> Vec<Bytes> {
        self.queue.hand_proposals(holder)
    }

    /// A commit has come. Returns what it must do, or `None` if its sender has to wait.
    pub(crate) fn offer(&mut self, origin: Origin, quiet: bool, now: Instant) -> Option<Grant> {
        let granted = self.grants.iter().find(|(holder, _)| *holder == origin.device);
        let grant = match (granted, self.phase) {
            (Some(_), Phase::Committing) => return None,
            (Some((_, grant)), _) => grant.clone(),
            (None, Phase::Open) if quiet && self.queue.iter().next().is_none() => Grant::default(),
            (None, _) => {
                if !self.is_waiting(origin.device) {
                    self.ask(origin, Need::Turn, now);
                }
                return None;
            }
        };
        self.hold();
        Some(grant)
    }

    /// Starts nothing until the next epoch is committed or refused.
    pub(crate) fn hold(&mut self) {
        self.phase = Phase::Committing;
    }

    /// The commit was refused, and its sender's turn is over.
    pub(crate) fn refused(&mut self, committer: DeviceId, now: Instant) {
        self.phase = Phase::Open;
        self.bench.send(committer, now);
        self.forget(committer);
    }

    /// The commit is in the log, and the next epoch is open. Only some devices still wait, and
    /// only some are still known to be online.
    pub(crate) fn committed(
        &mut self,
        committer: Option<DeviceId>,
        still_waits: impl Fn(DeviceId) -> bool,
        still_volunteers: impl Fn(DeviceId) -> bool,
        now: Instant,
    ) {
        self.phase = Phase::Open;
        self.just_folded = std::mem::take(&mut self.collected);
        self.grants.clear();
        self.volunteers.retain(|volunteer| still_volunteers(volunteer.device));
        self.queue.retain(still_waits);
        match (committer, self.queue.end_epoch()) {
            (Some(committer), true) => self.bench.send(committer, now),
            (Some(committer), false) => self.bench.pardon(committer),
            (None, _) => {}
        }
    }

    /// A commit has just shut out the messages in flight. Leaves time to send them again.
    pub(crate) fn space(&mut self, now: Instant) {
        self.crowded = self.leased_at < self.spaced_until;
        self.spaced_until = now + SPACING;
    }

    fn is_time_to_collect(&self, held_up: bool, tree: &Tree, now: Instant) -> bool {
        // Folds and removals that cannot wait for one take it in turns, so neither starves.
        let removal_first = self.just_folded && held_up;
        let gathered = self.just_folded || self.queue.has_gathered(now);
        let small = tree.public.member_count() <= SMALL_GROUP;
        !self.collected && self.queue.has_crowd() && (small || (gathered && !removal_first))
    }

    /// The first in the queue, unless a crowd's changes depend on this turn.
    fn next_holder(&self, now: Instant) -> Option<Move> {
        let first = self.waiters(now).next()?;
        Some(invite(self.folder(now).filter(|_| !is_overdue(first, now)).unwrap_or(first)))
    }

    /// Whoever will be the quickest, unless somebody has waited too long.
    fn next_remover(&self, tree: &Tree, now: Instant) -> Option<Move> {
        let waiters = self.waiters(now).filter(|waiter| !waiter.is_rejoining());
        let overdue = waiters.clone().next().filter(|first| is_overdue(first, now));
        let able = waiters.map(|waiter| waiter.origin).chain(self.willing(now));
        let delay = |origin: &Origin| {
            let path = tree.path_cost(origin.device) + if origin.near { 0 } else { DISTANCE };
            path / NOTICEABLE
        };
        let holder = overdue.or_else(|| self.folder(now)).map(|waiter| waiter.origin);
        Some(Move::Invite(holder.or_else(|| able.min_by_key(delay))?, Task::Change))
    }

    /// One of those whose proposals have been collected, and a near one if it can be.
    fn folder(&self, now: Instant) -> Option<&Waiter> {
        let proposers = self.waiters(now).filter(|waiter| waiter.has_proposed());
        proposers.min_by_key(|waiter| !waiter.origin.near)
    }

    /// An external commit can remove nobody else, so it goes between removals.
    fn rejoiner(&self, now: Instant) -> Option<Move> {
        self.waiters(now).find(|waiter| waiter.is_rejoining()).map(invite)
    }

    /// Whether a device that is not on the bench could use the epoch.
    fn is_wanted(&self, urgent: bool, now: Instant) -> bool {
        self.waiters(now).next().is_some() || (urgent && self.willing(now).next().is_some())
    }

    /// The waiters that are not on the bench.
    fn waiters(&self, now: Instant) -> impl Iterator<Item = &Waiter> + Clone {
        self.queue.iter().filter(move |waiter| !self.bench.holds(waiter.origin.device, now))
    }

    /// The volunteers that are not on the bench, the latest first.
    fn willing(&self, now: Instant) -> impl Iterator<Item = Origin> + Clone {
        let volunteers = self.volunteers.iter().rev().copied();
        volunteers.filter(move |origin| !self.bench.holds(origin.device, now))
    }

    fn forget(&mut self, device: DeviceId) {
        self.queue.retain(|other| other != device);
        self.volunteers.retain(|volunteer| volunteer.device != device);
        self.grants.retain(|(holder, _)| *holder != device);
    }
}

fn is_overdue(waiter: &Waiter, now: Instant) -> bool {
    !waiter.has_proposed() && now >= waiter.since + PATIENCE
}

fn invite(waiter: &Waiter) -> Move {
    Move::Invite(waiter.origin, if waiter.is_rejoining() { Task::Rejoin } else { Task::Change })
}
