//! Reading what has been held, with the secrets that another member has given.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use hawser_mls::epoch_recovery::{self, Head};
use hawser_protocol::DeviceId;

use super::{BYTES, Delayed, Key, Missed};
use crate::context::Scope;
use crate::group::delayed_message::{DelayedMessage, Heading, Reading, Role, State, Unread};
use crate::group::send::content::Content;
use crate::group::send::want::{ANSWER_BYTES, Answer, Share};
use crate::store::{Part, decode};
use crate::trust::roster::Roster;

/// A message that an answer has opened.
pub(in crate::group) struct Opened {
    pub(in crate::group) at: Heading,
    pub(in crate::group) content: Content,
    /// Whether its sender could name the group then, and whether it was waiting for an answer.
    pub(in crate::group) could_rename: bool,
    pub(in crate::group) was_waiting: bool,
}

impl Delayed {
    /// Opens what an answer allows. Each secret is checked against its epoch's confirmation tag, and
    /// each message against its sender's signature. Payloads then wait for [`Self::release`].
    pub(in crate::group) fn take(
        &mut self,
        answer: &Answer,
        supplier: DeviceId,
        roster: &Roster,
        cx: &mut Scope,
    ) -> Vec<Opened> {
        // While the device is cut off, messages can still come for an epoch that would be wiped here.
        let Some(mut request) = self.request.take_if(|_| self.window.is_none()) else {
            return Vec::new();
        };
        let shares = Some(&answer.sealed).filter(|sealed| sealed.len() <= ANSWER_BYTES + 64);
        let shares = shares.and_then(|it| epoch_recovery::open_answer(&request.private_key.0, it));
        let shares: Vec<Share> = shares.and_then(|it| decode(&it).ok()).unwrap_or_default();
        let epochs = self.open_shares(&shares, cx);
        self.deposit(shares.iter().filter(|it| epochs.contains_key(&it.epoch())).collect(), cx);
        let is_current = request.due_ms != 0 && answer.round == request.want.round;
        let mut asks_again = is_current && request.want.is_ended_by(answer.round, supplier, roster);
        // However useful the answer is, or its sender could give an epoch a round and keep all others silent.
        if asks_again {
            request.want.note_tried(supplier);
        }
        if !epochs.is_empty() {
            (asks_again, request.repeats) = (true, 0);
        }
        if is_current && (epochs.is_empty() || !answer.is_partial) {
            let is_awaited =
                self.queues.contains_key(&supplier) || request.want.awaited.contains(&supplier);
            asks_again |= is_awaited && request.exhausted.insert(supplier);
        }
        if asks_again {
            request.due_ms = 0;
            cx.touch(Part::Delayed);
        }
        self.request = Some(request);
        if epochs.is_empty() { Vec::new() } else { self.open_messages(epochs, cx) }
    }

    /// Opens the masks, up to this epoch, that the commit which ends the seat has sealed to a leaf.
    pub(in crate::group) fn take_parting(
        &mut self,
        sealed: &[u8],
        last: u64,
        cx: &mut Scope,
    ) -> Vec<Opened> {
        let leaf = self.missed.range(..=last).next_back().and_then(|(_, it)| it.leaf.as_ref());
        let Some(masks) = leaf.and_then(|(_, key)| epoch_recovery::open_answer(&key.0, sealed))
        else {
            return Vec::new();
        };
        let shares = Vec::from_iter((0..=last).rev().zip(masks.as_chunks().0));
        let mut epochs = BTreeMap::new();
        for (epoch, masked) in shares.into_iter().rev() {
            epochs
                .extend(self.open_epoch(&Share::Masked(epoch, *masked), cx).map(|it| (epoch, it)));
        }
        self.open_messages(epochs, cx)
    }

    /// An honest supplier's shares all open if the key is here, so a false one costs a single attempt.
    pub(super) fn open_shares(
        &mut self,
        shares: &[Share],
        cx: &mut Scope,
    ) -> BTreeMap<u64, Reading> {
        let mut epochs = BTreeMap::new();
        for share in shares {
            let has_key = |missed: &Missed| match share {
                Share::Masked(..) => missed.link.is_some(),
                Share::Sealed(..) => missed.leaf.is_some(),
            };
            if self.missed.get(&share.epoch()).is_some_and(has_key) {
                let Some(past) = self.open_epoch(share, cx) else { break };
                epochs.insert(share.epoch(), past);
            }
        }
        epochs
    }

    fn open_epoch(&mut self, share: &Share, cx: &mut Scope) -> Option<Reading> {
        let epoch = share.epoch();
        let missed = self.missed.get(&epoch)?;
        let (head, passed) = (Head(missed.head.clone()), missed.passed);
        let past = match share {
            Share::Masked(_, masked) => head.unmask(&missed.link.as_ref()?.0, masked)?,
            Share::Sealed(_, sealed) => head.unseal(&missed.leaf.as_ref()?.1.0, sealed)?,
        };
        self.forget(epoch, cx);
        // This goes again before it is saved, unless one of its messages was left.
        let secret = Some(Key(past.secret.clone()));
        self.unlocked
            .insert(epoch, Missed { head: head.0, link: None, leaf: None, passed, secret });
        if let Some(next) = self.missed.get_mut(&(epoch + 1)) {
            next.link = Some(Key(past.link.clone()));
            cx.touch(Part::Missed(epoch + 1));
        }
        Some(Reading::new(past, passed))
    }

