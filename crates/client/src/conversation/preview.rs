//! A [`Preview`] as it is shown.
//!
//! It reaches the end of the log, so it holds every edit and deletion of its own messages. It has no
//! timers, so it shows no disappearing message's words.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::wire::{Payload, Text, payload};
use hawser_protocol::{DeviceId, GroupId};

use super::{Conversation, DISAPPEARING, amended_record};
use crate::event::Received;
use crate::preview::Preview;
use crate::timeline::{Entry, Kind, LATEST_MS, Operation, message};

impl Preview<'_> {
    /// The records of its disappearing messages.
    pub(crate) fn disappearing(&self) -> impl Iterator<Item = u64> {
        let disappears = |it: &&Received| {
            let kind = Payload::parse(&it.payload).and_then(|it| it.kind);
            matches!(kind, Some(payload::Kind::Text(text)) if text.lifetime_s > 0)
        };
        self.messages().filter(disappears).map(|it| it.record)
    }

    /// Its entries by record, without the words that have been deleted. Those of the device `me` end
    /// message 0, which stands for any.
    pub fn entries(&self, group: GroupId, me: DeviceId) -> BTreeMap<u64, Entry> {
        let hidden = BTreeSet::from_iter(self.disappearing());
        let (mut entries, mut conversation) = (BTreeMap::new(), Conversation::new(group));
        for received in self.messages() {
            let mut message = message(received);
            if hidden.contains(&received.record) {
                message.payload =
                    Payload::from(Text { body: DISAPPEARING.into(), ..Text::default() }).to_bytes();
            }
            let ends = (received.sender == me).then_some(Operation::Message(0));
            let time_ms = received.time_ms.min(LATEST_MS);
            let entry = Entry { group, time_ms, ends, kind: Kind::Message(message) };
            if amended_record(&entry).is_none_or(|target| !hidden.contains(&target)) {
                conversation.push(received.record, entry.clone());
                entries.insert(received.record, entry);
            }
        }
        entries.extend(conversation.take_erasures());
        entries
    }
}
