//! One group, as its log leaves it, and the gate that guards that log.
//!
//! The leader applies each record to its own copy before proposing it, so that a stale message
//! never reaches a disk. Every replica applies it again once committed, with the same checks.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::wire::{
    CommitBody, MessageBody, Policy, Reason, Record, Removal, Sibling, Warrants, record::Body,
};
use hawser_protocol::{AccountId, Denial, DeviceId, Window};
use serde::{Deserialize, Serialize};

use super::checkpoints::Checkpoints;
use crate::entry::Transition;
use crate::history::EpochDigest;
use crate::message_entry::MessageHeader;
use crate::reseats::Reseats;
use crate::table::Table;

/// A device's membership of a group.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Seat {
    /// The record that gave it, and the epoch that this began.
    pub(crate) record: u64,
    pub(crate) epoch: u64,
    /// The number of its next message.
    pub(crate) sequence: u64,
    /// The epoch of its latest message, or its first epoch. No later message may be of an earlier
    /// one, or a newcomer that has read the one could not read the other.
    earliest: u64,
    /// The author of the record that gave it.
    pub(crate) adder: DeviceId,
}

impl Seat {
    pub(crate) fn new(record: u64, epoch: u64, adder: DeviceId) -> Self {
        Self { record, epoch, sequence: 1, earliest: epoch, adder }
    }
}

/// Removals that are in the log, but that no member has committed yet.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Departure {
    pub(crate) devices: Vec<DeviceId>,
    pub(crate) warrants: Warrants,
    /// The times of its first record and its latest.
    pub(crate) since_ms: u64,
    time_ms: u64,
}

/// The fields that every message reads come first, and `repr(C)` keeps them together in the cache.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Group {
    pub(crate) creator: DeviceId,
    pub(crate) next_record: u64,
    seats: Table<DeviceId, Seat>,
    window: Window,
    pub(crate) departure: Departure,
    pub(crate) policy: Policy,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) epoch_digest: EpochDigest,
    reseats: Option<Box<Reseats>>,
    /// For each member whose account was in the group before it: since which epoch, without a break.
    account_epochs: BTreeMap<DeviceId, u64>,
    /// The creator's account, for as long as the group counts against its allowance.
    pub(super) maker: Option<AccountId>,
}

impl Group {
    /// The group that record 0 founds.
    pub(crate) fn found(record: &Record, transition: &Transition) -> Result<Self, Denial> {
        let (Some(Body::Creation(creation)), Some(policy), Some(checkpoint), 0) =
            (&record.body, &transition.policy, &transition.checkpoint, record.number)
        else {
            return Err(Reason::Invalid.because("a group's first record must create it"));
        };
        let seat = Seat::new(0, creation.epoch, creation.creator);
        let mut checkpoints = Checkpoints::default();
        checkpoints.add(creation.epoch, checkpoint.len(), record.time_ms);
        Ok(Self {
            creator: creation.creator,
            next_record: 1,
            policy: policy.clone(),
            departure: Departure::default(),
            checkpoints,
            epoch_digest: epoch_digest(record, transition),
            window: Window::new(creation.epoch),
            reseats: None,
            account_epochs: BTreeMap::new(),
            maker: transition.maker,
            seats: transition.founders.iter().map(|device| (*device, seat)).collect(),
        })
    }

    /// Takes the next record, or refuses it and changes nothing.
    pub(crate) fn apply(
        &mut self,
        record: &Record,
        transition: Option<&Transition>,
    ) -> Result<(), Denial> {
        self.check_number(record.number)?;
        match (&record.body, transition) {
            (&Some(Body::Message(MessageBody { sender, sequence, epoch, .. })), None) => {
                let header = MessageHeader { sender, sequence, epoch, time_ms: record.time_ms };
                return self.apply_message(record.number, header);
            }
            (Some(Body::Commit(commit)), Some(transition)) => {
                self.take_commit(record, commit, transition)?;
            }
            (Some(Body::Departure(warrants)), None) => {
                self.take_departure(warrants, record.time_ms)
            }
            _ => return Err(Reason::Invalid.because("not a record that can continue a log")),
        }
        self.next_record += 1;
        Ok(())
    }

