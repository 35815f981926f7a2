//! Telling a node of a list of nodes that it could not otherwise hear of.
//!
//! Nodes that are put back from before a change of the list, configuration and all, link only with
//! each other, and would take that for a power cut. So every node keeps offering its list to the
//! peers that it cannot link with, and a node that starts listens for such an *introduction* before
//! it takes part in a cold start.
//!
//! The caller is a stranger, vouched for only by its certificate. It is therefore believed only by
//! a node that has listened for that long and has found no leader. A caller that this node knows
//! as removed is believed only with [a proof](crate::readmission), as its key may have been thrown
//! away. Without one it can still make a cold start wait.

use std::time::Duration;

use super::Cluster;
use crate::ids::NodeId;
use crate::node_list::{Node, NodeList, NodeState};
use crate::peer::Peer;
use crate::readmission::ReadmissionKey;

/// How many election timeouts a node listens for. A caller gives up an unanswered dial after one,
/// and the next takes three round trips.
const LISTENING_TIMEOUTS: u32 = 3;

#[derive(Default)]
pub(super) struct Introductions {
    /// When the node first took input, on the context's waking clock.
    listening_since: Option<Duration>,
    has_waited: bool,
    /// The newest list that has been offered, and not yet taken up, and the version of this node's
    /// own by which its caller was judged.
    offered: Option<(NodeList, u64)>,
}

impl Cluster {
    /// Gives it a secret that only this node has, and that is kept apart from its log.
    pub(crate) fn set_readmission_key(&mut self, key: ReadmissionKey) {
        self.context.readmission_key = Some(key);
    }

    /// The list to offer.
    pub(crate) fn node_list(&self) -> &NodeList {
        &self.context.node_list
    }

    /// The nodes to offer it to. One node offers it to former members too, in case all that are put
    /// back have since been replaced.
    pub(crate) fn nodes_to_introduce_to(&self) -> impl Iterator<Item = &Node> {
        let (context, node_list) = (&self.context, &self.context.node_list);
        let leads = self.shards[0].leader() == Some(self.id());
        let wanted = move |node: &&Node| {
            !context.is_live(node.id) && (leads || node_list.is_member(node.id))
        };
        let may_offer = node_list.version > 0 && node_list.is_member(self.id());
        node_list.nodes.values().map(|(node, _)| node).filter(move |_| may_offer).filter(wanted)
    }

    /// The configuration's node `from`, if the list that it offers is another cluster's.
    pub(crate) fn rival(&self, from: NodeId, node_list: &NodeList) -> Option<&Node> {
        let configured = self.context.config.nodes.iter().find(|node| node.id == from);
        configured.filter(|_| node_list.is_foreign_to(&self.context.node_list))
    }

    /// Takes a list from a caller whose certificate is that of node `from` on that list, or that of
    /// a [rival](Self::rival).
    pub(crate) fn handle_introduction(&mut self, from: NodeId, node_list: NodeList) {
        if !self.context.had_leader && self.rival(from, &node_list).is_some() {
            return drop(self.context.claims.insert(from, node_list));
        }
        let is_readmitted = self.shards[0].has_readmitted(from, &node_list, &self.context);
        let (own, offered) = (&self.context.node_list, &mut self.introductions.offered);
        let is_later = node_list.succeeds(own) && !self.shards[0].disowns(&node_list);
        if self.context.had_leader || !is_later {
            return;
        }
        match own.standing(from) {
            Some(NodeState::Dead) => {}
            Some(NodeState::Removed) if !is_readmitted => {
                drop(self.context.claims.insert(from, node_list))
            }
            _ if offered.as_ref().is_some_and(|(it, _)| !node_list.succeeds(it)) => {}
            _ => *offered = Some((node_list, own.version)),
        }
    }

    /// For a simulator in which no cluster exists yet, so that there is nobody to listen for.
    #[cfg(feature = "sim")]
    pub(crate) fn skip_listening(&mut self) {
        self.introductions.has_waited = true;
        self.context.participation.set_listened(true);
    }

    pub(super) fn review_introductions(&mut self) {
        let (context, introductions) = (&mut self.context, &mut self.introductions);
        context.had_leader |= self.shards[0].leader().is_some();
        if context.had_leader {
            introductions.offered = None;
            context.claims.clear();
        }
        // A list that has come since may show the caller as removed. If not, it will call again.
        let stale = introductions.offered.take_if(|(_, by)| *by != context.node_list.version);
        if stale.is_some_and(|(node_list, _)| node_list.succeeds(&context.node_list)) {
            (introductions.listening_since, introductions.has_waited) = (None, false);
        }
        let since = *introductions.listening_since.get_or_insert(context.awake);
        let wait = LISTENING_TIMEOUTS * context.config.timing.election_timeout;
        introductions.has_waited |= context.awake >= since + wait;

        // An emptied node knows of no removals, so it first asks all its peers for a list.
        let has_none =
            |it: &Peer| it.live && it.node_heartbeat().is_some_and(|it| it.node_list_version == 0);
        let can_judge = context.node_list.version > 0 || context.peers.values().all(has_none);
        let is_due = introductions.has_waited && can_judge;
        if let Some((node_list, _)) = introductions.offered.take_if(|_| is_due) {
            context.learn(&node_list);
        }
        let has_listened = introductions.has_waited && introductions.offered.is_none();
        context.participation.set_listened(has_listened);
    }
}
