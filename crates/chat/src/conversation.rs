//! A group's timeline as it now reads: edits and reactions applied, and what was deleted or has
//! disappeared gone.
//!
//! A [`Conversation`] is a function of the entries, their [`Timer`]s and the time, and has nothing of
//! its own to save. All members list messages in one order, so all who hold a message read it alike.

mod kinds;
mod message_view;
#[cfg(test)]
mod tests;
mod timer;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_device::{GroupView, Peer};
use hawser_protocol::GroupId;
pub use hawser_protocol::limits::EMOJI_BYTES;
use hawser_protocol::text::search_key;
use hawser_protocol::traits::{Aspect, Target};
use hawser_protocol::wire::{Attachment, Payload};
use serde::{Deserialize, Serialize};

use crate::timeline::{Cause, EARLIER, Entry, KEEP_NOTHING, Kind, Message, Position, RollChange};
pub use hawser_protocol::text::mentions;
use message_view::Source;
pub use message_view::{MessageView, Words};
pub use timer::{Clock, Timer};

/// What stands for a disappearing message where its words are not to be shown.
pub(crate) const DISAPPEARING: &str = "A disappearing message";

/// One group's messages, and what happened between them.
pub struct Conversation {
    group: GroupId,
    /// In order of position.
    items: Vec<Item>,
    by_record: BTreeMap<u64, Position>,
    /// When each item is due: those that have been shown, and those that have not.
    expiries: Expiries,
    unshown: Expiries,
    /// The notices that hold an unsent message which is to disappear.
    unsent: BTreeMap<Position, Source>,
    erasures: Vec<(Position, Entry)>,
}

type Expiries = BTreeSet<(u64, Position)>;

/// Something to show.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Item {
    /// The entry that it began as.
    pub position: Position,
    /// That entry's time.
    pub time_ms: u64,
    /// What.
    pub body: Body,
}

/// The kinds of item.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// A message.
    MessageView(MessageView),
    /// Anything else that a person should know of, such as a removal or a gap.
    Notice(Kind),
}

impl Conversation {
    /// One with no entries yet.
    pub fn new(group: GroupId) -> Self {
        let (items, by_record, expiries, unshown, unsent, erasures) = Default::default();
        Self { group, items, by_record, expiries, unshown, unsent, erasures }
    }

    /// One that goes on from what [`Self::into_items`] gave, or from any stretch of that.
    pub(crate) fn from_items(group: GroupId, items: Vec<Item>) -> Self {
        let mut conversation = Self::new(group);
        for Item { position, time_ms, body } in items {
            conversation.add(Source { position, time_ms, ends: None }, body);
        }
        conversation
    }

    /// For a store that keeps these in place of the entries, and so has no edits to erase.
    #[doc(hidden)]
    pub fn into_items(mut self) -> Vec<Item> {
        for item in &mut self.items {
            if let Body::MessageView(said) = &mut item.body {
                said.sources.truncate(2);
            }
        }
        self.items
    }

    /// Takes the group's next entry. Returns the item that it adds, if it adds one.
    pub fn push(&mut self, position: Position, entry: Entry) -> Option<&Item> {
        let source = Source { position, time_ms: entry.time_ms, ends: entry.ends };
        let body = match entry.kind {
            Kind::Message(message) | Kind::Reapplied(message) => {
                Body::MessageView(self.hear(source, message)?)
            }
            Kind::Outdated { message, edited_in } => {
                let mut said = self.hear(source, message)?;
                said.outdate(edited_in);
                Body::MessageView(said)
            }
            Kind::Declined { kept } => {
                self.erase_request(kept);
                return None;
            }
            kind if is_bookkeeping(&kind) => return None,
            mut kind => {
                // Nothing would erase these words when the message that they were for has gone.
                if unsent(&mut kind).and_then(|it| it.take_if(|it| is_edit(it))).is_some() {
                    self.erase(source, kind.clone());
                }
                Body::Notice(kind)
            }
        };
        self.add(source, body);
        self.items.last()
    }

