//! What the committed logs add up to. Every node holds the same.

mod apply;
mod checkpoints;
mod device;
mod group;
mod retention;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use hawser_protocol::limits::FOUND_DEVICES;
use hawser_protocol::wire::{Found, Lookup, Reason, Revocation};
use hawser_protocol::{Denial, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

pub(crate) use self::apply::Applied;
pub(crate) use self::device::Device;
pub(crate) use self::group::{Group, stranger};
use self::retention::Retention;
pub(crate) use self::retention::STOP_MS;
use crate::format::{self, Unreadable};
use crate::layout::{Layout, ShardId};

/// The part of a group's log that one seat lets a device read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Span {
    /// The group.
    pub group: GroupId,
    /// The record that gave the seat.
    pub record: u64,
    /// The epoch that this record began.
    pub epoch: u64,
    /// The commit that ended the seat, if one has.
    pub last_record: Option<u64>,
}

/// One shard's state at one entry. It is quick to take, and can be encoded on any thread.
#[derive(Debug)]
pub struct Snapshot(Shard, Vec<Debt>);

impl Snapshot {
    /// The bytes that [`Sequencer::restore`](crate::Sequencer::restore) takes.
    pub fn encode(&self) -> Bytes {
        format::encode(&(&self.0, &self.1))
    }
}

/// What one person has used of their quota, by one node's count. It is no part of a shard's state.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Debt {
    pub(crate) person: String,
    /// When it will all have come back.
    pub(crate) rested_ms: u64,
    /// It counts what was stored up to this time.
    pub(crate) as_of_ms: u64,
}

/// Groups and devices are copied on write, so that a snapshot shares them.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Shard {
    /// The time of the latest entry.
    pub(crate) time_ms: u64,
    pub(crate) swept_ms: u64,
    retention: Retention,
    #[serde(serialize_with = "crate::format::sorted")]
    groups: HashMap<GroupId, Arc<Group>>,
    #[serde(serialize_with = "crate::format::sorted")]
    devices: HashMap<DeviceId, Arc<Device>>,
    revoked: BTreeMap<DeviceId, Revocation>,
}

impl Shard {
    /// The groups that pass a test, in order.
    pub(crate) fn groups_where(&self, test: impl Fn(&Group) -> bool) -> Vec<GroupId> {
        let passing = self.groups.iter().filter(|(_, group)| test(group));
        let mut ids: Vec<GroupId> = passing.map(|(id, _)| *id).collect();
        ids.sort_unstable();
        ids
    }
}

pub(crate) struct State {
    pub(crate) layout: Layout,
    shards: Vec<Shard>,
    /// The groups in which each device has or had a seat, in order.
    readable: HashMap<DeviceId, Vec<GroupId>>,
    people: BTreeSet<(String, DeviceId)>,
}

impl State {
    pub(crate) fn new(layout: Layout) -> Self {
        let shards = vec![Shard::default(); layout.shards().into()];
        Self { layout, shards, readable: HashMap::default(), people: BTreeSet::new() }
    }

    pub(crate) fn shard(&self, shard: ShardId) -> &Shard {
        &self.shards[usize::from(shard)]
    }

    pub(crate) fn group(&self, id: GroupId) -> Option<&Arc<Group>> {
        self.shard(self.layout.group_shard(id)).groups.get(&id)
    }

    pub(crate) fn device(&self, id: DeviceId) -> Option<&Device> {
        self.shard(self.layout.device_shard(id)).devices.get(&id).map(Arc::as_ref)
    }

    pub(crate) fn person(&self, id: DeviceId) -> Option<String> {
        self.device(id).map(|device| device.parsed().grant.person)
    }

    /// Every device that this person has ever enrolled.
    pub(crate) fn devices_of(&self, person: &str) -> impl Iterator<Item = DeviceId> {
        let from = self.people.range((person.to_owned(), DeviceId::default())..);
        from.take_while(move |(other, _)| other == person).map(|(_, id)| *id)
    }

