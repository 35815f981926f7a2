//! The timeline's entries, and how a request ends.

use hawser_client::conversation::{Conversation, amended_record};
use hawser_client::native::Ticket;
use hawser_client::timeline::{Cause, Entry, Kind, Operation, Position, RollChange};
use hawser_client::{AskedBy, Askers, Label, Peer};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

use crate::message::Message;

/// Stands for a request that is on the device's disk, and will be carried out once.
#[uniffi::remote(Record)]
pub struct Ticket {
    /// Where.
    pub group: GroupId,
    /// What.
    pub operation: Operation,
}

/// Tells a ticket from the others of its group.
#[uniffi::remote(Enum)]
pub enum Operation {
    /// Creating the group.
    Creation,
    /// Sending a message.
    Message(u64),
    /// Changing the group.
    Intent(u64),
}

/// How a request has succeeded.
#[derive(uniffi::Record)]
pub struct Outcome {
    /// False if there was nothing to do, such as adding a person who is a member.
    pub changed: bool,
    /// A message's record.
    pub record: Option<u64>,
}

/// One thing that happened in a group.
#[derive(uniffi::Record)]
pub struct Event {
    /// Counts a device's events from 1, across all its groups.
    pub position: u64,
    /// Where.
    pub group: GroupId,
    /// When, in milliseconds since 1970.
    pub time_ms: u64,
    /// The request of this device's that it ends, if any.
    pub ticket: Option<Ticket>,
    /// What.
    pub kind: EventKind,
    /// For `Joined` and `Removed`: the other person who asked for that, if any is known to have.
    #[uniffi(default = None)]
    pub asker: Option<Peer>,
}

/// The people whom one member asked to have added, or removed.
#[uniffi::remote(Record)]
pub struct AskedBy {
    /// That member.
    pub by: Peer,
    /// Their handles.
    pub people: Vec<String>,
}

/// The kinds of event. Each `reason` is fit to show to a person.
#[derive(uniffi::Enum)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum EventKind {
    /// A message as it was sent, by this device or another.
    Posted { message: Message },
    /// The message in this record may have been edited, deleted or reacted to. Read it again.
    Amended { record: u64 },
    /// This device has made the group, been added to it, or got new keys after a gap.
    Joined,
    /// The group has new keys, and these devices have joined and left. The rest are handles: of those
    /// devices' owners who are in the group both before and after, and of the people who were added
    /// (`reserved`) or removed (`struck`) while they had no device. The last four say who asked
    /// for that, who left of their own accord, and who chose new rules.
    Committed {
        added: Vec<Peer>,
        removed: Vec<Peer>,
        staying: Vec<String>,
        reserved: Vec<String>,
        struck: Vec<String>,
        added_by: Vec<AskedBy>,
        removed_by: Vec<AskedBy>,
        left: Vec<String>,
        policy_by: Option<Peer>,
    },
    /// The group has a new name or topic.
    Renamed { author: Peer, name: String, topic: String },
    /// This device is no longer in the group.
    Removed,
    /// The user has declined the group.
    Declined,
    /// The group has become unconfirmed.
    Unconfirmed,
    /// A request has succeeded, or there is nothing to show at this position.
    Done,
    /// A request has failed. If it was a message, these were its words.
    Failed { reason: String, text: Option<String> },
    /// Some of an addition or a removal was done, and the rest has failed.
    Partial { reason: String },
    /// A request may or may not have succeeded, and the device will never know.
    Unknown { reason: String, text: Option<String> },
    /// A removal went ahead of so many queued messages, which those removed will miss.
    Overtaken { count: u64 },
    /// A message could not be decrypted. Its sender is only the relay's word.
    Undecryptable { sender: Peer },
    /// Messages are missing here.
    Gap { reason: String },
    /// Messages from here on will come later.
    Delayed { reason: String },
    /// A relay has served what no honest relay would.
    Alarm { reason: String },
}

impl From<Entry> for Outcome {
    fn from(entry: Entry) -> Self {
        let record = match &entry.kind {
            Kind::Message(message) => message.record,
            Kind::Disappeared { record, .. } => *record,
            _ => None,
        };
        Self { changed: entry.kind != Kind::Done { epoch: None }, record }
    }
}

impl From<(Position, Entry)> for Event {
    fn from((position, entry): (Position, Entry)) -> Self {
        let Entry { group, time_ms, ends, .. } = entry;
        let ticket = ends.map(|operation| Ticket { group, operation });
        let asker = match &entry.kind {
            Kind::Epoch { cause: Cause::Added { by }, .. } | Kind::Removed { by, .. } => by.clone(),
            _ => None,
        };
        Self { position, group, time_ms, ticket, kind: EventKind::of(position, entry), asker }
    }
}

impl EventKind {
    fn of(position: Position, entry: Entry) -> Self {
        let text = |payload: Option<&[u8]>| Payload::parse(payload?)?.as_text().map(String::from);
        match entry.kind {
            Kind::Message(_) | Kind::Reapplied(_) => {
                let amended = amended_record(&entry).map(|record| Self::Amended { record });
                let mut conversation = Conversation::new(entry.group);
                let message = conversation.push(position, entry).and_then(Message::of);
                message.map(|message| Self::Posted { message }).or(amended).unwrap_or(Self::Done)
            }
            Kind::Epoch {
                cause: Cause::Commit { added, removed, staying, roll, askers, .. },
                ..
            } => {
                let RollChange { reserved, struck, .. } = *roll;
                let Askers { added_by, removed_by, left, policy_by } = *askers;
                Self::Committed {
                    added,
                    removed,
                    staying,
                    reserved,
                    struck,
                    added_by,
                    removed_by,
                    left,
                    policy_by,
                }
            }
            Kind::Epoch { .. } => Self::Joined,
            Kind::Renamed { by, name } => {
                let Label { name, topic } = Label::parse(&name);
                Self::Renamed { author: by, name: name.into(), topic: topic.into() }
            }
            Kind::Removed { .. } | Kind::Forgotten { .. } => Self::Removed,
            Kind::Corrected { record } => Self::Amended { record },
            Kind::Declined { .. } => Self::Declined,
            Kind::Unconfirmed { .. } => Self::Unconfirmed,
            Kind::Done { .. } | Kind::Disappeared { .. } => Self::Done,
            Kind::Failed { reason, payload } => {
                Self::Failed { reason, text: text(payload.as_deref()) }
            }
            Kind::Partial { reason } => Self::Partial { reason },
            Kind::Unknown { reason, payload } => {
                Self::Unknown { reason, text: text(payload.as_deref()) }
            }
            Kind::Overtaken { count } => Self::Overtaken { count: count as u64 },
            Kind::Undecryptable { sender, .. } => Self::Undecryptable { sender },
            Kind::Gap { reason, .. } => Self::Gap { reason },
            Kind::Outdated { message, .. } => Self::Gap {
                reason: hawser_client::timeline::Message::outdated_reason(&message.sender),
            },
            Kind::Delayed { reason, .. } => Self::Delayed { reason },
            Kind::Alarm { reason, .. } => Self::Alarm { reason },
        }
    }
}
