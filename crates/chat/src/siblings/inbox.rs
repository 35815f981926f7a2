//! Fetching the parcels that siblings have sent, and taking them in.
//!
//! A parcel stays listed until it is in the store, so a crash only has it fetched again. It waits until
//! the device has read what it can of that group itself, and is dropped if its sender has been revoked by then, as a
//! thief may have made it up. One that was sent while this device was new is not, as an old phone is revoked just then.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_device::{Device, FetchError, FetchId, GroupView, Received, Status};
use hawser_protocol::limits::DEFAULT_RETENTION_MS;
use hawser_protocol::wire::Attachment;
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::orders::Orders;
use super::{NEW_MS, Turn};
use crate::earlier::{Intake, Origin, Parcel, Store};

/// How many are fetched at once.
const FETCHES: usize = 4;
/// How many may wait. That is over a gigabyte of history.
const WAITING: usize = 4096;

/// In the order in which they were sent.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Inbox(Vec<Waiting>);

#[derive(Serialize, Deserialize)]
struct Waiting {
    from: DeviceId,
    channel: GroupId,
    group: GroupId,
    file: Attachment,
    /// By the relays' clock.
    logged_ms: u64,
    until_ms: u64,
    #[serde(skip)]
    stage: Stage,
}

#[derive(Default)]
enum Stage {
    #[default]
    Listed,
    Fetching(FetchId),
    /// `None` if it cannot be had.
    Fetched(Option<Bytes>),
}

impl Inbox {
    /// Returns whether it had room.
    pub(super) fn push(
        &mut self,
        (channel, note): (GroupId, &Received),
        group: GroupId,
        file: Attachment,
        now_ms: u64,
    ) -> bool {
        let (until_ms, stage) = (now_ms + DEFAULT_RETENTION_MS, Stage::Listed);
        let (from, logged_ms, has_room) = (note.sender, note.time_ms, self.0.len() < WAITING);
        let waiting = Waiting { from, channel, group, file, logged_ms, until_ms, stage };
        self.0.extend(has_room.then_some(waiting));
        has_room
    }

    /// Returns whether the fetch was its own.
    pub(super) fn handle_fetched(
        &mut self,
        id: FetchId,
        result: &Result<Bytes, FetchError>,
    ) -> bool {
        let own = self.0.iter_mut().find(|it| matches!(it.stage, Stage::Fetching(it) if it == id));
        own.map(|it| it.stage = Stage::Fetched(result.clone().ok())).is_some()
    }

    pub(super) fn has_work(&self, device: &Device) -> bool {
        self.0.iter().any(|it| it.is_from_listed(device))
    }

    pub(super) fn has_parcel_of(&self, device: &Device, group: GroupId) -> bool {
        self.0.iter().any(|it| it.group == group && it.is_from_listed(device))
    }

    /// The groups of which a sibling's parcels are waiting.
    pub(super) fn groups_from(&self, from: DeviceId) -> BTreeSet<GroupId> {
        self.0.iter().filter(|it| it.from == from).map(|it| it.group).collect()
    }

    /// Whether the device is first to read more of a group itself.
    pub(super) fn awaits_reading(device: &Device, group: GroupId) -> bool {
        device.group(group).is_some_and(is_catching_up)
    }

    pub(super) fn advance<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        (intake, orders): (&mut Intake, &mut Orders),
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        if self.0.is_empty() {
            return Ok(());
        }
        let (siblings, now_ms) = (device.siblings(), turn.now_ms);
        let (list, impostors) = (device.device_list(), device.impostors());
        let is_void = |it: &Waiting| {
            let is_handed_over = impostors.iter().all(|peer| peer.device != it.from)
                && list
                    .device(device.id())
                    .is_some_and(|me| it.logged_ms < me.enrolled_ms + NEW_MS);
            list.device(it.from).is_some() && !siblings.contains(&it.from) && !is_handed_over
        };
        let is_over = |it: &mut Waiting| is_void(it) || it.until_ms < now_ms;
        for it in Vec::from_iter(self.0.extract_if(.., is_over)) {
            turn.losses += 1;
            turn.partial.push((it.from, it.group));
            turn.note_step();
            if let Stage::Fetching(id) = it.stage {
                device.cancel_fetch(id);
            }
        }
        let ready = (0..self.0.len()).filter(|at| self.0[*at].is_ready(device));
        let ready = Vec::from_iter(ready.take(FETCHES));
        for at in &ready {
            let it = &mut self.0[*at];
            if let Stage::Listed = it.stage {
                let fetch = device.fetch(it.channel, it.file.clone(), now_ms);
                it.stage = fetch.map_or(Stage::Fetched(None), Stage::Fetching);
            }
        }
        let Some(&at) = ready.first() else { return Ok(()) };
        let Stage::Fetched(file) = &self.0[at].stage else { return Ok(()) };
        let opened = file.as_ref().and_then(|it| device.open_from_sibling(it));
        let is_whole = match opened.and_then(|it| Parcel::from_bytes(&it)) {
            Some(parcel) => {
                let outcome = intake.import(device, store, (&parcel, Origin::Sibling))?;
                orders.pass_on(device, (parcel.group, Some(self.0[at].from)), &outcome, now_ms);
                turn.questions_in.extend(parcel.questions.iter().map(|it| (parcel.group, *it)));
                turn.losses += usize::from(outcome.left_out.keys().any(|it| it.is_loss()));
                outcome.left_out.is_empty()
            }
            None => {
                turn.losses += 1;
                false
            }
        };
        let Waiting { from, group, .. } = self.0.remove(at);
        turn.partial.extend((!is_whole).then_some((from, group)));
        turn.note_step();
        Ok(())
    }
}

impl Waiting {
    fn is_from_listed(&self, device: &Device) -> bool {
        device.device_list().device(self.from).is_some()
    }

    fn is_ready(&self, device: &Device) -> bool {
        self.is_from_listed(device) && !Inbox::awaits_reading(device, self.group)
    }
}

/// Whether the device is about to read more of a group, by which it will know what it has missed.
fn is_catching_up(group: GroupView) -> bool {
    matches!(group.status(), Status::Joining | Status::Member | Status::Rejoining)
        && !(group.is_caught_up() || group.is_set_aside() || group.awaits_other_device())
        && group.request().is_none()
        && group.trouble().is_none()
}
