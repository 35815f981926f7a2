//! What a device knows of messages that it may not have: every deletion, and the edits and reactions
//! that found no message.
//!
//! A store keeps this beside the messages, in [`Page`]s of neighbouring records, so a change costs one
//! page however long the history is. It outlasts leaving a group, erasing it and the storage limit.
//! Whatever is imported later is held against it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_protocol::limits::{DAY_MS, DEFAULT_RETENTION_MS};
use hawser_protocol::traits::{Aspect, Sender};
use hawser_protocol::wire::Payload;
use hawser_protocol::{AccountId, GroupId};
use serde::{Deserialize, Serialize};

use crate::conversation::{MessageView, Words};
use crate::timeline::{Entry, Kind};

/// How many records a page covers.
const PAGE_RECORDS: u64 = 4096;
/// An edit may be of a disappearing message, so its words are kept no longer than those of an unshown one.
const WORDS_MS: u64 = DEFAULT_RETENTION_MS - DAY_MS;
/// Any member can amend records that hold nothing of hers. Beyond these, a page drops what those who
/// take the most of it have sent. Honest members make at most three changes for each record.
const WORDS_BYTES: usize = 256 << 10;
const RESPONSES: usize = 2048;
const CHANGES: usize = 4 * PAGE_RECORDS as usize;

/// A group, and the first record that one of its pages covers.
pub type PageId = (GroupId, u64);

/// What is to be [merged](Page::merge) into a store's pages, in the transaction that stores its cause.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct Ledger(BTreeMap<PageId, Page>);

/// What is known of the messages in some neighbouring records.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct Page {
    deletions: BTreeSet<Deletion>,
    /// Each account's last edit of each record.
    edits: BTreeMap<(u64, AccountId), Edit>,
    /// Each person's last reaction to each record, after its own record.
    responses: BTreeMap<(u64, String), (u64, Bytes)>,
    /// A bit for each record whose message has disappeared or been erased here, or is to disappear. No
    /// words are kept for those. Its trailing zeros are left out.
    wordless: Vec<u8>,
    /// The accounts whose deletions and edits have been dropped. None of their messages is taken.
    forgotten: BTreeSet<AccountId>,
    /// The record in which each account last tried to delete each message.
    deleted_in: BTreeMap<(u64, AccountId), u64>,
    /// The first message here that each account has tried to edit, and the record of her last edit.
    edited_in: BTreeMap<AccountId, (u64, u64)>,
}

/// A request to erase a message, which has yet to be held against that message's sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Deletion {
    pub(crate) record: u64,
    /// `None` for an admin.
    pub(super) by: Option<AccountId>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Edit {
    pub(super) record: u64,
    /// Its payload, until that must be erased at this time.
    pub(super) words: Option<(Bytes, u64)>,
}

impl Ledger {
    /// Takes each entry that amends a message, and whether the store has that message.
    pub fn note_amendment(&mut self, entry: &Entry, is_found: bool, now_ms: u64) {
        let (Kind::Message(message) | Kind::Reapplied(message)) = &entry.kind else { return };
        let Some(payload) = Payload::parse(&message.payload) else { return };
        let (traits, sender) = (payload.traits(), &message.sender);
        let Some(target) = traits.target.filter(|_| traits.fits) else { return };
        // The device's own has no record if that expired unread.
        let (group, record) = (entry.group, message.record.unwrap_or(target.record + 1));
        match target.aspect {
            _ if record <= target.record => {}
            Aspect::Whole => {
                let by = (traits.sender != Sender::Admin).then_some(sender.account);
                self.delete(group, Deletion { record: target.record, by });
                let page = self.page(group, target.record);
                page.date_deletion((target.record, sender.account), record);
            }
            Aspect::Words if is_found => {
                self.page(group, target.record).date_edit(sender.account, (target.record, record));
            }
            _ if is_found => {}
            Aspect::Words => {
                let words = Some((message.payload.clone(), now_ms + WORDS_MS));
                self.edit(group, (target.record, sender.account), Edit { record, words });
            }
            Aspect::Response(_) => {
                let response = (record, payload.bare().to_bytes());
                self.respond(group, (target.record, sender.person.clone()), response);
            }
        }
    }

