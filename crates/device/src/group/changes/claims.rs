//! Finding the devices that are to be added, and a key package for each.
//!
//! None of this is saved: after a crash the claims are made again, which only wastes packages.
//!
//! With a claim goes a signed Addition, by which another member can finish if this device goes
//! away. Only a new leaf key takes that back, so a device that cannot be added is first *denied*,
//! and its intent is refused once the key has been replaced.

pub(in crate::group) mod answers;

use std::collections::{BTreeMap, BTreeSet};

use hawser_mls::KeyPackage;
use hawser_protocol::limits::{ASK_ADDITIONS, CLAIM_USE_MS};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{Addition, Certificate, Lookup, Reservation};
use hawser_protocol::{AccountId, Denial, DeviceId};

use super::intents::Intents;
use super::targets::Entrants;
use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;
use crate::trust::roster::Roster;

/// The most questions that are unanswered at once.
const OPEN: usize = 128;

/// What a Claim or a Lookup asks.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::group) enum Question {
    Package(DeviceId),
    Devices(String),
}

#[derive(Debug, Default)]
pub(in crate::group) struct Claims {
    /// By the id of its request.
    open: BTreeMap<u64, Question>,
    packages: BTreeMap<DeviceId, KeyPackage>,
    /// Those of them whose devices the nodes have yet to [attest](crate::trust::attested).
    unattested: BTreeSet<DeviceId>,
    /// When each package that is held or awaited was first claimed, by the log's time.
    claimed_ms: BTreeMap<DeviceId, u64>,
    /// Devices of which an expired package has come.
    excused: BTreeSet<DeviceId>,
    /// The first few claims' ids, and whether the relay has their Additions.
    membership: BTreeMap<DeviceId, (u64, bool)>,
    /// With no reason if its owner's place is reserved instead, so that the intent does not fail.
    denied: BTreeMap<DeviceId, Option<Denial>>,
    /// For devices that may have no key packages yet: their owners' names and Reservations.
    fallbacks: BTreeMap<DeviceId, (String, Reservation)>,
    /// For each person, the latest revocation that was known when they were last looked up.
    revocations_known: BTreeMap<String, u64>,
    /// Whether the open questions have been put on this connection.
    sent: bool,
    pub(in crate::group) repeat: RetryTimer,
}

impl Claims {
    /// Asks for what the intents lack.
    pub(in crate::group) fn advance(&mut self, intents: &Intents, cx: &mut Scope) {
        if intents.additions().next().is_none() {
            *self = Self::default();
            return;
        }
        // The device may have been away for months since it claimed these.
        self.packages.retain(|_, package| !has_expired(package, cx));
        let is_stale = |_: &_, at_ms: &mut u64| cx.device.log_ms().abs_diff(*at_ms) >= CLAIM_USE_MS;
        for (device, _) in self.claimed_ms.extract_if(.., is_stale) {
            self.packages.remove(&device);
            self.open.retain(|_, question| *question != Question::Package(device));
        }
        if self.repeat.is_barred() {
            return;
        }
        let asked: BTreeSet<&Question> = self.open.values().collect();
        let lacking = intents.additions().flat_map(|Entrants { devices, people, .. }| {
            let unclaimed = devices.iter().filter(|device| !self.is_settled(device));
            let people = people.iter().cloned().map(Question::Devices);
            people.chain(unclaimed.copied().map(Question::Package))
        });
        let fresh = lacking.filter(|question| !asked.contains(question));
        let fresh: BTreeSet<Question> = fresh.take(OPEN - self.open.len()).collect();
        if !std::mem::replace(&mut self.sent, true) {
            self.open.iter().for_each(|(id, question)| put(*id, question, cx));
        }
        for question in fresh {
            let id = cx.device.rng.number();
            put(id, &question, cx);
            match &question {
                Question::Package(device) => self.claimed_ms.insert(*device, cx.device.log_ms()),
                Question::Devices(person) => {
                    self.revocations_known.insert(person.clone(), cx.device.revoked.latest())
                }
            };
            if let Question::Package(device) = question
                && (self.membership.len() < ASK_ADDITIONS || self.membership.contains_key(&device))
            {
                self.membership.insert(device, (id, false));
            }
            self.open.insert(id, question);
        }
        if !self.open.is_empty() {
            cx.device.arm(&mut self.repeat);
        }
    }

    pub(in crate::group) fn rewind(&mut self) {
        self.sent = false;
        self.membership.values_mut().for_each(|(_, told)| *told = false);
    }

    /// Signs the Additions that the relay should have, and has not.
    pub(in crate::group) fn additions(
        &mut self,
        intents: &Intents,
        roster: &Roster,
        keys: &hawser_mls::Group,
        cx: &Scope,
    ) -> Vec<Addition> {
        let identity = &cx.device.identity;
        self.membership.retain(|device, _| {
            roster.policy().may_add_others(identity.account())
                && intents.additions().any(|targets| targets.devices.contains(device))
        });
        let may_be_barred = |device| intents.additions().any(|it| it.may_be_barred(&device));
        let untold =
            self.membership.iter_mut().filter(|(it, (_, told))| !told && !may_be_barred(**it));
        let sign = |(device, (claim, told)): (&DeviceId, &mut (u64, bool))| {
            *told = true;
            let leaf_key = keys.own_member().encryption_key();
            Addition {
                claim: *claim,
                ..identity.addition(cx.group, roster.epoch(), *device, leaf_key)
            }
        };
        untold.map(sign).collect()
    }

