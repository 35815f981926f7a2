//! Those whom an addition or a removal is still about.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::restart::Fact;
use hawser_protocol::wire::{Message, Reason, Removal, Reservation};
use hawser_protocol::{AccountId, Denial, DeviceId, handle};
use serde::{Deserialize, Serialize};

use crate::base::event::Peer;
use crate::base::handle_set::HandleSet;
use crate::context::Scope;
use crate::trust::roster::Roster;

/// A device or an [absentee](Peer::absent) that a record removes, or says is to be removed.
pub(in crate::group) struct Loss {
    pub(in crate::group) peer: Peer,
    /// Whether its owner goes with it. A revocation by another takes out a device, and never a person.
    pub(in crate::group) is_last: bool,
    /// Whether the device that reads the record is known to have asked for it.
    pub(in crate::group) is_own_doing: bool,
    /// Whether this device, in the same commit, gave its owner another.
    pub(in crate::group) is_replaced: bool,
}

/// Those who are still to be added.
///
/// One whose removal comes after the intent is *barred*. A barred device stays among the targets
/// for as long as a signed Addition could still bring it in, and a Reservation for as long as a commit could.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::group) struct Entrants {
    pub(in crate::group) devices: BTreeSet<DeviceId>,
    /// People whose devices are to be looked up.
    pub(in crate::group) people: HandleSet,
    /// The people that the intent named. It is empty if the intent named devices.
    named: HandleSet,
    /// Whose the devices are, as far as a lookup or a key package has said.
    owners: BTreeMap<DeviceId, String>,
    barred_devices: BTreeSet<DeviceId>,
    barred_people: HandleSet,
    /// The encoded Reservations that are to be committed, each with the name that its person goes by.
    reservations: BTreeMap<AccountId, (String, Vec<u8>)>,
    /// Those of them who have blocked the user. Their Reservations go into no more commits, and are
    /// given up when the epoch of the refused one ends.
    #[serde(skip)]
    blockers: BTreeSet<AccountId>,
}

impl Entrants {
    pub(in crate::group) fn new(devices: Vec<DeviceId>, people: Vec<String>) -> Self {
        let (devices, people) = (BTreeSet::from_iter(devices), HandleSet::from_iter(people));
        Self { devices, named: people.clone(), people, ..Self::default() }
    }

    pub(in crate::group) fn is_empty(&self) -> bool {
        self.devices.is_empty() && self.people.is_empty() && !self.has_reservations()
    }

    /// How many devices, Reservations and people to look up are left.
    pub(in crate::group) fn len(&self) -> usize {
        self.devices.len() + self.people.len() + self.reservations.len()
    }

    pub(in crate::group) fn has_reservations(&self) -> bool {
        !self.reservations.is_empty()
    }

    /// Of two that spend one person's invitations, the later counts.
    pub(in crate::group) fn reserve(&mut self, typed: &str, reservation: &Reservation) {
        let earlier = self.reservations.get(&reservation.grant.account);
        let earlier = earlier.and_then(|it| Reservation::decode(&it.1[..]).ok());
        let spends_more =
            |it: Reservation| it.is_spent && it.grant.serial > reservation.grant.serial;
        if reservation.is_spent && earlier.is_some_and(spends_more) {
            return;
        }
        let person = self.respell(typed, &reservation.grant.handle).into();
        self.reservations.insert(reservation.grant.account, (person, reservation.encode_to_vec()));
    }

    /// Drops every Reservation, and returns their people's names.
    pub(in crate::group) fn drop_reservations(&mut self) -> impl Iterator<Item = String> + use<> {
        std::mem::take(&mut self.reservations).into_values().map(|(person, _)| person)
    }

    /// Returns whether that is news.
    pub(in crate::group) fn note_blockers(&mut self, blockers: &BTreeSet<AccountId>) -> bool {
        let known = self.blockers.len();
        self.blockers.extend(blockers.iter().filter(|it| self.reservations.contains_key(it)));
        self.blockers.len() > known
    }

    /// Drops the blockers' Reservations, and returns their names.
    pub(in crate::group) fn drop_blockers(&mut self) -> impl Iterator<Item = String> {
        let blockers = std::mem::take(&mut self.blockers).into_iter();
        blockers.filter_map(|it| self.reservations.remove(&it)).map(|(person, _)| person)
    }

    /// Those that are neither barred nor blocked.
    pub(in crate::group) fn reservations(&self) -> impl Iterator<Item = (AccountId, &[u8])> {
        let wanted = self.reservations.iter().filter(|(_, it)| !self.barred_people.contains(&it.0));
        let wanted = wanted.filter(|(account, _)| !self.blockers.contains(account));
        wanted.map(|(account, (_, reservation))| (*account, &reservation[..]))
    }

