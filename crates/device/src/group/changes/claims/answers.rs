//! What the answers to Claims and Lookups do to the additions that asked.

use std::collections::BTreeSet;

use hawser_mls::{Error, KeyPackage, Violation};
use hawser_protocol::wire::{Certificate, Claimed, Found, Reason, Reservation};
use hawser_protocol::{AccountId, Denial, DeviceId, Ending};

use super::{Claims, Question, has_expired};
use crate::base::event::RelayMisbehaviour;
use crate::base::intent::IntentId;
use crate::context::Scope;
use crate::directory::{self, Answer};
use crate::group::changes::intents::{Intents, overtaken};
use crate::trust::roster::Roster;

/// A group's claims, borrowed together with the intents that they serve.
pub(in crate::group) struct Answers<'a> {
    claims: &'a mut Claims,
    intents: &'a mut Intents,
    roster: Option<&'a Roster>,
    /// Whether the device has keys that it may send with.
    may_send: bool,
    /// Where in the log an alarm is raised.
    cursor: u64,
}

impl Claims {
    pub(in crate::group) fn serving<'a>(
        &'a mut self,
        intents: &'a mut Intents,
        roster: Option<&'a Roster>,
        may_send: bool,
        cursor: u64,
    ) -> Answers<'a> {
        Answers { claims: self, intents, roster, may_send, cursor }
    }
}

