//! Keeping read marks and mutes alike on a person's devices.
//!
//! What she has read travels as [spans](super::spans), and only grows. Any process may move the store's
//! read marks, so they are looked at rather than reported. A mute belongs to a conversation, and is dated
//! when she gives it. The later of two wins.

use std::collections::BTreeMap;

use hawser_device::{ConversationId, Device};
use hawser_protocol::limits::HELLO_GROUPS;
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::Turn;
use super::channel::{self, Mark, Mute};
use super::spans::{Reading, Span, Spans, Step};
use super::unread::Unread;
use crate::earlier::{FLOOR, Store, position_of};
use crate::preferences::Line;
use crate::timeline::{EARLIER, Entry, Kind, Position};

/// How often the store is looked at, unless the driver knows of a change.
const LOOK_MS: u64 = 1000;
/// A reader who follows a busy group adds at most one message to the relays' load in this time.
const GAP_MS: u64 = 10_000;
/// How many marks and spans, of at most 40 bytes each, fit in a message with room to spare.
const PARTS_AT_ONCE: usize = 2048;
/// How many of a store's pages are read for one group in one turn.
const PAGES: usize = 64;
/// The date of a mute that was set before mutes had dates. Any later choice wins over it.
const UNDATED_MS: u64 = 1;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Marks {
    groups: BTreeMap<GroupId, Shared>,
    #[serde(skip)]
    next_look_ms: u64,
    #[serde(skip)]
    next_send_ms: u64,
    #[serde(skip)]
    has_failed: bool,
    /// The groups that a backup has muted, until the device has been told.
    #[serde(skip)]
    restored: Vec<GroupId>,
}

#[derive(Default, Serialize, Deserialize)]
struct Shared {
    mark: Mark,
    /// What she has read, here or elsewhere.
    spans: Spans,
    reading: Reading,
    /// Where the read mark was put back to among the earlier history, and the spans that it has yet to
    /// pass there.
    inherited: Option<(Position, Spans)>,
    /// A mark that came with no spans, and from whom. It counts from that device's seat.
    bare: Option<(DeviceId, u64)>,
    /// What an earlier format last saw of the store's mute, until it has been compared with that.
    was_muted: Option<bool>,
    /// The last message that an earlier format told of, until the first span has been made to begin there.
    /// Otherwise a reaction just after it would be in no span, and would stop every sibling's mark.
    was_told: Option<u64>,
    /// Whether the store's read mark may be behind the spans.
    is_behind: bool,
    is_untold: bool,
    /// Whether the last turn ended before its work did.
    #[serde(skip)]
    has_more: bool,
    /// All the lines from the read mark up to here are harmless.
    #[serde(skip)]
    searched: Position,
    /// The device's cursor when the read mark last went as far as it could.
    #[serde(skip)]
    followed_at: Option<u64>,
}

/// A group, and the next record that the device will read there. With no seat, it reads none.
#[derive(Clone, Copy)]
struct Log {
    id: GroupId,
    cursor: u64,
}

/// What format 1 kept for a group.
#[derive(Deserialize)]
pub(super) struct SharedV1 {
    mark: Mark,
    position: Position,
    is_muted: bool,
    _is_behind: bool,
    is_untold: bool,
}

impl From<BTreeMap<GroupId, SharedV1>> for Marks {
    fn from(groups: BTreeMap<GroupId, SharedV1>) -> Self {
        let convert = |SharedV1 { mark, position, is_muted, is_untold, .. }| Shared {
            mark,
            reading: Reading::after(position),
            was_muted: Some(is_muted),
            was_told: Some(mark.read),
            is_untold,
            ..Shared::default()
        };
        let groups = groups.into_iter().map(|(id, it)| (id, convert(it))).collect();
        Self { groups, ..Self::default() }
    }
}

impl Marks {
    pub(super) fn hurry(&mut self, is_leaving: bool) {
        self.next_look_ms = 0;
        self.next_send_ms = if is_leaving { 0 } else { self.next_send_ms };
    }

    /// A channel has a new member.
    pub(super) fn tell_all(&mut self) {
        self.groups.values_mut().for_each(|it| {
            it.is_untold = it.mark != Mark::default() || it.spans.len() > 0;
        });
        self.hurry(true);
    }

