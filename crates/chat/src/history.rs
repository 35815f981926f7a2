//! All of a device's conversations, for a driver whose memory must not follow their length.
//!
//! Each conversation is stored as it now reads, in *segments* of neighbouring items. Memory holds a
//! short summary of every segment, and only a few of the segments themselves. Whatever needs another
//! says that it is [`Missing`], and is tried again once the driver has [supplied](History::supply) it.
//!
//! An entry waits in a queue until the segment that it changes is in memory. That queue is saved
//! with the rest, so no transaction has to hold all the segments that one batch of entries touches.

mod earlier;
mod ledger;
mod limit;
mod reminders;
mod search;
mod stored;
mod summary;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hawser_device::LoadError;
use hawser_device::internal::encode;
use hawser_protocol::GroupId;

use crate::conversation::{self, Body, Clock, Conversation, Item, Timer};
use crate::preferences::Unread;
use crate::timeline::{EARLIER, Entry, KEEP_NOTHING, Kind, Position};
pub use earlier::HistoryStore;
use ledger::Pages;
pub use reminders::FailedEdit;
use reminders::Reminders;
pub use search::Search;
use summary::Summary;

/// A segment of more than twice this many bytes is cut into pieces of at least this many.
const SEGMENT_BYTES: usize = if cfg!(test) { 1 << 10 } else { 128 << 10 };
/// How much stays in memory after [`History::take_changes`].
const CACHE_BYTES: usize = 32 * SEGMENT_BYTES;

/// Names a segment in the driver's store.
pub type SegmentId = u32;

/// The segments that must be supplied before something can be done.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("part of the history is not in memory")]
pub struct Missing(pub Vec<SegmentId>);

/// Every group's conversation.
#[derive(Default)]
pub struct History {
    /// The device's person, whose own messages are never unread.
    me: String,
    summaries: BTreeMap<SegmentId, Summary>,
    /// Each group's segments, oldest first.
    groups: BTreeMap<GroupId, Vec<SegmentId>>,
    next_id: SegmentId,
    resident: BTreeMap<SegmentId, Conversation>,
    /// The resident segments that are saved as they are, with their sizes, in order of eviction.
    clean: VecDeque<(SegmentId, usize)>,
    /// The summaries that are to be saved or deleted.
    revised: BTreeSet<SegmentId>,
    /// The segments that are.
    dirty: BTreeSet<SegmentId>,
    newest: Position,
    queue: VecDeque<(Position, Entry)>,
    is_queue_dirty: bool,
    pages: Pages,
    /// Whether a step of earlier history is waiting for segments. None is evicted until it has them all.
    is_gathering: bool,
    /// The limit that [`Self::trim`] was last given.
    limit_bytes: Option<u64>,
    /// Whether [`Self::trim`] has more to do.
    is_trimming: bool,
    /// The sizes of the copies of files that go only with their messages, and the times that are
    /// known of messages with copies.
    last_copies: BTreeMap<Position, u64>,
    copy_times: BTreeMap<Position, u64>,
    erased: Vec<Position>,
    mentioned: BTreeSet<GroupId>,
    /// The time of the last [`Self::advance`].
    clock: Clock,
}

/// What to save in one transaction. `None` deletes.
#[derive(Debug, Default, PartialEq)]
pub struct Changes {
    /// The first argument of [`History::restore`], if that has changed.
    pub head: Option<Vec<u8>>,
    /// The rest of what that takes.
    pub summaries: Vec<(SegmentId, Option<Vec<u8>>)>,
    /// What [`History::supply`] takes. One that is replaced should really leave the disk.
    pub segments: Vec<(SegmentId, Option<Vec<u8>>)>,
    /// Where words have been erased. Any copy of a file that is kept for one of these must go too.
    pub erased: Vec<Position>,
    /// The groups in which an edit has added a mention of this person.
    pub mentioned: BTreeSet<GroupId>,
}

/// Some neighbouring items of a conversation.
#[derive(Debug)]
pub struct Stretch<'a> {
    /// Oldest first.
    pub items: Vec<&'a Item>,
    /// Whether any come before them.
    pub earlier: bool,
    /// Whether any come after.
    pub later: bool,
}

