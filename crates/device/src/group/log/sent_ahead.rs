//! What release `414cbc76` sent ahead of a backlog, until the device has read that far.
//!
//! That release encrypted with an unsaved copy of the keys, in epochs that the saved keys had yet to
//! reach. Those will derive the same message keys again, so they skip the ones that are listed here.
//! Nothing is added to this record any more, and each part goes once the device has passed it.

use std::collections::BTreeMap;

use hawser_mls::PendingCommit;
use hawser_protocol::wire::Stamp;

use crate::base::event::MessageId;
use crate::context::Scope;
use crate::group::changes::pending_commits::PendingCommits;
use crate::group::send::outbox::{Logged, Outbox};
use crate::store::{LoadError, Part, decode, encode};

#[derive(Default)]
pub(in crate::group) struct SentAhead {
    /// How many of the device's message keys have been used in each epoch. That is named by its state
    /// hash too, as a relay could have shown the device different forks.
    generations: BTreeMap<(u64, [u8; 32]), u32>,
    /// The secrets of its commits, each with whether another copy of the device may hold it.
    commits: Vec<(PendingCommit, bool)>,
    /// Of the last record that had been read when any of those was made.
    stamp: Stamp,
    /// The pending messages that are in the log. `None` is a blank, or not the user's.
    logged: BTreeMap<MessageId, Option<Logged>>,
}

impl SentAhead {
    /// The last epoch in which anything was sent.
    pub(in crate::group) fn epoch(&self) -> Option<u64> {
        let committed = self.commits.iter().map(|(secret, _)| secret.epoch().0).max();
        self.generations.keys().next_back().map(|(epoch, _)| *epoch).max(committed)
    }

    /// The stamp that shows whether a rollback has lost that epoch.
    pub(in crate::group) fn stamp(&self) -> Stamp {
        self.epoch().map(|_| self.stamp).unwrap_or_default()
    }

    /// Wipes those of the device's own message keys that have been used.
    pub(in crate::group) fn skip_used_keys(&self, keys: &mut hawser_mls::Group, cx: &mut Scope) {
        if !self.generations.is_empty()
            && let Some(&used) = self.generations.get(&name(keys))
            && used > keys.own_generation()
        {
            keys.skip_own_generations(used);
            cx.touch(Part::Header);
        }
    }

    /// Forgets those that have been skipped, once none of their ciphertexts is outstanding.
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
            cx.touch(Part::SentAhead);
        }
    }

    /// The device is in this epoch. It is given that epoch's secrets, and earlier ones are forgotten.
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
            cx.touch(Part::SentAhead);
        }
        while let Some(passed) = self.generations.first_entry().filter(|it| it.key().0 < epoch) {
            passed.remove();
            cx.touch(Part::SentAhead);
        }
    }

    /// Ends the messages that were acknowledged before a record, as the device has skipped those.
    pub(in crate::group) fn end_before(
        &mut self,
        record: u64,
        outbox: &mut Outbox,
        cx: &mut Scope,
    ) {
        let passed = self.logged.values().flatten().take_while(|it| it.record < record);
        let last = passed.last().map(|it| it.id);
        while let Some(id) = outbox.first().filter(|id| Some(*id) <= last) {
            outbox.end_logged(self.logged.get(&id).copied().flatten(), cx);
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
            cx.touch(Part::SentAhead);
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

    pub(in crate::group) fn has_used(&self, epoch: u64) -> bool {
        self.generations.keys().any(|it| it.0 == epoch)
    }
}

fn name(keys: &hawser_mls::Group) -> (u64, [u8; 32]) {
    (keys.epoch().0, keys.public().state_hash())
}
