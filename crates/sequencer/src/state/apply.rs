//! Applying a committed entry. Every node does this alike, so nothing here may depend on the node.

use std::collections::VecDeque;
use std::collections::hash_map::Entry::{Occupied, Vacant};
use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::limits::RETENTION_MS;
use hawser_protocol::wire::{Certificate, Message, Reason, Record, record::Body};
use hawser_protocol::{Denial, DeviceId, GroupId};

use super::{Device, Group, Shard, State};
use crate::entry::{Action, LogEntry, Transition};
use crate::format;
use crate::history::{EpochStart, Stream};
use crate::layout::ShardId;
use crate::output::{Output, Published};

/// What an entry did, as far as a leader cares.
pub(crate) enum Applied {
    Routine,
    /// A device sent the message with this number.
    Message(DeviceId, u64),
    Stocked(DeviceId),
    /// A device began a group's epoch, with these new members.
    Epoch(GroupId, DeviceId, Vec<DeviceId>),
    Checkpoint,
    Revoked(DeviceId),
    Swept,
}

/// Where an entry's effects go.
struct Effects<'a> {
    shard: ShardId,
    time_ms: u64,
    out: &'a mut VecDeque<Output>,
}

impl Effects<'_> {
    fn append(&mut self, stream: Stream, number: u64, bytes: Bytes) {
        let Self { shard, time_ms, .. } = *self;
        self.out.push_back(Output::Append { shard, stream, number, time_ms, bytes });
    }
}

impl State {
    pub(crate) fn apply(
        &mut self,
        shard: ShardId,
        entry: LogEntry,
        out: &mut VecDeque<Output>,
    ) -> Result<Applied, Denial> {
        let state = &mut self.shards[usize::from(shard)];
        let time_ms = entry.time_ms.max(state.time_ms);
        if let Some(until_ms) = entry.delayed_ms.filter(|_| !state.groups.is_empty()) {
            state.retention.note_delay(state.time_ms, until_ms);
        }
        state.time_ms = time_ms;
        let mut effects = Effects { shard, time_ms, out };
        match entry.action {
            Action::Record(bytes, transition) => {
                return self.apply_record(bytes, transition.as_deref(), effects);
            }
            Action::Checkpoint { group: id, epoch, checkpoint } => {
                let group = state.groups.get_mut(&id).filter(|group| !group.is_disbanded());
                if let Some(group) = group.filter(|group| group.epoch() == epoch) {
                    let checkpoints = &mut Arc::make_mut(group).checkpoints;
                    let mark = checkpoints.add(epoch, checkpoint.len(), time_ms);
                    effects.append(Stream::Checkpoints(id), mark.number, checkpoint);
                    return Ok(Applied::Checkpoint);
                }
            }
            Action::Enrol(bytes) => {
                let certificate = Certificate::parse(bytes.clone())?;
                if let Vacant(place) = state.devices.entry(certificate.device()) {
                    self.people.insert((certificate.grant.person, *place.key()));
                    place.insert(Arc::new(Device::new(bytes)));
                }
            }
            Action::Stock { device: id, batch, one_time, last_resort, expires_ms } => {
                let until_ms = expires_ms.min(time_ms.saturating_add(RETENTION_MS));
                let numbers =
                    state.device_mut(id)?.stock(batch, one_time.len(), last_resort, until_ms);
                for (number, package) in numbers.zip(one_time) {
                    effects.append(Stream::KeyPackages(id), number, package);
                }
                return Ok(Applied::Stocked(id));
            }
            Action::Claim { device, claimer, person, id } => {
                if let Ok(device) = state.device_mut(device) {
                    device.claim(claimer, person, id, time_ms);
                }
            }
            Action::Revoke(revocation) => {
                let device = revocation.device;
                state.revoked.entry(device).or_insert(revocation);
                effects.out.push_back(Output::Revoked(device));
                return Ok(Applied::Revoked(device));
            }
            Action::Sweep => {
                self.sweep(effects);
                return Ok(Applied::Swept);
            }
            Action::Barrier => {}
        }
        Ok(Applied::Routine)
    }

    fn apply_record(
        &mut self,
        bytes: Bytes,
        transition: Option<&Transition>,
        mut effects: Effects<'_>,
    ) -> Result<Applied, Denial> {
        let record = Record::decode(bytes.clone()).map_err(|e| Reason::Malformed.because(e))?;
        let (id, number) = (record.group, record.number);
        let group = match (self.shards[usize::from(effects.shard)].groups.entry(id), transition) {
            (Occupied(group), _) => {
                let group = Arc::make_mut(group.into_mut());
                group.apply(&record, transition)?;
                &*group
            }
            (Vacant(place), Some(transition)) => {
                place.insert(Arc::new(Group::found(&record, transition)?))
            }
            (Vacant(_), None) => return Err(super::stranger()),
        };
        let epoch = group.epoch();
        effects.append(Stream::Records(id), number, bytes.clone());
        let sender = match &record.body {
            Some(Body::Message(message)) => Some((message.sender, message.sequence)),
            _ => None,
        };
        let (mut applied, author) = match &record.body {
            Some(Body::Message(it)) => (Applied::Message(it.sender, it.sequence), it.sender),
            Some(Body::Commit(commit)) => (Applied::Routine, commit.committer),
            Some(Body::Creation(creation)) => (Applied::Routine, creation.creator),
            _ => (Applied::Routine, DeviceId::default()),
        };
        let (added, removed) = match record.body {
            Some(Body::Commit(commit)) => (commit.added, commit.removed),
            _ => (transition.map(|t| t.founders.clone()).unwrap_or_default(), Vec::new()),
        };

        if let Some(Transition { group_info, welcomes, checkpoint, .. }) = transition {
            let start = EpochStart { record: bytes.clone(), group_info: group_info.clone() };
            effects.append(Stream::Epochs(id), epoch, format::encode(&start));
            if let Some(welcomes) = welcomes {
                effects.append(Stream::Welcomes(id), epoch, welcomes.clone());
            }
            if let (Some(checkpoint), Some(mark)) = (checkpoint, group.checkpoints.newest()) {
                effects.append(Stream::Checkpoints(id), mark.number, checkpoint.clone());
            }
            added.iter().for_each(|device| self.list(*device, id));
            applied = Applied::Epoch(id, author, added.clone());
        }
        let published =
            Published { group: id, number, epoch, record: bytes, sender, added, removed };
        effects.out.push_back(Output::Publish(published));
        Ok(applied)
    }

    /// History goes once it is past retention, unless a tree that is still needed rests on it.
    fn sweep(&mut self, effects: Effects<'_>) {
        let Effects { shard, time_ms, out } = effects;
        let state = &mut self.shards[usize::from(shard)];
        state.swept_ms = time_ms;
        let retained_ms = state.retention.advance(time_ms);
        let mut before_ms = retained_ms;
        let mut gone = Vec::new();
        for (id, group) in &mut state.groups {
            if group.has_expired_parts(retained_ms) {
                let devices = Arc::make_mut(group).expire(retained_ms);
                gone.extend(devices.into_iter().map(|device| (device, *id)));
            }
            before_ms = before_ms.min(group.checkpoints.pinned_ms());
        }
        gone.into_iter().for_each(|(device, group)| self.unlist(device, group));
        out.push_back(Output::Expire { shard, before_ms });
    }
}

impl Shard {
    fn device_mut(&mut self, id: DeviceId) -> Result<&mut Device, Denial> {
        let unknown = || Reason::UnknownDevice.because("the device is not enrolled");
        self.devices.get_mut(&id).map(Arc::make_mut).ok_or_else(unknown)
    }
}
