//! Sending history to a sibling, a parcel at a time.
//!
//! A group that goes on is sent once this device has read the sibling's seat there, so each message is
//! either in a parcel or the sibling's to read. Any other is sent at once. Groups take turns, and what
//! is outstanding is saved with the file that has been queued. An order then stands for a while, and
//! passes on whatever this device learns that the sibling cannot read for itself.

use std::collections::VecDeque;

use hawser_device::{Device, DirectState, GroupView, Status};
use hawser_protocol::limits::DEFAULT_RETENTION_MS;
use hawser_protocol::traits::{Aspect, Target};
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::channel::{self, Channels, Note};
use super::{RETRY_MS, Turn};
use crate::conversation::amended_record;
use crate::earlier::{Intake, Outcome, Outstanding, Packing, Store, queued_deletions};
use crate::timeline::{Entry, Kind, Position};

/// How many parcels may wait in the outbox.
const QUEUED: usize = 8;
/// How often an order is begun again after a parcel has failed.
const ATTEMPTS: u8 = 5;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Orders(pub(super) Vec<Order>);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Scope {
    Everything,
    /// Only which messages have been deleted. Any sibling may ask for this, so it holds no words.
    Deletions,
    /// No history, but a request for that. It is repeated whenever it may have expired unanswered.
    Question,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Order {
    pub(super) to: DeviceId,
    pub(super) scope: Scope,
    pub(super) until_ms: u64,
    pub(super) attempts: u8,
    /// Whether the sibling has been in a channel, and asked if it was to be.
    pub(super) is_reached: bool,
    /// Whether the sibling has asked for this, and has yet to be told that all is sent.
    pub(super) is_asked_for: bool,
    /// In the order of their turns.
    pub(super) groups: VecDeque<Progress>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Progress {
    pub(super) group: GroupId,
    /// Once the first parcel has been made, the epoch of the sibling's seat, or the greatest if it has none.
    /// What is logged later for an earlier epoch is out of its reach.
    pub(super) seat: Option<u64>,
    pub(super) outstanding: Outstanding,
}

impl Orders {
    /// Replaces any such order.
    pub(super) fn place(
        &mut self,
        to: DeviceId,
        scope: Scope,
        groups: impl IntoIterator<Item = GroupId>,
        now_ms: u64,
    ) {
        self.0.retain(|it| (it.to, it.scope) != (to, scope));
        self.0.push(Order {
            is_asked_for: scope == Scope::Deletions,
            groups: groups.into_iter().map(Progress::whole).collect(),
            ..Order::new(to, scope, now_ms)
        });
    }

    /// A sibling has sent all its deletions.
    pub(super) fn handle_answered(&mut self, by: DeviceId) {
        self.0.retain(|it| (it.to, it.scope) != (by, Scope::Question));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes each of the device's own entries. Returns whether it has changed.
    pub(super) fn note(&mut self, device: &Device, entry: &Entry, now_ms: u64) -> bool {
        let Kind::Message(message) = &entry.kind else { return false };
        let mut is_changed = false;
        for order in self.0.iter_mut().filter(|it| it.scope == Scope::Everything) {
            for it in order.groups.iter_mut().filter(|it| it.group == entry.group) {
                if it.seat == Some(u64::MAX) {
                    it.seat =
                        device.group(it.group).and_then(|it| it.seated_in(order.to)).or(it.seat);
                }
                if message.epoch < it.seat {
                    it.outstanding.add_records(amended_record(entry).or(message.record));
                    is_changed = true;
                }
            }
        }
        if device.device_list().devices().len() > 1
            && let Some(Target { record, aspect: Aspect::Whole }) = Target::of(&message.payload)
            && let Some(group) = device.group(entry.group).filter(|it| it.request().is_none())
        {
            let can_read = |to: &DeviceId| {
                let seat = group.seated_in(*to).filter(|_| group.is_staying(*to));
                seat.is_some() && seat <= message.epoch
            };
            for to in channel::linked(device).into_iter().filter(|it| !can_read(it)) {
                self.deletions(to, entry.group, now_ms).add_records([record]);
                is_changed = true;
            }
        }
        is_changed
    }

    /// Takes what an import has changed, for all but the sibling that it came from. That one is
    /// told only of deletions that it lacked. Only changes are passed on, so devices that share with each
    /// other come to rest. Returns whether it has changed.
    pub(super) fn pass_on(
        &mut self,
        device: &Device,
        (group, from): (GroupId, Option<DeviceId>),
        outcome: &Outcome,
        now_ms: u64,
    ) -> bool {
        let mut is_changed = false;
        if let Some(from) = from.filter(|_| !outcome.undeleted.is_empty()) {
            self.deletions(from, group, now_ms).add_records(outcome.undeleted.iter().copied());
            is_changed = true;
        }
        if !outcome.deleted.is_empty() {
            for to in channel::linked(device).into_iter().filter(|it| Some(*it) != from) {
                self.deletions(to, group, now_ms).add_records(outcome.deleted.iter().copied());
                is_changed = true;
            }
        }
        if !outcome.positions.is_empty() || !outcome.amended.is_empty() {
            let is_meant = |it: &&mut Order| it.scope == Scope::Everything && Some(it.to) != from;
            for outstanding in self.0.iter_mut().filter(is_meant).map(|it| it.outstanding(group)) {
                outstanding.add_positions(outcome.positions.clone());
                outstanding.add_records(outcome.amended.iter().copied());
                is_changed = true;
            }
        }
        is_changed
    }

    /// Something in a channel has failed. Returns how many orders are given up.
    pub(super) fn begin_again(&mut self) -> usize {
        for order in self.0.iter_mut().filter(|it| it.is_reached) {
            (order.attempts, order.is_reached) = (order.attempts + 1, false);
            order.groups.iter_mut().for_each(|it| *it = Progress::whole(it.group));
        }
        self.0.extract_if(.., |it| it.attempts >= ATTEMPTS).count()
    }

    /// Whether any can go on without waiting for a seat.
    pub(super) fn has_work(&self, device: &Device) -> bool {
        self.0.iter().any(|order| {
            let is_in_channel = || channel::with(device, order.to).is_some();
            let can_begin = !order.is_reached && (is_in_channel() || channel::is_busy(device));
            can_begin
                || ((order.is_asked_for || order.next(device).is_some())
                    && (is_in_channel() || channel::can_add(device, order.to)))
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
        for order in &mut self.0 {
            if order.scope == Scope::Question && order.until_ms < turn.now_ms {
                *order = Order::new(order.to, Scope::Question, turn.now_ms);
                turn.is_changed = true;
            }
        }
        let (siblings, list) = (device.siblings(), device.device_list());
        let is_over = |it: &mut Order| {
            it.until_ms < turn.now_ms
                || (list.device(it.to).is_some() && !siblings.contains(&it.to))
        };
        turn.is_changed |= self.0.extract_if(.., is_over).count() > 0;
        for order in self.0.iter_mut().filter(|it| siblings.contains(&it.to)) {
            let next = order.next(device);
            if (next.is_some() || !order.is_reached || order.is_asked_for)
                && let Some(channel) = channels.reach(device, order.to, turn)
                && device.group(channel).is_some_and(|it| it.pending().count() < QUEUED)
            {
                let is_taken = match next {
                    Some(at) => {
                        order.send_parcel(device, store, intake, (channel, at), turn.now_ms)?
                    }
                    None => order.send_note(device, channel, turn.now_ms),
                };
                order.is_reached |= is_taken;
                match is_taken {
                    true => turn.note_step(),
                    false => turn.wake_by(turn.now_ms + RETRY_MS),
                }
            }
        }
        Ok(())
    }

    /// The deletions in a group that a sibling is to be told of.
    fn deletions(&mut self, to: DeviceId, group: GroupId, now_ms: u64) -> &mut Outstanding {
        let found = self.0.iter().position(|it| (it.to, it.scope) == (to, Scope::Deletions));
        let at = found.unwrap_or(self.0.len());
        self.0.extend(found.is_none().then(|| Order::new(to, Scope::Deletions, now_ms)));
        self.0[at].until_ms = now_ms + DEFAULT_RETENTION_MS;
        self.0[at].outstanding(group)
    }
}

impl Order {
    fn new(to: DeviceId, scope: Scope, now_ms: u64) -> Self {
        let (until_ms, groups) = (now_ms + DEFAULT_RETENTION_MS, VecDeque::new());
        Self { to, scope, until_ms, attempts: 0, is_reached: false, is_asked_for: false, groups }
    }

    fn outstanding(&mut self, group: GroupId) -> &mut Outstanding {
        let found = self.groups.iter().position(|it| it.group == group);
        let at = found.unwrap_or(self.groups.len());
        let new = || Progress { group, seat: None, outstanding: Outstanding::default() };
        self.groups.extend(found.is_none().then(new));
        &mut self.groups[at].outstanding
    }

    /// The index of the first group that has something to send now.
    fn next(&self, device: &Device) -> Option<usize> {
        self.groups.iter().position(|it| {
            !it.outstanding.is_empty()
                && it.outstanding.has_more_than(&self.packing(device, it.group).undecided)
                && (self.scope != Scope::Everything
                    || !device.group(it.group).is_some_and(|it| awaits_seat(device, it, self.to)))
        })
    }

    fn packing(&self, device: &Device, group: GroupId) -> Packing {
        let has_messages = self.scope == Scope::Everything;
        let undecided = queued_deletions(device.group(group).filter(|_| has_messages));
        Packing { group, has_messages, undecided }
    }

    /// Queues the question, or the end of an answer. Returns whether the device took it.
    fn send_note(&mut self, device: &mut Device, channel: GroupId, now_ms: u64) -> bool {
        let note = match self.scope {
            Scope::Question => Note::WhatIsDeleted { to: self.to },
            _ if self.is_asked_for => Note::Answered { to: self.to },
            _ => return true,
        };
        let is_taken = device.send(channel, note.to_payload(), now_ms).is_ok();
        self.is_asked_for &= !is_taken;
        is_taken
    }

    /// The same for the next parcel of the group at an index.
    fn send_parcel<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        intake: &Intake,
        (channel, at): (GroupId, usize),
        now_ms: u64,
    ) -> Result<bool, S::Error> {
        let (to, &Progress { group, ref outstanding, .. }) = (self.to, &self.groups[at]);
        let (mut parcel, outstanding) = outstanding.next(store, &self.packing(device, group))?;
        let view = device.group(group);
        let seat = view.filter(|it| it.is_staying(to)).and_then(|it| it.seated_in(to));
        if seat.is_none() && !parcel.messages.is_empty() {
            parcel.title = Some(intake.title(device, group));
        }
        let seat = seat.or(Some(u64::MAX));
        let note = |file| Note::Parcel { to, group, file }.to_payload();
        if !parcel.is_empty()
            && device.send_to_sibling((channel, to), &parcel.to_bytes(), note, now_ms).is_err()
        {
            return Ok(false);
        }
        self.groups.remove(at);
        self.groups.push_back(Progress { group, seat, outstanding });
        Ok(true)
    }
}

impl Progress {
    fn whole(group: GroupId) -> Self {
        Self { group, seat: None, outstanding: Outstanding::before(Position::MAX) }
    }
}

/// Whether a group is the user's and goes on, so that a sibling is to have a seat there, and has none yet.
fn awaits_seat(device: &Device, group: GroupView, sibling: DeviceId) -> bool {
    !group.is_staying(sibling)
        && group.status() != Status::Removed
        && group.request().is_none()
        && !(group.is_leaving(device.id()) || group.is_rolled_back() || group.is_set_aside())
        && group.direct_state() != Some(DirectState::Ended)
}
