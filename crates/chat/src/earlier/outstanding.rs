//! Making a group's history into parcels, for a sibling or a backup.
//!
//! The group's state plays no part. Deletions go first, so that words which the taker has from
//! elsewhere go soon, and then messages from the newest back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_device::internal::encode;
use hawser_protocol::{AccountId, GroupId};
use serde::{Deserialize, Serialize};

use super::ledger::{Deletion, Page};
use super::parcel::{Content, Earlier, Parcel};
use super::store::{Store, pages};
use crate::conversation::{Item, amended_record};
use crate::timeline::{Kind, Message, Position};

/// A parcel ends with the message that takes it past this.
const PARCEL_BYTES: usize = 512 << 10;
/// Or after so many of a store's pages, all of which a browser must hold at once.
const PARCEL_PAGES: usize = 8;
/// Or with the page of the ledger that takes it past so many deletions, or after so many single
/// records. Its taker looks each up.
const PARCEL_RECORDS: usize = 256;

/// What has yet to be put in parcels, of one group's history.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Outstanding {
    /// The ledger's deletions from this record on.
    ledger_from: Option<u64>,
    /// All that is known of these records.
    records: BTreeSet<u64>,
    /// The messages at these positions. The ranges are in order, and none touches the next.
    positions: Vec<Range<Position>>,
}

/// How a parcel is to be made.
pub(crate) struct Packing {
    pub(crate) group: GroupId,
    /// Without them, a parcel only says what has been deleted.
    pub(crate) has_messages: bool,
    /// The records whose deletion is queued. Their words must not spread, and the log may yet refuse
    /// the deletion, so they stay outstanding until it has decided.
    pub(crate) undecided: BTreeSet<u64>,
}

impl Outstanding {
    /// All of the ledger, and the messages before a position.
    pub(crate) fn before(position: Position) -> Self {
        let mut all = Self { ledger_from: Some(0), ..Self::default() };
        all.add_positions(0..position);
        all
    }

    pub(crate) fn add_records(&mut self, records: impl IntoIterator<Item = u64>) {
        self.records.extend(records);
    }

    pub(crate) fn add_positions(&mut self, mut range: Range<Position>) {
        if range.is_empty() {
            return;
        }
        let touches = |it: &mut Range<_>| it.start <= range.end && range.start <= it.end;
        for it in Vec::from_iter(self.positions.extract_if(.., touches)) {
            range = it.start.min(range.start)..it.end.max(range.end);
        }
        self.positions.insert(self.positions.partition_point(|it| it.end < range.start), range);
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.ledger_from = self.ledger_from.into_iter().chain(other.ledger_from).min();
        self.records.extend(other.records);
        other.positions.into_iter().for_each(|it| self.add_positions(it));
    }

    /// What a parcel has taken of this, if `rest` was outstanding after [that](Self::next).
    pub(crate) fn without(&self, rest: &Self) -> Self {
        let ledger_from = self.ledger_from.filter(|_| rest.ledger_from != self.ledger_from);
        // A parcel takes from the end of the last range.
        let taken = self
            .positions
            .last()
            .map(|last| rest.positions.last().map_or(0, |it| it.end).max(last.start)..last.end);
        let positions = taken.into_iter().filter(|it| !it.is_empty()).collect();
        Self { ledger_from, records: &self.records - &rest.records, positions }
    }

    pub(crate) fn is_empty(&self) -> bool {
        !self.has_more_than(&BTreeSet::new())
    }

    /// Whether anything but these records is outstanding.
    pub(crate) fn has_more_than(&self, undecided: &BTreeSet<u64>) -> bool {
        self.ledger_from.is_some()
            || !self.positions.is_empty()
            || !self.records.is_subset(undecided)
    }

    /// The next parcel, which may be empty, and what is outstanding after it.
    pub(crate) fn next<S: Store>(
        &self,
        store: &mut S,
        packing: &Packing,
    ) -> Result<(Parcel, Self), S::Error> {
        let parcel = Parcel::new(packing.group);
        let mut packer = Packer { packing, parcel, bytes: 0, rest: self.clone() };
        packer.pack_ledger(store)?;
        if packer.rest.ledger_from.is_none() {
            match self.records.is_subset(&packing.undecided) {
                true => packer.pack_positions(store)?,
                false => packer.pack_records(store)?,
            }
        }
        add_details(store, &mut packer.parcel)?;
        Ok((packer.parcel, packer.rest))
    }
}

