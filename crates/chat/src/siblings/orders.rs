//! All that a device is to send its siblings, one [order](super::order) for each sibling and scope.
//!
//! An order stands for a while, and passes on whatever this device learns that the sibling cannot read
//! for itself.

use hawser_device::{Device, Failure, MessageId};
use hawser_protocol::limits::DEFAULT_RETENTION_MS;
use hawser_protocol::traits::{Aspect, Target};
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::Turn;
use super::channel::{self, Channels};
use super::marks::Marks;
use super::order::{NO_SEAT, Order, Progress, Scope};
use super::unread::Survey;
use crate::conversation::amended_record;
use crate::earlier::{Intake, Outcome, Outstanding, Store};
use crate::timeline::{Cause, Entry, Kind};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Orders(pub(super) Vec<Order>);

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
        let mut order = Order::new(to, scope, now_ms);
        order.must_close = scope == Scope::Deletions;
        order.groups = groups.into_iter().map(Progress::new).collect();
        order.begin();
        self.0.push(order);
    }

    /// A message in a channel has been saved, or has failed. Returns whether any order has changed.
    pub(super) fn handle_ending(
        &mut self,
        message: (GroupId, MessageId),
        failure: Option<&Failure>,
        now_ms: u64,
    ) -> bool {
        self.0.iter_mut().fold(false, |any, it| it.handle_ending(message, failure, now_ms) | any)
    }

    /// The relays will not make a channel.
    pub(super) fn handle_no_channel(&mut self, device: &Device, why: &str, now_ms: u64) {
        let unreached = self.0.iter_mut().filter(|it| channel::with(device, it.to).is_none());
        unreached.for_each(|it| it.handle_refusal(why, now_ms));
    }

    pub(super) fn handle_receipt(&mut self, from: DeviceId, number: u64) {
        let theirs = self.0.iter_mut().filter(|it| (it.to, it.scope) == (from, Scope::Everything));
        theirs.for_each(|it| it.handle_receipt(number));
    }

    /// More of a group has turned out to be unread, by the word of a sibling. The others are to hear of it.
    pub(super) fn survey_again(&mut self, group: GroupId, from: DeviceId) {
        for order in self.0.iter_mut().filter(|it| it.scope == Scope::Everything && it.to != from) {
            order.progress(group).survey = Some(Survey::default());
        }
    }

    /// The orders for history whose siblings are still there.
    pub(super) fn of_history(&self, device: &Device) -> impl Iterator<Item = &Order> {
        let siblings = if self.0.is_empty() { Vec::new() } else { device.siblings() };
        self.0.iter().filter(move |it| it.scope == Scope::Everything && siblings.contains(&it.to))
    }

    /// Why revoking this device would cost a sibling its history, if waiting here would not change that.
    pub(super) fn obstacle(&self, device: &Device) -> Option<String> {
        self.of_history(device).find_map(|it| match &it.refusal {
            Some(why) if it.is_owing() => Some(format!(
                "the relays have refused the earlier messages for your device {}: {why}. Try again \
                 later, or make a backup and revoke this one from that one",
                it.to
            )),
            _ if it.awaits_receipt() => Some(format!(
                "your device {} has yet to say that it has the earlier messages from this one, and \
                 would drop them. Run it until it has, and then try again or revoke this one from there",
                it.to
            )),
            _ => None,
        })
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
        if let Kind::Epoch { cause: Cause::Added { .. }, .. } = entry.kind {
            return self.take_in(device, entry);
        }
        let Kind::Message(message) = &entry.kind else { return false };
        let mut is_changed = false;
        for order in self.0.iter_mut().filter(|it| it.scope == Scope::Everything) {
            for it in order.groups.iter_mut().filter(|it| it.group == entry.group) {
                if it.seat == Some(NO_SEAT) {
                    it.seat =
                        device.group(it.group).and_then(|it| it.seated_in(order.to)).or(it.seat);
                }
                if message.epoch < it.seat {
                    it.outstanding.add_records(amended_record(entry).or(message.record));
                    if amended_record(entry).is_none() {
                        it.survey.get_or_insert_default();
                    }
                    is_changed = true;
                }
            }
        }
        if device.device_list().devices().len() > 1
            && let Some(Target { record, aspect: Aspect::Whole }) = Target::of(&message.payload)
            && let Some(group) = device.group(entry.group)
        {
            let can_read = |to: &DeviceId| {
                let seat = group.seated_in(*to).filter(|_| group.is_staying(*to));
                seat.is_some() && seat <= message.epoch
            };
            // A stranger must not be able to make it send, so in a request only those who have asked are told.
            let has_asked =
                |to| self.0.iter().any(|it| (it.to, it.scope) == (to, Scope::Deletions));
            let mut unaware = channel::linked(device);
            unaware.retain(|it| !can_read(it) && (group.request().is_none() || has_asked(*it)));
            for to in unaware {
                self.deletions(to, entry.group, now_ms).add_records([record]);
                is_changed = true;
            }
        }
        is_changed
    }

    /// The device has entered a group, perhaps by a seat that is older than a sibling's. Returns whether
    /// any order stands, and so is to pass on what the sibling cannot read there.
    fn take_in(&mut self, device: &Device, &Entry { group, time_ms, .. }: &Entry) -> bool {
        let mut is_changed = false;
        for order in self.0.iter_mut().filter(|it| it.scope == Scope::Everything) {
            let seat = device.group(group).and_then(|it| it.seated_in(order.to));
            // Otherwise the sibling has been left out, or has left.
            let is_owed = seat.is_some()
                || device.device_list().device(order.to).is_some_and(|it| time_ms < it.enrolled_ms)
                || device.shared_with(order.to).is_none_or(|it| it.iter().any(|it| it.0 == group));
            let progress = order.progress(group);
            if is_owed && progress.seat == Some(0) {
                (progress.seat, is_changed) = (seat.or(Some(NO_SEAT)), true);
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
            for order in self.0.iter_mut().filter(is_meant) {
                // This may be much, so a sibling that has been paid is told that more is owed.
                order.is_opened &= order.must_close;
                order.must_close = true;
                let outstanding = &mut order.progress(group).outstanding;
                outstanding.add_positions(outcome.positions.clone());
                outstanding.add_records(outcome.amended.iter().copied());
                is_changed = true;
            }
        }
        is_changed
    }

    /// Whether any can go on now.
    pub(super) fn has_work(&self, device: &Device) -> bool {
        self.0.iter().any(|it| it.has_work(device))
    }

    pub(super) fn advance<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        (intake, marks, channels): (&Intake, &Marks, &mut Channels),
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
        for order in self.0.extract_if(.., is_over) {
            let is_unpaid = order.scope == Scope::Everything && order.is_owing();
            turn.losses += usize::from(is_unpaid && siblings.contains(&order.to));
            turn.is_changed = true;
        }
        for order in self.0.iter_mut().filter(|it| siblings.contains(&it.to)) {
            order.advance(device, store, (intake, marks, channels), turn)?;
        }
        Ok(())
    }

    /// The deletions in a group that a sibling is to be told of.
    fn deletions(&mut self, to: DeviceId, group: GroupId, now_ms: u64) -> &mut Outstanding {
        let found = self.0.iter().position(|it| (it.to, it.scope) == (to, Scope::Deletions));
        let at = found.unwrap_or(self.0.len());
        self.0.extend(found.is_none().then(|| Order::new(to, Scope::Deletions, now_ms)));
        self.0[at].until_ms = now_ms + DEFAULT_RETENTION_MS;
        &mut self.0[at].progress(group).outstanding
    }
}
