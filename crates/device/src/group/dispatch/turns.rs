//! Invitations to commit, and the changes that wait for one.

use hawser_protocol::wire::{SeatList, Turn};

use crate::context::Scope;
use crate::group::Group;
use crate::group::changes::agenda::Agenda;
use crate::group::changes::intents::Grounds;
use crate::group::consent::{drop_additions_unless_wanted, mark_request};
use crate::group::turns::{Setback, TurnFacts};

impl Group {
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

    pub(crate) fn handle_seated(&mut self, epoch: u64) {
        self.seating.handle_seated(epoch);
    }

    pub(crate) fn handle_turn(&mut self, mut turn: Turn) {
        drop_additions_unless_wanted(&self.consent, &mut turn);
        self.turns.handle_turn(turn);
    }

    /// A device that is behind can take no turn, but its removals do not wait for that.
    pub(in crate::group) fn send_removals_early(&mut self, cx: &mut Scope) {
        let is_creating = self.standing.member().is_some_and(|it| it.metadata.creating);
        let Some(roster) = self.standing.roster().filter(|_| !is_creating) else { return };
        if self.feed.has_head() {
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
            let extensions = mark_request(&self.consent, self.checks.welcome_extensions());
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
            first_pending_message: self.outbox.first_in_order(),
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
        } else {
            self.claims.advance(&self.intents, cx)
        }
    }
}
