//! What a person is shown of a group: its messages, and what happened between them.
//!
//! A driver appends a [`TimelineWriter`]'s entries in the transaction that saves the batch which
//! they came from, so whoever reads on from a [`Position`] sees each entry once, however often
//! either of them is killed. An entry never moves, and changes only when its words are
//! [erased](crate::conversation::Conversation::take_erasures).
//!
//! A device's own message enters when the log has it, so all members list messages in one order.
//! Until then it is in [`GroupView::unsent`](hawser_device::GroupView::unsent). The exception is a message
//! that was [delayed](Kind::Delayed), which enters when it can be read, with the log's time.

mod cause;
mod gaps;
mod operations;
mod released;
mod removal;
mod timeline_writer;

use bytes::Bytes;
use hawser_device::internal::{decode, encode};
use hawser_device::{IntentId, LoadError, MessageId, Peer};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Attachment, Payload};
use serde::{Deserialize, Serialize};

pub use cause::{Cause, RollChange};
pub use operations::Operations;
pub use timeline_writer::TimelineWriter;

/// The version of a stored entry. It follows the group and the time, where release 0.1.0, whose
/// entries had no version, put an `Option`'s tag of 0 or 1.
const ENTRY_VERSION: u8 = 2;

/// The latest date of an entry, early in the year 9999. A relay could give one that no app can show.
pub(crate) const LATEST_MS: u64 = 253_370_764_800_000;

/// Counts a device's entries across all its groups, from 1 or from above its earlier history. 0 is
/// before the first.
pub type Position = u64;

/// The positions of [earlier history](crate::earlier). A store that has no room for that counts from 1.
pub const EARLIER: std::ops::RangeInclusive<Position> = 1 << 32..=1 << 48;
/// The `kept` of a [`Kind::Declined`] that erases all of a group, earlier history included.
pub(crate) const KEEP_NOTHING: Option<u64> = Some(u64::MAX);

/// One thing that happened in a group.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Where.
    pub group: GroupId,
    /// The log's time, or the device's for what has no place in the log.
    pub time_ms: u64,
    /// What this device had asked for, if this is how that ended. Each operation ends once.
    pub ends: Option<Operation>,
    /// What.
    pub kind: Kind,
}

/// Something that a device was told to do in a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// To create it.
    Creation,
    /// To send a message, or a new name.
    Message(MessageId),
    /// To change it.
    #[serde(rename = "Wish")]
    Intent(IntentId),
}

/// The kinds of entry. They are stored, so new ones go last.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// A message, this device's own or another's.
    Message(Message),
    /// The device entered an epoch.
    Epoch {
        /// Which.
        epoch: u64,
        /// See [`Entered::agreement`](hawser_device::Entered::agreement).
        agreement: [u8; 32],
        /// How.
        cause: Cause,
    },
    /// The device lost its seat.
    #[serde(with = "removal")]
    Removed {
        /// The first epoch that it is no part of.
        epoch: u64,
        /// Who asked for that, if it is known and was another person.
        by: Option<Peer>,
    },
    /// The group got a new name.
    Renamed {
        /// From whom.
        by: Peer,
        /// The name.
        name: String,
    },
    /// An operation succeeded. What it did has an entry of its own.
    Done {
        /// The epoch that did it, or `None` if there was nothing to do.
        epoch: Option<u64>,
    },
    /// An operation failed.
    Failed {
        /// Why, for people.
        reason: String,
        /// The message that was not sent, if it was one.
        payload: Option<Bytes>,
    },
    /// A message could not be decrypted.
    Undecryptable {
        /// Its place in the log.
        record: u64,
        /// Who sent it, according to the relay.
        sender: Peer,
    },
    /// Messages are missed from here until the next [`Kind::Epoch`], or one has disappeared that was
    /// never shown.
    Gap {
        /// The first record missed.
        from: u64,
        /// Why, for people.
        reason: String,
    },
    /// The relay served what no honest relay would.
    Alarm {
        /// The place in the log.
        record: u64,
        /// What was wrong, for people.
        reason: String,
    },
    /// The group became [unconfirmed](hawser_device::Status::Unconfirmed).
    Unconfirmed {
        /// The members that the device did not know there.
        strangers: Vec<Peer>,
    },
    /// The user declined the group, which was a request. That request's entries are to be erased.
    Declined {
        /// They are those after the entry with this [`Kind::seat_end`], or else all before this one but
        /// earlier history, which the request did not bring.
        kept: Option<u64>,
    },
    /// An operation may or may not have succeeded, and the device will never know.
    Unknown {
        /// Why, for people.
        reason: String,
        /// The message, if it was one.
        payload: Option<Bytes>,
    },
    /// A removal went ahead of messages that were queued before it, and those removed miss them.
    Overtaken {
        /// How many messages.
        count: usize,
    },
    /// A poisoned commit or Welcome delays the messages from here until the next [`Kind::Epoch`].
    /// Each comes later, as a [`Kind::Message`] or a [`Kind::Undecryptable`].
    Delayed {
        /// The record of that commit.
        from: u64,
        /// Why, for people.
        reason: String,
    },
    /// An edit, deletion or reaction that has had its entry, again, now that the delayed message which
    /// it is about has come.
    Reapplied(Message),
    /// Some of an addition or a removal was done, which has an entry of its own, and the rest failed.
    Partial {
        /// Why the rest failed, for people.
        reason: String,
    },
    /// What is left of this device's own message once it has disappeared, or if it is
    /// [passed over](Payload::is_passed_over): where it was saved.
    Disappeared {
        /// See [`Message::record`].
        record: Option<u64>,
        /// See [`Message::epoch`].
        epoch: Option<u64>,
    },
    /// The device lost its seat so long ago that the relays no longer know when.
    Forgotten {
        /// The first epoch that it did not enter. It may have had its seat for longer.
        unentered: u64,
    },
    /// An earlier message that has been edited, to words that the device lacks. It is shown as a
    /// [gap](Message::outdated_reason) until those, or later ones, come.
    Outdated {
        /// The message, with no words.
        message: Message,
        /// Any edit in this record or a later one will do.
        edited_in: u64,
    },
    /// Another device or a backup has told of a change to a message that was here, so it is to be read again.
    Corrected {
        /// The message's.
        record: u64,
    },
}

