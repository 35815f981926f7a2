//! What each node says is wrong with it. That goes out with every report of its [disk](super::space).

use std::collections::BTreeMap;

use hawser_cluster::NodeId;

use super::Node;
use crate::admin::Condition;

/// The faults that a relay's runtime finds, and its node cannot.
#[derive(Debug, Clone, Copy, Default)]
pub struct Faults {
    /// Its certificate has expired.
    pub certificate_expired: bool,
    /// Its thread for reading history has stopped, so devices must go elsewhere.
    pub history_stuck: bool,
}

#[derive(Default)]
pub(super) struct Conditions {
    pub(super) own: Faults,
    pub(super) heard: BTreeMap<NodeId, Condition>,
}

impl Node {
    /// Replaces what it was last told of its faults.
    pub fn set_faults(&mut self, faults: Faults) {
        self.conditions.own = faults;
    }

    /// This node's condition now, or another's as it last said.
    pub fn condition(&self, node: NodeId) -> Condition {
        if node != self.cluster.id() {
            return self.conditions.heard.get(&node).cloned().unwrap_or_default();
        }
        let Faults { certificate_expired, history_stuck } = self.conditions.own;
        let unheard = self.cluster.members().filter(|it| !self.cluster.is_live(it.id));
        Condition {
            certificate_expired,
            history_stuck,
            unheard: unheard.map(|it| it.id.0).collect(),
        }
    }
}
