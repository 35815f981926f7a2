//! The distant regions that a leader counts on for its quorum, each of which gets a
//! [collector](super::collector).
//!
//! One region is much better than a mixture of two. Each would wait for the other's witnesses, so a
//! commit would go round the triangle. And a region that is newly counted on lacks the last round
//! trip's entries, so the choice goes by steady distances, and changes only for a clear gain.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::delayed_ack::is_near;
use crate::context::Context;
use crate::ids::{NodeId, ReplicaId};
use crate::membership::Membership;

/// A choice stands until it costs this much more than the best, and a sixteenth.
const MARGIN: Duration = Duration::from_millis(1);

/// Empty if the leader's own region is a quorum.
#[derive(Default)]
pub(super) struct QuorumRegions {
    /// Their nodes.
    distant: BTreeSet<NodeId>,
}

/// A voter that is answering.
struct Voter {
    /// Its round trip, and its sync if that is slow.
    cost: Duration,
    id: ReplicaId,
    /// Its place among the context's regions, unless it is in the leader's own.
    region: Option<usize>,
}

impl QuorumRegions {
    pub(super) fn contains(&self, node: NodeId) -> bool {
        self.distant.contains(&node)
    }

    /// Whether a node is in one of them, or in the leader's own.
    pub(super) fn counts_on(&self, node: NodeId, context: &Context) -> bool {
        self.contains(node) || is_near(node, context)
    }

    /// Chooses again. If too few voters are `answering`, the last choice stands.
    pub(super) fn review(
        &mut self,
        membership: &Membership,
        answering: impl Iterator<Item = ReplicaId>,
        context: &Context,
    ) {
        let regions = &context.regions;
        let mut voters = Vec::from_iter(answering.filter_map(|id| Voter::new(id, context)));
        voters.sort_unstable_by_key(|it| (it.cost, it.id));
        voters.dedup_by_key(|it| it.id);
        let within = |is_allowed: &dyn Fn(usize) -> bool| {
            cheapest(membership, voters.iter().filter(|it| it.region.is_none_or(is_allowed)))
        };
        let singles = (0..regions.len()).filter_map(|only| within(&|at| at == only));
        let Some(best) = singles.chain(within(&|_| true)).min() else { return };
        let present = within(&|at| regions[at].nodes.iter().any(|node| self.contains(*node)));
        let (_, chosen) = present.filter(|it| it.0 <= best.0 * 17 / 16 + MARGIN).unwrap_or(best);
        self.distant = chosen.into_iter().flat_map(|at| &regions[at].nodes).copied().collect();
    }
}

impl Voter {
    fn new(id: ReplicaId, context: &Context) -> Option<Self> {
        if id.node() == context.config.id {
            return Some(Self { cost: Duration::ZERO, id, region: None });
        }
        let peer = context.peers.get(&id.node())?;
        let cost = peer.distance()? + peer.node_heartbeat()?.sync_time.unwrap_or_default();
        let at = context.regions.iter().position(|it| it.nodes.contains(&id.node()))?;
        Some(Self { cost, id, region: (!context.regions[at].is_own()).then_some(at) })
    }
}

/// The most that a commit by the first quorum of these voters takes, and its distant regions.
fn cheapest<'a>(
    membership: &Membership,
    voters: impl Iterator<Item = &'a Voter> + Clone,
) -> Option<(Duration, Vec<usize>)> {
    let count = membership.first_quorum(voters.clone().map(|it| it.id))?;
    let mut costs = BTreeMap::new();
    for voter in voters.take(count) {
        costs.insert(voter.region, voter.cost);
    }
    let own = costs.remove(&None).unwrap_or_default();
    Some((own.max(costs.values().sum()), costs.into_keys().flatten().collect()))
}
