//! What a commit does to the roll.
//!
//! A place ends with its last leaf, unless the warrants show that each leaf which goes was revoked or
//! has expired, and neither remove the person nor close the account. Devices that the same commit
//! adds make no difference, so a committer knows the outcome before it picks others' proposals.

use std::collections::{BTreeMap, BTreeSet};

use hawser_mls::{AppData, CommitSummary, Member, PublicGroup};

use super::entry::Entry;
use super::{Place, Roll};
use crate::wire::amendment::Action;
use crate::wire::{
    AccountId, Certificate, DeviceId, Policy, Removal, Reservation, Revocation, RollNote, Warrants,
};

/// What becomes of the places that a commit's removals and warrants are about.
#[derive(Debug, Default)]
pub struct Settlement<'a> {
    /// The accounts whose places end, in order.
    pub struck: Vec<AccountId>,
    /// The last devices of the accounts whose places stay, in order.
    pub vacating: Vec<DeviceId>,
    /// The Removals without which some of those places would not end.
    pub decisive: Vec<&'a Removal>,
    /// For each of those accounts, what is stored from now on.
    entries: BTreeMap<AccountId, Option<Entry>>,
}

impl Revocation {
    /// Whether the device revoked itself, which is a way to leave all its groups.
    pub fn is_own(&self) -> bool {
        self.amendment.as_ref().is_some_and(|it| it.signer() == Some(self.device))
    }

    /// The account that this says has been off-boarded. No signature is checked.
    pub fn closed_account(&self) -> Option<AccountId> {
        let amendment = self.amendment.as_ref()?;
        matches!(amendment.action, Some(Action::Close(_) | Action::CloseWithSuccessors(_)))
            .then_some(amendment.account)
    }

    /// Whom its closure names to succeed that account, in order of preference.
    pub fn successors(&self) -> impl Iterator<Item = AccountId> {
        let ids = match self.amendment.as_ref().and_then(|it| it.action.as_ref()) {
            Some(Action::CloseWithSuccessors(ids)) => &ids[..],
            _ => &[],
        };
        ids.as_chunks().0.iter().map(|id| AccountId::from_bytes(*id))
    }
}

impl Warrants {
    /// Whom the closures of these admins name to succeed them, in order of preference. Only the first
    /// closure of an account in `struck`, which is sorted, counts, as no other's signature is checked.
    pub fn successors(&self, policy: &Policy, struck: &[AccountId]) -> Vec<AccountId> {
        let going = policy.admins.iter().filter(|it| struck.binary_search(it).is_ok());
        let (mut unread, mut successors) = (BTreeSet::from_iter(going), Vec::new());
        for revocation in &self.revocations {
            if revocation.closed_account().is_some_and(|it| unread.remove(&it)) {
                successors.extend(revocation.successors());
            }
        }
        successors
    }
}