    /// [`Self::push`], for an entry that changes an earlier message. Returns that message's position
    /// if it is another's, and mentions `me` now but did not before.
    #[doc(hidden)]
    pub fn push_change(&mut self, at: Position, entry: Entry, me: &str) -> Option<Position> {
        let record = amended_record(&entry)?;
        let mention = |it: &Self| Some(it.message(record).filter(|it| it.mentions(me))?.position);
        let before = mention(self);
        self.push(at, entry);
        mention(self).filter(|_| before.is_none())
    }

    /// Gives the message at a position its timer. Until then, it counts as having arrived at its
    /// entry's time.
    pub fn set_timer(&mut self, position: Position, timer: Timer) {
        let Some(said) = self.said_at(position).filter(|it| it.timer().is_some()) else { return };
        let old = said.timer();
        said.set_timer(timer);
        self.unschedule(position, old);
        self.schedule(position, Some(timer));
    }

    /// Starts the lifetime of the message at a position. Returns whether it had yet to start.
    pub fn mark_shown(&mut self, position: Position, now_ms: u64) -> bool {
        let timer = self.said_at(position).and_then(|it| it.timer()).filter(|it| it.is_unshown());
        timer.inspect(|timer| self.set_timer(position, timer.shown(now_ms))).is_some()
    }

    /// The last edit of the message at a position cannot be read, so its earlier words are not to be shown.
    #[doc(hidden)]
    pub fn doubt_words(&mut self, position: Position) {
        if let Some(said) = self.said_at(position).filter(|it| it.text().is_some()) {
            said.words = Words::Unreadable;
        }
    }

    /// For a store of items: the message at a position is now [outdated](Kind::Outdated).
    pub(crate) fn outdate(&mut self, position: Position, edited_in: u64) {
        self.said_at(position).into_iter().for_each(|it| it.outdate(edited_in));
    }

    /// For a driver that keeps no timers: each message up to a position was shown at its entry's time.
    pub fn mark_read(&mut self, position: Position) {
        let read = self.items.iter().take_while(|item| item.position <= position);
        let unshown = read.filter(|item| item.said().is_some_and(MessageView::is_unshown));
        for (position, time_ms) in Vec::from_iter(unshown.map(|it| (it.position, it.time_ms))) {
            self.mark_shown(position, time_ms);
        }
    }

    /// Drops the messages whose time is up. One that was never shown leaves a [`Kind::Gap`].
    pub fn expire(&mut self, clock: impl Into<Clock>) {
        let (clock, mut due) = (clock.into(), BTreeSet::new());
        let by = [(&mut self.expiries, clock.now_ms), (&mut self.unshown, clock.earliest_ms())];
        for (expiries, now_ms) in by {
            let kept = expiries.split_off(&(now_ms.saturating_add(1), 0));
            due.extend(std::mem::replace(expiries, kept).into_iter().map(|(_, position)| position));
        }
        if due.is_empty() {
            return;
        }
        // The notice that a message was not sent stays, without its words.
        for source in due.iter().filter_map(|it| self.unsent.remove(it)).collect::<Vec<_>>() {
            let index = self.items.binary_search_by_key(&source.position, |item| item.position);
            let mut kind = None;
            if let Ok(Body::Notice(notice)) = index.map(|index| &mut self.items[index].body) {
                unsent(notice).and_then(Option::take);
                kind = Some(notice.clone());
            }
            kind.into_iter().for_each(|kind| self.erase(source, kind));
        }
        for item in std::mem::take(&mut self.items) {
            let Some(said) = item.said().filter(|_| due.contains(&item.position)) else {
                self.items.push(item);
                continue;
            };
            said.record.and_then(|record| self.by_record.remove(&record));
            let gap = said.timer().and_then(Timer::loss).map(|how| Kind::Gap {
                from: said.record.unwrap_or_default(),
                reason: format!("one from {} {how}", said.sender.person),
            });
            // Whoever sent it from this device may yet ask where it was saved.
            let (record, epoch) = (said.record, said.epoch);
            let own = said.sources[0].ends.map(|_| Kind::Disappeared { record, epoch });
            self.erase(said.sources[0], gap.clone().or(own).unwrap_or(BLANK));
            said.sources[1..].iter().for_each(|edit| self.erase(*edit, BLANK));
            self.items.extend(gap.map(|gap| Item { body: Body::Notice(gap), ..item }));
        }
    }

