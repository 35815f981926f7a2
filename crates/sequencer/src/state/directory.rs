//! One shard's accounts: their device lists, their handles, and their devices' key packages.
//!
//! An account, all its devices and every handle that looks like its own are in one shard, so one
//! log orders every change to them, and no rule here depends on another shard.

mod bars;
mod renewals;

use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::limits::OPEN_LIST_BYTES;
use hawser_protocol::text::name_keys;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{
    Certificate, DeviceList, Enrolment, Grant, LastResort, ListEntry, Message, Reason, Revocation,
    SavedAccount,
};
use hawser_protocol::{Account, AccountId, Denial, DeviceId, InvitationState, ListedDevice};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(super) use self::bars::Bars;
pub(super) use self::renewals::KeptRenewals;
use super::device::Device;
use super::handle_key::HandleKey;
use crate::ending_mark::EndingMark;
use crate::paged_map::PagedMap;

/// Only the lists are kept of accounts. What every request needs is copied into each [`Device`], and
/// the rest is worked out from the list when it is wanted.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Directory {
    lists: PagedMap<AccountId, Arc<[Bytes]>>,
    /// By the skeleton of the handle. A handle is never given to another account.
    handles: PagedMap<Box<str>, AccountId>,
    devices: PagedMap<DeviceId, Arc<Device>>,
    /// The valid devices, by the end of their terms.
    terms: PagedMap<(u64, DeviceId), ()>,
    /// The other devices. A new leader looks up every member here, so it is kept apart and small.
    ended: PagedMap<DeviceId, EndingMark>,
    pub(super) last_ending: EndingMark,
    /// The accounts that had an open invitation when they last changed.
    inviting: PagedMap<AccountId, ()>,
    /// By the [`HandleKey`] of the handle. It is not stored, so that the key may change.
    #[serde(skip)]
    search_index: PagedMap<(Arc<str>, AccountId), ()>,
    /// Likewise, by the [`name_keys`] of the display name. Anyone may take any name, so these are
    /// kept out of the way of a lookup by handle.
    #[serde(skip)]
    name_index: PagedMap<(Arc<str>, AccountId), ()>,
    /// These two are new in format 16.
    #[serde(skip)]
    pub(super) bars: Bars,
    #[serde(skip)]
    pub(super) renewals: KeptRenewals,
}

impl Serialize for Directory {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, to)
    }
}

impl<'de> Deserialize<'de> for Directory {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let stored = Self::deserialize(from)?;
        let keys = stored.lists.iter().map(|(id, _)| (stored.search_entry(*id), ()));
        let names =
            stored.lists.iter().flat_map(|(id, _)| name_entries(&stored.display_name(*id), *id));
        let name_index = names.map(|it| (it, ())).collect();
        Ok(Self { search_index: keys.collect(), name_index, ..stored })
    }
}

fn name_entries(name: &str, id: AccountId) -> impl Iterator<Item = (Arc<str>, AccountId)> + use<> {
    name_keys(name).map(move |key| (key.into(), id))
}

/// What an entry that was appended to a device list did.
pub(crate) struct Appended {
    /// The new entry, and the devices that were valid before it and still are.
    pub(crate) news: DeviceList,
    pub(crate) audience: Vec<DeviceId>,
    pub(crate) ended: Vec<DeviceId>,
    /// The valid devices whose invitations are earlier than that of another.
    pub(crate) superseded: Vec<DeviceId>,
    pub(crate) is_closed: bool,
}

impl Directory {
    pub(crate) fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    pub(crate) fn device_count(&self) -> usize {
        self.devices.len()
    }

    pub(crate) fn device(&self, id: DeviceId) -> Option<&Device> {
        self.devices.get(&id).map(Arc::as_ref)
    }

    pub(crate) fn prefetch_device(&self, id: DeviceId) {
        self.devices.prefetch(&id, Arc::as_ptr);
    }

    pub(crate) fn has_ended(&self, id: DeviceId) -> bool {
        self.ended.get(&id).is_some()
    }

    pub(crate) fn is_revoked(&self, id: DeviceId) -> bool {
        self.device(id).is_some_and(|it| it.ended == Some(hawser_protocol::Ending::Revoked))
    }

    pub(crate) fn ended(&self) -> impl Iterator<Item = DeviceId> {
        self.ended.iter().map(|(id, _)| *id)
    }

    pub(super) fn ending_mark(&self, id: DeviceId) -> Option<EndingMark> {
        self.ended.get(&id).copied()
    }

