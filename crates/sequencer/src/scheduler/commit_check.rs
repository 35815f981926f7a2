//! Holding a valid commit to its turn, and to the removals that the leader has accepted.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::rules::Change;
use hawser_protocol::succession::Succession;
use hawser_protocol::wire::{Reason, Who};
use hawser_protocol::{AccountId, Denial, DeviceId};

use super::removals::{Removals, voids_departure};
use super::succession::{forbid_removal, is_deferred, policy_for_removals};
use crate::places::{Place, PlaceUpdates};
use crate::state::{Group, State};
use crate::turn_terms::{ForeignAdd, TurnTerms};

/// After so many turns, it may be that no member believes a logged Removal.
const DOUBTED_TURNS: u32 = 3;

pub(crate) struct CommitCheck<'a> {
    pub(super) tip: &'a Group,
    pub(super) removals: &'a Removals,
    pub(super) state: &'a State,
    /// How many of this epoch's turns have carried removals.
    pub(super) attempts: u32,
}

impl CommitCheck<'_> {
    /// Checks what only the leader knows: that a valid commit is also the one that is due.
    pub(crate) fn check(&self, change: &Change, turn_terms: &TurnTerms) -> Result<(), Denial> {
        if self.tip.is_departing(change.committer) {
            return Err(Reason::NotAMember.because("this device is leaving the group"));
        }
        let removes = |device: &DeviceId| change.removed.binary_search(device).is_ok();
        let strikes = |account: &AccountId| change.roll.struck.binary_search(account).is_ok();
        if !(turn_terms.remove.iter().all(removes) && turn_terms.strike.iter().all(strikes)) {
            // Not final: it may answer an earlier turn, and a copy of it may yet be taken.
            return Err(Reason::Halted.because("the commit leaves out a removal of its turn"));
        }
        // The group pauses after a rejoin, so those wait as such, and leave room for other changes.
        if change.rejoin && turn_terms.invited && !turn_terms.rejoin {
            return Err(Reason::Queued.because("ask for a turn to rejoin"));
        }
        if turn_terms.is_reprieve && !change.rejoin {
            return Err(Reason::Overloaded.because("this person may only rejoin for now"));
        }
        if turn_terms.must_govern && !change.chooses_policy {
            return Err(Reason::Overloaded.because("this person's commits are suspended"));
        }
        let is_asked_for = only_removes(change)
            && change.removed.iter().all(|it| self.removals.is_going(*it, self.tip));
        if turn_terms.is_early && change.closes_window && !is_asked_for {
            return Err(too_early());
        }
        let reseats = !change.reseated.is_empty();
        if reseats && !turn_terms.reseat {
            return Err(Reason::Forbidden.because("members are reseated only by invitation"));
        }
        let only_removes = only_removes(change);
        if turn_terms.restricted && !only_removes {
            return Err(Reason::Overloaded.because("this person may commit only removals for now"));
        }
        let departure = &self.tip.departure;
        let is_whole =
            departure.devices.iter().all(removes) && departure.accounts.iter().all(strikes);
        if !change.rejoin && !reseats && !is_whole {
            // Departures can come faster than turns, or be too many for one. A commit may leave
            // some for the next if it makes progress, and their warrants will still be good.
            let voids = voids_departure(change, self.tip, self.state);
            if !turn_terms.has_removals() || !only_removes || voids {
                return Err(Reason::Halted.because("the commit leaves out a departure"));
            }
        }
        // A member that is going can still sign, and another could commit what it signs. Only the
        // removals that it asked for in time stand.
        let is_going = |device: &DeviceId| self.removals.is_going(*device, self.tip);
        if change.cited_authorities.iter().any(is_going)
            || change.askers.iter().any(|(device, asker)| is_going(asker) && !is_going(device))
        {
            return Err(Reason::Halted.because("the commit relies on a member that is going"));
        }
        if !change.siblings.iter().all(|(device, _)| is_going(device)) {
            return Err(Reason::Halted.because("the commit names a sibling that is not going"));
        }
        for (device, signed_at) in &change.warranted {
            if self.tip.seat(*device)?.epoch > *signed_at {
                return Err(Reason::Forbidden.because("a warrant is older than its target's seat"));
            }
        }
        self.check_succession(change)?;
        self.check_roll(change, turn_terms)
    }

    /// Holds a new commit to what [relays demand](super::succession) under 0.1.0's rule on removals.
    fn check_succession(&self, change: &Change) -> Result<(), Denial> {
        let policy = &self.tip.policy;
        match (policy.remove(), change.succession) {
            (Who::Anyone, Some(Succession::Omitted)) => {
                Err(Reason::Invalid.because("the last admin needs a successor"))
            }
            (Who::Anyone, Some(Succession::Late)) => {
                Err(Reason::Forbidden.because("this group awaits no successor"))
            }
            (rule, _) if rule == Who::Anyone || is_deferred(policy) => {
                self.check_admins_stay(change)
            }
            // Under any other rule, members check that themselves.
            _ => Ok(()),
        }
    }

    /// A removal that was accepted under the old rule still stands.
    fn check_admins_stay(&self, change: &Change) -> Result<(), Denial> {
        let policy = policy_for_removals(self.tip);
        // An account that the directory has yet to show is no admin.
        let person = |it: DeviceId| self.state.person(it).unwrap_or_default();
        let is_unasked = |it: &&DeviceId| !self.removals.is_going(**it, self.tip);
        let mut unasked = change.removed.iter().filter(is_unasked);
        if unasked.any(|it| !policy.may_remove(person(change.committer), person(*it))) {
            return Err(forbid_removal(self.tip));
        }
        let is_ousted = |it: &AccountId| {
            change.roll.decisive.iter().any(|(asker, signature)| {
                let mut accepted = self.removals.accepted(self.tip);
                !policy.may_remove(person(*asker), *it)
                    && accepted.all(|it| it.signature != *signature)
            })
        };
        // Not final: that Removal may name somebody else, and will then be accepted.
        if change.roll.struck.iter().any(is_ousted) {
            return Err(Reason::Halted.because("ask for that removal first"));
        }
        Ok(())
    }

    /// Nobody whose removal has been accepted keeps a place, or gets a new device into it.
    fn check_roll(&self, change: &Change, turn_terms: &TurnTerms) -> Result<(), Denial> {
        let roll = &change.roll;
        if roll.is_outdated {
            return Err(Reason::Invalid.because("the commit needs a RollNote"));
        }
        let mut named = turn_terms.named.iter().copied().chain(self.logged_targets());
        let is_kept = |it| {
            roll.vacating.binary_search(&it).is_ok()
                && !(only_removes(change) && self.is_overridden(it))
        };
        if !roll.vacating.is_empty() && named.any(is_kept) {
            return Err(Reason::Halted.because("the commit keeps somebody who is being removed"));
        }
        let is_barred = |it: &DeviceId| {
            self.state
                .person(*it)
                .and_then(|it| self.tip.places.get(it))
                .is_some_and(Place::is_barred)
        };
        let may_add = |it: &DeviceId| super::seatings::may_add(*it, self.tip, self.state);
        if roll.seated.iter().any(is_barred)
            && !(may_add(&change.committer) || change.served.iter().any(may_add))
        {
            return Err(Reason::Forbidden.because("the commit seats somebody who had been removed"));
        }
        let is_returning = |device: &&DeviceId| {
            roll.seated.binary_search(device).is_ok()
                || (!roll.struck.is_empty()
                    && self
                        .state
                        .person(**device)
                        .is_some_and(|it| roll.struck.binary_search(&it).is_ok()))
        };
        let returning = Vec::from_iter(change.added.iter().filter(is_returning));
        if !returning.is_empty() {
            let going = self.going_accounts();
            let since = |account| self.tip.places.get(account).map_or(0, |place| place.since);
            let places = BTreeMap::from_iter(roll.places.iter().map(|it| (it.account, it.since)));
            let is_going = |it| {
                going.get(&it).is_some_and(|epoch| *places.get(&it).unwrap_or(&since(it)) <= *epoch)
            };
            if returning.into_iter().filter_map(|it| self.state.person(*it)).any(is_going) {
                return Err(
                    Reason::Halted.because("the commit seats somebody who is being removed")
                );
            }
        }
        for (asker, signature) in &roll.decisive {
            let may_ask =
                self.state.vouched(*asker).is_ok() && !self.removals.is_going(*asker, self.tip);
            if !may_ask && self.removals.accepted(self.tip).all(|it| it.signature != *signature) {
                return Err(Reason::Halted.because("the commit relies on a member that is going"));
            }
        }
        Ok(())
    }

    /// The places to log with a commit that has passed. One that stays only because its Removal was
    /// [overridden](Self::is_overridden) is barred.
    pub(crate) fn places_after(&self, change: &Change) -> PlaceUpdates {
        let devices = change.roll.places.iter().flat_map(|it| &it.devices).chain(&change.removed);
        let seats = devices.filter_map(|it| Some((it.partition(), self.tip.find_seat(*it)?)));
        let adders = seats.map(|(partition, it)| ((partition, it.epoch), it.adder)).collect();
        let (mut places, vacating) =
            (self.tip.places.updates(&change.roll, &adders), &change.roll.vacating);
        let kept = self.logged_targets().filter(|it| vacating.binary_search(it).is_ok());
        let owners = BTreeSet::from_iter(kept.filter_map(|it| self.state.person(it)));
        let kept = places.iter_mut().filter(|(account, _)| owners.contains(account));
        kept.flat_map(|(_, place)| place).for_each(Place::bar);
        places
    }

    /// An operator resumes a group whose members doubt a Removal by revoking its target. The owner's
    /// place then stays, so a Removal of her account is still due.
    fn is_overridden(&self, device: DeviceId) -> bool {
        let revocations = self.tip.departure.warrants.revocations.iter();
        let mut orders = revocations.filter(|it| it.device == device).flat_map(|it| &it.amendment);
        self.attempts >= DOUBTED_TURNS && orders.any(|order| order.signer().is_none())
    }

    /// Whether an honest answer to a turn may be refused because of what came after the turn began.
    pub(super) fn is_overtaken(&self, turn_terms: &TurnTerms) -> bool {
        let TurnTerms { invited, removals_only, remove, named, strike, .. } = turn_terms;
        let (departure, going) = (&self.tip.departure, self.going_accounts());
        let has_departed = departure.devices.iter().any(|it| remove.binary_search(it).is_err())
            || departure.accounts.iter().any(|it| strike.binary_search(it).is_err());
        let is_void = |add: &ForeignAdd| {
            self.removals.is_going(add.author, self.tip)
                || (add.author == add.device && going.contains_key(&add.certificate.account()))
        };
        // The turn showed this device only as revoked.
        let is_named_since =
            |it| remove.binary_search(&it).is_ok() && named.binary_search(&it).is_err();
        *invited
            && (self.logged_targets().any(is_named_since)
                || (!removals_only
                    && (has_departed || turn_terms.foreign_adds.iter().any(is_void))))
    }

    fn logged_targets(&self) -> impl Iterator<Item = DeviceId> {
        self.tip.departure.warrants.removals.iter().flat_map(|removal| self.tip.dismissals(removal))
    }

    /// The accounts that accepted removals name, each with the latest of their epochs.
    fn going_accounts(&self) -> BTreeMap<AccountId, u64> {
        let mut going = BTreeMap::new();
        for removal in self.removals.accepted(self.tip) {
            for account in &removal.accounts {
                let epoch = going.entry(*account).or_default();
                *epoch = removal.epoch.max(*epoch);
            }
        }
        going
    }
}

pub(super) fn only_removes(change: &Change) -> bool {
    change.added.is_empty() && change.roll.reserved.is_empty() && !change.chooses_policy
}

/// The refusal of a commit that would end a pause for senders.
pub(super) fn too_early() -> Denial {
    Reason::Queued.because("senders are being given time; wait for another turn")
}
