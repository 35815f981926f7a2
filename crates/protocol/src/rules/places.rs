//! Which changes to its [roll](crate::roll) a group accepts.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_mls::{PublicGroup, ValidatedCommit};

use crate::limits::{GROUP_MEMBERS, ROLL_ENTRIES};
use crate::refusal::Denial;
use crate::roll::{Place, Roll, Settlement};
use crate::trust::Trust;
use crate::wire::list_entry::Event;
use crate::wire::{AccountId, Certificate, DeviceId, Grant, Policy, Reason, RollNote, Warrants};

/// What a commit does to the roll. Each list of ids is sorted.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RollChange {
    /// The accounts whose places it ends. If it also adds a device of one, that begins a new place.
    pub struck: Vec<AccountId>,
    /// The accounts that it puts on the roll by Reservations.
    pub reserved: Vec<AccountId>,
    /// Those accounts' places, and those that go on with other devices than before.
    pub places: Vec<Place>,
    /// The added devices that were [due](Roll::is_due), so that any member may add them.
    pub seated: Vec<DeviceId>,
    /// See [`Settlement::vacating`].
    pub vacating: Vec<DeviceId>,
    /// The asker and the signature of each Removal that is [decisive](Settlement::decisive).
    pub decisive: Vec<(DeviceId, Bytes)>,
    /// Whether it has no RollNote, and that changes what it does. Old logs hold such commits, but a
    /// relay takes no more.
    pub is_outdated: bool,
    /// See [`Warrants::successors`]. These are in order of preference.
    pub(super) successors: Vec<AccountId>,
    /// Whether it is judged as release 0.1.0 did.
    pub(super) may_predate: bool,
}

/// Judges a commit that removes these members for good, and adds these. Both must be sorted.
pub(super) fn judge(
    trust: &Trust,
    (group, policy): (&PublicGroup, &Policy),
    commit: &ValidatedCommit,
    (removed, added): (&[DeviceId], &[DeviceId]),
    time_ms: u64,
) -> Result<RollChange, Denial> {
    let (roll, next, data) =
        (Roll::of(group), Roll::of(commit.next()), commit.authenticated_data());
    let (note, warrants) = (RollNote::in_data(data), Warrants::in_data(data));
    if note != RollNote::default() && note.roll_hash[..] != group.app_data().hash() {
        return Err(Reason::Invalid.because("its committer has another roll"));
    }
    if next.room().is_none() {
        return Err(no_room());
    }
    let settlement = roll.settle(removed, &warrants);
    let mut change = RollChange { may_predate: roll.may_predate(&note, removed), ..<_>::default() };
    let grant = |group: &PublicGroup, it: &DeviceId| {
        Some(Certificate::of(group.member_by_id((*it).into())?).grant)
    };
    let mut touched =
        BTreeSet::from_iter(removed.iter().filter_map(|it| grant(group, it)).map(|it| it.account));
    if change.may_predate {
        change.struck = touched.iter().copied().filter(|it| !next.contains(*it)).collect();
        change.is_outdated = settlement.stores_anything() || settlement.struck != change.struck;
    } else {
        let Settlement { struck, vacating, decisive, .. } = settlement;
        check_closures(trust, &warrants, &struck)?;
        change.successors = warrants.successors(policy, &struck);
        check_endings(trust, group, &warrants, &vacating, time_ms)?;
        change.reserved = check_reservations(roll, policy, commit, note)?;
        change.decisive = decisive.iter().map(|it| (it.asker, it.signature.clone())).collect();
        (change.struck, change.vacating) = (struck, vacating);
    }
    let goes_on = |it: &AccountId| change.struck.binary_search(it).is_err() && roll.contains(*it);
    // Linked devices share a grant, and so does a thief who has had one of them.
    let mut spent = BTreeSet::new();
    for device in added {
        let grant @ Grant { account, serial, .. } =
            grant(commit.next(), device).unwrap_or_default();
        // Rights go by account, and a clerk's scope by handle, so the two must stay together.
        let has_handle =
            |roll: Roll| roll.place(account).is_none_or(|it| it.handle == grant.handle);
        if !has_handle(roll) || !has_handle(next) {
            return Err(Reason::BadCredential.because("it gives one account two handles"));
        }
        if goes_on(&account) {
            touched.insert(account);
            if spent.insert((account, serial)) && roll.is_due(&grant, time_ms) {
                change.seated.push(*device);
            }
        }
    }
    touched.retain(goes_on);
    change.places =
        touched.iter().chain(&change.reserved).filter_map(|it| next.place(*it)).collect();
    Ok(change)
}

fn check_closures(trust: &Trust, warrants: &Warrants, struck: &[AccountId]) -> Result<(), Denial> {
    let mut unchecked = BTreeSet::from_iter(struck.iter().copied());
    for revocation in &warrants.revocations {
        if revocation.closed_account().is_some_and(|account| unchecked.remove(&account)) {
            trust.verify_closure(revocation)?;
        }
    }
    Ok(())
}

/// A committer that may remove these devices needs no warrant for that, but their owners' places do.
fn check_endings(
    trust: &Trust,
    group: &PublicGroup,
    warrants: &Warrants,
    vacating: &[DeviceId],
    time_ms: u64,
) -> Result<(), Denial> {
    let mut unchecked = BTreeSet::from_iter(vacating);
    for revocation in
        warrants.revocations.iter().filter(|it| !it.is_own() && unchecked.remove(&it.device))
    {
        let target = group.member_by_id(revocation.device.into()).map(Certificate::of);
        trust
            .verify_revocation(revocation, &target.unwrap_or_default(), time_ms)
            .map_err(|why| Reason::Forbidden.because(why))?;
    }
    Ok(())
}

/// Checks the Reservations in a commit's authenticated data, before a roll is built of them.
pub(super) fn verify_reservations(trust: &Trust, data: &[u8]) -> Result<(), Denial> {
    if RollNote::count_reservations(data) > ROLL_ENTRIES {
        return Err(no_room());
    }
    let mut reserved = BTreeSet::new();
    for grant in RollNote::in_data(data).reservations.into_iter().map(|it| it.grant) {
        if !reserved.insert(grant.account) {
            return Err(Reason::Invalid.because("it reserves a place twice"));
        }
        trust.verify_event(&Event::Invited(grant))?;
    }
    Ok(())
}

/// The refusal of a commit that would overfill a group.
pub fn no_room() -> Denial {
    Reason::TooLarge
        .because(format!("the group has no room: it can hold {GROUP_MEMBERS} devices in all"))
}

/// They have been [verified](verify_reservations).
fn check_reservations(
    roll: Roll,
    policy: &Policy,
    commit: &ValidatedCommit,
    note: RollNote,
) -> Result<Vec<AccountId>, Denial> {
    let may_add = || policy.may_add_others(Certificate::of(commit.committer()).account());
    if !note.reservations.is_empty() && !may_add() {
        return Err(Reason::Forbidden.because("only admins may add other people"));
    }
    let reserved = BTreeSet::from_iter(note.reservations.iter().map(|it| it.grant.account));
    if reserved.iter().any(|account| roll.contains(*account)) {
        return Err(Reason::Invalid.because("it reserves a place for somebody who has one"));
    }
    Ok(reserved.into_iter().collect())
}
