//! Reading a group's log: each record once, in order, and checked as if the relay were a liar.

pub(super) mod breaker;
pub(super) mod expiry;
pub(super) mod feed;
pub(super) mod lookahead;
pub(super) mod pause;
pub(super) mod prefetch;
pub(super) mod read_ahead;
pub(super) mod reseat;
pub(super) mod saved_commits;
pub(super) mod seat;
pub(super) mod sent_ahead;
pub(super) mod unread;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hawser_mls::{Decrypted, Epoch, Error, SignatureCache};
use hawser_protocol::rules::judge_warrants;
use hawser_protocol::wire::{
    Certificate, CommitBody, MessageBody, Policy, Record, Revocation, Warrants, Who, record::Body,
};
use hawser_protocol::{DeviceId, Purpose, Window, names_another, sequence_in};

use super::changes::intents::losses;
use super::changes::pending_commits::PendingCommits;
use super::checks::senders::Senders;
use super::delayed_message::Heading;
use super::membership::unseating::Unseating;
use super::send::content::Content;
use super::send::outbox::Echo;
use super::{Group, Member, Membership};
use crate::base::event::{GapCause, GroupEvent, Peer, RelayMisbehaviour, Via};
use crate::context::Scope;
use crate::directory::shelf::Shelf;
use crate::store::Part;
use crate::trust::roster::{Verdict, peer};
use reseat::Evidence;