    fn deny(&mut self, device: DeviceId, denial: Option<Denial>) {
        self.spend(&[device]);
        self.denied.insert(device, denial);
    }

    /// Forgets the denials that no addition waits on, so that they do not refuse a later one.
    pub(in crate::group) fn forget_denials(&mut self, intents: &Intents) {
        self.denied.retain(|device, _| intents.additions().any(|it| it.devices.contains(device)));
    }

    pub(in crate::group) fn denied(&self) -> impl Iterator<Item = DeviceId> {
        self.denied.keys().copied()
    }

    /// Whose devices the Lookup with this id asks for.
    pub(in crate::group) fn person_asked(&self, id: u64) -> Option<&str> {
        if let Question::Devices(person) = self.open.get(&id)? { Some(person) } else { None }
    }

    pub(super) fn is_denied(&self, device: &DeviceId) -> bool {
        self.denied.contains_key(device)
    }

    /// The leaf key has been replaced, which voids every Addition. Returns the devices that were denied.
    pub(in crate::group) fn rekeyed(&mut self) -> BTreeMap<DeviceId, Option<Denial>> {
        self.membership.values_mut().for_each(|(_, told)| *told = false);
        std::mem::take(&mut self.denied)
    }

    pub(in crate::group) fn is_open(&self, id: u64) -> bool {
        self.open.contains_key(&id)
    }

    /// Takes the question that an answer belongs to.
    fn answered(&mut self, id: u64) -> Option<Question> {
        self.open.remove(&id).inspect(|_| self.repeat.progress())
    }

    fn hold(&mut self, device: DeviceId, package: KeyPackage) {
        self.packages.insert(device, package);
        self.unattested.insert(device);
    }

    /// These people's devices, of which it has packages.
    fn held_for(&self, people: &BTreeSet<AccountId>) -> Vec<DeviceId> {
        let is_theirs =
            |it: &KeyPackage| people.contains(&Certificate::in_leaf(&it.leaf_node).account());
        self.packages.iter().filter(|(_, it)| is_theirs(it)).map(|(device, _)| *device).collect()
    }

    /// Notes an expired package, and returns whether it is this device's first.
    fn excuse(&mut self, device: DeviceId) -> bool {
        self.excused.insert(device)
    }

    /// These devices' packages may have been used, so they must not be used again. That goes for
    /// one that has not come yet, as the relay may have given it to another member with an Addition.
    pub(in crate::group) fn spend(&mut self, devices: &[DeviceId]) {
        self.open.retain(|_, it| !matches!(it, Question::Package(of) if devices.contains(of)));
        for device in devices {
            self.packages.remove(device);
            self.unattested.remove(device);
            self.claimed_ms.remove(device);
            self.membership.remove(device);
            self.denied.remove(device);
        }
    }

    /// A package for each of the targets that is not denied, once there is one for all.
    pub(in crate::group) fn packages<'a>(
        &'a self,
        targets: &'a Entrants,
    ) -> Option<impl Iterator<Item = (DeviceId, &'a KeyPackage)>> {
        let held = |device: &DeviceId| Some((*device, self.packages.get(device)?));
        let is_ready = |it| self.is_settled(it) && !self.unattested.contains(it);
        let whole = targets.people.is_empty() && targets.devices.iter().all(is_ready);
        whole.then(|| targets.devices.iter().filter_map(held))
    }

    fn is_settled(&self, device: &DeviceId) -> bool {
        self.packages.contains_key(device) || self.is_denied(device)
    }

    /// Asks for the verdicts that are lacking, and returns the devices that turn out not to be valid.
    fn take_invalid(&mut self, cx: &mut Scope) -> Vec<DeviceId> {
        let (mut invalid, mut awaited) = (Vec::new(), 0);
        self.unattested.retain(|device| {
            let Some(package) = self.packages.get(device) else { return false };
            let verdict = (awaited < OPEN).then(|| cx.device.is_valid(package)).flatten();
            awaited += usize::from(verdict.is_none());
            invalid.extend((verdict == Some(false)).then_some(*device));
            verdict.is_none()
        });
        invalid
    }
}

fn has_expired(package: &KeyPackage, cx: &Scope) -> bool {
    package.lifetime().is_some_and(|lifetime| lifetime.not_after < unix_time(cx.device.log_ms()))
}

fn put(id: u64, question: &Question, cx: &mut Scope) {
    match question {
        Question::Package(device) => cx.device.claim(id, *device),
        Question::Devices(person) => {
            cx.device.look_up(Lookup { id, handle: person.clone(), ..Lookup::default() });
        }
    }
}
