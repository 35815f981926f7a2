//! A majority of the nodes' word that a device list is the current one.
//!
//! Every prefix of a list is a sound list too, which a dead credential can continue. So its
//! signatures do not show that it is true, and one relay's word must not.

use crate::limits::TYPED_HANDLE_BYTES;
use crate::statement::Statement;
use crate::wire::{Attestation, DeviceList, Federation, Lookup, NodeCount};

impl Lookup {
    /// Whether it asks for one account's list, by what could be its whole handle.
    pub fn is_exact(&self) -> bool {
        !self.prefix && self.administered.is_none() && self.handle.len() <= TYPED_HANDLE_BYTES
    }

    /// Whether every node is to attest its answer.
    pub fn wants_attestations(&self) -> bool {
        self.is_exact() && self.nonce != 0
    }
}

impl Attestation {
    /// Whether its key has signed this answer to this Lookup. Whether that key is a node's is for
    /// [`Trust`](crate::Trust) to say.
    pub fn covers(&self, lookup: &Lookup, lists: &[DeviceList]) -> bool {
        Statement::attestation(lookup, lists).is_signed_by(&self.key, &self.signature)
    }
}

impl NodeCount {
    /// How many nodes must attest an answer.
    pub fn quorum(&self) -> usize {
        self.nodes as usize / 2 + 1
    }
}

impl Federation {
    /// Counts the relays in service as its nodes, unless it has a count. That must be done before
    /// the list of relays is shortened, or taken from a relay.
    pub fn fix_node_count(&mut self) {
        let nodes = self.relays.iter().filter(|relay| !relay.retired).count() as u32;
        self.node_count.get_or_insert(NodeCount { nodes, ..NodeCount::default() });
    }
}
