//! A group that the relays have lost, and the one that continues it.

use hawser_protocol::restart::Fact;
use hawser_protocol::wire::last_known::Roll;
use hawser_protocol::wire::{LastKnown, Message, Reason};
use hawser_protocol::{AccountId, GroupId};

use crate::base::consent::Consent;
use crate::base::error::CommandError;
use crate::base::event::{Failure, GroupEvent};
use crate::base::intent::Intent;
use crate::base::restart::{RestartState, Suspicion};
use crate::context::{Context, Scope};
use crate::group::changes::legacy::{Inheritance, Legacy};
use crate::group::membership::restart::{LastRoll, Named, Origin, Restart};
use crate::group::membership::unadded::Unadded;
use crate::group::membership::unseating::Unseating;
use crate::group::{Group, Membership};
use crate::store::Part;
use crate::trust::roster::Roster;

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
        } else if self.doubt.is_open() {
            return Err(Reason::Forbidden.because("the group has yet to be confirmed").into());
        }
        let restart = self.restart();
        restart.wanted.get_or_insert_with(|| cx.group.successor(me, epoch, cx.device.rng.rng()));
        restart.note_answer(None);
        restart.ask(false);
        cx.touch(Part::Restart);
        Ok(())
    }

    /// Has the device say what it last knew.
    pub(crate) fn report_last_known(&mut self, has_roll: bool) {
        self.restart().ask(has_roll);
    }

    /// The same once it has been restarted, by this roll of a later group. The epochs of all count.
    pub(crate) fn report_continued(&mut self, mut later: LastRoll, has_roll: bool) {
        later.epoch = later.epoch.saturating_add(self.seats.past().ended.unwrap_or(0));
        self.restart().later_roll = Some(later);
        self.restart().ask(has_roll);
    }

    /// The last roll that the device has read here, unless it has forgotten that.
    pub(crate) fn latest_roll(&self, cx: &Context) -> Option<LastRoll> {
        let of =
            |it: Legacy| LastRoll { epoch: it.roster.epoch(), roll: it.roll(cx).encode_to_vec() };
        self.legacy().map(of).or_else(|| self.seats.last_roll.as_deref().cloned())
    }

    /// The last epoch that the device has been in.
    pub(crate) fn last_epoch(&self) -> Option<u64> {
        self.roster().map(Roster::epoch).or(self.seats.past().ended.map(|it| it.saturating_sub(1)))
    }

    /// The time of the last record that it has read.
    pub(crate) fn read_ms(&self) -> u64 {
        self.feed.read_ms()
    }

    /// Fills a group that this device has just founded in a frozen one's place.
    pub(crate) fn inherit(&mut self, heir: &Inheritance, cx: &mut Scope) {
        let (devices, reserved) =
            (Vec::from_iter(heir.seated.iter().map(|it| it.device)), &heir.reserved);
        let intents = [
            (!devices.is_empty()).then_some(Intent::Add(devices)),
            (!reserved.is_empty()).then(|| Intent::AddPeople(reserved.clone())),
            // Members take the first commit for the restart's own, so no later addition may be in it.
            (heir.seated.is_empty() && reserved.is_empty()).then_some(Intent::Rotate),
        ];
        intents.into_iter().flatten().for_each(|it| drop(self.request_change(it, cx)));
        heir.seated.iter().for_each(|it| self.intents.learn_owner(it.device, &it.person, cx));
        self.seats.unadded = Some(Box::new(Unadded::new(heir.others.clone())));
        cx.touch(Part::Unadded);
    }

    /// Whether this device has restarted it, and may yet add somebody for that.
    pub(in crate::group) fn is_completing_restart(&self) -> bool {
        self.seats.unadded.as_ref().is_some_and(|it| it.is_pending()) && !self.doubt.is_open()
    }

    /// The device is a member, and has read all.
    pub(in crate::group) fn advance_unadded(&mut self, cx: &mut Scope) {
        let unadded = self.seats.unadded.as_mut().filter(|_| self.intents.is_empty());
        let Some((unadded, roster)) = unadded.zip(self.standing.roster()) else { return };
        let people = unadded.advance(roster, cx);
        if unadded.is_empty() {
            self.dismiss_unadded(cx);
        } else if !people.is_empty() && self.request_change(Intent::AddPeople(people), cx).is_err()
        {
            self.advance_unadded(cx);
        }
    }

    pub(crate) fn dismiss_unadded(&mut self, cx: &mut Scope) {
        let has_ended = |it: &mut Box<Unadded>| it.is_empty() || !it.is_pending();
        self.seats.unadded.take_if(has_ended).inspect(|_| cx.touch(Part::Unadded));
    }

    pub(crate) fn origin(&self) -> Option<&Origin> {
        self.seats.origin.as_deref()
    }

    pub(crate) fn set_origin(&mut self, origin: Origin, cx: &mut Scope) {
        self.seats.origin = Some(Box::new(origin));
        cx.touch(Part::Origin);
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
        } else if self.feed.is_rolled_back()
            && self.intents.going().any(|it| !restart.told.contains(&it))
            && restart.report.is_none_or(|it| it.is_sent)
        {
            // The user has asked for a removal since.
            restart.ask(restart.report.is_some_and(|it| it.has_roll));
        }
        let due = restart.report.as_mut().filter(|it| cx.device.connected && !it.is_sent);
        let Some(report) = due else { return };
        report.is_sent = true;
        restart.told = self.intents.going().collect();
        let (has_roll, successor) = (report.has_roll, restart.wanted.filter(|_| !is_leaving));
        if let Some(((successor, _), later)) =
            restart.done.as_ref().zip(restart.later_roll.as_ref())
        {
            // Asking for the id that was used has the relays link the two again, after the usual checks.
            let roll = Roll::decode(&later.roll[..]).ok().filter(|_| has_roll).map(Box::new);
            let (group, epoch, successor) = (cx.group, later.epoch, Some(*successor));
            let known = LastKnown { group, epoch, roll, successor, ..LastKnown::default() };
            return cx.device.request(known, &mut restart.repeat);
        }
        let is_confirmed = restart.confirmed.is_some();
        let last = self.seats.last_roll.as_deref();
        let roll = has_roll.then(|| match self.legacy() {
            Some(legacy) => legacy.roll(cx.device),
            None => last.and_then(|it| Roll::decode(&it.roll[..]).ok()).unwrap_or_default(),
        });
        let epoch = match *self.standing.membership() {
            _ if let Some(last) = last => last.epoch,
            Membership::Lost { epoch } => epoch,
            _ => self.open_epochs().0 * u64::from(!self.is_blank()),
        };
        let own = (is_leaving || self.is_over()).then_some(Fact::Seat(cx.device.id).code());
        let going = self.intents.going().chain(own).collect();
        let (group, roll, asks_first) = (cx.group, roll.map(Box::new), successor.is_some());
        let known = LastKnown { group, epoch, roll, going, successor, asks_first, is_confirmed };
        cx.device.request(known, &mut self.restart().repeat);
    }

    /// The seat is ending. If the device was an admin's, it keeps the roll that it read last: that of the
    /// commit which has removed it, if there is one.
    pub(in crate::group) fn keep_last_roll(&mut self, next: Option<&Roster>, cx: &mut Scope) {
        let Some(legacy) = self.legacy().filter(|_| self.seats.last_roll.is_none()) else { return };
        let is_admin = legacy.roster.policy().is_admin(cx.device.identity.account());
        if is_admin && !cx.group.is_direct() && !self.doubt.is_open() {
            let legacy = Legacy { roster: next.unwrap_or(legacy.roster), ..legacy };
            let (epoch, roll) = (legacy.roster.epoch(), legacy.roll(cx.device).encode_to_vec());
            self.seats.last_roll = Some(Box::new(LastRoll { epoch, roll }));
            cx.touch(Part::LastRoll);
        }
    }

    pub(in crate::group) fn forget_last_roll(&mut self, cx: &mut Scope) {
        self.seats.last_roll.take().inspect(|_| cx.touch(Part::LastRoll));
    }

    /// Whether the device has gone from here, or is going, unknown to somebody who was at this epoch.
    pub(crate) fn has_gone_since(&self, epoch: u64) -> bool {
        let was_continued = self.seats.restart.as_ref().is_some_and(|it| it.done.is_some());
        let has_ended = self.is_over() && self.seats.past().ended > Some(epoch);
        let has_declined = matches!(self.consent, Consent::Withdrawn { .. });
        !was_continued && (has_ended || has_declined || self.intents.has_leave())
    }

    /// The device is in the group that continues this one, which keeps only its history.
    pub(crate) fn give_way(&mut self, successor: GroupId, left_out: Vec<String>, cx: &mut Scope) {
        let epoch = self.roster().map_or(0, Roster::epoch).saturating_add(1);
        self.fail_frozen_messages(cx);
        self.recovering().end(cx);
        self.note_removal(epoch, Unseating::Uncommitted, cx);
        self.close(epoch, &Failure::Unknown, cx);
        self.breaker.reset();
        self.link(successor, left_out, cx);
    }

    /// Makes one conversation of this group, in which the device has no seat, and that one.
    pub(crate) fn link(&mut self, successor: GroupId, left_out: Vec<String>, cx: &mut Scope) {
        // It lacks whatever is done in the new group.
        self.forget_last_roll(cx);
        *self.restart() = Restart { done: Some((successor, left_out)), ..Restart::default() };
        cx.device.conversations.predecessors.link(cx.group, successor);
        cx.event(GroupEvent::RestartChanged(Some(successor)));
        cx.touch(Part::Restart);
    }

    fn fail_frozen_messages(&mut self, cx: &mut Scope) {
        if self.outbox.first().is_some() {
            let why = "the group was frozen and has been restarted; send it again in the new one";
            // Any program that is opened again may be a copy, but no copy has sent anything since the loss.
            self.outbox.forget_copies();
            self.outbox.fail_all(
                &Failure::Unknown,
                &Failure::Refused(Reason::RolledBack.because(why)),
                cx,
            );
        }
    }

    pub(crate) fn legacy(&self) -> Option<Legacy<'_>> {
        Some(Legacy { roster: self.roster()?, removals: &self.removals, intents: &self.intents })
    }

    /// Whether the user has asked for a restart.
    pub(crate) fn wants_restart(&self) -> bool {
        self.is_frozen()
            && !self.doubt.is_open()
            && self.seats.restart.as_ref().is_some_and(|it| it.wanted.is_some())
    }

    /// What the relays have said of this group, if that is that it continues this one.
    pub(crate) fn word_on(&self, id: GroupId) -> Option<Named> {
        self.seats.restart.as_ref()?.named.filter(|it| it.id == id)
    }

    /// The relays say that an admin has made this group.
    pub(crate) fn clear_founder(&mut self, cx: &mut Scope) {
        let others = self.seats.suspects.members().iter().filter(|it| it.1 != Suspicion::NoAdmin);
        self.seats.suspects.set(others.cloned().collect(), cx);
    }

    pub(crate) fn handle_successor(&mut self, cx: &mut Scope) {
        let is_frozen = self.feed.is_rolled_back();
        self.restart().handle_successor(is_frozen, cx);
    }

    pub(crate) fn restart(&mut self) -> &mut Restart {
        self.seats.restart.get_or_insert_default()
    }
}
