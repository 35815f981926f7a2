//! Reading a group's log: each record once, in order, and checked as if the relay were a liar.

use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::record::Body;
use hawser_protocol::wire::{CommitBody, GapAnswer, MessageBody, Record, Warrants, request};

use crate::base::event::{GapCause, GroupEvent, RelayMisbehaviour, Via};
use crate::context::Scope;
use crate::directory::shelf::Shelf;
use crate::group::Group;
use crate::group::changes::claims::Claims;
use crate::group::changes::pending_commits::PendingCommits;
use crate::group::checks::seniority::Seniority;
use crate::group::delayed_message::Heading;
use crate::group::delivery::Delivery;
use crate::group::membership::read_keys::Exit;
use crate::group::membership::unseating::Unseating;
use crate::group::recovery::epoch_recovery::Recovering;
use crate::group::send::content::Content;
use crate::group::send::outbox::Echo;
use crate::store::Part;
use crate::trust::roster::Verdict;

impl Group {
    pub(crate) fn handle_record(&mut self, record: &Record, shelf: &mut Shelf, cx: &mut Scope) {
        if self.feed.has_turned_back() || self.recovery.first_due().is_some() {
            return self.take_fetched(record, cx);
        }
        let expected = self.feed.cursor();
        let Some(roster) = self.roster().filter(|_| record.number >= expected) else { return };
        if record.number > expected {
            // Before the Head, this is only what an earlier Follow left in flight.
            if self.feed.has_head() {
                self.reject(record.number, RelayMisbehaviour::SkippedRecords { expected }, cx);
            }
            return;
        }
        let is_later =
            |it: &CommitBody| self.standing.skipped().is_some() && it.epoch > roster.epoch() + 1;
        let mut is_ahead = self.standing.is_reading_ahead();
        match &record.body {
            Some(Body::Commit(commit)) if is_ahead || is_later(commit) => {
                self.standing
                    .read_keys_mut()
                    .into_iter()
                    .for_each(|it| it.pass_commit(record.time_ms, false));
                is_ahead = true;
            }
            Some(Body::Message(message)) if !is_ahead || message.sender != cx.device.id => {
                self.take_message(record, message, cx);
            }
            _ if is_ahead => {}
            Some(Body::Commit(commit)) => match cx.judge(roster, commit, record.time_ms) {
                Ok(verdict) if self.recovering().take_parting(&verdict, cx) => return,
                Ok(verdict) => self.take_commit(record, commit, &verdict, shelf, cx),
                Err(denial) => {
                    return self.reject(record.number, RelayMisbehaviour::BadCommit(denial), cx);
                }
            },
            Some(Body::Departure(warrants)) => self.take_departure(record, warrants, cx),
            Some(Body::Creation(it)) if self.is_of_other_keys(it) => {
                return self.yield_to_seat(0, it.epoch, cx);
            }
            Some(Body::Creation(_)) => self.take_creation(record, cx),
            Some(Body::GapNote(note)) => self.recovering().take_gap_note(note, record.time_ms, cx),
            Some(Body::Message(_)) | None => {}
        }
        self.feed.pass(record);

        cx.touch(Part::Header);
        self.standing.forget_old_epochs(record.time_ms);
        if is_ahead && self.standing.read_keys().is_none() {
            self.break_off(cx);
        }
    }

    fn take_creation(&mut self, record: &Record, cx: &mut Scope) {
        if let Some(member) = self.standing.member_mut()
            && std::mem::take(&mut member.metadata.creating)
        {
            member.announce(record.number, record.time_ms, Via::Founding, cx);
            self.blame.note_committer(Some(cx.device.id));
        }
    }

