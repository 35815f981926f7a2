//! What a leader logs in case disks are put back, or have been.

use std::time::Duration;

use super::Replica;
use crate::context::Context;
use crate::expiry::Freshness;
use crate::ids::NodeId;
use crate::lane::Lane;
use crate::membership::Membership;
use crate::node_list::NodeList;
use crate::wire::{Item, Report};

impl Replica {
    /// Adds a leader's part to the list of nodes that it is about to propose. For shard 0 only.
    pub(super) fn finish_node_list(&self, next: &mut NodeList, context: &Context) {
        let Membership { node_list: current, branch, .. } = &*self.membership;
        context.expiry.renew(next);
        if context.expiry.review_cap(next) && next.version == current.version {
            next.version += 1;
        }
        if next.version != current.version {
            next.branch = branch.clone();
            context.readmission_key.iter().for_each(|key| key.sign(current, next, branch));
        }
    }

    /// A renewal makes no version, so gossip would leave an old disk with a list that has expired.
    pub(super) fn offer_renewal(&self, theirs: &Report, context: &mut Context) {
        if self.shard.0 == 0
            && theirs.freshness != Freshness::Fresh
            && context.expiry.freshness(&context.node_list) == Freshness::Fresh
        {
            let item = Item::NodeList(context.node_list.clone());
            if let Some(outbox) = context.outbox(theirs.id.node(), Lane::Log) {
                outbox.push_express(&item);
            }
        }
    }

    /// Whether a list proves that this node has added a removed one again. For shard 0 only.
    pub(crate) fn has_readmitted(
        &self,
        node: NodeId,
        offered: &NodeList,
        context: &Context,
    ) -> bool {
        let branch = &self.log().membership_at(self.end().index).branch;
        let key = context.readmission_key.as_ref();
        key.is_some_and(|key| key.verify(node, (&context.node_list, offered), branch))
    }

    pub(crate) fn last_cold_start(&self) -> Duration {
        self.membership.last_cold_start.unwrap_or_default()
    }

    pub(crate) fn cold_start_nonce(&self) -> u64 {
        self.membership.branch.nonce()
    }

    pub(crate) fn hold(&self) -> Duration {
        self.membership.hold
    }

    /// See [`Cluster::end_hold`](crate::Cluster::end_hold).
    pub(crate) fn end_hold(&mut self, now: Duration, was_restored: bool, context: &mut Context) {
        let current = &*self.membership;
        if self.is_steady() && !current.is_joint() && !current.hold.is_zero() {
            let mut next = Membership { hold: Duration::ZERO, cold: false, ..current.clone() };
            if was_restored || !self.last_cold_start().is_zero() {
                // Clocks that were ahead must not void what is issued from now on.
                let now = now.max(context.expiry.now());
                next.last_cold_start = Some(self.last_cold_start().max(current.hold).min(now));
            }
            self.reserve(next.to_entry(), false, context);
        }
    }
}