    /// What is refused for good is not offered for ever.
    pub(super) fn handle_failure(&mut self) {
        if !std::mem::replace(&mut self.has_failed, true) {
            self.tell_all();
        }
    }

    /// The user has erased a group's messages, read or not.
    pub(super) fn handle_cleared(&mut self, group: GroupId) {
        self.groups.entry(group).and_modify(|it| {
            it.reading.interrupt();
            it.inherited = None;
        });
    }

    /// Makes unread what was so on the sibling that has sent a group's history, unless the user has begun
    /// to read here. Reading those counts on her other devices only if this one `is_whole`. Returns
    /// whether it has.
    pub(super) fn take_over<S: Store>(
        &mut self,
        store: &mut S,
        group: GroupId,
        unread: &Unread,
        is_whole: bool,
    ) -> Result<bool, S::Error> {
        let Some(other) = store.earlier_position(Some(group))? else { return Ok(false) };
        let it = self.groups.entry(group).or_default();
        let old = it.inherited.as_ref().map_or(FLOOR, |it| it.0);
        let new = position_of(unread.first.saturating_sub(1), other).min(old);
        if position_of(0, new) != position_of(0, other) || !store.set_unread(group, old, new)? {
            return Ok(false);
        }
        let mut spans = it.inherited.take().map(|it| it.1).unwrap_or_default();
        let has_more = is_whole && spans.merge(unread.spans.clone());
        it.inherited = Some((new, spans));
        it.fall_behind();
        Ok(new < old || has_more)
    }

    /// The spans of a group's earlier history that are unread here, at least in part.
    pub(super) fn inherited(&self, group: GroupId) -> Spans {
        let inherited = self.groups.get(&group).and_then(|it| it.inherited.as_ref());
        inherited.map(|(_, spans)| spans.clone()).unwrap_or_default()
    }

    /// Dates the user's choice after every other that the device knows of, whatever their clocks said.
    pub(super) fn date_mute(&mut self, device: &Device, group: GroupId, muted: bool, now_ms: u64) {
        let last = self.mutes(device).remove(&device.conversation(group)).unwrap_or_default();
        let it = self.groups.entry(group).or_default();
        it.mark.mute = Mute { time_ms: now_ms.max(last.time_ms.saturating_add(1)), muted };
        it.is_untold = true;
        self.hurry(true);
    }

