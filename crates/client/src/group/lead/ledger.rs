//! What the lead has sent, which is all that it saves. Each part goes once the reader has passed it.
//!
//! Every lead, and at last the reader, derives the same message keys again. So each skips those that
//! the ledger lists before it encrypts. The ledger is saved before any ciphertext leaves.

use std::collections::BTreeMap;

use hawser_mls::PendingCommit;
use hawser_protocol::wire::Stamp;

use crate::context::Scope;
use crate::event::{Acknowledgement, MessageId};
use crate::group::outbox::Outbox;
use crate::group::pending_commits::PendingCommits;
use crate::store::{LoadError, Part, decode, encode};

#[derive(Default)]
pub(in crate::group) struct Ledger {
    /// How many of the device's message keys have been used in each epoch. That is named by its state
    /// hash too, as a relay could show different leads different forks.
    generations: BTreeMap<(u64, [u8; 32]), u32>,
    /// The secrets of the lead's commits, each with whether another copy of the device may hold it.
    commits: Vec<(PendingCommit, bool)>,
    /// Of the last record that had been read when any of those was made.
    stamp: Stamp,
    /// The pending messages that are in the log. `None` is a blank, or not the user's.
    logged: BTreeMap<MessageId, Option<Acknowledgement>>,
}

impl Ledger {
    /// The last epoch in which the lead has sent anything.
    pub(in crate::group) fn epoch(&self) -> Option<u64> {
        let committed = self.commits.iter().map(|(secret, _)| secret.epoch().0).max();
        self.generations.keys().next_back().map(|(epoch, _)| *epoch).max(committed)
    }

    /// The stamp that shows whether a rollback has lost that epoch.
    pub(in crate::group) fn stamp(&self) -> Stamp {
        self.epoch().map(|_| self.stamp).unwrap_or_default()
    }

    /// Wipes those of the device's own message keys that a lead has used.
    pub(in crate::group) fn skip_used_keys(&self, keys: &mut hawser_mls::Group, cx: &mut Scope) {
        if !self.generations.is_empty()
            && let Some(&used) = self.generations.get(&name(keys))
            && used > keys.own_generation()
        {
            keys.skip_own_generations(used);
            cx.touch(Part::Header);
        }
    }

    /// Forgets those that the reader has skipped, once none of their ciphertexts is outstanding.
    pub(in crate::group) fn forget_used_keys(
        &mut self,
        keys: &hawser_mls::Group,
        outbox: &Outbox,
        cx: &mut Scope,
    ) {
        if !self.generations.is_empty()
            && outbox.has_room_ahead()
            && self.generations.remove(&name(keys)).is_some()
        {
            cx.touch(Part::Lead);
        }
    }

    pub(super) fn note_used_keys(&mut self, keys: &hawser_mls::Group, at: Stamp, cx: &mut Scope) {
        self.generations.insert(name(keys), keys.own_generation());
        self.stamp = at;
        cx.touch(Part::Lead);
    }

    pub(super) fn note_commit(&mut self, secret: &PendingCommit, at: Stamp, cx: &mut Scope) {
        if !self.commits.iter().any(|(it, _)| it.commit_hash() == secret.commit_hash()) {
            self.commits.push((secret.clone(), false));
            self.stamp = at;
            cx.touch(Part::Lead);
        }
    }

    /// The secrets of the commits that would end this epoch.
    pub(super) fn commits_in(&self, epoch: u64) -> PendingCommits {
        let mut secrets = PendingCommits::default();
        for (secret, copied) in self.commits.iter().filter(|(it, _)| it.epoch().0 == epoch) {
            secrets.adopt(secret.clone(), *copied);
        }
        secrets
    }

    /// The reader is in this epoch. It is given that epoch's secrets, and earlier ones are forgotten.
    pub(in crate::group) fn hand_over(
        &mut self,
        epoch: u64,
        to: &mut PendingCommits,
        cx: &mut Scope,
    ) {
        for (secret, copied) in self.commits.extract_if(.., |(it, _)| it.epoch().0 <= epoch) {
            if secret.epoch().0 == epoch {
                to.adopt(secret, copied);
                cx.touch(Part::PendingCommits);
            }
            cx.touch(Part::Lead);
        }
        while let Some(passed) = self.generations.first_entry().filter(|it| it.key().0 < epoch) {
            passed.remove();
            cx.touch(Part::Lead);
        }
    }

