//! What the sequencer asks of its node.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::{Addition, GapAnswer, Lookup, Notice};
use hawser_protocol::{About, DeviceId, Ending, GroupId};

use crate::history::Stream;
use crate::job::{Debt, Job};
use crate::layout::ShardId;
use crate::origin::Origin;
use crate::trees::Tree;

/// What an entry must wait for, so that a deposed leader writes no message after its successor's removal.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fence {
    /// Nothing.
    #[default]
    None,
    /// It is a message, so a majority must confirm that this leader had no successor when it came.
    Confirmation,
}

/// Something for the node to do. Outputs must be acted on in order.
#[expect(missing_docs, reason = "each variant explains its fields")]
pub enum Output {
    /// Append this entry to the log of a shard that this node leads.
    Propose { shard: ShardId, entry: Bytes, fence: Fence },
    /// Keep this in history, durably. Every node is told the same.
    Append {
        shard: ShardId,
        stream: Stream,
        number: u64,
        time_ms: u64,
        bytes: Bytes,
        is_key_history: bool,
    },
    /// Push a committed record to the devices on this node that follow its group.
    Publish(Published),
    /// Tell a device, wherever it is connected. Losing this costs only a retry.
    Notify { to: Origin, notice: Box<Notice> },
    /// Answer this Lookup as any other for which this shard has been read. Every node is told the same.
    Lookup { origin: Origin, lookup: Box<Lookup>, shard: ShardId },
    /// Read these items of a stream, and answer with `handle_read` or `handle_failed_read`.
    Read { ticket: Ticket, shard: ShardId, stream: Stream, numbers: RangeInclusive<u64> },
    /// Run this off the node's thread, and answer with `handle_done`.
    Job(Job),
    /// Ask every node, this one included, for a sample of the devices that are following this
    /// group and are up to date. Pass each answer to `handle_present`.
    /// Devices on slow links are passed over, unless it `is_repeat`: the others may be of no use.
    PresenceQuery { group: GroupId, is_repeat: bool },
    /// Tell every node, this one included, whether any device is due a seat in this group. That is
    /// repeated at least every minute while members are being looked for.
    SeatsDue(GroupId, bool),
    /// The shard's history from before this time may go, and its key history from before the other.
    /// Every node is told the same.
    Expire { shard: ShardId, before_ms: u64, key_history_before_ms: u64 },
    /// Tell the operator that this group's tree cannot be read from history, and that its members are
    /// being asked for it.
    TreeUnreadable(GroupId),
    /// Tell this device on each connection that it has to this node. Every node is told the same.
    Push { to: DeviceId, notice: Box<Notice> },
    /// Close this device's connections to this node: it has been revoked, or has expired.
    Revoked(DeviceId, Ending),
}

/// A committed record, with what a gateway needs to know about it.
#[derive(Debug, Clone)]
pub struct Published {
    /// Its group.
    pub group: GroupId,
    /// Its number.
    pub number: u64,
    /// The group's epoch after it.
    pub epoch: u64,
    /// The encoded `Record`.
    pub record: Bytes,
    /// If it is a commit or a creation: who made it.
    pub author: DeviceId,
    /// Devices whose seat begins with it.
    pub added: Vec<DeviceId>,
    /// Devices for which it is the last.
    pub removed: Vec<DeviceId>,
}

/// What a read is for. The node only hands it back.
pub struct Ticket(pub(crate) Purpose);

pub(crate) enum Purpose {
    Tree { group: GroupId, epoch: u64 },
    Welcome { to: Origin, about: About, tree: Arc<Tree>, debt: Debt },
    KeyPackage { to: Origin, about: About, device: DeviceId, number: u64 },
    GapAnswer { to: Origin, answer: GapAnswer, number: u64, debt: Debt },
    Addition { group: GroupId, addition: Addition, number: u64 },
    Reseat { group: GroupId, epoch: u64, device: DeviceId },
}
