//! Keeping read marks and mutes alike on a person's devices.
//!
//! A read mark travels as a record, since positions are each device's own, and only moves on. Of two
//! changes to a mute, the later wins. Any process may change the store's preferences, so they are
//! looked at rather than reported.

use std::collections::BTreeMap;

use hawser_device::{Device, GroupView};
use hawser_protocol::GroupId;
use hawser_protocol::limits::HELLO_GROUPS;
use serde::{Deserialize, Serialize};

use super::Turn;
use super::channel::{self, Mark, Note};
use crate::earlier::{FLOOR, Store};
use crate::timeline::Position;

/// How often the store is looked at, unless the driver knows of a change.
const LOOK_MS: u64 = 1000;
/// A reader who follows a busy group adds at most one message to the relays' load in this time.
const GAP_MS: u64 = 10_000;
/// How many marks fit in a message with room to spare.
const MARKS_AT_ONCE: usize = 2048;
/// How many of a store's pages are searched for a mark.
const PAGES: usize = 8;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Marks {
    groups: BTreeMap<GroupId, Shared>,
    #[serde(skip)]
    next_look_ms: u64,
    #[serde(skip)]
    next_send_ms: u64,
    #[serde(skip)]
    has_failed: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Shared {
    mark: Mark,
    /// What the store had when it was last looked at or set.
    position: Position,
    is_muted: bool,
    /// Whether the store's read mark is behind `mark`.
    is_behind: bool,
    is_untold: bool,
}

impl Marks {
    pub(super) fn hurry(&mut self, is_leaving: bool) {
        self.next_look_ms = 0;
        self.next_send_ms = if is_leaving { 0 } else { self.next_send_ms };
    }

    /// A channel has a new member.
    pub(super) fn tell_all(&mut self) {
        self.groups.values_mut().for_each(|it| it.is_untold = it.mark != Mark::default());
        self.hurry(true);
    }

    /// What is refused for good is not offered for ever.
    pub(super) fn handle_failure(&mut self) {
        if !std::mem::replace(&mut self.has_failed, true) {
            self.tell_all();
        }
    }

    pub(super) fn hear(&mut self, marks: Vec<(GroupId, Mark)>) {
        for (group, Mark { read, mute }) in marks {
            if self.groups.len() < 2 * HELLO_GROUPS || self.groups.contains_key(&group) {
                let it = self.groups.entry(group).or_default();
                it.is_behind |= read > it.mark.read;
                it.mark = Mark { read: read.max(it.mark.read), mute: mute.max(it.mark.mute) };
            }
        }
        self.hurry(false);
    }

    pub(super) fn advance<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        let shared = channel::usable(device).filter(|it| it.member_count() > 1);
        let channels = Vec::from_iter(shared.map(|it| (it.id(), it.pending().next().is_none())));
        if channels.is_empty() {
            return Ok(());
        }
        let is_due = turn.now_ms >= self.next_look_ms;
        for id in Vec::from_iter(device.groups().map(|it| it.id())) {
            let (it, group) = (self.groups.entry(id).or_default(), device.group(id));
            if let Some(group) = group.filter(|group| is_due || it.can_catch_up(*group)) {
                it.look(store, id, turn)?;
                it.catch_up(store, group, turn)?;
            }
            if is_due && it.is_muted != it.mark.mute.1 {
                store.set_muted(id, it.mark.mute.1)?;
                (it.is_muted, turn.is_changed) = (it.mark.mute.1, true);
                device.set_push_muted(id, it.is_muted, turn.now_ms);
            }
        }
        if is_due {
            self.next_look_ms = turn.now_ms + LOOK_MS;
        }
        // Until a channel's last message has gone, marks gather here and not in its outbox.
        if self.groups.values().all(|it| !it.is_untold) || channels.iter().all(|it| !it.1) {
            return Ok(());
        } else if turn.now_ms < self.next_send_ms {
            turn.wake_by(self.next_send_ms);
            return Ok(());
        }
        let untold = self.groups.iter_mut().filter(|(_, it)| it.is_untold).take(MARKS_AT_ONCE);
        let marks = untold.map(|(id, it)| {
            it.is_untold = false;
            (*id, it.mark)
        });
        let payload = Note::Marks(marks.collect()).to_payload();
        for (channel, _) in channels {
            drop(device.send(channel, payload.clone(), turn.now_ms));
        }
        self.next_send_ms = turn.now_ms + GAP_MS;
        turn.note_step();
        Ok(())
    }
}

impl Shared {
    /// Takes what the user has changed here.
    fn look<S: Store>(
        &mut self,
        store: &mut S,
        group: GroupId,
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        let (preferences, old) = (store.preferences(group)?, self.mark);
        if preferences.read > self.position {
            let last = last_message(store, group, preferences.read + 1, u64::MAX)?;
            // Earlier history counts as read here, which says nothing of the user.
            let own = last.filter(|(position, _)| preferences.read < FLOOR || *position > FLOOR);
            self.mark.read = self.mark.read.max(own.map_or(0, |(_, record)| record));
            (self.position, turn.is_changed) = (preferences.read, true);
        }
        if preferences.muted != self.is_muted {
            (self.is_muted, turn.is_changed) = (preferences.muted, true);
            if self.is_muted != self.mark.mute.1 {
                let time_ms = turn.now_ms.max(self.mark.mute.0.saturating_add(1));
                self.mark.mute = (time_ms, self.is_muted);
            }
        }
        self.is_untold |= self.mark != old;
        Ok(())
    }

    fn can_catch_up(&self, group: GroupView) -> bool {
        self.is_behind && group.cursor() > self.mark.read
    }

    /// Moves the store's read mark to a sibling's, once the device has read the log so far.
    fn catch_up<S: Store>(
        &mut self,
        store: &mut S,
        group: GroupView,
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        if !self.can_catch_up(group) {
            return Ok(());
        }
        let (group, record) = (group.id(), self.mark.read);
        let position = match store.messages(group, &[record])?.pop().flatten() {
            Some(item) => Some(item.position),
            None => last_message(store, group, Position::MAX, record)?.map(|it| it.0),
        };
        if let Some(position) = position.filter(|it| *it > self.position) {
            store.set_read(group, position)?;
            self.position = position;
        }
        (self.is_behind, turn.is_changed) = (false, true);
        Ok(())
    }
}

/// The position and record of the last message before a position whose record is at most this.
fn last_message<S: Store>(
    store: &mut S,
    group: GroupId,
    mut before: Position,
    at_most: u64,
) -> Result<Option<(Position, u64)>, S::Error> {
    for _ in 0..PAGES {
        let Some((first, items)) = store.page(group, before)? else { break };
        let mut messages = items.iter().filter_map(|it| Some((it.position, it.said()?.record?)));
        if let Some(found) = messages.rfind(|(_, record)| *record <= at_most) {
            return Ok(Some(found));
        }
        before = first;
    }
    Ok(None)
}
