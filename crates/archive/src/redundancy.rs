//! The rule that decides how much redundancy history has.
//!
//! Every node holds one fragment of each segment, and any k fragments give the segment back. So a
//! node stores 1/k of history, and h holders may lose h - k. A list of n nodes goes on after losing
//! a minority, f = (n - 1) / 2.
//!
//! **k is small enough for the usable nodes to lose a minority, unless history would then not fit
//! the [budget](crate::budget). In that case it is the smallest k that fits, and the nodes that are
//! not usable count as part of the minority.**
//!
//! A node that is only full, slow or briefly down is not counted so, as it may come back with its
//! vote and nobody would call it lost. Redundancy for its absence may use the disks' reserves. The
//! exception is a segment so large that the reserves could not take it.
//!
//! With all 40 nodes up, k is 16. With 14 down it is 5 while there is room, which keeps a segment
//! even if those 14 return and 19 others are lost before they have caught up. Without room it is at
//! most 16, which keeps it for as long as a majority of the 40 is left.
//!
//! The budget never raises k above what a whole list would use or history already has. So a cluster
//! that merely fills up gives up no redundancy. It refuses writes instead.

use std::{collections::BTreeSet, sync::Arc};

use crate::{
    budget::Budget,
    ids::NodeId,
    layout::Layout,
    roster::{List, Roster},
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
    /// Nodes that count as part of the minority, so that their fragments are not waited for.
    written_off: BTreeSet<NodeId>,
    /// Whether the budget has cost it some of its redundancy.
    reduced: bool,
}

