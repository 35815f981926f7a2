//! Keys with which a device can read, and cannot encrypt.
//!
//! A device that has lost count of its messages, or may have a twin, would use a message key twice.
//! Neither type here gives out the [`Member`] that it wraps, so no caller can send with it.

use std::sync::Arc;

use hawser_mls::epoch_recovery::KeyPair;
use hawser_mls::{Epoch, SecretBytes, Write};
use hawser_protocol::wire::{MessageBody, Record, Revocation};

use super::member::{Member, MemberMetadata};
use crate::base::event::{GapCause, Via};
use crate::base::peer::Peer;
use crate::context::Scope;
use crate::group::changes::name::Name;
use crate::group::changes::pending_commits::PendingCommits;
use crate::group::checks::senders::Senders;
use crate::group::send::content::Content;
use crate::trust::roster::Verdict;

/// The keys that a device keeps while it may not send.
pub(in crate::group) struct ReadKeys(Box<Member>);

/// Those, or a member's keys, on loan for reading.
pub(in crate::group) struct Reader<'a>(&'a mut Member);

/// What the device has of an epoch that a commit is about to end.
pub(in crate::group) struct Exit {
    pub(in crate::group) link: SecretBytes,
    pub(in crate::group) leaf: hawser_mls::Member,
    pub(in crate::group) leaf_secret: SecretBytes,
    pub(in crate::group) tree_hash: Vec<u8>,
}

impl ReadKeys {
    pub(super) fn new(member: Box<Member>) -> Self {
        Self(member)
    }

    pub(super) fn reader(&mut self) -> Reader<'_> {
        Reader(&mut self.0)
    }

    pub(super) fn metadata(&self) -> &MemberMetadata {
        &self.0.metadata
    }

    pub(super) fn erase(self) -> impl IntoIterator<Item = Write> {
        self.0.keys.erase()
    }

    pub(in crate::group) fn epoch(&self) -> u64 {
        self.0.roster.epoch()
    }

    /// The secrets on the path from its leaf, and the proof of which those are.
    pub(in crate::group) fn path_keys(&self) -> Option<(Vec<KeyPair>, Vec<u8>)> {
        self.0.keys.path_keys()
    }

    /// Enters the epoch that a commit begins, and says so. If it cannot, nothing has changed.
    pub(in crate::group) fn follow(
        &mut self,
        record: &Record,
        verdict: &Verdict,
        pending_commits: &PendingCommits,
        cx: &mut Scope,
    ) -> Result<(), GapCause> {
        self.0.follow(record, verdict, pending_commits)?;
        self.0.announce(
            record.number,
            record.time_ms,
            Via::Commit(Arc::clone(&verdict.change)),
            cx,
        );
        Ok(())
    }

    /// The last epoch that it knows to have begun, whether or not it could enter that.
    pub(in crate::group) fn reached_epoch(&self) -> u64 {
        self.0.metadata.window.epoch()
    }

    /// An epoch has begun that it cannot enter.
    pub(in crate::group) fn pass_commit(&mut self, time_ms: u64, closes_window: bool) {
        self.0.metadata.window.advance(time_ms, closes_window);
    }
}

impl<'a> Reader<'a> {
    pub(super) fn of(member: &'a mut Member) -> Self {
        Self(member)
    }

    pub(in crate::group) fn is_creating(&self) -> bool {
        self.0.metadata.creating
    }

    /// See [`Member::read`].
    pub(in crate::group) fn read(
        self,
        record: &Record,
        message: &MessageBody,
        previous_ms: u64,
        senders: &mut Senders,
        cx: &mut Scope,
    ) -> Option<(Peer, Content, bool)> {
        self.0.read(record, message, previous_ms, senders, cx)
    }

    /// Shows a commit to the name, which it may have changed under these keys.
    pub(super) fn open_name(self, name: &mut Name, verdict: &Verdict, cx: &mut Scope) {
        name.note_commit(verdict, Some(&self.0.keys), cx);
    }

    pub(in crate::group) fn hear_of(self, revocations: &[Revocation], cx: &mut Scope) {
        self.0.hear_of(revocations, cx);
    }

    pub(in crate::group) fn note_skipped(self, records: u64) {
        self.0.note_skipped(records);
    }

    /// Wipes the epochs that have left the window. Returns whether none is left.
    pub(super) fn forget_old_epochs(self, time_ms: u64) -> bool {
        let oldest = Epoch(self.0.metadata.window.oldest(time_ms));
        self.0.keys.forget_epochs_before(oldest);
        self.0.keys.epoch() < oldest
    }

    pub(super) fn exit(self) -> Exit {
        let keys = &self.0.keys;
        Exit {
            link: keys.link(),
            leaf: keys.own_member().clone(),
            leaf_secret: keys.leaf_secret(),
            tree_hash: keys.public().group_context().tree_hash.clone(),
        }
    }

    pub(in crate::group) fn take_epoch_secret(self) -> Option<SecretBytes> {
        self.0.keys.take_epoch_secret()
    }

    pub(super) fn drain_writes(self, writes: &mut Vec<Write>) {
        writes.extend(self.0.keys.drain_writes());
    }
}
