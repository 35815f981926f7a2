//! What a node and its gateways say to each other.
//!
//! Each direction must keep its order and lose nothing. Order is what makes delivery gap-free: a
//! [`Position`] is true at its place among the [`Publication`]s, so every record from its `head`
//! on is still to come. Only pages and ranges of [history](crate::history) may come late.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::{
    Follow, Notice, Offers, Relay, Request, Retention, Seat, Stalled, request,
};
use hawser_protocol::{DeviceId, Ending, GroupId};
use hawser_sequencer::{Layout, LoggedMessage, MessageRun};

pub use crate::balance::{Advice, Destination};
use crate::balance::{EdgeReport, Roster};

/// The most that a [`Page`] holds, unless its only record is larger.
pub const PAGE_BYTES: usize = 128 << 10;

/// A group, and the number of a record in it.
pub(crate) type Place = (GroupId, u64);

/// What devices are told by a relay with a stuck thread. As they leave it may recover, and keep the rest.
pub(crate) const STUCK: Stalled = Stalled { dial_every_ms: 2000 };
/// The briskest pace at which devices look elsewhere.
pub(crate) const CUT_OFF: Stalled = Stalled { dial_every_ms: 250 };
/// What they are told when no other node seems to be better off. They look in case that is wrong.
pub(crate) const ALL_STALLED: Stalled = Stalled { dial_every_ms: 60_000 };

/// One connection to one of a node's gateways. A running node does not use an id twice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

impl SessionId {
    /// The most sessions that one gateway can hold.
    pub const SLOTS: usize = 1 << 24;

    pub(crate) fn new(gateway: u8, slot: usize, serial: u32) -> Self {
        Self(u64::from(gateway) << 56 | (slot as u64) << 32 | u64::from(serial))
    }

    /// The gateway that holds the session.
    pub fn gateway(self) -> u8 {
        (self.0 >> 56) as u8
    }

    /// Its place in the order in which that gateway opened its sessions, which may wrap round.
    pub(crate) fn serial(self) -> u32 {
        self.0 as u32
    }

    /// A small index that no other open session of that gateway has.
    pub fn slot(self) -> usize {
        (self.0 >> 32) as usize % Self::SLOTS
    }
}

/// A session, and the device that has proved itself on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Caller {
    /// The connection.
    pub session: SessionId,
    /// Who is on it.
    pub device: DeviceId,
}

/// From a gateway to its node.
#[derive(Debug, Clone, PartialEq)]
pub enum Command {
    /// A request for the sequencer. A Hello's certificate and proof have been checked. From an edge
    /// that has a link key, a Hello's `proof` is the Challenge's nonce and then the device's proof.
    Request(Caller, Request),
    /// The same with its [tag](hawser_protocol::tags), as the device framed them. Only an
    /// [edge](crate::edge)'s gateway passes one on so.
    Tagged(Caller, Bytes),
    /// Asks for a [`Position`] for each cursor.
    Locate {
        /// Whose cursors they are.
        caller: Caller,
        /// Where it wants to read from.
        cursors: Vec<Follow>,
    },
    /// Asks for the Seats that a device's cursors do not cover.
    Offers(Caller, Offers),
    /// Asks for a [`Page`]. A repeat of a read that is still under way can only hasten it.
    Read {
        /// The gateway to answer.
        gateway: u8,
        /// The group whose history is wanted.
        group: GroupId,
        /// The first record wanted, which has been published.
        from: u64,
        /// About how much to read, up to [`PAGE_BYTES`].
        bytes: usize,
        /// How much a device has credit for after this page, which is worth reading ahead.
        ahead_bytes: usize,
        /// Whether a user is waiting for the group, so that it goes ahead of other backlogs.
        is_open: bool,
    },
    /// Asks for a [`Page`] only if it is in the node's memory. It is answered at once.
    Peek {
        /// The gateway to answer.
        gateway: u8,
        /// The group whose history is wanted.
        group: GroupId,
        /// The first record wanted, which has been published.
        from: u64,
        /// About how much to read, up to [`PAGE_BYTES`].
        bytes: usize,
    },
    /// Takes back a [`Command::Read`], whose answer may be on its way all the same.
    Withdraw {
        /// The gateway that asked.
        gateway: u8,
        /// The group that it asked about.
        group: GroupId,
        /// The record that it asked for.
        from: u64,
    },
    /// The answer to an [`Update::PresenceQuery`].
    Present {
        /// The node that asked.
        asker: u32,
        /// The group that it asked about.
        group: GroupId,
        /// Members that are connected and up to date.
        callers: Vec<Caller>,
    },
    /// Backlogs wait this many milliseconds for each turn. A relay's gateway repeats it while they do.
    Crowded(u32),
    /// How many sessions have a long backlog. An edge's gateway repeats it until that is none.
    Readers {
        /// The gateway that has them.
        gateway: u8,
        /// How many.
        count: u32,
    },
    /// What an edge says of itself. Its relay fills in its name, from its certificate.
    EdgeReport(String, Box<EdgeReport>),
    /// A session that had sent a Hello has ended. Only an [edge](crate::edge)'s gateway says so.
    Closed(SessionId),
}

