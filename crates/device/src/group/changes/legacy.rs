//! What a frozen group passes on to the one that continues it.
//!
//! That is the device's own roster, less whatever it or another knows to have gone.

use std::collections::BTreeSet;

use hawser_protocol::restart::Fact;
use hawser_protocol::wire::last_known::Roll;
use hawser_protocol::wire::{Policy, RestartPermit, Who};
use hawser_protocol::{AccountId, DeviceId, GroupId};

use super::intents::Intents;
use super::pending_removals::PendingRemovals;
use crate::base::peer::Peer;
use crate::context::{Context, Scope};
use crate::trust::roster::Roster;

/// All that a device knows of who belongs in a group.
pub(crate) struct Legacy<'a> {
    pub(in crate::group) roster: &'a Roster,
    pub(in crate::group) removals: &'a PendingRemovals,
    pub(in crate::group) intents: &'a Intents,
}

/// What a restarted group begins with.
pub(crate) struct Inheritance {
    pub(crate) policy: Policy,
    /// All but this one.
    pub(crate) devices: Vec<DeviceId>,
    /// The handles of those who have yet to enrol.
    pub(crate) reserved: Vec<String>,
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

    /// A place that a revocation has emptied is not among them, as a restore may have undone that.
    fn reserved(&self) -> impl Iterator<Item = Peer> {
        let is_struck = |it: AccountId| self.removals.covers(&BTreeSet::new(), &[it].into());
        let places = self.roster.roll().vacancies();
        places.filter(move |it| it.adder.is_some() && !is_struck(it.account)).map(Peer::absent)
    }

    /// What the new group is to have, if this permit is for the user to make it.
    pub(crate) fn inherit(&self, permit: &RestartPermit, cx: &Scope) -> Option<Inheritance> {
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
            peer.device == cx.device.id
                || (stands(fact) && !going.contains(&Fact::Person(&peer.person).code()))
        };
        let kept = self.staying(cx.device).chain(self.reserved()).filter(stays);
        let kept = Vec::from_iter(kept);
        let people = BTreeSet::from_iter(kept.iter().map(|it| it.account));
        let left_out = roster.everyone().filter(|it| !people.contains(&it.account));
        let left_out = BTreeSet::from_iter(left_out.map(|it| it.person)).into_iter().collect();

        let mut policy = roster.policy().sparing_admins();
        policy.admins.retain(|it| *it == me || (people.contains(it) && stands(Fact::Admin(*it))));
        let Policy { add, remove, post, admins } = &mut policy;
        let rules =
            [(add, Fact::AnyoneAdds), (remove, Fact::AnyoneRemoves), (post, Fact::AnyonePosts)];
        for (who, _) in rules.into_iter().filter(|it| !admins.is_empty() && !stands(it.1)) {
            *who = Who::Admins.into();
        }
        let (reserved, seated): (Vec<_>, Vec<_>) = kept.into_iter().partition(Peer::is_absent);
        let devices = seated.iter().map(|it| it.device).filter(|it| *it != cx.device.id).collect();
        let reserved = reserved.into_iter().map(|it| it.person).collect();
        Some(Inheritance { policy, devices, reserved, left_out })
    }

    /// If an admin of this frozen group has continued it with that one: the devices there that were
    /// seated no later than this one, and that it knows to have been removed here.
    pub(crate) fn outcasts_in(
        &self,
        (id, successor): (GroupId, &Legacy),
        founder: AccountId,
        cx: &Scope,
    ) -> Option<Vec<DeviceId>> {
        let (old, new) = (self.roster, successor.roster);
        if id.is_direct() {
            let is_later = id.generations().contains(&cx.group) && id < cx.group;
            return is_later.then(Vec::new);
        }
        let epoch =
            id.continues(cx.group, founder).filter(|_| old.policy().may_restart(founder))?;
        let since = |device| new.member(device).map(|it| it.since().0);
        let going = BTreeSet::from_iter(self.intents.going());
        let is_out = |peer: &Peer| {
            let facts = [Fact::Seat(peer.device), Fact::Person(&peer.person)];
            // A later commit may have seated a new device of somebody who belongs.
            let is_gone = match since(peer.device) {
                Some(1) => !old.contains(peer.device) || self.removals.is_departing(peer.device),
                _ => !old.roll().contains(peer.account),
            };
            facts.iter().any(|it| going.contains(&it.code())) || (epoch <= old.epoch() && is_gone)
        };
        let others = new.peers().filter(|it| it.account != cx.device.identity.account());
        let early = others.filter(|it| since(it.device) <= since(cx.device.id));
        Some(early.filter(is_out).map(|it| it.device).collect())
    }

    /// The owner of the device that made the group, if that is still a member.
    pub(crate) fn founder(&self) -> Option<AccountId> {
        let roster = self.roster;
        let founder = roster.public().members().find(|it| it.since().0 == 0)?;
        Some(roster.peer(founder.id().into())?.account)
    }
}
