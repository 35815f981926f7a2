//! What a frozen group passes on to the one that continues it.
//!
//! That is the device's own roster, less whatever it or another knows to have gone.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::restart::Fact;
use hawser_protocol::wire::last_known::Roll;
use hawser_protocol::wire::{Certificate, Policy, RestartPermit, Who};
use hawser_protocol::{AccountId, DeviceId};

use super::intents::Intents;
use super::pending_removals::PendingRemovals;
use crate::base::peer::{Peer, Person};
use crate::base::restart::{RestartPlan, Suspicion};
use crate::context::{Context, Scope};
use crate::group::checks::ousted::Ousted;
use crate::trust::roster::Roster;

/// For how many people a restart keeps the order of standing.
const ELDERS: usize = 128;

/// All that a device knows of who belongs in a group.
pub(crate) struct Legacy<'a> {
    pub(in crate::group) roster: &'a Roster,
    pub(in crate::group) removals: &'a PendingRemovals,
    pub(in crate::group) intents: &'a Intents,
    /// If the group continues another, those whom the user has yet to answer for.
    pub(in crate::group) suspects: &'a [(Peer, Suspicion)],
    /// And those who had been in that one for longest.
    pub(in crate::group) elders: &'a [AccountId],
    pub(in crate::group) ousted: Option<&'a Ousted>,
}

/// What a restarted group begins with.
pub(crate) struct Inheritance {
    pub(crate) policy: Policy,
    /// All but this one.
    pub(crate) seated: Vec<Peer>,
    /// The handles of those who have yet to enrol.
    pub(crate) reserved: Vec<String>,
    /// The same for those whose last device had ended. A restore may have undone that.
    pub(crate) vacated: Vec<String>,
    /// All who are kept, but the user.
    pub(crate) others: Vec<Person>,
    /// The handles of all who are kept, and of the rest.
    pub(crate) people: Vec<String>,
    pub(crate) left_out: Vec<String>,
}

