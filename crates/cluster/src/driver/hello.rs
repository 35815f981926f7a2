//! The first frame that each side of a connection sends: who it is, and what it expects.

use bytes::Bytes;

use crate::codec::{Malformed, Reader, Writer};
use crate::ids::NodeId;
use crate::lane::Lane;
use crate::wire::VERSION;

#[derive(Clone, Copy)]
pub(crate) struct Hello {
    pub(super) from: NodeId,
    pub(super) to: NodeId,
    pub(super) lane: Lane,
    pub(super) shards: u16,
}

/// Why a peer that holds a certificate from our authority is turned away.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("it speaks version {0} of the peer protocol, and this node version {VERSION}")]
    Version(u8),
    #[error("it has {theirs} shards, and this node {ours}")]
    Shards { theirs: u16, ours: u16 },
    #[error("it says that it is node {0}, which is not a member")]
    Stranger(NodeId),
    #[error("it is node {0} looking for node {1}: an address is wrong")]
    Misdialled(NodeId, NodeId),
    #[error("its certificate is not that of node {0}: {1}")]
    Impostor(NodeId, rustls::Error),
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

impl Hello {
    pub(super) fn encode(&self) -> Bytes {
        let mut out = Writer::default();
        out.byte(VERSION);
        out.node(self.from);
        out.node(self.to);
        out.byte(self.lane as u8);
        out.varint(self.shards.into());
        out.finish()
    }

    pub(crate) fn decode(frame: Bytes) -> Result<Self, Refusal> {
        let mut input = Reader(frame);
        match input.byte()? {
            VERSION => {}
            other => return Err(Refusal::Version(other)),
        }
        let (from, to) = (input.node()?, input.node()?);
        let lane = *Lane::ALL.get(usize::from(input.byte()?)).ok_or(Malformed("lane"))?;
        Ok(Self { from, to, lane, shards: input.short()? })
    }
}
