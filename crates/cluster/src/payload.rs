//! The wire format of *payloads*: the data of large entries, which travels apart from their appends.

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType};

use crate::codec::{Malformed, Reader, Writer};
use crate::ids::{NodeId, ReplicaId};
use crate::membership::Membership;

/// One replica's leadership of a shard, in one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Leader {
    pub(crate) id: ReplicaId,
    pub(crate) term: u64,
}

/// Names one entry of a shard for good, since a leader never replaces an entry of its own term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PayloadId {
    pub(crate) leader: Leader,
    pub(crate) index: u64,
}

/// The nodes from which a region is to have a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sources {
    /// Sends it unasked.
    pub(crate) forwarder: NodeId,
    /// Sends it to those who ask.
    pub(crate) standby: NodeId,
}

/// Stands in an append for one entry's data. That entry is of the append's own term.
#[derive(Clone, Copy)]
pub(crate) struct Reference {
    /// Which of the append's entries, from zero.
    pub(crate) offset: usize,
    pub(crate) len: u32,
    pub(crate) sources: Sources,
}

/// A whole entry of its leader's term.
pub(crate) struct Payload {
    pub(crate) id: PayloadId,
    /// The nodes to pass it on to.
    pub(crate) forward_to: Vec<NodeId>,
    entry_type: EntryType,
    pub(crate) data: Bytes,
}

impl Leader {
    pub(crate) fn encode(&self, out: &mut Writer) {
        out.node(self.id.node());
        out.nonce(self.id);
        out.varint(self.term);
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { id: input.node().and_then(|node| input.nonce(node))?, term: input.varint()? })
    }
}

impl PayloadId {
    pub(crate) fn encode(&self, out: &mut Writer) {
        self.leader.encode(out);
        out.varint(self.index);
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { leader: Leader::decode(input)?, index: input.varint()? })
    }
}

impl Reference {
    pub(crate) fn encode(&self, out: &mut Writer) {
        out.varint(self.offset as u64);
        out.varint(self.len.into());
        out.node(self.sources.forwarder);
        out.node(self.sources.standby);
    }

    /// `entries` is how many the append has.
    pub(crate) fn decode(input: &mut Reader, entries: usize) -> Result<Self, Malformed> {
        let offset = usize::try_from(input.varint()?).ok().filter(|offset| *offset < entries);
        let len = u32::try_from(input.varint()?).ok();
        let (offset, len) = offset.zip(len).ok_or(Malformed("reference"))?;
        let sources = Sources { forwarder: input.node()?, standby: input.node()? };
        Ok(Self { offset, len, sources })
    }
}

impl Payload {
    /// For its receiver alone.
    pub(crate) fn new(id: PayloadId, entry: &Entry) -> Self {
        Self { id, forward_to: Vec::new(), entry_type: entry.entry_type, data: entry.data.clone() }
    }

    /// A copy that is not to be passed on.
    pub(crate) fn alone(&self) -> Self {
        Self { forward_to: Vec::new(), data: self.data.clone(), ..*self }
    }

    pub(crate) fn is_proposal(&self) -> bool {
        self.entry_type == EntryType::EntryNormal
    }

    pub(crate) fn to_entry(&self) -> Entry {
        let Self { id: PayloadId { leader, index }, entry_type, .. } = *self;
        Entry { entry_type, term: leader.term, index, data: self.data.clone(), ..Entry::default() }
    }

    pub(crate) fn encode(&self, out: &mut Writer) {
        self.id.encode(out);
        out.varint((self.forward_to.len() as u64) << 1 | u64::from(!self.is_proposal()));
        self.forward_to.iter().for_each(|node| out.node(*node));
        out.bytes(&self.data);
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let id = PayloadId::decode(input)?;
        let header = input.varint()?;
        let entry_type =
            [EntryType::EntryNormal, EntryType::EntryConfChangeV2][header as usize & 1];
        let forward_to = (0..header >> 1).map(|_| input.node()).collect::<Result<_, _>>()?;
        let payload = Self { id, forward_to, entry_type, data: input.bytes()? };
        Membership::from_entry(&payload.to_entry()).map(|_| payload)
    }
}