    pub(crate) fn device_mut(&mut self, id: DeviceId) -> Option<&mut Device> {
        self.devices.get_mut(&id).map(Arc::make_mut)
    }

    /// An account's encoded entries: none if there is no such account.
    pub(crate) fn entries(&self, id: AccountId) -> &[Bytes] {
        self.lists.get(&id).map_or(&[], Arc::as_ref)
    }

    pub(crate) fn lists(&self) -> impl Iterator<Item = (AccountId, &[Bytes])> {
        self.lists.iter().map(|(id, entries)| (*id, &**entries))
    }

    /// An account, in time proportional to its list.
    pub(crate) fn account(&self, id: AccountId) -> Account {
        crate::steps::count(self.entries(id).len());
        Account::replay(id, self.entries(id)).unwrap_or_else(|_| Account::new(id))
    }

    /// The encoded certificate that a device enrolled with.
    pub(crate) fn certificate(&self, device: &Device) -> Bytes {
        let entry = self.entries(device.account).get(device.position as usize);
        match entry.and_then(|entry| ListEntry::decode(entry.clone()).ok()?.event) {
            Some(Event::Enrolled(enrolment)) => enrolment.certificate,
            _ => Bytes::new(),
        }
    }

    /// Whether a recovery code has been used since a device enrolled, without replaying its list.
    pub(crate) fn is_replaced(&self, device: &Device) -> bool {
        let is_recovery = |entry: &Bytes| match ListEntry::decode(entry.clone()).map(|it| it.event)
        {
            Ok(Some(Event::Enrolled(Enrolment { certificate, link: None }))) => {
                Certificate::decode(certificate).is_ok_and(|it| it.grant.recovery)
            }
            _ => false,
        };
        self.entries(device.account).iter().skip(device.position as usize + 1).any(is_recovery)
    }

    pub(crate) fn enrolled_ms(&self, device: &Device) -> u64 {
        let entry = self.entries(device.account).get(device.position as usize);
        entry.and_then(|entry| ListEntry::decode(entry.clone()).ok()).map_or(0, |it| it.time_ms)
    }

    /// The evidence that a device has ended, without replaying its list.
    pub(super) fn revocation(&self, id: DeviceId) -> Option<Revocation> {
        if let Some(bar) = self.bar_of(id) {
            return bar.amendment.is_some().then_some(bar);
        }
        let device = self.device(id).filter(|device| device.ended.is_some())?;
        let entry = self.entries(device.account).get(device.ended_at as usize)?;
        Revocation::from_entry(id, entry, |signer| Some(self.certificate(self.device(signer)?)))
    }

    /// The handle of an account, without replaying its list.
    pub(crate) fn handle(&self, id: AccountId) -> Option<String> {
        self.first_grant(id).map(|grant| grant.handle)
    }

    /// The grant that opened an account.
    pub(crate) fn first_grant(&self, id: AccountId) -> Option<Grant> {
        match ListEntry::decode(self.entries(id).first()?.clone()).ok()?.event? {
            Event::Invited(grant) => Some(grant),
            Event::Enrolled(it) => Some(Certificate::decode(it.certificate).ok()?.grant),
            Event::Amended(_) | Event::Expired(_) => None,
        }
    }

    /// The display name of an account, without replaying its list.
    fn display_name(&self, id: AccountId) -> String {
        let name = |entry: &Bytes| {
            let Event::Amended(it) = ListEntry::decode(entry.clone()).ok()?.event? else {
                return None;
            };
            if let Action::DisplayName(name) = it.action? { Some(name) } else { None }
        };
        self.entries(id).iter().skip(1).rev().find_map(name).unwrap_or_default()
    }

