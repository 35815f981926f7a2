//! What a group does with the relay's invitations and refusals, which are not in the log.
//!
//! They are hints. One may hasten a repeat or end an intent, but none ends a seat whose log can
//! still be read, and none makes the device forget the secret of something that it has sent.

use hawser_protocol::wire::{
    Claimed, Found, Queued, Reason, Refusal, SeatList, Seated, Subject, Turn,
};
use hawser_protocol::{Denial, DeviceId};

use super::consent::{drop_additions_unless_wanted, mark_request};
use crate::base::event::{Failure, GapCause, GroupEvent, Trouble};
use crate::context::Scope;
use crate::group::changes::agenda::Agenda;
use crate::group::changes::claims::Claims;
use crate::group::changes::claims::answers::Answers;
use crate::group::changes::intents::Grounds;
use crate::group::membership::unseating::Unseating;
use crate::group::turns::{Setback, TurnFacts};
use crate::group::{Group, Membership, NO_EPOCH};
use crate::trust::roster::Roster;

/// A node that denies a seat may only be behind, but not for this many repeats.
const DENIALS: u8 = 12;
/// No node is so far behind as to lack a seat that is older than the retention period. These few
/// repeats only let the offer of a later seat arrive first.
const OLD_SEAT_DENIALS: u8 = 2;

impl Group {
    /// Asks whether it has been restarted. The relays tell of that unasked only by offering a seat.
    pub(crate) fn ask_after_restart(&mut self) {
        if self.is_frozen() && self.seats.restart.as_ref().is_none_or(|it| it.is_idle()) {
            self.report_last_known(false);
        }
    }

    /// Whether the Claim or Lookup with this id is this group's.
    pub(crate) fn is_asking(&self, id: u64) -> bool {
        self.claims.is_open(id)
    }

    /// Whether something of this group's is waiting for room on the relays' disks.
    pub(crate) fn is_waiting_for_room(&self) -> bool {
        let Self { outbox, turns, claims, feed, seating, .. } = self;
        [&outbox.repeat, &turns.repeat, &claims.repeat, &feed.repeat, &seating.repeat]
            .iter()
            .any(|repeat| repeat.is_waiting_for_room())
    }

    pub(crate) fn handle_queued(&mut self, queued: &Queued, cx: &mut Scope) {
        self.outbox.queued(queued, cx);
    }

