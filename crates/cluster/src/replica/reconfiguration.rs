//! How a leader changes who votes, and passes leadership on.
//!
//! One rule covers restarts, new nodes and removals: each voting node's vote belongs to its replica that
//! has caught up with where the log ended on its arrival, once its disk is marked as whole. Every change of voters goes through joint consensus.
//!
//! The voting nodes are always those of one list. A mixture of the old list and the new, such as the
//! nodes that are on both, would not outlast a minority of either.

use std::time::Duration;

use std::collections::BTreeSet;

use super::Replica;
use super::leader::{Leadership, Phase};
use crate::context::Context;
use crate::ids::{NodeId, ReplicaId};
use crate::membership::Membership;
use crate::node_list::NodeList;
use crate::peer::Peer;
use crate::request::Request;

/// A backlog holds up a change of voters if it is this large, and this many election timeouts old.
const BACKLOG: (usize, u32) = (256 << 10, 2);

impl Replica {
    /// Records a request in the list of nodes, unless it is void. For shard 0 only.
    pub(crate) fn change_node_list(&mut self, request: &Request, context: &mut Context) {
        // Recording a request that names a version still to come would not settle it.
        if request.since <= context.node_list.version || request.is_death() {
            self.replace_node_list(|node_list| request.apply(node_list).ok()?, context);
        }
    }

    /// Completes the changes that the list now shows. For shard 0 only.
    pub(crate) fn complete_node_list(&mut self, context: &mut Context) {
        // Until the votes follow, a minority of the new list may be a majority of the voters.
        let next = context.node_list.completed();
        if next.is_some_and(|next| self.voters_on(next.voters()).is_some())
            && context.expiry.completion_delay(&context.node_list).is_zero()
        {
            self.replace_node_list(NodeList::completed, context);
        }
    }

    /// Proposes the version after the newest, if this replica leads. For shard 0 only.
    pub(crate) fn replace_node_list(
        &mut self,
        next: impl FnOnce(&NodeList) -> Option<NodeList>,
        context: &mut Context,
    ) {
        if self.is_steady()
            && self.membership.node_list.version == context.node_list.version
            && let Some(next) = next(&self.membership.node_list)
        {
            self.change_voters(Some(next), context);
        }
    }

    /// Proposes the next membership, if one is called for and the last has been applied.
    pub(super) fn change_voters(&mut self, node_list: Option<NodeList>, context: &mut Context) {
        if !self.is_steady() {
            return;
        }
        let current = &*self.membership;
        let mut next = Membership { outgoing: BTreeSet::new(), cold: false, ..current.clone() };
        if !current.is_joint() {
            if context.node_list.succeeds(&next.node_list) {
                next.node_list = context.node_list.clone();
            }
            if let Some(node_list) = node_list {
                next.node_list = node_list;
            }
            if self.shard.0 == 0 {
                self.finish_node_list(&mut next.node_list, context);
            }
            let voters = self.rightful_voters(context);
            if voters != current.voters {
                (next.voters, next.outgoing) = (voters, current.voters.clone());
            }
        }
        // A cold start from a membership of format 6 is taken for the upgrade, so none is left standing.
        next.last_cold_start.get_or_insert_default();
        let differs = current.is_joint()
            || next.is_joint()
            || next.node_list != current.node_list
            || next.last_cold_start != current.last_cold_start;
        // A leader on its way out leaves the last step to its successor.
        if differs && next.contains(self.id()) {
            self.reserve(next.to_entry(), false, context);
        }
    }

