//! One message that is [delayed](super::delayed), with what has been done to it meanwhile.

use bytes::Bytes;
use hawser_mls::Member;
use hawser_protocol::Purpose;
use hawser_protocol::wire::{Payload, payload};
use serde::{Deserialize, Serialize};

use crate::peer::Peer;

/// What a message or an epoch counts for besides its length.
pub(super) const OVERHEAD_BYTES: usize = 256;
/// The most reactions that are kept for one message, and the largest.
const REACTIONS: usize = 64;
const REACTION_BYTES: usize = 64;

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
    pub(super) ciphertext: Bytes,
    pub(super) leaf: u32,
    pub(super) signature_key: [u8; 32],
    pub(super) may_rename: bool,
}

impl Unread {
    /// A message that the relay says is this member's.
    pub(super) fn new(ciphertext: &[u8], sender: &Member, may_rename: bool) -> Self {
        // A copy, so that keeping it does not keep the whole frame.
        let (ciphertext, leaf) = (Bytes::copy_from_slice(ciphertext), sender.leaf().0);
        Self { ciphertext, leaf, signature_key: *sender.signature_key().as_bytes(), may_rename }
    }

    pub(super) fn is_want(&self) -> bool {
        Purpose::of(&self.ciphertext) == Purpose::Want
    }
}

impl Held {
    pub(super) fn new(at: Heading, state: State) -> Self {
        Self { at, state, amendments: Vec::new() }
    }

    pub(super) fn is_unread(&self) -> bool {
        matches!(self.state, State::Unread(_))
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

    /// Keeps each person's last reaction, and what its own sender's other devices have done to it.
    pub(super) fn amend(&mut self, at: &Heading, payload: &Bytes, is_reaction: bool) {
        let account = at.author.account;
        if is_reaction {
            let reacts = |payload: &Bytes| amended(payload).is_some_and(|(_, reacts)| reacts);
            self.amendments
                .retain(|(it, payload)| it.author.account != account || !reacts(payload));
        }
        let is_kept = match is_reaction {
            true => payload.len() <= REACTION_BYTES && self.amendments.len() < REACTIONS,
            false => account == self.at.author.account,
        };
        self.amendments.extend(is_kept.then(|| (at.clone(), payload.clone())));
    }
}

/// The record that a payload edits, deletes or reacts to, and whether it is a reaction.
pub(super) fn amended(payload: &[u8]) -> Option<(u64, bool)> {
    match Payload::parse(payload)?.kind? {
        payload::Kind::Text(_) => None,
        payload::Kind::Reaction(it) => Some((it.record, true)),
        payload::Kind::Edit(it) => Some((it.record, false)),
        payload::Kind::Deletion(it) => Some((it.record, false)),
    }
}
