//! Those whom an addition or a removal is still about.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::wire::Removal;
use hawser_protocol::{AccountId, DeviceId, handle};
use serde::{Deserialize, Serialize};

use crate::context::Scope;
use crate::event::Peer;
use crate::handle_set::HandleSet;
use crate::roster::Roster;

/// A device that a record removes, or says is to be removed.
pub(super) struct Loss {
    pub(super) peer: Peer,
    /// Whether its owner goes with it. A revocation takes out a device, and never a person.
    pub(super) is_last: bool,
    /// Whether the device that reads the record is known to have asked for it.
    pub(super) is_own_doing: bool,
}

/// Those who are still to be added.
///
/// One whose removal comes after the intent is *barred*. A barred device stays among the targets
/// for as long as a signed Addition could still bring it in.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Entrants {
    pub(super) devices: BTreeSet<DeviceId>,
    /// People whose devices are to be looked up.
    pub(super) people: HandleSet,
    /// The people that the intent named. It is empty if the intent named devices.
    named: HandleSet,
    /// Whose the devices are, as far as a lookup or a key package has said.
    owners: BTreeMap<DeviceId, String>,
    barred_devices: BTreeSet<DeviceId>,
    barred_people: HandleSet,
}

impl Entrants {
    pub(super) fn new(devices: Vec<DeviceId>, people: Vec<String>) -> Self {
        let (devices, people) = (BTreeSet::from_iter(devices), HandleSet::from_iter(people));
        Self { devices, named: people.clone(), people, ..Self::default() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.devices.is_empty() && self.people.is_empty()
    }

    /// Whether the intent is about this device, by its id or by its owner's handle.
    pub(super) fn names(&self, peer: &Peer) -> bool {
        self.devices.contains(&peer.device) || self.named.contains(&peer.person)
    }

    pub(super) fn names_person(&self, person: &str) -> bool {
        self.named.contains(person)
    }

    /// Returns whether that is news.
    pub(super) fn learn_owner(&mut self, device: DeviceId, person: &str) -> bool {
        // The spelling that the intent was given stays.
        let is_known = self.owners.get(&device).is_some_and(|it| handle::selects(it, person));
        !is_known
            && self.devices.contains(&device)
            && self.owners.insert(device, person.into()).is_none()
    }

    /// The name by which a person goes from now on, given the handle that the directory has found.
    pub(super) fn respell<'a>(&mut self, typed: &'a str, found: &'a str) -> &'a str {
        if handle::selects(typed, found) {
            return typed;
        }
        self.named.remove(typed);
        self.named.insert(found.into());
        found
    }

    /// Has the owners of the devices that are left looked up again.
    pub(super) fn look_again(&mut self) {
        let left = self.devices.iter().filter(|device| !self.is_barred(device));
        let owners = left.filter_map(|device| self.owners.get(device));
        let named = Vec::from_iter(owners.filter(|it| self.named.contains(it)).cloned());
        self.people.extend(named);
    }

    /// Returns whether that is news.
    pub(super) fn bar_device(&mut self, device: DeviceId) -> bool {
        (self.devices.contains(&device) || !self.named.is_empty())
            && self.barred_devices.insert(device)
    }

    /// Returns whether that is news. A device that was named by its id may turn out to be anyone's.
    pub(super) fn bar_person(&mut self, person: &str) -> bool {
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

    pub(super) fn is_barred(&self, device: &DeviceId) -> bool {
        self.barred_devices.contains(device)
            || self.owners.get(device).is_some_and(|it| self.barred_people.contains(it))
    }

    pub(super) fn has_bars(&self) -> bool {
        !(self.barred_devices.is_empty() && self.barred_people.is_empty())
    }

    pub(super) fn barred(&self) -> impl Iterator<Item = DeviceId> {
        let any = self.has_bars();
        self.devices.iter().take_while(move |_| any).filter(|it| self.is_barred(it)).copied()
    }

    /// Whether this target may yet turn out to belong to somebody who is barred.
    pub(super) fn may_be_barred(&self, device: &DeviceId) -> bool {
        !self.barred_people.is_empty()
            && self.devices.contains(device)
            && !self.owners.contains_key(device)
    }

    /// A device as a reason names it: by its owner, if that is known.
    pub(super) fn name_of(&self, device: &DeviceId) -> String {
        self.owners.get(device).cloned().unwrap_or_else(|| device.to_string())
    }

    /// Drops the barred people, and those barred devices that no Addition can bring in. Returns
    /// the names of those that were dropped.
    pub(super) fn drop_barred(
        &mut self,
        is_void: impl Fn(DeviceId, Option<&String>) -> bool,
    ) -> BTreeSet<String> {
        let void = Vec::from_iter(self.barred().filter(|it| is_void(*it, self.owners.get(it))));
        void.iter().for_each(|device| _ = self.devices.remove(device));
        let people =
            Vec::from_iter(self.barred_people.iter().filter_map(|it| self.people.take(it)));
        people.into_iter().chain(void.iter().map(|it| self.name_of(it))).collect()
    }
}

/// Those who are still to be removed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Leavers {
    pub(super) devices: BTreeSet<DeviceId>,
    /// The accounts of people who are being removed. A device of theirs that is added before the
    /// last has gone becomes a target too.
    pub(super) accounts: BTreeSet<AccountId>,
    /// What the intent named.
    named_devices: BTreeSet<DeviceId>,
    named_people: HandleSet,
    /// Whether the targets have been picked from a roster.
    is_resolved: bool,
    /// Whether one of them may have brought somebody in since the intent, who could bring them
    /// back.
    pub(super) may_have_accomplice: bool,
}

impl Leavers {
    pub(super) fn new(devices: Vec<DeviceId>, people: Vec<String>) -> Self {
        let (named_devices, named_people) =
            (devices.into_iter().collect(), people.into_iter().collect());
        Self { named_devices, named_people, ..Self::default() }
    }

