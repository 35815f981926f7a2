//! Applying many messages at once, to the same effect as [one at a time](super::apply).
//!
//! With 60,000 groups, every step from a group's id to its sender's seat misses the cache, and each
//! needs the one before. So each step is first taken for all the messages, in a loop short enough for
//! the processor to overlap their misses. This is known as group prefetching.

use std::hint::black_box;
use std::sync::Arc;

use hawser_protocol::{DeviceId, GroupId};

use super::push::AlertRecord;
use super::{Shard, StateMachine};
use crate::message_entry::MessageEntry;
use crate::short_name::ShortName;

/// What this many messages touch fits in the first-level cache.
const PREFETCHED: usize = 32;

impl Shard {
    /// The ids that a name stands for.
    pub(crate) fn look_up(&self, name: ShortName) -> (GroupId, DeviceId) {
        let (id, sender) = (self.group_named(name), name.least().1);
        (id, self.groups.get(&id).and_then(|it| it.first_marked_like(sender)).unwrap_or(sender))
    }

    /// The same for many, a step at a time.
    pub(crate) fn look_up_all(&self, names: &[ShortName]) -> Vec<(GroupId, DeviceId)> {
        let mut ids = Vec::from_iter(names.iter().map(|it| (self.group_named(*it), it.least().1)));
        for ids in ids.chunks_mut(PREFETCHED) {
            ids.iter().for_each(|(id, _)| self.groups.prefetch(id, Arc::as_ptr));
            let mut found = [None; PREFETCHED];
            found.iter_mut().zip(&*ids).for_each(|(found, (id, _))| *found = self.groups.get(id));
            found.iter().for_each(|group| _ = black_box(group.map(|it| it.member_count())));
            for (group, (_, sender)) in found.iter().zip(&*ids) {
                group.inspect(|group| group.prefetch_seat(*sender));
            }
            for (group, (_, sender)) in found.iter().zip(ids) {
                *sender = group.and_then(|it| it.first_marked_like(*sender)).unwrap_or(*sender);
            }
        }
        ids
    }

    fn group_named(&self, name: ShortName) -> GroupId {
        let (least, sender) = name.least();
        let first = self.groups.key_from(&least).copied();
        first.filter(|it| ShortName::of(*it, sender) == name).unwrap_or(least)
    }
}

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

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::{CreationBody, Policy, Record, record::Body};

    use super::*;
    use crate::entry::Transition;
    use crate::state::Group;

    #[test]
    fn a_name_stands_for_the_first_that_has_it_or_for_ids_that_the_gate_refuses() {
        // Sixteen devices have each mark, and two groups each first word. The groups fill many pages.
        let device =
            |mark: u64, twin: u64| DeviceId { high: twin << 32 | twin, low: 1 << 32 | mark ^ 1 };
        let group = |word: u64, twin: u64| GroupId { high: word << 33 | twin, low: 7 };
        let founders = Vec::from_iter((0..20 * 16).map(|at| device(at % 20, at / 20)));
        let (policy, checkpoint) = (Some(Policy::open()), Some(<_>::default()));
        let first = Transition { policy, checkpoint, founders, ..<_>::default() };
        let record =
            Record { body: Some(Body::Creation(CreationBody::default())), ..<_>::default() };
        let (mut shard, founded) =
            (Shard::default(), Arc::new(Group::found(&record, &first).unwrap()));
        (0..2000)
            .for_each(|at| _ = shard.groups.insert(group(at / 2, 1 + at % 2), founded.clone()));

        let (mut names, mut ids) = (Vec::new(), Vec::new());
        for word in 0..1000 {
            let name = ShortName::of(group(word, 2), device(word % 20, 5));
            let (no_group, no_member) =
                (ShortName { group: name.group + 1, ..name }, ShortName { sender: 20, ..name });
            names.extend([name, no_group, no_member]);
            ids.extend([(group(word, 1), device(word % 20, 0)), no_group.least()]);
            ids.push((group(word, 1), no_member.least().1));
        }
        assert_eq!(shard.look_up_all(&names), ids);
        assert!(names.iter().map(|it| shard.look_up(*it)).eq(ids));
    }
}
