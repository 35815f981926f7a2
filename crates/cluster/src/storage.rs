//! What the core asks of a disk.
//!
//! A disk does [`Job`]s and answers with [`Done`]s. There is never more than one [`Job::Write`] in
//! flight, and it is atomic. Reads may be done at any time. The other jobs are done in order, except
//! that a snapshot for which there is no room waits, and only later snapshots wait behind it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use raft::eraftpb::Entry;

use crate::codec::{Malformed, Reader, Writer};
use crate::ids::{NodeId, ShardId};
use crate::membership::Membership;
use crate::payload::Leader;
use crate::restart_marker::Votes;

/// Work for the disk.
#[derive(Clone, Debug)]
pub enum Job {
    /// Change the logs, sync, and answer [`Done::Written`].
    Write(Write),
    /// [Read](Read::perform) entries that are no longer in memory.
    Read(Read),
    /// Store a snapshot, sync, and answer [`Done::SnapshotSaved`].
    SaveSnapshot {
        /// Whose it is.
        shard: ShardId,
        /// The last entry that it covers.
        index: u64,
        /// The application's bytes.
        data: Bytes,
    },
    /// Read a snapshot, and answer [`Done::SnapshotLoaded`].
    LoadSnapshot {
        /// Whose it is.
        shard: ShardId,
        /// The last entry that it covers.
        index: u64,
    },
    /// Delete a shard's older snapshots. There is no answer.
    DropSnapshots {
        /// Whose they are.
        shard: ShardId,
        /// The index of the oldest to keep.
        below: u64,
    },
}

/// The disk's answer to a [`Job`].
#[derive(Clone, Debug)]
pub enum Done {
    /// The write in flight is durable.
    Written,
    /// The write in flight has found no room, and will be repeated. Say so at each attempt. Until
    /// it is [written](Self::Written), the node's replicas take no part in their shards.
    Full,
    /// A read has ended. It may have failed only because its entries were trimmed meanwhile.
    Read(Read, Result<Vec<Entry>, DiskError>),
    /// A snapshot is durable.
    SnapshotSaved {
        /// Whose it is.
        shard: ShardId,
        /// The last entry that it covers.
        index: u64,
    },
    /// A snapshot has found no room, and will be tried again. Say so at each attempt.
    SnapshotWaits,
    /// A snapshot has been read.
    SnapshotLoaded {
        /// Whose it is.
        shard: ShardId,
        /// The last entry that it covers.
        index: u64,
        /// The application's bytes, unless they are damaged.
        data: Option<Bytes>,
    },
    /// A job failed. The node takes itself out.
    Failed(DiskError),
}

/// What is wrong with a disk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// The operating system gave an error.
    #[error("the disk has failed: {0}")]
    Failed(String),
    /// Something that had been synced is missing, or fails its checksum.
    #[error("the log is damaged: {0}")]
    Damaged(String),
    /// The files are sound, but are of another version, another node or another number of shards.
    #[error("the data directory cannot be used: {0}")]
    Unsuitable(String),
    /// The hypervisor or a peer shows that the machine has been loaded from saved state, which may be old.
    #[error("this machine has been resumed from a snapshot or migrated, so it must start afresh")]
    Resumed,
    /// A restore has made two logs of one, and most nodes have the other. This node can rejoin once
    /// its log, and all that the application has made from it, are [set aside](crate::Driver::set_aside).
    #[error("since a restore, this node's log and most other nodes' have had different entries")]
    Diverged,
    /// This program is too old for its cluster.
    #[error(
        "the cluster has been upgraded to version {version}, and this release has version {newest}: \
         install the later release on this node, and keep its data"
    )]
    Outdated {
        /// The cluster's.
        version: u32,
        /// The highest that this program supports.
        newest: u32,
    },
}

impl From<Malformed> for DiskError {
    fn from(error: Malformed) -> Self {
        match error {
            crate::membership::UNKNOWN_FORMAT => {
                Self::Unsuitable("a later release has written its log".into())
            }
            _ => Self::Damaged(error.to_string()),
        }
    }
}

