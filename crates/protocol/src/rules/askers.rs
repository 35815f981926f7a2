//! Who asked for what a commit does. Its committer often only carries it for another member.
//!
//! No rule depends on this. A member is named only on the strength of its own signature.

use std::collections::{BTreeMap, BTreeSet};

use hawser_mls::{PublicGroup, ValidatedCommit};

use super::{Change, judge_addition};
use crate::roll::Roll;
use crate::wire::{AccountId, AdditionNote, Certificate, DeviceId, Policy, Warrants};

/// For each device that a commit adds, the author of its Addition, or else of its proposal. `group` is
/// as it was before.
pub fn adders(group: &PublicGroup, commit: &ValidatedCommit) -> BTreeMap<DeviceId, DeviceId> {
    let note = AdditionNote::in_data(commit.authenticated_data());
    let carried = BTreeMap::from_iter(note.additions.iter().map(|it| (it.device, it)));
    let adders = commit.added().iter().filter_map(|added| {
        let (device, proposer) = (added.member.id().into(), added.proposer.member()?.id());
        let is_committers = proposer == commit.committer().id();
        let signed =
            carried.get(&device).filter(|it| is_committers && judge_addition(group, it).is_ok());
        Some((device, signed.map_or(proposer.into(), |it| it.asker)))
    });
    adders.collect()
}

/// For each account that loses its place or a device, the member that asked for that. There is none
/// for a revocation, an expiry or a closure.
pub fn removers(
    group: &PublicGroup,
    policy: &Policy,
    commit: &ValidatedCommit,
    change: &Change,
) -> BTreeMap<AccountId, DeviceId> {
    let gone = commit.removed().iter().filter(|_| !change.removed.is_empty());
    let gone = BTreeMap::from_iter(gone.map(|it| (DeviceId::from(it.member.id()), it)));
    let owner = |device: &DeviceId| Some(Certificate::of(&gone.get(device)?.member).account());
    let mut open = BTreeSet::from_iter(gone.keys().filter_map(owner));
    open.extend(&change.roll.struck);
    if open.is_empty() {
        return BTreeMap::new();
    }
    let (warrants, roll) = (Warrants::carried_by(commit), Roll::of(group));
    let mut removers = BTreeMap::new();
    // A request about a person counts before one about some of her devices.
    let people = warrants.removals.iter().map(|removal| {
        let is_meant = |it: &AccountId| roll.place(*it).is_some_and(|it| it.since <= removal.epoch);
        (removal, Vec::from_iter(removal.accounts.iter().copied().filter(is_meant)))
    });
    let devices = warrants.removals.iter().map(|removal| {
        let is_meant =
            |it: &&DeviceId| gone.get(it).is_some_and(|it| it.member.since().0 <= removal.epoch);
        (removal, Vec::from_iter(removal.targets.iter().filter(is_meant).filter_map(owner)))
    });
    for (removal, mut named) in people.chain(devices) {
        named.retain(|it| open.contains(it));
        let Some(asker) = named.first().and_then(|_| removal.signer_in(group)) else { continue };
        for account in named.into_iter().filter(|it| policy.may_remove(asker.account(), *it)) {
            open.remove(&account);
            removers.insert(account, removal.asker);
        }
    }
    let revoked = BTreeSet::from_iter(warrants.revocations.iter().map(|it| it.device));
    for account in warrants.revocations.iter().filter_map(|it| it.closed_account()) {
        open.remove(&account);
    }
    for (device, removed) in gone.iter().filter(|(device, _)| !revoked.contains(device)) {
        let account = owner(device).filter(|it| open.remove(it));
        removers.extend(account.zip(removed.proposer.member().map(|it| it.id().into())));
    }
    removers
}
