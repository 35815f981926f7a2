//! The history that siblings have said that they will send, until it is all here.
//!
//! A sibling says that it owes some before the first parcel, and that it has paid once the log has the
//! last. If it is revoked in between, or its order expires, that is a loss.
//! One that runs release `598afa08` says neither.

use std::collections::{BTreeMap, BTreeSet};

use hawser_device::Device;
use hawser_protocol::limits::{DEFAULT_RETENTION_MS, HELLO_GROUPS};
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::Turn;
use super::channel::{self, Note};
use super::inbox::Inbox;
use super::marks::Marks;
use super::orders::Orders;
use super::unread::Unread;
use crate::earlier::{Intake, Store};

/// What waits to be handed over is forgotten beyond so many groups.
const UNREAD_GROUPS: usize = 2 * HELLO_GROUPS;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Claims(BTreeMap<DeviceId, Claim>);

#[derive(Default, Serialize, Deserialize)]
struct Claim {
    stage: Stage,
    /// By when the sibling's order has expired, of which it says nothing.
    until_ms: u64,
    /// The groups of which something is missing, and whether that may be so of any.
    partial: BTreeSet<GroupId>,
    has_gap: bool,
    /// What is unread in each group, until its parcels are in the store.
    unread: BTreeMap<GroupId, Unread>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Stage {
    Owed,
    /// The sibling has said so with this number, and has had no receipt.
    Paid(u64),
    #[default]
    Settled,
}

impl Claims {
    pub(super) fn handle_owing(&mut self, from: DeviceId, is_all: bool, now_ms: u64) {
        let claim = self.0.entry(from).or_insert(Claim { has_gap: true, ..Claim::default() });
        if is_all {
            *claim = Claim::default();
        }
        (claim.stage, claim.until_ms) = (Stage::Owed, now_ms + DEFAULT_RETENTION_MS);
    }

    pub(super) fn handle_paid(&mut self, from: DeviceId, number: u64) {
        self.handle_owing(from, false, 0);
        self.0.entry(from).and_modify(|it| it.stage = Stage::Paid(number));
    }

    pub(super) fn handle_unread(&mut self, from: DeviceId, group: GroupId, unread: Unread) {
        if let Some(claim) = self.0.get_mut(&from).filter(|it| it.unread.len() < UNREAD_GROUPS) {
            claim.unread.insert(group, unread);
        }
    }

    /// Something that a sibling has sent of a group is not in the store.
    pub(super) fn note_partial(&mut self, from: DeviceId, group: GroupId) {
        if let Some(claim) = self.0.get_mut(&from) {
            claim.has_gap |= claim.partial.len() >= UNREAD_GROUPS;
            claim.partial.extend((!claim.has_gap).then_some(group));
        }
    }

    /// The device has missed part of a channel, which is a loss already. It may have said that all was paid.
    pub(super) fn note_gap(&mut self) {
        for claim in self.0.values_mut() {
            claim.has_gap = true;
            if claim.stage == Stage::Owed {
                claim.stage = Stage::Settled;
            }
        }
    }

    /// The siblings that have more to send.
    pub(super) fn debtors(&self) -> impl Iterator<Item = DeviceId> {
        self.0.iter().filter(|(_, it)| it.stage == Stage::Owed).map(|(from, _)| *from)
    }

    pub(super) fn advance<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        (inbox, intake): (&Inbox, &Intake),
        (marks, orders): (&mut Marks, &mut Orders),
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        for from in Vec::from_iter(self.0.keys().copied()) {
            let claim = self.0.get_mut(&from).expect("it has just been listed");
            let awaited = inbox.groups_from(from);
            let is_due =
                |it: &GroupId| !awaited.contains(it) && !Inbox::awaits_reading(device, *it);
            for group in Vec::from_iter(claim.unread.keys().copied().filter(is_due)) {
                let is_whole = !claim.has_gap
                    && !claim.partial.contains(&group)
                    && intake.has_read_nothing_before(group, claim.unread[&group].seat);
                if marks.take_over(store, group, &claim.unread[&group], is_whole)? {
                    orders.survey_again(group, from);
                }
                claim.unread.remove(&group);
                turn.note_step();
            }
            if !awaited.is_empty() || !claim.unread.is_empty() {
                continue;
            }
            let has_ended = device.device_list().device(from).is_some()
                && device.device_list().valid_devices().all(|it| it.id != from);
            // Its last word may be among what the device has yet to read.
            let has_heard_all = || device.serving_relay().is_some() && !channel::is_behind(device);
            if claim.stage == Stage::Owed && claim.until_ms < turn.now_ms && has_heard_all() {
                (claim.stage, claim.has_gap) = (Stage::Settled, true);
                turn.losses += 1;
                turn.note_step();
            } else if has_ended && has_heard_all() {
                turn.losses += usize::from(claim.stage == Stage::Owed);
                self.0.remove(&from);
                turn.note_step();
            } else if let Stage::Paid(number) = claim.stage
                && !has_ended
                && let Some(channel) = channel::with(device, from).map(|it| it.id())
                && device
                    .send(channel, Note::Receipt { to: from, number }.to_payload(), turn.now_ms)
                    .is_ok()
            {
                claim.stage = Stage::Settled;
                turn.note_step();
            }
        }
        Ok(())
    }
}