    /// The accounts in order of their handles' skeletons, from this one on.
    pub(crate) fn accounts_from<'a>(
        &'a self,
        skeleton: &str,
    ) -> impl Iterator<Item = (&'a str, AccountId)> + use<'a> {
        let handles = self.handles.iter_from(skeleton).inspect(|_| crate::steps::count(1));
        handles.map(|(skeleton, id)| (&**skeleton, *id))
    }

    /// The accounts in order of their handles' search keys, from this one on.
    pub(crate) fn search_from<'a>(
        &'a self,
        key: &str,
    ) -> impl Iterator<Item = (&'a str, AccountId)> + use<'a> {
        let entries = self.search_index.iter_from(&(key.into(), AccountId::default()));
        entries.inspect(|_| crate::steps::count(1)).map(|((key, id), ())| (&**key, *id))
    }

    /// The same by their display names' keys. An account may come twice.
    pub(crate) fn search_names_from<'a>(
        &'a self,
        key: &str,
    ) -> impl Iterator<Item = (&'a str, AccountId)> + use<'a> {
        let entries = self.name_index.iter_from(&(key.into(), AccountId::default()));
        entries.inspect(|_| crate::steps::count(1)).map(|((key, id), ())| (&**key, *id))
    }

    fn search_entry(&self, id: AccountId) -> (Arc<str>, AccountId) {
        (HandleKey::of(&self.handle(id).unwrap_or_default()).whole().into(), id)
    }

    /// The accounts that may have an open invitation, from this one on.
    pub(crate) fn inviting_from(&self, id: AccountId) -> impl Iterator<Item = AccountId> {
        self.inviting.iter_from(&id).map(|(id, ())| *id)
    }

    /// The valid devices whose terms ended before this time, but for those that are excused.
    pub(crate) fn overdue(&self, time_ms: u64) -> impl Iterator<Item = DeviceId> {
        let terms = self.terms.iter().map(|(term, ())| term);
        let over = terms.take_while(move |(until_ms, _)| *until_ms < time_ms);
        over.map(|(_, device)| *device).filter(move |device| !self.is_excused(*device, time_ms))
    }

    /// When the next term ends, from this time on.
    pub(crate) fn next_term_end(&self, time_ms: u64) -> Option<u64> {
        self.terms.iter_from(&(time_ms, DeviceId::default())).next().map(|(term, ())| term.0)
    }

    /// Whether a device is in use, and its list has no room for a renewal. Its term then runs from when
    /// it last replaced its last resort, as every device does that connects after half a term, if not sooner.
    fn is_excused(&self, id: DeviceId, time_ms: u64) -> bool {
        self.device(id).is_some_and(|device| {
            let grant = Certificate::decode(self.certificate(device)).unwrap_or_default().grant;
            let bytes = || self.entries(device.account).iter().map(Bytes::len).sum::<usize>();
            time_ms <= device.last_resort_ms.saturating_add(grant.term_ms)
                && bytes() >= OPEN_LIST_BYTES
        })
    }

    /// Refuses to open an account under a handle that is taken. That is final, as none is given up.
    pub(crate) fn check_handle(&self, id: AccountId, skeleton: &str) -> Result<(), Denial> {
        match self.entries(id).is_empty() && self.handles.get(skeleton).is_some() {
            true => {
                Err(Reason::HandleTaken.because("another account has this handle, or one like it"))
            }
            false => Ok(()),
        }
    }

    /// Appends to an account's list, if its rules allow. `skeleton` is that of the handle in the
    /// entry, if it has one. Returns `None` for a repeat. Anything else must also pass `if_new`.
    /// With `revocations`, of which there may be none, it must be [admitted](Account::admit).
    pub(super) fn append(
        &mut self,
        id: AccountId,
        entry: ListEntry,
        revocations: Option<Vec<ListEntry>>,
        skeleton: &str,
        time_ms: u64,
        if_new: Result<(), Denial>,
    ) -> Result<Option<Appended>, Denial> {
        if matches!(entry.event, Some(Event::Expired(_)))
            && let Some(renewed) = self.renew_overdue(id, time_ms)
        {
            return Ok(Some(renewed));
        }
        let mut account = self.account(id);
        let position = account.head().length;
        let old_name = account.display_name().to_owned();
        self.check_handle(id, skeleton)?;
        let is_new = match revocations {
            Some(revocations) => account.admit(entry, revocations, time_ms)?,
            None => account.append(entry, time_ms)?,
        };
        if !is_new {
            return Ok(None);
        }
        if_new?;
        Ok(Some(self.store(&account, position, &old_name, skeleton, time_ms)))
    }

    /// Takes an account from a backup, unless the shard has it, or its list breaks a rule.
    pub(super) fn restore(&mut self, saved: &SavedAccount, time_ms: u64) -> Option<Appended> {
        let DeviceList { account: id, entries, .. } = &saved.list;
        // Slices would keep the whole entry of the log in memory.
        let copy = |bytes: &Bytes| Bytes::copy_from_slice(bytes);
        let account = Account::replay(*id, &Vec::from_iter(entries.iter().map(copy))).ok()?;
        if entries.is_empty() || !self.entries(*id).is_empty() {
            return None;
        }
        let appended = self.store(&account, 0, "", &saved.skeleton, time_ms);
        for LastResort { device, key_package, stocked_ms } in &saved.last_resorts {
            if let Some(device) = self.device_mut(*device).filter(|it| it.ended.is_none()) {
                (device.last_resort, device.last_resort_ms) = (copy(key_package), *stocked_ms);
            }
        }
        Some(appended)
    }

    /// Keeps an account whose list has grown from this position, and indexes what is new in it.
    fn store(
        &mut self,
        account: &Account,
        position: u64,
        old_name: &str,
        skeleton: &str,
        time_ms: u64,
    ) -> Appended {
        let id = account.id();
        self.lists.insert(id, account.entries().into());
        if account.display_name() != old_name {
            name_entries(old_name, id).for_each(|it| _ = self.name_index.remove(&it));
            name_entries(account.display_name(), id)
                .for_each(|it| _ = self.name_index.insert(it, ()));
        }
        if position == 0 {
            self.handles.insert(skeleton.into(), id);
            self.search_index.insert(self.search_entry(id), ());
        }
        match account.invitations(time_ms).find(|(_, state)| *state == InvitationState::Open) {
            Some(_) => self.inviting.insert(id, ()),
            None => self.inviting.remove(&id),
        };
        let ends_here = |device: &&ListedDevice| device.ended.is_some_and(|(_, at)| at >= position);
        let ended = || account.devices().iter().filter(ends_here);
        if ended().next().is_some() {
            self.last_ending = self.last_ending.next(time_ms);
        }
        account.valid_devices().chain(ended()).for_each(|device| self.index(id, device));
        let audience = account.valid_devices().filter(|device| device.position < position);
        let entries = account.entries()[position as usize..].into();
        let serial = |device: &ListedDevice| device.certificate.grant.serial;
        let latest = account.valid_devices().map(serial).max().unwrap_or(0);
        let superseded = account.valid_devices().filter(|device| serial(device) < latest);
        Appended {
            news: DeviceList { account: id, from: position, entries },
            audience: audience.map(|device| device.id).collect(),
            ended: ended().map(|device| device.id).collect(),
            superseded: superseded.map(|device| device.id).collect(),
            is_closed: account.is_closed(),
        }
    }

    /// Brings a device's record, and its place among the terms, in line with the list.
    fn index(&mut self, account: AccountId, listed: &ListedDevice) {
        let &ListedDevice { id, position, valid_until_ms, ended, .. } = listed;
        if ended.is_none() && self.is_barred(id) {
            return;
        }
        if self.device(id).is_none() {
            self.devices.insert(id, Arc::new(Device::new(account, position)));
        }
        let device = self.device_mut(id).expect("it was just inserted");
        let old_until_ms = std::mem::replace(&mut device.valid_until_ms, valid_until_ms);
        if let Some((ending, position)) = ended {
            device.end(ending, position);
            self.ended.insert(id, self.last_ending);
            self.bars.remove(&id);
        }
        if ended.is_some() || old_until_ms != valid_until_ms {
            self.renewals.remove(&id);
        }
        self.terms.remove(&(old_until_ms, id));
        if ended.is_none() {
            self.terms.insert((valid_until_ms, id), ());
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_mls::SigningKey;
    use hawser_mls::rand_core::SeedableRng;
    use hawser_protocol::limits::DAY_MS;
    use hawser_protocol::{Authority, Identity, Terms};

    use super::*;

    /// Bug N114. The padding stands for thousands of entries.
    #[test]
    fn a_device_whose_list_is_full_expires_only_after_a_whole_term_unused() {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let (authority, id) =
            (Authority::new(SigningKey::generate(rng)), AccountId::from_seed("ana", &[]));
        let invitation = authority.invite(<_>::default(), Terms::new(id, "ana", 0), rng).unwrap();
        let phone = Identity::enrol_unchecked(&invitation, SigningKey::generate(rng)).unwrap();
        let entry =
            ListEntry { event: Some(Event::Enrolled(phone.enrolment().clone())), ..<_>::default() };
        let mut directory = Directory::default();
        directory.append(id, entry, None, "ana", 0, Ok(())).unwrap();
        directory.device_mut(phone.device()).unwrap().stock(
            1,
            0,
            "package".into(),
            700 * DAY_MS,
            0,
        );
        let overdue = |it: &Directory| [731, 1431].map(|day| it.overdue(day * DAY_MS).count());
        assert_eq!(overdue(&directory), [1, 1]);

        let padded = [directory.entries(id), &[vec![0; OPEN_LIST_BYTES].into()]].concat();
        directory.lists.insert(id, padded.into());
        assert_eq!(overdue(&directory), [0, 1]);
    }
}
