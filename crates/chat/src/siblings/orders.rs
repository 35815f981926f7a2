//! Sending history to a sibling, a parcel at a time.
//!
//! A group's is sent once this device has read the sibling's seat there, so each message is either in a
//! parcel or the sibling's to read. Groups take turns, each from its newest message back. Where it has
//! got to is saved with the file that it has queued.

use std::collections::{BTreeSet, VecDeque};

use hawser_device::{Device, GroupView};
use hawser_protocol::limits::DEFAULT_RETENTION_MS;
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::channel::{self, Channels, Note};
use super::{RETRY_MS, Turn};
use crate::conversation::amended_record;
use crate::earlier::{Earlier, Intake, Parcel, Store, has_room, is_open};
use crate::timeline::{Entry, Kind, Position};

/// How many parcels may wait in the outbox.
const QUEUED: usize = 8;
/// How often an order is begun again after a parcel has failed.
const ATTEMPTS: u8 = 5;
/// How many stragglers go in one parcel, as each may be of the greatest size.
const STRAGGLERS: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Orders(Vec<Order>);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Scope {
    Everything,
    /// Only what is left of deleted messages.
    Deletions,
    /// No history, but a request for that.
    Question,
}

#[derive(Serialize, Deserialize)]
struct Order {
    to: DeviceId,
    scope: Scope,
    until_ms: u64,
    attempts: u8,
    /// Whether the sibling has been in a channel, and asked if it was to be.
    is_reached: bool,
    /// In the order of their turns.
    groups: VecDeque<Progress>,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    group: GroupId,
    /// The epoch of the sibling's seat, once the first parcel has been made.
    seat: Option<u64>,
    /// All from this position on has been sent.
    before: Position,
    /// The messages of earlier epochs that have since been logged or amended in one, out of its reach.
    stragglers: BTreeSet<u64>,
}

impl Orders {
    /// Replaces any such order.
    pub(super) fn place(&mut self, device: &Device, to: DeviceId, scope: Scope, now_ms: u64) {
        let listed = device.device_list().device(to);
        let can_take =
            listed.is_none_or(|it| has_room(&it.certificate.grant, it.sponsor.is_some()));
        let groups = device.groups().filter(|_| can_take && scope != Scope::Question);
        let groups = groups.map(|it| Progress::new(it.id())).collect();
        let until_ms = now_ms + DEFAULT_RETENTION_MS;
        self.0.retain(|it| (it.to, it.scope) != (to, scope));
        self.0.push(Order { to, scope, until_ms, attempts: 0, is_reached: false, groups });
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes each of the device's own entries. Returns whether it has changed.
    pub(super) fn note(&mut self, entry: &Entry) -> bool {
        let Kind::Message(message) = &entry.kind else { return false };
        let groups = self.0.iter_mut().flat_map(|it| &mut it.groups);
        let late = groups.filter(|it| it.group == entry.group && message.epoch < it.seat);
        late.map(|it| it.stragglers.extend(amended_record(entry).or(message.record))).count() > 0
    }

    /// Something in a channel has failed. Returns how many orders are given up.
    pub(super) fn begin_again(&mut self) -> usize {
        for order in self.0.iter_mut().filter(|it| it.is_reached) {
            (order.attempts, order.is_reached) = (order.attempts + 1, false);
            order.groups.iter_mut().for_each(|it| *it = Progress::new(it.group));
        }
        self.0.extract_if(.., |it| it.attempts >= ATTEMPTS).count()
    }

    /// Whether any can go on without waiting for a seat.
    pub(super) fn has_work(&self, device: &Device) -> bool {
        self.0.iter().any(|order| {
            let can_begin = !order.is_reached
                && (channel::with(device, order.to).is_some() || channel::is_busy(device));
            can_begin || order.groups.iter().any(|it| it.due(device, order.to).is_some())
        })
    }

    pub(super) fn advance<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        (intake, channels): (&Intake, &mut Channels),
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        if self.0.is_empty() {
            return Ok(());
        }
        let (siblings, list) = (device.siblings(), device.device_list());
        let is_over = |it: &mut Order| {
            it.until_ms < turn.now_ms
                || (list.device(it.to).is_some() && !siblings.contains(&it.to))
        };
        turn.is_changed |= self.0.extract_if(.., is_over).count() > 0;
        for order in self.0.iter_mut().filter(|it| siblings.contains(&it.to)) {
            let next = order.groups.iter().position(|it| it.due(device, order.to).is_some());
            if (next.is_some() || !order.is_reached)
                && let Some(channel) = channels.reach(device, order.to, turn)
                && device.group(channel).is_some_and(|it| it.pending().count() < QUEUED)
            {
                match order.step(device, store, intake, (channel, next), turn.now_ms)? {
                    true => turn.note_step(),
                    false => turn.wake_by(turn.now_ms + RETRY_MS),
                }
            }
        }
        Ok(())
    }
}

impl Order {
    /// Queues the question, or the next parcel of the group at an index. Returns whether the device took it.
    fn step<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        intake: &Intake,
        (channel, index): (GroupId, Option<usize>),
        now_ms: u64,
    ) -> Result<bool, S::Error> {
        let (to, scope) = (self.to, self.scope);
        let due = index.and_then(|index| Some((index, self.groups[index].due(device, to)?)));
        let Some((index, (group, seat))) = due else {
            let question = Note::WhatIsDeleted { to }.to_payload();
            self.is_reached =
                scope != Scope::Question || device.send(channel, question, now_ms).is_ok();
            return Ok(self.is_reached);
        };
        let progress = &self.groups[index];
        let is_wanted =
            |it: &Earlier| it.epoch < seat && (scope == Scope::Everything || it.is_deleted());
        let late = Vec::from_iter(progress.stragglers.iter().take(STRAGGLERS).copied());
        let (mut parcel, before) = match late[..] {
            [] => Parcel::gather(store, group, progress.before, is_wanted)?,
            _ => (Parcel::pick(store, group, &late, is_wanted)?, progress.before),
        };
        let group = group.id();
        if progress.seat.is_none() || !late.is_empty() {
            parcel.deletions = intake.deletions(group);
        }
        let note = |file| Note::Parcel { to, group, file }.to_payload();
        if !parcel.is_empty()
            && device.send_to_sibling((channel, to), &parcel.to_bytes(), note, now_ms).is_err()
        {
            return Ok(false);
        }
        let mut progress = self.groups.remove(index).expect("it was found there");
        progress.stragglers.retain(|it| !late.contains(it));
        self.groups.push_back(Progress { seat: Some(seat), before, ..progress });
        self.is_reached = true;
        Ok(true)
    }
}

impl Progress {
    fn new(group: GroupId) -> Self {
        Self { group, seat: None, before: Position::MAX, stragglers: BTreeSet::new() }
    }

    /// Its group and the epoch of the sibling's seat, if it has something to send now.
    fn due<'a>(&self, device: &'a Device, to: DeviceId) -> Option<(GroupView<'a>, u64)> {
        (self.before > 0 || !self.stragglers.is_empty()).then_some(())?;
        let group = device.group(self.group).filter(|it| it.is_staying(to))?;
        Some((group, group.seated_in(to).filter(|_| is_open(device, group))?))
    }
}
