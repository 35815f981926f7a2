//! One message that is [delayed](super::recovery::delayed), with what has been done to it meanwhile, and reading it at last.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_mls::epoch_recovery::Past;
use hawser_mls::{LeafIndex, Limits, Member, SignaturePublicKey, hash};
use hawser_protocol::limits::GROUP_MEMBERS;
use hawser_protocol::traits::{Aspect, Sender, Target};
use hawser_protocol::wire::{Certificate, Payload};
use hawser_protocol::{DeviceId, Purpose};
use serde::{Deserialize, Serialize};

use super::checks::skips::Skips;
use super::send::content::Content;
use super::send::outbox::REORDERING;
use crate::base::peer::Peer;
use crate::trust::roster::Roster;

/// What a message or an epoch counts for besides its length.
pub(super) const OVERHEAD_BYTES: usize = 256;
/// The most messages of one epoch, not held, whose keys a sender's later ones may skip, unless that
/// sender has sent more.
const PASSED: u32 = 1 << 19;

/// A message's place in the log, and its sender as it was then.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Heading {
    pub(super) record: u64,
    pub(super) time_ms: u64,
    pub(super) author: Peer,
    pub(super) sequence: u64,
    pub(super) epoch: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct DelayedMessage {
    pub(super) at: Heading,
    pub(super) state: State,
    /// The edits, deletions and reactions that have been shown ahead of it.
    pub(super) amendments: Vec<(Heading, Bytes)>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum State {
    Unread(Unread),
    /// A payload that waits for an earlier message.
    Read(Bytes),
    Undecryptable,
    /// It stands for several of its sender's, of which it is the first.
    Paged(Box<Run>),
}

/// What stays in memory of consecutive messages of one sender's that are in a page of the store.
#[derive(Serialize, Deserialize)]
pub(super) struct Run {
    pub(super) records: Vec<u64>,
    bytes: usize,
    /// Those of its unread messages that may yet be opened.
    pub(super) epochs: BTreeSet<u64>,
    has_read: bool,
    /// The epoch and the highest number that its last message can have, unless that has been read.
    last: Option<(u64, u64)>,
    /// What its last messages have yet to yield to.
    pub(super) clash: Option<Clash>,
}

/// A sender's new message has this number, in a count that has run since this epoch.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Clash {
    pub(super) sequence: u64,
    pub(super) since: u64,
}

impl Clash {
    fn hits(self, (epoch, sequence): (u64, u64)) -> bool {
        sequence >= self.sequence && epoch >= self.since
    }
}

impl Run {
    pub(super) fn of(messages: &[DelayedMessage]) -> Option<Self> {
        let last = messages.last()?;
        Some(Self {
            records: messages.iter().map(|it| it.at.record).collect(),
            bytes: messages.iter().map(DelayedMessage::size).sum(),
            epochs: messages.iter().flat_map(DelayedMessage::unread_epochs).collect(),
            has_read: messages.iter().any(DelayedMessage::is_read),
            last: (!last.is_read()).then_some((last.at.epoch, last.at.sequence)),
            clash: None,
        })
    }

    /// Has its last messages yield once its page is read. Returns whether any must.
    pub(super) fn note_clash(&mut self, clash: Clash) -> bool {
        let Some((epoch, _)) = self.last.filter(|last| clash.hits(*last)) else { return false };
        (self.last, self.clash) = (Some((epoch, clash.sequence.saturating_sub(1))), Some(clash));
        true
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Unread {
    /// Only its hash, if it has been left with the relays.
    ciphertext: Bytes,
    is_left: bool,
    leaf: u32,
    signature_key: [u8; 32],
    pub(super) role: Role,
}

/// What a message's sender could do when it was logged. Release 0.1.0 stored the first two as a `bool`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Role {
    Member,
    /// Any member of a group that has no admins.
    Renamer,
    Admin,
}

impl Unread {
    /// A message that the relay says is this member's.
    pub(super) fn new(ciphertext: &[u8], sender: &Member, roster: &Roster) -> Self {
        let role = match roster.may_moderate(Certificate::of(sender).account()) {
            true => Role::Admin,
            false if roster.may_rename(sender.id().into()) => Role::Renamer,
            false => Role::Member,
        };
        // A copy, so that keeping it does not keep the whole frame.
        let (ciphertext, leaf) = (Bytes::copy_from_slice(ciphertext), sender.leaf().0);
        let signature_key = *sender.signature_key().as_bytes();
        Self { ciphertext, is_left: false, leaf, signature_key, role }
    }

    /// Drops the ciphertext, which is to be fetched again once it can be read.
    pub(super) fn leave(&mut self) {
        (self.ciphertext, self.is_left) = (hash(&[&self.ciphertext]).to_vec().into(), true);
    }

    /// The message that was left, if this is its ciphertext.
    pub(super) fn restored(&self, ciphertext: &Bytes) -> Option<Self> {
        let is_same = hash(&[ciphertext]) == self.ciphertext[..];
        is_same.then(|| Self { ciphertext: ciphertext.clone(), is_left: false, ..*self })
    }

    pub(super) fn is_want(&self) -> bool {
        !self.is_left && Purpose::of(&self.ciphertext) == Purpose::Want
    }
}

impl DelayedMessage {
    pub(super) fn new(at: Heading, state: State) -> Self {
        Self { at, state, amendments: Vec::new() }
    }

    pub(super) fn is_unread(&self) -> bool {
        matches!(self.state, State::Unread(_))
    }

    /// Whether its ciphertext has been left with the relays.
    pub(super) fn is_left(&self) -> bool {
        matches!(&self.state, State::Unread(unread) if unread.is_left)
    }

    pub(super) fn is_read(&self) -> bool {
        matches!(self.state, State::Read(_))
    }

