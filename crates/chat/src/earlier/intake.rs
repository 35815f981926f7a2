//! Deciding what a device takes of a parcel.
//!
//! It takes only messages of epochs before its first seat, which it can never read itself. A deletion
//! wins whichever comes first, and otherwise the later in the log does.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_device::{Device, Peer};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Text};
use serde::{Deserialize, Serialize};

use super::overtaken::Overtaken;
use super::parcel::{Content, Deletion, Earlier, Parcel, Written};
use super::{FLOOR, Store, is_open};
use crate::conversation::{Item, MessageView};
use crate::timeline::{Entry, Kind, LATEST_MS, Message, Position};

/// Each group has so many positions, one for each record.
const GROUP_POSITIONS: u64 = 1 << 32;
/// A message that was on its way when the device was seated is logged after some that the device can
/// read. It is taken if it is within so many records of the first of those.
const STRAGGLER_RECORDS: u64 = 1024;

/// What became of some earlier messages. Those that the device had already are in neither count.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Imported {
    /// How many are new to it.
    pub added: usize,
    /// How many it cannot take. It is not in their group, has erased that group's messages or has no room,
    /// or they were edited and the new words are gone.
    pub left_out: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Intake {
    pub(crate) has_room: bool,
    groups: BTreeMap<GroupId, Beginning>,
}

/// Where a device's own reading of a group began.
#[derive(Serialize, Deserialize)]
struct Beginning {
    /// The position of record 0.
    base: Position,
    /// The first epoch that it entered, or 0 once it is to take nothing more.
    epoch: u64,
    /// The lowest record of a message that it has read.
    first_read: u64,
    overtaken: Overtaken,
}

impl Intake {
    /// Takes each of the device's own entries. Returns whether it has changed.
    pub(crate) fn note(&mut self, entry: &Entry, now_ms: u64) -> bool {
        match (&entry.kind, self.groups.get_mut(&entry.group)) {
            (&Kind::Epoch { epoch, .. }, None) if self.has_room => {
                let base = (self.groups.len() as u64 + 1) * GROUP_POSITIONS;
                let (epoch, overtaken) = (if base < FLOOR { epoch } else { 0 }, <_>::default());
                let beginning = Beginning { base, epoch, first_read: u64::MAX, overtaken };
                self.groups.insert(entry.group, beginning).is_none()
            }
            (Kind::Message(message), Some(it)) if it.epoch > 0 => it.note(message, now_ms),
            (Kind::Declined { .. }, _) => self.close(entry.group),
            _ => false,
        }
    }

    /// The user has erased a group's messages, and none is to come back.
    pub(crate) fn close(&mut self, group: GroupId) -> bool {
        self.groups.get_mut(&group).map(|it| it.epoch = 0).is_some()
    }

    /// Returns whether it has erased anything.
    pub(crate) fn expire(&mut self, now_ms: u64) -> bool {
        self.groups.values_mut().fold(false, |any, it| it.overtaken.expire(now_ms) | any)
    }

    /// Whether a group's parcels can be taken now.
    pub(crate) fn is_ready(&self, device: &Device, group: GroupId) -> bool {
        self.groups.contains_key(&group)
            && device.group(group).is_some_and(|it| is_open(device, it))
    }

    /// The deletions that it has read of messages that it may never have had.
    pub(crate) fn deletions(&self, group: GroupId) -> Vec<Deletion> {
        self.groups
            .get(&group)
            .into_iter()
            .flat_map(|it| &it.overtaken.deletions)
            .copied()
            .collect()
    }

    /// Doing this again has no further effect. It changes only if the parcel has `deletions`.
    pub(crate) fn import<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        parcel: &Parcel,
    ) -> Result<Imported, S::Error> {
        let (group, is_ready) = (parcel.group, self.is_ready(device, parcel.group));
        let Some(beginning) = self.groups.get_mut(&group).filter(|_| is_ready) else {
            let left_out = parcel.messages.iter().filter(|it| !it.is_deleted()).count();
            return Ok(Imported { added: 0, left_out });
        };
        beginning.import(store, parcel)
    }
}