    /// Takes each message as it is stored.
    pub fn note_message(&mut self, group: GroupId, said: &MessageView) {
        let Some(record) = said.record else { return };
        if said.words.is_deleted() {
            let by = (said.words == Words::Deleted).then_some(said.sender.account);
            self.delete(group, Deletion { record, by });
        } else if said.expires_ms.is_some() {
            self.page(group, record).keep_no_words_for(record);
        }
    }

    /// Takes each message that the storage limit or the user removes, so that no older copy passes for it.
    pub fn note_removed(&mut self, group: GroupId, said: &MessageView) {
        self.note_message(group, said);
        if let Some(record) = said.record.filter(|_| said.edited_in() > 0) {
            let edit = Edit { record: said.edited_in(), words: None };
            self.edit(group, (record, said.sender.account), edit);
        }
    }

    /// Notes when a message was changed, if it has been. A deletion was in this record at the latest.
    pub(crate) fn date(&mut self, group: GroupId, said: &MessageView, deleted_in: u64) {
        let (Some(record), author) = (said.record, said.sender.account) else { return };
        if said.words.is_deleted() {
            let by = (said.words == Words::Deleted).then_some(author);
            self.date_deletion(group, Deletion { record, by }, deleted_in);
        } else if said.edited_in() > 0 {
            self.date_edit(group, (record, author), said.edited_in());
        }
    }

    /// The user has erased a group, of which the store has the pages that begin at these records.
    pub fn note_erased(&mut self, group: GroupId, pages: impl IntoIterator<Item = u64>) {
        let unsaved = self.0.keys().filter(|it| it.0 == group).map(|it| it.1);
        for first in Vec::from_iter(unsaved.chain(pages)) {
            self.page(group, first).wordless = vec![u8::MAX; PAGE_RECORDS as usize / 8];
        }
    }

    /// Whether there is nothing to merge.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The page that [`Self::pop`] would give.
    pub fn peek(&self) -> Option<PageId> {
        self.0.keys().next().copied()
    }

    /// Takes out what there is for one page.
    pub fn pop(&mut self) -> Option<(PageId, Page)> {
        self.0.pop_first()
    }

    /// Takes all that another has.
    pub fn extend(&mut self, other: Self) {
        other.0.into_iter().for_each(|(id, page)| _ = self.0.entry(id).or_default().merge(page));
    }

    pub(super) fn delete(&mut self, group: GroupId, deletion: Deletion) {
        self.page(group, deletion.record).deletions.insert(deletion);
    }

    /// Which admin has made one is not known, so it is put down to nobody.
    pub(super) fn date_deletion(&mut self, group: GroupId, deletion: Deletion, deleted_in: u64) {
        let key = (deletion.record, deletion.by.unwrap_or_default());
        self.page(group, key.0).date_deletion(key, deleted_in);
    }

    pub(super) fn date_edit(&mut self, group: GroupId, (of, by): (u64, AccountId), edited_in: u64) {
        self.page(group, of).date_edit(by, (of, edited_in));
    }

    pub(super) fn edit(&mut self, group: GroupId, key: (u64, AccountId), edit: Edit) {
        self.page(group, key.0).edit(key, edit);
    }

    pub(super) fn respond(&mut self, group: GroupId, key: (u64, String), response: (u64, Bytes)) {
        self.page(group, key.0).respond(key, response);
    }

    fn page(&mut self, group: GroupId, record: u64) -> &mut Page {
        self.0.entry((group, Page::first_record(record))).or_default()
    }
}

impl Page {
    /// The first record of the page that covers this one.
    pub fn first_record(record: u64) -> u64 {
        record - record % PAGE_RECORDS
    }

    /// The same for the page after that, if there can be one.
    pub(crate) fn next_record(record: u64) -> Option<u64> {
        Self::first_record(record).checked_add(PAGE_RECORDS)
    }

