//! What the sequencer keeps in history: everything bulky, so that its own state stays small.
//!
//! A message can be decrypted only by way of every commit since its reader's Welcome. So commits,
//! Welcomes and their trees are *key history*, which is kept for
//! [longer](hawser_protocol::limits::KEY_HISTORY_MS) than the rest.

use bytes::Bytes;
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use crate::format;

/// Begins an item of [`Stream::Trees`] that has the tree of the epoch before its own. Any other
/// begins with a format's version, which is never zero.
pub(crate) const PREVIOUS_TREE: &[u8] = &[0];

/// A series of stored items, whose numbers rise.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Stream {
    /// A group's log: encoded `Record`s by their number, ready to send.
    Records(GroupId),
    /// A group's commits again, by epoch, so that replaying them reads no messages.
    Epochs(GroupId),
    /// The Welcomes of those epochs that added devices.
    Welcomes(GroupId),
    /// A group's public tree, now and then.
    Checkpoints(GroupId),
    /// A device's one-time key packages.
    KeyPackages(DeviceId),
    /// Some of the checkpoints that commits brought, again and by epoch, for Welcomes that outlast those.
    /// A read of it gives the last item that is not beyond the range.
    Trees(GroupId),
}

impl Stream {
    pub(crate) fn is_key_history(self) -> bool {
        matches!(self, Self::Epochs(_) | Self::Welcomes(_) | Self::Trees(_))
    }

    /// A key that names this stream and no other.
    #[inline]
    pub fn key(self) -> [u8; 17] {
        let (kind, id) = match self {
            Self::Records(group) => (0, group.to_bytes()),
            Self::Epochs(group) => (1, group.to_bytes()),
            Self::Welcomes(group) => (2, group.to_bytes()),
            Self::Checkpoints(group) => (3, group.to_bytes()),
            Self::KeyPackages(device) => (4, device.to_bytes()),
            Self::Trees(group) => (5, group.to_bytes()),
        };
        let mut key = [kind; 17];
        key[1..].copy_from_slice(&id);
        key
    }
}

/// An item of [`Stream::Epochs`].
#[derive(Serialize, Deserialize)]
pub(crate) struct EpochStart {
    /// The encoded `Record` of the commit.
    pub(crate) record: Bytes,
    pub(crate) group_info: Bytes,
}

/// An item of [`Stream::Welcomes`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Welcomes {
    pub(crate) welcome: Bytes,
    /// Each added device, and the reference of the key package that it was added with.
    pub(crate) invitees: Vec<(DeviceId, [u8; 32])>,
    /// Those whose additions the committer did not ask for, each with the member that did.
    pub(crate) adders: Vec<(DeviceId, DeviceId)>,
}

impl Welcomes {
    /// Earlier releases stored no adders.
    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, crate::format::Unreadable> {
        crate::format::decode(bytes).or_else(|_| {
            let (welcome, invitees) = crate::format::decode(bytes)?;
            Ok(Self { welcome, invitees, adders: Vec::new() })
        })
    }
}

/// An item of [`Stream::Checkpoints`] or [`Stream::Trees`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub(crate) public: Bytes,
    pub(crate) start: Start,
}

/// How an epoch began.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Start {
    pub(crate) record: u64,
    pub(crate) time_ms: u64,
    pub(crate) group_info: Bytes,
}

impl Start {
    /// The encoded [`Checkpoint`] of this epoch, given its tree.
    pub(crate) fn checkpoint(&self, public: Bytes) -> Bytes {
        format::encode(&Checkpoint { public, start: self.clone() })
    }
}

/// Enough of an epoch to recognise its public state, if a member must supply that.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct EpochDigest {
    /// The record that began it, and that record's time.
    pub(crate) record: u64,
    pub(crate) time_ms: u64,
    pub(crate) state_hash: [u8; 32],
}
