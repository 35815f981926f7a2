//! What an operator can see of halted groups, and do about a member that troubles one.
//!
//! A group is halted from when a departure is logged until a member commits it. That is usually a
//! moment, and is harmless while nobody is online. The group is *blocked* if somebody is waiting to
//! send. Only the group's leader knows that, and who has failed to commit.

use hawser_protocol::wire::{Certificate, Reason};
use hawser_protocol::{Denial, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::Sequencer;
use crate::entry::Action;
use crate::origin::Now;
use crate::owner::Owner;
use crate::reseats::Reseats;
use crate::scheduler::CommitScheduler;

/// A halt that is younger than this blocks nobody yet: a commit is probably on its way.
const SETTLING_MS: u64 = 3000;
/// The most groups in a list, and the most devices in each list of a report.
const LISTED_GROUPS: usize = 100;
const LISTED_DEVICES: usize = 16;

/// How many of the groups that one node leads are halted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HaltCounts {
    /// Those that wait for a member to commit a departure.
    pub halted: u64,
    /// Those of them in which somebody is waiting to send.
    pub blocked: u64,
}

/// A halted group, as its leader sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HaltReport {
    /// The group's id, in hexadecimal.
    pub group: String,
    /// How long it has been halted.
    pub halted_ms: u64,
    /// Whether somebody is waiting to send.
    pub blocked: bool,
    /// The attempts to send that this leader has refused.
    pub refused_messages: u64,
    /// Why the departure has not been committed.
    pub cause: HaltCause,
    /// How many devices are departing.
    pub departing: usize,
    /// The first few of them.
    pub departures: Vec<DepartureReport>,
    /// The members that have been asked to commit the departure most often, and have not.
    pub failed_turns: Vec<FailedTurns>,
}

/// Why a departure has not been committed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HaltCause {
    /// No member that is staying has been found online.
    NobodyOnline,
    /// Members have been given turns, and made no commit that could be accepted.
    TurnsFailed,
    /// The leader cannot read the group's tree from history, and no member has supplied it.
    TreeUnreadable,
    /// The relays have had no room for commits. Only the node knows that, and never the sequencer.
    DisksFull,
}

/// A device that must be removed, and on whose word.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepartureReport {
    /// The device that is departing.
    pub member: NamedDevice,
    /// Whether it has been revoked or has expired, and is not only removed from this group.
    pub revoked: bool,
    /// The device that signed the warrant. `None` if no device did, as when it expired or an
    /// operator revoked it.
    pub by: Option<NamedDevice>,
}

/// A member that has been asked to commit a departure, and has not.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedTurns {
    /// The device that was asked.
    pub member: NamedDevice,
    /// How many turns it has had in this epoch.
    pub turns: u32,
    /// Why its latest commit was refused. `None` if it has sent none.
    pub refusal: Option<String>,
}

/// A device and its owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedDevice {
    /// The device's id, in hexadecimal.
    pub device: String,
    /// Its owner's handle, if the directory has it.
    pub person: Option<String>,
}

impl Sequencer {
    /// Counts the halted groups that this node leads.
    pub fn count_halts(&self) -> HaltCounts {
        let blocked = self.halted().filter(|(_, scheduler)| self.is_blocked(scheduler));
        HaltCounts { halted: self.halted().count() as u64, blocked: blocked.count() as u64 }
    }

    /// Describes some of the halted groups that this node leads: the blocked first, then the oldest.
    pub fn list_halts(&self) -> Vec<HaltReport> {
        let mut halted = Vec::from_iter(self.halted());
        halted.sort_by_key(|(_, scheduler)| {
            (!self.is_blocked(scheduler), scheduler.tip.departure.since_ms)
        });
        halted.truncate(LISTED_GROUPS);
        halted.into_iter().map(|(group, scheduler)| self.report_halt(group, scheduler)).collect()
    }

    /// Describes a group's halt, if this node leads the group and it is halted.
    pub(super) fn inspect_halt(&self, id: GroupId) -> Option<HaltReport> {
        self.halted()
            .find(|(group, _)| *group == id)
            .map(|(_, scheduler)| self.report_halt(id, scheduler))
    }

