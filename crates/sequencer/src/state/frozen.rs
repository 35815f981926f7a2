//! What is known of a group whose log was lost, from a backup and from its members.
//!
//! No one device knows every removal, but each removal is known to the device that asked for it. So a
//! restart waits for every *witness*: a device that had the right to remove others.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::limits::{GROUP_MEMBERS, ROLL_ENTRIES};
use hawser_protocol::restart::Fact;
use hawser_protocol::wire::LastKnown;
use hawser_protocol::wire::last_known::Roll;
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

/// The most facts in a report.
pub(crate) const FACTS: usize = 2 * ROLL_ENTRIES;
/// The most witnesses of a group, and the most facts that are going.
pub(crate) const NAMED: usize = 2 * GROUP_MEMBERS;
/// How many items a witness counts as.
const WITNESS_ITEMS: usize = 3;
/// What a group counts for besides its contents.
pub(super) const GROUP_ITEMS: usize = 64;

/// A report's size in *items*. One is a fact, and takes about 16 bytes to keep.
pub(crate) fn items(known: &LastKnown) -> usize {
    let witnesses = |it: &Roll| (it.admins.len() + it.removers.len()) / size_of::<DeviceId>();
    let roll = known.roll.as_ref().map_or(0, |it| it.facts.len() + WITNESS_ITEMS * witnesses(it));
    roll + known.going.len()
}

/// Whether a report has the roll of a device that has a tree.
pub(crate) fn has_facts(known: &LastKnown) -> bool {
    known.roll.as_ref().is_some_and(|it| !it.facts.is_empty())
}

