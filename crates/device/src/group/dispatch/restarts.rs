//! A group that the relays have lost, until the device has a seat in the one that continues it.

use hawser_protocol::restart::Fact;
use hawser_protocol::wire::last_known::Roll;
use hawser_protocol::wire::{LastKnown, Message, Reason};
use hawser_protocol::{AccountId, Denial, GroupId};

use crate::base::consent::Consent;
use crate::base::error::CommandError;
use crate::base::event::{Failure, GroupEvent};
use crate::base::restart::{RestartState, Suspicion, restarted};
use crate::context::Scope;
use crate::group::changes::legacy::Legacy;
use crate::group::membership::restart::{LastRoll, Named, Restart};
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

    pub(in crate::group) fn advance_restart(&mut self, cx: &mut Scope) {
        let answer = self.seats.restart.as_ref().and_then(|it| it.answer.as_ref());
        if answer == Some(&RestartState::WithoutSeat) && self.feed.is_rolled_back() {
            self.fail_frozen_messages(restarted(), cx);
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
        if let Some(known) = restart.report_of_continued(cx.group, has_roll) {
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
        // If the old log had it, whoever had read further has added her again since.
        let was_logged = self.seats.restart.as_ref().is_some_and(|it| it.may_have_left)
            && self.seats.past().ended < Some(epoch);
        let has_declined =
            matches!(self.consent, Consent::Withdrawn { confirmed: false, .. }) && !was_logged;
        !was_continued && (has_ended || has_declined || self.intents.has_leave())
    }

    /// Ends the queued removals, as this group is about to give way to one whose people `stay`.
    pub(crate) fn hand_on_removals(&mut self, stays: impl Fn(Fact) -> bool, cx: &mut Scope) {
        self.intents.hand_on_removals(stays, cx);
    }

    /// The device is in the group that continues this one, which keeps only its history.
    pub(crate) fn give_way(&mut self, successor: GroupId, left_out: Vec<String>, cx: &mut Scope) {
        let epoch = self.roster().map_or(0, Roster::epoch).saturating_add(1);
        self.fail_frozen_messages(restarted(), cx);
        self.intents.abandon(&restarted(), cx);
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

    pub(super) fn fail_frozen_messages(&mut self, why: Denial, cx: &mut Scope) {
        if self.outbox.first().is_some() {
            // Any program that is opened again may be a copy, but no copy has sent anything since the loss.
            self.outbox.forget_copies();
            self.outbox.fail_all(&Failure::Unknown, &Failure::Refused(why), cx);
        }
    }

    pub(crate) fn legacy(&self) -> Option<Legacy<'_>> {
        let (roster, suspects) = (self.roster()?, self.seats.suspects.members());
        let elders = self.seats.continuation.elders.as_deref().unwrap_or_default();
        let (removals, intents, ousted) = (&self.removals, &self.intents, self.checks.ousted());
        Some(Legacy {
            roster,
            removals,
            intents,
            suspects,
            elders,
            ousted,
            struck: &self.checks.struck,
        })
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
