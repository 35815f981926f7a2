//! The rule that decides how much redundancy history has.
//!
//! Every node holds one fragment of each segment, and any k fragments give the segment back. So a
//! node stores 1/k of history, and h holders may lose h - k. A list of n nodes goes on after losing
//! a minority, f = (n - 1) / 2.
//!
//! **k is small enough for the nodes that hold a fragment to lose a minority of the whole list.** A
//! listed node that is down never counts as part of that minority, however long it has been down and
//! even if it is leaving. It may return with its vote and without its fragments. Only a death that
//! the operator has declared, or a removal that is complete, takes a node off the list.
//!
//! While history fits the [budget](crate::planning::budget), k is smaller still, for slack. With
//! all 40 nodes up it is 16. With 14 down it is 5, or 7 without the slack. If the disks cannot hold
//! even that, they fill, and messages wait until the 14 come back, are replaced or are declared
//! dead.
//!
//! When dead nodes are taken off the list, stored history may need more fragments than a majority of
//! the rest has. Only such history may be recoded to a k that is above the rule. The new k is then
//! no higher than the old, and every node must hold its fragment.
//!
//! The budget never raises k above what a whole list would use or history has ever had. So a
//! cluster that merely fills up gives up no redundancy, and refuses writes instead. One that has
//! lost nodes for good may always give up its slack.

use std::{collections::BTreeSet, sync::Arc};

use crate::{
    model::ids::NodeId,
    model::layout::Layout,
    model::node_list::{List, NodeList},
    planning::budget::Budget,
};

/// How many fragments to need, given how many would survive. The rest is slack, so that a few slow
/// nodes hold up no seal and a few removed ones force no recoding: 16 for the 21 survivors of 40.
fn needed_for(survivors: usize) -> usize {
    (survivors * 16 / 21).max(1)
}

/// How many fragments give a segment back, when all of this many nodes are up. Each node then
/// stores history's size divided by this.
pub fn fragments_needed(nodes: usize) -> usize {
    needed_for(nodes / 2 + 1)
}

/// A layout to place a segment with, and who must hold their fragments before it is used.
#[derive(Clone)]
pub(crate) struct Plan {
    pub layout: Arc<Layout>,
    /// Whether it needs more fragments than the rule allows, which only a recoding may.
    reduced: bool,
}

impl Plan {
    /// Whether it is enough that these nodes hold their fragments.
    pub(crate) fn is_met(&self, node_list: &NodeList, holds: impl Fn(NodeId) -> bool) -> bool {
        let needed = usize::from(self.layout.needed);
        // A minority of two nodes is none, yet either may have its disk changed.
        let has_second_holder = self.layout.rows_of(&holds) >= self.layout.up.min(2).into();
        has_second_holder
            && node_list.lists().all(|list| {
                // A reduced layout may need more fragments than a majority has. Then all must hold.
                let wanted = if self.reduced { needed.min(list.majority()) } else { needed };
                list.count(&holds) >= needed && list.survivors(&holds) >= wanted
            })
    }
}

/// Why the segments of some layout are to be coded afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recoding {
    /// They have more redundancy than the budget allows.
    OverBudget,
    /// They have too little for the next list.
    Unsafe,
    /// They have a good deal more than is called for.
    Wasteful,
}

/// The rule, applied to the nodes and disks as they are at one moment.
pub(crate) struct Redundancy<'a> {
    node_list: &'a NodeList,
    usable: &'a BTreeSet<NodeId>,
    pub budget: Budget,
    /// The k with which the usable nodes could lose a minority, with slack.
    ideal: usize,
    /// The largest k that the budget may call for. The usable nodes can still lose a minority.
    most: usize,
    /// The k that is nearest to the ideal, among those with which all history would fit.
    affordable: usize,
    /// The same with a margin. Only this is worth recoding for, or history that sits at the edge of
    /// the budget would be recoded back and forth.
    attainable: usize,
}

