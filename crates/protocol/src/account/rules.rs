//! Who may append what to a device list. Signatures have been checked before any of this.
//!
//! Each function returns whether the event changed the account, and changes nothing if it refuses.

use bytes::Bytes;

use super::{Account, Ending, ListedDevice, ListedInvitation};
use crate::limits::{
    DAY_MS, DISPLAY_NAME_BYTES, FREE_LIST_ENTRIES, LINKING_LIST_BYTES, OPEN_LIST_BYTES,
    PERSON_DEVICES,
};
use crate::refusal::Denial;
use crate::wire::amendment::Action;
use crate::wire::list_entry::Event;
use crate::wire::{Amendment, Certificate, DeviceId, Enrolment, Grant, Link, ListHead, Reason};

impl Account {
    pub(super) fn apply(&mut self, event: Event, time_ms: u64) -> Result<bool, Denial> {
        match event {
            Event::Invited(grant) => self.register(grant),
            Event::Enrolled(enrolment) => self.enrol(enrolment, time_ms),
            Event::Amended(amendment) => self.amend(amendment, time_ms),
            Event::Expired(device) => {
                let is_due = self.listed(device)?.valid_until_ms < time_ms;
                Ok(is_due && self.end(device, Ending::Expired))
            }
        }
    }

    fn register(&mut self, grant: Grant) -> Result<bool, Denial> {
        self.check_grant(&grant)?;
        if self.invitation(&grant.key).is_some() || self.has_used(&grant.key) {
            return Ok(false);
        }
        self.serials.note(&grant);
        let Grant { handle, key, enrol_by_ms, serial, recovery: is_recovery, clerk, .. } = grant;
        self.handle = handle;
        self.invitations.push(ListedInvitation {
            key,
            enrol_by_ms,
            serial,
            is_recovery,
            clerk: clerk.map(|it| it.key),
            is_cancelled: false,
        });
        Ok(true)
    }

    fn enrol(
        &mut self,
        Enrolment { certificate, link }: Enrolment,
        time_ms: u64,
    ) -> Result<bool, Denial> {
        let certificate = Certificate::parse(certificate)?;
        let (id, grant) = (certificate.device(), &certificate.grant);
        if let Some(device) = self.device(id) {
            let another = || Reason::BadCredential.because("this key has another certificate");
            return if device.certificate == certificate { Ok(false) } else { Err(another()) };
        }
        self.check_grant(grant)?;
        let (invitation, enrol_by_ms) = match &link {
            Some(link) => (link.invitation_key.clone(), link.enrol_by_ms),
            None => (grant.key.clone(), grant.enrol_by_ms),
        };
        if self.has_used(&invitation) {
            return Err(Reason::InvitationUsed.because("another device has used this invitation"));
        }
        if self.invitation(&invitation).is_some_and(|it| it.is_cancelled) {
            return Err(Reason::Revoked.because("the invitation has been cancelled"));
        }
        if link.is_none() && self.serials.is_superseded(grant.serial, grant.recovery) {
            return Err(Reason::Revoked.because("a later recovery code has cancelled this code"));
        }
        if time_ms > enrol_by_ms {
            return Err(Reason::Expired.because("the invitation has expired"));
        }
        let sponsor = link.map(|link| self.check_link(&link, grant, time_ms)).transpose()?;
        // The authority is not limited, or a thief's devices could keep out the owner's next.
        if sponsor.is_some() && self.valid_devices().count() >= PERSON_DEVICES {
            return Err(Reason::TooLarge.because(format!("the limit is {PERSON_DEVICES} devices")));
        }
        self.limited_entries += u64::from(sponsor.is_some());
        self.handle.clone_from(&grant.handle);
        self.serials.note(grant);
        if grant.recovery && sponsor.is_none() {
            self.serials.note_recovery(grant, self.length());
        }
        self.devices.push(ListedDevice {
            id,
            invitation,
            sponsor,
            position: self.length(),
            enrolled_ms: time_ms,
            valid_until_ms: grant.valid_until_ms.max(time_ms.saturating_add(grant.term_ms)),
            ended: None,
            renewed_at: self.length() + 1,
            certificate,
        });
        Ok(true)
    }

    /// Returns the sponsor.
    fn check_link(&self, link: &Link, grant: &Grant, time_ms: u64) -> Result<DeviceId, Denial> {
        let sponsor = self.signer(DeviceId::of(self.id, &link.sponsor_key), &link.seen, time_ms)?;
        if sponsor.certificate.grant != *grant {
            return Err(
                Reason::BadCredential.because("a linked device must have its sponsor's grant")
            );
        }
        self.check_allowance(self.limited_entries, time_ms).map(|()| sponsor.id)
    }

    fn amend(&mut self, amendment: Amendment, time_ms: u64) -> Result<bool, Denial> {
        let is_by_clerk = amendment.clerk().is_some();
        let (signer, Amendment { account, seen, action, .. }) = (amendment.signer(), amendment);
        if account != self.id || self.entries.is_empty() {
            return Err(Reason::UnknownDevice.because(format!("there is no account {account}")));
        }
        // A repeat succeeds even if its signer has ended since, as one that revokes itself has.
        if let Some(Action::Revoke(device)) = action
            && self.listed(device)?.ended.is_some()
        {
            return Ok(false);
        }
        if let Some(signer) = signer {
            self.signer(signer, &seen, time_ms)?;
        }
        match (action, signer) {
            (Some(Action::Revoke(device)), _) => Ok(self.end(device, Ending::Revoked)),
            (Some(Action::Renew(_)), Some(signer)) => self.renew(signer, &seen, time_ms),
            (Some(Action::DisplayName(name)), Some(_)) => self.rename(name, &seen, time_ms),
            (Some(Action::DisplayName(name)), None) if is_by_clerk => {
                // Having seen nothing, it can replace no name.
                self.rename(name, &ListHead::default(), time_ms)
            }
            (Some(Action::Cancel(key)), None) => self.cancel(key),
            (Some(Action::Close(_) | Action::CloseWithSuccessors(_)), None) => Ok(self.close()),
            _ => Err(Reason::Forbidden.because("this signer may not make that change")),
        }
    }