    /// Bars a member's owner from committing in a group until this time, in place of any earlier
    /// suspension. The person still reads and sends, and others commit the person's removals.
    ///
    /// Returns whether that is saved. Repeat this on the group's leader until it is.
    pub fn suspend(
        &mut self,
        now: Now,
        group: GroupId,
        device: DeviceId,
        until_ms: u64,
    ) -> Result<bool, Denial> {
        self.now = now;
        let unknown = || Reason::Invalid.because("there is no such group");
        let saved = self.state.group(group).ok_or_else(unknown)?.reseats();
        let (owner, shard) = (Owner::of(&self.state, device), self.state.layout.group_shard(group));
        let Ok((scheduler, state)) = self.scheduler_and_state(group) else { return Ok(false) };
        let is_as_ordered = |Reseats { suspended, .. }| {
            let own = suspended.into_iter().filter(|(other, _)| Owner::of(state, *other) == owner);
            own.map(|(_, end_ms)| end_ms).fold(now.wall_ms, u64::max) == until_ms.max(now.wall_ms)
        };
        let earlier = scheduler.recovery.suspended(now.wall_ms);
        let lifted = Vec::from_iter(earlier.filter(|other| Owner::of(state, *other) == owner));
        // A suspension outlasts its seat, so it may be lifted by any device that there has been.
        let is_known = state.person(device).is_some() || !lifted.is_empty();
        if scheduler.tip.seat(device).is_err() && (until_ms > now.wall_ms || !is_known) {
            return Err(Reason::Invalid.because("the device is not a member of that group"));
        }
        // An earlier order may be on its way into the log.
        if is_as_ordered(saved) && is_as_ordered(scheduler.tip.reseats()) {
            // So may an order and its opposite, of which the next leader could have only the first.
            return self
                .leadership(shard)
                .map(|leadership| leadership.last_suspension <= leadership.applied);
        }
        let changes = lifted.into_iter().map(|other| (other, 0)).chain([(device, until_ms)]);
        let until = Vec::from_iter(changes);
        scheduler.suspend(owner, &until, now.wall_ms);
        self.propose(shard, Action::Suspend { group, until });
        let leadership = self.leadership(shard)?;
        leadership.last_suspension = leadership.proposed;
        self.schedule(group);
        Ok(false)
    }

    /// Keeps the list of halted groups up to date, after a group's departure may have changed.
    pub(super) fn note_halt(&mut self, group: GroupId) {
        let Ok(leadership) = self.leadership(self.state.layout.group_shard(group)) else { return };
        match leadership
            .schedulers
            .get(&group)
            .is_some_and(|it| it.tip.is_halted() && !it.tip.is_over())
        {
            true => leadership.halted.insert(group),
            false => leadership.halted.remove(&group),
        };
    }

    pub(super) fn name_device(&self, device: DeviceId) -> NamedDevice {
        let person = self.state.person(device).map(|id| self.state.account(id).handle().into());
        NamedDevice { device: device.to_string(), person }
    }

    fn halted(&self) -> impl Iterator<Item = (GroupId, &CommitScheduler)> {
        self.leaderships.iter().flatten().flat_map(|leadership| {
            leadership
                .halted
                .iter()
                .filter_map(|group| Some((*group, &**leadership.schedulers.get(group)?)))
        })
    }

    fn is_blocked(&self, scheduler: &CommitScheduler) -> bool {
        scheduler.turned_away.is_recent(self.now.instant)
            && self.now.wall_ms >= scheduler.tip.departure.since_ms + SETTLING_MS
    }

    fn report_halt(&self, group: GroupId, scheduler: &CommitScheduler) -> HaltReport {
        let departure = &scheduler.tip.departure;
        let revoked = departure.warrants.revocations.iter().map(|it| {
            (it.device, true, Certificate::parse(it.revoker.clone()).ok().map(|by| by.device()))
        });
        let removed = departure.warrants.removals.iter().flat_map(|removal| {
            scheduler.tip.targets(removal).map(|device| (device, false, Some(removal.asker)))
        });
        let departures =
            revoked.chain(removed).take(LISTED_DEVICES).map(|(device, revoked, by)| {
                let by = by.map(|by| self.name_device(by));
                DepartureReport { member: self.name_device(device), revoked, by }
            });
        let mut tried = Vec::from_iter(scheduler.failed_turns());
        tried.sort_by_key(|(_, tried)| std::cmp::Reverse(tried.turns));
        let failed_turns = tried.iter().take(LISTED_DEVICES).map(|(device, tried)| FailedTurns {
            member: self.name_device(*device),
            turns: tried.turns,
            refusal: tried.refusal.clone(),
        });
        HaltReport {
            group: group.to_string(),
            halted_ms: self.now.wall_ms.saturating_sub(departure.since_ms),
            blocked: self.is_blocked(scheduler),
            refused_messages: scheduler.turned_away.count(),
            cause: match (&scheduler.tree_search, tried.is_empty()) {
                (Some(_), _) => HaltCause::TreeUnreadable,
                (None, true) => HaltCause::NobodyOnline,
                (None, false) => HaltCause::TurnsFailed,
            },
            departing: departure.devices.len(),
            departures: departures.collect(),
            failed_turns: failed_turns.collect(),
        }
    }
}