    /// Takes a backup's mute, unless she has made a choice since.
    pub(super) fn restore_mute<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        group: GroupId,
    ) -> Result<(), S::Error> {
        if !self.mutes(device).contains_key(&device.conversation(group)) {
            store.set_muted(group, true)?;
            self.date_mute(device, group, true, UNDATED_MS);
            self.restored.push(group);
        }
        Ok(())
    }

    /// Takes each of the device's own entries. Returns whether a sibling has read it already.
    pub(super) fn note(&mut self, entry: &Entry) -> bool {
        if let Kind::Declined { .. } = entry.kind {
            self.groups.entry(entry.group).and_modify(|it| it.inherited = None);
        }
        let (Kind::Message(_), Some(it)) = (&entry.kind, self.groups.get_mut(&entry.group)) else {
            return false;
        };
        let is_read = it.spans.covers(&Line::of_entry(entry));
        if is_read {
            it.fall_behind();
        }
        is_read
    }

    /// Takes a sibling's marks, each with its spans unless the sibling's release has none.
    pub(super) fn hear(&mut self, from: DeviceId, marks: Vec<(GroupId, Mark)>, spans: Vec<Spans>) {
        let mut spans = spans.into_iter();
        for (group, Mark { read, mute }) in marks {
            let spans = spans.next();
            if self.groups.len() >= 2 * HELLO_GROUPS && !self.groups.contains_key(&group) {
                continue;
            }
            let it = self.groups.entry(group).or_default();
            match spans {
                Some(spans) => {
                    if it.spans.merge(spans) {
                        it.fall_behind();
                    }
                }
                // Such a sibling repeats others' marks as its own.
                None if read <= it.mark.read => {}
                None => {
                    it.bare = Some((from, read));
                    it.fall_behind();
                }
            }
            it.mark = Mark { read: read.max(it.mark.read), mute: mute.max(it.mark.mute) };
        }
        self.hurry(false);
    }

    pub(super) fn advance<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        self.restored.drain(..).for_each(|it| device.set_push_muted(it, true, turn.now_ms));
        let shared = channel::usable(device).filter(|it| it.member_count() > 1);
        let channels = Vec::from_iter(shared.map(|it| (it.id(), it.pending().next().is_none())));
        if channels.is_empty() {
            return Ok(());
        }
        let (is_due, mut has_more) = (turn.now_ms >= self.next_look_ms, false);
        let seatless = self.groups.iter().filter(|it| it.1.inherited.is_some()).map(|it| *it.0);
        let seatless = Vec::from_iter(seatless.filter(|it| device.group(*it).is_none()));
        let seated = device.groups().map(|it| Log { id: it.id(), cursor: it.cursor() });
        for group in seated.chain(seatless.into_iter().map(|id| Log { id, cursor: u64::MAX })) {
            let it = self.groups.entry(group.id).or_default();
            if is_due || it.has_more || it.can_follow(group) {
                it.advance(device, store, group, turn)?;
                has_more |= it.has_more;
            }
        }
        if is_due {
            self.align_mutes(device, store, turn)?;
            self.next_look_ms = turn.now_ms + LOOK_MS;
        }
        if has_more {
            turn.wake_by(0);
            return Ok(());
        }
        // Until a channel's last message has gone, marks gather here and not in its outbox.
        if self.groups.values().all(|it| !it.is_untold) || channels.iter().all(|it| !it.1) {
            return Ok(());
        } else if turn.now_ms < self.next_send_ms {
            turn.wake_by(self.next_send_ms);
            return Ok(());
        }
        while let Some(payload) = self.take_untold() {
            for (channel, _) in &channels {
                drop(device.send(*channel, payload.clone(), turn.now_ms));
            }
        }
        self.next_send_ms = turn.now_ms + GAP_MS;
        turn.note_step();
        Ok(())
    }

    /// A message with as many of the untold marks as fit.
    fn take_untold(&mut self) -> Option<bytes::Bytes> {
        let (mut marks, mut spans, mut parts) = (Vec::new(), Vec::new(), 0);
        for (id, it) in self.groups.iter_mut().filter(|(_, it)| it.is_untold) {
            parts += 1 + it.spans.len();
            if parts > PARTS_AT_ONCE {
                break;
            }
            it.is_untold = false;
            marks.push((*id, it.mark));
            spans.push(it.spans.clone());
        }
        (!marks.is_empty()).then(|| channel::marks_payload(marks, &spans))
    }

    /// The latest choice for each conversation, in whichever of its groups that was made.
    fn mutes(&self, device: &Device) -> BTreeMap<ConversationId, Mute> {
        let mut mutes = BTreeMap::<_, Mute>::new();
        for (group, it) in self.groups.iter().filter(|(_, it)| it.mark.mute.time_ms > 0) {
            let latest = mutes.entry(device.conversation(*group)).or_default();
            *latest = it.mark.mute.max(*latest);
        }
        mutes
    }

    /// Format 1 dated a choice only on seeing the store change, which it may have yet to do.
    fn date_released_mutes<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        let released = self.groups.iter().filter_map(|(id, it)| Some((*id, it.was_muted?)));
        for (group, was_muted) in Vec::from_iter(released) {
            if store.preferences(group)?.muted != was_muted {
                self.date_mute(device, group, !was_muted, UNDATED_MS);
            }
            self.groups.entry(group).and_modify(|it| it.was_muted = None);
            turn.is_changed = true;
        }
        Ok(())
    }

    /// Gives the store, and every group of each conversation, that conversation's latest choice.
    fn align_mutes<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        self.date_released_mutes(device, store, turn)?;
        let mut mutes = self.mutes(device);
        for group in Vec::from_iter(device.groups().map(|it| it.id())) {
            let muted = store.preferences(group)?.muted;
            let it = self.groups.entry(group).or_default();
            let latest = mutes.entry(device.conversation(group)).or_default();
            if muted && latest.time_ms == 0 {
                *latest = Mute { time_ms: UNDATED_MS, muted };
            } else if muted != latest.muted {
                store.set_muted(group, latest.muted)?;
                device.set_push_muted(group, latest.muted, turn.now_ms);
            }
            // A sibling may know only this group of the conversation.
            if it.mark.mute != *latest {
                (it.mark.mute, it.is_untold, turn.is_changed) = (*latest, true, true);
            }
        }
        Ok(())
    }
}

