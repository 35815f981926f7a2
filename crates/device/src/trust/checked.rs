//! What has been checked ahead of the frame that a device is handling. Each result is found by all
//! that it depends on, so the device decides exactly as it would without them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hawser_mls::{Digest, Unverified};
use hawser_protocol::GroupId;
use hawser_protocol::wire::CommitBody;

use crate::trust::roster::{Roster, Verdict};

#[derive(Default)]
pub(crate) struct CheckedAhead {
    /// By group and record: each message's ciphertext, and its signature's place in the batch.
    messages: BTreeMap<(GroupId, u64), (Bytes, usize, Box<Unverified>)>,
    /// Whether each signature of the batch is known to be valid.
    valid: Vec<bool>,
    /// Each verdict, with the hash of the state that it was reached in, its commit and its time.
    verdicts: Vec<(Digest, CommitBody, u64, Arc<Verdict>)>,
}

impl CheckedAhead {
    /// Takes the message whose signature has just been added to the batch.
    pub(crate) fn note_message(
        &mut self,
        group: GroupId,
        record: u64,
        ciphertext: Bytes,
        message: Box<Unverified>,
    ) {
        self.messages.insert((group, record), (ciphertext, self.valid.len(), message));
        self.valid.push(false);
    }

    pub(crate) fn note_signatures(&mut self, verdicts: impl Iterator<Item = bool>) {
        self.valid.iter_mut().zip(verdicts).for_each(|(valid, verdict)| *valid = verdict);
    }

    /// This message, if its signature is valid.
    pub(crate) fn take_verified(
        &mut self,
        group: GroupId,
        record: u64,
        ciphertext: &Bytes,
    ) -> Option<Box<Unverified>> {
        let (decrypted, place, message) = self.messages.remove(&(group, record))?;
        (self.valid[place] && decrypted == ciphertext).then_some(message)
    }

    pub(crate) fn note_verdict(
        &mut self,
        roster: &Roster,
        body: CommitBody,
        time_ms: u64,
        verdict: Verdict,
    ) {
        self.verdicts.push((roster.public().state_hash(), body, time_ms, Arc::new(verdict)));
    }

    pub(crate) fn verdict(
        &self,
        roster: &Roster,
        body: &CommitBody,
        time_ms: u64,
    ) -> Option<Arc<Verdict>> {
        let mut same = self.verdicts.iter().filter(|it| (it.2, &it.1) == (time_ms, body));
        same.find(|it| it.0 == roster.public().state_hash()).map(|it| Arc::clone(&it.3))
    }
}