    pub(super) fn names(&self, peer: &Peer) -> bool {
        self.named_devices.contains(&peer.device) || self.named_people.contains(&peer.person)
    }

    pub(super) fn people(&self) -> &HandleSet {
        &self.named_people
    }

    pub(super) fn named_devices(&self) -> &BTreeSet<DeviceId> {
        &self.named_devices
    }

    /// Whether this member is still to be removed. One that has been struck out may have come back.
    pub(super) fn is_about(&self, peer: &Peer) -> bool {
        match self.is_resolved {
            true => self.devices.contains(&peer.device) || self.accounts.contains(&peer.account),
            false => self.names(peer),
        }
    }

    /// Gives up on those who have no seat left from `epoch` or before, and so may have been removed
    /// and added again. Returns whether there were any.
    pub(super) fn spare_later_than(&mut self, epoch: u64, roster: &Roster) -> bool {
        let is_later = |it: DeviceId| roster.member(it).is_some_and(|it| it.since().0 > epoch);
        let has_returned = |peer: &Peer| match self.named_people.contains(&peer.person) {
            true => roster.devices_of(peer).all(is_later),
            false => is_later(peer.device),
        };
        let returned =
            Vec::from_iter(roster.peers().filter(|it| self.is_about(it) && has_returned(it)));
        returned.iter().for_each(|peer| self.spare(peer));
        !returned.is_empty()
    }

    /// Whether the roster lacks somebody whom the intent names.
    pub(super) fn names_outsider(&self, roster: &Roster) -> bool {
        let mut people = self.named_people.clone();
        if !people.is_empty() {
            roster.peers().for_each(|peer| _ = people.remove(&peer.person));
        }
        !people.is_empty() || self.named_devices.iter().any(|it| !roster.contains(*it))
    }

    /// Keeps an earlier addition from bringing in any of them. Returns whether that changed it.
    pub(super) fn bar_from(&self, entrants: &mut Entrants) -> bool {
        let devices = self.named_devices.iter().filter(|it| entrants.bar_device(**it)).count();
        devices + self.named_people.iter().filter(|it| entrants.bar_person(it)).count() > 0
    }

    /// Picks the targets. After a gap, it only drops those that have gone.
    pub(super) fn resolve(&mut self, roster: &Roster, me: DeviceId) {
        let is_new = !std::mem::replace(&mut self.is_resolved, true);
        if is_new {
            self.devices.extend(&self.named_devices);
        }
        if !self.named_people.is_empty() {
            for peer in roster.peers() {
                if (is_new && self.names(&peer)) || self.accounts.contains(&peer.account) {
                    self.take(&peer);
                }
            }
        }
        self.devices.retain(|device| *device != me && roster.contains(*device));
    }

    pub(super) fn take(&mut self, peer: &Peer) {
        self.devices.insert(peer.device);
        if self.named_people.contains(&peer.person) {
            self.accounts.insert(peer.account);
        }
    }

    /// Whether it names a newcomer's device, or names an owner who was not in the group `before`.
    pub(super) fn would_undo(&self, newcomer: &Peer, before: &Roster) -> bool {
        self.named_devices.contains(&newcomer.device)
            || (self.names(newcomer) && before.devices_of(newcomer).next().is_none())
    }

    /// Gives up on one who has been added since the intent was made.
    pub(super) fn spare(&mut self, peer: &Peer) {
        self.named_devices.remove(&peer.device);
        self.named_people.remove(&peer.person);
        self.devices.remove(&peer.device);
        self.accounts.remove(&peer.account);
    }

    /// Whether a later addition may be about one of the same devices.
    pub(super) fn may_meet(&self, entrants: &Entrants) -> bool {
        let are_devices = self.named_people.is_empty() && entrants.named.is_empty();
        !are_devices || !self.named_devices.is_disjoint(&entrants.devices)
    }

    /// Whether an earlier addition could still bring in one of them. A commit that removes a person
    /// voids the Additions of all their devices, so after one, unknown owners no longer matter.
    pub(super) fn awaits(&self, entrants: &Entrants, has_removed: bool) -> bool {
        let may_be_theirs = |device: &DeviceId| match entrants.owners.get(device) {
            _ if self.named_devices.contains(device) => true,
            Some(owner) => self.named_people.contains(owner),
            None => !(has_removed || self.named_people.is_empty()),
        };
        entrants.devices.iter().any(may_be_theirs)
    }
}

/// One Removal for those of these devices whose `owners` are to go, and one for the rest.
pub(super) fn sign_removals(
    devices: &BTreeSet<DeviceId>,
    owners: &BTreeSet<DeviceId>,
    epoch: u64,
    cx: &Scope,
) -> Vec<Removal> {
    let (identity, people) = (&cx.device.identity, Vec::from_iter(owners.iter().copied()));
    let devices = Vec::from_iter(devices.difference(owners).copied());
    let people = (!people.is_empty()).then(|| identity.removal_of_owners(cx.group, epoch, people));
    let devices = (!devices.is_empty()).then(|| identity.removal(cx.group, epoch, devices));
    people.into_iter().chain(devices).collect()
}