    /// A change of voters takes two commits, and each waits behind the application's backlog. If that
    /// is long while a replica lacks its vote, the leader takes no proposals until the change is made.
    pub(super) fn make_way_for_votes(&mut self, context: &mut Context) {
        let Some(Leadership { phase, followers, .. }) = &self.leadership else { return };
        let (bytes, timeouts) = BACKLOG;
        match *phase {
            Phase::Open { uncommitted_bytes } if uncommitted_bytes >= bytes => {
                let is_late = self.delayed_ack.waited(context.now)
                    > timeouts * context.config.timing.election_timeout;
                let lacks_vote = followers.iter().any(|(node, it)| {
                    context.node_list.votes(*node)
                        && it.complete
                        && it.is_present(context)
                        && !self.membership.established().contains(&it.id)
                });
                if is_late && lacks_vote && !context.is_quorum_slow() {
                    tracing::info!(
                        shard = self.shard.0,
                        "holding writes back for a change of voters"
                    );
                    self.set_phase(Phase::Reconfiguring, context);
                }
            }
            Phase::Reconfiguring if self.applied == self.reserved_end() => {
                self.set_phase(Phase::Opening(self.applied), context);
            }
            _ => {}
        }
    }

    /// Goes by a committed list of nodes, since a proposed one may come to nothing. The nodes that
    /// vote now go on doing so until a majority of that list keeps up.
    fn rightful_voters(&self, context: &Context) -> BTreeSet<ReplicaId> {
        let own = &self.membership.node_list;
        let node_list = if context.node_list.succeeds(own) { &context.node_list } else { own };
        // On the same nodes only dead ids are replaced, which can cost no quorum.
        let present = self.membership.voters.iter().map(|id| self.voter_on(id.node()));
        self.voters_on(node_list.voters()).unwrap_or_else(|| present.collect())
    }

    /// A vote that is slow is better than none, and under load a replica may never draw level.
    fn voter_on(&self, node: NodeId) -> ReplicaId {
        match self.leadership.as_ref().and_then(|all| all.followers.get(&node)) {
            _ if node == self.id().node() => self.id(),
            Some(follower) if follower.complete && follower.caught_up => follower.id,
            _ => self.membership.voter_or_placeholder(node),
        }
    }

    /// A voter for each of these nodes, unless too few of them keep up to commit anything, which
    /// would leave the shard stuck while joint.
    fn voters_on(&self, nodes: impl Iterator<Item = NodeId>) -> Option<BTreeSet<ReplicaId>> {
        self.leadership.as_ref()?;
        let voters = nodes.map(|node| self.voter_on(node)).collect();
        let proposed = Membership { voters, ..Membership::default() };
        proposed
            .has_quorum(|id| id == self.id() || self.is_keeping_up(id))
            .then_some(proposed.voters)
    }

    pub(super) fn is_keeping_up(&self, id: ReplicaId) -> bool {
        self.follower(id).is_some_and(|follower| follower.keeping_up)
    }

    /// Whether this leader has opened, with no membership still to be applied.
    pub(super) fn is_steady(&self) -> bool {
        matches!(self.phase(), Some(Phase::Open { .. } | Phase::Reconfiguring))
            && !self.node.has_pending_membership()
            && self.leadership.as_ref().is_some_and(|it| !it.reservations.has_membership())
    }

    /// Hands leadership to a better node, if there is one.
    pub(super) fn pass_on(&mut self, context: &mut Context) {
        if let Some(Phase::Draining(heir, until) | Phase::Transferring(heir, until)) = self.phase()
            && until + overtime(heir, context) <= context.awake
        {
            self.node.abort_leader_transfer();
            self.set_phase(Phase::Opening(self.reserved_end()), context);
            self.election.back_off(context);
        }
        // An application that takes no entries keeps a leader from opening, perhaps for good.
        let is_held_up = matches!(self.phase(), Some(Phase::Opening(index)) if index <= self.applied)
            && !self.node.has_pending_membership();
        if let Some(heir) = self.heir(context).filter(|_| self.is_steady() || is_held_up) {
            tracing::info!(shard = self.shard.0, to = heir.node().0, "handing over");
            let until = context.awake + context.config.timing.election_timeout;
            self.set_phase(Phase::Draining(heir, until), context);
            self.transfer_if_drained(context);
        }
    }

    /// An heir would lose its election to the regions that have logged what was offered to them.
    pub(super) fn transfer_if_drained(&mut self, context: &mut Context) {
        if let Some(Phase::Draining(heir, _)) = self.phase()
            && self.reserved_end() == self.node.last_index()
        {
            let until = context.awake + context.config.timing.election_timeout;
            self.set_phase(Phase::Transferring(heir, until), context);
            self.node.transfer_leader(heir);
        }
    }

