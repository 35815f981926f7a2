//! Who is on the way out of a group, from the request until the commit.
//!
//! The log tells of a departure before anybody commits it, and the device knows of its own
//! revocations sooner still. Nothing is encrypted for the group meanwhile.

use std::collections::BTreeSet;

use hawser_protocol::roll::Place;
use hawser_protocol::wire::{Policy, Warrants};
use hawser_protocol::{AccountId, DeviceId};

use super::targets::Loss;
use crate::base::peer::Peer;
use crate::context::Scope;
use crate::store::{LoadError, Part, decode, encode};
use crate::trust::roster::{Roster, Verdict};

#[derive(Default)]
pub(in crate::group) struct PendingRemovals {
    /// Devices that the log says are to be removed.
    departing: BTreeSet<DeviceId>,
    /// The accounts whose places the log says are to end.
    striking: BTreeSet<AccountId>,
    is_doubted: bool,
    is_revoking: bool,
}

impl PendingRemovals {
    /// With the devices that were departing in an earlier run.
    pub(in crate::group) fn resume(departing: BTreeSet<DeviceId>) -> Self {
        Self { is_doubted: !departing.is_empty(), departing, ..Self::default() }
    }

    pub(in crate::group) fn save_striking(&self) -> Option<Vec<u8>> {
        Some(&self.striking).filter(|it| !it.is_empty()).map(encode)
    }

    pub(in crate::group) fn load_striking(&mut self, value: &[u8]) -> Result<(), LoadError> {
        decode(value).map(|striking| self.striking = striking)
    }

    pub(in crate::group) fn departing(&self) -> &BTreeSet<DeviceId> {
        &self.departing
    }

    pub(in crate::group) fn is_departing(&self, device: DeviceId) -> bool {
        self.departing.contains(&device)
    }

    /// Whether the log holds no departure, of a device or of a person, that awaits its commit.
    pub(in crate::group) fn is_empty(&self) -> bool {
        self.departing.is_empty() && self.striking.is_empty()
    }

    /// Whether the log says that all of these are to go.
    pub(in crate::group) fn covers(
        &self,
        devices: &BTreeSet<DeviceId>,
        accounts: &BTreeSet<AccountId>,
    ) -> bool {
        devices.is_subset(&self.departing) && accounts.is_subset(&self.striking)
    }

    /// Whether departures have outlasted a commit. The relay may then not count them, as when an earlier
    /// release took an old Removal for a departure, and the device waits for a commit that nobody is going to make.
    pub(in crate::group) fn is_doubted(&self) -> bool {
        self.is_doubted
    }

    /// Whether a member is among the devices whose revocation this one has asked for.
    pub(in crate::group) fn is_revoking(&self) -> bool {
        self.is_revoking
    }

    pub(in crate::group) fn review_revocations(&mut self, roster: Option<&Roster>, cx: &Scope) {
        let is_other = |device: &DeviceId| {
            *device != cx.device.id && roster.is_some_and(|it| it.contains(*device))
        };
        self.is_revoking = cx.device.revoked.asked.iter().any(is_other);
    }

    /// See [`Roster::policy_after`].
    pub(in crate::group) fn policy_after(&self, roster: &Roster) -> Option<Policy> {
        roster.policy_after(&self.departing, &self.striking)
    }

    /// See [`Roster::may_come_to_post`].
    pub(in crate::group) fn may_come_to_post(&self, roster: &Roster) -> bool {
        roster.may_come_to_post(&self.departing, &self.striking)
    }

    /// Takes a departure that is warranted. Returns what in it is news.
    pub(in crate::group) fn note_departure(
        &mut self,
        going: Vec<DeviceId>,
        warrants: &Warrants,
        roster: &Roster,
        cx: &mut Scope,
    ) -> Vec<Loss> {
        let news = Vec::from_iter(going.into_iter().filter(|it| self.departing.insert(*it)));
        let me = cx.device.id;
        let losses_of = |removals: &Self, going: Vec<Peer>| {
            let stays = |it: &Peer| removals.has_staying_device(it, roster);
            losses(going.into_iter(), stays, Peer::is_absent, warrants, false, me)
        };
        let mut lost = losses_of(self, news.into_iter().filter_map(|it| roster.peer(it)).collect());
        self.note_last_devices(&lost, cx);
        let absent = self.note_strikes(warrants, roster, cx);
        lost.extend(losses_of(self, absent));
        lost
    }

    /// Those whom a commit takes out, and of whom no departure has told.
    pub(in crate::group) fn losses_in(
        &self,
        verdict: &Verdict,
        before: &Roster,
        me: DeviceId,
    ) -> Vec<Loss> {
        let change = &verdict.change;
        let stays = |it: &Peer| self.has_staying_device(it, &verdict.next);
        let warrants = Warrants::carried_by(&verdict.commit);
        // That a person goes is news even if her device was going already, as revoked.
        let struck = BTreeSet::from_iter(change.struck.iter().map(|it| it.account));
        let is_struck =
            |it: &Peer| struck.contains(&it.account) && !self.striking.contains(&it.account);
        let absent = change.struck.iter().filter(|it| before.is_vacant(it.account));
        let absent = absent.cloned().map(Peer::absent).filter(is_struck);
        let gone = change.removed.iter().filter_map(|it| before.peer(*it));
        let gone = gone.filter(|it| is_struck(it) || !self.is_departing(it.device));
        let is_own = change.committer == me;
        let mut lost = losses(gone.chain(absent), stays, is_struck, &warrants, is_own, me);
        let owners = BTreeSet::from_iter(change.newcomers.iter().map(|it| it.account));
        for loss in &mut lost {
            loss.is_replaced = is_own && owners.contains(&loss.peer.account);
        }
        lost
    }