impl Answers<'_> {
    pub(in crate::group) fn handle_claimed(&mut self, claimed: &Claimed, cx: &mut Scope) {
        let Some(Question::Package(device)) = self.claims.answered(claimed.id) else { return };
        match self.check_package(device, &claimed.key_package, cx) {
            Ok(package) => {
                let owner = Certificate::in_leaf(&package.leaf_node);
                self.intents.learn_owner(device, owner.handle(), cx);
                self.claims.hold(device, package);
            }
            // The device may have slept on the answer, so it claims once more.
            Err(denial) if denial.reason == Reason::Expired && self.claims.excuse(device) => {}
            Err(denial) if denial.reason == Reason::Expired && self.is_added_by_name(device) => {
                self.leave_for_later(device, &claimed.key_package, cx);
            }
            Err(denial) => self.give_up(device, denial, cx),
        }
    }

    /// A valid device has been away for longer than its packages last. Its owner gets a place without it.
    fn leave_for_later(&mut self, device: DeviceId, package: &[u8], cx: &mut Scope) {
        let Some((roster, package)) = self.roster.zip(KeyPackage::from_bytes(package).ok()) else {
            return;
        };
        let grant = Certificate::in_leaf(&package.leaf_node).grant;
        if roster.roll().place(grant.account).is_none_or(|it| it.devices.is_empty()) {
            let fallback = (grant.handle.clone(), Reservation { grant, is_spent: true });
            self.intents.reserve_instead(device, fallback, cx);
        }
        self.claims.deny(device, None);
    }

    /// Gives up adding the devices that a majority of the nodes does not show as valid.
    pub(in crate::group) fn give_up_invalid(&mut self, cx: &mut Scope) {
        for device in self.claims.take_invalid(cx) {
            let denial = match cx.device.revoked.contains(&device) {
                true => Ending::Revoked.denial(device),
                false => Reason::BadCredential
                    .because("its owner's device list does not show it as valid"),
            };
            self.give_up(device, denial, cx);
        }
    }

    /// Gives up adding a device, though not before any Addition for it has been taken back.
    pub(in crate::group) fn give_up(&mut self, device: DeviceId, denial: Denial, cx: &mut Scope) {
        let may_sign = |it: &Roster| it.policy().may_add_others(cx.device.identity.account());
        if self.roster.is_some_and(may_sign) {
            self.claims.deny(device, Some(denial));
        } else {
            self.claims.spend(&[device]);
            self.intents.give_up(device, Some(&denial), cx);
        }
    }

    /// Something that carried these intents was refused for good.
    pub(in crate::group) fn strike(
        &mut self,
        carried: &[IntentId],
        denial: &Denial,
        cx: &mut Scope,
    ) {
        let room = self.roster.and_then(|it| it.roll().room()).unwrap_or(usize::MAX);
        for device in self.intents.strike(carried, denial, room, cx) {
            self.give_up(device, denial.clone(), cx);
        }
    }

    /// Checks whose package this claims to be. Its signatures are checked when it is used.
    fn check_package(
        &self,
        device: DeviceId,
        bytes: &[u8],
        cx: &mut Scope,
    ) -> Result<KeyPackage, Denial> {
        let named = |package: KeyPackage| {
            let certificate = Certificate::in_leaf(&package.leaf_node);
            (certificate.device() == device).then_some((package, certificate))
        };
        let Some((package, certificate)) = KeyPackage::from_bytes(bytes).ok().and_then(named)
        else {
            cx.alarm(self.cursor, RelayMisbehaviour::WrongKeyPackage { device });
            return Err(Reason::BadCredential.because("the relay offered another's key package"));
        };
        cx.device.note_stocked(&package);
        if has_expired(&package, cx) {
            return Err(Reason::Expired.because("its key packages have expired"));
        }
        if self
            .roster
            .is_some_and(|it| it.is_direct() && !it.policy().is_admin(certificate.account()))
        {
            return Err(Denial::third_in_direct());
        }
        let allowed = |roster: &Roster| {
            roster.policy().may_add(cx.device.identity.account(), certificate.account())
        };
        if self.roster.is_some_and(allowed) {
            Ok(package)
        } else {
            Err(Reason::Forbidden.because("only admins may add other people"))
        }
    }

    pub(in crate::group) fn handle_found(&mut self, found: &Found, cx: &mut Scope) {
        let Some(Question::Devices(person)) = self.claims.answered(found.id) else { return };
        let known = self.claims.revocations_known.remove(&person);
        let is_overtaken = known != Some(cx.device.revoked.latest());
        let Answer { listing, is_false, reservation, newcomer } =
            directory::read(found, &person, false, cx.device);
        if is_false && is_overtaken {
            // News of a revocation may have overtaken a true answer, so the person is looked up again.
            return;
        } else if is_false {
            cx.alarm(self.cursor, RelayMisbehaviour::FalseDeviceList);
        }
        let Some(roster) = self.roster.filter(|_| self.may_send) else { return };
        let has_member = |it: &Reservation| {
            roster.roll().place(it.grant.account).is_some_and(|it| !it.devices.is_empty())
        };
        let reservation = reservation.filter(|it| !has_member(it));
        let may_add = roster.policy().may_add_others(cx.device.identity.account());
        let newcomer = newcomer.filter(|(_, it)| may_add && !has_member(it));
        self.claims.fallbacks.extend(newcomer.map(|(device, it)| (device, (person.clone(), it))));
        let absence = listing.absence.filter(|_| reservation.is_none());
        let result = absence.map_or(Ok(listing.devices), |it| Err(it.denial(&person)));
        self.intents.resolve(&person, &result, reservation.as_ref(), roster, cx);
    }

    pub(in crate::group) fn handle_refusal(&mut self, id: u64, denial: Denial, cx: &mut Scope) {
        match (self.claims.answered(id), self.roster.filter(|_| self.may_send)) {
            (Some(Question::Package(device)), _) => match self.claims.fallbacks.remove(&device) {
                Some(fallback) if denial.reason == Reason::NoKeyPackage => {
                    self.intents.reserve_instead(device, fallback, cx);
                    self.claims.deny(device, None);
                }
                _ => self.give_up(device, denial, cx),
            },
            (Some(Question::Devices(person)), Some(roster)) => {
                self.intents.resolve(&person, &Err(denial), None, roster, cx);
            }
            _ => {}
        }
    }

    /// Gives up adding these people, who have blocked the user, so that the rest can go on. Returns
    /// whether any was being added.
    pub(in crate::group) fn leave_out(&mut self, blockers: &[AccountId], cx: &mut Scope) -> bool {
        let blockers = BTreeSet::from_iter(blockers.iter().copied());
        let devices = self.claims.held_for(&blockers);
        devices.iter().for_each(|device| self.give_up(*device, Denial::blocked(), cx));
        self.intents.note_blockers(&blockers) || !devices.is_empty()
    }

    /// Gives up adding these devices, whose packages could not be used.
    pub(in crate::group) fn give_up_unfit(
        &mut self,
        devices: Vec<(DeviceId, Error)>,
        cx: &mut Scope,
    ) {
        use Violation::{CredentialRefused, KeyPackageSignature, LeafSignature, Lifetime};
        for (device, error) in devices {
            if matches!(
                error,
                Error::Invalid(CredentialRefused | KeyPackageSignature | LeafSignature)
            ) {
                cx.alarm(self.cursor, RelayMisbehaviour::WrongKeyPackage { device });
            }
            // The time may have been set since the claim. Claiming once more puts that right.
            if matches!(error, Error::Invalid(Lifetime)) && self.claims.excuse(device) {
                self.claims.spend(&[device]);
            } else {
                self.give_up(device, error.into(), cx);
            }
        }
    }

    /// Gives up the devices that may no longer be added. Returns whether there were any.
    pub(in crate::group) fn give_up_barred(&mut self, cx: &mut Scope) -> bool {
        let barred = self.intents.additions().flat_map(|entrants| entrants.barred());
        let barred = Vec::from_iter(barred.filter(|device| !self.claims.is_denied(device)));
        barred.iter().for_each(|device| self.give_up(*device, overtaken(), cx));
        !barred.is_empty()
    }

    fn is_added_by_name(&self, device: DeviceId) -> bool {
        self.intents.additions().all(|it| !(it.named().is_empty() && it.devices.contains(&device)))
    }
}
