//! One group, as its log leaves it, and the gate that guards that log.
//!
//! The leader applies each record to its own copy before proposing it, so that a stale message
//! never reaches a disk. Every replica applies it again once committed, with the same checks.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::wire::{
    CommitBody, MessageBody, Policy, Reason, Record, Removal, Revocation, Warrants, record::Body,
};
use hawser_protocol::{AccountId, Denial, DeviceId, Window};
use serde::{Deserialize, Serialize};

use super::checkpoints::{Checkpoints, MarkKind};
use crate::entry::Transition;
use crate::history::{EpochDigest, Welcomes};
use crate::message_entry::MessageHeader;
use crate::places::Places;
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
    /// The member that asked for it, or else the author of the record that gave it.
    pub(crate) adder: DeviceId,
}

impl Seat {
    pub(crate) fn new(record: u64, epoch: u64, adder: DeviceId) -> Self {
        Self { record, epoch, sequence: 1, earliest: epoch, adder }
    }

    /// The epoch after that of its latest message, or 0 if it has sent none.
    pub(crate) fn silent_from(&self) -> u64 {
        if self.sequence > 1 { self.earliest + 1 } else { 0 }
    }
}

/// Removals that are in the log, but that no member has committed yet.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Departure {
    pub(crate) devices: Vec<DeviceId>,
    /// The accounts whose vacant places are to end, in order. No message waits for that.
    pub(crate) accounts: Box<[AccountId]>,
    pub(crate) warrants: Warrants,
    /// The times of its first record and its latest.
    pub(crate) since_ms: u64,
    pub(super) time_ms: u64,
}

