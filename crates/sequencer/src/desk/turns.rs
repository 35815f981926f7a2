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

use super::moves::{Move, Task};
use crate::origin::Origin;

/// Folding blanks the tree while turns mend it, so fewer than this take turns.
const CROWD: usize = 6;
/// The worst round trip from a leader to a phone, and a little more.
const COLLECTION: Duration = Duration::from_millis(250);
/// After a removal, the time that a distant sender needs to encrypt again and be heard.
const SPACING: Duration = Duration::from_millis(250);
/// A device that has waited this long is no longer passed over for a nearer one.
const PATIENCE: Duration = Duration::from_secs(2);
/// The most that one turn folds in.
const FOLDED_BYTES: usize = 2 << 20;

struct Waiter {
    origin: Origin,
    need: Need,
    since: Instant,
    part: Part,
}

/// A waiter's part in this epoch's collection.
#[derive(Default, PartialEq, Eq)]
enum Part {
    #[default]
    None,
    Invited,
    Proposed(Vec<Bytes>),
    /// Its proposals have been given to a holder.
    Handed(Vec<Bytes>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    Collecting {
        until: Instant,
    },
    Leased {
        holder: DeviceId,
        until: Instant,
    },
    /// A commit is being validated or replicated.
    Committing,
}

/// What a turn obliges its holder to do.
#[derive(Clone, Default)]
pub(crate) struct Grant {
    pub(crate) remove: Vec<DeviceId>,
    pub(crate) repair: bool,
}

pub(crate) struct Turns {
    phase: Phase,
    /// The longest-waiting first.
    queue: Vec<Waiter>,
    /// Devices that want nothing, but are online and could commit a removal.
    volunteers: Vec<Origin>,
    /// This epoch's turns. One that has lapsed can still win.
    grants: Vec<(DeviceId, Grant)>,
    collected: bool,
    /// No removal is granted before this.
    spaced_until: Instant,
}

impl Turns {
    pub(crate) fn new(now: Instant) -> Self {
        let (queue, volunteers, grants) = Default::default();
        Self { phase: Phase::Open, queue, volunteers, grants, collected: false, spaced_until: now }
    }

    /// Notes what a device needs. It keeps its place in the queue if it has one.
    pub(crate) fn ask(&mut self, origin: Origin, need: Need, now: Instant) {
        match (self.waiter(origin.device), need) {
            (_, Need::Nothing) => self.queue.retain(|waiter| waiter.origin.device != origin.device),
            // Its proposals were left out once, so it is still owed a turn of its own.
            (Some(waiter), Need::Proposal) if waiter.need == Need::Turn => waiter.origin = origin,
            (Some(waiter), _) => (waiter.origin, waiter.need) = (origin, need),
            (None, _) => self.queue.push(Waiter { origin, need, since: now, part: Part::None }),
        }
    }

    /// Notes a device's proposals for the current epoch.
    pub(crate) fn propose(&mut self, origin: Origin, proposals: Vec<Bytes>, now: Instant) {
        self.ask(origin, if proposals.is_empty() { Need::Nothing } else { Need::Proposal }, now);
        if let Some(waiter) = self.waiter(origin.device) {
            waiter.part = Part::Proposed(proposals);
        }
    }

    pub(crate) fn volunteer(&mut self, origin: Origin) {
        self.volunteers.retain(|volunteer| volunteer.device != origin.device);
        self.volunteers.push(origin);
    }

    /// The device gives back its turn, if it has one.
    pub(crate) fn pass(&mut self, device: DeviceId) {
        self.volunteers.retain(|volunteer| volunteer.device != device);
        if matches!(self.phase, Phase::Leased { holder, .. } if holder == device) {
            self.phase = Phase::Open;
        }
    }

    /// The wait for what is under way, if anything is.
    pub(crate) fn under_way(&self, now: Instant) -> Option<Move> {
        let until = match self.phase {
            Phase::Committing => return Some(Move::Wait(None)),
            Phase::Leased { until, .. } => until,
            Phase::Collecting { until } if self.queue.iter().any(is_silent) => until,
            Phase::Collecting { .. } | Phase::Open => return None,
        };
        (now < until).then_some(Move::Wait(Some(until)))
    }

    /// Decides what to start, given the devices (in order) that the next commit should remove.
    /// `None` means that no known device could or would commit.
    pub(crate) fn next(&mut self, going: &[DeviceId], now: Instant) -> Option<Move> {
        // Those that are only slow will ask again.
        self.queue.retain(|waiter| !is_silent(waiter));
        self.phase = Phase::Open;
        let stays = |origin: &Origin| going.binary_search(&origin.device).is_err();
        self.queue.retain(|waiter| stays(&waiter.origin));
        self.volunteers.retain(stays);

        if let Some(crowd) = self.collect(now) {
            Some(Move::Collect { crowd, until: now + COLLECTION })
        } else if going.is_empty() {
            self.next_holder(self.collected, now)
        } else if now < self.spaced_until {
            self.rejoiner().or(Some(Move::Wait(Some(self.spaced_until))))
        } else {
            self.next_remover(now).or_else(|| self.rejoiner())
        }
    }

