//! The entries by which a store takes what a parcel says.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use hawser_device::Peer;
use hawser_protocol::wire::{Payload, Text};
use hawser_protocol::{AccountId, GroupId};

use super::ledger::{Deletion, Page};
use super::parcel::{Content, Details, Earlier, Written};
use super::store::{GROUP_POSITIONS, Insertion};
use crate::conversation::{Item, MessageView, Words};
use crate::timeline::{EARLIER, Entry, Kind, LATEST_MS, Message, Position};

pub(super) struct Plan {
    pub(super) group: GroupId,
    /// The position of record 0.
    pub(super) base: Position,
    /// The records from the first that the device has read itself, up to the next that it will.
    pub(super) passed: Range<u64>,
    pub(super) insertion: Insertion,
}

/// A message, whose epoch stands in for its amendments'. So does its time, where theirs is not known.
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
        let &Earlier { record, epoch, time_ms, ref sender, ref content, ref details } = message;
        let at = Origin { record, epoch: Some(epoch), time_ms, sender, is_own: false };
        let (Content::Text(written), None) = (content, deletion) else {
            let payload = self.deletion(deletion?, Some(message));
            self.push(at, record, Kind::Message, payload);
            return Some(false);
        };
        (!known.has_forgotten(sender.account)).then_some(())?;
        let edit = known.last_edit(record, sender.account);
        let edit = match edit.filter(|it| it.record > spent(written.edited_in, details.is_outdated))
        {
            Some(edit) => Some((edit.record, edit.words.as_ref()?.0.clone())),
            None => None,
        };
        if details.is_outdated {
            let entry = self.outdated(at, written, written.edited_in);
            self.insertion.earlier.insert(self.base + record, entry);
        } else {
            self.push(at, record, Kind::Message, text(written));
        }
        let has_words = !details.is_outdated || edit.is_some();
        let mut reacted_in = BTreeMap::new();
        for (record, person, payload) in known.responses(record) {
            // The device has read this itself, so it has had its entry.
            let by = Origin { sender: &named(person), ..at };
            self.push(by, record, Kind::Reapplied, payload.clone());
            reacted_in.insert(person, record);
        }
        self.amend(at, (written, details), (0, reacted_in), u64::MAX);
        if let Some((record, payload)) = edit {
            self.insertion.ledger.date_edit(self.group, (at.record, sender.account), record);
            self.push(at, record, Kind::Message, payload);
        }
        Some(has_words)
    }

    /// Plans what an offer adds to a message that the device has, in records before `end`. Returns
    /// whether that is anything.
    pub(super) fn update(&mut self, item: &Item, offer: &Earlier, end: u64) -> bool {
        let (Some((at, said)), Content::Text(written)) = (Origin::of(item), &offer.content) else {
            return false;
        };
        let last =
            (spent(said.edited_in(), said.words == Words::Outdated), said.reacted_in().collect());
        let is_amended = self.amend(at, (written, &offer.details), last, end);
        let is_outdated = offer.details.is_outdated && self.outdate(item, written.edited_in);
        if is_amended && !(is_outdated || at.is_own) {
            self.announce(at);
        }
        is_amended || is_outdated
    }

    /// Plans that an earlier message loses its words, unless they are from this record or a later one.
    /// Returns whether it does.
    pub(super) fn outdate(&mut self, item: &Item, edited_in: u64) -> bool {
        let (Some((at, said)), Some(Content::Text(written))) =
            (Origin::of(item), Earlier::of(item).map(|it| it.content))
        else {
            return false;
        };
        let is_news = !at.is_own && edited_in > said.edited_in().max(at.record);
        if is_news {
            let entry = self.outdated(at, &written, edited_in);
            self.insertion.outdated.insert(item.position, entry);
            self.announce(at);
        }
        is_news
    }

    /// Plans the deletion of a message that the device has.
    pub(super) fn erase(&mut self, item: &Item, deletion: Deletion, offer: Option<&Earlier>) {
        let Some((at, _)) = Origin::of(item) else { return };
        let payload = self.deletion(deletion, offer);
        let entry = entry(self.group, at, None, Kind::Message, payload);
        self.insertion.deletions.push(entry);
        self.announce(at);
    }

    /// Tells the readers that are past a message of a change which has no position after theirs.
    fn announce(&mut self, Origin { record, time_ms, .. }: Origin) {
        let kind = Kind::Corrected { record };
        self.insertion.appended.push(Entry { group: self.group, time_ms, ends: None, kind });
    }

    /// Dates a deletion, and returns its payload. If no offer says when it was, it was before the cursor.
    fn deletion(&mut self, deletion: Deletion, offer: Option<&Earlier>) -> Bytes {
        let details = offer.filter(|it| it.deletion() == Some(deletion)).map(|it| &it.details);
        let deleted_in = details.and_then(|it| it.deleted_in).unwrap_or(self.passed.end);
        self.insertion.ledger.date_deletion(self.group, deletion, deleted_in);
        let Deletion { record, by } = deletion;
        let payload = by.map_or(Payload::admin_deletion(record), |_| Payload::deletion(record));
        let proof = details.map(|it| it.proof.clone()).unwrap_or_default();
        Payload { proof, ..payload }.to_bytes()
    }

    /// The same for an edit whose words are not known, and its message's entry.
    fn outdated(&mut self, at: Origin, written: &Written, edited_in: u64) -> Entry {
        self.insertion.ledger.date_edit(self.group, (at.record, at.sender.account), edited_in);
        let wordless =
            Written { body: String::new(), not_mentioned: Vec::new(), ..written.clone() };
        let kind = |message| Kind::Outdated { message, edited_in };
        entry(self.group, at, Some(at.record), kind, text(&wordless))
    }

    /// Plans each amendment that is later than the last of its sort, and is in a record before `end`.
    fn amend(
        &mut self,
        at: Origin,
        (written, details): (&Written, &Details),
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
        let mut push = |plan: &mut Self, at: Origin, record, payload: Payload| {
            let mut sender = at.sender.clone();
            let known = details.amendments.get(&record).copied();
            // An edit counts only from its message's author.
            let known = known.filter(|it| [AccountId::default(), it.0].contains(&sender.account));
            let time_ms;
            (sender.account, sender.device, time_ms) =
                known.unwrap_or((sender.account, sender.device, at.time_ms));
            let at = Origin { sender: &sender, time_ms, ..at };
            has_any |= plan.push(at, record, Kind::Message, payload.to_bytes());
        };
        if is_new(written.edited_in, edited_in) && !details.is_outdated {
            let (not_mentioned, proof) = (written.not_mentioned.clone(), details.proof.clone());
            let edit = Payload { not_mentioned, proof, ..Payload::edit(at.record, &written.body) };
            let key = (at.record, at.sender.account);
            self.insertion.ledger.date_edit(self.group, key, written.edited_in);
            push(self, replacing(edited_in, written.edited_in), written.edited_in, edit);
        }
        for (record, person, emoji) in &written.reactions {
            let reaction = Payload::reaction(at.record, emoji);
            let last = reacted_in.get(person).copied().unwrap_or(0);
            if is_new(*record, last) && reaction.traits().fits {
                let by = Origin { sender: &named(person), ..replacing(last, *record) };
                push(self, by, *record, reaction);
            }
        }
        has_any
    }

    /// Returns whether the record is one that can be.
    fn push(&mut self, at: Origin, record: u64, kind: fn(Message) -> Kind, payload: Bytes) -> bool {
        let (is_sound, entry) = (
            (at.record..GROUP_POSITIONS).contains(&record),
            entry(self.group, at, Some(record), kind, payload),
        );
        match at.is_own {
            _ if !is_sound => {}
            true => self.insertion.appended.push(entry),
            false => _ = self.insertion.earlier.entry(self.base + record).or_insert(entry),
        }
        is_sound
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

/// For a store of entries: what takes the place of an [outdated](Kind::Outdated) one, once its message
/// has words again.
pub fn restated(group: GroupId, item: &Item) -> Option<Entry> {
    let ((at, said), Content::Text(written)) = (Origin::of(item)?, Earlier::of(item)?.content)
    else {
        return None;
    };
    said.text().map(|_| entry(group, at, Some(at.record), Kind::Message, text(&written)))
}

fn entry(
    group: GroupId,
    at: Origin,
    record: Option<u64>,
    kind: impl FnOnce(Message) -> Kind,
    payload: Bytes,
) -> Entry {
    let message = Message { sender: at.sender.clone(), record, epoch: at.epoch, payload };
    Entry { group, time_ms: at.time_ms.min(LATEST_MS), ends: None, kind: kind(message) }
}

fn text(written: &Written) -> Bytes {
    let Written { body, not_mentioned, reply_to, file, .. } = written.clone();
    let text = Text { body, reply_to: reply_to.unwrap_or(0), lifetime_s: 0, file };
    Payload { not_mentioned, ..text.into() }.to_bytes()
}

/// The last record whose edit would bring a message nothing.
fn spent(edited_in: u64, is_outdated: bool) -> u64 {
    edited_in.saturating_sub(is_outdated.into())
}

/// A conversation keeps only the handle of someone who has reacted.
fn named(person: &str) -> Peer {
    Peer { device: <_>::default(), account: <_>::default(), person: person.into() }
}