/// The fields that every message reads come first, and `repr(C)` keeps them together in the cache.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Group {
    pub(crate) creator: DeviceId,
    pub(crate) next_record: u64,
    pub(super) seats: Table<DeviceId, Seat>,
    pub(super) window: Window,
    pub(crate) departure: Departure,
    pub(crate) policy: Policy,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) epoch_digest: EpochDigest,
    pub(super) reseats: Option<Box<Reseats>>,
    pub(crate) places: Places,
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
        // Key history takes the first tree unless it is of epoch 0, which no Welcome leads to.
        let kind = if creation.epoch > 0 { MarkKind::Lasting } else { MarkKind::Passing };
        checkpoints.add(kind, creation.epoch, checkpoint.len(), record.time_ms);
        Ok(Self {
            creator: creation.creator,
            next_record: 1,
            policy: policy.clone(),
            departure: Departure::default(),
            checkpoints,
            epoch_digest: epoch_digest(record, transition),
            window: Window::new(creation.epoch),
            reseats: None,
            places: Places::default(),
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
            (Some(Body::GapNote(_)), None) => {}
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
        }
        self.places.apply(&transition.places);
        self.prune_departure();
        let seat = Seat::new(record.number, commit.epoch, commit.committer);
        let welcomes = transition.welcomes.as_ref().and_then(|it| Welcomes::decode(it).ok());
        let askers = BTreeMap::from_iter(welcomes.into_iter().flat_map(|it| it.adders));
        let adder = |device| askers.get(device).copied().unwrap_or(commit.committer);
        self.seats.extend(commit.added.iter().map(|it| (*it, Seat { adder: adder(it), ..seat })));
        // Removals leave tombstones, which make a table double although it holds no more.
        self.seats.shrink_to_fit();
        if let Some(policy) = &transition.policy {
            self.policy = policy.clone();
        }
        if let Some(reseats) = &transition.reseats {
            self.reseats = Some(Box::new(reseats.clone()));
        }
        if let Some(checkpoint) = &transition.checkpoint {
            self.checkpoints.add(MarkKind::Lasting, commit.epoch, checkpoint.len(), record.time_ms);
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
            if self.targets(removal).any(is_new) || self.may_end_more_places(removal) {
                named.extend(self.targets(removal));
                self.departure.warrants.removals.push(removal.clone());
            }
        }
        let mut revoked = BTreeSet::new();
        for revocation in &warrants.revocations {
            let device = revocation.device;
            let is_new =
                self.seat(device).is_ok() && !self.has_revocation(device) && revoked.insert(device);
            if is_new || self.closed_vacancy(revocation).is_some_and(|it| !self.has_closure(it)) {
                self.departure.warrants.revocations.push(revocation.clone());
            }
        }
        self.departure.accounts =
            self.all_vacancies_in(&self.departure.warrants).into_iter().collect();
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

    /// Whether a removal whose targets are all departing still matters. A device that is only revoked
    /// leaves its owner on the roll.
    fn may_end_more_places(&self, removal: &Removal) -> bool {
        let is_about_place = |it| !removal.accounts.is_empty() || self.has_revocation(it);
        (self.targets(removal).any(is_about_place) || self.vacancies_in(removal).next().is_some())
            && !self.departure.warrants.removals.contains(removal)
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
        // No member can check a Removal once its asker has gone, and a vacant place halts nothing.
        let is_void =
            |it: &Removal| self.find_seat(it.asker).is_none() && self.targets(it).next().is_none();
        removals.retain(|removal| self.is_unfulfilled(removal) && !is_void(removal));
        revocations.retain(|it| self.seat(it.device).is_ok() || self.closed_vacancy(it).is_some());
        departure.accounts = self.all_vacancies_in(&departure.warrants).into_iter().collect();
        departure.devices.retain(|device| self.seats.get(device).is_some());
        if !(departure.devices.is_empty() && departure.accounts.is_empty()) {
            self.departure = departure;
        }
    }

    /// Whether the log holds a departure that no member has committed.
    pub(crate) fn has_departure(&self) -> bool {
        self.is_halted() || !self.departure.accounts.is_empty()
    }

    /// Whether any device is departing, so that the gate takes no message.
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
        let is_later =
            |it: &DeviceId| self.seats.get(it).is_some_and(|it| it.epoch > removal.epoch);
        let siblings = removal.siblings.iter().map(|it| it.device).filter(is_later);
        removal.targets.iter().copied().filter(meant).chain(siblings)
    }

    /// Those of them whose owners can keep no vacant place. A sibling of release 0.1.0 is not among them.
    pub(crate) fn dismissals<'a>(&'a self, removal: &'a Removal) -> impl Iterator<Item = DeviceId> {
        let is_signed =
            |it: &DeviceId| self.seats.get(it).is_some_and(|it| it.epoch <= removal.epoch);
        // An id ends as its account's does, and removing another device of one's own ends no place.
        let is_askers_other =
            |it: &DeviceId| *it != removal.asker && it.partition() == removal.asker.partition();
        self.targets(removal).filter(move |it| {
            !is_askers_other(it) && (!removal.accounts.is_empty() || is_signed(it))
        })
    }

    /// Those of a removal's accounts that still have the place that its asker meant, but no device.
    pub(crate) fn vacancies_in<'a>(
        &'a self,
        removal: &'a Removal,
    ) -> impl Iterator<Item = AccountId> {
        removal.accounts.iter().copied().filter(|account| {
            self.places.as_of(*account, removal.epoch).is_some_and(|it| it.devices.is_empty())
        })
    }

    /// The vacant places that these warrants end.
    pub(crate) fn all_vacancies_in(&self, warrants: &Warrants) -> BTreeSet<AccountId> {
        let asked = warrants.removals.iter().flat_map(|removal| self.vacancies_in(removal));
        asked.chain(warrants.revocations.iter().filter_map(|it| self.closed_vacancy(it))).collect()
    }

    fn closed_vacancy(&self, revocation: &Revocation) -> Option<AccountId> {
        revocation.closed_account().filter(|account| self.places.is_vacant(*account))
    }

    /// Whether a removal has any seat or place left to end.
    pub(crate) fn is_unfulfilled(&self, removal: &Removal) -> bool {
        self.targets(removal).next().is_some() || self.vacancies_in(removal).next().is_some()
    }

    /// Whether the departure shows that this account, whose place is vacant, has been closed.
    pub(crate) fn has_closure(&self, account: AccountId) -> bool {
        let mut revocations = self.departure.warrants.revocations.iter();
        self.is_striking(account) && revocations.any(|it| it.closed_account() == Some(account))
    }

    /// Whether the departure ends this account's vacant place.
    pub(crate) fn is_striking(&self, account: AccountId) -> bool {
        self.departure.accounts.binary_search(&account).is_ok()
    }

    /// Every member, in no order.
    pub(crate) fn members(&self) -> impl ExactSizeIterator<Item = DeviceId> {
        self.seats.keys().copied().inspect(|_| crate::steps::count(1))
    }

    /// Whether all that is left of it is its id, which must not be used again.
    pub(crate) fn is_disbanded(&self) -> bool {
        self.seats.is_empty()
    }

    pub(super) fn ended_before(&self, time_ms: u64) -> bool {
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
        self.places = Places::default();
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