impl Beginning {
    fn note(&mut self, message: &Message, now_ms: u64) -> bool {
        // The device's own has no record if that expired unread, and is then later than any earlier one.
        let record = message.record.unwrap_or(GROUP_POSITIONS - 1);
        let is_first = record < self.first_read;
        self.first_read = self.first_read.min(record);
        let Some(payload) = Payload::parse(&message.payload) else { return is_first };
        let traits = payload.traits();
        let is_kept = traits.target.is_some_and(|it| {
            it.record < if traits.erases(it.record) { self.end() } else { self.first_read }
        });
        if is_kept {
            self.overtaken.note(&message.sender, record, &payload, now_ms);
            self.epoch = if self.overtaken.is_overfull() { 0 } else { self.epoch };
        }
        is_first || is_kept
    }

    /// No message is taken from this record on.
    fn end(&self) -> u64 {
        self.first_read.saturating_add(STRAGGLER_RECORDS).min(GROUP_POSITIONS)
    }

    fn import<S: Store>(&mut self, store: &mut S, parcel: &Parcel) -> Result<Imported, S::Error> {
        let group = parcel.group;
        let offered = BTreeMap::from_iter(parcel.messages.iter().map(|it| (it.record, it)));
        let mut records = Vec::from_iter(offered.keys().copied());
        records.extend(parcel.deletions.iter().map(|it| it.record));
        records.sort_unstable();
        records.dedup();
        let (had, trimmed) = (store.messages(group, &records)?, store.trimmed_to(group)?);
        parcel.deletions.iter().for_each(|it| _ = self.overtaken.delete(*it));
        let mut plan = Plan { group, base: self.base, entries: BTreeMap::new(), erasures: vec![] };
        let mut imported = Imported::default();
        for (record, item) in records.into_iter().zip(had) {
            match (item.as_ref().and_then(|it| Some((it, it.said()?))), offered.get(&record)) {
                (Some((item, _)), _) if item.position > FLOOR => {}
                (Some((item, said)), offer) => self.update(item, said, offer.copied(), &mut plan),
                // The device reads those itself, and may since have let them disappear.
                (None, Some(it)) if self.epoch > 0 && it.epoch >= self.epoch => {}
                (None, Some(it)) => {
                    let fits =
                        self.epoch > 0 && record < self.end() && self.base + record > trimmed;
                    match fits.then(|| self.add(it, &mut plan)).flatten() {
                        Some(has_words) => imported.added += usize::from(has_words),
                        None => imported.left_out += usize::from(!it.is_deleted()),
                    }
                }
                (None, None) => {}
            }
        }
        store.insert(group, plan.entries.into_iter().chain(plan.erasures).collect())?;
        Ok(imported)
    }

    /// Plans a message that the device lacks. Returns whether it still has words, or `None` if its last
    /// words are not known.
    fn add(&self, message: &Earlier, plan: &mut Plan) -> Option<bool> {
        let &Earlier { record, epoch, time_ms, ref sender, ref content } = message;
        let at = Origin { record, epoch: Some(epoch), time_ms, sender };
        let written = match (content, self.overtaken.deletion(record, sender.account)) {
            (Content::Text(written), None) => written,
            (content, deletion) => {
                let by_admin = match content {
                    Content::Deleted { by_admin } => *by_admin,
                    Content::Text(_) => deletion.is_some_and(|it| it.by.is_none()),
                };
                plan.push(at, record, deletion_of(record, by_admin));
                return Some(false);
            }
        };
        let edit = self.overtaken.edit(record, sender.account);
        let edit = match edit.filter(|it| it.record > written.edited_in) {
            Some(edit) => Some((edit.record, edit.words.as_ref()?.0.clone())),
            None => None,
        };
        let Written { body, reply_to, file, .. } = (**written).clone();
        let text = Text { body, reply_to: reply_to.unwrap_or(0), lifetime_s: 0, file };
        plan.push(at, record, worded(text.into(), written));
        plan.amend(at, written, 0, |_| true);
        edit.into_iter().for_each(|(record, payload)| plan.push(at, record, payload));
        for (record, person, payload) in self.overtaken.responses(record) {
            plan.push(Origin { sender: &named(person), ..at }, record, payload.clone());
        }
        Some(true)
    }

