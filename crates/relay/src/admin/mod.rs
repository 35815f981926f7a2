//! How an operator speaks to a node.
//!
//! An [`Order`] is JSON, posted to the node's administrative port over TLS. Both sides show
//! certificates from the federation's root, and the caller's must be the operator's. Every order
//! can be repeated safely, and none waits for its effect: the caller watches for that.

pub mod backup_file;
mod edge_status;
mod impairment;
mod operator;
pub(crate) mod pass;
mod status;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
pub use hawser_archive::{DiskSpace, Forecast, Obstacle, Readability, SpaceLevel};
use hawser_protocol::wire::{Amendment, ClerkRevocation, Grant, Retention};
use hawser_protocol::{DeviceId, GroupId};
pub use hawser_sequencer::{
    AccountQuery, AccountReport, BackupCursor, Decree, DepartureReport, DeviceReport, FailedTurns,
    GroupReport, HaltCause, HaltCounts, HaltReport, InvitationReport, NamedDevice, Phase, Rollback,
    TreeReport,
};
use serde::{Deserialize, Serialize};

pub use self::edge_status::EdgeStatus;
pub use self::impairment::Impairment;
pub(crate) use self::impairment::is_indispensable;
pub use self::operator::{Operator, OrderError};
pub use self::status::{
    ArchiveStatus, Condition, NodeState, NodeStatus, ShardStatus, Status, WebCertificate,
};
use crate::federation::{Member, Uid};

/// Where orders are posted. It names their version.
pub(crate) const PATH: &str = "/v1/order";

/// A change that was waiting on a node when it was called off. A leader may have logged it already.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawn {
    /// The id of the node that it is about.
    pub node: u16,
    /// That node with its new addresses, if it is a move.
    pub moved: Option<Member>,
}

/// What an operator can ask. An order that changes the list of nodes is answered with whether it is
/// on record, where only a later order can undo it.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// Answered with a [`Status`].
    Status,
    /// Has a node join, or ends its draining or leaving.
    Add(Member),
    /// Gives a node new addresses.
    Move(Member),
    /// Moves devices and leadership off a node, which keeps its votes and its history.
    Drain(Uid),
    /// Has a node leave, once history is safe without it.
    Remove(Uid),
    /// Accepts that the cluster has called off a node's joining or leaving.
    Acknowledge(Uid),
    /// Stops counting a node as new, so that no change waits for it to have been listed for long enough.
    SkipWait(Member),
    /// Strikes a node off at once, and for good.
    DeclareDead(Uid),
    /// Gives changes of the nodes as one compare-and-set on the version of the list that the operator
    /// read. They are refused if a later version has touched any of their nodes. A change that is
    /// given by itself goes by the version that the node has.
    Since(u64, Vec<Order>),
    /// Makes no change, and is answered with the [`Status::completion_delay_s`] that these would have.
    Rehearse(Vec<Order>),
    /// Calls off every joining and leaving, and voids the changes that are not recorded yet, if the
    /// list is still at this version. Answered with a [`Withdrawn`] for each that waited on the node.
    CallOff(u64),
    /// Lets the node take part in a cold start though it has restarted.
    Resume,
    /// Says that this time has come, in milliseconds since 1970, so that clocks which leapt to it are right.
    ConfirmTime(u64),
    /// Says what the sender's clock shows. No person has answered for that, so nothing expires by it.
    OfferTime(u64),
    /// Has a cold start go without these nodes, if only the node's configuration lists them.
    NotMembers(Vec<Uid>),
    /// Stops holding up the invitations from before a cold start, in the shards that the node leads.
    EndHold {
        /// The time by the operator's clock, since 1970.
        time_ms: u64,
        /// Whether the disks were backups. The open invitations must then have been cancelled.
        was_restored: bool,
    },
    /// Ends the report of the [`Rollback`]s that had ended by this time, in the shards that the node leads.
    AcknowledgeRollbacks(u64),
    /// Answered with a [`GroupReport`], if there is such a group.
    Group(GroupId),
    /// Answered with a [`HaltReport`] for each of the first halted groups that the node leads.
    Halted,
    /// Bars a person from committing in a group. Answered with whether that is saved yet, which it
    /// can be only on the group's leader, or else with why it cannot be done.
    Suspend {
        /// The group in which the person may not commit.
        group: GroupId,
        /// Any of the person's devices that is a member.
        device: DeviceId,
        /// When the suspension ends. Zero lifts it.
        until_ms: u64,
    },
    /// Answered with a list of [`AccountReport`].
    Accounts(AccountQuery),
    /// Registers the authority's invitation.
    Register(Grant),
    /// Submits the authority's change to an account.
    Amend(Amendment),
    /// Submits the authority's change to how long records are kept.
    Retain(Retention),
    /// Revokes a clerk in the shards that the node leads. Answered with whether all shards have that.
    RevokeClerk(ClerkRevocation),
    /// Finishes an upgrade, if the node leads shard 0, and every node is up and supports this version.
    RaiseVersion(u32),
    /// Logs a decree, if the node leads shard 0. Answered with whether the node has applied it.
    Decree(Decree),
    /// Asks the edge with this name in its certificate to drain, if the node feeds it.
    DrainEdge(String),
    /// Answered with a shard's encoded `BackupPage`, and the cursor of its next if there is one.
    Backup(u16, BackupCursor),
    /// Has the leader of its shard take a step. Unlike other orders, it is answered once that is saved.
    Restore {
        /// An encoded `RestoreStep`.
        step: Base64,
        /// The authority's.
        signature: Base64,
    },
}

impl Order {
    /// Whether it reads or changes the directory, and so is refused until the cluster is [open](Phase).
    /// A decree is not, as a cold start may need one, and a restore only adds to them.
    pub(crate) fn needs_directory(&self) -> bool {
        use Order::{Accounts, Amend, Backup, Register, Retain, RevokeClerk};
        matches!(
            self,
            Accounts(_) | Amend(_) | Backup(..) | Register(_) | Retain(_) | RevokeClerk(_)
        )
    }
}

/// Bytes, as JSON carries many of them.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Base64(pub Vec<u8>);

impl From<Base64> for String {
    fn from(bytes: Base64) -> Self {
        STANDARD.encode(bytes.0)
    }
}

impl TryFrom<String> for Base64 {
    type Error = base64::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        STANDARD.decode(text).map(Self)
    }
}
