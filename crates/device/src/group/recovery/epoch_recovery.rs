//! Turning the loss of a poisoned epoch's messages into a delay.
//!
//! Every member puts each epoch's secret in [escrow](super::escrow). One that a commit or Welcome cuts
//! off [holds](super::delayed) what it cannot read, gets new keys as usual, and then posts a
//! [`Want`](crate::group::send::want::Want). Any member that was there answers it. One that has been removed
//! by then does the same through [GapNotes](super::gap_notes).

use bytes::Bytes;
use hawser_mls::epoch_recovery::{KeyPair, link_key_pair};
use hawser_mls::wire::LeafSource;
use hawser_mls::{SignatureCache, UpdateSecret};
use hawser_protocol::wire::{GapAnswer, GapNote, MessageBody, Post, Reason, Record};
use hawser_protocol::{DeviceId, Purpose};

use super::delayed::{Delayed, Opened};
use super::escrow::Escrow;
use super::gap_notes::GapNotes;
use super::{EpochRecovery, parting};
use crate::base::event::{GroupEvent, RelayMisbehaviour};
use crate::context::Scope;
use crate::directory::shelf::Shelf;
use crate::group::Membership;
use crate::group::changes::pending_commits::PendingCommits;
use crate::group::delayed_message::{Clash, DelayedMessage, Heading, State, Unread};
use crate::group::delivery::Delivery;
use crate::group::membership::read_keys::{Exit, Reader};
use crate::group::send::content::Content;
use crate::group::send::outbox::AHEAD;
use crate::group::send::want::{AWAITED, Answer};
use crate::trust::roster::{Verdict, peer};

/// A group's recovery, borrowed together with the parts to which it delivers.
pub(in crate::group) struct Recovering<'a> {
    escrow: &'a mut Escrow,
    delayed: &'a mut Delayed,
    gap_notes: &'a mut GapNotes,
    due_ms: &'a mut Option<u64>,
    to: Delivery<'a>,
}

impl EpochRecovery {
    pub(in crate::group) fn delivering<'a>(&'a mut self, to: Delivery<'a>) -> Recovering<'a> {
        let Self { escrow, delayed, gap_notes, due_ms } = self;
        Recovering { escrow, delayed, gap_notes, due_ms, to }
    }
}

