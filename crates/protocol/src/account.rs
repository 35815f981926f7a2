//! An account's device list, and the rules by which it grows.
//!
//! The list is append-only, and each entry holds the hash of the one before. A device that signs an
//! entry also signs the head of the list as it knew it, so a relay cannot show that entry without
//! all that its signer had seen. The head need not be the latest: otherwise a thief could keep a
//! revocation out for ever by appending faster than the owner.
//!
//! The relay and devices run these same rules. `SECURITY.md` has them as a table.

mod admission;
mod clerks;
mod recovery;
mod reservation;
mod rules;
mod serials;

use bytes::Bytes;

use self::serials::Serials;
use crate::refusal::Denial;
use crate::trust::Trust;
use crate::wire::list_entry::Event;
use crate::wire::{
    AccountId, Certificate, DeviceId, DeviceList, ListEntry, ListHead, Message, Reason, Revocation,
};

/// What an account's device list adds up to.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Account {
    id: AccountId,
    /// Empty until the first entry.
    handle: String,
    display_name: String,
    is_closed: bool,
    /// Each is an encoded [`ListEntry`].
    entries: Vec<Bytes>,
    /// Their total length.
    bytes: usize,
    devices: Vec<ListedDevice>,
    invitations: Vec<ListedInvitation>,
    /// The time of the first entry, and of the last.
    opened_ms: u64,
    changed_ms: u64,
    /// How many entries have counted against [`FREE_LIST_ENTRIES`](crate::limits::FREE_LIST_ENTRIES).
    limited_entries: u64,
    /// How many have counted against the like allowance that clerks have.
    clerk_entries: u64,
    /// The list's length when the display name was last set.
    named_at: u64,
    serials: Serials,
}

/// A device that has enrolled in an account.
#[derive(Debug, Clone, PartialEq)]
pub struct ListedDevice {
    /// Its id.
    pub id: DeviceId,
    /// Its certificate.
    pub certificate: Certificate,
    /// The key of the invitation that it used.
    pub invitation: Bytes,
    /// The device that linked it, unless the authority invited it.
    pub sponsor: Option<DeviceId>,
    /// The position of its enrolment in the list.
    pub position: u64,
    /// The time of its enrolment.
    pub enrolled_ms: u64,
    /// It expires after this time, unless it renews.
    pub valid_until_ms: u64,
    /// How it ended, with the position of the entry that ended it.
    pub ended: Option<(Ending, u64)>,
    /// The list's length when its present term began.
    renewed_at: u64,
}

/// The ways in which a device ends. Each is final.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// It was revoked, or its account was closed.
    Revoked,
    /// It did not renew in time.
    Expired,
}

/// An invitation of the authority's that the list has registered or cancelled.
#[derive(Debug, Clone, PartialEq)]
pub struct ListedInvitation {
    /// Its grant key.
    pub key: Bytes,
    /// It must be used by this time.
    pub enrol_by_ms: u64,
    /// Its grant's serial, or 0 if it was cancelled without being registered.
    pub serial: u64,
    /// Whether it is a recovery code.
    pub is_recovery: bool,
    /// The public key of the clerk who made it, if one did.
    pub clerk: Option<Bytes>,
    is_cancelled: bool,
}

/// What has become of an invitation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InvitationState {
    /// It can still be used.
    Open,
    /// A device has enrolled with it.
    Used,
    /// Its time ran out.
    Expired,
    /// The authority cancelled it or closed the account, or a recovery code has superseded it.
    Cancelled,
}

impl Ending {
    /// Why this device may no longer act.
    pub fn denial(self, device: DeviceId) -> Denial {
        match self {
            Self::Revoked => Reason::Revoked.because(format!("device {device} has been revoked")),
            Self::Expired => Reason::Expired.because(format!("device {device} has expired")),
        }
    }
}

impl Revocation {
    /// The evidence in the encoded entry that ended a device, given its account's certificates.
    pub fn from_entry(
        device: DeviceId,
        entry: &Bytes,
        certificate: impl FnOnce(DeviceId) -> Option<Bytes>,
    ) -> Option<Self> {
        let ListEntry { event, countersignature, .. } = decode(entry).ok()?;
        let amendment = if let Some(Event::Amended(it)) = event { Some(it) } else { None };
        let revoker = amendment.as_ref().and_then(|it| certificate(it.signer()?));
        Some(Self { device, amendment, revoker: revoker.unwrap_or_default(), countersignature })
    }
}

impl ListedDevice {
    /// From this time on, the device should renew.
    pub fn renew_from_ms(&self) -> u64 {
        self.valid_until_ms.saturating_sub(self.certificate.grant.term_ms / 2)
    }
}

impl Account {
    /// An account with an empty list.
    pub fn new(id: AccountId) -> Self {
        Self { id, ..Self::default() }
    }

    /// The account that has this whole list, if every signature holds and every rule is kept.
    pub fn verify(list: &DeviceList, trust: &Trust) -> Result<Self, Denial> {
        let mut account = Self::new(list.account);
        list.entries.iter().try_for_each(|entry| account.extend(entry.clone(), trust))?;
        Ok(account)
    }

    /// The same without checking signatures, for entries that the caller has checked before.
    pub fn replay(id: AccountId, entries: &[Bytes]) -> Result<Self, Denial> {
        let mut account = Self::new(id);
        entries.iter().try_for_each(|entry| account.follow(decode(entry)?, entry.clone()))?;
        Ok(account)
    }

