//! How many nodes there are, and so how many must [attest](crate::attestation) an answer.
//!
//! One node could say that it is the last. So a device changes its number only on the word of a
//! majority of that number, or of the authority.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::statement::Statement;
use crate::trust::Trust;
use crate::wire::{Federation, NodeCount, SignedCount};

impl NodeCount {
    /// How many nodes must attest an answer.
    pub fn quorum(&self) -> usize {
        self.nodes as usize / 2 + 1
    }

    /// The count that a device has once it has been shown these, in order.
    pub fn follow(&self, counts: &[SignedCount], trust: &Trust) -> Self {
        self.follow_if(counts, |count, quorum| count.is_signed(quorum, trust))
    }

    /// The same, for counts whose signatures are known to be good.
    pub fn follow_unchecked(&self, counts: &[SignedCount]) -> Self {
        self.follow_if(counts, |count, quorum| count.weight() >= quorum)
    }

    fn follow_if(
        &self,
        counts: &[SignedCount],
        holds: impl Fn(&SignedCount, usize) -> bool,
    ) -> Self {
        counts.iter().fold(self.clone(), |known, next| {
            let is_taken = next.issued_ms > known.issued_ms && holds(next, known.quorum());
            if is_taken { next.count() } else { known }
        })
    }
}

impl SignedCount {
    /// What has been signed.
    pub fn count(&self) -> NodeCount {
        NodeCount { nodes: self.nodes, issued_ms: self.issued_ms, signature: Bytes::new() }
    }

    /// The largest quorum that its signatures meet, if they are good.
    pub fn weight(&self) -> usize {
        if self.signature.is_empty() { self.countersignatures.len() } else { usize::MAX }
    }

    /// Whether the authority has signed it, or so many different nodes.
    pub fn is_signed(&self, quorum: usize, trust: &Trust) -> bool {
        let count = NodeCount { signature: self.signature.clone(), ..self.count() };
        let mut keys = BTreeSet::new();
        let signers = self.countersignatures.iter().filter(|it| {
            keys.insert(&it.key[..])
                && trust.has_endorsed(&it.key, &it.endorsement)
                && Statement::node_count(&count).is_signed_by(&it.key, &it.signature)
        });
        trust.verify_node_count(&count).is_ok() || signers.take(quorum).count() == quorum
    }
}

impl From<NodeCount> for SignedCount {
    fn from(NodeCount { nodes, issued_ms, signature }: NodeCount) -> Self {
        Self { nodes, issued_ms, signature, countersignatures: Vec::new() }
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
