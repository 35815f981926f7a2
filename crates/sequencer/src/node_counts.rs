//! The signed counts of the nodes, by which a device gets from any earlier number to the present one.

use hawser_protocol::wire::{NodeCount, SignedCount};
use serde::{Deserialize, Serialize};

/// Those that shard 0 has logged, but for any that a later one makes needless.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeCounts {
    /// In order of time. Each has a greater weight than all that follow it.
    chain: Vec<SignedCount>,
    /// The number of a device that has been shown every count, and when that last changed.
    current: Option<NodeCount>,
}

impl NodeCounts {
    /// The one that nodes are to sign, if they agree with it.
    pub fn latest(&self) -> Option<&SignedCount> {
        self.chain.last()
    }

    /// What a device with this count is to be sent.
    pub(crate) fn after(&self, known: Option<&NodeCount>) -> Vec<SignedCount> {
        match known.zip(self.current.as_ref()) {
            Some((known, now)) if known.nodes != now.nodes || known.issued_ms < now.issued_ms => {
                self.chain.iter().filter(|it| it.issued_ms > known.issued_ms).cloned().collect()
            }
            _ => Vec::new(),
        }
    }

    /// How many attestations that device will want afterwards. Without one, it is any that has kept up.
    pub(crate) fn quorum_after(&self, known: Option<&NodeCount>) -> usize {
        known.or(self.current.as_ref()).map_or(0, |it| it.follow_unchecked(&self.chain).quorum())
    }

    /// Whether adding this would change nothing.
    pub(crate) fn include(&self, count: SignedCount) -> bool {
        let mut with = self.clone();
        with.add(count);
        with == *self
    }

    pub(crate) fn add(&mut self, new: SignedCount) {
        let order = |it: &SignedCount| (it.issued_ms, it.nodes);
        let first = NodeCount { nodes: new.nodes, ..NodeCount::default() };
        match self.chain.binary_search_by_key(&order(&new), order) {
            Err(at) => self.chain.insert(at, new),
            Ok(at) if !new.signature.is_empty() => self.chain[at].signature = new.signature,
            Ok(at) => {
                let signatures = &mut self.chain[at].countersignatures;
                signatures.extend(new.countersignatures);
                signatures.sort_by(|one, two| one.key.cmp(&two.key));
                signatures.dedup_by(|one, two| one.key == two.key);
            }
        }
        let mut kept: Vec<SignedCount> = Vec::new();
        for count in self.chain.drain(..) {
            kept.retain(|earlier| earlier.weight() > count.weight());
            kept.push(count);
        }
        self.chain = kept;
        let current = self.current.get_or_insert(first);
        let next = current.follow_unchecked(&self.chain);
        if next.nodes != current.nodes {
            *current = next;
        }
    }
}