impl Shared {
    fn fall_behind(&mut self) {
        (self.is_behind, self.followed_at, self.searched) = (true, None, 0);
    }

    fn advance<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        group: Log,
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        self.has_more = true;
        for _ in 0..PAGES {
            // Following comes first, as a notification may be about to tell of what it passes.
            self.has_more = self.follow(device, store, group, turn)?
                || self.look(device, store, group, turn)?;
            if !self.has_more {
                break;
            }
        }
        Ok(())
    }

    /// Takes a page of what has been read here. Returns whether there may be more.
    fn look<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        group: Log,
        turn: &mut Turn,
    ) -> Result<bool, S::Error> {
        if let Some(record) = self.was_told {
            let told = store.messages(group.id, &[record])?.pop().flatten();
            if let Some(item) = told.filter(|it| it.position <= self.reading.position) {
                self.reading = Reading::from_message(item.position, &Line::of_item(&item));
            }
            (self.was_told, turn.is_changed) = (None, true);
        }
        let read = store.preferences(group.id)?.read;
        if let Some((start, spans)) = self.inherited.as_ref().filter(|it| it.0 < read) {
            // What the storage limit has taken, the mark has passed unseen.
            let is_trimmed = store.trimmed_to(group.id)? > *start;
            let last = if read < FLOOR { read - position_of(0, read) } else { u64::MAX };
            let passed = if is_trimmed { Spans::default() } else { spans.up_to(last) };
            self.inherited.take_if(|_| is_trimmed || read >= FLOOR).inspect(|_| turn.note_step());
            if self.spans.merge(passed) {
                (self.is_untold, turn.is_changed) = (true, true);
            }
        }
        if read <= self.reading.position || EARLIER.contains(&read) {
            return Ok(false);
        }
        let lines = store.lines(group.id, self.reading.position, read)?;
        for (_, line) in &lines {
            let is_known = self.spans.covers(line);
            if let Some(span) = self.reading.take(line, device).filter(|_| !is_known) {
                self.is_untold |= self.spans.insert(span);
                self.mark.read = self.mark.read.max(line.record().unwrap_or(0));
            }
        }
        self.reading.position = lines.last().map_or(read, |it| it.0);
        if self.reading.position == read {
            // What stopped the mark may be behind it now.
            self.fall_behind();
        }
        turn.is_changed = true;
        Ok(true)
    }

    /// Whether anything has happened that could move the read mark.
    fn can_follow(&self, group: Log) -> bool {
        let mut ends = self.spans.ends().chain(self.bare.map(|(_, record)| record));
        self.is_behind
            && self.followed_at.is_none_or(|old| ends.any(|it| (old..group.cursor).contains(&it)))
    }

    /// Moves the store's read mark over a page of what siblings have read. Returns whether there may be more.
    fn follow<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        group: Log,
        turn: &mut Turn,
    ) -> Result<bool, S::Error> {
        if !self.can_follow(group) {
            return Ok(false);
        }
        if let Some((from, record)) = self.bare.take_if(|(_, record)| *record < group.cursor) {
            if let Some(seat) = device.group(group.id).and_then(|it| it.seated_in(from)) {
                self.spans.insert(Span::since(seat, record));
            }
            turn.is_changed = true;
        }
        let spans = self.spans.before(group.cursor);
        let after = self.searched.max(store.preferences(group.id)?.read);
        let lines = store.lines(group.id, after, Position::MAX)?;
        let steps = lines.iter().map(|(position, line)| (*position, spans.step(line, device)));
        let passable = Vec::from_iter(steps.take_while(|it| it.1 != Step::Stop));
        if let Some((position, _)) = passable.iter().rfind(|it| it.1 == Step::Read) {
            store.set_read(group.id, *position)?;
            return Ok(true);
        } else if let Some((last, _)) = passable.last().filter(|_| passable.len() == lines.len()) {
            self.searched = *last;
            return Ok(true);
        }
        (self.searched, self.followed_at) = (0, Some(group.cursor));
        if self.bare.is_none() && spans == self.spans {
            (self.is_behind, turn.is_changed) = (false, true);
        }
        Ok(false)
    }
}
