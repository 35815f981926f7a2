//! How an operator speaks to a node.
//!
//! An [`Order`] is JSON, posted to the node's administrative port over TLS. Both sides show
//! certificates from the federation's root, and the caller's must be the operator's. Every order
//! can be repeated safely, and only a restore waits for its effect: the caller watches for the others'.

mod operator;
mod page;
pub(crate) mod pass;
mod status;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
pub use hawser_archive::{DiskSpace, Forecast, Obstacle, Readability, SpaceLevel};
use hawser_protocol::wire::{Amendment, ClerkRevocation, Grant, Retention};
use hawser_protocol::{AccountId, DeviceId, GroupId};
pub use hawser_sequencer::{
    AccountQuery, AccountReport, DepartureReport, DeviceReport, FailedTurns, GroupReport,
    HaltCause, HaltCounts, HaltReport, InvitationReport, NamedDevice, Rollback, TreeReport,
};
use serde::{Deserialize, Serialize};

pub use self::operator::{Operator, OrderError};
pub use self::page::read_page;
pub use self::status::{ArchiveStatus, NodeState, NodeStatus, ShardStatus, Status, WebCertificate};
use crate::federation::{Member, OperatorCertificate, RevokedOperators, Uid};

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

/// What a node knows of operators' certificates.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OperatorsReport {
    /// The revocations that it enforces.
    pub revoked: RevokedOperators,
    /// Whether they are on its disk too.
    pub is_saved: bool,
    /// The last use of each certificate since the node started, revoked or not.
    pub uses: Vec<OperatorUse>,
}

/// A call under an operator's certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperatorUse {
    /// Whose it was.
    pub certificate: OperatorCertificate,
    /// When it came, in seconds since 1970.
    pub time_s: u64,
    /// Where it came from.
    pub address: std::net::IpAddr,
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
    /// Calls off every joining and leaving, and voids the changes that are not recorded yet, if the
    /// list is still at this version. Answered with a [`Withdrawn`] for each that waited on the node.
    CallOff(u64),
    /// Lets the node take part in a cold start though its list of nodes has expired.
    Resume,
    /// Proposes this cluster version, if the node leads shard 0 and every member supports it.
    RaiseVersion(u16),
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
    /// Adds these revocations, if any, to the node's, and saves them. Answered with an [`OperatorsReport`].
    RevokeOperators(RevokedOperators),
    /// Answered with the [`Base64`] of a `DirectoryPage`, which has no accounts if none is left.
    Backup {
        /// Whose accounts.
        shard: u16,
        /// The last account of the page before.
        after: Option<AccountId>,
    },
    /// Has a shard's leader restore a page. Answered with the ids of the accounts that it could not.
    Restore {
        /// An encoded `DirectoryPage`.
        page: Base64,
        /// The authority's.
        signature: Base64,
    },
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