impl Roll<'_> {
    /// Settles a commit that removes these members, which must be sorted. It takes revocations at
    /// their word, and [`judge_commit`](crate::rules::judge_commit) checks them.
    pub fn settle<'a>(self, removed: &[DeviceId], warrants: &'a Warrants) -> Settlement<'a> {
        let goes = |device: &DeviceId| removed.binary_search(device).is_ok();
        let lost = warrants.revocations.iter().filter(|it| !it.is_own());
        let ended = BTreeSet::from_iter(lost.map(|it| it.device));
        let closed = warrants.revocations.iter().filter_map(Revocation::closed_account);
        let closed = BTreeSet::from_iter(closed);
        let members = removed.iter().filter_map(|it| self.0.member_by_id((*it).into()));
        let mut accounts = BTreeSet::from_iter(members.map(|it| Certificate::of(it).account()));
        accounts.extend(warrants.removals.iter().flat_map(|it| &it.accounts).chain(&closed));

        let (mut settlement, mut vacant) = (Settlement::default(), BTreeMap::new());
        for place in accounts.into_iter().filter_map(|account| self.place(account)) {
            let account = place.account;
            let staying = self.leaves(account).filter(|it| !goes(&it.id().into()));
            match staying.map(Entry::implied_by).reduce(Entry::merge) {
                Some(_) if !place.devices.iter().any(goes) => {}
                Some(implied) => {
                    let entry = Some(entry_of(&place)).filter(|it| *it != implied);
                    settlement.entries.insert(account, entry);
                }
                None if closed.contains(&account) => settlement.strike(account),
                None if place.devices.iter().all(|it| ended.contains(it)) => {
                    vacant.insert(account, place);
                }
                None => settlement.strike(account),
            }
        }
        for removal in &warrants.removals {
            let struck = self.struck_by(removal, &vacant);
            settlement.decisive.extend((!struck.is_empty()).then_some(removal));
            for account in struck {
                vacant.remove(&account);
                settlement.strike(account);
            }
        }
        for place in vacant.values().filter(|place| !place.devices.is_empty()) {
            settlement.vacating.extend(&place.devices);
            settlement.entries.insert(place.account, Some(entry_of(place)));
        }
        settlement.struck.sort_unstable();
        settlement.vacating.sort_unstable();
        settlement
    }

    /// Those of these places that a Removal ends, by naming the account or one of its last devices.
    /// A person who removes another device of her own does not mean to leave.
    fn struck_by(
        self,
        removal: &Removal,
        places: &BTreeMap<AccountId, Place>,
    ) -> BTreeSet<AccountId> {
        if places.is_empty() {
            return BTreeSet::new();
        }
        let targets = removal.targets.iter().filter_map(|it| self.0.member_by_id((*it).into()));
        let asker = self.0.member_by_id(removal.asker.into()).map(Certificate::of);
        let is_askers_other = |it: &Member| {
            let is_askers = |asker: &Certificate| asker.account() == Certificate::of(it).account();
            DeviceId::from(it.id()) != removal.asker && asker.as_ref().is_some_and(is_askers)
        };
        let owners = targets.filter(|it| it.since().0 <= removal.epoch && !is_askers_other(it));
        let owners = owners.map(|member| Certificate::of(member).account());
        let is_meant = |it: &AccountId| places.get(it).is_some_and(|it| it.since <= removal.epoch);
        let mut named =
            BTreeSet::from_iter(owners.chain(removal.accounts.iter().copied()).filter(is_meant));
        if !named.is_empty() {
            let right = removal.signer_in(self.0).zip(Policy::of(self.0.extensions()).ok());
            named.retain(|it| {
                right
                    .as_ref()
                    .is_some_and(|(asker, policy)| policy.may_remove(asker.account(), *it))
            });
        }
        named
    }

    /// Whether release 0.1.0 could have made a commit with this note and these removals. It knew of
    /// no roll, so such a commit stores nothing, and an account has a place only while it has a leaf.
    pub(crate) fn may_predate(self, note: &RollNote, removed: &[DeviceId]) -> bool {
        let mut members = removed.iter().filter_map(|it| self.0.member_by_id((*it).into()));
        *note == RollNote::default()
            && self.0.app_data().is_empty()
            && members.all(|member| Certificate::of(member).grant.serial == 0)
    }
}

impl Settlement<'_> {
    /// Whether any place needs an entry afterwards.
    pub(crate) fn stores_anything(&self) -> bool {
        self.entries.values().any(Option::is_some)
    }

    fn strike(&mut self, account: AccountId) {
        self.struck.push(account);
        self.entries.insert(account, None);
    }
}

fn entry_of(&Place { since, next_serial, ref handle, .. }: &Place) -> Entry {
    Entry { since, next_serial, adder: None, handle: handle.clone() }
}

/// The roll's entries after a commit, for [`hawser_mls::CredentialCheck::next_app_data`].
pub fn next_app_data(group: &PublicGroup, commit: &CommitSummary<'_>) -> AppData {
    let (roll, mut data) = (Roll::of(group), group.app_data().clone());
    let note = RollNote::in_data(commit.authenticated_data);
    let mut removed = Vec::from_iter(commit.removed.iter().copied().map(DeviceId::from));
    removed.sort_unstable();
    if roll.may_predate(&note, &removed) {
        return data;
    }
    let warrants = Warrants::in_data(commit.authenticated_data);
    let mut entries = roll.settle(&removed, &warrants).entries;
    for Reservation { grant, is_spent } in note.reservations {
        let adder = commit.author.map(|it| (it.id().into(), Certificate::of(it).account()));
        let next_serial = if is_spent { grant.serial.saturating_add(1) } else { 0 };
        let since = group.epoch().0.saturating_add(1);
        entries
            .insert(grant.account, Some(Entry { since, next_serial, adder, handle: grant.handle }));
    }
    for (account, entry) in entries {
        data.set(account.to_bytes(), entry.map(|it| it.encode()).as_deref());
    }
    data
}
