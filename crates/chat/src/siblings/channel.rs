//! Finding or making the own channel, and what is said in it.
//!
//! Two devices may each make one at once, so there can be several, and any will do.

use bytes::Bytes;
use hawser_device::internal::{decode, encode};
use hawser_device::{Device, GroupView, Intent, Status, Task, Transfer};
use hawser_protocol::wire::{Attachment, SiblingPayload};
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::spans::Spans;
use super::unread::Unread;
use super::{RETRY_MS, Turn};

/// New kinds go last. A device passes over one that it does not know.
#[derive(Serialize, Deserialize)]
pub(super) enum Note {
    /// The file is a parcel of this group's history, sealed to one device.
    Parcel {
        to: DeviceId,
        group: GroupId,
        file: Attachment,
    },
    WhatIsDeleted {
        to: DeviceId,
    },
    Marks(Vec<(GroupId, Mark)>),
    /// All the parcels that answer that device's question have been sent.
    Answered {
        to: DeviceId,
    },
    /// Parcels of history are to come for that device: all of it, or more.
    Owing {
        to: DeviceId,
        is_all: bool,
    },
    /// The log has them all.
    Paid {
        to: DeviceId,
        number: u64,
    },
    /// All that came before that device's `Paid` with this number has been taken in, or counted as lost.
    Receipt {
        to: DeviceId,
        number: u64,
    },
    /// It follows the group's parcels.
    Unread {
        to: DeviceId,
        group: GroupId,
        unread: Unread,
    },
    /// A `Parcel` that release `598afa08` could not read, and can do without. The one that it can follows.
    Details {
        to: DeviceId,
        group: GroupId,
        file: Attachment,
    },
    /// The fingerprints of some [names](super::used_names).
    UsedNames(Vec<u64>),
}

/// How the person has set a group. Two are merged by taking the greater of each field.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    /// The record of the last message that she has read. Only a release that has no spans goes by this.
    pub(super) read: u64,
    pub(super) mute: Mute,
}

/// Her last choice, and when she made it. The time is 0 if she has made none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Mute {
    pub(super) time_ms: u64,
    pub(super) muted: bool,
}

/// A [`Note::Marks`], with each mark's spans beside it, where earlier releases take no notice of them.
pub(super) fn marks_payload(marks: Vec<(GroupId, Mark)>, spans: &[Spans]) -> Bytes {
    let note = SiblingPayload::of(encode(&Note::Marks(marks)).into());
    SiblingPayload { read_spans: encode(&spans).into(), ..note }.to_bytes()
}

/// The spans in such a payload. One of an earlier release has none.
pub(super) fn spans_in(payload: &[u8]) -> Vec<Spans> {
    SiblingPayload::parse(payload).and_then(|it| decode(&it.read_spans).ok()).unwrap_or_default()
}

impl Note {
    pub(super) fn parse(payload: &[u8]) -> Option<Self> {
        decode(&SiblingPayload::parse(payload)?.note).ok()
    }

    pub(super) fn to_payload(&self) -> Bytes {
        SiblingPayload::of(encode(self).into()).to_bytes()
    }
}

/// When each sibling may next be added, if its last addition has come to nothing, and how long that rest is.
#[derive(Default)]
pub(super) struct Channels(std::collections::BTreeMap<DeviceId, (u64, u64)>);

/// The first rest. A device that has just been listed may be about to have key packages.
const FIRST_REST_MS: u64 = 1000;

impl Channels {
    /// A channel that a sibling is in. If there is none, this sees to it that there will be.
    pub(super) fn reach(
        &mut self,
        device: &mut Device,
        to: DeviceId,
        turn: &mut Turn,
    ) -> Option<GroupId> {
        if let Some(channel) = with(device, to) {
            return Some(channel.id());
        }
        can_add(device, to).then_some(())?;
        let (retry_ms, rest_ms) = self.0.entry(to).or_default();
        if usable(device).any(|it| it.intents().next().is_some()) || is_behind(device) {
            return None;
        } else if turn.now_ms < *retry_ms {
            turn.wake_by(*retry_ms);
            return None;
        }
        *rest_ms = (2 * *rest_ms).clamp(FIRST_REST_MS, RETRY_MS);
        *retry_ms = turn.now_ms + *rest_ms;
        let known = usable(device).next().map(|it| it.id());
        let channel = known.or_else(|| device.create_own_channel(turn.now_ms).ok())?;
        drop(device.request_change(channel, Intent::Add(vec![to]), turn.now_ms));
        turn.note_step();
        None
    }