    /// When [`Self::expire`] next has something to do, if the clock is right.
    pub fn next_expiry_ms(&self) -> Option<u64> {
        self.next_expiries_ms().into_iter().flatten().min()
    }

    /// The same, for what has been shown and for what has not.
    pub(crate) fn next_expiries_ms(&self) -> [Option<u64>; 2] {
        [&self.expiries, &self.unshown].map(|it| it.first().map(|(time_ms, _)| *time_ms))
    }

    /// Entries to store in place of those that hold deleted or expired words. A conversation made
    /// from the timeline reads the same afterwards. Any copy of a file that is kept for one of
    /// these positions must go with it.
    pub fn take_erasures(&mut self) -> Vec<(Position, Entry)> {
        std::mem::take(&mut self.erasures)
    }

    /// All of it, oldest first.
    pub fn items(&self) -> &[Item] {
        &self.items
    }

    /// The items after a position.
    pub fn after(&self, position: Position) -> &[Item] {
        &self.items[self.items.partition_point(|item| item.position <= position)..]
    }

    /// The item at a position, unless that is gone.
    pub fn item(&self, position: Position) -> Option<&Item> {
        self.items.get(self.items.binary_search_by_key(&position, |item| item.position).ok()?)
    }

    /// The file of the message at this position, unless that is gone.
    pub fn file(&self, position: Position) -> Option<&Attachment> {
        self.item(position)?.said()?.file.as_deref()
    }

    /// The message in this record, unless the device never had it or it has disappeared.
    pub fn message(&self, record: u64) -> Option<&Item> {
        self.items.get(self.index_of(record)?)
    }

    /// Other people's messages after a position.
    pub fn unread(&self, position: Position, me: &str) -> impl Iterator<Item = &MessageView> {
        let said = self.after(position).iter().filter_map(Item::said);
        said.filter(move |said| said.sender.person != me && !said.words.is_deleted())
    }