    /// The messages that were held for a device's revocation must not go to that device.
    pub(crate) fn revocation_refused(&mut self, device: DeviceId, denial: &Denial, cx: &mut Scope) {
        if device != cx.device.id && self.roster().is_none_or(|it| it.contains(device)) {
            let why = denial.reason.because("the revocation that it was waiting for has failed");
            self.outbox.withdraw_if(|pending| pending.fingerprints.is_empty(), &why, cx);
            self.intents.refuse_renames(|_, _| true, &why, cx);
        }
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Scope) {
        if self.prefetch.handle_later_refusal(refusal, cx) {
            return;
        }
        if self.direct_start_refused(refusal, cx) {
            return;
        }
        if refusal.subject() == Subject::ReadRange {
            return self.commits_refused(refusal, cx);
        }
        if (refusal.subject(), refusal.reason()) == (Subject::Commit, Reason::Full) {
            self.seating.handle_refusal(refusal, cx);
        }
        if refusal.subject() == Subject::OfferSeats {
            return self.seating.handle_refusal(refusal, cx);
        } else if refusal.reason() == Reason::Seating {
            self.outbox.repeat.progress();
            return self.seating.begin();
        }
        let denial = refusal.reason().because(&refusal.detail);
        let epoch = self.roster().map(Roster::epoch);
        if (refusal.subject(), denial.reason) == (Subject::Ask, Reason::NotAMember)
            && self.is_over()
        {
            return self.handle_no_seat(cx);
        }
        if !matches!(denial.reason, Reason::Queued | Reason::WrongEpoch | Reason::Full)
            && denial != Denial::blocked_for_now()
        {
            self.note_refusal(refusal);
        }
        if denial == Denial::suspended_by_operator() {
            self.turns.note_suspension(&self.intents);
            if self.intents.put_off() {
                self.breaker.note_stuck(Trouble::Refused(denial.detail.clone()));
            }
        }
        match (refusal.subject(), denial.reason.is_final()) {
            (Subject::Post, _) if self.outbox.is_misnumbered(refusal) => self.recount(cx),
            (Subject::Post, _) => self.outbox.refused(refusal, epoch.unwrap_or_default(), cx),
            (Subject::Follow | Subject::Enter | Subject::Create, _) => {
                self.seat_refused(refusal, denial, cx);
            }
            (Subject::Claim | Subject::Lookup, true) => {
                self.answers().handle_refusal(refusal.number, denial, cx)
            }
            (Subject::Claim | Subject::Lookup, false) => {
                cx.device.put_off(refusal, &mut self.claims.repeat)
            }
            (Subject::Commit | Subject::Propose, true) if epoch == Some(refusal.number) => {
                self.offer_refused(refusal, denial, cx);
            }
            // The relay sees a newer policy than the device does, or the intent would have ended.
            (Subject::Ask, true) if denial.reason != Reason::Forbidden => {
                let carried =
                    Agenda::new(cx.device.id, &self.intents, &self.claims, false).removals;
                self.answers().strike(&carried, &denial, cx);
            }
            (Subject::Ask, true) if !self.is_caught_up() => {
                if let Some(roster) = self.roster().cloned() {
                    self.intents.refuse_early(&roster, cx);
                }
                cx.device.put_off(refusal, &mut self.turns.repeat);
            }
            // The seat may have been forgotten since it was followed, which only a Follow shows.
            (Subject::Ask, _)
                if denial.reason == Reason::NotAMember
                    && self.may_have_read_the_end(cx)
                    && self.feed.is_caught_up()
                    && self.turns.repeat.tries() >= DENIALS =>
            {
                self.feed.restart();
                self.turns.next_epoch();
            }
            // A Turn or a commit is on its way.
            _ if matches!(denial.reason, Reason::Queued | Reason::WrongEpoch) => {}
            (Subject::Ask, _) if self.is_over() => {
                cx.device.put_off(refusal, &mut self.feed.repeat)
            }
            _ => cx.device.put_off(refusal, &mut self.turns.repeat),
        }
    }

    /// Whether an honest relay could forget the seat although the device has read all that is kept.
    /// A device that has missed one departure cannot tell that another has ended the group.
    fn may_have_read_the_end(&self, cx: &Scope) -> bool {
        let is_old = cx.device.may_have_expired(self.feed.read_ms());
        self.removals.is_departing(cx.device.id)
            || (is_old && (self.standing.is_blind() || !self.removals.departing().is_empty()))
    }

    /// Rejoins to be told its next number. That also shuts out every copy under the old ones.
    fn recount(&mut self, cx: &mut Scope) {
        if let Some(member) = self.standing.member() {
            let roster = member.roster.clone();
            self.stand(Membership::blind(roster), cx);
        }
    }

    /// Whether the relay has denied the seat for too long to be only behind. The count is not saved,
    /// so a device that has been away must get through it on one short connection.
    fn is_denial_lasting(&self, cx: &Scope) -> bool {
        let has_entered = !self.standing.is_outside();
        let is_old = has_entered
            && self.standing.skipped().is_none()
            && !self.feed.was_current(cx)
            && cx.device.may_have_expired(self.feed.read_ms());
        self.feed.repeat.tries() >= if is_old { OLD_SEAT_DENIALS } else { DENIALS }
    }