    /// Takes what has been learnt of the same records. Returns whether it has changed.
    pub fn merge(&mut self, other: Self) -> bool {
        let before = self.clone();
        self.deletions.extend(other.deletions);
        other.edits.into_iter().for_each(|(key, edit)| self.edit(key, edit));
        other.responses.into_iter().for_each(|(key, response)| self.respond(key, response));
        self.wordless.resize(self.wordless.len().max(other.wordless.len()), 0);
        self.wordless.iter_mut().zip(other.wordless).for_each(|(own, other)| *own |= other);
        self.forgotten.extend(other.forgotten);
        other.deleted_in.into_iter().for_each(|(key, record)| self.date_deletion(key, record));
        other.edited_in.into_iter().for_each(|(by, edit)| self.date_edit(by, edit));
        self.drop_outdated();
        self.drop_excess();
        *self != before
    }

    /// When [`Self::expire`] next has something to do.
    pub fn expiry_ms(&self) -> Option<u64> {
        self.edits.values().filter_map(|it| Some(it.words.as_ref()?.1)).min()
    }

    /// Erases the words whose time is up.
    pub fn expire(&mut self, now_ms: u64) {
        self.edits.values_mut().for_each(|it| _ = it.words.take_if(|it| it.1 <= now_ms));
    }

    pub(super) fn deletions(&self) -> &BTreeSet<Deletion> {
        &self.deletions
    }

    /// Whether the deletions and edits of this author may be missing.
    pub(super) fn has_forgotten(&self, author: AccountId) -> bool {
        self.forgotten.contains(&author)
    }

    pub(super) fn last_edit(&self, record: u64, author: AccountId) -> Option<&Edit> {
        self.edits.get(&(record, author))
    }

    /// Each message that is not here and that somebody has tried to edit, who has, and in which record she last did.
    pub(super) fn edits(&self) -> impl Iterator<Item = (u64, AccountId, u64)> {
        self.edits.iter().map(|(key, it)| (key.0, key.1, it.record))
    }

    /// Those of one message.
    pub(super) fn edits_of(&self, record: u64) -> impl Iterator<Item = (AccountId, u64)> {
        let from = self.edits.range((record, AccountId::default())..);
        from.take_while(move |(key, _)| key.0 == record).map(|(key, it)| (key.1, it.record))
    }

    /// The responses to a record, each with its own record and its person.
    pub(super) fn responses(&self, record: u64) -> impl Iterator<Item = (u64, &String, &Bytes)> {
        let from = self.responses.range((record, String::new())..);
        from.take_while(move |(key, _)| key.0 == record).map(|(key, it)| (it.0, &key.1, &it.1))
    }

    /// Each message that somebody has tried to delete, who has, and in which record she last did.
    pub(super) fn deleted_in(&self) -> impl Iterator<Item = (u64, AccountId, u64)> {
        self.deleted_in.iter().map(|(&(of, by), &at)| (of, by, at))
    }

    /// The last record in which this deletion may have been made, if that is known.
    pub(super) fn date_of(&self, Deletion { record, by }: Deletion) -> Option<u64> {
        let from = self.deleted_in.range((record, AccountId::default())..);
        let tries = from.take_while(|(key, _)| key.0 == record);
        tries.filter(|(key, _)| by.is_none_or(|it| it == key.1)).map(|it| *it.1).max()
    }

    /// The same for edits, but with only the first message for each person. Her last may be of a later one.
    pub(super) fn edited_in(&self) -> impl Iterator<Item = (u64, AccountId, u64)> {
        self.edited_in.iter().map(|(&by, &(of, at))| (of, by, at))
    }

    fn date_deletion(&mut self, key: (u64, AccountId), record: u64) {
        let last = self.deleted_in.entry(key).or_default();
        *last = record.max(*last);
    }

    fn date_edit(&mut self, by: AccountId, (target, record): (u64, u64)) {
        let (first, last) = self.edited_in.entry(by).or_insert((target, record));
        (*first, *last) = (target.min(*first), record.max(*last));
    }

    fn edit(&mut self, key: (u64, AccountId), edit: Edit) {
        if self.edits.get(&key).is_none_or(|it| it.record < edit.record) {
            self.edits.insert(key, edit);
        }
    }

    fn respond(&mut self, key: (u64, String), response: (u64, Bytes)) {
        if self.responses.get(&key).is_none_or(|it| it.0 < response.0) {
            self.responses.insert(key, response);
        }
    }

    fn keep_no_words_for(&mut self, record: u64) {
        let (byte, mask) = bit_of(record);
        self.wordless.resize(self.wordless.len().max(byte + 1), 0);
        self.wordless[byte] |= mask;
    }

