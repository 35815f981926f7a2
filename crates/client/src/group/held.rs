//! One message that is [delayed](super::delayed), with what has been done to it meanwhile, and reading it at last.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_mls::epoch_recovery::Past;
use hawser_mls::{LeafIndex, Limits, Member, SignaturePublicKey, hash};
use hawser_protocol::limits::{EMOJI_BYTES, GROUP_MEMBERS};
use hawser_protocol::wire::{Certificate, Payload, payload};
use hawser_protocol::{DeviceId, Purpose};
use serde::{Deserialize, Serialize};

use super::content::Content;
use super::outbox::REORDERING;
use super::skips::Skips;
use crate::peer::Peer;
use crate::roster::Roster;

/// What a message or an epoch counts for besides its length.
pub(super) const OVERHEAD_BYTES: usize = 256;
/// The most messages of one epoch, not held, whose keys a sender's later ones may skip.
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
pub(super) struct Held {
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

impl Held {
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

    pub(super) fn is_want(&self) -> bool {
        matches!(&self.state, State::Unread(unread) if unread.is_want())
    }

    pub(super) fn size(&self) -> usize {
        let own = match &self.state {
            State::Unread(Unread { ciphertext: bytes, .. }) | State::Read(bytes) => bytes.len(),
            State::Undecryptable => 0,
        };
        let amendments = self.amendments.iter().map(|(_, payload)| payload.len());
        amendments.chain([own]).map(|bytes| OVERHEAD_BYTES + bytes).sum()
    }

    /// Keeps each person's last reaction, and its deletion or else its last edit by its sender's
    /// other devices. "Last" goes by the log, as these may have been delayed too.
    pub(super) fn amend(&mut self, at: &Heading, payload: &Bytes) {
        let kind = |payload: &[u8]| Payload::parse(payload).and_then(|it| it.kind);
        let is_reaction = |it: &[u8]| matches!(kind(it), Some(payload::Kind::Reaction(_)));
        let is_deletion = |it: &[u8]| matches!(kind(it), Some(payload::Kind::Deletion(_)));
        let account = at.author.account;
        let payload = match kind(payload) {
            // It is encoded again, so that fields which nobody reads take no room.
            Some(payload::Kind::Reaction(it)) if it.emoji.len() <= EMOJI_BYTES => {
                Payload::reaction(it.record, it.emoji).to_bytes()
            }
            Some(payload::Kind::Deletion(it)) if it.as_admin => {
                Payload::admin_deletion(it.record).to_bytes()
            }
            Some(payload::Kind::Edit(_) | payload::Kind::Deletion(_))
                if account == self.at.author.account =>
            {
                payload.clone()
            }
            _ => return,
        };
        let is_alike = |(it, other): &(Heading, Bytes)| {
            it.author.account == account && is_reaction(other) == is_reaction(&payload)
        };
        if let Some(place) = self.amendments.iter().position(is_alike) {
            let (kept_at, kept) = &self.amendments[place];
            if is_deletion(kept) || (kept_at.record > at.record && !is_deletion(&payload)) {
                return;
            }
            self.amendments.remove(place);
        }
        if self.amendments.len() <= GROUP_MEMBERS || !is_reaction(&payload) {
            self.amendments.push((at.clone(), payload));
        }
    }
}

/// The record that a payload edits, deletes or reacts to.
pub(super) fn amended(payload: &[u8]) -> Option<u64> {
    match Payload::parse(payload)?.kind? {
        payload::Kind::Text(_) => None,
        payload::Kind::Reaction(it) => Some(it.record),
        payload::Kind::Edit(it) => Some(it.record),
        payload::Kind::Deletion(it) => Some(it.record),
    }
}

/// A missed epoch whose secret has come, and the keys that each sender has had skipped in it.
pub(super) struct Reading {
    past: Past,
    /// For the epoch's messages that were not held, each of which may have been encrypted twice.
    allowance: u32,
    /// What each sender has used of that.
    used: BTreeMap<DeviceId, u32>,
    skips: Skips,
}

impl Reading {
    pub(super) fn new(past: Past, passed: u32) -> Self {
        Self {
            past,
            allowance: 2 * passed.min(PASSED),
            used: BTreeMap::new(),
            skips: Skips::default(),
        }
    }

    /// The content and whether its sender was waiting, if the message is authentic. The keys that it
    /// skips are charged either way.
    pub(super) fn open(&mut self, unread: &Unread, at: &Heading) -> Option<(Content, bool)> {
        let sender = at.author.device;
        let Unread { ciphertext, leaf, signature_key, .. } = unread;
        let used = self.used.entry(sender).or_default();
        let (free, skipped) =
            (self.allowance - *used, self.past.generations_skipped_by(ciphertext));
        let generation_gap = self.skips.allow(at.epoch, sender, skipped, free);
        *used += skipped.filter(|it| *it <= generation_gap).unwrap_or(0).min(free);
        let limits = Limits { generation_gap, reordering: REORDERING, ..Limits::default() };
        let key = SignaturePublicKey::from_slice(signature_key)?;
        let plaintext = self.past.decrypt(ciphertext, LeafIndex(*leaf), &key, limits).ok()?;
        let is_admin = || unread.role == Role::Admin;
        Some(Content::from_plaintext(plaintext.into(), Purpose::of(ciphertext), is_admin))
    }
}