    /// The messages that hold every one of these words, in any case, with or without accents and
    /// in their file's name too, newest first.
    pub fn search(&self, words: &str) -> impl Iterator<Item = &Item> + use<'_> {
        let words: Vec<_> = search_key(words).split_whitespace().map(String::from).collect();
        self.items.iter().rev().filter(move |item| item.said().is_some_and(|it| it.holds(&words)))
    }

    /// The message, unless it only changes an earlier one.
    fn hear(&mut self, source: Source, message: Message) -> Option<MessageView> {
        let mut said = MessageView::unreadable(source, &message);
        let Some(payload) = Payload::parse(&message.payload) else {
            said.unknown = Some(message.payload);
            return Some(said);
        };
        if let Some(target) = target(&payload, &message) {
            self.amend(source, &message, target, payload);
            return None;
        }
        dated_timer(source, &payload).into_iter().for_each(|timer| said.set_timer(timer));
        said.apply(&message.sender.person, payload);
        Some(said)
    }

    fn add(&mut self, source: Source, mut body: Body) {
        let Source { position, time_ms, .. } = source;
        match &mut body {
            Body::MessageView(said) => {
                self.by_record.extend(said.record.map(|record| (record, position)));
                self.schedule(position, said.timer());
            }
            Body::Notice(kind) => {
                let payload = unsent(kind).and_then(|it| Payload::parse(it.as_ref()?));
                if let Some(timer) = payload.and_then(|it| dated_timer(source, &it)) {
                    self.schedule(position, Some(timer.shown(time_ms)));
                    self.unsent.insert(position, source);
                }
            }
        }
        self.items.push(Item { position, time_ms, body });
    }

    fn amend(&mut self, source: Source, message: &Message, target: Target, payload: Payload) {
        let (by, aspect) = (&message.sender, target.aspect);
        // To a reader who got it on time, a message that was logged after it did not yet exist.
        let is_earlier = message.record.is_none_or(|record| target.record < record);
        let is_latest = |last: &mut u64| {
            // The device's own has no record if that expired unread.
            let record = message.record.unwrap_or(*last);
            let wins = aspect.supersedes(record, (aspect, *last));
            *last = record.max(*last);
            wins
        };
        if let Some(said) = self.text_in(target.record)
            && is_earlier
            && payload.traits().counts(said.is_by(by))
            && said.amended_in(aspect, &by.person).is_none_or(is_latest)
        {
            match aspect {
                Aspect::Words => said.sources.push(source),
                Aspect::Response(_) => {}
                Aspect::Whole => return self.delete(target.record, by, payload),
            }
            said.apply(&by.person, payload);
        } else if aspect == Aspect::Words {
            // Nobody will be shown it, and it may be of a message that has disappeared.
            self.erase(source, BLANK);
        }
    }

    fn delete(&mut self, record: u64, by: &Peer, deletion: Payload) {
        let Some(said) = self.text_in(record) else { return };
        let (first, edits) = (said.sources[0], said.sources.split_off(1));
        said.keep_proof(deletion.proof.clone());
        let left = Message {
            sender: said.sender.clone(),
            record: said.record,
            epoch: said.epoch,
            payload: Payload { proof: said.proof(), ..deletion.bare() }.to_bytes(),
        };
        let timer = said.timer();
        *said = MessageView::unreadable(first, &left);
        said.apply(&by.person, deletion);
        self.unschedule(first.position, timer);
        self.erase(first, Kind::Message(left));
        edits.into_iter().for_each(|edit| self.erase(edit, BLANK));
    }

    fn erase_request(&mut self, kept: Option<u64>) {
        let is_end = |item: &Item| matches!(&item.body, Body::Notice(it) if kept.is_some() && it.seat_end() == kept);
        // A reader that began after that removal has seen only the request.
        let is_earlier = |it: &Item| kept != KEEP_NOTHING && EARLIER.contains(&it.position);
        let last = self.items.iter().rposition(|it| is_end(it) || is_earlier(it));
        for Item { position, time_ms, body } in self.items.split_off(last.map_or(0, |it| it + 1)) {
            match body {
                Body::MessageView(said) => {
                    said.record.and_then(|record| self.by_record.remove(&record));
                    self.unschedule(position, said.timer());
                    said.sources.into_iter().for_each(|it| self.erase(it, BLANK));
                }
                // It says how something that the user asked for ended, which may be waited for.
                Body::Notice(
                    mut kind @ (Kind::Failed { .. } | Kind::Partial { .. } | Kind::Unknown { .. }),
                ) => {
                    // Nothing would be left here to erase its words when their time is up.
                    if let Some(source) = self.unsent.remove(&position) {
                        unsent(&mut kind).and_then(Option::take);
                        self.erase(source, kind);
                    }
                }
                Body::Notice(_) => self.erase(Source { position, time_ms, ends: None }, BLANK),
            }
        }
    }

    fn schedule(&mut self, position: Position, timer: Option<Timer>) {
        let Some(timer) = timer else { return };
        let expiries = if timer.is_unshown() { &mut self.unshown } else { &mut self.expiries };
        expiries.insert((timer.expires_ms, position));
    }

    fn unschedule(&mut self, position: Position, timer: Option<Timer>) {
        let Some(timer) = timer else { return };
        self.expiries.remove(&(timer.expires_ms, position));
        self.unshown.remove(&(timer.expires_ms, position));
    }

    fn said_at(&mut self, position: Position) -> Option<&mut MessageView> {
        let index = self.items.binary_search_by_key(&position, |item| item.position).ok()?;
        if let Body::MessageView(said) = &mut self.items[index].body { Some(said) } else { None }
    }

    fn erase(&mut self, Source { position, time_ms, ends }: Source, kind: Kind) {
        self.erasures.push((position, Entry { group: self.group, time_ms, ends, kind }));
    }

    fn text_in(&mut self, record: u64) -> Option<&mut MessageView> {
        let index = self.index_of(record)?;
        match &mut self.items[index].body {
            Body::MessageView(said) if said.is_amendable() => Some(said),
            _ => None,
        }
    }

    fn index_of(&self, record: u64) -> Option<usize> {
        self.items.binary_search_by_key(self.by_record.get(&record)?, |it| it.position).ok()
    }
}

