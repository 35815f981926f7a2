//! Statements about the cluster itself. Shard 0 logs them, and the latest of each kind holds.

use std::collections::BTreeSet;

use hawser_protocol::wire::{NodeCount, OperatorRevocation, SignedCount};
use hawser_protocol::{BadCredential, Trust};
use serde::{Deserialize, Serialize};

use crate::node_counts::NodeCounts;

/// One such statement.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decree {
    /// The authority's count of the nodes.
    CountNodes(NodeCount),
    /// Which operators' certificates have ended.
    RevokeOperators(OperatorRevocation),
    /// One node's count of the nodes.
    CountersignCount(SignedCount),
    /// No invitation or link from before this time enrols another device. It grants nothing, so an
    /// operator's word is enough. Every other shard's next leader logs it too.
    VoidInvitations(u64),
    /// No relay serves the edge of this name again. An operator's word is enough for that too.
    RevokeEdge(String),
}

/// What they add up to.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Decrees {
    /// How many nodes there are.
    pub node_counts: NodeCounts,
    /// An operator's certificate is revoked if it is of an earlier generation.
    pub operator_generation: u64,
    /// When the operator last voided the open invitations and links, or zero.
    pub invitations_voided_ms: u64,
    /// The names in revoked edges' certificates.
    pub revoked_edges: BTreeSet<String>,
}

impl Decree {
    /// Checks its signature.
    pub fn verify(&self, trust: &Trust) -> Result<(), BadCredential> {
        match self {
            Self::CountNodes(count) => trust.verify_node_count(count),
            Self::CountersignCount(count) => (count.weight() == 1 && count.is_signed(1, trust))
                .then_some(())
                .ok_or(BadCredential::Forged),
            Self::RevokeOperators(revocation) => trust.verify_operator_revocation(revocation),
            Self::VoidInvitations(_) | Self::RevokeEdge(_) => Ok(()),
        }
    }
}

impl Decrees {
    /// Whether they have this one, or a later one of its kind.
    pub fn include(&self, decree: &Decree) -> bool {
        match decree {
            Decree::CountNodes(count) => self.node_counts.include(count.clone().into()),
            Decree::CountersignCount(count) => self.node_counts.include(count.clone()),
            Decree::RevokeOperators(it) => it.generation <= self.operator_generation,
            Decree::VoidInvitations(time_ms) => *time_ms <= self.invitations_voided_ms,
            Decree::RevokeEdge(name) => self.revoked_edges.contains(name),
        }
    }

    pub(crate) fn apply(&mut self, decree: Decree) {
        match decree {
            _ if self.include(&decree) => {}
            Decree::CountNodes(count) => self.node_counts.add(count.into()),
            Decree::CountersignCount(count) => self.node_counts.add(count),
            Decree::RevokeOperators(it) => self.operator_generation = it.generation,
            Decree::VoidInvitations(time_ms) => self.invitations_voided_ms = time_ms,
            Decree::RevokeEdge(name) => _ = self.revoked_edges.insert(name),
        }
    }
}
