//! What a read mark passes, in the same terms whether a store keeps entries or items.

use hawser_device::Peer;
use hawser_protocol::wire::Payload;

use crate::conversation::{Body, Item, Words};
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
        /// Whether another device can be given it.
        nature: Nature,
    },
    /// Anything else.
    Notice(Kind),
}

/// What becomes of a message's line when history is sent to another device.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Nature {
    /// It is sent.
    Lasting,
    /// It is sent as a part of the message that it amends.
    Amendment,
    /// It stays behind, as one that is to disappear does.
    Local,
}

impl Line {
    /// For a store of entries.
    pub fn of_entry(entry: &Entry) -> Self {
        let Some(message) = entry.kind.message() else { return Self::Notice(entry.kind.clone()) };
        let payload = Payload::parse(&message.payload);
        let traits = payload.as_ref().filter(|it| it.kind.is_some()).map(Payload::traits);
        let is_deleted = traits.as_ref().zip(message.record).is_some_and(|(it, at)| it.erases(at));
        let nature = match traits {
            Some(it) if it.target.is_some() && !is_deleted => Nature::Amendment,
            Some(it) if it.lifetime_s == 0 => Nature::Lasting,
            Some(_) | None => Nature::Local,
        };
        Self::Message {
            sender: message.sender.clone(),
            record: message.record,
            epoch: message.epoch,
            is_deleted,
            nature,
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
                nature: match said.expires_ms.is_some() || said.words == Words::Unreadable {
                    true => Nature::Local,
                    false => Nature::Lasting,
                },
            },
        }
    }

    pub(crate) fn record(&self) -> Option<u64> {
        if let Self::Message { record, .. } = self { *record } else { None }
    }
}
