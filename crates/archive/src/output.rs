//! What the archive asks of its host.

use std::{collections::VecDeque, io};

use bytes::Bytes;

use crate::{
    job::{Job, Work},
    model::blob::BlobName,
    model::control::Control,
    model::ids::{NodeId, ShardId},
    model::message::Message,
    model::page::{Page, Ticket, Unavailable},
};

/// One thing for the host to do or to know.
#[derive(Debug)]
pub enum Output {
    /// Propose an entry in a shard's log, and give it to every node's
    /// [`apply`](crate::Archive::apply) once committed. It may be dropped, delayed or repeated,
    /// but [`Share::Held`](crate::Share::Held) counts on its not being overtaken by a later one.
    Propose {
        /// Whose log.
        shard: ShardId,
        /// A few hundred bytes at most.
        entry: Bytes,
    },
    /// Send a datagram to another node. It may be lost, reordered or repeated, but not altered.
    Send {
        /// Never this node.
        to: NodeId,
        /// At most [`Archive::MAX_DATAGRAM`](crate::Archive::MAX_DATAGRAM) bytes.
        datagram: Bytes,
    },
    /// Run a job, and hand back its result. Jobs may run at once and in any order; none may be lost.
    Job(Job),
    /// The answer to a pending read.
    Read {
        /// As [`Read::Pending`](crate::Read::Pending) gave it.
        ticket: Ticket,
        /// The records as of now, which may be later than the call.
        result: Result<Page, Unavailable>,
    },
    /// A blob would now outlast any minority. Every node is told.
    BlobStored(ShardId, BlobName),
    /// The end of a [`read_blob`](crate::Archive::read_blob) that had to wait.
    BlobRead {
        /// Which.
        name: BlobName,
        /// Its bytes.
        result: Result<Bytes, Unavailable>,
    },
    /// A snapshot of this shard may have become [safe](crate::Archive::is_safe).
    Stored(ShardId),
    /// Something is wrong with this node.
    Fault(Fault),
}

/// A fault of this node. The archive carries on, and no read returns a wrong byte because of it.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// A fragment could not be written, listed or removed: the disk is full or failing, or the
    /// process is out of descriptors. The work is tried again, so one of these is not yet fatal.
    #[error("the archive's disk failed: {0}")]
    Disk(io::Error),
    /// This node was not given the same records as the others. Restore the shard from a peer.
    #[error("segment {segment} of shard {} differs from the one the cluster stored", shard.0)]
    Diverged {
        /// The shard whose state is wrong.
        shard: ShardId,
        /// The segment that showed it.
        segment: u64,
    },
}

/// Outputs that wait for the host, and datagrams that this node has sent to itself.
pub(crate) struct Outbox {
    pub me: NodeId,
    pub outputs: VecDeque<Output>,
    pub loopback: VecDeque<Bytes>,
}

impl Outbox {
    pub(crate) fn new(me: NodeId) -> Self {
        Self { me, outputs: VecDeque::new(), loopback: VecDeque::new() }
    }

    pub(crate) fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub(crate) fn propose(&mut self, shard: ShardId, control: &Control) {
        self.push(Output::Propose { shard: shard.owner(), entry: control.encode() });
    }

    pub(crate) fn send(&mut self, to: NodeId, message: &Message) {
        self.send_datagram(to, message.encode(&[]));
    }

    pub(crate) fn send_datagram(&mut self, to: NodeId, datagram: Bytes) {
        if to == self.me {
            self.loopback.push_back(datagram);
        } else {
            self.push(Output::Send { to, datagram });
        }
    }

    pub(crate) fn run(&mut self, work: Work) {
        self.push(Output::Job(Job(work)));
    }

    /// Frees something large on a worker's time.
    pub(crate) fn discard(&mut self, garbage: impl Send + 'static) {
        self.run(Work::Discard(Box::new(garbage)));
    }
}