    /// Starts a turn.
    pub(crate) fn lease(&mut self, holder: DeviceId, grant: Grant, until: Instant) {
        self.phase = Phase::Leased { holder, until };
        self.forget(holder);
        self.grants.push((holder, grant));
    }

    /// The others' proposals, for this device to fold in.
    pub(crate) fn hand_proposals(&mut self, holder: DeviceId) -> Vec<Bytes> {
        let (mut handed, mut bytes) = (Vec::new(), 0);
        for waiter in self.queue.iter_mut().filter(|waiter| waiter.origin.device != holder) {
            if let Part::Proposed(proposals) | Part::Handed(proposals) = &mut waiter.part {
                bytes += proposals.iter().map(Bytes::len).sum::<usize>();
                if bytes > FOLDED_BYTES {
                    break;
                }
                handed.extend_from_slice(proposals);
                waiter.part = Part::Handed(std::mem::take(proposals));
            }
        }
        handed
    }

    /// A commit has come. Returns what it must do, or `None` if its sender has to wait.
    pub(crate) fn offer(&mut self, origin: Origin, quiet: bool, now: Instant) -> Option<Grant> {
        let granted = self.grants.iter().find(|(holder, _)| *holder == origin.device);
        let grant = match (granted, self.phase) {
            (Some(_), Phase::Committing) => return None,
            (Some((_, grant)), _) => grant.clone(),
            (None, Phase::Open) if quiet && self.queue.is_empty() => Grant::default(),
            (None, _) => {
                if self.waiter(origin.device).is_none() {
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
    pub(crate) fn refused(&mut self, committer: DeviceId) {
        self.phase = Phase::Open;
        self.forget(committer);
    }

    /// The commit is in the log, and the next epoch is open. Only some devices still wait, and
    /// only some are still known to be online.
    pub(crate) fn committed(
        &mut self,
        still_waits: impl Fn(DeviceId) -> bool,
        still_volunteers: impl Fn(DeviceId) -> bool,
    ) {
        (self.phase, self.collected) = (Phase::Open, false);
        self.grants.clear();
        self.volunteers.retain(|volunteer| still_volunteers(volunteer.device));
        self.queue.retain(|waiter| still_waits(waiter.origin.device));
        for waiter in &mut self.queue {
            // A holder may leave proposals out, so folding alone could starve a device.
            if matches!(std::mem::take(&mut waiter.part), Part::Handed(_)) {
                waiter.need = Need::Turn;
            }
        }
    }

    /// A commit has just shut out the messages in flight. Leaves time to send them again.
    pub(crate) fn space(&mut self, now: Instant) {
        self.spaced_until = now + SPACING;
    }

    fn collect(&mut self, now: Instant) -> Option<Vec<Origin>> {
        let foldable = |waiter: &Waiter| waiter.need == Need::Proposal && waiter.part == Part::None;
        if self.collected || self.queue.iter().filter(|waiter| foldable(waiter)).count() < CROWD {
            return None;
        }
        (self.phase, self.collected) = (Phase::Collecting { until: now + COLLECTION }, true);
        let crowd = self.queue.iter_mut().filter(|waiter| foldable(waiter)).map(|waiter| {
            waiter.part = Part::Invited;
            waiter.origin
        });
        Some(crowd.collect())
    }

    /// The first in the queue, or a nearer device if others' changes depend on this turn.
    fn next_holder(&self, hurry: bool, now: Instant) -> Option<Move> {
        let first = self.queue.first()?;
        let near = self.queue.iter().find(|waiter| waiter.origin.near && !is_rejoining(waiter));
        let chosen = near.filter(|_| hurry && now < first.since + PATIENCE).unwrap_or(first);
        let task = if is_rejoining(chosen) { Task::Rejoin } else { Task::Change };
        Some(Move::Invite(chosen.origin, task))
    }

    fn next_remover(&self, now: Instant) -> Option<Move> {
        let waiters = self.queue.iter().filter(|waiter| !is_rejoining(waiter));
        let overdue = waiters.clone().next().filter(|first| now >= first.since + PATIENCE);
        let mut able = waiters.map(|w| w.origin).chain(self.volunteers.iter().rev().copied());
        let holder = (overdue.map(|waiter| waiter.origin))
            .or_else(|| able.clone().find(|origin| origin.near))
            .or_else(|| able.next())?;
        Some(Move::Invite(holder, Task::Change))
    }

    /// An external commit can remove nobody else, so it goes between removals.
    fn rejoiner(&self) -> Option<Move> {
        let waiter = self.queue.iter().find(|waiter| is_rejoining(waiter))?;
        Some(Move::Invite(waiter.origin, Task::Rejoin))
    }

    fn waiter(&mut self, device: DeviceId) -> Option<&mut Waiter> {
        self.queue.iter_mut().find(|waiter| waiter.origin.device == device)
    }

    fn forget(&mut self, device: DeviceId) {
        self.queue.retain(|waiter| waiter.origin.device != device);
        self.volunteers.retain(|volunteer| volunteer.device != device);
        self.grants.retain(|(holder, _)| *holder != device);
    }
}

fn is_silent(waiter: &Waiter) -> bool {
    waiter.part == Part::Invited
}

fn is_rejoining(waiter: &Waiter) -> bool {
    waiter.need == Need::Rejoin
}
