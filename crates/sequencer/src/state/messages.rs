//! Applying many messages at once, to the same effect as [one at a time](super::apply).
//!
//! With 60,000 groups, every step from a group's id to its sender's seat misses the cache, and each
//! needs the one before. So each step is first taken for all the messages, in a loop short enough for
//! the processor to overlap their misses. This is known as group prefetching.

use std::hint::black_box;
use std::sync::Arc;

use super::StateMachine;
use super::push::AlertRecord;
use crate::message_entry::MessageEntry;

/// What this many messages touch fits in the first-level cache.
const PREFETCHED: usize = 32;

impl StateMachine {
    /// Applies entries up to the first that is anything but a message which the gate takes.
    /// Returns those that it applied, each with the log's time as its own.
    pub(crate) fn apply_messages<'a>(&mut self, entries: &[&'a [u8]]) -> Vec<MessageEntry<'a>> {
        let mut applied = Vec::with_capacity(entries.len().min(4 * PREFETCHED));
        for entries in entries.chunks(PREFETCHED) {
            let start = applied.len();
            applied.extend(entries.iter().copied().map_while(MessageEntry::parse));
            self.prefetch(&applied[start..]);
            let taken = applied[start..].iter_mut().map_while(|it| self.apply_message(it)).count();
            if taken < entries.len() {
                applied.truncate(start + taken);
                break;
            }
        }
        applied
    }

    fn prefetch(&self, entries: &[MessageEntry<'_>]) {
        for entry in entries {
            self.shard.groups.prefetch(&entry.group, Arc::as_ptr);
            if entry.alert.is_some() {
                self.push.prefetch_alerts(entry.group);
            }
        }
        let mut found = [(None, None); PREFETCHED];
        let found = &mut found[..entries.len()];
        for (found, entry) in found.iter_mut().zip(entries) {
            let alerts = entry.alert.as_ref().and_then(|_| self.push.alerts(entry.group));
            *found = (self.shard.groups.get(&entry.group), alerts);
        }
        for (group, alerts) in &*found {
            black_box(group.map(|it| (Arc::strong_count(it), it.epoch(), it.is_halted())));
            alerts.inspect(|alerts| alerts.prefetch());
        }
        for ((group, _), entry) in found.iter().zip(entries) {
            group.inspect(|group| group.prefetch_seat(entry.header.sender));
        }
        // Some seats are not where their searches begin.
        for ((group, _), entry) in found.iter().zip(entries) {
            black_box(group.and_then(|group| group.find_seat(entry.header.sender)));
        }
    }

    /// Changes nothing unless the gate takes the message.
    fn apply_message(&mut self, entry: &mut MessageEntry<'_>) -> Option<()> {
        let group = self.shard.groups.get_mut(&entry.group)?;
        Arc::make_mut(group).apply_message(entry.number, entry.header).ok()?;
        entry.time_ms = self.shard.advance_time(entry.time_ms, entry.delayed_ms);
        if let Some(alert) = &entry.alert {
            let latest = AlertRecord { record: entry.number, time_ms: entry.header.time_ms };
            self.push.note_alert(entry.group, latest, entry.header.epoch, alert);
        }
        Some(())
    }
}