/// Whether, by its own report, a device is a member. One that has no roll may be.
pub(crate) fn claims_seat(device: DeviceId, known: &LastKnown) -> bool {
    let seat = Fact::Seat(device).code();
    !known.going.contains(&seat) && known.roll.as_ref().is_none_or(|it| it.facts.contains(&seat))
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct FrozenGroup {
    /// The backup's epoch, or zero if the group is younger.
    saved_epoch: u64,
    /// One more than the latest epoch of any roll.
    next_epoch: u64,
    /// The facts of that roll, in order, each with one more than the latest epoch of a roll that lacks it.
    facts: Vec<(u64, u64)>,
    /// A witness without a tree had read up to this epoch, so somebody must show a roll as late.
    wanted_epoch: u64,
    pub(crate) going: BTreeSet<u64>,
    witnesses: BTreeMap<DeviceId, Witness>,
    /// The last device to ask for a restart.
    pub(crate) asker: Option<DeviceId>,
    /// The device that is to make the new group, and that group's id.
    pub(crate) successor: Option<(DeviceId, GroupId)>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Witness {
    /// The latest epoch in which it is said to have been one.
    until: u64,
    /// The first epoch in which the backup, or an admin, has shown it as an admin's.
    admin_since: Option<u64>,
    has_answered: bool,
}

impl FrozenGroup {
    /// The group as a backup has it.
    pub(crate) fn saved(known: &LastKnown) -> Self {
        let successor = known.successor.map(|it| (DeviceId::default(), it));
        let mut group = Self { saved_epoch: known.epoch, successor, ..Self::default() };
        known.roll.iter().for_each(|roll| group.merge(known.epoch, roll, true, true));
        group.going.extend(&known.going);
        group
    }

    /// The same for the next backup.
    pub(crate) fn save(&self, group: GroupId, successor: Option<GroupId>) -> LastKnown {
        let epoch = self.next_epoch.saturating_sub(1);
        let ids = |are_admins| {
            let all = self.witnesses.iter().filter(|(_, it)| it.until >= self.saved_epoch);
            let chosen = all.filter(|(_, it)| it.admin_since.is_some() == are_admins);
            chosen.flat_map(|(device, _)| device.to_bytes()).collect()
        };
        let roll = Roll { facts: self.standing(epoch), admins: ids(true), removers: ids(false) };
        let going = self.going.iter().copied().collect();
        LastKnown { group, epoch, roll: Some(roll.into()), going, successor, ..<_>::default() }
    }

    /// The latest epoch that it is known to have had.
    pub(crate) fn epoch(&self) -> u64 {
        self.next_epoch.saturating_sub(1).max(self.wanted_epoch)
    }

    /// Its size, in the units of [`items`].
    pub(crate) fn items(&self) -> usize {
        GROUP_ITEMS + self.facts.len() + self.going.len() + WITNESS_ITEMS * self.witnesses.len()
    }

    /// The most of those that applying this report visits.
    pub(crate) fn items_passed_by(&self, known: &LastKnown) -> usize {
        if has_facts(known) || known.successor.is_some() { self.items() } else { 0 }
    }

    /// Whether taking this report could add to them.
    pub(crate) fn may_grow_by(&self, device: DeviceId, known: &LastKnown) -> bool {
        let has_more = |roll: &Roll| {
            (known.epoch >= self.next_epoch && roll.facts.len() > self.facts.len())
                || roll.witnesses().any(|(it, _)| !self.witnesses.contains_key(&it))
        };
        known.roll.as_deref().is_some_and(has_more)
            || !self.news_in(device, &known.going).is_empty()
    }

    /// Whether nothing is known of it after its first epoch, in which this device had a seat.
    pub(crate) fn was_only_founded_by(&self, device: DeviceId) -> bool {
        self.next_epoch <= 1 && self.wanted_epoch == 0 && self.stands(Fact::Seat(device), 0)
    }

    /// Whether this device's word counts. Only a witness's can make another a witness.
    pub(crate) fn hears(&self, device: DeviceId) -> bool {
        self.witnesses.contains_key(&device) || self.stands(Fact::Seat(device), u64::MAX)
    }

    /// Whether the roll that this device has at this epoch could add anything.
    pub(crate) fn wants_roll(&self, device: DeviceId, epoch: u64) -> bool {
        match self.witnesses.get(&device) {
            Some(witness) => !witness.has_answered,
            None => self.hears(device) && epoch >= self.next_epoch,
        }
    }

    /// Those of a device's `going` that are news, and that it may say.
    pub(crate) fn news_in(&self, device: DeviceId, going: &[u64]) -> Vec<u64> {
        let may_say = |it: u64| match self.witnesses.contains_key(&device) {
            true => true,
            false => it == Fact::Seat(device).code() && self.hears(device),
        };
        let news = going.iter().copied().filter(|it| may_say(*it) && !self.going.contains(it));
        news.take(NAMED.saturating_sub(self.going.len())).collect()
    }

    /// Takes a device's report. The first roll of a group that no backup has is taken on trust.
    /// Says whether it was something that a restart may have been waiting for.
    pub(crate) fn take(&mut self, device: DeviceId, known: &LastKnown) -> bool {
        let waits = |it: &Self| (it.is_awaiting(device), it.lacks_latest_roll());
        let (is_first, waited) = (self.next_epoch == 0, waits(self));
        if let Some(roll) = &known.roll
            && (is_first || self.wants_roll(device, known.epoch))
        {
            let witness = self.witnesses.get(&device).copied();
            if roll.facts.is_empty() {
                let read = witness.map_or(0, |_| known.epoch);
                self.wanted_epoch = self.wanted_epoch.max(read);
            } else {
                let is_admin = witness.is_some_and(|it| it.admin_since.is_some());
                self.merge(known.epoch, roll, is_first || witness.is_some(), is_first || is_admin);
            }
            self.witnesses.entry(device).and_modify(|it| it.has_answered = true);
        }
        self.going.extend(self.news_in(device, &known.going));
        waits(self) != waited
    }

    /// The result does not depend on the order of the rolls.
    fn merge(&mut self, epoch: u64, roll: &Roll, names_witnesses: bool, names_admins: bool) {
        let (next, facts) = (epoch.saturating_add(1), BTreeSet::from_iter(roll.facts.iter()));
        crate::steps::count(roll.facts.len() + self.facts.len());
        if next > self.next_epoch {
            self.facts = facts.into_iter().map(|it| (*it, self.lacked_before(*it))).collect();
            self.next_epoch = next;
        } else {
            let lacked = self.facts.iter_mut().filter(|(fact, _)| !facts.contains(fact));
            lacked.for_each(|(_, before)| *before = next.max(*before));
        }
        // A device that was a witness only before the backup knows nothing that the backup lacks.
        if names_witnesses && epoch >= self.saved_epoch {
            for (device, is_admin) in roll.witnesses() {
                if self.witnesses.len() < NAMED || self.witnesses.contains_key(&device) {
                    let witness = self.witnesses.entry(device).or_default();
                    witness.until = witness.until.max(epoch);
                    witness.admin_since =
                        witness.admin_since.or((is_admin && names_admins).then_some(epoch));
                }
            }
        }
    }

    fn lacked_before(&self, code: u64) -> u64 {
        let found = self.facts.binary_search_by_key(&code, |it| it.0);
        found.map_or(self.next_epoch, |at| self.facts[at].1)
    }

    /// Whether the latest roll has it, and none of this epoch or later lacks it.
    pub(crate) fn stands(&self, fact: Fact, epoch: u64) -> bool {
        let epoch = epoch.min(self.next_epoch.saturating_sub(1));
        self.lacked_before(fact.code()) <= epoch && !self.going.contains(&fact.code())
    }

    /// All the facts of which that is so, but for those that are going.
    pub(crate) fn standing(&self, epoch: u64) -> Vec<u64> {
        crate::steps::count(self.facts.len());
        self.facts.iter().filter(|(_, before)| *before <= epoch).map(|it| it.0).collect()
    }

    /// The epoch from which this device is known to have been an admin's.
    pub(crate) fn admin_since(&self, device: DeviceId) -> Option<u64> {
        self.witnesses.get(&device)?.admin_since
    }

    /// Whether it is worth prompting this device as the witnesses answer.
    pub(crate) fn may_ask(&self, device: DeviceId) -> bool {
        self.admin_since(device).is_some_and(|since| self.stands(Fact::Seat(device), since))
    }

    /// The devices that are known to have been admins' in this epoch or a later one.
    pub(crate) fn admins(&self, epoch: u64) -> impl Iterator<Item = DeviceId> {
        let all = self.witnesses.iter().inspect(|_| crate::steps::count(1));
        all.filter(move |(_, it)| it.until >= epoch && it.admin_since.is_some()).map(|it| *it.0)
    }

    /// Whether this is a witness that has not answered.
    pub(crate) fn is_awaiting(&self, device: DeviceId) -> bool {
        self.witnesses.get(&device).is_some_and(|it| !it.has_answered)
    }

    /// Whether no roll since the backup has had an admin.
    pub(crate) fn has_no_admins(&self) -> bool {
        let first_epoch = if self.saved_epoch > 0 { self.saved_epoch } else { u64::MAX };
        self.stands(Fact::NoAdmins, first_epoch)
    }

    /// Whether only admins could have said who is going.
    pub(crate) fn has_only_admins_word(&self) -> bool {
        crate::steps::count(self.witnesses.len());
        self.witnesses.values().all(|it| it.admin_since.is_some())
    }

    /// Whether this device is no witness, and there is room for another.
    pub(crate) fn may_await(&self, device: DeviceId) -> bool {
        !self.witnesses.contains_key(&device) && self.witnesses.len() < NAMED
    }

    /// Makes a witness of an admin's device that no roll has shown.
    pub(super) fn await_device(&mut self, device: DeviceId, epoch: u64) {
        if self.may_await(device) {
            self.witnesses.insert(device, Witness { until: epoch, ..Witness::default() });
        }
    }

    /// The witnesses that may know of a removal after this epoch, and have yet to say.
    pub(crate) fn awaited(&self, epoch: u64) -> impl Iterator<Item = DeviceId> {
        let all = self.witnesses.iter().inspect(|_| crate::steps::count(1));
        all.filter(move |(_, it)| it.until >= epoch && !it.has_answered).map(|(device, _)| *device)
    }

    /// Whether a witness has read further than any roll shows.
    pub(crate) fn lacks_latest_roll(&self) -> bool {
        self.wanted_epoch >= self.next_epoch
    }
}
