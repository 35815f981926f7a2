//! Devices that the relays have ended, although their lists cannot say so.
//!
//! A restore or a rollback loses revocations, and members give them back. A list takes an amendment only
//! from a device that it has, over a head that it has, and both may be lost too. Nor has anybody signed the
//! end of a device that the revoked one has linked since. Such devices are *barred*: every relay treats them
//! as revoked, until the operator or their owner puts that in the list.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{Enrolment, ListEntry, Message, Reason, Revocation};
use hawser_protocol::{Account, AccountId, Denial, DeviceId, Ending};

use super::{Appended, Directory};
use crate::paged_map::PagedMap;

/// Each with its encoded [`Revocation`], which has no amendment if the device was only linked too late.
pub(crate) type Bars = PagedMap<DeviceId, Bytes>;

impl Directory {
    pub(crate) fn barred(&self) -> impl Iterator<Item = DeviceId> {
        self.bars.iter().map(|(id, _)| *id)
    }

    pub(crate) fn is_barred(&self, id: DeviceId) -> bool {
        self.bars.get(&id).is_some()
    }

    /// Why a device is barred, if it is.
    pub(crate) fn bar_of(&self, id: DeviceId) -> Option<Revocation> {
        Revocation::decode(self.bars.get(&id)?.clone()).ok()
    }

    /// Refuses what a barred device has signed, as its list would not.
    pub(crate) fn check_unbarred(&self, account: AccountId, event: &Event) -> Result<(), Denial> {
        let signer = match event {
            Event::Amended(it) => it.signer(),
            Event::Enrolled(Enrolment { link: Some(link), .. }) => {
                Some(DeviceId::of(account, &link.sponsor_key))
            }
            Event::Enrolled(_) | Event::Invited(_) | Event::Expired(_) => None,
        };
        signer.filter(|it| self.is_barred(*it)).map_or(Ok(()), |it| Err(Ending::Revoked.denial(it)))
    }

    /// The devices that a revocation which some list has taken would now end. If this list lacks it, it was
    /// lost, and so is older than all that has been logged since the relays resumed.
    pub(crate) fn ended_by(
        &self,
        account: &Account,
        evidence: &Revocation,
        resumed_ms: u64,
    ) -> Result<Vec<DeviceId>, Denial> {
        if account.revocation(evidence.device).is_some_and(|it| it.amendment == evidence.amendment)
        {
            return Ok(Vec::new());
        }
        // A signer that had ended before the loss signed nothing that was lost.
        let signer = evidence.amendment.as_ref().and_then(|it| account.device(it.signer()?));
        if let Some(signer) = signer
            && let Some((ending, position)) = signer.ended
            && ListEntry::decode(account.entries()[position as usize].clone())
                .is_ok_and(|it| it.time_ms < resumed_ms)
        {
            return Err(ending.denial(signer.id));
        }
        let mut dead = BTreeSet::from([evidence.device]);
        for device in account.devices().iter().filter(|it| it.enrolled_ms >= resumed_ms) {
            if device.sponsor.is_some_and(|it| dead.contains(&it)) {
                dead.insert(device.id);
            }
        }
        let valid = account.valid_devices().map(|it| it.id);
        Ok(valid.filter(|it| dead.contains(it) && !self.is_barred(*it)).collect())
    }

    /// Ends [those](Self::ended_by), by the list as far as that takes the amendment.
    pub(in crate::state) fn take_back(
        &mut self,
        evidence: Revocation,
        resumed_ms: u64,
        time_ms: u64,
    ) -> Result<Option<Appended>, Denial> {
        let unsigned = || Reason::Malformed.because("a revocation without an amendment");
        let amendment = evidence.amendment.clone().ok_or_else(unsigned)?;
        let mut account = self.account(amendment.account);
        let (ended, length) =
            (self.ended_by(&account, &evidence, resumed_ms)?, account.head().length);
        if ended.is_empty() {
            return Ok(None);
        }
        let (event, countersignature) =
            (Some(Event::Amended(amendment)), evidence.countersignature.clone());
        let entry = ListEntry { event, countersignature, ..ListEntry::default() };
        let is_listed = account.append(entry, time_ms) == Ok(true);
        let mut appended = self.store(&account, length, account.display_name(), "", time_ms);
        appended.audience.retain(|it| is_listed && !ended.contains(it));
        for &device in ended.iter().filter(|it| !appended.ended.contains(it)) {
            let unproved = Revocation { device, ..Revocation::default() };
            self.bar(if device == evidence.device { &evidence } else { &unproved }, time_ms);
        }
        Ok(Some(Appended { ended, ..appended }))
    }

    pub(in crate::state) fn bar(&mut self, evidence: &Revocation, time_ms: u64) {
        let id = evidence.device;
        let Some(device) = self.device_mut(id).filter(|it| it.ended.is_none()) else { return };
        let term = (device.valid_until_ms, id);
        device.end(Ending::Revoked, 0);
        self.terms.remove(&term);
        self.renewals.remove(&id);
        self.last_ending = self.last_ending.next(time_ms);
        self.ended.insert(id, self.last_ending);
        self.bars.insert(id, evidence.encode_to_vec().into());
    }
}
