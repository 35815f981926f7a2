//! Keeping a peer's replica ids while its machine reboots.
//!
//! A node that is stopped when the others cannot do without it makes a last write, and leaves that
//! write's stamp and its ids with one peer, its *trustee*. The trustee offers them only to the first
//! later process that it hears, which takes them if its log ends with that write.
//!
//! If the node's own [restart marker](crate::restart_marker) has survived, it counts only once the
//! trustee has heard the new process. So no process acts under these ids while they could still be
//! given to another. See journal/decisions/a-clean-stop-leaves-its-votes.md.

use std::time::Instant;

use crate::codec::{Malformed, Reader, Writer};
use crate::ids::{NodeId, ReplicaId};

/// A stopped process's ids, and the stamp of its last write.
#[derive(Clone)]
pub(crate) struct Deposit {
    pub(crate) stamp: u64,
    pub(crate) ids: Vec<ReplicaId>,
}

impl Deposit {
    pub(crate) fn encode(&self, out: &mut Writer) {
        out.varint(self.stamp);
        out.varint(self.ids.len() as u64);
        self.ids.iter().for_each(|id| out.nonce(*id));
    }

    pub(crate) fn decode(input: &mut Reader, owner: NodeId) -> Result<Self, Malformed> {
        Ok(Self { stamp: input.varint()?, ids: input.list(|it| it.nonce(owner))? })
    }
}

/// What this node holds for one peer.
#[derive(Default)]
pub(crate) struct Escrow {
    /// When the process that spoke last was first heard, since any other was.
    heard_from: Option<Instant>,
    /// What that process has left.
    held: Option<Deposit>,
    /// What the process before it had left.
    offered: Option<Deposit>,
}

impl Escrow {
    pub(crate) fn note_new_process(&mut self, now: Instant) {
        (self.heard_from, self.offered) = (Some(now), self.held.take());
    }

    /// Takes a deposit that was made after `echoed`, unless it may have come after its successor.
    pub(crate) fn hold(&mut self, deposit: Deposit, echoed: Option<Instant>) {
        if echoed > self.heard_from {
            (self.held, self.offered) = (Some(deposit), None);
        }
    }

    /// What to send with a heartbeat. The offer ends once the peer `has_votes`.
    pub(crate) fn offer(&mut self, has_votes: bool) -> Option<Deposit> {
        self.offered.take_if(|_| has_votes);
        self.offered.clone()
    }
}