impl History {
    /// An empty one, for this person's device.
    pub fn new(me: &str) -> Self {
        Self { me: me.into(), ..Self::default() }
    }

    /// Takes back what was saved, but for the segments.
    pub fn restore(
        &mut self,
        head: &[u8],
        summaries: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<(), LoadError> {
        ((self.newest, self.next_id, self.queue), self.pages) = stored::read_head(head)?;
        for bytes in summaries {
            let (id, summary) = stored::read_summary(bytes.as_ref())?;
            self.groups.entry(summary.group).or_default().push(id);
            self.summaries.insert(id, summary);
        }
        self.groups.values_mut().for_each(|ids| ids.sort_by_key(|id| self.summaries[id].first));
        Ok(())
    }

    /// Takes a segment that was missing.
    pub fn supply(
        &mut self,
        id: SegmentId,
        bytes: &[u8],
        clock: impl Into<Clock>,
    ) -> Result<(), LoadError> {
        self.clean.push_back((id, bytes.len()));
        let Some(&Summary { group, read, .. }) = self.summaries.get(&id) else {
            return self.pages.supply(id, bytes);
        };
        self.resident.insert(id, stored::read_segment(bytes, group, read)?);
        self.expire(id, clock.into());
        Ok(())
    }

    /// Queues the next entry, and returns its position.
    pub fn push(&mut self, entry: Entry) -> Position {
        self.newest += 1;
        self.queue.push_back((self.newest, entry));
        self.is_queue_dirty = true;
        self.newest
    }

    /// Queues the erasure of all that a group has so far.
    pub fn clear(&mut self, group: GroupId) {
        self.push(Entry {
            group,
            time_ms: 0,
            ends: None,
            kind: Kind::Declined { kept: KEEP_NOTHING },
        });
    }

    /// Erases the item at a position, from this device only.
    pub fn discard(&mut self, group: GroupId, position: Position) -> Result<(), Missing> {
        let Some(&id) = self.ids(group).get(self.place(group, position)) else { return Ok(()) };
        let segment = self.segment_mut(id)?;
        let kept = segment.items().iter().filter(|item| item.position != position);
        *segment = Conversation::from_items(group, kept.cloned().collect());
        self.erased.push(position);
        for id in self.ids(group).to_vec() {
            if self.reminders(id).failed_edits.remove(&position).is_some() {
                self.revised.insert(id);
            }
        }
        self.settle(id);
        Ok(())
    }

    /// The position up to which entries have left the queue.
    pub fn applied(&self) -> Position {
        self.queue.front().map_or(self.newest, |(position, _)| position - 1)
    }

    /// Whether entries are waiting. Until none are, the driver should take no more from the network.
    pub fn is_behind(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Applies the queue, and erases what has expired, as far as the segments in memory allow.
    /// The driver may save at any point, and go on later.
    pub fn advance(&mut self, clock: impl Into<Clock>) -> Result<(), Missing> {
        let clock = clock.into();
        self.clock = clock;
        let mut touched = BTreeSet::new();
        let mut result = Ok(());
        while let Some((position, entry)) = self.queue.pop_front() {
            result = self.apply(position, &entry, &mut touched);
            if result.is_err() {
                self.queue.push_front((position, entry));
                break;
            }
            self.is_queue_dirty = true;
        }
        touched.into_iter().for_each(|id| self.settle(id));
        Vec::from_iter(self.resident.keys().copied()).iter().for_each(|id| self.expire(*id, clock));
        result?;
        self.advance_ledger()?;
        // Last segments come first, as the list of groups shows them.
        for id in Vec::from_iter(self.groups.values().filter_map(|ids| ids.last().copied())) {
            let summary = &self.summaries[&id];
            if summary.latest.is_none() || summary.is_due(clock) {
                self.require([id])?;
                self.summarise(id);
            }
        }
        let due = self.summaries.iter().find(|(_, summary)| summary.is_due(clock));
        self.require(due.map(|(id, _)| *id))
    }

    /// When [`Self::advance`] next has something to do.
    pub fn poll_timeout(&self) -> Option<u64> {
        let mut lasts = self.groups.values().filter_map(|ids| ids.last());
        let is_late = self.is_behind()
            || self.is_trimming
            || !self.dirty.is_empty()
            || lasts.any(|id| self.summaries[id].latest.is_none());
        let expiries = self.summaries.values().filter_map(|summary| summary.due_ms(self.clock));
        expiries.chain(self.pages.poll_timeout()).chain(is_late.then_some(0)).min()
    }

    /// The segments that have changed since they were saved, each group's oldest first.
    pub fn changed(&self) -> impl Iterator<Item = (GroupId, &Conversation)> {
        let mut ids = Vec::from_iter(self.dirty.iter().filter(|id| self.resident.contains_key(id)));
        ids.sort_by_key(|id| self.summaries[id].first);
        ids.into_iter().map(|id| (self.summaries[id].group, &self.resident[id]))
    }

    /// What must be saved before any segment is next supplied, as this also evicts some.
    pub fn take_changes(&mut self) -> Changes {
        let mut changes = Changes { erased: std::mem::take(&mut self.erased), ..<_>::default() };
        changes.mentioned = std::mem::take(&mut self.mentioned);
        changes.mentioned.retain(|group| self.unread(*group).mentioned);
        self.clean.retain(|(id, _)| !self.dirty.contains(id));
        for id in std::mem::take(&mut self.dirty) {
            let (bytes, counted) = self.resident.get(&id).map(limit::write_and_weigh).unzip();
            self.clean.extend(bytes.as_ref().map(|bytes| (id, bytes.len())));
            self.summaries.entry(id).and_modify(|it| it.bytes = counted.unwrap_or(0));
            changes.segments.push((id, bytes));
        }
        for (id, bytes) in self.pages.take_changes() {
            self.clean.retain(|it| it.0 != id);
            self.clean.push_back((id, bytes.len()));
            changes.segments.push((id, Some(bytes)));
        }
        for id in std::mem::take(&mut self.revised) {
            changes.summaries.push((id, self.summaries.get(&id).map(|it| encode(&(id, it)))));
        }
        if std::mem::take(&mut self.is_queue_dirty) {
            changes.head = Some(encode(&(self.newest, self.next_id, &self.queue, &self.pages)));
        }
        let mut held: usize = self.clean.iter().map(|(_, bytes)| bytes).sum();
        let is_gathering = std::mem::take(&mut self.is_gathering);
        while held > CACHE_BYTES
            && !is_gathering
            && let Some((id, bytes)) = self.clean.pop_front()
        {
            self.resident.remove(&id);
            self.pages.evict(id);
            held -= bytes;
        }
        changes
    }

    /// Notes that a group has been read up to a position.
    pub fn mark_read(&mut self, group: GroupId, position: Position) -> Result<(), Missing> {
        let summaries = self.ids(group).iter().map(|id| (*id, &self.summaries[id]));
        // Earlier history may yet be added to a segment, beyond its last item.
        let floor = self.floor();
        let reach = |it: &Summary| position.min(it.last.max(floor));
        let read = summaries.filter(|(_, it)| it.first <= position && it.read < reach(it));
        let read = Vec::from_iter(read.map(|(id, it)| (id, position < it.last)));
        self.require(read.iter().filter(|(_, in_part)| *in_part).map(|(id, _)| *id))?;
        for (id, in_part) in read {
            let summary = self.summaries.get_mut(&id).expect("it was just listed");
            (summary.read, summary.unread) = (reach(summary), Unread::default());
            self.revised.insert(id);
            if in_part {
                self.summarise(id);
            }
        }
        Ok(())
    }

    /// Starts the lifetime of the disappearing message at a position, and ends the wait of a mention
    /// that an edit has added to it. Marking it as read does neither.
    pub fn mark_shown(&mut self, group: GroupId, position: Position) -> Result<(), Missing> {
        let now_ms = self.clock.now_ms;
        let Some(&id) = self.ids(group).get(self.place(group, position)) else { return Ok(()) };
        if self.segment_mut(id)?.mark_shown(position, now_ms) {
            self.settle(id);
        }
        self.mark_mention_seen(group, position);
        Ok(())
    }

    /// Only the second of those, for a message whose file may not have been opened.
    pub fn mark_mention_seen(&mut self, group: GroupId, position: Position) {
        if let Some(&id) = self.ids(group).get(self.place(group, position))
            && self.reminders(id).mentions.remove(&position)
        {
            self.revised.insert(id);
        }
    }

    /// What waits to be read in a group.
    pub fn unread(&self, group: GroupId) -> Unread {
        let parts = || self.ids(group).iter().map(|id| &self.summaries[id]);
        Unread {
            count: parts().map(|it| it.unread.count).sum(),
            mentioned: parts().any(|it| it.unread.mentioned || !it.reminders.mentions.is_empty()),
        }
    }

    /// The next mention to show: one that an edit has added to a message that was read, or else the
    /// first unread one after a position.
    pub fn next_mention(
        &self,
        group: GroupId,
        after: Position,
    ) -> Result<Option<Position>, Missing> {
        let parts = || self.ids(group).iter().map(|id| (*id, &self.summaries[id]));
        if let Some(added) = parts().find_map(|(_, it)| it.reminders.mentions.first()) {
            return Ok(Some(*added));
        }
        for (id, summary) in parts().filter(|(_, it)| it.unread.mentioned && it.last > after) {
            let unread = self.segment(id)?.after(after.max(summary.read));
            if let Some(item) = unread.iter().find(|it| it.mentions(&self.me)) {
                return Ok(Some(item.position));
            }
        }
        Ok(None)
    }

    /// The edit whose failure is told of at this position, unless its message has gone.
    pub fn failed_edit(&self, group: GroupId, notice: Position) -> Option<&FailedEdit> {
        let summaries = self.ids(group).iter().map(|id| &self.summaries[id]);
        let mut current = summaries.filter(|it| !it.is_due(self.clock));
        current.find_map(|it| it.reminders.failed_edits.get(&notice))
    }

    /// Whether a group has nothing to show, and nothing on its way.
    pub fn is_empty(&self, group: GroupId) -> bool {
        self.ids(group).is_empty() && self.queue.iter().all(|(_, entry)| entry.group != group)
    }

    /// A group's latest item, with only the opening of its words.
    pub fn latest(&self, group: GroupId) -> Option<&Item> {
        let summary = &self.summaries[self.ids(group).last()?];
        summary.latest.as_deref().filter(|_| !summary.is_due(self.clock))
    }

    /// The last message of a group's earlier history, if only changes of members have followed it. That
    /// says more of the group than its [latest](Self::latest) item, which tells of this device's coming.
    pub fn latest_earlier(&self, group: GroupId) -> Option<&Item> {
        let summaries = || self.ids(group).iter().rev().map(|id| &self.summaries[id]);
        let last = summaries().find(|it| it.first <= self.floor() || it.highest().is_some())?;
        let is_news = !matches!(self.latest(group)?.body, Body::Notice(Kind::Epoch { .. }));
        last.latest.as_deref().filter(|it| {
            it.position <= self.floor()
                && it.said().is_some()
                && !is_news
                && !last.is_due(self.clock)
        })
    }

    /// Up to `count` items around a position, or else the latest.
    pub fn stretch(
        &self,
        group: GroupId,
        around: Option<Position>,
        count: usize,
    ) -> Result<Stretch<'_>, Missing> {
        let (ids, around) = (self.ids(group), around.unwrap_or(Position::MAX));
        let length = |ids: &[SegmentId]| ids.iter().map(|id| self.summaries[id].items).sum();
        let (before, after) = ids.split_at(self.place(group, around));
        let (mut middle, total): (usize, usize) = (length(before), length(ids));
        if let Some(id) = after.first() {
            middle += self.segment(*id)?.items().partition_point(|it| it.position < around);
        }
        let end = (middle + count / 2).max(count).min(total);
        let (start, mut at, mut parts) = (end.saturating_sub(count), 0, Vec::new());
        for id in ids {
            let next = at + self.summaries[id].items;
            if at < end && start < next {
                parts.push((*id, start.max(at) - at..end.min(next) - at));
            }
            at = next;
        }
        self.require(parts.iter().map(|(id, _)| *id))?;
        let items = parts.into_iter().flat_map(|(id, range)| &self.resident[&id].items()[range]);
        Ok(Stretch { items: items.collect(), earlier: start > 0, later: end < total })
    }

    /// The item at a position, unless that is gone.
    pub fn item(&self, group: GroupId, position: Position) -> Result<Option<&Item>, Missing> {
        let Some(id) = self.ids(group).get(self.place(group, position)) else { return Ok(None) };
        Ok(self.segment(*id)?.items().iter().find(|item| item.position == position))
    }

    /// See [`Conversation::message`].
    pub fn message(&self, group: GroupId, record: u64) -> Result<Option<&Item>, Missing> {
        Ok(self.holder(group, record)?.and_then(|id| self.resident[&id].message(record)))
    }

    /// If this fails, doing it again later has the effect of doing it once.
    fn apply(
        &mut self,
        position: Position,
        entry: &Entry,
        touched: &mut BTreeSet<SegmentId>,
    ) -> Result<(), Missing> {
        let group = entry.group;
        if conversation::is_bookkeeping(&entry.kind) {
            return Ok(());
        }
        if let Kind::Declined { .. } = entry.kind {
            // It erases backwards, until it meets something to keep.
            self.pages.note_erased(group);
            self.is_queue_dirty = true;
            while let Some(&id) = self.ids(group).last() {
                self.note_removed(id, Position::MAX)?;
                self.segment_mut(id)?.push(position, entry.clone());
                touched.remove(&id);
                let is_kept = !self.resident[&id].items().is_empty();
                self.settle(id);
                if is_kept {
                    break;
                }
            }
            return Ok(());
        }
        if let Some(record) = conversation::amended_record(entry) {
            let holder = self.holder(group, record)?;
            self.pages.unmerged.note_amendment(entry, holder.is_some(), self.clock.now_ms);
            let Some(id) = holder else { return Ok(()) };
            let segment = self.resident.get_mut(&id).expect("a holder is resident");
            if let Some(mention) = segment.push_change(position, entry.clone(), &self.me) {
                self.mentioned.insert(group);
                if mention <= self.summaries[&id].read {
                    self.reminders(id).mentions.insert(mention);
                }
            }
            touched.insert(id);
            return Ok(());
        }
        if let Some(edit) = FailedEdit::of(&entry.kind)
            && let Some(id) = self.holder(group, edit.record)?
        {
            self.require(self.ids(group).last().copied())?;
            self.reminders(id).failed_edits.insert(position, edit);
            touched.insert(id);
        }
        self.discard_imported(entry, touched)?;
        let last = self.ids(group).last().copied();
        let id =
            last.unwrap_or_else(|| self.insert(0, Summary { group, ..<_>::default() }, vec![]));
        let segment = self.resident.get_mut(&id).ok_or_else(|| Missing(vec![id]))?;
        let said = segment.push(position, entry.clone()).and_then(Item::said);
        said.inspect(|it| self.pages.unmerged.note_message(group, it));
        // A later entry in the queue may be looking for this one.
        let record = said.and_then(|it| it.record);
        self.summaries.entry(id).and_modify(|it| it.cover(record));
        if let Some(timer) = Timer::on_arrival(entry, self.clock) {
            self.segment_mut(id)?.set_timer(position, timer);
        }
        touched.insert(id);
        Ok(())
    }

    fn reminders(&mut self, id: SegmentId) -> &mut Reminders {
        &mut self.summaries.get_mut(&id).expect("each segment has a summary").reminders
    }

    fn expire(&mut self, id: SegmentId, clock: Clock) {
        if self.summaries[&id].is_due(clock) {
            if let Some(segment) = self.resident.get_mut(&id) {
                segment.expire(clock);
            }
            self.settle(id);
        }
    }

    /// Follows each change to a segment, which may have left it empty or too large.
    fn settle(&mut self, id: SegmentId) {
        let mut segment = self.resident.remove(&id).expect("only a resident segment changes");
        self.erased.extend(segment.take_erasures().into_iter().map(|(position, _)| position));
        let Summary { group, read, .. } = self.summaries[&id];
        let place = self.ids(group).iter().rposition(|it| *it == id).expect("each is in its group");
        let mut pieces = cut(segment.into_items()).into_iter();
        self.dirty.insert(id);
        let Some(first) = pieces.next() else {
            self.summaries.remove(&id);
            self.revised.insert(id);
            self.groups.entry(group).or_default().remove(place);
            return;
        };
        self.resident.insert(id, Conversation::from_items(group, first));
        let rest = (place + 1..).zip(pieces).map(|(at, items)| {
            let reminders = self.reminders(id).clone();
            self.insert(at, Summary { group, read, reminders, ..Summary::default() }, items)
        });
        [id].into_iter().chain(Vec::from_iter(rest)).for_each(|id| self.summarise(id));
    }

    /// Makes a segment, at a place among its group's.
    fn insert(&mut self, at: usize, summary: Summary, items: Vec<Item>) -> SegmentId {
        let (id, group) = (self.next_id, summary.group);
        self.next_id += 1;
        self.is_queue_dirty = true;
        self.groups.entry(group).or_default().insert(at, id);
        self.summaries.insert(id, summary);
        self.resident.insert(id, Conversation::from_items(group, items));
        self.dirty.insert(id);
        id
    }

    fn summarise(&mut self, id: SegmentId) {
        let Summary { group, read, bytes, .. } = self.summaries[&id];
        let (read, is_last) = (self.read_mark(read), self.ids(group).last() == Some(&id));
        let earlier = self.ids(group).iter().take_while(|it| **it != id);
        // Earlier history that fills a gap has higher records than what the device read before that.
        let is_own = self.resident[&id].items()[0].position > self.floor();
        let alike =
            earlier.map(|it| &self.summaries[it]).filter(|it| !is_own || it.first > self.floor());
        let before = alike.filter_map(Summary::highest).max();
        let has_latest = is_last || !is_own;
        let summary = Summary::of(group, &self.resident[&id], before, read, &self.me, has_latest);
        let reminders = std::mem::take(self.reminders(id)).within(&self.resident[&id], &self.me);
        self.summaries.insert(id, Summary { reminders, bytes, ..summary });
        self.revised.insert(id);
    }

    /// The segment with the message in this record.
    fn holder(&self, group: GroupId, record: u64) -> Result<Option<SegmentId>, Missing> {
        let ids = self.ids(group).iter().rev().filter(|id| self.summaries[id].covers(record));
        self.require(ids.clone().copied())?;
        Ok(ids.copied().find(|id| self.resident[id].message(record).is_some()))
    }

    /// How many of a group's segments end before a position.
    fn place(&self, group: GroupId, position: Position) -> usize {
        self.ids(group).partition_point(|id| self.summaries[id].last < position)
    }

    fn ids(&self, group: GroupId) -> &[SegmentId] {
        self.groups.get(&group).map_or(&[], Vec::as_slice)
    }

    fn segment(&self, id: SegmentId) -> Result<&Conversation, Missing> {
        self.resident.get(&id).ok_or_else(|| Missing(vec![id]))
    }

    fn segment_mut(&mut self, id: SegmentId) -> Result<&mut Conversation, Missing> {
        self.resident.get_mut(&id).ok_or_else(|| Missing(vec![id]))
    }

    fn require(&self, ids: impl IntoIterator<Item = SegmentId>) -> Result<(), Missing> {
        let absent = Vec::from_iter(ids.into_iter().filter(|id| !self.resident.contains_key(id)));
        if absent.is_empty() { Ok(()) } else { Err(Missing(absent)) }
    }
}

/// Items, in pieces of a segment's size. No piece is empty, or has both earlier history and other items.
fn cut(items: Vec<Item>) -> Vec<Vec<Item>> {
    let sizes = Vec::from_iter(items.iter().map(|item| encode(item).len()));
    let is_large = sizes.iter().sum::<usize>() > 2 * SEGMENT_BYTES;
    let (mut pieces, mut filled) = (Vec::<Vec<Item>>::new(), 0);
    for (item, size) in items.into_iter().zip(sizes) {
        let is_alike =
            |it: &[Item]| EARLIER.contains(&it[0].position) == EARLIER.contains(&item.position);
        match pieces.last_mut().filter(|it| is_alike(it) && (!is_large || filled < SEGMENT_BYTES)) {
            Some(piece) => piece.push(item),
            None => {
                pieces.push(vec![item]);
                filled = 0;
            }
        }
        filled += size;
    }
    pieces
}