    fn seat_refused(&mut self, refusal: &Refusal, denial: Denial, cx: &mut Scope) {
        let denied = denial.reason == Reason::NotAMember && self.is_denial_lasting(cx);
        match (refusal.subject(), self.standing.membership()) {
            // If it is this device's own group that exists, its first record will come.
            (Subject::Create, Membership::Member(member))
                if member.metadata.creating
                    && denial.reason.is_final()
                    && denial.reason != Reason::GroupExists =>
            {
                cx.event(GroupEvent::NotCreated(denial));
                self.close(0, &Failure::Moot, cx);
            }
            (Subject::Enter, &Membership::Lost { epoch }) if denied => {
                self.unseat(epoch + 1, Unseating::Forgotten, cx)
            }
            (Subject::Enter, _) if denied && self.standing.skipped().is_some() => {
                self.unseat(self.roster().map_or(0, Roster::epoch) + 1, Unseating::Forgotten, cx)
            }
            // The relays have forgotten the seat in which messages were left with them.
            (Subject::Follow, _) if denied && self.feed.has_turned_back() => {
                self.give_up_left(u64::MAX, cx)
            }
            // No node is so far behind as to lack a seat that is older than records that have expired.
            (Subject::Follow, _)
                if denial.reason == Reason::NotAMember && self.standing.skipped().is_some() =>
            {
                self.break_off(cx)
            }
            (Subject::Enter, _) if refusal.number == NO_EPOCH && self.seats.has_offer() => {}
            (Subject::Enter, Membership::Invited | Membership::Removed) if denied => {
                let forgotten = self.has_operations().then_some((self.feed.cursor(), 0));
                let offered = self.seats.pass_over_offer().or(forgotten);
                // The seat has ended and been forgotten since it was offered. What is queued goes on
                // to a later one only if no other copy of the device can have sent it in this one.
                let is_copied = self.outbox.is_copied() || self.intents.may_be_sent();
                if let Some((from, epoch)) =
                    offered.filter(|_| !self.seats.has_offer() || is_copied)
                {
                    if self.seats.has_offer() {
                        self.intents.carry_leaves();
                    }
                    cx.event(GroupEvent::Gap {
                        from,
                        cause: GapCause::Expired,
                        authors: Vec::new(),
                    });
                    // Another copy of the device may have entered it, and sent what is queued.
                    self.note_removal(epoch.saturating_add(1), Unseating::Forgotten, cx);
                    self.close(epoch.saturating_add(1), &Failure::Unknown, cx);
                }
            }
            (Subject::Enter, Membership::Invited | Membership::Removed)
                if denial.reason == Reason::Expired =>
            {
                self.welcome_expired(refusal.number, cx);
            }
            (Subject::Follow, _) if denial.reason == Reason::RolledBack => {
                cx.device.revoked.note_lost_record(self.feed.read_ms());
                self.feed.handle_rollback(cx);
                self.report_last_known(false);
            }
            (Subject::Follow, _)
                if denied && self.feed.was_current(cx) && self.may_have_read_the_end(cx) =>
            {
                let epoch = self.roster().map_or(0, Roster::epoch);
                self.stand_lost(epoch, self.feed.cursor(), cx);
            }
            // A seat is forgotten along with the records that ended it. The relay's time may lag, so
            // the device's own clock can also show that it has been away for long enough.
            (Subject::Follow, _)
                if denied
                    && (cx.device.may_have_expired(self.feed.read_ms())
                        || !self.feed.was_current(cx)) =>
            {
                self.lose(self.feed.cursor(), cx);
            }
            (Subject::Follow | Subject::Enter, _)
                if denial.reason.is_final() && denial.reason != Reason::Expired =>
            {
                self.set_aside(Trouble::Refused(denial.detail), cx);
            }
            (Subject::Follow, _) => self.feed.put_off(refusal, cx),
            _ => cx.device.put_off(refusal, &mut self.feed.repeat),
        }
    }

    fn offer_refused(&mut self, refusal: &Refusal, denial: Denial, cx: &mut Scope) {
        let only = self.pending_commits.held().commits.len() == 1;
        let Some(upload) = self.pending_commits.take_refused(refusal.subject()) else { return };
        if let Some(commit) = upload.commit {
            let (epoch, commit) = (upload.epoch, only.then_some(commit));
            cx.event(GroupEvent::CommitRefused { epoch, commit, denial: denial.clone() });
        }
        if denial.reason == Reason::Blocked && self.answers().leave_out(&refusal.blockers, cx) {
            return self.turns.rewind();
        }
        // Claiming again shows which device, if any, can no longer be added.
        self.claims = Claims::default();
        self.answers().strike(&upload.intents, &denial, cx);
        cx.device.put_off(refusal, &mut self.turns.repeat);
    }