impl<'a> Redundancy<'a> {
    /// None unless the `usable` nodes are more than a minority of both lists.
    pub(crate) fn new(
        node_list: &'a NodeList,
        usable: &'a BTreeSet<NodeId>,
        budget: Budget,
    ) -> Option<Self> {
        let is_usable = |id| usable.contains(&id);
        let survivors = node_list.survivors(is_usable);
        if survivors == 0 {
            return None;
        }
        let ideal = needed_for(survivors);
        let usual = needed_for(node_list.least(|list| list.majority()))
            .max(budget.inventory.most_ever_needed.into())
            .min(needed_for(node_list.least(|list| list.count(is_usable))));
        let most = usual.min(survivors);
        let all_usable = node_list.nodes().iter().all(|node| is_usable(node.id));
        let affordable =
            ideal.max(budget.least_needed().min(if all_usable { usual } else { most }));
        let attainable = ideal.max(budget.least_needed_with_margin());
        Some(Self { node_list, usable, budget, ideal, most, affordable, attainable })
    }

    /// For a new segment. A short outage adds little to history, so it has the ideal redundancy for
    /// as long as the budget lasts, even if all history could not. `unstored_bytes` are those of
    /// this segment and of any others that are being placed.
    ///
    /// None if they should stay in the log until a change of the list is complete: the present list
    /// calls for fragments that would take over half of the room, and the next calls for smaller ones.
    pub(crate) fn plan_new(&self, unstored_bytes: u64) -> Option<Plan> {
        let needed = self.needed_for_new(unstored_bytes);
        let is_large = unstored_bytes / needed as u64 > self.budget.room_bytes() / 2;
        let later = self.node_list.next().survivors(|id| self.usable.contains(&id));
        (!(is_large && later > self.survivors())).then(|| self.plan(needed))
    }

    /// For a stored segment. Whatever calls for recoding one may call for recoding all.
    pub(crate) fn plan_recoding(&self) -> Plan {
        self.plan(self.affordable)
    }

    /// For a stored segment that is recoded to give back space.
    pub(crate) fn plan_thinning(&self) -> Plan {
        self.plan(self.affordable.min(self.survivors()))
    }

    /// Whether some history has too little redundancy for the usable nodes to lose a minority, and
    /// the disks could not hold more.
    pub(crate) fn is_short_of_space(&self) -> bool {
        !self.can_attain(self.survivors())
    }

    /// Whether all history needs at most this many fragments, or could be made to.
    pub(crate) fn can_attain(&self, needed: usize) -> bool {
        self.budget.inventory.most_needed().min(self.attainable) <= needed
    }

    /// Whether [recoding](Self::plan_recoding) the segments of this layout would do any good.
    pub(crate) fn judge(&self, layout: &Layout) -> Option<Recoding> {
        let needed = usize::from(layout.needed);
        if self.budget.is_exceeded() && needed < self.affordable.min(self.survivors()) {
            Some(Recoding::OverBudget)
        } else if self.is_unsafe(layout) {
            Some(Recoding::Unsafe)
        } else {
            // Five sixths of the best: 14 of 40, at 2.9 bytes a byte, is left alone, and 13 is not.
            (6 * needed < 5 * self.needed_for_new(0)).then_some(Recoding::Wasteful)
        }
    }

    /// Whether the segments of a layout have lost rows with their nodes, so that the known holders do
    /// not outlast a minority, and repair or recoding will improve on that.
    pub(crate) fn is_exposed(&self, layout: &Layout, holds: impl Fn(NodeId) -> bool) -> bool {
        let next = self.node_list.next();
        has_lost_rows(layout, next)
            && !is_secure(layout, next, holds)
            && (is_secure(layout, next, |id| self.usable.contains(&id)) || self.is_unsafe(layout))
    }

    /// Whether fewer nodes will be running once the change of the list is complete.
    pub(crate) fn is_losing_usable_nodes(&self) -> bool {
        let count = |list: List| list.count(|id| self.usable.contains(&id));
        count(self.node_list.next()) < count(self.node_list.present())
    }

    /// A node that is down counts here as a holder, since the layout was stored to outlast a minority
    /// without any that lacked it. That no longer follows once the layout has lost rows with their
    /// nodes, and is not enough for running nodes to leave: see [`allows_change`]. A node that has
    /// no slot yet counts too, as it will be given one.
    fn is_unsafe(&self, layout: &Layout) -> bool {
        let (next, needed) = (self.node_list.next(), usize::from(layout.needed));
        let counts_absent = !has_lost_rows(layout, next) && !self.is_losing_usable_nodes();
        let rows = eventual_rows(layout, next, |id| counts_absent || self.usable.contains(&id));
        let shares_rows = shares_rows(layout, next);
        // Half of the slack is worth recoding for, but not while that would have to allow for nodes
        // that are down.
        let slack = match next.ids().all(|id| self.usable.contains(&id)) {
            true => next.majority().saturating_sub(needed_for(next.majority())).div_ceil(2),
            false => 0,
        };
        let improves = self.attainable < needed && self.affordable >= self.budget.least_needed();
        rows < next.minority() + needed + slack
            && (improves || shares_rows && self.affordable == needed)
    }