    /// The gate: takes a message as the record with this number, or refuses it and changes nothing.
    pub(crate) fn apply_message(
        &mut self,
        number: u64,
        message: MessageHeader,
    ) -> Result<(), Denial> {
        self.check_number(number)?;
        let seat = self.seats.get_mut(&message.sender).ok_or_else(stranger)?;
        if !self.departure.devices.is_empty() {
            return Err(Reason::Halted.because("a departure must be committed first"));
        }
        if message.epoch < seat.earliest || !self.window.admits(message.epoch, message.time_ms) {
            return Err(wrong_epoch(self.window.epoch()));
        }
        if message.sequence != seat.sequence {
            return Err(Reason::OutOfOrder.because(format!("message {} is next", seat.sequence)));
        }
        seat.sequence += 1;
        seat.earliest = message.epoch;
        self.next_record += 1;
        Ok(())
    }

    fn check_number(&self, number: u64) -> Result<(), Denial> {
        if number != self.next_record {
            return Err(Reason::Invalid.because(format!("the next record is {}", self.next_record)));
        }
        Ok(())
    }

    fn take_commit(
        &mut self,
        record: &Record,
        commit: &CommitBody,
        transition: &Transition,
    ) -> Result<(), Denial> {
        self.check_epoch(commit.epoch.wrapping_sub(1))?;
        self.seat(commit.committer)?;
        self.epoch_digest = epoch_digest(record, transition);
        self.window.advance(record.time_ms, transition.closes_window);
        for device in &commit.removed {
            self.seats.remove(device);
            self.account_epochs.remove(device);
        }
        for (device, sibling) in &transition.joins_sibling {
            let since = self.account_epochs.get(sibling).copied();
            let since = since.or_else(|| Some(self.find_seat(*sibling)?.epoch));
            self.account_epochs.extend(since.map(|since| (*device, since)));
        }
        self.prune_departure();
        let seat = Seat::new(record.number, commit.epoch, commit.committer);
        self.seats.extend(commit.added.iter().map(|device| (*device, seat)));
        // Removals leave tombstones, which make a table double although it holds no more.
        self.seats.shrink_to_fit();
        if let Some(policy) = &transition.policy {
            self.policy = policy.clone();
        }
        if let Some(reseats) = &transition.reseats {
            self.reseats = Some(Box::new(reseats.clone()));
        }
        if let Some(checkpoint) = &transition.checkpoint {
            self.checkpoints.add(commit.epoch, checkpoint.len(), record.time_ms);
        } else {
            let cited: usize = commit.proposals.iter().map(|proposal| proposal.len()).sum();
            self.checkpoints.pass(commit.commit.len() + cited, record.time_ms);
        }
        Ok(())
    }

    /// Keeps only the warrants that add something, so that logging one again changes nothing.
    fn take_departure(&mut self, warrants: &Warrants, time_ms: u64) {
        let mut named = BTreeSet::new();
        for removal in &warrants.removals {
            let is_new = |device| !self.is_departing(device) && !named.contains(&device);
            if self.targets(removal).any(is_new) {
                named.extend(self.targets(removal));
                self.departure.warrants.removals.push(removal.clone());
            }
        }
        let mut revoked = BTreeSet::new();
        for revocation in &warrants.revocations {
            let device = revocation.device;
            if self.seat(device).is_ok() && !self.has_revocation(device) && revoked.insert(device) {
                self.departure.warrants.revocations.push(revocation.clone());
            }
        }
        let departure = &mut self.departure;
        if departure.devices.is_empty() {
            departure.since_ms = time_ms;
        }
        departure.time_ms = time_ms;
        departure.devices.extend(named.into_iter().chain(revoked));
        // A stable sort merges the sorted runs in linear time.
        departure.devices.sort();
        departure.devices.dedup();
    }

    /// Whether the departure holds a revocation of this device.
    pub(crate) fn has_revocation(&self, device: DeviceId) -> bool {
        self.is_departing(device)
            && self.departure.warrants.revocations.iter().any(|it| it.device == device)
    }

    /// Whether the group's own log shows that this member has ended, or takes nothing more.
    pub(crate) fn has_expelled(&self, device: DeviceId) -> bool {
        self.has_revocation(device) || self.is_over()
    }

    /// Forgets the part of the departure that a commit has carried out.
    fn prune_departure(&mut self) {
        let mut departure = std::mem::take(&mut self.departure);
        let Warrants { removals, revocations } = &mut departure.warrants;
        removals.retain(|removal| self.targets(removal).next().is_some());
        revocations.retain(|it| self.seat(it.device).is_ok());
        departure.devices.retain(|device| self.seats.get(device).is_some());
        if !departure.devices.is_empty() {
            self.departure = departure;
        }
    }

    /// Whether a departure is outstanding, so that the gate takes no message.
    pub(crate) fn is_halted(&self) -> bool {
        !self.departure.devices.is_empty()
    }

    pub(crate) fn member_count(&self) -> usize {
        self.seats.len()
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.window.epoch()
    }

