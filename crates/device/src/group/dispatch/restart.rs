//! What a frozen group does towards its restart.
//!
//! Every device tells the relays what it last knew, unasked. The one that they permit then makes the
//! new group from its own roster, less whatever another has contradicted.

use std::collections::BTreeSet;

use hawser_protocol::restart::Fact;
use hawser_protocol::wire::frozen::Awaiting;
use hawser_protocol::wire::last_known::Roll;
use hawser_protocol::wire::{LastKnown, Policy, Reason, Refusal, RestartPermit, Who};
use hawser_protocol::{AccountId, DeviceId, GroupId};

use crate::base::error::CommandError;
use crate::base::event::{Failure, GroupEvent};
use crate::base::intent::Intent;
use crate::base::peer::Peer;
use crate::base::restart::RestartState;
use crate::context::{Context, Scope};
use crate::group::membership::restart::Restart;
use crate::group::membership::unseating::Unseating;
use crate::group::{Group, Membership};
use crate::store::Part;
use crate::trust::roster::Roster;

/// What a restarted group begins with.
pub(crate) struct Inheritance {
    pub(crate) policy: Policy,
    /// All but this one.
    pub(crate) devices: Vec<DeviceId>,
    /// The handles of those who have yet to enrol.
    pub(crate) reserved: Vec<String>,
    pub(crate) left_out: Vec<String>,
}

impl Group {
    /// Whether the last relay to answer had lost the group, and the device still has its roster.
    pub(crate) fn is_frozen(&self) -> bool {
        self.feed.is_rolled_back() && self.roster().is_some()
    }

    pub(crate) fn may_restart(&self, person: AccountId) -> bool {
        self.is_frozen()
            && !self.doubt.is_open()
            && self.roster().is_some_and(|it| it.policy().may_restart(person))
    }

    pub(crate) fn want_restart(&mut self, cx: &mut Scope) -> Result<(), CommandError> {
        let (me, epoch) = (cx.device.identity.account(), self.roster().map_or(0, Roster::epoch));
        if !self.is_frozen() {
            return Err(Reason::Invalid.because("only a frozen group can be restarted").into());
        } else if !self.may_restart(me) {
            return Err(Reason::Forbidden.because("only admins may restart the group").into());
        }
        let restart = self.restart();
        restart.wanted.get_or_insert_with(|| cx.group.successor(me, epoch, cx.device.rng.rng()));
        restart.note_answer(None);
        restart.ask(false);
        cx.touch(Part::Restart);
        Ok(())
    }

    /// Has the device say what it last knew.
    pub(crate) fn report_last_known(&mut self, has_roll: bool, cx: &Scope) {
        if !cx.group.is_direct() {
            self.restart().ask(has_roll);
        }
    }

    pub(in crate::group) fn advance_restart(&mut self, cx: &mut Scope) {
        let answer = self.seats.restart.as_ref().and_then(|it| it.answer.as_ref());
        if answer == Some(&RestartState::WithoutSeat) && self.feed.is_rolled_back() {
            self.fail_frozen_messages(cx);
        }
        let Some(restart) = &mut self.seats.restart else { return };
        // A device that leaves gives up its roster, so it cannot wait to be asked for that.
        let is_leaving = self.feed.is_refused() && self.intents.has_leave();
        if is_leaving && self.standing.roster().is_some() {
            restart.ask(true);
        }
        let due = restart.report.as_mut().filter(|it| cx.device.connected && !it.is_sent);
        let Some(report) = due else { return };
        report.is_sent = true;
        let (has_roll, successor) = (report.has_roll, restart.wanted.filter(|_| !is_leaving));
        let roll = has_roll.then(|| Box::new(self.last_roll(cx.device)));
        let epoch = match *self.standing.membership() {
            Membership::Lost { epoch } => epoch,
            _ => self.open_epochs().0 * u64::from(!self.is_blank()),
        };
        let own = (is_leaving || self.is_over()).then_some(Fact::Seat(cx.device.id).code());
        let going = self.intents.going().chain(own).collect();
        let known = LastKnown { group: cx.group, epoch, roll, going, successor };
        cx.device.request(known, &mut self.restart().repeat);
    }

    fn last_roll(&self, cx: &Context) -> Roll {
        let Some(roster) = self.roster() else { return Roll::default() };
        let members = self.staying(roster, cx).map(|it| (it.device, it.account));
        Roll::new(roster.policy(), members, self.reserved(roster).map(|it| it.account))
    }

    fn staying(&self, roster: &Roster, cx: &Context) -> impl Iterator<Item = Peer> {
        let is_ended = |it: &DeviceId| cx.revoked.contains(it) || cx.revoked.asked.contains(it);
        roster
            .peers()
            .filter(move |it| !self.removals.is_departing(it.device) && !is_ended(&it.device))
    }