    pub(super) fn run(&self) -> Option<&Run> {
        if let State::Paged(run) = &self.state { Some(run) } else { None }
    }

    /// Whether it has been read, or is a run with a message that has.
    pub(super) fn has_read(&self) -> bool {
        self.is_read() || self.run().is_some_and(|run| run.has_read)
    }

    /// The epochs whose secrets it needs.
    pub(super) fn unread_epochs(&self) -> impl Iterator<Item = u64> {
        let paged = self.run().into_iter().flat_map(|run| &run.epochs).copied();
        paged.chain(self.is_unread().then_some(self.at.epoch))
    }

    /// Whether the new message takes its place.
    pub(super) fn yields_to(&self, clash: Clash) -> bool {
        !self.has_read() && clash.hits((self.at.epoch, self.at.sequence))
    }

    pub(super) fn is_want(&self) -> bool {
        matches!(&self.state, State::Unread(unread) if unread.is_want())
    }

    pub(super) fn size(&self) -> usize {
        let own = match &self.state {
            State::Unread(Unread { ciphertext: bytes, .. }) | State::Read(bytes) => bytes.len(),
            State::Undecryptable => 0,
            State::Paged(run) => run.bytes,
        };
        let amendments = self.amendments.iter().map(|(_, payload)| payload.len());
        amendments.chain([own]).map(|bytes| OVERHEAD_BYTES + bytes).sum()
    }

    /// Keeps an amendment that counts, unless one by the same person supersedes it.
    pub(super) fn amend(&mut self, at: &Heading, bytes: &Bytes) {
        let (payload, account) = (Payload::parse(bytes).unwrap_or_default(), at.author.account);
        let traits = payload.traits();
        let counts = traits.counts(account == self.at.author.account);
        let Some(Target { aspect, .. }) = traits.target.filter(|_| counts) else { return };
        let own =
            self.amendments.iter().enumerate().filter(|(_, it)| it.0.author.account == account);
        let rival = own
            .filter_map(|(place, (at, kept))| Some((place, Target::of(kept)?.aspect, at.record)))
            .find(|(_, kept, _)| aspect.contends_with(*kept));
        if let Some((place, kept, kept_record)) = rival {
            if !aspect.supersedes(at.record, (kept, kept_record)) {
                return;
            }
            self.amendments.remove(place);
        }
        if self.amendments.len() <= GROUP_MEMBERS || !aspect.is_response() {
            // What many may send is encoded again, so that fields which nobody reads take no room.
            let is_authors = traits.sender == Sender::Author;
            let bytes = if is_authors { bytes.clone() } else { payload.bare().to_bytes() };
            self.amendments.push((at.clone(), bytes));
        }
        if aspect == Aspect::Whole {
            self.erase_if_deleted();
        }
    }

    /// Drops its words and its edits if it has been deleted. As in a timeline, what is left is a
    /// deletion of itself.
    pub(super) fn erase_if_deleted(&mut self) {
        let aspect = |it: &Bytes| Target::of(it).map(|it| it.aspect);
        let deletion = self.amendments.iter().find(|it| aspect(&it.1) == Some(Aspect::Whole));
        let Some(deletion) = deletion.and_then(|it| Payload::parse(&it.1)) else { return };
        self.amendments.retain(|it| aspect(&it.1) != Some(Aspect::Words));
        if let State::Read(words) = &mut self.state
            && Payload::parse(words).is_some_and(|it| it.as_text().is_some())
        {
            *words = deletion.bare().to_bytes();
        }
    }

    /// The record of the message that it edits, if it is an edit that has been read.
    pub(super) fn edited(&self) -> Option<u64> {
        let State::Read(payload) = &self.state else { return None };
        Target::of(payload).filter(|it| it.aspect == Aspect::Words).map(|it| it.record)
    }
}

/// The record of the message that a payload amends.
pub(super) fn amended(payload: &[u8]) -> Option<u64> {
    Target::of(payload).map(|it| it.record)
}

/// A missed epoch whose secret has come, and the keys that each sender has had skipped in it.
pub(super) struct Reading {
    past: Past,
    /// The epoch's messages that were not in memory, each of which may have been encrypted twice.
    passed: u32,
    /// The keys that each sender has skipped on that account.
    used: BTreeMap<DeviceId, u32>,
    skips: Skips,
}

impl Reading {
    pub(super) fn new(past: Past, passed: u32) -> Self {
        Self { past, passed, used: BTreeMap::new(), skips: Skips::default() }
    }

    /// The content and whether its sender was waiting, if the message is authentic. The keys that it
    /// skips are charged either way.
    pub(super) fn open(&mut self, unread: &Unread, at: &Heading) -> Option<(Content, bool)> {
        let sender = at.author.device;
        let Unread { ciphertext, leaf, signature_key, .. } = unread;
        let used = self.used.entry(sender).or_default();
        let most = u32::try_from(at.sequence).unwrap_or(u32::MAX).max(PASSED);
        let free = self.passed.min(most).saturating_mul(2).saturating_sub(*used);
        let skipped = self.past.generations_skipped_by(ciphertext);
        let generation_gap = self.skips.allow(at.epoch, sender, skipped, free);
        *used += skipped.filter(|it| *it <= generation_gap).unwrap_or(0).min(free);
        let limits = Limits { generation_gap, reordering: REORDERING, ..Limits::default() };
        let key = SignaturePublicKey::from_slice(signature_key)?;
        let plaintext = self.past.decrypt(ciphertext, LeafIndex(*leaf), &key, limits).ok()?;
        let is_admin = || unread.role == Role::Admin;
        Some(Content::from_plaintext(plaintext.into(), Purpose::of(ciphertext), is_admin))
    }
}