    pub(crate) fn reseats(&self) -> Reseats {
        self.reseats.as_deref().cloned().unwrap_or_default()
    }

    pub(crate) fn suspend(&mut self, until: &[(DeviceId, u64)], time_ms: u64) {
        self.reseats.get_or_insert_default().suspend(until, time_ms);
    }

    pub(crate) fn check_epoch(&self, epoch: u64) -> Result<(), Denial> {
        if epoch == self.epoch() { Ok(()) } else { Err(wrong_epoch(self.epoch())) }
    }

    pub(crate) fn seat(&self, device: DeviceId) -> Result<Seat, Denial> {
        self.find_seat(device).ok_or_else(stranger)
    }

    #[inline]
    pub(crate) fn find_seat(&self, device: DeviceId) -> Option<Seat> {
        self.seats.get(&device).copied()
    }

    #[inline]
    pub(super) fn prefetch_seat(&self, device: DeviceId) {
        self.seats.prefetch(&device, |seat| *seat);
    }

    /// Whether every member is departing, so that nobody is left to commit that.
    pub(crate) fn is_over(&self) -> bool {
        self.departure.devices.len() == self.seats.len()
    }

    pub(crate) fn is_departing(&self, device: DeviceId) -> bool {
        self.departure.devices.binary_search(&device).is_ok()
    }

    /// Those of a removal's targets that still hold the seat that its asker meant, and their siblings.
    pub(crate) fn targets<'a>(&'a self, removal: &'a Removal) -> impl Iterator<Item = DeviceId> {
        let meant = |device: &DeviceId| {
            self.seats.get(device).is_some_and(|seat| seat.epoch <= removal.epoch)
        };
        let goes_too = move |it: &&Sibling| self.has_joined_siblings(it.device, removal.epoch);
        let siblings = removal.siblings.iter().filter(goes_too).map(|it| it.device);
        removal.targets.iter().copied().filter(meant).chain(siblings)
    }

    /// Whether this is a member whose account has been in the group ever since this epoch, by way of
    /// other devices.
    fn has_joined_siblings(&self, device: DeviceId, epoch: u64) -> bool {
        self.account_epochs.get(&device).is_some_and(|since| *since <= epoch)
    }

    /// Those of them that were added after that epoch, in order.
    pub(crate) fn siblings_added_after(&self, epoch: u64) -> impl Iterator<Item = DeviceId> {
        self.account_epochs.keys().copied().filter(move |device| {
            self.has_joined_siblings(*device, epoch)
                && self.find_seat(*device).is_some_and(|seat| seat.epoch > epoch)
        })
    }

    /// Every member, in no order.
    pub(crate) fn members(&self) -> impl ExactSizeIterator<Item = DeviceId> {
        self.seats.keys().copied().inspect(|_| crate::steps::count(1))
    }

    /// Whether all that is left of it is its id, which must not be used again.
    pub(crate) fn is_disbanded(&self) -> bool {
        self.seats.is_empty()
    }

    fn ended_before(&self, time_ms: u64) -> bool {
        self.is_over() && !self.is_disbanded() && self.departure.time_ms < time_ms
    }

    pub(crate) fn has_expired_parts(&self, before_ms: u64) -> bool {
        self.ended_before(before_ms) || self.checkpoints.expired(before_ms) > 0
    }

    /// Forgets the checkpoints that only serve epochs before this time. A group that was over by
    /// then is disbanded, and its seats are returned in order of device.
    pub(crate) fn expire(&mut self, before_ms: u64) -> Vec<(DeviceId, Seat)> {
        if self.ended_before(before_ms) {
            return self.disband();
        }
        self.checkpoints.expire(before_ms);
        Vec::new()
    }

    /// Gives up the tree and the seats of a group that is over.
    pub(crate) fn disband(&mut self) -> Vec<(DeviceId, Seat)> {
        let mut seats = Vec::from_iter(std::mem::take(&mut self.seats).into_entries());
        seats.sort_unstable_by_key(|(device, _)| *device);
        self.account_epochs.clear();
        (self.departure, self.policy, self.checkpoints, self.reseats) = Default::default();
        seats
    }
}

fn epoch_digest(record: &Record, transition: &Transition) -> EpochDigest {
    EpochDigest {
        record: record.number,
        time_ms: record.time_ms,
        state_hash: transition.state_hash,
    }
}

pub(crate) fn stranger() -> Denial {
    Reason::NotAMember.because("this device has no seat in that group")
}

fn wrong_epoch(current: u64) -> Denial {
    Reason::WrongEpoch.because(format!("the group is at epoch {current}"))
}