    /// Replaces those that the relays have lost, which the user can neither see nor restart.
    pub(super) fn replace_lost(&mut self, device: &mut Device, turn: &mut Turn) {
        let is_lost = |it: &GroupView| it.is_rolled_back() && !is_foreign(device, *it);
        let lost = device.own_channels().filter(is_lost).flat_map(|channel| {
            device.siblings().into_iter().filter(move |it| channel.is_staying(*it))
        });
        for sibling in Vec::from_iter(lost) {
            self.reach(device, sibling, turn);
        }
    }
}

/// The channels in which the device can send, or soon will, and that hold nobody but its person.
pub(super) fn usable(device: &Device) -> impl Iterator<Item = GroupView<'_>> {
    let has_keys = |it: &GroupView| it.member_count() > 0 && it.status() != Status::Unconfirmed;
    device.own_channels().filter(move |it| is_live(device, *it) && has_keys(it))
}

pub(super) fn with(device: &Device, sibling: DeviceId) -> Option<GroupView<'_>> {
    usable(device).find(|it| it.is_staying(sibling))
}

/// The siblings that are in a channel with it.
pub(super) fn linked(device: &Device) -> Vec<DeviceId> {
    device.siblings().into_iter().filter(|it| with(device, *it).is_some()).collect()
}

/// A device is listed before it has key packages. An order to share groups with it waits for those.
pub(super) fn can_add(device: &Device, sibling: DeviceId) -> bool {
    device.siblings().contains(&sibling)
        && (device.shared_with(sibling).is_some()
            || device.groups().any(|it| it.is_staying(sibling)))
}

pub(super) fn is_behind(device: &Device) -> bool {
    device.own_channels().any(|it| is_live(device, it) && !it.is_caught_up() && is_sound(it))
}

/// Whether anything is queued in one.
pub(super) fn is_busy(device: &Device) -> bool {
    let has_work = |it: GroupView| it.pending().next().is_some() || it.intents().next().is_some();
    usable(device).any(|it| is_sound(it) && has_work(it))
}

pub(super) fn is_upload(transfer: Transfer) -> bool {
    transfer.group.is_own_channel() && matches!(transfer.task, Task::Sending(_))
}

/// Anybody can give a group such an id and add the user, who could neither see it nor leave it.
pub(super) fn leave_foreign(device: &mut Device, now_ms: u64) {
    let is_in = |it: &GroupView| it.status() != Status::Removed && !it.is_leaving(device.id());
    let foreign = device.own_channels().filter(|it| is_in(it) && is_foreign(device, *it));
    for (id, is_request) in Vec::from_iter(foreign.map(|it| (it.id(), it.request().is_some()))) {
        match is_request {
            true => drop(device.decline(id, now_ms)),
            false => drop(device.request_change(id, Intent::Leave, now_ms)),
        }
    }
}

/// Whether a group with a channel's id holds nobody but the device's person.
pub(super) fn is_own(device: &Device, channel: GroupId) -> bool {
    device.group(channel).is_some_and(|it| !is_foreign(device, it))
}

fn is_foreign(device: &Device, channel: GroupView) -> bool {
    let adder = channel.request().map(|it| it.adder.account);
    let members = channel.members().into_iter().map(|it| it.account);
    let awaited = channel.awaited().into_iter().map(|it| it.account);
    members.chain(awaited).chain(adder).any(|it| it != device.account())
}

fn is_live(device: &Device, channel: GroupView) -> bool {
    channel.status() != Status::Removed
        && !(channel.is_leaving(device.id()) || channel.is_rolled_back() || channel.is_set_aside())
        && !is_foreign(device, channel)
}

fn is_sound(channel: GroupView) -> bool {
    channel.trouble().is_none()
}