    /// Whether no group of this device takes a message that it could read.
    pub(crate) fn is_shut_out(&self, device: DeviceId) -> bool {
        let mut groups = self.groups_of(device).iter().filter_map(|id| self.group(*id));
        groups.all(|group| group.seat(device).is_err() || group.is_departing(device))
    }

    pub(crate) fn revocation(&self, id: DeviceId) -> Option<&Revocation> {
        self.shard(self.layout.device_shard(id)).revoked.get(&id)
    }

    pub(crate) fn revoked(&self) -> impl Iterator<Item = DeviceId> {
        self.shards.iter().flat_map(|shard| shard.revoked.keys().copied())
    }

    /// A device that is enrolled and not revoked.
    pub(crate) fn active(&self, id: DeviceId) -> Result<&Device, Denial> {
        if self.revocation(id).is_some() {
            return Err(Reason::Revoked.because(format!("device {id} has been revoked")));
        }
        let unknown = || Reason::UnknownDevice.because(format!("device {id} is not enrolled"));
        self.device(id).ok_or_else(unknown)
    }

    /// The same, for a device that is known to have enrolled, though perhaps not yet to this node.
    pub(crate) fn vouched(&self, id: DeviceId) -> Result<&Device, Denial> {
        self.active(id).map_err(|denial| match denial.reason {
            Reason::UnknownDevice => {
                Reason::Unavailable.because(format!("device {id} is not enrolled yet"))
            }
            _ => denial,
        })
    }

    pub(crate) fn groups_of(&self, device: DeviceId) -> &[GroupId] {
        self.readable.get(&device).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn spans(&self, device: DeviceId) -> Vec<Span> {
        let groups = self.groups_of(device).iter().filter_map(|id| Some((*id, self.group(*id)?)));
        let spans = groups.flat_map(|(id, group)| {
            group.seats_of(device).map(move |(seat, last_record)| Span {
                group: id,
                record: seat.record,
                epoch: seat.epoch,
                last_record,
            })
        });
        spans.collect()
    }

    pub(crate) fn look_up(&self, lookup: &Lookup) -> Found {
        let wanted = |person: &str| match lookup.prefix {
            true => person.starts_with(&lookup.person),
            false => person == lookup.person,
        };
        let mut devices = (self.people.range((lookup.person.clone(), DeviceId::default())..))
            .take_while(|(person, _)| wanted(person))
            .filter_map(|(_, id)| Some(self.active(*id).ok()?.certificate.clone()));
        let certificates = devices.by_ref().take(FOUND_DEVICES).collect();
        Found { id: lookup.id, certificates, more: devices.next().is_some() }
    }

    pub(crate) fn snapshot(&self, shard: ShardId, debts: Vec<Debt>) -> Snapshot {
        Snapshot(self.shard(shard).clone(), debts)
    }

    pub(crate) fn restore(
        &mut self,
        shard: ShardId,
        bytes: &[u8],
    ) -> Result<Vec<Debt>, Unreadable> {
        let (new, debts): (Shard, _) = format::decode_with_postscript(bytes)?;
        let old = std::mem::take(&mut self.shards[usize::from(shard)]);
        for (id, group) in &old.groups {
            group.readers().for_each(|device| self.unlist(device, *id));
        }
        for (id, device) in &old.devices {
            self.people.remove(&(device.parsed().grant.person, *id));
        }
        for (id, group) in &new.groups {
            group.readers().for_each(|device| self.list(device, *id));
        }
        let people = new.devices.iter().map(|(id, device)| (device.parsed().grant.person, *id));
        self.people.extend(people);
        self.shards[usize::from(shard)] = new;
        Ok(debts)
    }

    fn list(&mut self, device: DeviceId, group: GroupId) {
        let groups = self.readable.entry(device).or_default();
        if let Err(place) = groups.binary_search(&group) {
            groups.insert(place, group);
        }
    }

    fn unlist(&mut self, device: DeviceId, group: GroupId) {
        if let Some(groups) = self.readable.get_mut(&device) {
            groups.retain(|id| *id != group);
        }
    }
}