    fn take_message(&mut self, record: &Record, message: &MessageBody, cx: &mut Scope) {
        if self.standing.skipped().is_some() && !self.standing.is_reading_ahead() {
            self.standing.skip_to(record.number + 1);
        }
        let (&Record { number, time_ms, .. }, &MessageBody { sequence, epoch, .. }) =
            (record, message);
        let heading = |author| Heading { record: number, time_ms, author, sequence, epoch };
        let content = if message.sender == cx.device.id {
            self.check_sent_ahead(record.number, message.epoch, cx);
            let Echo { content, sealed_here } = self.outbox.acknowledge(record, message, cx);
            if content.is_none() {
                self.intents.note_unknown_own_message(cx);
            }
            self.standing.note_own_message(sealed_here);
            if let Some(member) = self.standing.member().filter(|_| !sealed_here) {
                // Another copy of this device has used keys that this one would use again.
                self.watch(
                    member.roster.clone(),
                    record.number,
                    GapCause::Restored,
                    Vec::new(),
                    cx,
                );
            }
            let me = |cx: &Scope| cx.device.identity.certificate().clone().into();
            if let Some(Content::Payload(payload)) = &content {
                self.recovery.note_own_message(|cx| heading(me(cx)), payload, cx);
            }
            let content = content.filter(|it| matches!(it, Content::Answer(_)));
            content.map(|it| (me(cx), it, false))
        } else if let Some(reader) = self.standing.reader_for(message.epoch) {
            let content = reader.read(record, message, self.feed.read_ms(), &mut self.senders, cx);
            content
                .inspect(|_| self.doubt.weigh_message(message.sender, self.standing.roster(), cx))
        } else {
            self.recovering().hold_message(record, message, cx);
            None
        };
        if let Some((author, content, is_waiting)) = content {
            self.recovering().take_content(heading(author), content, is_waiting, cx);
        }
    }

    fn take_commit(
        &mut self,
        record: &Record,
        body: &CommitBody,
        verdict: &Verdict,
        shelf: &mut Shelf,
        cx: &mut Scope,
    ) {
        let (change, epoch, me) = (&verdict.change, verdict.next.epoch(), cx.device.id);
        if self.standing.end_skip() {
            self.seats.rewind();
        }
        self.prefetch.forget_through(epoch, cx);
        self.absorb_sent_ahead(cx);
        self.prefetch.show_lookahead(
            std::slice::from_ref(record),
            &self.pending_commits,
            shelf,
            cx,
        );
        self.doubt.weigh_commit(verdict, cx);
        if self
            .roster()
            .is_some_and(|it| Seniority::new(it, &self.senders).rests_on_old_removal(verdict))
        {
            cx.alarm(record.number, RelayMisbehaviour::OldRemoval);
        }
        if !change.removed.is_empty() {
            self.standing.hear_of(&Warrants::carried_by(&verdict.commit).revocations, cx);
        }
        self.senders.note(verdict, cx);
        self.seats.continuation.unadded.iter_mut().for_each(|it| it.note_epoch(&verdict.next, cx));
        if let Some(before) = self.standing.roster() {
            self.checks.note_commit(verdict, before, cx);
        }
        self.standing.open_name(&mut self.name, verdict, cx);
        self.tell_intents(verdict, record.number, cx);
        // A relay serves no device that has expired, so this one has not.
        if verdict.expired.binary_search(&me).is_ok() {
            cx.alarm(record.number, RelayMisbehaviour::UnwarrantedRemoval);
        }
        if change.removed.binary_search(&me).is_ok() {
            let account = cx.device.identity.account();
            let asker = verdict.removers.get(&account).and_then(|it| self.roster()?.peer(*it));
            let asker = asker.filter(|it| it.account != account);
            self.keep_last_roll(Some(&verdict.next), cx);
            return self.unseat(epoch, Unseating::Commit(change.committer, asker), cx);
        }
        if self.standing.roster().is_some_and(|it| self.intents.note_succession(verdict, it, cx)) {
            self.ask_for_successor(cx);
        }
        self.recovery.note_commit(verdict, body, &self.senders, cx);
        let exit = self.standing.exit();
        self.claims.spend(&change.added);
        if change.policy.is_some() {
            // Whom this device may add was judged when each package came.
            self.claims = Claims::default();
        }
        if !change.reseated.is_empty() {
            let is_left_out =
                !self.standing.has_current_keys() && change.reseated.binary_search(&me).is_err();
            self.blame.note_reseat(epoch, is_left_out, cx);
        }
        self.removals.note_commit(verdict, cx);
        match self.standing.member_mut() {
            _ if change.reseated.binary_search(&me).is_ok() => {
                self.take_new_leaf(record, body, verdict, shelf, cx);
            }
            Some(member) => match member.follow(record, verdict, &self.pending_commits) {
                Ok(()) => {
                    if change.updated.contains(&me) {
                        self.intents.note_new_key(epoch, cx);
                        for (device, denial) in self.claims.rekeyed() {
                            self.intents.give_up(device, denial.as_ref(), cx);
                        }
                        member.metadata.last_resort = false;
                        member.metadata.copied &= self.pending_commits.is_copied();
                        member.rotated(cx.device.now_ms, cx);
                    }
                    self.outbox.rewind_before(member.metadata.window.oldest(record.time_ms));
                    let via = Via::Commit(Arc::clone(change));
                    member.announce(record.number, record.time_ms, via, cx);
                }
                Err(cause) => self.fall_behind(record, verdict, cause, cx),
            },
            None => self.watch_commit(record, verdict, cx),
        }
        // The gate goes on taking messages for the epochs that it has keys for, until they leave the window.
        if let Some(reader) = self.standing.read_keys_mut().filter(|it| it.reached_epoch() < epoch)
        {
            reader.pass_commit(record.time_ms, verdict.closes_window);
        }
        self.note_epoch(record.time_ms, Some((verdict, exit)), shelf, cx);
        self.blame.note_committer(Some(change.committer));
        self.pending_commits.clear(cx);
        self.turns.next_epoch();
    }