    /// A renewal counts only if its signer had seen the last, so each can be used once.
    fn renew(&mut self, id: DeviceId, seen: &ListHead, time_ms: u64) -> Result<bool, Denial> {
        let (renewed_at, room) = (self.length() + 1, self.check_room(OPEN_LIST_BYTES));
        let device = self.devices.iter_mut().find(|it| it.id == id).expect("it is the signer");
        if seen.length < device.renewed_at {
            return Ok(false);
        }
        room?;
        let term_ms = device.certificate.grant.term_ms;
        let valid_until_ms = time_ms.saturating_add(term_ms);
        if valid_until_ms.saturating_sub(device.valid_until_ms) <= term_ms / 4 {
            return Err(Reason::Unavailable.because("it is too soon to renew"));
        }
        (device.valid_until_ms, device.renewed_at) = (valid_until_ms, renewed_at);
        Ok(true)
    }

    /// Likewise a display name, so an old one cannot be set again by replaying its amendment.
    fn rename(&mut self, name: String, seen: &ListHead, time_ms: u64) -> Result<bool, Denial> {
        if name.len() > DISPLAY_NAME_BYTES || name.chars().any(char::is_control) {
            let rule = format!("a display name is one line of at most {DISPLAY_NAME_BYTES} bytes");
            return Err(Reason::Invalid.because(rule));
        }
        if name == self.display_name {
            return Ok(false);
        }
        if seen.length < self.named_at {
            return Err(Reason::Invalid.because("the display name has been changed since"));
        }
        self.check_allowance(self.limited_entries, time_ms)?;
        self.limited_entries += 1;
        (self.display_name, self.named_at) = (name, self.length() + 1);
        Ok(true)
    }

    fn cancel(&mut self, key: Bytes) -> Result<bool, Denial> {
        if self.has_used(&key) {
            return Err(Reason::InvitationUsed.because("the invitation has been used"));
        }
        if let Some(listed) = self.invitations.iter_mut().find(|it| it.key == key) {
            return Ok(!std::mem::replace(&mut listed.is_cancelled, true));
        }
        self.invitations.push(ListedInvitation {
            key,
            enrol_by_ms: 0,
            serial: 0,
            is_recovery: false,
            clerk: None,
            is_cancelled: true,
        });
        Ok(true)
    }

    fn close(&mut self) -> bool {
        for device in Vec::from_iter(self.valid_devices().map(|it| it.id)) {
            self.end(device, Ending::Revoked);
        }
        !std::mem::replace(&mut self.is_closed, true)
    }

    fn end(&mut self, id: DeviceId, ending: Ending) -> bool {
        let ended = Some((ending, self.length()));
        let device = self.devices.iter_mut().find(|it| it.id == id && it.ended.is_none());
        device.map(|device| device.ended = ended).is_some()
    }

    pub(super) fn invitation(&self, key: &[u8]) -> Option<&ListedInvitation> {
        self.invitations.iter().find(|invitation| invitation.key == key)
    }

    fn listed(&self, id: DeviceId) -> Result<&ListedDevice, Denial> {
        let unknown = || Reason::BadCredential.because(format!("the account has no device {id}"));
        self.device(id).ok_or_else(unknown)
    }

    /// The one test of a device's authority: it has enrolled, has not ended or been replaced, is
    /// within its term, and signed over this same list. A full list takes no renewal, so there a term
    /// lasts until the relays end it.
    fn signer(&self, id: DeviceId, seen: &ListHead, time_ms: u64) -> Result<&ListedDevice, Denial> {
        let device = self.listed(id)?;
        match device.ended {
            Some((ending, _)) => Err(ending.denial(id)),
            None if device.valid_until_ms < time_ms && self.bytes < OPEN_LIST_BYTES => {
                Err(Ending::Expired.denial(id))
            }
            None if self.serials.has_replaced(device) => {
                Err(Reason::Forbidden.because("a recovery code has replaced this device"))
            }
            None if self.begins_with(seen) => Ok(device),
            None => Err(Reason::Invalid.because("it was signed over another device list")),
        }
    }

    fn check_grant(&self, grant: &Grant) -> Result<(), Denial> {
        if self.is_closed {
            return Err(Reason::Revoked.because("the account has been closed"));
        }
        if grant.account != self.id || !(self.entries.is_empty() || grant.handle == self.handle) {
            return Err(Reason::BadCredential.because("the grant is for another account"));
        }
        Ok(())
    }

    fn check_room(&self, limit: usize) -> Result<(), Denial> {
        match self.bytes < limit {
            true => Ok(()),
            false => Err(Reason::TooLarge.because("this account's device list is full")),
        }
    }

    pub(super) fn check_allowance(&self, used: u64, time_ms: u64) -> Result<(), Denial> {
        self.check_room(LINKING_LIST_BYTES)?;
        let days = time_ms.saturating_sub(self.opened_ms) / DAY_MS;
        match used < FREE_LIST_ENTRIES + days {
            true => Ok(()),
            false => {
                Err(Reason::TooLarge.because("this account has changed too often; wait a day"))
            }
        }
    }
}