    pub(crate) fn handle_claimed(&mut self, claimed: &Claimed, cx: &mut Scope) {
        self.answers().handle_claimed(claimed, cx);
    }

    pub(crate) fn handle_found(&mut self, found: &Found, cx: &mut Scope) {
        let unadded =
            self.seats.continuation.unadded.as_ref().zip(self.claims.person_asked(found.id));
        if let Some((_, person)) = unadded.filter(|(it, person)| it.bars(person, found, cx)) {
            let why = format!("{person} may have another account now, or a device that had gone");
            return self.answers().handle_refusal(found.id, Reason::Forbidden.because(why), cx);
        }
        self.answers().handle_found(found, cx);
    }

    pub(in crate::group) fn answers(&mut self) -> Answers<'_> {
        let (roster, may_send) = (self.standing.roster(), self.standing.member().is_some());
        self.claims.serving(&mut self.intents, roster, may_send, self.feed.cursor())
    }

    pub(crate) fn is_inquiring(&self, id: u64) -> bool {
        self.checks.is_inquiring(id)
    }

    pub(crate) fn handle_attested(&mut self, found: &Found, cx: &mut Scope) {
        self.checks.handle_attested(found, cx);
    }

    /// Whether a majority of the nodes has upheld one of these blocks, in this version of the user's list.
    pub(crate) fn is_block_upheld(
        &mut self,
        version: u64,
        blocks: Vec<DeviceId>,
        cx: &mut Scope,
    ) -> bool {
        self.checks.block.is_upheld(version, blocks, cx)
    }

    pub(crate) fn handle_collect(&mut self, epoch: u64) {
        self.turns.handle_collect(epoch);
    }

    /// Gives the relays the public tree that they have lost. If this device is at another epoch,
    /// they ask again.
    pub(crate) fn handle_tree_wanted(&mut self, epoch: u64, cx: &mut Scope) {
        // A GroupInfo is signed, and so would vouch for a tree that this device has not yet verified.
        if let Some(member) = self.standing.member().filter(|_| !self.doubt.is_open())
            && member.roster.epoch() == epoch
        {
            cx.device.output.request(member.creation(cx.group).into());
        }
    }

    pub(crate) fn handle_seated(&mut self, seated: &Seated) {
        self.seating.handle_seated(seated);
    }

    pub(crate) fn handle_turn(&mut self, mut turn: Turn) {
        drop_additions_unless_wanted(&self.consent, &mut turn);
        self.turns.handle_turn(turn);
    }

    /// A device that is behind can take no turn, but its removals do not wait for that.
    pub(in crate::group) fn send_removals_early(&mut self, cx: &mut Scope) {
        let is_creating = self.standing.member().is_some_and(|it| it.metadata.creating);
        let Some(roster) = self.standing.roster().filter(|_| !is_creating) else { return };
        if self.feed.has_head() || self.is_leaving_unread() {
            let first_pending = self.outbox.first_in_order();
            self.intents.send_early(roster, first_pending, self.turns.is_summoned(), cx);
        }
    }

    pub(crate) fn has_unconfirmed_removal(&self) -> bool {
        self.intents.has_unconfirmed_removal()
    }

    pub(crate) fn awaits_leave(&self) -> bool {
        self.intents.awaits_leave()
    }

    pub(crate) fn look_for_members(&mut self, people: Vec<String>) {
        self.intents.look_for(people);
    }

    pub(crate) fn handle_seat_list(&mut self, list: &SeatList, cx: &mut Scope) {
        self.intents.note_listed_seats(list, cx);
        if let Some(roster) = self.roster().cloned() {
            self.intents.handle_seat_list(list, &roster, self.feed.cursor(), cx);
        }
    }

    pub(in crate::group) fn take_turns(&mut self, cx: &mut Scope) {
        let Some(member) = self.standing.member() else { return self.rejoin(cx) };
        let welcome = || {
            let checked = self.checks.welcome_extensions(self.doubt.is_open());
            let extensions = mark_request(&self.consent, checked);
            self.recovery.add_to_welcome(extensions, member)
        };
        let facts = TurnFacts {
            member,
            intents: &self.intents,
            removals: &self.removals,
            senders: &self.senders,
            ousted: self.checks.ousted(),
            name: &self.name,
            welcome: &welcome,
            may_reseat: self.blame.unreadable_epoch(cx).is_some(),
            queued: self.outbox.messages().len(),
            cursor: self.feed.cursor(),
            read_ms: self.feed.read_ms(),
        };
        match self.turns.take(&facts, &mut self.claims, &mut self.pending_commits, cx) {
            Ok(()) => return,
            Err(Setback::Unfit(devices)) => self.answers().give_up_unfit(devices, cx),
            Err(Setback::Failed(carried, denial)) => self.answers().strike(&carried, &denial, cx),
        }
        self.advance(cx);
    }

    pub(in crate::group) fn stand_aside(&mut self, cx: &mut Scope) {
        let Some(roster) = self.standing.roster() else { return };
        self.turns.stand_aside(self.doubt.is_open(), &mut self.intents, &self.claims, roster, cx);
    }

    fn rejoin(&mut self, cx: &mut Scope) {
        if self.turns.must_leave_without_keys(&self.intents) {
            // What is queued before the leave cannot be sent, and fails when the seat ends.
            return self.stand_aside(cx);
        }
        let Some(roster) = self.standing.watched() else { return };
        let epoch = roster.epoch();
        if let Some(next) =
            self.turns.answer_rejoin(roster, &self.name, &mut self.pending_commits, cx)
            && self.standing.end_blindness()
        {
            self.outbox.taken_unseen(next.saturating_sub(1), cx.device.log_ms(), cx);
        }
        let mut agenda =
            Agenda { unreadable: self.blame.unreadable_epoch(cx), ..Agenda::default() };
        if self.standing.skipped().is_none() {
            agenda.take_on_removals(cx.device.id, &self.intents, &self.claims);
        }
        self.turns.ask_to_rejoin(&agenda, epoch, cx);
    }

    /// Begins and ends the removals, which need neither keys nor belief in the tree.
    pub(in crate::group) fn review_removals(&mut self, cx: &mut Scope) {
        let Some(roster) = self.roster().filter(|_| self.standing.skipped().is_none()).cloned()
        else {
            return;
        };
        let grounds = Grounds {
            roster: &roster,
            removals: &self.removals,
            first_pending_message: self.outbox.first_in_order(),
            keyed_epoch: roster.epoch() + u64::from(!self.pending_commits.is_empty()),
            is_held: true,
            is_put_off: false,
            is_summoned: false,
        };
        self.intents.review_removals(&grounds, cx);
        self.fail_held(cx);
    }

    /// Begins and ends intents, and asks for what the additions among them lack.
    pub(in crate::group) fn review_intents(&mut self, cx: &mut Scope) {
        self.answers().give_up_invalid(cx);
        let Some(member) = self.standing.member() else { return };
        let grounds = Grounds {
            roster: &member.roster,
            removals: &self.removals,
            first_pending_message: self
                .outbox
                .first_in_order()
                .filter(|_| !(member.roster.lacks_peer() || self.outbox.is_blocked())),
            keyed_epoch: member.roster.epoch() + u64::from(!self.pending_commits.is_empty()),
            is_held: self.awaits_revocation() || self.checks.awaits_attestation(),
            is_put_off: self.is_put_off(),
            is_summoned: self.turns.is_summoned(),
        };
        self.intents.review(&grounds, cx);
        self.intents.look_again_if_new(&member.roster, cx);
        self.fail_held(cx);
        if self.answers().give_up_barred(cx) {
            self.review_intents(cx)
        } else if let Some(roster) = self.standing.roster() {
            let is_restart = roster.epoch() == 0 && self.seats.continuation.is_pending();
            self.claims.advance(&self.intents, roster, is_restart, cx);
            if !self.claims.is_looking_up() {
                self.intents.save_lookups(cx);
            }
        }
    }
}