    /// The device had the keys of the epoch before a commit, and cannot derive the next.
    pub(in crate::group) fn fall_behind(
        &mut self,
        record: &Record,
        verdict: &Verdict,
        cause: GapCause,
        cx: &mut Scope,
    ) {
        let (mut authors, committer) = (Vec::new(), verdict.change.committer);
        if cause == GapCause::Unreadable {
            authors = self.blame.accuse(verdict, cx);
            if committer == cx.device.id {
                self.intents.refuse_rotations(cx);
            }
        }
        self.watch(verdict.next.clone(), record.number, cause, authors, cx);
    }

    fn tell_intents(&mut self, verdict: &Verdict, record: u64, cx: &mut Scope) {
        let Some(before) = self.roster().cloned() else { return };
        let (change, me) = (&verdict.change, cx.device.id);
        if self.intents.heed_losses() && !(change.removed.is_empty() && change.struck.is_empty()) {
            let losses = self.removals.losses_in(verdict, &before, me);
            // A commit that this copy made itself says nothing of another copy.
            if change.committer != me || self.pending_commits.is_empty() {
                self.intents.begin_traced(&losses, &before, record, cx);
            }
            self.intents.note_losses(&losses, record, cx);
        }
        for (intent, after) in self.intents.served_by(change) {
            let unsent = self
                .view(cx.group, cx.device)
                .pending()
                .map(|(id, _)| id)
                .take_while(|id| *id <= after);
            let messages = Vec::from_iter(unsent.filter(|id| self.means_to_send(*id)));
            if !messages.is_empty() {
                cx.event(GroupEvent::Overtaken { intent, messages });
            }
        }
        let is_last = self.feed.has_head() && self.feed.known_end() <= record + 1;
        let has_messages_to_hold = !is_last && self.outbox.first_in_order().is_some();
        self.intents.note(&before, verdict, record, has_messages_to_hold, cx);
        self.claims.forget_denials(&self.intents);
    }

    /// When every member is to be removed, nobody is left to commit that, and the group is over.
    fn take_departure(&mut self, record: &Record, warrants: &Warrants, cx: &mut Scope) {
        let Some(roster) = self.roster().cloned() else { return };
        let roster = &roster;
        let seniority = Seniority::new(roster, &self.senders);
        let going = seniority.going(warrants);
        if !seniority.is_warranted(&going, warrants, record.time_ms, cx) {
            // After records were skipped, the roster may be too old to judge by.
            if self.standing.skipped().is_none() {
                cx.alarm(record.number, RelayMisbehaviour::UnwarrantedRemoval);
            }
            return;
        }
        // The commit that carries out an expiry is judged by the device's idea of the log's time.
        cx.device.note_passed(record.time_ms);
        self.standing.hear_of(&warrants.revocations, cx);
        let losses = self.removals.note_departure(going, warrants, roster, cx);
        if self.intents.heed_losses() {
            self.intents.begin_traced(&losses, roster, record.number, cx);
            self.intents.note_losses(&losses, record.number, cx);
        }
        if self.removals.departing().len() == roster.public().member_count() {
            self.intents.note_disbanding(roster.epoch() + 1, cx);
            self.unseat(roster.epoch() + 1, Unseating::Uncommitted, cx);
        }
    }