    /// Forgets what a commit has done, or has shown that the relay does not count.
    pub(in crate::group) fn note_commit(&mut self, verdict: &Verdict, cx: &mut Scope) {
        let (is_plain, me) = (verdict.is_plain(), cx.device.id);
        self.departing.retain(|it| verdict.next.contains(*it) && (!is_plain || *it == me));
        self.is_doubted = !self.departing.is_empty();
        self.forget_strikes(verdict, cx);
    }

    /// The log breaks off, so the device cannot tell which have gone.
    pub(in crate::group) fn forget_devices(&mut self) {
        self.departing.clear();
    }

    /// The device's own seat has ended.
    pub(in crate::group) fn end(&mut self, cx: &mut Scope) {
        (self.departing, self.is_doubted) = <_>::default();
        std::mem::take(&mut self.striking).iter().for_each(|_| cx.touch(Part::Striking));
    }

    fn has_staying_device(&self, person: &Peer, roster: &Roster) -> bool {
        roster.devices_of(person).any(|it| !self.is_departing(it))
    }

    /// Notes the places that end with these devices.
    fn note_last_devices(&mut self, losses: &[Loss], cx: &mut Scope) {
        let news = losses.iter().filter(|it| it.is_last && self.striking.insert(it.peer.account));
        news.for_each(|_| cx.touch(Part::Striking));
    }

    /// Notes the places that a departure is to end, and in which no device stays. Returns those that
    /// are news. Nothing is checked, as believing it lets nobody in.
    fn note_strikes(&mut self, warrants: &Warrants, roster: &Roster, cx: &mut Scope) -> Vec<Peer> {
        let asked = warrants
            .removals
            .iter()
            .flat_map(|it| it.accounts.iter().map(|account| (*account, it.epoch)));
        let closed =
            warrants.revocations.iter().filter_map(|it| Some((it.closed_account()?, u64::MAX)));
        let vacancy = |(account, epoch)| {
            deserted_place(account, roster, &self.departing).filter(|it| it.since <= epoch)
        };
        let news =
            asked.chain(closed).filter_map(vacancy).filter(|it| self.striking.insert(it.account));
        news.map(Peer::absent).inspect(|_| cx.touch(Part::Striking)).collect()
    }

    /// A commit that ends no place has shown that the relay counts none of them.
    fn forget_strikes(&mut self, verdict: &Verdict, cx: &mut Scope) {
        let is_moot = verdict.is_plain() && verdict.change.struck.is_empty();
        let is_done =
            |it: &AccountId| deserted_place(*it, &verdict.next, &self.departing).is_none();
        let done = self.striking.extract_if(.., |it| is_moot || is_done(it));
        done.for_each(|_| cx.touch(Part::Striking));
    }
}

/// What the going of these members or absentees comes to. `stays` says whether an account has another
/// device, and `is_struck` whether its place is known to end.
fn losses(
    going: impl Iterator<Item = Peer>,
    stays: impl Fn(&Peer) -> bool,
    is_struck: impl Fn(&Peer) -> bool,
    warrants: &Warrants,
    is_own: bool,
    me: DeviceId,
) -> Vec<Loss> {
    let revoked = warrants.revocations.iter().filter(|it| !it.is_own());
    let revoked = BTreeSet::from_iter(revoked.map(|it| it.device));
    let own = warrants.removals.iter().filter(|it| it.asker == me).flat_map(|removal| {
        removal.targets.iter().chain(removal.siblings.iter().map(|it| &it.device))
    });
    let own = BTreeSet::from_iter(own);
    let (mut people, mut own_people) = (BTreeSet::<&_>::new(), BTreeSet::<&_>::new());
    for removal in &warrants.removals {
        people.extend(&removal.accounts);
        own_people.extend(removal.accounts.iter().filter(|_| removal.asker == me));
    }
    let loss = |peer: Peer| Loss {
        is_last: is_struck(&peer)
            || ((people.contains(&peer.account) || !revoked.contains(&peer.device))
                && !stays(&peer)),
        is_own_doing: is_own
            || own.contains(&peer.device)
            || (peer.is_absent() && own_people.contains(&peer.account)),
        is_replaced: false,
        peer,
    };
    going.map(loss).collect()
}

/// An account's place, if it has no device or all of them are departing.
fn deserted_place(
    account: AccountId,
    roster: &Roster,
    departing: &BTreeSet<DeviceId>,
) -> Option<Place> {
    roster.roll().place(account).filter(|it| it.devices.iter().all(|it| departing.contains(it)))
}