/// From a node to its gateways.
#[derive(Debug, Clone, PartialEq)]
pub enum Update {
    /// The next record of a group.
    Publish(Publication),
    /// The next records of many groups, all of them messages. Gateways share one copy, since at
    /// scale each has followers for few of them.
    Messages(Arc<Vec<MessageRun>>),
    /// A notice for one session, if it is still open.
    Notify(Caller, Box<Notice>),
    /// An answer to [`Command::Locate`].
    Position(SessionId, Position),
    /// The answer to this gateway's [`Command::Read`] or [`Command::Peek`].
    Page(u8, Page),
    /// Asks for a random few of a group's members that could take a turn now.
    PresenceQuery {
        /// The node that asks.
        asker: u32,
        /// The group that it leads.
        group: GroupId,
        /// The most to name.
        count: usize,
        /// Whether an earlier answer has not helped, so that members on slow links count too.
        is_repeat: bool,
    },
    /// Whether any device is due a seat in a group, by its leader.
    SeatsDue(GroupId, bool),
    /// Tell a device on each of its open sessions.
    Push(DeviceId, Box<Notice>),
    /// A device must be cut off, as it has ended in this way.
    Revoked(DeviceId, Ending),
    /// The relays that devices should use.
    Relays(Arc<[Relay]>),
    /// How long records are kept, now that this has changed.
    Retention(Box<Retention>),
    /// The version in force, now that this has changed.
    Version(u32),
    /// Where devices should go, until the next such update.
    Advice(Arc<Advice>),
    /// For the node's edges: the load of those that they may send devices to.
    Roster(Arc<Roster>),
    /// The edges that must be cut off, now that these have changed.
    RevokedEdges(Arc<BTreeSet<String>>),
    /// The node takes no more devices, but keeps those that it has while they find another.
    Parting,
    /// The node is out of touch. It takes no more devices, and gives those that it has only new
    /// records and this notice. It may follow itself.
    Stalled(Option<Stalled>),
    /// The node's thread is stuck. This alone comes from the consensus thread, and stalls a gateway
    /// that is taking devices.
    Stuck,
    /// The stall is over.
    Resumed,
    /// The node may have missed a revocation in these shards. It treats their accounts' devices as it
    /// does all in a stall, until the next such update.
    Stale(Layout, Arc<[u16]>),
    /// Whether the node takes devices. `false` also sheds those that it has.
    Serving(bool),
    /// An [edge](crate::edge) has a new relay, which is serving, and knows nothing of its sessions.
    NewRelay,
    /// What an edge's nonces must end with from now on. It is empty if its relay is of version 6.
    LinkKey(Bytes),
    /// An edge's relay has ended a session.
    Dismiss(Caller),
}