impl Legacy<'_> {
    pub(in crate::group) fn roll(&self, cx: &Context) -> Roll {
        let members = self.staying(cx).map(|it| (it.device, it.account));
        Roll::new(self.roster.policy(), members, self.reserved().map(|it| it.account))
    }

    fn staying(&self, cx: &Context) -> impl Iterator<Item = Peer> {
        let is_ended = |it: &DeviceId| cx.revoked.contains(it) || cx.revoked.asked.contains(it);
        self.roster
            .peers()
            .filter(move |it| !self.removals.is_departing(it.device) && !is_ended(&it.device))
    }

    fn reserved(&self) -> impl Iterator<Item = Peer> {
        let is_struck = |it: AccountId| self.removals.covers(&BTreeSet::new(), &[it].into());
        let places = self.roster.roll().vacancies();
        places.filter(move |it| !is_struck(it.account)).map(Peer::absent)
    }

    /// What the new group is to have, if this permit is for the user to make it. It has nobody
    /// who was not in a plan that she has confirmed.
    pub(crate) fn inherit(
        &self,
        permit: &RestartPermit,
        confirmed: Option<&RestartPlan>,
        cx: &Scope,
    ) -> Option<Inheritance> {
        let (roster, me) = (self.roster, cx.device.identity.account());
        permit.successor.continues(cx.group, me)?;
        let facts = BTreeSet::from_iter(&permit.facts);
        let going = BTreeSet::from_iter(permit.going.iter().copied().chain(self.intents.going()));
        let stands = |fact: Fact| facts.contains(&fact.code()) && !going.contains(&fact.code());
        let stays = |peer: &Peer| {
            let fact = if peer.is_absent() {
                Fact::Reserved(peer.account)
            } else {
                Fact::Seat(peer.device)
            };
            let was_shown =
                confirmed.is_none_or(|it| it.people.binary_search(&peer.person).is_ok());
            peer.device == cx.device.id
                || (was_shown
                    && stands(fact)
                    && !going.contains(&Fact::Person(&peer.person).code()))
        };
        let kept = self.staying(cx.device).chain(self.reserved()).filter(stays);
        let kept = Vec::from_iter(kept);
        let people = BTreeSet::from_iter(kept.iter().map(|it| it.account));
        let left_out = roster.everyone().filter(|it| !people.contains(&it.account));
        let left_out = BTreeSet::from_iter(left_out.map(|it| it.person)).into_iter().collect();

        let mut policy = roster.policy().sparing_admins();
        policy.admins.retain(|it| *it == me || (people.contains(it) && stands(Fact::Admin(*it))));
        if !roster.policy().may_restart(me) {
            policy.admins.push(me);
            policy.admins.sort_unstable();
        }
        let Policy { add, remove, post, admins } = &mut policy;
        let rules =
            [(add, Fact::AnyoneAdds), (remove, Fact::AnyoneRemoves), (post, Fact::AnyonePosts)];
        for (who, _) in rules.into_iter().filter(|it| !admins.is_empty() && !stands(it.1)) {
            *who = Who::Admins.into();
        }
        let people = BTreeSet::from_iter(kept.iter().map(|it| it.person.clone()));
        let people = people.into_iter().collect();
        let others = kept.iter().filter(|it| it.account != me);
        let others = BTreeMap::from_iter(others.map(|it| (it.account, it.person.clone())));
        let others =
            others.into_iter().map(|(account, person)| Person { account, person }).collect();
        let (reserved, mut seated): (Vec<_>, Vec<_>) = kept.into_iter().partition(Peer::is_absent);
        seated.retain(|it| it.device != cx.device.id);
        let is_new =
            |it: &Peer| roster.roll().place(it.account).is_some_and(|it| it.adder.is_some());
        let (reserved, vacated): (Vec<_>, Vec<_>) = reserved.into_iter().partition(is_new);
        let [reserved, vacated] =
            [reserved, vacated].map(|it| it.into_iter().map(|it| it.person).collect());
        Some(Inheritance { policy, seated, reserved, vacated, others, people, left_out })
    }

    /// The members of a group that continues this one from this epoch who may not belong there. Those
    /// who came after its first commit were added on purpose. With no `founder`, there may have been
    /// groups between the two, to which anybody was added.
    pub(crate) fn suspects_in(
        &self,
        (successor, epoch): (&Legacy, u64),
        founder: Option<&Peer>,
        cx: &Context,
    ) -> Vec<(Peer, Suspicion)> {
        let (old, new) = (self.roster, successor.roster);
        let since = |device| new.member(device).map(|it| it.since().0);
        let is_carried =
            |peer: &Peer| new.roll().place(peer.account).is_some_and(|it| it.since <= 1);
        let judge = |peer: Peer| {
            let is_out = || {
                self.removals.is_departing(peer.device)
                    || new
                        .member(peer.device)
                        .is_some_and(|it| self.may_have_gone(&Certificate::of(it), epoch, cx))
            };
            let why = if !is_carried(&peer) || peer.account == cx.identity.account() {
                None
            } else if !old.roll().contains(peer.account) {
                (founder.is_some() || epoch < old.epoch()).then_some(Suspicion::RemovedPerson)
            } else {
                // A later commit may have seated a new device of somebody who belongs.
                (since(peer.device) == Some(1) && is_out()).then_some(Suspicion::RemovedDevice)
            };
            Some((peer, why?))
        };
        // A founder who had read further may know of additions that this device has missed.
        let everyone = (epoch <= old.epoch()).then(|| new.everyone()).into_iter().flatten();
        let mut suspects = Vec::from_iter(everyone.filter_map(judge));
        // A second restart answers nothing.
        suspects.extend(self.suspects.iter().filter(|it| is_carried(&it.0)).cloned());
        if let Some(founder) = founder
            && !old.policy().may_restart(founder.account)
            && founder.account != cx.identity.account()
        {
            suspects.push((founder.clone(), Suspicion::NoAdmin));
        }
        suspects
    }

    /// Whether a device of somebody who stays may have been removed since this epoch. That it is missing
    /// does not show it, as a restart also seats those that have enrolled since the restore.
    fn may_have_gone(&self, certificate: &Certificate, epoch: u64, cx: &Context) -> bool {
        let (old, device, grant) = (self.roster, certificate.device(), &certificate.grant);
        let Some(place) = old.roll().place(grant.account) else { return true };
        let was_seen =
            self.ousted.is_some_and(|it| it.contains(device)) || cx.revoked.contains(&device);
        let has_seen_all = self.ousted.is_some()
            && place.since <= epoch
            && old.member(cx.id).is_some_and(|it| it.since().0 <= epoch);
        let restored_ms = Some(cx.revoked.lost_until_ms()).filter(|it| *it > 0);
        let is_new = place.next_serial <= grant.serial
            || restored_ms.is_some_and(|it| it <= grant.issued_ms());
        !old.contains(device) && epoch < old.epoch() && (was_seen || !(has_seen_all || is_new))
    }

    /// The people of longest standing, in order, through any number of restarts.
    pub(crate) fn elders(&self) -> Vec<AccountId> {
        let rank = |account: AccountId| {
            let since = self.roster.roll().place(account)?.since;
            let earlier = self.elders.iter().position(|it| since <= 1 && *it == account);
            Some((earlier.unwrap_or(ELDERS), since, account))
        };
        let ranks = BTreeSet::from_iter(self.roster.everyone().filter_map(|it| rank(it.account)));
        ranks.into_iter().take(ELDERS).map(|(.., account)| account).collect()
    }

    /// The devices and the people whose removal is queued.
    pub(crate) fn leavers(&self) -> (Vec<DeviceId>, Vec<String>) {
        self.intents.leavers()
    }

    /// Whether the user has yet to confirm whoever made the group.
    pub(crate) fn doubts_founder(&self) -> bool {
        self.suspects.iter().any(|it| it.1 == Suspicion::NoAdmin)
    }

    pub(crate) fn has_place(&self, person: AccountId) -> bool {
        self.roster.roll().contains(person)
    }

    /// The device that made the group, if that is still a member.
    pub(crate) fn founder(&self) -> Option<Peer> {
        let roster = self.roster;
        let founder = roster.public().members().find(|it| it.since().0 == 0)?;
        roster.peer(founder.id().into())
    }
}