impl Kind {
    /// The message, if it is one, whether or not the device has its words.
    pub fn message(&self) -> Option<&Message> {
        match self {
            Self::Message(message) | Self::Outdated { message, .. } => Some(message),
            _ => None,
        }
    }

    /// If it ends a seat, the epoch by which a [`Kind::Declined`] refers to it.
    pub fn seat_end(&self) -> Option<u64> {
        match *self {
            Self::Removed { epoch, .. } | Self::Forgotten { unentered: epoch } => Some(epoch),
            _ => None,
        }
    }
}

/// A message that the log holds.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Message {
    /// Who sent it.
    pub sender: Peer,
    /// Its place in the log, the same for every member. `None` if that lies in a gap.
    pub record: Option<u64>,
    /// The epoch that it was encrypted for. A gap may have hidden that too.
    pub epoch: Option<u64>,
    /// An encoded [`Payload`], kept as it came so that a later version can read more of it.
    pub payload: Bytes,
}

impl Entry {
    /// The entry as a driver stores it.
    pub fn to_bytes(&self) -> Vec<u8> {
        let Self { group, time_ms, ends, kind } = self;
        encode(&(group, time_ms, ENTRY_VERSION, ends, kind))
    }

    /// The entry that was stored so.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, LoadError> {
        let (_, _, version): (GroupId, u64, u8) =
            postcard::from_bytes(bytes).map_err(|_| LoadError::Damaged)?;
        match version {
            0 | 1 => released::read(bytes),
            ENTRY_VERSION => {
                let (group, time_ms, _, ends, kind): (_, _, u8, _, _) = decode(bytes)?;
                Ok(Self { group, time_ms, ends, kind })
            }
            other => Err(LoadError::Format(other.into())),
        }
    }

    /// The file that it carries, if it is a message with one.
    pub fn file(&self) -> Option<Attachment> {
        Payload::parse(&self.kind.message()?.payload)?.as_file().cloned()
    }

    /// Whether it holds a message that is to disappear, sent or not.
    pub fn has_lifetime(&self) -> bool {
        let (Kind::Message(Message { payload, .. })
        | Kind::Failed { payload: Some(payload), .. }
        | Kind::Unknown { payload: Some(payload), .. }) = &self.kind
        else {
            return false;
        };
        Payload::parse(payload).is_some_and(|it| it.traits().lifetime_s > 0)
    }

    /// Whether it only repeats, of a step in starting a direct conversation, why a message in the same
    /// batch has failed. The user asked for no such step.
    pub fn repeats_refusal(&self, batch: &[Entry]) -> bool {
        let failures = || {
            let of_group = batch.iter().filter(|it| it.group == self.group);
            of_group.filter(|it| matches!(it.kind, Kind::Failed { .. })).filter_map(|it| it.ends)
        };
        self.group.is_direct()
            && matches!(self.kind, Kind::Failed { .. })
            && matches!(self.ends, Some(Operation::Creation | Operation::Intent(_)))
            && failures().any(|it| it == Operation::Creation)
            && failures().any(|it| matches!(it, Operation::Message(_)))
    }

    /// The message, if it is one that another device sent.
    pub fn incoming(&self) -> Option<&Message> {
        match &self.kind {
            Kind::Message(message) if self.ends.is_none() => Some(message),
            _ => None,
        }
    }
}

impl Message {
    /// Why an [outdated](Kind::Outdated) one from this sender is not shown, for people.
    pub fn outdated_reason(Peer { person, .. }: &Peer) -> String {
        format!(
            "one from {person} was edited after your backup, and this device lacks its new words"
        )
    }

    /// Its words, if it is text.
    pub fn text(&self) -> Option<String> {
        Payload::parse(&self.payload)?.as_text().map(String::from)
    }
}