    /// A place that a revocation has emptied is not among them, as a restore may have undone that.
    fn reserved(&self, roster: &Roster) -> impl Iterator<Item = Peer> {
        let is_struck = |it: AccountId| self.removals.covers(&BTreeSet::new(), &[it].into());
        let places = roster.roll().vacancies();
        places.filter(move |it| it.adder.is_some() && !is_struck(it.account)).map(Peer::absent)
    }

    pub(crate) fn handle_awaiting(&mut self, awaiting: Awaiting, cx: &mut Scope) {
        let devices = awaiting.handles.into_iter().zip(awaiting.devices).collect();
        let answer = self.restart().wanted.map(|_| RestartState::Awaiting(devices));
        self.note_restart_answer(answer, cx);
    }

    /// The relays say that there is a new group, which the device has not entered.
    pub(crate) fn handle_restarted(&mut self, cx: &mut Scope) {
        self.restart().wanted.take().inspect(|_| cx.touch(Part::Restart));
        let answer = self.feed.is_rolled_back().then_some(RestartState::WithoutSeat);
        self.note_restart_answer(answer, cx);
    }

    pub(crate) fn handle_restart_refusal(&mut self, refusal: &Refusal, cx: &mut Scope) {
        let restart = self.restart();
        if !refusal.reason().is_final() {
            return cx.device.put_off(refusal, &mut restart.repeat);
        }
        let wanted = restart.wanted.take().inspect(|_| cx.touch(Part::Restart));
        self.note_restart_answer(wanted.map(|_| RestartState::Refused(refusal.detail.clone())), cx);
    }

    fn note_restart_answer(&mut self, answer: Option<RestartState>, cx: &mut Scope) {
        if answer.is_some() && answer != self.restart().answer {
            cx.event(GroupEvent::RestartChanged(None));
        }
        self.restart().note_answer(answer);
    }

    /// What the new group is to have, if the user has asked for one and this permit is for that.
    pub(crate) fn inherit(&self, permit: &RestartPermit, cx: &Scope) -> Option<Inheritance> {
        let (roster, me) = (self.roster()?, cx.device.identity.account());
        self.seats.restart.as_ref()?.wanted.filter(|_| self.may_restart(me))?;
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
        let kept = self.staying(roster, cx.device).chain(self.reserved(roster)).filter(stays);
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

    /// The owner of the device that made the group, if that is still a member.
    pub(crate) fn founder(&self) -> Option<AccountId> {
        let roster = self.roster()?;
        let founder = roster.public().members().find(|it| it.since().0 == 0)?;
        Some(roster.peer(founder.id().into())?.account)
    }

    /// If an admin of this frozen group has continued it with that one: the devices there that were
    /// seated no later than this one, and that it knows to have been removed here.
    pub(crate) fn outcasts_in(
        &self,
        (id, successor): (GroupId, &Self),
        founder: AccountId,
        cx: &Scope,
    ) -> Option<Vec<DeviceId>> {
        let (old, new) = (self.roster().filter(|_| self.is_frozen())?, successor.roster()?);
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

    /// Nobody waits for this removal, so if it fails, nothing is sent until the user has been told.
    pub(crate) fn cast_out(&mut self, devices: Vec<DeviceId>, cx: &mut Scope) {
        if let Ok(id) = self.request_change(Intent::Remove(devices), cx) {
            self.intents.leave_unawaited(id);
        }
    }

    /// The device is in the group that continues this one, which keeps only its history.
    pub(crate) fn give_way(&mut self, successor: GroupId, left_out: Vec<String>, cx: &mut Scope) {
        let epoch = self.roster().map_or(0, Roster::epoch).saturating_add(1);
        self.fail_frozen_messages(cx);
        self.recovering().end(cx);
        self.note_removal(epoch, Unseating::Uncommitted, cx);
        self.close(epoch, &Failure::Unknown, cx);
        self.breaker.reset();
        *self.restart() = Restart { done: Some((successor, left_out)), ..Restart::default() };
        cx.event(GroupEvent::RestartChanged(Some(successor)));
        cx.touch(Part::Restart);
    }

    fn fail_frozen_messages(&mut self, cx: &mut Scope) {
        if self.outbox.first().is_some() {
            let why = "the group was frozen and has been restarted; send it again in the new one";
            self.outbox.fail_all(
                &Failure::Unknown,
                &Failure::Refused(Reason::RolledBack.because(why)),
                cx,
            );
        }
    }

    fn restart(&mut self) -> &mut Restart {
        self.seats.restart.get_or_insert_default()
    }
}