/// Changes to any number of shards, to be made all together or not at all.
#[derive(Clone, Debug, Default)]
pub struct Write {
    pub(crate) parts: Vec<(ShardId, ShardWrite)>,
    /// These are for the [restart marker](crate::restart_marker), and never for the disk.
    pub(crate) votes: Votes,
    /// The cluster's version, with which the disk is to be marked first.
    pub(crate) version: u32,
}

/// Changes to one shard, in the order of the fields.
#[derive(Clone, Debug, Default)]
pub(crate) struct ShardWrite {
    /// Drop every entry.
    pub(crate) clear: bool,
    /// Replace the log from the first of these on.
    pub(crate) entries: Vec<Entry>,
    /// Drop the entries after this one.
    pub(crate) cut: Option<u64>,
    /// Drop the entries up to and including this one.
    pub(crate) trim: Option<u64>,
    /// Recover from this snapshot, which is already durable.
    pub(crate) snapshot: Option<SnapshotMeta>,
    pub(crate) state: ShardState,
}

/// What a replica remembers beside its log. There is no vote here, since a voter that survives a
/// restart casts none in the term that it finds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ShardState {
    pub(crate) term: u64,
    pub(crate) commit: u64,
    /// Whether this disk was there at the founding, or has since caught up. If not, it may lack what
    /// its node once acknowledged.
    pub(crate) whole: bool,
}

/// Where in the log a snapshot stands.
#[derive(Clone, Debug, Default)]
pub(crate) struct SnapshotMeta {
    pub(crate) index: u64,
    pub(crate) term: u64,
    pub(crate) membership: Arc<Membership>,
}

/// Reads back entries whose write is done. The core asks only for those too old for its cache.
pub trait LogReader: Send + Sync {
    /// A prefix of `range` that is not empty, and not much over `max_bytes`.
    fn entries(
        &self,
        shard: ShardId,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError>;
}

/// A request for entries whose write is done.
#[derive(Clone, Debug)]
pub struct Read {
    pub(crate) shard: ShardId,
    pub(crate) range: Range<u64>,
    pub(crate) max_bytes: usize,
    /// The peer that is fetching them. Otherwise they are for this node.
    pub(crate) asker: Option<Asker>,
}

/// A peer that awaits the answer to a fetch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asker {
    pub(crate) node: NodeId,
    pub(crate) leader: Leader,
    /// The number of its request.
    pub(crate) number: u64,
    /// The first entry that it does not want.
    pub(crate) end: u64,
}

impl Read {
    /// Does the job.
    pub fn perform(self, reader: &dyn LogReader) -> Done {
        let entries = self.entries(reader);
        Done::Read(self, entries)
    }

    pub(crate) fn entries(&self, reader: &dyn LogReader) -> Result<Vec<Entry>, DiskError> {
        let Self { shard, range: Range { start, .. }, .. } = *self;
        let entries = reader.entries(shard, self.range.clone(), self.max_bytes)?;
        if entries.is_empty() || entries.iter().zip(start..).any(|(entry, at)| entry.index != at) {
            return Err(DiskError::Damaged(format!("shard {shard} has a gap at {start}")));
        }
        Ok(entries)
    }
}

impl ShardState {
    pub(crate) fn encode(&self, out: &mut Writer) {
        out.varint(self.term);
        out.varint(self.commit);
        out.byte(self.whole.into());
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { term: input.varint()?, commit: input.varint()?, whole: input.flag()? })
    }
}

impl SnapshotMeta {
    pub(crate) fn encode(&self, out: &mut Writer) {
        out.varint(self.index);
        out.varint(self.term);
        self.membership.encode(out);
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (index, term) = (input.varint()?, input.varint()?);
        Ok(Self { index, term, membership: Arc::new(Membership::decode(input)?) })
    }
}