impl Update {
    /// The one gateway that this is for, or `None` if it is for all.
    pub fn gateway(&self) -> Option<u8> {
        match self {
            Self::Notify(Caller { session, .. }, _)
            | Self::Dismiss(Caller { session, .. })
            | Self::Position(session, _) => Some(session.gateway()),
            Self::Page(gateway, _) => Some(*gateway),
            Self::Publish(_)
            | Self::Messages(_)
            | Self::PresenceQuery { .. }
            | Self::SeatsDue(..)
            | Self::Push(..)
            | Self::Revoked(..)
            | Self::Relays(_)
            | Self::Retention(_)
            | Self::Advice(_)
            | Self::Roster(_)
            | Self::RevokedEdges(_)
            | Self::Parting
            | Self::Stalled(_)
            | Self::Resumed
            | Self::Stale(..)
            | Self::Stuck
            | Self::NewRelay
            | Self::LinkKey(_)
            | Self::Version(_)
            | Self::Serving(_) => None,
        }
    }
}

/// A committed record.
#[derive(Debug, Clone, PartialEq)]
pub struct Publication {
    /// The group whose log it is in.
    pub group: GroupId,
    /// Its place in that log.
    pub number: u64,
    /// The encoded Record, shared by all its readers.
    pub record: Bytes,
    /// Set if it begins or ends seats.
    pub seating: Option<Arc<Seating>>,
}

impl Publication {
    /// The record is copied, as one that a device leaves unread must not keep its whole run in memory.
    pub fn of_message(run: &MessageRun, message: &LoggedMessage) -> Self {
        let LoggedMessage { group, number, .. } = *message;
        let record = Bytes::copy_from_slice(&run.records[message.range()]);
        Self { group, number, record, seating: None }
    }
}

/// The seats that a record begins and ends.
#[derive(Debug, Clone, PartialEq)]
pub struct Seating {
    /// What to tell those that it adds.
    pub offer: Seat,
    /// Devices that may read what follows it.
    pub added: Vec<DeviceId>,
    /// Those of them that were members before, each with its [`Seat::previous`].
    pub returning: BTreeMap<DeviceId, u64>,
    /// Those of them that take places which were on the roll already, each with an offer of its own.
    pub placed: BTreeMap<DeviceId, Seat>,
    /// Devices for which it is the last record.
    pub removed: Vec<DeviceId>,
}

/// Where a cursor stands in a group's log, as this node has it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Position {
    /// The cursor that was asked about.
    pub cursor: Follow,
    /// The first record not yet published. Zero for a group that is unknown here.
    pub head: u64,
    /// The group's epoch at the head.
    pub epoch: u64,
    /// The number of the device's next message there, if it is a member.
    pub sequence: Option<u64>,
    /// What the device may read from there.
    pub access: Access,
}

/// What a device may read from a cursor on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Everything, until a record removes it.
    Open,
    /// The records before this one, the last of which removed it. There may be none left.
    Until(u64),
    /// Nothing: no seat that this node knows of holds the cursor.
    None,
    /// Nothing: the log has lost the record that the device last read.
    RolledBack,
}

/// A stretch of a group's history.
#[derive(Debug, Clone, PartialEq)]
pub struct Page {
    /// The group that was asked about.
    pub group: GroupId,
    /// The record that was asked for.
    pub from: u64,
    /// What was found there.
    pub content: Content,
}

/// What a read of history found.
#[derive(Debug, Clone, PartialEq)]
pub enum Content {
    /// Encoded Records, consecutive from the one asked for.
    Records(Vec<Bytes>),
    /// The record has expired, as have all before this one.
    Expired(u64),
    /// Too few nodes answered. Ask again later.
    Unavailable,
    /// A [peek](Command::Peek) has found nothing.
    NotInMemory,
}

/// Whether a cursor lies in or beyond the seat that this record gave. A seat's records begin after
/// that one, except that a group's creator reads record 0 as its acknowledgement.
pub(crate) fn has_entered(cursor: u64, seat_record: u64) -> bool {
    cursor > seat_record || seat_record == 0
}

/// Whether the leader must be sent a Sleep when a session ends that has made this request. The gateway
/// sends that, or the feeder if an edge is lost.
pub(crate) fn calls_for_sleep(request: &request::Kind) -> bool {
    matches!(request, request::Kind::PushReport(_))
}
