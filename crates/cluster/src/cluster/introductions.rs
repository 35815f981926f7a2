//! Telling a node of a list of nodes that it could not otherwise hear of.
//!
//! Nodes that are put back from before a change of the list, configuration and all, link only with
//! each other, and would take that for a power cut. So every node keeps offering its list to the
//! peers that it cannot link with, and a node that starts listens for such an *introduction* before
//! it takes part in a cold start.
//!
//! The caller is a stranger, vouched for only by its certificate. It is therefore believed only by
//! a node that has listened for that long and has found no leader.

use std::time::Duration;

use super::Cluster;
use crate::ids::NodeId;
use crate::roster::{Node, Roster};

/// How many election timeouts a node listens for. A caller gives up an unanswered dial after one,
/// and the next takes three round trips.
const LISTENING_TIMEOUTS: u32 = 3;

#[derive(Default)]
pub(super) struct Introductions {
    /// When the node first took input, on the context's waking clock.
    listening_since: Option<Duration>,
    /// The newest list that has been offered, and not yet taken up.
    offered: Option<Roster>,
    /// Whether shard 0 has had a leader in this run, who would have told of any newer list.
    had_leader: bool,
}

impl Cluster {
    /// The list to offer.
    pub(crate) fn roster(&self) -> &Roster {
        &self.context.roster
    }

    /// The nodes to offer it to. One node offers it to former members too, in case all that are put
    /// back have since been replaced.
    pub(crate) fn nodes_to_introduce_to(&self) -> impl Iterator<Item = &Node> {
        let (context, roster) = (&self.context, &self.context.roster);
        let leads = self.shards[0].leader() == Some(self.id());
        let wanted =
            move |node: &&Node| !context.is_live(node.id) && (leads || roster.is_member(node.id));
        let may_offer = roster.version > 0 && roster.is_member(self.id());
        roster.nodes.values().map(|(node, _)| node).filter(move |_| may_offer).filter(wanted)
    }

    /// Takes a list from a caller whose certificate is that of node `from` on that list.
    pub(crate) fn handle_introduction(&mut self, from: NodeId, roster: Roster) {
        let own = &self.context.roster;
        let is_former = own.standing(from).is_some_and(|standing| !standing.is_member());
        let offered = &mut self.introductions.offered;
        if !is_former
            && roster.succeeds(own)
            && offered.as_ref().is_none_or(|it| roster.succeeds(it))
        {
            *offered = Some(roster);
        }
    }

    /// For a simulator in which no cluster exists yet, so that there is nobody to listen for.
    #[cfg(feature = "sim")]
    pub(crate) fn skip_listening(&mut self) {
        self.context.has_listened = true;
    }

    pub(super) fn review_introductions(&mut self) {
        let (context, introductions) = (&mut self.context, &mut self.introductions);
        let since = *introductions.listening_since.get_or_insert(context.awake);
        let wait = LISTENING_TIMEOUTS * context.config.timing.election_timeout;
        introductions.had_leader |= self.shards[0].leader().is_some();
        context.has_listened |= context.awake >= since + wait;
        if let Some(roster) = introductions.offered.take_if(|_| context.has_listened)
            && !introductions.had_leader
        {
            context.learn(&roster);
        }
    }
}
