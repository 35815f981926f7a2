//! The first frame that each side of a connection sends: who it is, and what it expects.
//!
//! A caller that only introduces its list of nodes puts that after its hello, and gets no answer.
//! No release may change this layout, so that any two can say why they do not link.

use bytes::Bytes;

use crate::cluster::Incompatible;
use crate::codec::{Malformed, Reader, Writer};
use crate::config::Config;
use crate::ids::NodeId;
use crate::lane::Lane;
use crate::node_list::{Node, NodeList};
use crate::version::Greeting;
use crate::wire::VERSION;

#[derive(Clone)]
pub(crate) struct Hello {
    pub(super) from: NodeId,
    pub(super) to: NodeId,
    pub(super) lane: Lane,
    /// The sender's.
    pub(super) uid: u64,
    pub(super) shards: u16,
    /// See [`Config::homes_checksum`].
    pub(super) homes: u32,
    pub(super) greeting: Greeting,
}

/// Why a peer that holds a certificate from our authority is turned away.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("it speaks version {0} of the peer protocol, and this node version {VERSION}")]
    Version(u8),
    #[error(transparent)]
    Incompatible(#[from] Incompatible),
    #[error("it has {theirs} shards, and this node {ours}")]
    Shards { theirs: u16, ours: u16 },
    #[error("its list of regions differs from this node's, in their names or their order")]
    Regions,
    #[error("it has the id and the name of node {0}, but was certified separately")]
    Namesake(NodeId),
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
    /// What a node says of itself. Each connection fills in `to`, `lane` and `greeting`.
    pub(super) fn new(config: &Config) -> Self {
        Self {
            from: config.id,
            to: config.id,
            lane: Lane::Log,
            uid: config.uid(),
            shards: config.homes.len() as u16,
            homes: config.homes_checksum(),
            greeting: Greeting::default(),
        }
    }

    /// Checks that a peer is the node that the list names, with the same shards.
    pub(super) fn check(&self, peer: &Self, listed: &Node) -> Result<(), Refusal> {
        if peer.uid != listed.uid {
            return Err(Refusal::Namesake(listed.id));
        }
        if peer.shards != self.shards {
            return Err(Refusal::Shards { theirs: peer.shards, ours: self.shards });
        }
        if peer.homes != self.homes {
            return Err(Refusal::Regions);
        }
        Ok(())
    }

    pub(super) fn encode(&self, introduction: Option<&NodeList>) -> Bytes {
        let mut out = Writer::default();
        out.byte(VERSION);
        out.node(self.from);
        out.node(self.to);
        out.byte(self.lane as u8);
        out.varint(self.uid);
        out.varint(self.shards.into());
        out.varint(self.homes.into());
        out.varint(self.greeting.newest.into());
        out.varint(self.greeting.known.into());
        introduction.inspect(|node_list| node_list.encode(&mut out));
        out.finish()
    }

    pub(crate) fn decode(frame: Bytes) -> Result<(Self, Option<NodeList>), Refusal> {
        let mut input = Reader(frame);
        match input.byte()? {
            VERSION => {}
            other => return Err(Refusal::Version(other)),
        }
        let (from, to) = (input.node()?, input.node()?);
        let lanes = [Lane::Log, Lane::Bulk, Lane::Direct];
        let lane = *lanes.get(usize::from(input.byte()?)).ok_or(Malformed("lane"))?;
        let (uid, shards) = (input.varint()?, input.short()?);
        let homes = input.varint()?.try_into().map_err(|_| Malformed("checksum"))?;
        let greeting = Greeting { newest: input.short()?.into(), known: input.short()?.into() };
        let introduction = (!input.is_empty()).then(|| NodeList::decode(&mut input)).transpose()?;
        Ok((Self { from, to, lane, uid, shards, homes, greeting }, introduction))
    }
}