impl Plan {
    /// Whether it is enough that these nodes hold their fragments.
    pub(crate) fn is_met(&self, roster: &Roster, holds: impl Fn(NodeId) -> bool) -> bool {
        let needed = usize::from(self.layout.needed);
        roster.lists().all(|list| {
            // A reduced layout may need more fragments than a majority has. Then all must hold.
            let wanted = if self.reduced { needed.min(list.majority()) } else { needed };
            list.count(&holds) >= needed
                && list.survivors(|id| holds(id) || self.written_off.contains(&id)) >= wanted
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
    roster: &'a Roster,
    usable: &'a BTreeSet<NodeId>,
    /// The nodes that are presumed lost.
    lost: BTreeSet<NodeId>,
    /// Those of them that are leaving. Nothing allows for their return.
    gone: BTreeSet<NodeId>,
    pub budget: Budget,
    /// The k with which the usable nodes could lose a minority, with slack.
    ideal: usize,
    /// The largest k that the budget may call for.
    most: usize,
    /// The largest that counts no node as part of the minority unless it is presumed lost.
    most_for_absence: usize,
    /// The k that is nearest to the ideal, among those with which all history would fit.
    affordable: usize,
    /// The same with a margin. Only this is worth recoding for, or history that sits at the edge of
    /// the budget would be recoded back and forth.
    attainable: usize,
}

impl<'a> Redundancy<'a> {
    /// None unless the `usable` nodes are more than a minority of both lists.
    pub(crate) fn new(
        roster: &'a Roster,
        usable: &'a BTreeSet<NodeId>,
        is_lost: impl Fn(NodeId) -> bool,
        budget: Budget,
    ) -> Option<Self> {
        let is_usable = |id| usable.contains(&id);
        if roster.survivors(is_usable) == 0 {
            return None;
        }
        let leaving = roster.present().ids().filter(|id| !roster.next().contains(*id));
        let gone: BTreeSet<_> = leaving.filter(|id| is_lost(*id)).collect();
        let ideal = needed_for(roster.survivors(|id| is_usable(id) || gone.contains(&id)));
        let most = needed_for(roster.least(|list| list.majority()))
            .max(budget.inventory.most_needed())
            .min(needed_for(roster.least(|list| list.count(is_usable))));
        let ids = || roster.nodes().iter().map(|node| node.id);
        let lost: BTreeSet<_> = ids().filter(|id| is_lost(*id)).collect();
        let is_usable_or_lost = |id| is_usable(id) || lost.contains(&id);
        let most_for_absence = match ids().all(is_usable_or_lost) {
            true => most,
            false => most.min(needed_for(roster.survivors(is_usable_or_lost))),
        };
        let affordable = ideal.max(budget.least_needed().min(most_for_absence));
        let attainable = ideal.max(budget.least_needed_with_margin());
        Some(Self {
            roster,
            usable,
            lost,
            gone,
            budget,
            ideal,
            most,
            most_for_absence,
            affordable,
            attainable,
        })
    }

    /// For a new segment. A short outage adds little to history, so it has the ideal redundancy for
    /// as long as the budget lasts, even if all history could not. `unstored_bytes` are those of
    /// this segment and of any others that are being placed.
    pub(crate) fn plan_new(&self, unstored_bytes: u64) -> Plan {
        self.plan(self.needed_for_new(unstored_bytes))
    }

    /// For a stored segment. Whatever calls for recoding one may call for recoding all.
    pub(crate) fn plan_recoding(&self) -> Plan {
        self.plan(self.affordable)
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
        if self.budget.is_exceeded() && needed < self.affordable {
            Some(Recoding::OverBudget)
        } else if self.is_unsafe(layout) {
            Some(Recoding::Unsafe)
        } else {
            // Five sixths of the best: 14 of 40, at 2.9 bytes a byte, is left alone, and 13 is not.
            (6 * needed < 5 * self.needed_for_new(0)).then_some(Recoding::Wasteful)
        }
    }

    /// A node that is down counts here as a holder: it is part of the minority that the layout
    /// allows for. So does one that has no slot yet, as it will be given one.
    fn is_unsafe(&self, layout: &Layout) -> bool {
        let (next, needed) = (self.roster.next(), usize::from(layout.needed));
        let rows = layout.rows_of(|id| next.contains(id)) + next.count(|id| !layout.includes(id));
        let shares_rows = rows < next.ids().count();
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
        let most =
            if self.budget.fits_reserve(cost_bytes) { self.most_for_absence } else { self.most };
        self.ideal.max(self.budget.least_needed_with(bytes).min(most))
    }

    fn survivors(&self) -> usize {
        self.roster.survivors(|id| self.usable.contains(&id) || self.gone.contains(&id))
    }

    fn plan(&self, needed: usize) -> Plan {
        let ids = self.roster.nodes().iter().map(|node| node.id);
        let (mut nodes, down): (Vec<_>, Vec<_>) = ids.partition(|id| self.usable.contains(id));
        let (up, reduced) = (nodes.len() as u16, needed > self.survivors());
        nodes.extend(&down);
        let written_off = match reduced {
            false => self.gone.clone(),
            true if needed <= self.most_for_absence => self.lost.clone(),
            true => down.into_iter().collect(),
        };
        Plan {
            layout: Arc::new(Layout { needed: needed as u16, nodes, up, added: Vec::new() }),
            written_off,
            reduced,
        }
    }
}

/// Whether the segments of a layout outlast any minority of a list that includes its `lost` nodes.
pub(crate) fn outlasts(
    layout: &Layout,
    list: List,
    holds: impl Fn(NodeId) -> bool,
    lost: usize,
) -> bool {
    let rows = layout.rows_of(|id| holds(id) && list.contains(id));
    rows >= usize::from(layout.needed) + list.minority().saturating_sub(lost)
}

/// Whether the next list may take over from the present one, as far as this layout goes.
///
/// It may once the layout outlasts any minority of the next list. With nodes lost that may never be,
/// so it also may once the joining nodes hold their rows, and either:
///
/// - the layout outlasts any minority that includes the lost nodes; or
/// - all other nodes hold rows of their own, and are no fewer than now. Then the change takes nothing
///   away, and to wait for recoding would only leave lost nodes their votes for longer.
pub(crate) fn allows_change(
    layout: &Layout,
    roster: &Roster,
    holds: impl Fn(NodeId) -> bool,
    is_lost: impl Fn(NodeId) -> bool,
) -> bool {
    let (present, next) = (roster.present(), roster.next());
    let mut joining = next.ids().filter(|id| !present.contains(*id));
    let [before, after] = [present, next].map(|list| list.count(|id| !is_lost(id)));
    let takes_nothing =
        || after >= before && layout.rows_of(|id| holds(id) && next.contains(id)) == after;
    outlasts(layout, next, &holds, 0)
        || joining.all(|id| holds(id) && layout.includes(id))
            && (outlasts(layout, next, &holds, next.count(&is_lost)) || takes_nothing())
}