    /// Checks and takes the next entry of the list, as a relay has served it.
    pub fn extend(&mut self, encoded: Bytes, trust: &Trust) -> Result<(), Denial> {
        let entry = decode(&encoded)?;
        entry.event.iter().try_for_each(|event| trust.verify_event(event))?;
        if let Some(Event::Amended(amendment)) = &entry.event
            && amendment.needs_countersignature()
        {
            trust.verify_countersignature(amendment, entry.countersignature.as_ref())?;
        }
        self.follow(entry, encoded)
    }

    /// Appends an entry whose signatures have been checked, at this time. Returns whether it did,
    /// as a repeat changes nothing. Nor does an entry that is refused.
    pub fn append(&mut self, entry: ListEntry, time_ms: u64) -> Result<bool, Denial> {
        let (previous, time_ms) = (self.head().hash, time_ms.max(self.changed_ms));
        let entry = ListEntry { previous, time_ms, ..entry };
        let encoded = entry.encode_to_vec().into();
        self.take(entry, encoded)
    }

    fn follow(&mut self, entry: ListEntry, encoded: Bytes) -> Result<(), Denial> {
        let is_next = entry.previous == self.head().hash && entry.time_ms >= self.changed_ms;
        match is_next && self.take(entry, encoded)? {
            true => Ok(()),
            false => Err(Reason::Invalid.because("an entry does not continue the device list")),
        }
    }

    fn take(&mut self, entry: ListEntry, encoded: Bytes) -> Result<bool, Denial> {
        let event = entry.event.ok_or_else(|| Reason::Malformed.because("an empty entry"))?;
        let is_counted = self.check_clerk(&event, entry.time_ms)?;
        let is_new = self.apply(event, entry.time_ms)?;
        if is_new {
            self.clerk_entries += u64::from(is_counted);
            if self.entries.is_empty() {
                self.opened_ms = entry.time_ms;
            }
            self.changed_ms = entry.time_ms;
            self.bytes += encoded.len();
            self.entries.push(encoded);
        }
        Ok(is_new)
    }

    /// Its id.
    pub fn id(&self) -> AccountId {
        self.id
    }

    /// Its handle, or nothing while the list is empty.
    pub fn handle(&self) -> &str {
        &self.handle
    }

    /// Its display name, which may be empty.
    pub fn display_name(&self) -> &str {
        &self.display_name
    }

    /// The time of its first entry.
    pub fn opened_ms(&self) -> u64 {
        self.opened_ms
    }

    /// Whether the authority has closed it.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// The list, each entry encoded.
    pub fn entries(&self) -> &[Bytes] {
        &self.entries
    }

    /// The list's length, and the hash that stands for all of it.
    pub fn head(&self) -> ListHead {
        ListHead { length: self.length(), hash: hash_of(self.entries.last()) }
    }

    /// Every device that has ever enrolled, in order.
    pub fn devices(&self) -> &[ListedDevice] {
        &self.devices
    }

    /// One of them.
    pub fn device(&self, id: DeviceId) -> Option<&ListedDevice> {
        self.devices.iter().rfind(|device| device.id == id)
    }

    /// The device that used the invitation with this key.
    pub fn invited_by(&self, invitation: &[u8]) -> Option<&ListedDevice> {
        self.devices.iter().find(|device| device.invitation == invitation)
    }

    /// Those that have not ended.
    pub fn valid_devices(&self) -> impl Iterator<Item = &ListedDevice> {
        self.devices.iter().filter(|device| device.ended.is_none())
    }

    /// The invitations that the authority has registered or cancelled, as they stand at this time.
    pub fn invitations(
        &self,
        time_ms: u64,
    ) -> impl Iterator<Item = (&ListedInvitation, InvitationState)> {
        self.invitations.iter().map(move |it| match it {
            _ if self.has_used(&it.key) => (it, InvitationState::Used),
            _ if it.is_cancelled || self.is_closed => (it, InvitationState::Cancelled),
            _ if self.serials.is_superseded(it.serial, it.is_recovery) => {
                (it, InvitationState::Cancelled)
            }
            _ if it.enrol_by_ms < time_ms => (it, InvitationState::Expired),
            _ => (it, InvitationState::Open),
        })
    }

    /// The evidence that a device has ended, if it has.
    pub fn revocation(&self, device: DeviceId) -> Option<Revocation> {
        let (_, position) = self.device(device)?.ended?;
        let certificate = |id| Some(self.device(id)?.certificate.encode_to_vec().into());
        Revocation::from_entry(device, &self.entries[position as usize], certificate)
    }

    /// The evidence that the account has been closed, if it has.
    pub fn closure(&self) -> Option<Revocation> {
        let evidence = |entry| Revocation::from_entry(DeviceId::default(), entry, |_| None);
        self.entries.iter().rev().filter_map(evidence).find(|it| it.closed_account().is_some())
    }

    fn length(&self) -> u64 {
        self.entries.len() as u64
    }

    fn has_used(&self, invitation: &[u8]) -> bool {
        self.invited_by(invitation).is_some()
    }

    /// Whether the list begins with the entries that this head stands for.
    pub fn begins_with(&self, head: &ListHead) -> bool {
        let prefix =
            usize::try_from(head.length).ok().and_then(|length| self.entries.get(..length));
        prefix.is_some_and(|prefix| hash_of(prefix.last()) == head.hash)
    }
}

fn hash_of(entry: Option<&Bytes>) -> Bytes {
    entry.map(|it| Bytes::copy_from_slice(&hawser_mls::hash(&[it]))).unwrap_or_default()
}

fn decode(entry: &Bytes) -> Result<ListEntry, Denial> {
    ListEntry::decode(entry.clone()).map_err(|error| Reason::Malformed.because(error))
}
