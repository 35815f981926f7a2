//! Adding the devices that another member asked for before it went away, and those that the roll
//! makes due.
//!
//! An Addition outlives its epoch, so a relay could offer it again once its device has been added
//! and removed. It could also give the asker back the leaf that signed it, by an old key package. A
//! member therefore acts on one only if it remembers every removal since, and saw no reseat. The
//! removal of any device of the newcomer's account voids it, as that may have been of the person.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_mls::KeyPackage;
use hawser_protocol::limits::DAY_MS;
use hawser_protocol::rules::judge_addition;
use hawser_protocol::wire::{Addition, Certificate, Newcomer, Turn};
use hawser_protocol::{AccountId, DeviceId};

use super::agenda::Agenda;
use crate::base::event::Change;
use crate::context::Scope;
use crate::group::checks::ousted::Ousted;
use crate::trust::attested::NeverDue;
use crate::trust::roster::Roster;

/// How many removals are remembered.
const REMEMBERED: usize = 16;

/// The latest removals. They are not saved, as forgetting only leaves an addition to others.
pub(in crate::group) struct Memory {
    /// It holds every removal by a commit that ended this epoch or a later one. None of those
    /// set the policy, or reseated anyone.
    since: u64,
    /// Each with the epoch that its removal began, and its account.
    removed: Vec<(u64, DeviceId, AccountId)>,
}

impl Memory {
    pub(in crate::group) fn since(epoch: u64) -> Self {
        Self { since: epoch, removed: Vec::new() }
    }

    /// Notes the commit that ended this roster's epoch.
    pub(in crate::group) fn note(&mut self, change: &Change, before: &Roster) {
        let (epoch, reseats) = (before.epoch() + 1, !change.reseated.is_empty());
        let strikes_absentee = change.struck.iter().any(|it| before.is_vacant(it.account));
        if change.policy.is_some()
            || reseats
            || strikes_absentee
            || change.removed.len() > REMEMBERED
        {
            return *self = Self::since(epoch);
        }
        let surplus = (self.removed.len() + change.removed.len()).saturating_sub(REMEMBERED);
        self.since = self.removed.drain(..surplus).next_back().map_or(self.since, |it| it.0);
        let gone = change.removed.iter().filter_map(|device| before.peer(*device));
        self.removed.extend(gone.map(|peer| (epoch, peer.device, peer.account)));
    }

    /// The key packages of those of a Turn's newcomers that this device may and should add.
    pub(in crate::group) fn newcomers(
        &self,
        turn: &Turn,
        agenda: &Agenda,
        roster: &Roster,
        cx: &Scope,
    ) -> BTreeMap<DeviceId, KeyPackage> {
        let may_add = roster.policy().may_add_others(cx.device.identity.account());
        if !may_add || agenda.alone || agenda.policy.is_some() {
            return BTreeMap::new();
        }
        let fit = |Newcomer { addition, key_package }: &Newcomer| {
            let Addition { asker, device, .. } = *addition;
            let going = turn.remove.contains(&asker) || agenda.remove.contains(&asker);
            let wanted = !agenda.add.contains_key(&device) && !cx.device.revoked.contains(&device);
            if going || !wanted {
                return None;
            }
            judge_addition(roster.public(), addition).ok()?;
            let package = KeyPackage::from_bytes(key_package).ok()?;
            let owner = Certificate::in_leaf(&package.leaf_node);
            (owner.device() == device && self.is_current(addition, owner.account()))
                .then_some((device, package))
        };
        turn.newcomers.iter().filter_map(fit).collect()
    }

    /// Whether it is sure that nothing since has made it void.
    fn is_current(&self, &Addition { epoch, asker, .. }: &Addition, owner: AccountId) -> bool {
        let voids =
            |it: &(u64, DeviceId, AccountId)| it.0 > epoch && (it.1 == asker || it.2 == owner);
        self.since <= epoch && !self.removed.iter().any(voids)
    }
}

/// The key packages of those devices that a Turn says to seat, one for each invitation. The Turn
/// must have been through [`keep_owed`].
pub(in crate::group) fn seatings(turn: &Turn, cx: &Scope) -> BTreeMap<DeviceId, KeyPackage> {
    let revoked = &cx.device.revoked;
    let mut invitations = BTreeSet::new();
    let fit = |package: &Bytes| {
        let package = KeyPackage::from_bytes(package).ok()?;
        let owner = Certificate::in_leaf(&package.leaf_node);
        let (device, account) = (owner.device(), owner.account());
        let is_dead = revoked.contains(&device) || revoked.lists.is_dead(&owner);
        (!is_dead && invitations.insert((account, owner.grant.serial))).then_some((device, package))
    };
    turn.seat.iter().filter_map(fit).collect()
}

/// A Turn that adds only devices which a majority of the nodes has shown as valid, and whether each of
/// the rest is known not to be.
pub(in crate::group) fn keep_attested(turn: &Turn, cx: &mut Scope) -> (Box<Turn>, bool) {
    let (mut turn, mut is_whole) = (Box::new(turn.clone()), true);
    let mut is_valid = |package: &Bytes| {
        let Ok(package) = KeyPackage::from_bytes(package) else { return false };
        cx.device.note_stocked(&package);
        let verdict = cx.device.is_valid(&package);
        is_whole &= verdict.is_some();
        verdict == Some(true)
    };
    turn.seat.retain(&mut is_valid);
    turn.newcomers.retain(|it| is_valid(&it.key_package));
    (turn, is_whole)
}

/// Whether a Turn has a device whose invitation is stale by this one's clock alone, which is then over
/// a day ahead of the relays'. A right clock never makes this so, whatever a member does.
pub(in crate::group) fn is_clock_in_the_way(turn: &Turn, cx: &Scope) -> bool {
    let doubtful = cx.device.log_ms().saturating_add(DAY_MS)..cx.device.now_ms;
    let packages = turn.seat.iter().filter_map(|it| KeyPackage::from_bytes(it).ok());
    let mut ends = packages.map(|it| Certificate::in_leaf(&it.leaf_node).grant.seat_by_ms());
    !doubtful.is_empty() && ends.any(|it| doubtful.contains(&it))
}

/// Drops the devices that this one does not believe to be owed a seat.
///
/// A relay can set the log's time back, so an invitation must also be fresh by the device's own clock.
/// A stale one rests on the nodes that have [attested](keep_attested) its use, so one node is not enough.
pub(in crate::group) fn keep_owed(
    turn: &mut Turn,
    roster: &Roster,
    ousted: Option<&Ousted>,
    cx: &Scope,
) {
    let (roll, time_ms) = (roster.roll(), cx.device.now_ms.max(cx.device.log_ms()));
    let may_add = roster.policy().may_add_others(cx.device.identity.account());
    let is_left_out = |owner: &Certificate| {
        let known = ousted.zip(cx.device.verdicts.never_due.get(&owner.device()));
        known.is_some_and(|(ousted, NeverDue { enrolled_ms, is_linked })| {
            let has_place = match is_linked {
                true => roll.is_vacant_for(&owner.grant),
                false => roll.may_pass_over(owner, time_ms),
            };
            has_place && ousted.rules_out(owner.device(), *enrolled_ms)
        })
    };
    turn.seat.retain(|package| {
        let Ok(package) = KeyPackage::from_bytes(package) else { return false };
        let owner = Certificate::in_leaf(&package.leaf_node);
        roll.is_due(&owner.grant, time_ms)
            || (may_add && cx.device.node_count.quorum() > 1 && roll.is_unspent(&owner.grant))
            || (may_add && (roll.is_reserved_for(&owner, time_ms) || is_left_out(&owner)))
    });
}
