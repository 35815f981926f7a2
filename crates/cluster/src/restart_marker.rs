//! When a restarted process may keep its replica ids.
//!
//! Every write to the log bears a random stamp. Once it is synced, and before anything is promised
//! on the strength of it, the stamp is also put in the machine's memory, outside the process. That
//! *restart marker* outlasts the process, but not a reboot, and no backup of a disk holds it. So a
//! log that ends with the restart marker's write, or with the one after it, holds all that its
//! replicas ever acknowledged, and to Raft the restart is an ordinary one.

use crate::ids::{NodeId, ReplicaId};

/// The stamps of a log's last write and of the one before. Zero stands for none.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stamps {
    pub(crate) last: u64,
    pub(crate) previous: u64,
}

/// How far a line of processes has got, each of which took over the ids of the one before.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tenure {
    /// Drawn by the first of them. Never zero.
    pub(crate) id: u32,
    /// How many writes they have synced.
    pub(crate) writes: u64,
}

/// What a process leaves to the next, if that has lost nothing of the log.
#[derive(Clone, Debug, Default)]
pub(crate) struct Votes {
    /// Each shard's replica id.
    pub(crate) ids: Vec<ReplicaId>,
    pub(crate) tenure: Tenure,
    /// How far each peer has said that it had got, which shows one that is [put back](crate::rewind).
    pub(crate) heard: Vec<(NodeId, Tenure)>,
}

/// The last write that a process could have acted on, and its votes at that time.
#[derive(Clone, Debug, Default)]
pub(crate) struct RestartMarker {
    pub(crate) stamp: u64,
    pub(crate) votes: Votes,
}

impl Stamps {
    pub(crate) fn then(self, stamp: u64) -> Self {
        Self { last: stamp, previous: self.last }
    }
}

impl RestartMarker {
    /// The restart marker that a process must leave before it acts on a log that it has opened and
    /// synced. It has no ids unless they may be kept. It names the log's last write, which the
    /// process may acknowledge without writing again.
    pub(crate) fn on_opening(self, log: Stamps) -> Self {
        let vouches = self.stamp != 0 && [log.last, log.previous].contains(&self.stamp);
        if vouches { Self { stamp: log.last, ..self } } else { Self::default() }
    }
}