    /// Takes a record while messages that were left with the relays are being fetched. New records
    /// wait for that, as one of them could end the seat.
    pub(in crate::group) fn take_fetched(&mut self, record: &Record, cx: &mut Scope) {
        if !self.feed.pass_again(record.number) {
            return;
        }
        let ciphertext = match &record.body {
            // A Follow ends with its seat, and what is still due lies in a later one.
            Some(Body::Commit(it))
                if it.removed.contains(&cx.device.id)
                    && self.recovery.first_due() > Some(record.number) =>
            {
                return self.feed.restart();
            }
            _ if self.recovery.first_due() != Some(record.number) => return,
            Some(Body::Message(message)) => &message.ciphertext,
            _ => &Bytes::new(),
        };
        self.recovering().take_fetched(ciphertext, cx);
    }

    /// The relays have been asked for a message that was left with them, and it has expired.
    pub(in crate::group) fn give_up_left(&mut self, first_kept: u64, cx: &mut Scope) {
        self.recovering().give_up_left(first_kept, cx);
        self.feed.restart();
    }

    /// The roster has moved to a new epoch, by a commit or else by an Entry.
    pub(in crate::group) fn note_epoch(
        &mut self,
        time_ms: u64,
        commit: Option<(&Verdict, Option<Exit>)>,
        shelf: &Shelf,
        cx: &mut Scope,
    ) {
        let (mut recovering, pending_commits) = self.split_for_recovery();
        recovering.note_epoch(time_ms, commit, pending_commits, shelf, cx);
    }

    pub(crate) fn handle_gap_answer(&mut self, answer: GapAnswer, cx: &mut Scope) {
        self.recovering().handle_gap_answer(answer, cx);
    }

    pub(crate) fn handle_refused_gap_read(&mut self, cx: &Scope) {
        self.recovery.handle_refused_gap_read(cx);
    }

    pub(crate) fn discard_flood(&mut self, cx: &mut Scope) {
        self.recovering().discard_flood(cx);
    }

    pub(in crate::group) fn recovering(&mut self) -> Recovering<'_> {
        self.split_for_recovery().0
    }

    fn split_for_recovery(&mut self) -> (Recovering<'_>, &PendingCommits) {
        let Self { standing, senders, consent, seats, name, intents, outbox, .. } = self;
        let to = Delivery { standing, senders, consent, seats, name, intents, outbox };
        (self.recovery.delivering(to), &self.pending_commits)
    }

    /// Takes over what was used or made in the current epoch. This must precede any encryption, and
    /// any commit that is applied.
    pub(in crate::group) fn absorb_sent_ahead(&mut self, cx: &mut Scope) {
        let epoch = self.roster().map_or(u64::MAX, |roster| roster.epoch());
        self.sent_ahead.hand_over(epoch, &mut self.pending_commits, cx);
        self.sent_ahead.forget_ended(&self.outbox, cx);
        if let Some(member) = self.standing.member_mut() {
            self.sent_ahead.skip_used_keys(&mut member.keys, cx);
            self.sent_ahead.forget_used_keys(&member.keys, &self.outbox, cx);
        }
        self.feed.note_sent_ahead(self.sent_ahead.stamp());
    }

    /// The device has come to a message of its own that may have been sent ahead. The gate would not
    /// have taken that if an earlier record showed a member to be going.
    pub(in crate::group) fn check_sent_ahead(&self, record: u64, epoch: u64, cx: &mut Scope) {
        if let Some(member) = self.standing.member()
            && self.sent_ahead.has_used(epoch)
        {
            let departing =
                self.removals.departing().iter().copied().filter(|_| !self.removals.is_doubted());
            let mut going = departing.chain(member.revoked.announced());
            if let Some(device) = going.find(|it| member.roster.contains(*it)) {
                cx.alarm(record, RelayMisbehaviour::IgnoredRemoval { device });
            }
        }
    }

    /// The planted `fork`: a device takes its own commit for accepted, and never sends it.
    pub(in crate::group) fn take_own_commit_for_granted(&mut self, cx: &mut Scope) {
        let offered = self.pending_commits.commit().and_then(|offer| offer.request.kind.clone());
        let Some(request::Kind::Commit(offered)) = offered else { return };
        let body = CommitBody {
            committer: cx.device.id,
            epoch: offered.epoch + 1,
            commit: offered.commit,
            proposals: offered.proposals,
            signature: offered.signature,
            ..CommitBody::default()
        };
        let (number, time_ms) = (self.feed.cursor(), cx.device.log_ms());
        let body = Some(Body::Commit(body));
        self.handle_record(
            &Record { group: cx.group, number, time_ms, body, ..Record::default() },
            &mut Default::default(),
            cx,
        );
    }
}