    /// Drops those of people who are on the roll after a commit. Returns whether it `made` any of them.
    ///
    /// Until a commit has come, somebody on the roll may be about to be struck by a departure.
    pub(in crate::group) fn strike_out_reservations(
        &mut self,
        after: &Roster,
        made: &[AccountId],
    ) -> bool {
        let done = self.reservations.extract_if(.., |account, _| after.roll().contains(*account));
        done.filter(|(account, _)| made.binary_search(account).is_ok()).count() > 0
    }

    /// Whether the intent is about this device, by its id or by its owner's handle.
    pub(in crate::group) fn names(&self, peer: &Peer) -> bool {
        self.devices.contains(&peer.device) || self.named.contains(&peer.person)
    }

    pub(in crate::group) fn named(&self) -> &HandleSet {
        &self.named
    }

    pub(in crate::group) fn names_person(&self, person: &str) -> bool {
        self.named.contains(person)
    }

    /// Returns whether that is news.
    pub(in crate::group) fn learn_owner(&mut self, device: DeviceId, person: &str) -> bool {
        // The spelling that the intent was given stays.
        let is_known = self.owners.get(&device).is_some_and(|it| handle::selects(it, person));
        !is_known
            && self.devices.contains(&device)
            && self.owners.insert(device, person.into()).is_none()
    }

    /// The name by which a person goes from now on, given the handle that the directory has found.
    pub(in crate::group) fn respell<'a>(&mut self, typed: &'a str, found: &'a str) -> &'a str {
        if handle::selects(typed, found) {
            return typed;
        }
        self.named.remove(typed);
        self.named.insert(found.into());
        found
    }

    /// Has the owners of the devices that are left looked up again.
    pub(in crate::group) fn look_again(&mut self) {
        let left = self.devices.iter().filter(|device| !self.is_barred(device));
        let owners = left.filter_map(|device| self.owners.get(device));
        let named = Vec::from_iter(owners.filter(|it| self.named.contains(it)).cloned());
        self.people.extend(named);
    }

    /// Returns whether that is news.
    pub(in crate::group) fn bar_device(&mut self, device: DeviceId) -> bool {
        (self.devices.contains(&device) || !self.named.is_empty())
            && self.barred_devices.insert(device)
    }

    /// Returns whether that is news. A device that was named by its id may turn out to be anyone's.
    pub(in crate::group) fn bar_person(&mut self, person: &str) -> bool {
        let may_own =
            |it: &DeviceId| self.owners.get(it).is_none_or(|owner| handle::selects(person, owner));
        let may_turn_out =
            |it: &String| !(it.is_ascii() && person.is_ascii()) && handle::may_select(it, person);
        let concerns = match self.named.is_empty() {
            true => self.devices.iter().any(may_own),
            false => self.named.contains(person) || self.people.iter().any(may_turn_out),
        };
        concerns && self.barred_people.insert(person.into())
    }

    pub(in crate::group) fn is_barred(&self, device: &DeviceId) -> bool {
        self.barred_devices.contains(device)
            || self.owners.get(device).is_some_and(|it| self.barred_people.contains(it))
    }

    pub(in crate::group) fn has_bars(&self) -> bool {
        !(self.barred_devices.is_empty() && self.barred_people.is_empty())
    }

    pub(in crate::group) fn barred(&self) -> impl Iterator<Item = DeviceId> {
        let any = self.has_bars();
        self.devices.iter().take_while(move |_| any).filter(|it| self.is_barred(it)).copied()
    }

    /// Whether this target may yet turn out to belong to somebody who is barred.
    pub(in crate::group) fn may_be_barred(&self, device: &DeviceId) -> bool {
        !self.barred_people.is_empty()
            && self.devices.contains(device)
            && !self.owners.contains_key(device)
    }

    pub(in crate::group) fn owner(&self, device: &DeviceId) -> Option<&String> {
        self.owners.get(device)
    }

    /// A device as a reason names it: by its owner, if that is known.
    pub(in crate::group) fn name_of(&self, device: &DeviceId) -> String {
        self.owners.get(device).cloned().unwrap_or_else(|| device.to_string())
    }

