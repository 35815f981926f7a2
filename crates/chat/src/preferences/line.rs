//! What a read mark passes, in the same terms whether a store keeps entries or items.

use hawser_device::Peer;
use hawser_protocol::wire::Payload;

use crate::conversation::{Body, Item};
use crate::timeline::{Entry, Kind};

/// One thing in a group's timeline, without its words.
#[derive(Debug, Clone, PartialEq)]
pub enum Line {
    /// A message, or an amendment of one.
    Message {
        /// Who sent it.
        sender: Peer,
        /// See [`Message::record`](crate::timeline::Message::record).
        record: Option<u64>,
        /// See [`Message::epoch`](crate::timeline::Message::epoch).
        epoch: Option<u64>,
        /// Whether it has been deleted, so that nothing is left to read.
        is_deleted: bool,
    },
    /// Anything else.
    Notice(Kind),
}

impl Line {
    /// For a store of entries.
    pub fn of_entry(entry: &Entry) -> Self {
        let Kind::Message(message) = &entry.kind else { return Self::Notice(entry.kind.clone()) };
        let erases =
            |record| Payload::parse(&message.payload).is_some_and(|it| it.traits().erases(record));
        Self::Message {
            sender: message.sender.clone(),
            record: message.record,
            epoch: message.epoch,
            is_deleted: message.record.is_some_and(erases),
        }
    }

    /// For a store of items.
    pub fn of_item(item: &Item) -> Self {
        match &item.body {
            Body::Notice(kind) => Self::Notice(kind.clone()),
            Body::MessageView(said) => Self::Message {
                sender: said.sender.clone(),
                record: said.record,
                epoch: said.epoch,
                is_deleted: said.words.is_deleted(),
            },
        }
    }

    pub(crate) fn record(&self) -> Option<u64> {
        if let Self::Message { record, .. } = self { *record } else { None }
    }
}
