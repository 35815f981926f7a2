//! What was asked for, and who was in the group after each record of its log.

use std::collections::{BTreeMap, BTreeSet};

use hawser_device::{Entered, GroupEvent, Intent, IntentId, Via};
use hawser_protocol::wire::{Policy, record::Body};
use hawser_protocol::{DeviceId, GroupId};

use crate::world::{World, account};

pub(super) struct Asked {
    pub(super) phone: usize,
    pub(super) id: IntentId,
    pub(super) intent: Intent,
    pub(super) at_ms: u64,
    pub(super) at_record: usize,
    pub(super) devices: Vec<DeviceId>,
    /// The first record that the phone had not read, and how often it had crashed.
    pub(super) unread: u64,
    pub(super) crashes: u32,
    /// When it first had no relay, from then on.
    pub(super) offline_ms: Option<u64>,
}

pub(super) struct Moment {
    pub(super) time_ms: u64,
    pub(super) seated: BTreeSet<DeviceId>,
    pub(super) departing: BTreeSet<DeviceId>,
    policy: Policy,
}

impl Asked {
    pub(super) fn is_removal(&self) -> bool {
        matches!(self.intent, Intent::Remove(_) | Intent::RemovePeople(_))
    }

    fn takes_access(&self) -> bool {
        self.is_removal() || self.intent == Intent::Leave
    }

    /// The moments that may count as later than the intent, after the last that does not. A device
    /// reads records only after a link's delay, which is up to 3 s here. One that has restarted, or
    /// been without a relay, goes by what it had read.
    pub(super) fn later<'a>(&self, all: &'a [Moment], crashes: u32, end_ms: u64) -> &'a [Moment] {
        let from_ms = if self.takes_access() { self.at_ms } else { self.at_ms - 3000 };
        let mut first = all.partition_point(|it| it.time_ms < from_ms);
        if crashes > self.crashes || self.offline_ms.is_some_and(|ms| ms <= end_ms) {
            first = first.min(self.unread as usize);
        }
        &all[first.saturating_sub(1)..all.partition_point(|it| it.time_ms <= end_ms)]
    }
}

impl Moment {
    pub(super) fn stays(&self, device: &DeviceId) -> bool {
        self.seated.contains(device) && !self.departing.contains(device)
    }

    /// A group is over once every member is departing.
    pub(super) fn is_out(&self, device: &DeviceId) -> bool {
        !self.seated.contains(device) || self.seated == self.departing
    }
}

/// Whether an addition or removal was followed by its opposite.
pub(super) fn is_overtaken(
    it: &Asked,
    asked: &[Asked],
    moments: &[Moment],
    kin: &dyn Fn(&DeviceId) -> Vec<DeviceId>,
) -> bool {
    let devices = Vec::from_iter(it.devices.iter().flat_map(kin));
    let calls_off = |other: &Asked| {
        (other.phone == it.phone && other.id > it.id)
            && other.is_removal()
            && other.devices.iter().any(|device| devices.contains(device))
    };
    let mut steps = moments.windows(2);
    let reverses = |m: &[Moment], device| {
        m[0].stays(device) != it.takes_access() && m[1].stays(device) == it.takes_access()
    };
    steps.any(|m| devices.iter().any(|device| reverses(m, device)))
        || (!it.takes_access() && asked.iter().any(calls_off))
}

/// Whether an edit of the policy would undo a later change, or promotes somebody who has since gone.
pub(super) fn is_edit_overtaken(
    it: &Asked,
    moments: &[Moment],
    owned_by: &dyn Fn(&str) -> Vec<DeviceId>,
) -> bool {
    let Intent::EditPolicy(edit) = &it.intent else { return false };
    let rules = |it: &Moment| [it.policy.add(), it.policy.remove(), it.policy.post()];
    let is_admin = |at: &Moment, person: &str| {
        at.policy.is_admin(account(person))
            && owned_by(person).iter().any(|it| at.seated.contains(it))
    };
    let stays = |at: &Moment, person: &str| owned_by(person).iter().any(|it| at.stays(it));
    let undoes = |[before, after]: &[Moment; 2]| {
        let requested = [edit.add, edit.remove, edit.post].into_iter();
        let mut rules = requested.zip(rules(before).into_iter().zip(rules(after)));
        rules.any(|(requested, (old, new))| old != new && requested == Some(old))
            || edit.promote.iter().any(|it| {
                is_admin(before, it) && !is_admin(after, it)
                    || stays(before, it) && !stays(after, it)
            })
            || edit.demote.iter().any(|it| !is_admin(before, it) && is_admin(after, it))
    };
    moments.array_windows().any(undoes)
}

/// `policy` is the group's first.
pub(super) fn moments(world: &World, group: GroupId, mut policy: Policy) -> Vec<Moment> {
    let set = |event: &GroupEvent| match event {
        GroupEvent::Entered(Entered { epoch, via: Via::Commit(change), .. }) => {
            Some((*epoch, change.policy.clone()?))
        }
        _ => None,
    };
    let mut policies =
        BTreeMap::from_iter(world.phones.iter().flat_map(|it| it.events(group)).filter_map(set));
    let (mut seats, mut departing) = (BTreeMap::from([(world.id(0), 0)]), BTreeSet::new());
    let mut moments = Vec::new();
    for record in world.relay.records(group) {
        match &record.body {
            Some(Body::Commit(commit)) => {
                for gone in &commit.removed {
                    seats.remove(gone);
                    departing.remove(gone);
                }
                seats.extend(commit.added.iter().map(|it| (*it, commit.epoch)));
                policy = policies.remove(&commit.epoch).unwrap_or(policy);
            }
            Some(Body::Departure(warrants)) => {
                for it in &warrants.removals {
                    let meant = |d: &&DeviceId| seats.get(*d).is_some_and(|e| *e <= it.epoch);
                    departing.extend(it.targets.iter().filter(meant));
                    departing.extend(
                        it.siblings.iter().map(|s| s.device).filter(|d| seats.contains_key(d)),
                    );
                }
                departing.extend(
                    warrants
                        .revocations
                        .iter()
                        .map(|it| it.device)
                        .filter(|d| seats.contains_key(d)),
                );
            }
            _ => {}
        }
        let seated = seats.keys().copied().collect();
        let (departing, policy) = (departing.clone(), policy.clone());
        moments.push(Moment { time_ms: record.time_ms, seated, departing, policy });
    }
    moments
}