    fn drop_outdated(&mut self) {
        self.edits.retain(|&(record, author), edit| {
            let (byte, mask) = bit_of(record);
            edit.words.take_if(|_| self.wordless.get(byte).is_some_and(|it| it & mask != 0));
            Deletion::among(&self.deletions, record, author).is_none()
        });
    }

    fn drop_excess(&mut self) {
        let words = self.edits.iter().filter_map(|(key, it)| Some((key.1, it.words.as_ref()?)));
        let wordy = heaviest(words.map(|(author, it)| (author, it.0.len())), WORDS_BYTES);
        let edits = self.edits.iter_mut().filter(|(key, _)| wordy.contains(&key.1));
        edits.for_each(|(_, edit)| edit.words = None);

        let restless = heaviest(self.deleted_in.keys().map(|it| (it.1, 1)), CHANGES);
        self.deleted_in.retain(|key, _| !restless.contains(&key.1));

        let responsive = heaviest(self.responses.keys().map(|it| (it.1.clone(), 1)), RESPONSES);
        self.responses.retain(|key, _| !responsive.contains(&key.1));

        let authors =
            self.deletions.iter().filter_map(|it| it.by).chain(self.edits.keys().map(|it| it.1));
        let authors = authors.filter(|it| !self.forgotten.contains(it));
        let busy = heaviest(authors.map(|it| (it, 1)), CHANGES);
        self.forgotten.extend(busy);
        self.deletions.retain(|it| it.by.is_none_or(|by| !self.forgotten.contains(&by)));
        self.edits.retain(|key, _| !self.forgotten.contains(&key.1));
    }
}

impl Deletion {
    /// One that counts for this author's message in a record.
    pub(super) fn among(all: &BTreeSet<Self>, record: u64, author: AccountId) -> Option<Self> {
        [Some(author), None].map(|by| Self { record, by }).into_iter().find(|it| all.contains(it))
    }
}

/// Which byte of a page's bitmap stands for a record, and which bit of that.
fn bit_of(record: u64) -> (usize, u8) {
    ((record % PAGE_RECORDS / 8) as usize, 1 << (record % 8))
}

/// The fewest owners without whom the total weight is within a limit.
fn heaviest<T: Ord>(weights: impl Iterator<Item = (T, usize)>, limit: usize) -> BTreeSet<T> {
    let mut sums = BTreeMap::<T, usize>::new();
    weights.for_each(|(owner, weight)| *sums.entry(owner).or_default() += weight);
    let mut owners = Vec::from_iter(sums);
    owners.sort_by_key(|it| it.1);
    let mut total = 0;
    let over = owners.into_iter().filter(|it| {
        total += it.1;
        total > limit
    });
    over.map(|it| it.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_page_forgets_those_who_filled_it_and_nobody_else() {
        let account = |name: &str| AccountId::from_seed(name, &[]);
        let (group, honest, mut ledger) = (GroupId::default(), account("ada"), Ledger::default());
        let words = |length| Some((Bytes::from(vec![0; length]), 1));
        ledger.delete(group, Deletion { record: 1, by: Some(honest) });
        ledger.delete(group, Deletion { record: 2, by: None });
        ledger.edit(group, (3, honest), Edit { record: 9, words: words(100) });
        ledger.edit(group, (4, account("eve")), Edit { record: 9, words: words(WORDS_BYTES) });
        for (flooder, record) in (0..8).flat_map(|it| (0..PAGE_RECORDS).map(move |at| (it, at))) {
            ledger.delete(group, Deletion { record, by: Some(account(&format!("x{flooder}"))) });
        }
        let mut page = Page::default();
        assert!(page.merge(ledger.pop().unwrap().1));
        assert!(page.deletions.len() <= CHANGES && !page.has_forgotten(honest));
        assert_eq!(page.forgotten.len(), 5);
        assert!([1, 2].iter().all(|it| Deletion::among(&page.deletions, *it, honest).is_some()));
        assert!(page.last_edit(3, honest).unwrap().words.is_some());
        assert!(page.last_edit(4, account("eve")).unwrap().words.is_none());
    }
}