    /// Drops the barred people, and those barred devices and Reservations that can no longer get in.
    /// `is_void` is given no device for a Reservation. Returns the names of those that were dropped.
    pub(in crate::group) fn drop_barred(
        &mut self,
        is_void: impl Fn(Option<DeviceId>, Option<&String>) -> bool,
    ) -> BTreeSet<String> {
        let void =
            Vec::from_iter(self.barred().filter(|it| is_void(Some(*it), self.owners.get(it))));
        void.iter().for_each(|device| _ = self.devices.remove(device));
        let mut people =
            Vec::from_iter(self.barred_people.iter().filter_map(|it| self.people.take(it)));
        if !self.barred_people.is_empty() && is_void(None, None) {
            let barred =
                self.reservations.extract_if(.., |_, it| self.barred_people.contains(&it.0));
            people.extend(barred.map(|(_, (person, _))| person));
        }
        people.into_iter().chain(void.iter().map(|it| self.name_of(it))).collect()
    }
}

/// Those who are still to be removed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::group) struct Leavers {
    pub(in crate::group) devices: BTreeSet<DeviceId>,
    /// The accounts of people who are being removed. A device of theirs that is added before they are
    /// off the roll becomes a target too.
    pub(in crate::group) accounts: BTreeSet<AccountId>,
    /// What the intent named.
    named_devices: BTreeSet<DeviceId>,
    named_people: HandleSet,
    /// Whether the targets have been picked from a roster.
    is_resolved: bool,
    /// Whether one of them may have brought somebody in since the intent, who could bring them
    /// back.
    pub(in crate::group) may_have_accomplice: bool,
}

impl Leavers {
    pub(in crate::group) fn new(devices: Vec<DeviceId>, people: Vec<String>) -> Self {
        let (named_devices, named_people) =
            (devices.into_iter().collect(), people.into_iter().collect());
        Self { named_devices, named_people, ..Self::default() }
    }

    pub(in crate::group) fn names(&self, peer: &Peer) -> bool {
        self.named_devices.contains(&peer.device) || self.named_people.contains(&peer.person)
    }

    pub(in crate::group) fn is_empty(&self) -> bool {
        self.devices.is_empty() && self.accounts.is_empty()
    }

    /// Whether this is one of the targets that have been picked.
    pub(in crate::group) fn is_removing(&self, peer: &Peer) -> bool {
        self.devices.contains(&peer.device)
            || (peer.is_absent() && self.accounts.contains(&peer.account))
    }

    /// Whoever is out has been removed, and may be added again.
    pub(in crate::group) fn forget_outsiders(&mut self, roster: &Roster) {
        let is_left =
            |it: &[DeviceId]| it.is_empty() || it.iter().any(|it| self.devices.contains(it));
        self.accounts.retain(|it| roster.roll().place(*it).is_some_and(|it| is_left(&it.devices)));
    }

    pub(in crate::group) fn people(&self) -> &HandleSet {
        &self.named_people
    }