impl Recovering<'_> {
    /// Acts on an authentic message that has just been read from the log. Its sender may be waiting for an answer.
    pub(in crate::group) fn take_content(
        &mut self,
        at: Heading,
        content: Content,
        is_waiting: bool,
        cx: &mut Scope,
    ) {
        let sender = at.author.device;
        let members = self.to.roster().map_or(0, |roster| roster.public().member_count());
        self.escrow.note_message(sender, at.epoch, is_waiting, members, cx);
        self.disown_from(&at, cx);
        match content {
            Content::Payload(payload) => match self.delayed.pass(&at, payload, cx) {
                Some(payload) => self.show(at, payload, Vec::new(), cx),
                None => self.release([sender], false, cx),
            },
            Content::Answer(answer) => self.take_answer(&answer, sender, cx),
            content => self.take_notice(&at, content, None, cx),
        }
    }

    fn take_notice(
        &mut self,
        at: &Heading,
        content: Content,
        could_rename: Option<bool>,
        cx: &mut Scope,
    ) {
        let Content::Want(want) = content else {
            return self.to.take_notice(at, content, could_rename, cx);
        };
        if let Some(roster) = self.to.roster().filter(|_| self.is_seated(at)) {
            self.escrow.hear_want(want, at.author.device, (at.record, at.time_ms), roster, cx);
        }
    }

    fn show(
        &mut self,
        at: Heading,
        payload: Bytes,
        amendments: Vec<(Heading, Bytes)>,
        cx: &mut Scope,
    ) {
        self.delayed.note_shown(&at, &payload, cx);
        self.to.show(at, payload, amendments, cx);
    }

    /// The roster has moved to a new epoch, by a commit or else by an Entry, whether or not the
    /// device has its keys.
    pub(in crate::group) fn note_epoch(
        &mut self,
        time_ms: u64,
        commit: Option<(&Verdict, Option<Exit>)>,
        pending_commits: &PendingCommits,
        shelf: &Shelf,
        cx: &mut Scope,
    ) {
        let Some(roster) = self.to.roster().cloned() else { return };
        let (verdict, exit) = commit.unzip();
        let mut exit = exit.flatten();
        if let Some(verdict) = verdict {
            let before = exit.as_ref().map(|it| (&it.link[..], &it.tree_hash[..]));
            self.escrow.note_start(verdict, before, cx);
        }
        if !self.to.standing.has_current_keys() {
            let hawser_mls::Held { commits, updates, .. } = pending_commits.held();
            let find = |key: &[u8]| {
                let own = exit.as_ref().filter(|it| it.leaf.encryption_key() == key);
                let update = updates.iter().find(|it| it.encryption_key() == key);
                own.map(|it| it.leaf_secret.clone())
                    .or(update.map(UpdateSecret::leaf_secret))
                    .or_else(|| commits.iter().find_map(|it| it.leaf_secret(key)))
                    .or_else(|| shelf.leaf_secret(key))
            };
            let (link, closes) = (
                exit.as_ref().map(|it| it.link.clone()),
                verdict.is_some_and(|it| it.closes_window),
            );
            self.delayed.miss(&roster, (time_ms, closes), link, find, cx);
            let anchor = match verdict {
                Some(it) if !it.change.reseated.contains(&cx.device.id) => {
                    exit.and_then(|exit| self.anchor_of_commit(&exit))
                }
                _ => roster.member(cx.device.id).and_then(|leaf| anchor_of_welcome(leaf, shelf)),
            };
            return anchor.into_iter().for_each(|it| self.delayed.anchor(roster.epoch(), it, cx));
        }
        let has_rejoined =
            verdict.is_some_and(|it| it.is_rejoin && it.change.committer == cx.device.id);
        if exit.is_none() || has_rejoined {
            self.delayed.resume(cx);
        }
        if has_rejoined {
            // It may be the only one to enter this epoch, so it supplies whatever its settings. It
            // seals afresh, as it may have dropped the seals with which its chain began.
            self.escrow.since.get_or_insert(roster.epoch());
            exit = None;
        }
        let Some(secret) = self.to.standing.reader().and_then(Reader::take_epoch_secret) else {
            return;
        };
        // The secret of a key package outlasts its leaf, and opens the Welcome. So the chain of masks
        // ends with that leaf, or this device's disk would open every epoch since.
        let is_packaged = |it: &hawser_mls::Member| {
            matches!(it.node().fields().source, LeafSource::KeyPackage(_))
        };
        let is_chained = |exit: &&Exit| {
            !is_packaged(&exit.leaf) || roster.member(cx.device.id).is_some_and(is_packaged)
        };
        let from = exit.as_ref().filter(is_chained).zip(verdict);
        let from = from.map(|(exit, verdict)| (&exit.link[..], &verdict.change.added[..]));
        self.escrow.keep(&secret, &roster, from, time_ms, cx);
    }

    /// The keys with which the device should have been able to follow the commit that has just cut it
    /// off, and the proof of which those are.
    fn anchor_of_commit(&self, exit: &Exit) -> Option<(Vec<KeyPair>, Vec<u8>)> {
        let (mut keys, proof) = self.to.standing.read_keys()?.path_keys()?;
        keys.insert(0, link_key_pair(&exit.link)?);
        Some((keys, proof))
    }

    /// Takes another's message for an epoch that the device has no keys for. The gate takes none for
    /// an epoch from before a change of leaves, so the current roster tells who may have sent it.
    pub(in crate::group) fn hold_message(
        &mut self,
        record: &Record,
        message: &MessageBody,
        cx: &mut Scope,
    ) {
        let MessageBody { sender, sequence, epoch, .. } = *message;
        let Some(roster) = self.to.roster().cloned() else { return };
        if roster.contains(sender) && epoch <= roster.epoch() {
            self.escrow.note_message(sender, epoch, true, roster.public().member_count(), cx);
        }
        let Some(window) = self.delayed.window() else {
            return self.to.senders.miss(sender, cx);
        };
        let Record { number, time_ms, .. } = *record;
        let purpose = Purpose::of(&message.ciphertext);
        let header =
            Post { group: cx.group, ciphertext: message.ciphertext.clone(), ..Default::default() }
                .header();
        if !window.admits(epoch, time_ms) {
            // It may have raced the addition of this device, which then knows none of its numbers.
            if self.to.senders.is_counted(sender) {
                self.to.senders.pass_over(sender, sequence, cx);
                cx.event(GroupEvent::Undecryptable { record: number, sender, author: None });
            }
            return;
        }
        let Some(member) =
            roster.member(sender).filter(|_| !self.to.senders.has_outlived(sender, epoch))
        else {
            return cx.alarm(number, RelayMisbehaviour::Forbidden { sender });
        };
        let at = Heading { record: number, time_ms, author: peer(member), sequence, epoch };
        if header.is_none_or(|it| (it.epoch, it.sequence) != (epoch, sequence)) {
            return cx.alarm(number, RelayMisbehaviour::WrongSender);
        }
        if purpose == Purpose::Message && !roster.policy().may_post(at.author.account) {
            return cx.alarm(number, RelayMisbehaviour::Forbidden { sender });
        }
        if let Some(misbehaviour) = self.to.senders.replay(sender, sequence) {
            return cx.alarm(number, misbehaviour);
        }
        self.disown_from(&at, cx);
        if let Some(misbehaviour) = self.to.senders.await_keys(sender, sequence, cx) {
            cx.alarm(number, misbehaviour);
        }
        // These are never shown, so a relay could hide any message by passing it off as one.
        let cache = cx.device.config.shared.as_deref().map(|shared| shared as &dyn SignatureCache);
        let key = member.node().signature_key();
        if purpose != Purpose::Message
            && roster.policy().may_post(at.author.account)
            && !Purpose::is_vouched(&message.ciphertext, cx.group, key, cache)
        {
            self.delayed.pass_over(epoch, cx);
            cx.event(GroupEvent::Undecryptable { record: number, sender, author: None });
        } else if purpose == Purpose::Message
            || (purpose == Purpose::Want && self.escrow.owes(sender))
        {
            let unread = Unread::new(&message.ciphertext, member, &roster);
            self.delayed.hold(at, unread, roster.public().member_count(), cx);
            self.release([sender], false, cx);
        } else {
            self.delayed.pass_over(epoch, cx);
        }
    }

    /// An unread message rests on the relay's word, so a later record that has its number, or a lower
    /// one, takes its place. A pending message may have been encrypted twice, and the relay has
    /// both.
    fn disown_from(&mut self, at: &Heading, cx: &mut Scope) {
        let (sender, sequence) = (at.author.device, at.sequence);
        // Between two seats of this device's, a sender may have begun to count again unseen.
        let since = self.to.senders.seated(sender).max(self.to.senders.seated(cx.device.id));
        if self.delayed.disown(sender, Clash { sequence, since }, cx) {
            cx.alarm(at.record, RelayMisbehaviour::Replayed { sender, sequence });
        }
    }

    fn take_answer(&mut self, answer: &Answer, supplier: DeviceId, cx: &mut Scope) {
        let Some(roster) = self.to.roster().cloned() else { return };
        if answer.asker != cx.device.id {
            return self.escrow.hear_answer(answer, supplier, &roster, cx);
        }
        for opened in self.delayed.take(answer, supplier, &roster, cx) {
            self.take_opened(opened, cx);
        }
        self.release(self.delayed.senders(), false, cx);
    }

    pub(in crate::group) fn take_gap_note(&mut self, note: &GapNote, time_ms: u64, cx: &mut Scope) {
        if note.asker != cx.device.id {
            let Some(roster) = self.to.roster().cloned() else { return };
            self.escrow.hear_gap_note(note, time_ms, &roster, cx);
        } else if self.delayed.note_deposited(note.round, cx) {
            self.gap_notes.note_deposited();
        }
    }

    pub(in crate::group) fn handle_gap_answer(&mut self, answer: GapAnswer, cx: &mut Scope) {
        let Some(note) = self.gap_notes.take(answer, self.delayed, cx) else { return };
        for opened in self.delayed.take_anchored(&note, cx) {
            self.take_opened(opened, cx);
        }
        self.release(self.delayed.senders(), false, cx);
    }

    /// An earlier release's commit that removes the device may [bring keys](parting). Returns
    /// whether the commit must be read again, after what was left with the relays has been fetched.
    pub(in crate::group) fn take_parting(&mut self, verdict: &Verdict, cx: &mut Scope) -> bool {
        if verdict.change.removed.binary_search(&cx.device.id).is_err() {
            return false;
        }
        for (last, sealed) in parting::find(verdict.commit.authenticated_data(), cx.device.id) {
            for opened in self.delayed.take_parting(&sealed, last, cx) {
                self.take_opened(opened, cx);
            }
        }
        self.release(self.delayed.senders(), false, cx);
        self.delayed.first_due().is_some()
    }

    fn take_opened(&mut self, opened: Opened, cx: &mut Scope) {
        let Opened { at, content, could_rename, was_waiting } = opened;
        // What was sent during an earlier seat is only shown.
        if self.to.senders.has_outlived(cx.device.id, at.epoch) {
            return;
        }
        if self.is_seated(&at) {
            let members = self.to.roster().map_or(0, |roster| roster.public().member_count());
            self.to.senders.hear_late(at.author.device, at.sequence, cx);
            self.escrow.note_message(at.author.device, at.epoch, was_waiting, members, cx);
        }
        self.take_notice(&at, content, Some(could_rename), cx);
    }

    /// Takes a page of held messages from the store, or the news that it is not there.
    pub(in crate::group) fn take_held_page(
        &mut self,
        record: u64,
        page: Option<&[u8]>,
        cx: &mut Scope,
    ) {
        let Some((sender, opened)) = self.delayed.take_page(record, page, cx) else { return };
        opened.into_iter().for_each(|opened| self.take_opened(opened, cx));
        self.release([sender], false, cx);
    }

    /// The user has deleted the group's messages for room, so a flood that is held goes too.
    pub(in crate::group) fn discard_flood(&mut self, cx: &mut Scope) {
        if self.delayed.is_flooded() {
            self.delayed.discard_runs(cx);
            self.release(self.delayed.senders(), false, cx);
        }
    }

    /// The relays have been asked for a message that was left with them, and it has expired.
    pub(in crate::group) fn give_up_left(&mut self, first_kept: u64, cx: &mut Scope) {
        self.delayed.expire_left(first_kept, cx);
        self.release(self.delayed.senders(), false, cx);
        self.delayed.forget_needless(cx);
    }

    /// Whether a message's sender still has the seat that it had then.
    fn is_seated(&self, at: &Heading) -> bool {
        self.to.roster().is_some_and(|it| it.contains(at.author.device))
            && !self.to.senders.has_outlived(at.author.device, at.epoch)
    }

    /// The members that may have a missed epoch in escrow, unless they are too many for a request to
    /// name. One that has taken its seat since has none.
    fn few_suppliers(&self, cx: &Scope) -> Option<Vec<DeviceId>> {
        let (epoch, roster) = self.delayed.last_missed().zip(self.to.roster())?;
        let members = roster.public().members().map(|it| DeviceId::from(it.id()));
        let others =
            members.filter(|it| *it != cx.device.id && !self.to.senders.has_outlived(*it, epoch));
        Some(Vec::from_iter(others.take(AWAITED + 1))).filter(|it| it.len() <= AWAITED)
    }

    /// Shows what [need wait no longer](super::delayed::Delayed::release).
    fn release(&mut self, senders: impl IntoIterator<Item = DeviceId>, all: bool, cx: &mut Scope) {
        let suppliers = self.few_suppliers(cx);
        let gone = self.delayed.release(senders, all, suppliers.as_deref(), cx);
        for DelayedMessage { at, state, amendments } in gone {
            match state {
                State::Read(payload) => self.show(at, payload, amendments, cx),
                _ => cx.event(GroupEvent::Undecryptable {
                    record: at.record,
                    sender: at.author.device,
                    author: Some(at.author),
                }),
            }
        }
    }

    /// The seat has ended. The device goes on asking for what was sent while it had it.
    pub(in crate::group) fn keep_gaps(&mut self, cx: &mut Scope) {
        self.delayed.end_seat(cx);
        self.release(self.delayed.senders(), false, cx);
        self.escrow.clear(cx);
        *self.gap_notes = <_>::default();
    }

    /// The log breaks off here, so the device can neither ask nor tell any longer who may.
    pub(in crate::group) fn end(&mut self, cx: &mut Scope) {
        if self.delayed.is_active() || self.delayed.has_deposit() {
            self.release([], true, cx);
        }
        self.escrow.clear(cx);
    }

    /// Queues this device's request, or an answer to another's, if one is due. An answer that is
    /// no longer permitted is withdrawn. Returns whether the pending messages in flight are in the
    /// way.
    pub(in crate::group) fn speak(&mut self, may_answer: bool, cx: &mut Scope) -> bool {
        if self.to.standing.member().is_none() {
            return false;
        }
        if !may_answer
            && self
                .to
                .outbox
                .pending(AHEAD)
                .is_some_and(|it| matches!(it.content, Content::Answer(_)))
        {
            self.to.outbox.withdraw(AHEAD, Reason::Halted.because("a member may be going"), cx);
        }
        let wants = self.delayed.is_due(cx.device.now_ms);
        let asker = self.escrow.due(cx.device.now_ms).filter(|_| may_answer);
        if !(wants || asker.is_some()) {
            return false;
        }
        if !self.to.outbox.has_room_ahead() {
            return self.to.outbox.first() != Some(AHEAD);
        }
        let content = match asker.filter(|_| !wants) {
            Some(asker) => self.escrow.answer(asker, cx).map(Content::Answer),
            None => {
                let want = self.delayed.want(self.few_suppliers(cx).as_deref(), cx);
                self.release(self.delayed.senders(), false, cx);
                Some(Content::Want(want))
            }
        };
        match content {
            Some(content) => !self.to.outbox.push_ahead(content, cx),
            None => self.speak(may_answer, cx),
        }
    }

    /// Takes the ciphertext of the first message that is due from the relays.
    pub(in crate::group) fn take_fetched(&mut self, ciphertext: &Bytes, cx: &mut Scope) {
        let Some((sender, opened)) = self.delayed.take_fetched(ciphertext, cx) else { return };
        opened.into_iter().for_each(|opened| self.take_opened(opened, cx));
        self.release([sender], false, cx);
    }

    /// The user wants nothing more of the group.
    pub(in crate::group) fn discard(&mut self, cx: &mut Scope) {
        self.delayed.discard_runs(cx);
        self.end(cx);
    }

    /// Gives up what is too old, and works out when to look again.
    pub(in crate::group) fn expire(&mut self, is_caught_up: bool, cx: &mut Scope) {
        let has_looked = cx.device.connected && !self.gap_notes.is_reading();
        if is_caught_up
            || (matches!(self.to.standing.membership(), Membership::Removed) && has_looked)
        {
            self.release([], false, cx);
        }
        *self.due_ms = self.escrow.expire(cx).into_iter().chain(self.delayed.deadline(cx)).min();
    }
}

/// The same for a Welcome, which gave the device this leaf. It needs no proof.
fn anchor_of_welcome(leaf: &hawser_mls::Member, shelf: &Shelf) -> Option<(Vec<KeyPair>, Vec<u8>)> {
    let mut packages = shelf.secrets().map(|(_, it)| it);
    let key = leaf.encryption_key();
    let package = packages.find(|it| it.key_package().leaf_node.encryption_key() == key)?;
    Some((vec![package.init_key_pair()?], Vec::new()))
}
