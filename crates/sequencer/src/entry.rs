//! What a leader puts in its shard's log.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::{
    BlockList, NodeCount, Policy, PushCursor, PushSubscription, Retention, Stamp,
};
use hawser_protocol::{AccountId, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use crate::decree::Decree;
use crate::ending_mark::EndingMark;
use crate::layout::ShardId;
use crate::origin::Origin;
use crate::places::PlaceUpdates;
use crate::reseats::Reseats;
use crate::stamp_key::{BranchId, StampKey};

#[derive(Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub(crate) time_ms: u64,
    /// How late the entries before it may have been committed, if its leader is in doubt.
    pub(crate) delayed_ms: Option<u64>,
    pub(crate) action: Action,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Action {
    /// An encoded `Record`, with a transition if it begins an epoch.
    Record(Bytes, Option<Box<Transition>>),
    /// A silent group's tree again, so that the history under its last checkpoint can expire.
    Checkpoint {
        group: GroupId,
        epoch: u64,
        checkpoint: Bytes,
    },
    /// An entry for an account's device list, whose rules decide as it is applied.
    List {
        account: AccountId,
        /// An encoded `ListEntry`, without its place and time. Its signatures have been checked.
        entry: Bytes,
        /// The skeleton of the handle that it names, if any. The leader works this out, so that
        /// applying an entry does not depend on a node's Unicode tables.
        skeleton: String,
    },
    /// An operator sets when these devices' suspensions in a group end.
    Suspend {
        group: GroupId,
        until: Vec<(DeviceId, u64)>,
    },
    /// The leader could not read this checkpoint of a silent group, to write it again.
    RefreshFailed {
        group: GroupId,
        checkpoint: u64,
    },
    Stock {
        device: DeviceId,
        batch: u64,
        one_time: Vec<Bytes>,
        last_resort: Bytes,
        /// When the first of the one-time packages expires.
        expires_ms: u64,
    },
    Claim {
        device: DeviceId,
        claimer: DeviceId,
        /// The claimer's owner.
        person: AccountId,
        id: u64,
    },
    /// The next slice of a sweep, which forgets what has passed out of retention.
    Sweep,
    /// Once this is committed, its leader knows that it has missed nothing earlier.
    Barrier,
    /// A leader's first entry, or its first after a long step of the time. The shard keeps the key if it has none yet.
    Lead(StampKey),
    /// A device has shown an authentic record with this time, which the log does not have.
    Rollback {
        lost_ms: u64,
    },
    /// The operator knows of the rollbacks that had ended by this time.
    AcknowledgeRollbacks {
        until_ms: u64,
    },
    /// The authority has changed how long records are kept. Its signature has been checked.
    Retain(Retention),
    /// The leader has applied these shards' revocations and expiries up to these marks.
    AcknowledgeEndings(Vec<(ShardId, EndingMark)>),
    /// An encoded `Record` of a message that should wake devices.
    AlertingMessage(Bytes, Alert),
    Push(DeviceId, PushAction),
    /// Replaces an account's block list, if its version is higher. It is only read.
    Block(AccountId, Arc<BlockList>),
    /// An encoded `Record` of a commit, with its transition and that transition's `places`.
    RollCommit(Bytes, Box<Transition>, PlaceUpdates),
    /// The shard's device lists take nothing more from the clerk who has this public key.
    RevokeClerk(Bytes),
    /// Whether, from here on, the log's time may be behind, as no majority of clocks agree on it.
    DoubtClocks(bool),
    /// As [`Self::List`], for an entry that must be [admitted](hawser_protocol::Account::admit). A
    /// recovery code's enrolment comes with the entries that revoke the earlier devices.
    Admit {
        account: AccountId,
        entry: Bytes,
        revocations: Vec<Bytes>,
        skeleton: String,
    },
    /// Adds to an account's block list.
    MergeBlocks(AccountId, Arc<BlockList>),
    /// While the log's time is in doubt, a clock is this many milliseconds ahead of it.
    ClockLag(u64),
    /// Its signature has been checked.
    Decree(Decree),
    /// A device renews its hold on history, or ends it.
    Hold(DeviceId, bool),
    /// As [`Self::Sweep`], while some device holds the history from this time on.
    HeldSweep(u64),
    /// As [`Self::Checkpoint`], just before a commit that is too large to bring its own.
    CheckpointBeforeCommit {
        group: GroupId,
        epoch: u64,
        checkpoint: Bytes,
    },
    /// A Claim's Lookup. It changes nothing, but a node that applies it has missed nothing that this
    /// shard had committed when the nonce was drawn.
    LookUpOwner {
        asker: Origin,
        device: DeviceId,
        nonce: u64,
        node_count: Option<NodeCount>,
    },
    /// An encoded `RestoreStep`. Its signature has been checked.
    Restore(Bytes),
    /// An encoded `LastKnown`, from this device.
    LastKnown(Origin, Bytes),
    /// Lets a device make a frozen group's successor, if the last one permitted is that which it `replaces`.
    PermitRestart {
        to: Origin,
        group: GroupId,
        epoch: u64,
        replaces: Option<GroupId>,
        successor: GroupId,
    },
    /// As [`Self::Lead`], and begins a branch for the cold start that drew this mark.
    Branch {
        key: StampKey,
        id: BranchId,
        mark: u64,
    },
    /// A device has shown this authentic stamp, whose record the leader did not find on its branches.
    StampShown(Stamp),
    /// Only a wall clock says that this span of the log's time has passed, so it ages no history.
    SkipTime(Range<u64>),
    /// A frozen group's restart from this epoch is to wait for these devices of its admins too.
    AwaitDevices {
        group: GroupId,
        epoch: u64,
        devices: Vec<DeviceId>,
    },
    /// An encoded `Revocation`, whose signatures have been checked. If its list lacks it, it was lost
    /// before the relays resumed at this time.
    TakeBack {
        evidence: Bytes,
        resumed_ms: u64,
    },
    /// A device has renewed at this time by the clocks, which the log's has yet to reach. The entry is as in [`Self::List`].
    KeepRenewal {
        device: DeviceId,
        made_ms: u64,
        entry: Bytes,
    },
}

/// What is logged with such a message, but not sent to members.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Alert {
    /// The low half of the id of the sender's account, which this shard's own directory may not hold.
    /// It serves only to tell one member's account from another's.
    pub(crate) sender: u64,
    pub(crate) mentions: Vec<DeviceId>,
}