impl Group {
    pub(crate) fn handle_record(&mut self, record: &Record, shelf: &mut Shelf, cx: &mut Scope) {
        if self.feed.has_turned_back || self.delayed.first_due().is_some() {
            return self.take_fetched(record, cx);
        }
        let expected = self.feed.cursor;
        let Some(roster) = self.roster().filter(|_| record.number >= expected) else { return };
        if record.number > expected {
            // Before the Head, this is only what an earlier Follow left in flight.
            if self.feed.has_head() {
                self.reject(record.number, RelayMisbehaviour::SkippedRecords { expected }, cx);
            }
            return;
        }
        let is_later = |it: &CommitBody| self.skipped.is_some() && it.epoch > roster.epoch() + 1;
        let mut is_ahead = self.is_reading_ahead();
        match &record.body {
            Some(Body::Commit(commit)) if is_ahead || is_later(commit) => {
                self.reader
                    .iter_mut()
                    .for_each(|it| it.metadata.window.advance(record.time_ms, false));
                is_ahead = true;
            }
            Some(Body::Message(message)) if !is_ahead || message.sender != cx.device.id => {
                self.take_message(record, message, cx);
            }
            _ if is_ahead => {}
            Some(Body::Commit(commit)) => match cx.judge(roster, commit, record.time_ms) {
                Ok(verdict) if self.take_parting(&verdict, cx) => return,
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
            Some(Body::GapNote(note)) => self.take_gap_note(note, record.time_ms, cx),
            Some(Body::Message(_)) | None => {}
        }
        self.feed.pass(record);
        self.read_ms = record.time_ms;
        cx.touch(Part::Header);
        if let Some(member) = self.keys_mut() {
            let oldest = Epoch(member.metadata.window.oldest(record.time_ms));
            member.keys.forget_epochs_before(oldest);
            if member.keys.epoch() < oldest {
                self.drop_reader();
            }
        }
        if is_ahead && self.reader.is_none() {
            self.break_off(cx);
        }
    }

    fn take_creation(&mut self, record: &Record, cx: &mut Scope) {
        if let Membership::Member(member) = &mut self.membership
            && std::mem::take(&mut member.metadata.creating)
        {
            member.announce(record.number, record.time_ms, Via::Founding, cx);
            self.committer = Some(cx.device.id);
        }
    }

    fn take_message(&mut self, record: &Record, message: &MessageBody, cx: &mut Scope) {
        if !self.is_reading_ahead() {
            self.skipped = self.skipped.and(Some(record.number + 1));
        }
        let is_current = self.has_current_keys() && self.skipped.is_none();
        let member = match &mut self.membership {
            Membership::Member(member) => Some(member),
            _ => self.reader.as_mut().filter(|it| is_current || message.epoch <= it.roster.epoch()),
        };
        let content = if message.sender == cx.device.id {
            self.check_sent_ahead(record.number, message.epoch, cx);
            let Echo { content, sealed_here } = self.outbox.acknowledge(record, message, cx);
            if content.is_none() {
                self.intents.note_unknown_own_message(cx);
            }
            match &mut self.membership {
                Membership::Watching { blind, unreadable, .. } => {
                    (*blind, *unreadable) = (false, *unreadable && sealed_here);
                }
                Membership::Member(member) if !sealed_here => {
                    // Another copy of this device has used keys that this one would use again.
                    let roster = member.roster.clone();
                    self.watch(roster, record.number, GapCause::Restored, Vec::new(), cx);
                }
                _ => {}
            }
            let me = |cx: &Scope| cx.device.identity.certificate().clone().into();
            if let Some(Content::Payload(payload)) = &content
                && self.delayed.is_active()
            {
                let MessageBody { sequence, epoch, .. } = *message;
                let Record { number: record, time_ms, .. } = *record;
                let at = Heading { record, time_ms, author: me(cx), sequence, epoch };
                self.delayed.note_shown(&at, payload, cx);
            }
            let content = content.filter(|it| matches!(it, Content::Answer(_)));
            content.map(|it| (me(cx), it, false))
        } else if let Some(member) = member {
            let content = member.read(record, message, self.read_ms, &mut self.senders, cx);
            content.inspect(|_| self.weigh_message(message.sender, cx))
        } else {
            self.hold_message(record, message, cx);
            None
        };
        let Some((author, content, is_waiting)) = content else { return };
        let MessageBody { sender, sequence, epoch, .. } = *message;
        let members = self.roster().map_or(0, |roster| roster.public().member_count());
        self.escrow.note_message(sender, epoch, is_waiting, members, cx);
        let Record { number: record, time_ms, .. } = *record;
        self.take_content(Heading { record, time_ms, author, sequence, epoch }, content, cx);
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
        if self.skipped.take().is_some() {
            self.join_sent = false;
        }
        self.prefetch.saved.forget_through(epoch, cx);
        self.absorb_sent_ahead(cx);
        if let Some(lookahead) = &mut self.prefetch.lookahead {
            lookahead.follow(std::slice::from_ref(record), &self.pending_commits, shelf, cx);
        }
        self.weigh_commit(verdict, cx);
        if self.rests_on_old_removal(verdict) {
            cx.alarm(record.number, RelayMisbehaviour::OldRemoval);
        }
        if !change.removed.is_empty() {
            self.hear_of(&Warrants::carried_by(&verdict.commit).revocations, cx);
        }
        self.senders.note(verdict, cx);
        if let Some((before, ousted)) = self.roster().cloned().zip(self.ousted.as_mut()) {
            ousted.note(verdict, &before, cx);
        }
        let keyed = match &self.membership {
            Membership::Member(member) => Some(member),
            _ => self.reader.as_ref().filter(|it| it.roster.epoch() + 1 == epoch),
        };
        self.name.note_commit(verdict, keyed.map(|it| &it.keys), cx);
        self.tell_intents(verdict, record.number, cx);
        // A relay serves no device that has expired, so this one has not.
        if verdict.expired.binary_search(&me).is_ok() {
            cx.alarm(record.number, RelayMisbehaviour::UnwarrantedRemoval);
        }
        if change.removed.binary_search(&me).is_ok() {
            let account = cx.device.identity.account();
            let asker = verdict.removers.get(&account).and_then(|it| self.roster()?.peer(*it));
            let asker = asker.filter(|it| it.account != account);
            return self.unseat(epoch, Unseating::Commit(change.committer, asker), cx);
        }
        self.note_succession(verdict, cx);
        self.escrow.note_silences(verdict, &body.silent_from, |it| self.senders.is_in_step(it), cx);
        self.escrow.note_commit(verdict, cx);
        let rejoiner = [change.committer];
        self.delayed.note_entries(if verdict.is_rejoin { &rejoiner } else { &change.added }, cx);
        let exit = self.exit();
        self.claims.spend(&change.added);
        if change.policy.is_some() {
            // Whom this device may add was judged when each package came.
            self.claims = super::Claims::default();
        }
        if !change.reseated.is_empty() {
            // A reseat that leaves a victim without keys is ground for another, against its author.
            let is_left_out =
                !self.has_current_keys() && change.reseated.binary_search(&me).is_err();
            self.evidence = self.evidence.filter(|_| is_left_out).map(|_| Evidence::new(epoch, cx));
        }
        let is_plain = verdict.is_plain();
        self.departing.retain(|it| verdict.next.contains(*it) && (!is_plain || *it == me));
        self.doubts_departure = !self.departing.is_empty();
        self.intents.forget_strikes(verdict, &self.departing, cx);
        match &mut self.membership {
            _ if change.reseated.binary_search(&me).is_ok() => {
                self.take_new_leaf(record, body, verdict, shelf, cx);
            }
            Membership::Member(member) => {
                match member.follow(record, verdict, &self.pending_commits) {
                    Ok(()) => {
                        if change.updated.contains(&me) {
                            self.intents.note_new_key(epoch, cx);
                            for (device, denial) in self.claims.rekeyed() {
                                self.intents.give_up(device, denial.as_ref(), cx);
                            }
                            member.metadata.last_resort = false;
                            member.metadata.copied &= self.pending_commits.copied;
                            member.rotated(cx.device.now_ms, cx);
                        }
                        self.outbox.rewind_before(member.metadata.window.oldest(record.time_ms));
                        let via = Via::Commit(Arc::clone(change));
                        member.announce(record.number, record.time_ms, via, cx);
                    }
                    Err(cause) => self.fall_behind(record, verdict, cause, cx),
                }
            }
            _ => self.watch_commit(record, verdict, cx),
        }
        // The gate goes on taking messages for the epochs that it has keys for, until they leave the window.
        if let Some(reader) = self.reader.as_mut().filter(|it| it.metadata.window.epoch() < epoch) {
            reader.metadata.window.advance(record.time_ms, verdict.closes_window);
        }
        self.note_epoch(record.time_ms, Some((verdict, exit)), shelf, cx);
        self.committer = Some(change.committer);
        self.pending_commits.clear(cx);
        self.turns.next_epoch();
    }

    /// The device had the keys of the epoch before a commit, and cannot derive the next.
    pub(super) fn fall_behind(
        &mut self,
        record: &Record,
        verdict: &Verdict,
        cause: GapCause,
        cx: &mut Scope,
    ) {
        let (mut authors, committer) = (Vec::new(), verdict.change.committer);
        if cause == GapCause::Unreadable {
            self.evidence = Some(Evidence::new(verdict.next.epoch(), cx));
            if committer == cx.device.id {
                self.intents.refuse_rotations(cx);
            }
            // A bad GroupInfo shows only in the rejoin that uses it.
            let earlier =
                self.committer.filter(|it| verdict.commit.is_external() && *it != committer);
            let devices = [committer].into_iter().chain(earlier);
            authors.extend(devices.filter_map(|device| verdict.next.peer(device)));
        }
        self.watch(verdict.next.clone(), record.number, cause, authors, cx);
    }

    fn tell_intents(&mut self, verdict: &Verdict, record: u64, cx: &mut Scope) {
        let Some(before) = self.roster().cloned() else { return };
        let (change, me) = (&verdict.change, cx.device.id);
        if self.intents.heed_losses() && !(change.removed.is_empty() && change.struck.is_empty()) {
            let stays =
                |it: &Peer| verdict.next.devices_of(it).any(|it| !self.departing.contains(&it));
            let warrants = Warrants::carried_by(&verdict.commit);
            // That a person goes is news even if her device was going already, as revoked.
            let struck = BTreeSet::from_iter(change.struck.iter().map(|it| it.account));
            let is_struck = |it: &Peer| {
                struck.contains(&it.account) && !self.intents.striking.contains(&it.account)
            };
            let absent = change.struck.iter().filter(|it| before.is_vacant(it.account));
            let absent = absent.cloned().map(Peer::absent).filter(is_struck);
            let gone = change.removed.iter().filter_map(|it| before.peer(*it));
            let gone = gone.filter(|it| is_struck(it) || !self.departing.contains(&it.device));
            let is_own = change.committer == me;
            let mut losses = losses(gone.chain(absent), stays, is_struck, &warrants, is_own, me);
            let owners = BTreeSet::from_iter(change.newcomers.iter().map(|it| it.account));
            for loss in &mut losses {
                loss.is_replaced = is_own && owners.contains(&loss.peer.account);
            }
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

    /// Whether a device has been added since this epoch. The tree shows that to a late joiner too.
    fn has_outlived(&self, device: DeviceId, epoch: u64) -> bool {
        let member = self.roster().and_then(|it| it.member(device));
        member.is_some_and(|it| it.since().0 > epoch) || self.senders.has_outlived(device, epoch)
    }

    /// Whether a commit removes a device by a request that was about an earlier seat of it.
    fn rests_on_old_removal(&self, verdict: &Verdict) -> bool {
        if self.has_outlived_sibling(&verdict.siblings) {
            return true;
        }
        let is_sibling =
            |it: &DeviceId| verdict.siblings.binary_search_by_key(it, |it| it.0).is_ok();
        let gone = verdict.change.removed.iter().copied().filter(|it| !is_sibling(it));
        let mut latest: BTreeMap<DeviceId, Option<u64>> =
            gone.filter(|it| self.has_outlived(*it, 0)).map(|it| (it, None)).collect();
        if latest.is_empty() {
            return false;
        }
        let warrants = Warrants::carried_by(&verdict.commit);
        warrants.revocations.iter().for_each(|it| _ = latest.remove(&it.device));
        for removal in &warrants.removals {
            // A committer that may remove anyone needs no warrant, so the verdict lists no Sibling.
            let siblings = removal.siblings.iter().map(|it| it.device);
            let place = |it| self.roster().and_then(|of| of.roll().place(of.peer(it)?.account));
            let stayed = |it: &DeviceId| place(*it).is_some_and(|it| it.since <= removal.epoch);
            siblings.filter(stayed).for_each(|it| _ = latest.remove(&it));
            for target in &removal.targets {
                latest.entry(*target).and_modify(|epoch| *epoch = Some(removal.epoch).max(*epoch));
            }
        }
        latest
            .into_iter()
            .any(|(device, epoch)| epoch.is_some_and(|epoch| self.has_outlived(device, epoch)))
    }

    /// Whether any of these devices' accounts has been added again since its Removal's epoch. The rules
    /// check that themselves, unless release 0.1.0 signed the Removal.
    fn has_outlived_sibling(&self, siblings: &[(DeviceId, u64)]) -> bool {
        siblings.iter().any(|(device, epoch)| self.senders.account_has_outlived(*device, *epoch))
    }

    /// When every member is to be removed, nobody is left to commit that, and the group is over.
    fn take_departure(&mut self, record: &Record, warrants: &Warrants, cx: &mut Scope) {
        let Some(roster) = self.roster().cloned() else { return };
        let roster = &roster;
        let asked = warrants.removals.iter().flat_map(|removal| {
            let meant = |device: &&DeviceId| !self.has_outlived(**device, removal.epoch);
            let siblings = removal.siblings.iter();
            removal.targets.iter().filter(meant).chain(siblings.map(|it| &it.device))
        });
        let revoked = warrants.revocations.iter().map(|revocation| &revocation.device);
        let going: Vec<_> =
            asked.chain(revoked).copied().filter(|device| roster.contains(*device)).collect();
        if !self.is_warranted(&going, warrants, record.time_ms, cx) {
            // After records were skipped, the roster may be too old to judge by.
            if self.skipped.is_none() {
                cx.alarm(record.number, RelayMisbehaviour::UnwarrantedRemoval);
            }
            return;
        }
        // The commit that carries out an expiry is judged by the device's idea of the log's time.
        cx.device.note_passed(record.time_ms);
        self.hear_of(&warrants.revocations, cx);
        let news = Vec::from_iter(going.into_iter().filter(|it| self.departing.insert(*it)));
        let news = news.into_iter().filter_map(|it| roster.peer(it));
        let stays = |it: &Peer| roster.devices_of(it).any(|it| !self.departing.contains(&it));
        let me = cx.device.id;
        let losses_of =
            |going: Vec<_>| losses(going.into_iter(), stays, Peer::is_absent, warrants, false, me);
        let mut losses = losses_of(news.collect());
        self.intents.note_last_devices(&losses, cx);
        losses.extend(losses_of(self.intents.note_strikes(warrants, roster, &self.departing, cx)));
        if self.intents.heed_losses() {
            self.intents.begin_traced(&losses, roster, record.number, cx);
            self.intents.note_losses(&losses, record.number, cx);
        }
        if self.departing.len() == roster.public().member_count() {
            self.intents.note_disbanding(roster.epoch() + 1, cx);
            self.unseat(roster.epoch() + 1, Unseating::Uncommitted, cx);
        }
    }

    pub(super) fn hear_of(&mut self, revocations: &[Revocation], cx: &mut Scope) {
        if let Some(member) = self.keys_mut() {
            member.hear_of(revocations, cx);
        }
    }

    /// Whether members really asked for these devices to be removed from their present seats.
    pub(super) fn is_warranted(
        &self,
        going: &[DeviceId],
        warrants: &Warrants,
        time_ms: u64,
        cx: &Scope,
    ) -> bool {
        let Some(roster) = self.roster().filter(|_| !going.is_empty()) else { return true };
        judge_warrants(&cx.device.trust, roster.public(), warrants, going, time_ms).is_ok_and(
            |grounds| {
                !self.has_outlived_sibling(&grounds.siblings)
                    && !grounds
                        .warranted
                        .iter()
                        .any(|(device, epoch)| self.has_outlived(*device, *epoch))
            },
        )
    }
}

impl Member {
    /// Enters the epoch that a commit begins. If it cannot, nothing has changed.
    pub(super) fn follow(
        &mut self,
        record: &Record,
        verdict: &Verdict,
        pending_commits: &PendingCommits,
    ) -> Result<(), GapCause> {
        match self.keys.apply(&verdict.commit, pending_commits.held()) {
            Ok(true) => {}
            // It replaces this device's key with one that this device never made.
            Ok(false) | Err(Error::Missing(_)) => return Err(GapCause::Restored),
            Err(_) => return Err(GapCause::Unreadable),
        }
        self.memory.note(&verdict.change, &self.roster);
        self.unlisted.note(&verdict.change, &self.roster);
        self.roster = verdict.next.clone();
        self.metadata.window.advance(record.time_ms, verdict.closes_window);
        Ok(())
    }

    /// Decrypts another's message, and holds the record to what the sender signed. Only a message
    /// that passes every check uses up a key. It also tells whether the sender is waiting for an answer.
    fn read(
        &mut self,
        record: &Record,
        message: &MessageBody,
        previous_ms: u64,
        senders: &mut Senders,
        cx: &mut Scope,
    ) -> Option<(Peer, Content, bool)> {
        let MessageBody { sender, sequence, epoch, .. } = *message;
        // Only a message that raced this device's entry can be from before it.
        if epoch < self.metadata.since
            && self.metadata.window.oldest(record.time_ms) == self.metadata.since
            && (previous_ms..=self.metadata.since_ms.saturating_add(Window::SPAN_MS))
                .contains(&record.time_ms)
        {
            // The relay can hold the time still, so its word alone moves no count in silence.
            if senders.is_counted(sender) {
                senders.pass_over(sender, sequence, cx);
                cx.event(GroupEvent::Undecryptable { record: record.number, sender, author: None });
            }
            return None;
        }
        if let Some(misbehaviour) = senders.replay(sender, sequence) {
            cx.alarm(record.number, misbehaviour);
            return None;
        }
        if !self.metadata.window.admits(epoch, record.time_ms) {
            cx.alarm(record.number, RelayMisbehaviour::Forbidden { sender });
            return None;
        }
        let verified = cx.take_verified(record.number, message).filter(|it| self.keys.is_next(it));
        let cache = cx.device.config.shared.as_deref().map(|shared| shared as &dyn SignatureCache);
        let gap = self.generation_gap(message, verified.is_some());
        let opened = match verified {
            Some(verified) => self.keys.open_verified(verified),
            None => self.keys.open(&message.ciphertext, gap, cache).ok(),
        };
        let Some(opened) = opened.filter(|opened| !is_borrowed(message, opened.message())) else {
            senders.pass_over(sender, sequence, cx);
            // The gate takes requests and answers from anyone, and they must not fill the timeline.
            let policy = self.roster.policy();
            if self.roster.peer(sender).is_none_or(|it| policy.may_post(it.account)) {
                cx.event(GroupEvent::Undecryptable { record: record.number, sender, author: None });
            }
            return None;
        };
        if let Some(misbehaviour) = find_fault(message, opened.message(), self.roster.policy()) {
            cx.alarm(record.number, misbehaviour);
            return None;
        }
        if let Some(misbehaviour) = senders.hear(sender, sequence, cx) {
            cx.alarm(record.number, misbehaviour);
        }
        let opened = opened.accept();
        let purpose = Purpose::of(&message.ciphertext);
        let author = peer(&opened.sender);
        let is_admin = || self.roster.may_moderate(author.account);
        let (content, is_waiting) =
            Content::from_plaintext(opened.plaintext.into(), purpose, is_admin);
        Some((author, content, is_waiting))
    }
}

/// Whether a member has posted what another signed, in a form that an honest gate lets through.
pub(super) fn is_borrowed(message: &MessageBody, opened: &Decrypted) -> bool {
    DeviceId::from(opened.sender.id()) != message.sender
        && (sequence_in(&opened.authenticated_data), opened.epoch.0)
            == (Some(message.sequence), message.epoch)
        && !names_another(&message.ciphertext, message.sender)
}

pub(super) fn find_fault(
    message: &MessageBody,
    opened: &Decrypted,
    policy: &Policy,
) -> Option<RelayMisbehaviour> {
    let sender = DeviceId::from(opened.sender.id());
    let signed = (sender, sequence_in(&opened.authenticated_data), opened.epoch.0);
    if signed != (message.sender, Some(message.sequence), message.epoch) {
        return Some(RelayMisbehaviour::WrongSender);
    }
    let may_post = policy.post() == Who::Anyone
        || Purpose::of(&message.ciphertext) != Purpose::Message
        || policy.may_post(Certificate::of(&opened.sender).account());
    (!may_post).then_some(RelayMisbehaviour::Forbidden { sender })
}
