//! The authority's orders about the cluster itself. Shard 0 logs them, and the latest of each kind holds.

use hawser_protocol::wire::{NodeCount, OperatorRevocation};
use hawser_protocol::{BadCredential, Trust};
use serde::{Deserialize, Serialize};

/// One such order.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decree {
    /// How many nodes vote.
    CountNodes(NodeCount),
    /// Which operators' certificates have ended.
    RevokeOperators(OperatorRevocation),
}

/// What they add up to.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Decrees {
    /// The latest count, if there has been one.
    pub node_count: Option<NodeCount>,
    /// An operator's certificate is revoked if its validity starts before this second.
    pub operators_from_s: u64,
}

impl Decree {
    /// Checks that the authority signed it.
    pub fn verify(&self, trust: &Trust) -> Result<(), BadCredential> {
        match self {
            Self::CountNodes(count) => trust.verify_node_count(count),
            Self::RevokeOperators(revocation) => trust.verify_operator_revocation(revocation),
        }
    }
}

impl Decrees {
    /// Whether they have this one, or a later one of its kind.
    pub fn include(&self, decree: &Decree) -> bool {
        match decree {
            Decree::CountNodes(count) => {
                self.node_count.as_ref().is_some_and(|it| count.issued_ms <= it.issued_ms)
            }
            Decree::RevokeOperators(it) => it.not_before_s <= self.operators_from_s,
        }
    }

    pub(crate) fn apply(&mut self, decree: Decree) {
        match decree {
            _ if self.include(&decree) => {}
            Decree::CountNodes(count) => self.node_count = Some(count),
            Decree::RevokeOperators(it) => self.operators_from_s = it.not_before_s,
        }
    }
}
