//! The entries by which a store takes what a parcel says.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use hawser_device::Peer;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Text};

use super::ledger::{Deletion, Page};
use super::parcel::{Content, Earlier, Written};
use super::store::{GROUP_POSITIONS, Insertion};
use crate::conversation::{Item, MessageView};
use crate::timeline::{EARLIER, Entry, Kind, LATEST_MS, Message, Position};

pub(super) struct Plan {
    pub(super) group: GroupId,
    /// The position of record 0.
    pub(super) base: Position,
    /// The records from the first that the device has read itself, up to the next that it will.
    pub(super) passed: Range<u64>,
    pub(super) insertion: Insertion,
}

/// A message, whose time and epoch stand in for those of its amendments.
#[derive(Clone, Copy)]
struct Origin<'a> {
    record: u64,
    epoch: Option<u64>,
    time_ms: u64,
    sender: &'a Peer,
    /// Whether the device has read it itself, or the amendment that is to be replaced.
    is_own: bool,
}

impl Plan {
    /// Plans a message that the device lacks. Returns whether it still has words, or `None` if its last
    /// words are not known.
    pub(super) fn add(
        &mut self,
        message: &Earlier,
        deletion: Option<Deletion>,
        known: &Page,
    ) -> Option<bool> {
        let &Earlier { record, epoch, time_ms, ref sender, ref content } = message;
        let at = Origin { record, epoch: Some(epoch), time_ms, sender, is_own: false };
        let (Content::Text(written), None) = (content, deletion) else {
            self.push(at, record, Kind::Message, deletion_payload(deletion?));
            return Some(false);
        };
        (!known.has_forgotten(sender.account)).then_some(())?;
        let edit = known.last_edit(record, sender.account);
        let edit = match edit.filter(|it| it.record > written.edited_in) {
            Some(edit) => Some((edit.record, edit.words.as_ref()?.0.clone())),
            None => None,
        };
        let Written { body, reply_to, file, .. } = (**written).clone();
        let text = Text { body, reply_to: reply_to.unwrap_or(0), lifetime_s: 0, file };
        self.push(at, record, Kind::Message, worded(text.into(), written));
        let mut reacted_in = BTreeMap::new();
        for (record, person, payload) in known.responses(record) {
            // The device has read this itself, so it has had its entry.
            let by = Origin { sender: &named(person), ..at };
            self.push(by, record, Kind::Reapplied, payload.clone());
            reacted_in.insert(person, record);
        }
        self.amend(at, written, (0, reacted_in), u64::MAX);
        if let Some((record, payload)) = edit {
            self.push(at, record, Kind::Message, payload);
        }
        Some(true)
    }

    /// Plans what an offer adds to a message that the device has, in records before `end`. Returns
    /// whether that is anything.
    pub(super) fn update(&mut self, item: &Item, written: &Written, end: u64) -> bool {
        let Some((at, said)) = Origin::of(item) else { return false };
        self.amend(at, written, (said.edited_in(), said.reacted_in().collect()), end)
    }

    /// Plans the deletion of a message that the device has.
    pub(super) fn erase(&mut self, item: &Item, deletion: Deletion) {
        let Some((at, _)) = Origin::of(item) else { return };
        let entry = self.entry(at, None, Kind::Message, deletion_payload(deletion));
        self.insertion.deletions.push(entry);
    }

    /// Plans each amendment that is later than the last of its sort, and is in a record before `end`.
    fn amend(
        &mut self,
        at: Origin,
        written: &Written,
        (edited_in, reacted_in): (u64, BTreeMap<&String, u64>),
        end: u64,
    ) -> bool {
        let is_new = |record, last: u64| last.max(at.record) < record && record < end;
        // An amendment is listed after the one that it replaces, which may be among the device's own.
        let passed = self.passed.clone();
        let replacing = |last, record| {
            let is_own =
                at.is_own || (last > 0 && passed.contains(&last) && passed.contains(&record));
            Origin { is_own, ..at }
        };
        let mut has_any = false;
        if is_new(written.edited_in, edited_in) {
            let edit = worded(Payload::edit(at.record, &written.body), written);
            let at = replacing(edited_in, written.edited_in);
            has_any |= self.push(at, written.edited_in, Kind::Message, edit);
        }
        for (record, person, emoji) in &written.reactions {
            let reaction = Payload::reaction(at.record, emoji);
            let last = reacted_in.get(person).copied().unwrap_or(0);
            if is_new(*record, last) && reaction.traits().fits {
                let by = Origin { sender: &named(person), ..replacing(last, *record) };
                has_any |= self.push(by, *record, Kind::Message, reaction.to_bytes());
            }
        }
        has_any
    }

    /// Returns whether the record is one that can be.
    fn push(&mut self, at: Origin, record: u64, kind: fn(Message) -> Kind, payload: Bytes) -> bool {
        let (is_sound, entry) = (
            (at.record..GROUP_POSITIONS).contains(&record),
            self.entry(at, Some(record), kind, payload),
        );
        match at.is_own {
            _ if !is_sound => {}
            true => self.insertion.appended.push(entry),
            false => _ = self.insertion.earlier.entry(self.base + record).or_insert(entry),
        }
        is_sound
    }

    fn entry(
        &self,
        at: Origin,
        record: Option<u64>,
        kind: fn(Message) -> Kind,
        payload: Bytes,
    ) -> Entry {
        let message = Message { sender: at.sender.clone(), record, epoch: at.epoch, payload };
        let time_ms = at.time_ms.min(LATEST_MS);
        Entry { group: self.group, time_ms, ends: None, kind: kind(message) }
    }
}

impl<'a> Origin<'a> {
    fn of(item: &'a Item) -> Option<(Self, &'a MessageView)> {
        let (said, time_ms) = (item.said()?, item.time_ms);
        let (record, epoch, sender) = (said.record?, said.epoch, &said.sender);
        Some((Self { record, epoch, time_ms, sender, is_own: is_own(item) }, said))
    }
}

/// Whether the device has read a message itself.
pub(super) fn is_own(item: &Item) -> bool {
    !EARLIER.contains(&item.position)
}

fn worded(payload: Payload, written: &Written) -> Bytes {
    Payload { not_mentioned: written.not_mentioned.clone(), ..payload }.to_bytes()
}

fn deletion_payload(Deletion { record, by }: Deletion) -> Bytes {
    by.map_or(Payload::admin_deletion(record), |_| Payload::deletion(record)).to_bytes()
}

/// A conversation keeps only the handle of someone who has reacted.
fn named(person: &str) -> Peer {
    Peer { device: <_>::default(), account: <_>::default(), person: person.into() }
}