/// A change to what is known of one device's push subscription.
#[derive(Serialize, Deserialize)]
pub(crate) enum PushAction {
    /// The cursors are in order of group.
    Report {
        subscription: Arc<PushSubscription>,
        wakefulness: Wakefulness,
        cursors: Vec<PushCursor>,
    },
    Unsubscribe,
    /// A push to the subscription with this serial needs no further try.
    Sent {
        serial: u64,
        group: GroupId,
        record: u64,
        /// When the latest alert that it stands for was logged.
        alert_ms: u64,
        is_mention: bool,
    },
    /// That subscription is dead.
    Drop {
        serial: u64,
    },
}

/// What a report says of its device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Wakefulness {
    Asleep,
    Awake,
    /// Its connection has closed or fallen silent, and the leader has repeated its last cursors.
    PresumedAsleep,
    /// It is asleep, but still reads on this connection, and reports none of that until it leaves.
    Connected {
        node: u32,
        session: u64,
    },
}

/// What is saved with the record that begins an epoch, in the same entry, but not sent to every
/// member. Only the leader has the tree, so this also tells the others what the commit meant.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Transition {
    pub(crate) group_info: Bytes,
    /// Encoded `Welcomes`.
    pub(crate) welcomes: Option<Bytes>,
    /// An encoded `Checkpoint` of the new epoch.
    pub(crate) checkpoint: Option<Bytes>,
    pub(crate) policy: Option<Policy>,
    pub(crate) closes_window: bool,
    /// The hash of the new epoch's public state.
    pub(crate) state_hash: [u8; 32],
    /// What the group remembers from now on, if this commit reseats its members.
    pub(crate) reseats: Option<Reseats>,
    /// Only release 0.1.0 filled this in, and nothing reads it.
    pub(crate) unused: Vec<(DeviceId, DeviceId)>,
    /// They are stored by [`Action::RollCommit`].
    #[serde(skip)]
    pub(crate) places: PlaceUpdates,
    /// The members of a new group.
    pub(crate) founders: Vec<DeviceId>,
    /// The account of a new group's creator, which this shard's own directory may not hold.
    pub(crate) maker: Option<AccountId>,
}