/// Adds what the store knows of the messages' changes, and their items do not say.
fn add_details<S: Store>(store: &mut S, parcel: &mut Parcel) -> Result<(), S::Error> {
    let deleted =
        Vec::from_iter(parcel.messages.iter().filter_map(|it| Some(it.deletion()?.record)));
    let pages = pages(store, parcel.group, &deleted)?;
    let mut amended = BTreeMap::new();
    for message in &mut parcel.messages {
        let date = |it: Deletion| pages[&Page::first_record(it.record)].date_of(it);
        message.details.deleted_in = message.deletion().and_then(date);
        if matches!(&message.content, Content::Text(it) if it.edited_in > 0 || !it.reactions.is_empty())
        {
            amended.insert(message.record, &mut message.details.amendments);
        }
    }
    for entry in store.amendments(parcel.group, &Vec::from_iter(amended.keys().copied()))? {
        if let Kind::Message(Message { sender, record: Some(record), .. }) = &entry.kind
            && sender.account != AccountId::default()
            && let Some(known) = amended_record(&entry).and_then(|it| amended.get_mut(&it))
        {
            known.insert(*record, (sender.account, sender.device, entry.time_ms));
        }
    }
    Ok(())
}

struct Packer<'a> {
    packing: &'a Packing,
    parcel: Parcel,
    bytes: usize,
    rest: Outstanding,
}

impl Packer<'_> {
    fn pack_ledger<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        while let Some(from) = self.rest.ledger_from
            && self.parcel.deletions.len() < PARCEL_RECORDS
        {
            let found = store.ledger(self.parcel.group, from..=u64::MAX)?;
            self.parcel.deletions.extend(found.iter().flat_map(|it| it.1.deletions()));
            self.rest.ledger_from = found.and_then(|it| Page::next_record(it.0));
        }
        Ok(())
    }

    fn pack_records<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        let due = self.rest.records.difference(&self.packing.undecided).take(PARCEL_RECORDS);
        let (group, records) = (self.parcel.group, Vec::from_iter(due.copied()));
        let pages = pages(store, group, &records)?;
        for (item, record) in store.messages(group, &records)?.into_iter().zip(records) {
            self.rest.records.remove(&record);
            let deletions = pages[&Page::first_record(record)].deletions().iter();
            self.parcel.deletions.extend(deletions.filter(|it| it.record == record));
            if item.is_some_and(|it| self.pack(&it)) {
                break;
            }
        }
        Ok(())
    }

    fn pack_positions<S: Store>(&mut self, store: &mut S) -> Result<(), S::Error> {
        let Some(Range { start, mut end }) = self.rest.positions.pop() else { return Ok(()) };
        for _ in 0..PARCEL_PAGES {
            let Some((first, items)) = store.page(self.parcel.group, end)? else { return Ok(()) };
            let mut wanted = items.iter().rev().take_while(|it| it.position >= start);
            let last = wanted.find(|it| self.pack(it));
            end = last.map_or(first, |it| it.position);
            if last.is_some() || end <= start {
                break;
            }
        }
        self.rest.add_positions(start..end);
        Ok(())
    }

    /// Returns whether the parcel is full.
    fn pack(&mut self, item: &Item) -> bool {
        let Some(message) = Earlier::of(item) else { return false };
        match (self.packing.has_messages, message.deletion()) {
            (false, deletion) => self.parcel.deletions.extend(deletion),
            (true, None) if self.packing.undecided.contains(&message.record) => {
                self.rest.records.insert(message.record);
            }
            (true, _) => {
                self.bytes += encode(&message).len();
                let has_file = item.said().is_some_and(|it| it.file.is_some());
                self.parcel.files.extend(has_file.then_some((item.position, message.record)));
                self.parcel.messages.push(message);
            }
        }
        self.bytes >= PARCEL_BYTES
    }
}