    /// Whom it names, and whom it has picked.
    pub(in crate::group) fn facts(&self) -> impl Iterator<Item = Fact<'_>> {
        let seats = self.named_devices.union(&self.devices).copied().map(Fact::Seat);
        seats.chain(self.named_people.iter().map(|it| Fact::Person(it)))
    }

    pub(in crate::group) fn named_devices(&self) -> &BTreeSet<DeviceId> {
        &self.named_devices
    }

    /// Whether this member is still to be removed. One that has been struck out may have come back.
    pub(in crate::group) fn is_about(&self, peer: &Peer) -> bool {
        match self.is_resolved {
            true => self.devices.contains(&peer.device) || self.accounts.contains(&peer.account),
            false => self.names(peer),
        }
    }

    /// Gives up on those who have no seat or place from `epoch` or before, and so may have been removed
    /// and added again. Returns whether there were any.
    pub(in crate::group) fn spare_later_than(&mut self, epoch: u64, roster: &Roster) -> bool {
        let is_later = |it: DeviceId| roster.member(it).is_some_and(|it| it.since().0 > epoch);
        let has_returned = |peer: &Peer| match self.named_people.contains(&peer.person) {
            true => roster.roll().place(peer.account).is_some_and(|it| it.since > epoch),
            false => is_later(peer.device),
        };
        let returned =
            Vec::from_iter(roster.everyone().filter(|it| self.is_about(it) && has_returned(it)));
        returned.iter().for_each(|peer| self.spare(peer));
        !returned.is_empty()
    }

    /// Whether the roster lacks somebody whom the intent names.
    pub(in crate::group) fn names_outsider(&self, roster: &Roster) -> bool {
        let mut people = self.named_people.clone();
        if !people.is_empty() {
            roster.everyone().for_each(|peer| _ = people.remove(&peer.person));
        }
        !people.is_empty() || self.named_devices.iter().any(|it| !roster.contains(*it))
    }

    /// Why it fails, if it has a name that selects none of these handles, but [may](handle::may_select)
    /// select one. An addition by that name could have found her, so she must not seem to be out.
    pub(in crate::group) fn near_miss(
        &self,
        handles: impl Iterator<Item = String>,
    ) -> Option<Denial> {
        let handles = HandleSet::from_iter(handles.take_while(|_| !self.named_people.is_empty()));
        let unknown = self.named_people.iter().filter(|it| !handles.contains(it));
        let unknown = BTreeMap::from_iter(unknown.map(|it| (handle::undotted(it), it)));
        handles.iter().take_while(|_| !unknown.is_empty()).find_map(|member| {
            let typed = unknown.get(&handle::undotted(member))?;
            let why = format!("the group has no \"{typed}\", but it has {member}");
            Some(Reason::UnknownDevice.because(why))
        })
    }

    /// Keeps an earlier addition from bringing in any of them. Returns whether that changed it.
    pub(in crate::group) fn bar_from(&self, entrants: &mut Entrants) -> bool {
        let devices = self.named_devices.iter().filter(|it| entrants.bar_device(**it)).count();
        devices + self.named_people.iter().filter(|it| entrants.bar_person(it)).count() > 0
    }

    /// Picks the targets. After a gap, it only drops those that have gone.
    pub(in crate::group) fn resolve(&mut self, roster: &Roster, me: DeviceId) {
        let is_new = !std::mem::replace(&mut self.is_resolved, true);
        if is_new {
            self.devices.extend(&self.named_devices);
        }
        if !self.named_people.is_empty() {
            for peer in roster.everyone() {
                if (is_new && self.names(&peer)) || self.accounts.contains(&peer.account) {
                    self.take(&peer);
                }
            }
        }
        self.devices.retain(|device| *device != me && roster.contains(*device));
        self.forget_outsiders(roster);
    }

    pub(in crate::group) fn take(&mut self, peer: &Peer) {
        self.devices.extend((!peer.is_absent()).then_some(peer.device));
        if self.named_people.contains(&peer.person) {
            self.accounts.insert(peer.account);
        }
    }

    /// Whether it names a newcomer's device, or names an owner who was not in the group `before`.
    pub(in crate::group) fn would_undo(&self, newcomer: &Peer, before: &Roster) -> bool {
        self.named_devices.contains(&newcomer.device)
            || (self.names(newcomer) && !before.roll().contains(newcomer.account))
    }

    /// Gives up on one who has been added since the intent was made.
    pub(in crate::group) fn spare(&mut self, peer: &Peer) {
        self.named_devices.remove(&peer.device);
        self.named_people.remove(&peer.person);
        self.devices.remove(&peer.device);
        self.accounts.remove(&peer.account);
    }

    /// Whether a later addition may be about one of the same devices.
    pub(in crate::group) fn may_meet(&self, entrants: &Entrants) -> bool {
        let are_devices = self.named_people.is_empty() && entrants.named.is_empty();
        !are_devices || !self.named_devices.is_disjoint(&entrants.devices)
    }

    /// Whether an earlier addition could still bring in one of them. A commit that removes a person
    /// voids the Additions of all their devices, so after one, unknown owners no longer matter.
    pub(in crate::group) fn awaits(&self, entrants: &Entrants, has_removed: bool) -> bool {
        let may_be_theirs = |device: &DeviceId| match entrants.owners.get(device) {
            _ if self.named_devices.contains(device) => true,
            Some(owner) => self.named_people.contains(owner),
            None => !(has_removed || self.named_people.is_empty()),
        };
        entrants.devices.iter().any(may_be_theirs)
            || entrants.reservations.values().any(|(person, _)| self.named_people.contains(person))
    }
}

/// The Removal of these devices and accounts, if there are any. A device strikes its own account
/// only when it leaves a direct conversation.
pub(in crate::group) fn sign_removal(
    devices: &BTreeSet<DeviceId>,
    accounts: &BTreeSet<AccountId>,
    epoch: u64,
    cx: &Scope,
) -> Option<Removal> {
    let (identity, mut devices) = (&cx.device.identity, Vec::from_iter(devices.iter().copied()));
    let mut accounts =
        Vec::from_iter(accounts.iter().copied().filter(|it| *it != identity.account()));
    if cx.group.is_direct() && devices.contains(&cx.device.id) {
        let unnamed = Vec::from_iter(
            cx.device.conversations.siblings.iter().filter(|it| !devices.contains(it)),
        );
        devices.extend(unnamed);
        accounts.push(identity.account());
    }
    let is_needed = !(devices.is_empty() && accounts.is_empty());
    is_needed.then(|| identity.removal_of_people(cx.group, epoch, devices, accounts))
}