    pub(super) fn open_messages(
        &mut self,
        mut epochs: BTreeMap<u64, Reading>,
        cx: &mut Scope,
    ) -> Vec<Opened> {
        let mut contents = Vec::new();
        for held in self.held.values().filter(|it| !it.is_left()) {
            if let State::Unread(unread) = &held.state
                && let Some(epoch) = epochs.get_mut(&held.at.epoch)
            {
                contents.push((held.at.record, epoch.open(unread, &held.at)));
            }
        }
        let settle = |(record, content)| self.settle(record, content, cx);
        let opened = Vec::from_iter(contents.into_iter().filter_map(settle));
        self.forget_needless(cx);
        let left =
            self.held.values().filter(|it| it.is_left() && epochs.contains_key(&it.at.epoch));
        self.readable.extend(left.map(|it| it.at.record));
        self.senders().into_iter().for_each(|sender| self.note_due(sender));
        opened
    }

    /// An unread message has been opened, or has failed to open.
    pub(super) fn settle(
        &mut self,
        record: u64,
        content: Option<(Content, bool)>,
        cx: &mut Scope,
    ) -> Option<Opened> {
        self.readable.remove(&record);
        self.due.remove(&record);
        let held = self.held.get_mut(&record)?;
        let State::Unread(unread) = &held.state else { return None };
        let (at, could_rename, size) = (held.at.clone(), unread.role != Role::Member, held.size());
        match &content {
            Some((Content::Payload(payload), _)) => held.state = State::Read(payload.clone()),
            None if !unread.is_want() => held.state = State::Undecryptable,
            _ => {}
        }
        held.erase_if_deleted();
        self.edits.extend(held.edited().map(|it| (it, record)));
        let (after, bytes) = (held.size(), self.bytes.entry(at.author.account).or_default());
        (*bytes, self.held_bytes) = (*bytes + after - size, self.held_bytes + after - size);
        cx.touch(Part::Held(record));
        if held.is_unread() {
            self.remove(record, cx);
        }
        // A message that was left is read with new ratchets, which have to pass this one.
        if let Some(epoch) = self.unlocked.get_mut(&at.epoch) {
            epoch.passed = epoch.passed.saturating_add(1);
            cx.touch(Part::Missed(at.epoch));
        }
        content.map(|(content, was_waiting)| Opened { at, content, could_rename, was_waiting })
    }

    /// The first record that was left with the relays and is to be fetched now. One that has to wait
    /// for an earlier message is fetched too while there is room, or it could expire meanwhile.
    pub(in crate::group) fn first_due(&self) -> Option<u64> {
        if self.held_bytes < BYTES + BYTES / 2 { &self.readable } else { &self.due }
            .first()
            .copied()
    }

    /// Opens the message that is due, which the relay says is this ciphertext. Returns its sender too.
    pub(in crate::group) fn take_fetched(
        &mut self,
        ciphertext: &Bytes,
        cx: &mut Scope,
    ) -> Option<(DeviceId, Option<Opened>)> {
        let DelayedMessage { at, state: State::Unread(left), .. } =
            self.held.get(&self.first_due()?)?
        else {
            return None;
        };
        let (at, unread) = (at.clone(), left.restored(ciphertext));
        let content = unread.and_then(|unread| self.open_unlocked(&unread, &at));
        Some((at.author.device, self.settle(at.record, content, cx)))
    }

    /// Opens a message that was not in memory when its epoch's secret came.
    pub(super) fn open_unlocked(
        &mut self,
        unread: &Unread,
        at: &Heading,
    ) -> Option<(Content, bool)> {
        if !self.readings.contains_key(&at.epoch) {
            let reading = self.unlocked.get(&at.epoch).and_then(Missed::reading);
            self.readings.extend(reading.map(|it| (at.epoch, it)));
        }
        self.readings.get_mut(&at.epoch)?.open(unread, at)
    }

    /// The relays have nothing before this record any more.
    pub(in crate::group) fn expire_left(&mut self, first_kept: u64, cx: &mut Scope) {
        let left = self.held.range(..first_kept).filter(|(_, it)| it.is_left());
        for record in Vec::from_iter(left.map(|(record, _)| *record)) {
            self.settle(record, None, cx);
        }
    }

    /// Notes a sender's next message, if that is paged out, or was left and can now be read.
    pub(super) fn note_due(&mut self, sender: DeviceId) {
        let next = self.queues.get(&sender).and_then(VecDeque::front);
        self.due.extend(next.filter(|it| self.readable.contains(it)));
        self.pages.wanted.extend(next.filter(|it| self.pages.runs.contains(it)));
    }
}