    /// Whether the lead has encrypted anything for this epoch.
    pub(in crate::group) fn has_encrypted_in(&self, epoch: u64) -> bool {
        self.generations.keys().any(|it| it.0 == epoch)
    }

    /// Returns whether this is news.
    pub(super) fn note_logged(
        &mut self,
        id: MessageId,
        acknowledgement: Option<Acknowledgement>,
        cx: &mut Scope,
    ) -> bool {
        let is_new = !self.logged.contains_key(&id);
        if is_new {
            self.logged.insert(id, acknowledgement);
            cx.touch(Part::Logged(id));
        }
        is_new
    }

    pub(in crate::group) fn acknowledgement(&self, id: MessageId) -> Option<Acknowledgement> {
        *self.logged.get(&id)?
    }

    /// The last pending message that is known to be in the log. So are all before it.
    pub(in crate::group) fn last_logged(&self) -> Option<MessageId> {
        self.logged.keys().next_back().copied()
    }

    /// Whether any pending message is not known to be in the log.
    pub(in crate::group) fn has_unlogged(&self, outbox: &Outbox) -> bool {
        outbox.pending_messages.back().map(|it| it.id) > self.last_logged()
    }

    /// The first pending message that a leave still has to follow.
    pub(in crate::group) fn first_unlogged(&self, outbox: &Outbox) -> Option<MessageId> {
        let Some(last) = self.last_logged() else { return outbox.first_in_order() };
        let pending = &outbox.pending_messages;
        pending.get(pending.partition_point(|it| it.id <= last)).map(|it| it.id)
    }

    /// Ends the messages that were acknowledged before a record, as the reader has skipped those.
    pub(in crate::group) fn end_before(
        &mut self,
        record: u64,
        outbox: &mut Outbox,
        cx: &mut Scope,
    ) {
        let passed = self.logged.values().flatten().take_while(|it| it.record < record);
        let last = passed.last().map(|it| it.id);
        while let Some(id) = outbox.first().filter(|id| Some(*id) <= last) {
            outbox.end_logged(self.acknowledgement(id), cx);
        }
        self.forget_ended(outbox, cx);
    }

    /// Forgets the messages that have left the outbox.
    pub(in crate::group) fn forget_ended(&mut self, outbox: &Outbox, cx: &mut Scope) {
        while let Some(ended) =
            self.logged.first_entry().filter(|it| outbox.pending(*it.key()).is_none())
        {
            cx.touch(Part::Logged(ended.remove_entry().0));
        }
    }

    pub(in crate::group) fn mark_copied(&mut self, cx: &mut Scope) {
        for (_, copied) in &mut self.commits {
            *copied = true;
            cx.touch(Part::Lead);
        }
    }

    pub(in crate::group) fn save(&self, part: &Part) -> Option<Vec<u8>> {
        if let Part::Logged(id) = part {
            return self.logged.get(id).map(encode);
        }
        let secrets =
            Vec::from_iter(self.commits.iter().map(|(it, copied)| (it.to_bytes(), copied)));
        let commits = Vec::from_iter(secrets.iter().map(|(bytes, copied)| (&bytes[..], copied)));
        self.epoch().map(|_| encode(&(&self.generations, commits, self.stamp)))
    }

    pub(in crate::group) fn load(&mut self, part: &Part, value: &[u8]) -> Result<(), LoadError> {
        if let Part::Logged(id) = part {
            self.logged.insert(*id, decode(value)?);
            return Ok(());
        }
        let commits: Vec<(&[u8], bool)>;
        (self.generations, commits, self.stamp) = decode(value)?;
        for (bytes, copied) in commits {
            self.commits.push((PendingCommit::from_bytes(bytes)?, copied));
        }
        Ok(())
    }
}

fn name(keys: &hawser_mls::Group) -> (u64, [u8; 32]) {
    (keys.epoch().0, keys.public().state_hash())
}