    /// Plans what an offer adds to an earlier message that the device has.
    fn update(&self, item: &Item, said: &MessageView, offer: Option<&Earlier>, plan: &mut Plan) {
        let (Some(record), Some(_), sender) = (said.record, said.text(), &said.sender) else {
            return;
        };
        let at = Origin { record, epoch: said.epoch, time_ms: item.time_ms, sender };
        let offer = offer.filter(|it| it.sender.account == sender.account).map(|it| &it.content);
        match (offer, self.overtaken.deletion(record, sender.account)) {
            (Some(&Content::Deleted { by_admin }), _) => plan.erase(at, by_admin),
            (_, Some(deletion)) => plan.erase(at, deletion.by.is_none()),
            (Some(Content::Text(written)), None) => {
                // A store keeps a message's reactions in the order of their positions.
                let last = said.reacted_in().map(|(_, record)| record).max().unwrap_or(0);
                let is_new = |record| last < record && record < self.first_read;
                plan.amend(at, written, said.edited_in(), is_new);
            }
            (None, None) => {}
        }
    }
}

/// The entries for a store.
struct Plan {
    group: GroupId,
    base: Position,
    entries: BTreeMap<Position, Entry>,
    erasures: Vec<(Position, Entry)>,
}

/// A message, whose time and epoch stand in for those of its amendments.
#[derive(Clone, Copy)]
struct Origin<'a> {
    record: u64,
    epoch: Option<u64>,
    time_ms: u64,
    sender: &'a Peer,
}

impl Plan {
    fn entry(&self, at: Origin, record: Option<u64>, payload: Bytes) -> Entry {
        let message = Message { sender: at.sender.clone(), record, epoch: at.epoch, payload };
        let time_ms = at.time_ms.min(LATEST_MS);
        Entry { group: self.group, time_ms, ends: None, kind: Kind::Message(message) }
    }

    fn push(&mut self, at: Origin, record: u64, payload: Bytes) {
        if (at.record..GROUP_POSITIONS).contains(&record) {
            let entry = self.entry(at, Some(record), payload);
            self.entries.entry(self.base + record).or_insert(entry);
        }
    }

    /// Plans a message's edit if that is later than `edited_in`, and some of its reactions.
    fn amend(
        &mut self,
        at: Origin,
        written: &Written,
        edited_in: u64,
        is_wanted: impl Fn(u64) -> bool,
    ) {
        if written.edited_in > edited_in.max(at.record) {
            let edit = worded(Payload::edit(at.record, &written.body), written);
            self.push(at, written.edited_in, edit);
        }
        for (record, person, emoji) in &written.reactions {
            if *record > at.record && is_wanted(*record) {
                let reaction = Payload::reaction(at.record, emoji).to_bytes();
                self.push(Origin { sender: &named(person), ..at }, *record, reaction);
            }
        }
    }

    fn erase(&mut self, at: Origin, by_admin: bool) {
        let entry = self.entry(at, None, deletion_of(at.record, by_admin));
        self.erasures.push((self.base + at.record, entry));
    }
}

fn worded(payload: Payload, written: &Written) -> Bytes {
    Payload { not_mentioned: written.not_mentioned.clone(), ..payload }.to_bytes()
}

fn deletion_of(record: u64, by_admin: bool) -> Bytes {
    if by_admin { Payload::admin_deletion(record) } else { Payload::deletion(record) }.to_bytes()
}

/// A conversation keeps only the handle of someone who has reacted.
fn named(person: &str) -> Peer {
    Peer { device: <_>::default(), account: <_>::default(), person: person.into() }
}
