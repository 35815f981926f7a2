//! The amendments of a group's earlier messages, which may have come before those messages.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_device::Peer;
use hawser_protocol::AccountId;
use hawser_protocol::limits::{DAY_MS, DEFAULT_RETENTION_MS};
use hawser_protocol::traits::{Aspect, Sender};
use hawser_protocol::wire::Payload;
use serde::{Deserialize, Serialize};

use super::parcel::Deletion;

/// An edit may be of a disappearing message, so its words are kept no longer than those of an unshown one.
const WORDS_MS: u64 = DEFAULT_RETENTION_MS - DAY_MS;
/// Any member can send amendments of records that hold nothing. Beyond these, words and reactions are
/// dropped. Deletions and the fact of an edit never are, and the group takes no more history instead.
const WORDS_BYTES: usize = 256 << 10;
const RESPONSES: usize = 2048;
const CHANGES: usize = 16_384;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Overtaken {
    pub(super) deletions: BTreeSet<Deletion>,
    /// Each account's last edit of each record.
    edits: BTreeMap<(u64, AccountId), Edit>,
    /// Each person's last reaction to each record, after its own record.
    responses: BTreeMap<(u64, String), (u64, Bytes)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Edit {
    pub(super) record: u64,
    /// Its payload, until that must be erased at this time.
    pub(super) words: Option<(Bytes, u64)>,
}

impl Overtaken {
    /// Takes an amendment that the log has in this record.
    pub(super) fn note(&mut self, sender: &Peer, record: u64, payload: &Payload, now_ms: u64) {
        let traits = payload.traits();
        let Some(target) = traits.target.filter(|it| traits.fits && it.record < record) else {
            return;
        };
        match target.aspect {
            Aspect::Whole => {
                let by = (traits.sender != Sender::Admin).then_some(sender.account);
                self.delete(Deletion { record: target.record, by });
            }
            Aspect::Words => {
                let (key, bytes) = ((target.record, sender.account), payload.to_bytes());
                let kept = self.edits.values().flat_map(|it| &it.words).map(|it| it.0.len());
                let has_room = kept.sum::<usize>() + bytes.len() <= WORDS_BYTES;
                if self.deletion(key.0, key.1).is_none()
                    && self.edits.get(&key).is_none_or(|it| it.record < record)
                {
                    let words = has_room.then_some((bytes, now_ms + WORDS_MS));
                    self.edits.insert(key, Edit { record, words });
                }
            }
            Aspect::Response(_) => {
                let key = (target.record, sender.person.clone());
                let has_room = self.responses.len() < RESPONSES;
                if self.responses.get(&key).map_or(has_room, |it| it.0 < record) {
                    self.responses.insert(key, (record, payload.bare().to_bytes()));
                }
            }
        }
    }

    /// Returns whether it is news.
    pub(super) fn delete(&mut self, deletion: Deletion) -> bool {
        let Deletion { record, by } = deletion;
        self.edits.retain(|it, _| it.0 != record || by.is_some_and(|by| by != it.1));
        self.deletions.insert(deletion)
    }

    pub(super) fn is_overfull(&self) -> bool {
        self.deletions.len() + self.edits.len() > CHANGES
    }

    /// Erases the words whose time is up. Returns whether there were any.
    pub(super) fn expire(&mut self, now_ms: u64) -> bool {
        let due = self.edits.values_mut().filter_map(|it| it.words.take_if(|it| it.1 <= now_ms));
        due.count() > 0
    }

    /// A deletion that counts for this author's message in a record.
    pub(super) fn deletion(&self, record: u64, author: AccountId) -> Option<Deletion> {
        let counting = [Some(author), None].map(|by| Deletion { record, by });
        counting.into_iter().find(|it| self.deletions.contains(it))
    }

    pub(super) fn edit(&self, record: u64, author: AccountId) -> Option<&Edit> {
        self.edits.get(&(record, author))
    }

    /// The responses to a record, each with its own record and its person.
    pub(super) fn responses(&self, record: u64) -> impl Iterator<Item = (u64, &String, &Bytes)> {
        let from = self.responses.range((record, String::new())..);
        from.take_while(move |(key, _)| key.0 == record).map(|(key, it)| (it.0, &key.1, &it.1))
    }
}