    fn heir(&self, context: &Context) -> Option<ReplicaId> {
        if self.election.is_backing_off(context) {
            return None;
        }
        let Leadership { followers, elected, .. } = self.leadership.as_ref()?;
        let (now, timing) = (context.now, &context.config.timing);
        let outgoing = !self.membership.voters.contains(&self.id());
        if context.connectivity.is_split() && !outgoing && !context.should_hand_over() {
            let is_able =
                |id: &ReplicaId| self.is_keeping_up(*id) && self.membership.voters.contains(id);
            let nearer = context.towards_first_leader.iter().filter_map(|it| followers.get(it));
            return nearer.map(|follower| follower.id).find(is_able);
        }
        // A leader that does not hear another shard's cannot act on what that shard has logged.
        let must_go = outgoing
            || context.should_hand_over()
            || context.is_forsaken
            || context.connectivity.is_poor();
        let is_unfit = must_go || context.slowness.is_slow();
        let relievers = context.slowness.relievers(self.shard);
        let should_go = is_unfit || !relievers.is_empty();
        // A new leader has a backlog, which its senders would all have to send again.
        let is_new = context.awake - *elected < 2 * timing.settle;
        if !must_go && context.is_quorum_slow() || !should_go && is_new {
            return None;
        }
        let candidates = match should_go {
            true => context.placement.order(self.shard),
            false => context.placement.ahead_of(self.shard, context.config.id),
        };
        let is_slow = |node: &&NodeId| context.peers.get(node).is_some_and(Peer::is_slow);
        // A node that will soon have settled is waited for, so that the shard moves only once.
        let is_settling = |it: &Peer| it.is_fit() && !it.is_slow() && !it.is_settled(now, timing);
        // So is a neighbour that shuns work for now, which may have chosen this node as leading least.
        let is_awaited = |node: &NodeId| {
            context.peers.get(node).is_some_and(is_settling)
                || is_slow(&node) && context.is_live(*node) && context.own_region().contains(node)
        };
        let awaited =
            context.placement.ahead_of(self.shard, context.config.id).iter().position(is_awaited);
        let awaited = awaited.filter(|_| !should_go);
        let candidates = &candidates[..awaited.unwrap_or(candidates.len())];
        let last_resorts = candidates.iter().filter(|node| must_go && is_slow(node));
        let suits = |node: &&NodeId| is_unfit || !should_go || relievers.contains(node);
        let preferred = candidates.iter().filter(|node| !is_slow(node)).filter(suits);
        preferred.chain(last_resorts).find_map(|node| {
            let (follower, peer) = (followers.get(node)?, context.peers.get(node)?);
            // The first node of a region to come back must not be given all of the region's shards.
            let is_first = context.placement.order(self.shard).first() == Some(node);
            let settled =
                peer.is_settled(now, timing) && (is_first || context.is_region_settled(*node));
            let able = follower.keeping_up && self.membership.voters.contains(&follower.id);
            let yields =
                peer.node_heartbeat().is_some_and(|it| context.connectivity.yields_to(it.degree));
            // A node that has lost a link might be left out by another leader, and give way again.
            let is_linked = peer.node_heartbeat().is_some_and(|it| {
                it.degree > context.connectivity.degree()
                    || it.circle == context.connectivity.circle()
            });
            (able && (outgoing || settled && is_linked || yields || should_go && peer.is_fit()))
                .then_some(follower.id)
        })
    }
}

/// How much longer than an election timeout a hand-over may take. A slow leader's messages are all late.
/// If it opened again, every sender would repeat its messages, and the next try would be later still.
fn overtime(heir: ReplicaId, context: &Context) -> Duration {
    const TIMEOUTS: u32 = 4;
    let is_patient = context.slowness.is_slow() && context.is_live(heir.node());
    context.config.timing.election_timeout * if is_patient { TIMEOUTS } else { 0 }
}
