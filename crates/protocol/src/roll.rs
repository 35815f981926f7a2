//! A group's roll: the accounts that belong to it, whether or not they have a device in it now.
//!
//! An account with a leaf is on the roll, and its leaves usually say all about its [`Place`]. An
//! entry in the group's [app data](hawser_mls::AppData) holds only what they do not. So most groups
//! store nothing, and a group that release 0.1.0 made has a roll as it stands.

mod entry;
mod settlement;

use hawser_mls::{Member, PublicGroup};

use self::entry::Entry;
pub use self::settlement::{Settlement, next_app_data};
use crate::limits::{GROUP_MEMBERS, ROLL_ENTRIES_PER_LEAF, SPARE_ROLL_ENTRIES};
use crate::wire::{AccountId, Certificate, DeviceId, Grant, Reservation, RollNote};

/// No release's last resort has expired this soon after it was made.
pub const LEAST_ABSENCE_MS: u64 = 300 * 24 * 60 * 60 * 1000;

/// The roll of a group in one epoch.
#[derive(Debug, Clone, Copy)]
pub struct Roll<'a>(&'a PublicGroup);

/// One account's membership of a group.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Place {
    /// Whose it is.
    pub account: AccountId,
    /// That account's handle.
    pub handle: String,
    /// The first epoch of the membership. Changing devices does not break it.
    pub since: u64,
    /// The account's invitations with lower serials are spent in this group.
    pub next_serial: u64,
    /// The account's members, in order. With none, the place is *vacant*.
    pub devices: Vec<DeviceId>,
    /// Who reserved the place, until a second device has come or the first has gone.
    pub adder: Option<DeviceId>,
}

impl<'a> Roll<'a> {
    /// The roll of this group.
    pub fn of(group: &'a PublicGroup) -> Self {
        Self(group)
    }

    /// An account's place, in O(log n).
    pub fn place(self, account: AccountId) -> Option<Place> {
        let leaves = Vec::from_iter(self.leaves(account));
        let stored = self.entry(account);
        let came_together = leaves.windows(2).all(|pair| pair[0].since() == pair[1].since());
        let adder = stored.as_ref().and_then(|it| it.adder).filter(|_| came_together);
        let entries = stored.into_iter().chain(leaves.iter().copied().map(Entry::implied_by));
        let Entry { handle, since, next_serial, .. } = entries.reduce(Entry::merge)?;
        let mut devices = Vec::from_iter(leaves.iter().map(|it| DeviceId::from(it.id())));
        devices.sort_unstable();
        let adder = adder.map(|(device, _)| device);
        Some(Place { account, handle, since, next_serial, devices, adder })
    }

    /// Whether an account has a place.
    pub fn contains(self, account: AccountId) -> bool {
        self.leaves(account).next().is_some() || self.entry(account).is_some()
    }

    /// The places that have no device, in order of account. It visits every stored entry.
    pub fn vacancies(self) -> impl Iterator<Item = Place> + use<'a> {
        let accounts = self.0.app_data().iter().map(|(key, _)| AccountId::from_bytes(*key));
        let vacant = accounts.filter(move |account| self.leaves(*account).next().is_none());
        vacant.filter_map(move |account| self.place(account))
    }

    /// Whether any member may add a device that has this grant.
    pub fn is_due(self, grant: &Grant, time_ms: u64) -> bool {
        time_ms <= grant.seat_by_ms() && self.is_unspent(grant)
    }

    /// Whether this grant's owner has a place, in which its serial is not spent.
    pub fn is_unspent(self, grant: &Grant) -> bool {
        self.place(grant.account)
            .is_some_and(|place| place.next_serial <= grant.serial && place.handle == grant.handle)
    }

    /// Whether a device that has no seat can have outlasted its key packages, and its owner's place was
    /// reserved. No device may have been removed from that place, as this could be the one.
    pub fn is_reserved_for(self, certificate: &Certificate, time_ms: u64) -> bool {
        let grant = &certificate.grant;
        let issued_ms = grant.issued_ms();
        issued_ms.saturating_add(LEAST_ABSENCE_MS) <= time_ms
            && self.0.member_by_id(certificate.device().into()).is_none()
            && self.entry(grant.account).is_some_and(|entry| {
                // Once it is filled, a place waits only for the devices that its reserver knew of.
                let is_awaited =
                    grant.serial < entry.next_serial || self.leaves(grant.account).next().is_none();
                // Any removal rewrites the entry, without its adder.
                entry.adder.is_some() && is_awaited && entry.handle == grant.handle
            })
    }

    /// Whether a device has no seat, and would be [due](Self::is_due) one whatever its serial.
    pub fn may_pass_over(self, certificate: &Certificate, time_ms: u64) -> bool {
        let grant = &certificate.grant;
        time_ms <= grant.seat_by_ms()
            && self.place(grant.account).is_some_and(|place| {
                !place.devices.contains(&certificate.device()) && place.handle == grant.handle
            })
    }

    /// Whether a device's owner has a place with no device in it.
    pub fn is_vacant_for(self, grant: &Grant) -> bool {
        let place = self.place(grant.account);
        place.is_some_and(|place| place.devices.is_empty() && place.handle == grant.handle)
    }

    /// How many more devices the group can take. `None` if it has too many, or too many entries.
    pub fn room(self) -> Option<usize> {
        let entries = self.0.app_data().len().saturating_sub(SPARE_ROLL_ENTRIES);
        GROUP_MEMBERS.checked_sub(self.0.member_count() + entries.div_ceil(ROLL_ENTRIES_PER_LEAF))
    }

    /// Whether the group can take so many more devices, and then still one for each vacant place. Members
    /// do not judge commits by this. It takes O(n) only in a group that is nearly full.
    pub fn has_spare_seats(self, count: usize) -> bool {
        let spare = self.room().and_then(|it| it.checked_sub(count));
        spare.is_some_and(|it| self.0.app_data().len() <= it || self.vacancies().nth(it).is_none())
    }

    /// The note for a commit that ends this epoch, and reserves these places.
    pub fn note(self, reservations: Vec<Reservation>) -> RollNote {
        RollNote { roll_hash: self.0.app_data().hash().to_vec().into(), reservations }
    }

    /// Of the accounts that have a member besides these, which must be sorted: the first that is
    /// named, or else that of longest standing.
    pub(crate) fn successor(self, named: &[AccountId], besides: &[DeviceId]) -> Option<AccountId> {
        let stays = |it: &Member| besides.binary_search(&it.id().into()).is_err();
        let named = named.iter().copied().find(|account| self.leaves(*account).any(stays));
        named.or_else(|| self.most_senior(besides))
    }

    fn most_senior(self, besides: &[DeviceId]) -> Option<AccountId> {
        let staying = self.0.members().filter(|it| besides.binary_search(&it.id().into()).is_err());
        let rank = |member: &Member| {
            let account = Certificate::of(member).account();
            (self.entry(account).map_or(u64::MAX, |it| it.since).min(member.since().0), account)
        };
        staying.map(rank).min().map(|(_, account)| account)
    }

    /// A device's id ends as its account's does, so very few certificates are read.
    fn leaves(self, account: AccountId) -> impl Iterator<Item = &'a Member> {
        let likely = self.0.members_by_id_suffix(account.partition().to_be_bytes());
        likely.filter(move |member| Certificate::of(member).account() == account)
    }

    fn entry(self, account: AccountId) -> Option<Entry> {
        Entry::decode(self.0.app_data().get(&account.to_bytes())?)
    }
}