    fn needed_for_new(&self, bytes: u64) -> usize {
        // A fragment is on the disk twice while it is written again, as after a lost answer.
        let cost_bytes = 2 * bytes / self.ideal as u64;
        if self.budget.allows(cost_bytes) {
            return self.ideal;
        }
        self.ideal.max(self.budget.least_needed_with(bytes).min(self.most))
    }

    /// How many of the usable nodes would be left after the worst minority of either list.
    pub(crate) fn survivors(&self) -> usize {
        self.node_list.survivors(|id| self.usable.contains(&id))
    }

    fn plan(&self, needed: usize) -> Plan {
        let ids = self.node_list.nodes().iter().map(|node| node.id);
        let (mut nodes, down): (Vec<_>, Vec<_>) = ids.partition(|id| self.usable.contains(id));
        let (up, reduced) = (nodes.len() as u16, needed > self.survivors());
        nodes.extend(&down);
        Plan {
            layout: Arc::new(Layout { needed: needed as u16, nodes, up, added: Vec::new() }),
            reduced,
        }
    }
}

/// How many rows the nodes of a list that pass `counts` will have, once each has a slot.
fn eventual_rows(layout: &Layout, list: List, counts: impl Fn(NodeId) -> bool) -> usize {
    layout.rows_of(|id| list.contains(id) && counts(id))
        + list.count(|id| !layout.includes(id) && counts(id))
}

/// Whether a list has too few nodes to take over all the rows of those that are no longer on it.
fn has_lost_rows(layout: &Layout, list: List) -> bool {
    eventual_rows(layout, list, |_| true) < layout.rows().into()
}

/// Whether two nodes of a list have the same row, as when one was to replace the other.
fn shares_rows(layout: &Layout, list: List) -> bool {
    layout.rows_of(|id| list.contains(id)) < list.count(|id| layout.includes(id))
}

/// Whether the segments of a layout outlast any minority of a list.
pub(crate) fn outlasts(layout: &Layout, list: List, holds: impl Fn(NodeId) -> bool) -> bool {
    layout.rows_of(|id| holds(id) && list.contains(id))
        >= usize::from(layout.needed) + list.minority()
}

/// Like [`outlasts`], but with a second holder too. A minority of two nodes is none, yet either may
/// have its disk changed.
fn is_secure(layout: &Layout, list: List, holds: impl Fn(NodeId) -> bool) -> bool {
    outlasts(layout, list, &holds)
        && list.count(|id| holds(id) && layout.includes(id)) >= list.count(|_| true).min(2)
}

/// Whether the next list may take over from the present one, as far as this layout goes.
///
/// Every node that joins must hold its fragments first, since it is ready as soon as it votes.
///
/// It then may if the layout outlasts any minority of the next list. Nothing is known of what a lost
/// node holds, so with nodes lost that may never be. It therefore also may if the change takes away
/// nothing but lost nodes: all others hold rows of their own, are no fewer than now, and can give the
/// segments back. Each node that joins then adds a row, which makes up for a running node that
/// leaves or for the larger minority.
pub(crate) fn allows_change(
    layout: &Layout,
    node_list: &NodeList,
    holds: impl Fn(NodeId) -> bool,
    is_lost: impl Fn(NodeId) -> bool,
) -> bool {
    let (present, next) = (node_list.present(), node_list.next());
    let mut joining = next.ids().filter(|id| !present.contains(*id));
    let [before, after] = [present, next].map(|list| list.count(|id| !is_lost(id)));
    let takes_only_lost_nodes = !shares_rows(layout, next)
        && after >= before.max(layout.needed.into())
        && layout.rows_of(|id| holds(id) && next.contains(id)) == after;
    joining.all(|id| holds(id) && layout.includes(id))
        && (is_secure(layout, next, &holds) || takes_only_lost_nodes)
}