impl Item {
    /// The message, if it is one.
    pub fn said(&self) -> Option<&MessageView> {
        match &self.body {
            Body::MessageView(said) => Some(said),
            Body::Notice(_) => None,
        }
    }

    /// Whether it is another's message that mentions `me`.
    pub fn mentions(&self, me: &str) -> bool {
        self.said().is_some_and(|said| said.sender.person != me && said.mentions(me))
    }

    /// What the list of groups shows of it, which has no words of an unshown message.
    pub(crate) fn preview(&self) -> Self {
        let mut item = self.abridged();
        if let Body::MessageView(said) = &mut item.body
            && said.unshown_s.take().is_some()
        {
            (said.words, said.file) = (Words::Text(DISAPPEARING.into()), None);
        }
        item
    }

    /// Whether it is the end of the device's seat in this group, which was no removal but a restart.
    pub fn is_restart(&self, group: GroupView) -> bool {
        matches!(self.body, Body::Notice(Kind::Removed { epoch, by: None }) if group.was_continued_at(epoch))
    }

    /// As much of it as a line in a list can show.
    pub(crate) fn abridged(&self) -> Self {
        let mut item = self.clone();
        if let Body::MessageView(said) = &mut item.body {
            said.abridge();
        }
        item
    }
}

/// The record of the message that this entry changes, if it adds no item of its own.
pub fn amended_record(entry: &Entry) -> Option<u64> {
    let (Kind::Message(message) | Kind::Reapplied(message)) = &entry.kind else { return None };
    target(&Payload::parse(&message.payload)?, message).map(|it| it.record)
}

/// What a message's payload amends. An erasure of itself is what is left of a deleted message.
fn target(payload: &Payload, message: &Message) -> Option<Target> {
    let traits = payload.traits();
    traits.target.filter(|_| !traits.erases(message.record.unwrap_or(0)))
}

/// What stands in for an entry of which nothing is left.
#[doc(hidden)]
pub const BLANK: Kind = Kind::Done { epoch: None };

/// The timer of a message that arrived at its entry's time.
fn dated_timer(source: Source, payload: &Payload) -> Option<Timer> {
    let timer = Timer::unshown(payload.traits().lifetime_s, source.time_ms)?;
    Some(if source.ends.is_some() { timer.shown(source.time_ms) } else { timer })
}

/// Where a notice keeps a message of this device that the log may not have.
fn unsent(kind: &mut Kind) -> Option<&mut Option<Bytes>> {
    match kind {
        Kind::Failed { payload, .. } | Kind::Unknown { payload, .. } => Some(payload),
        _ => None,
    }
}

fn is_edit(payload: &[u8]) -> bool {
    Target::of(payload).is_some_and(|it| it.aspect == Aspect::Words)
}

pub(crate) fn is_bookkeeping(kind: &Kind) -> bool {
    match kind {
        Kind::Epoch { cause: Cause::Commit { added, removed, policy, roll, .. }, .. } => {
            added.is_empty()
                && removed.is_empty()
                && policy.is_none()
                && **roll == RollChange::default()
        }
        kind => {
            matches!(kind, Kind::Done { .. } | Kind::Disappeared { .. } | Kind::Corrected { .. })
        }
    }
}
