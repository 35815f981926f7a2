//! Keeping a leader that is [put back with its memory](crate::rewind) from forking its own term,
//! where [promises](crate::promise) cannot: on an odd list.
//!
//! Such a leader gives the indexes of entries that it has forgotten to others, and Raft takes two
//! entries of one index and term to be equal. So the new ones need no quorum to do harm, and must
//! stay in no log. A resumed machine usually finds that its peers have closed their connections, and
//! its monotonic clock has either leapt or stood still.
//!
//! - At a leap, a leader steps down before it appends anything.
//! - It sends no entry on a new connection until a quorum has confirmed it afresh. A peer that has
//!   heard the original since the snapshot does not.
//! - When a peer shows that the machine was resumed, it cuts off its own uncommitted entries.

use super::Replica;
use crate::context::Context;
use crate::ids::NodeId;
use crate::storage::ShardWrite;

impl Replica {
    /// This node has not run for so long that every peer has given it up.
    pub(crate) fn handle_long_pause(&mut self, context: &mut Context) {
        if self.leadership.is_some() && !self.membership.has_quorum(|id| id == self.id()) {
            self.step_down(context);
        }
    }

    /// A connection to a node has opened.
    pub(crate) fn gain_link(&mut self, node: NodeId, context: &mut Context) {
        let round = self.begin_round(context);
        if let Some(leadership) = &mut self.leadership {
            leadership.new_links.insert(node, round);
        }
        self.review_new_links();
    }

    /// Lets entries go by the connections whose rounds are confirmed.
    pub(super) fn review_new_links(&mut self) {
        let waiting = self.leadership.iter().flat_map(|it| &it.new_links);
        let confirmed = waiting.filter(|(_, round)| self.is_confirmed(**round));
        for node in Vec::from_iter(confirmed.map(|(node, _)| *node)) {
            self.leadership.as_mut().map(|it| it.new_links.remove(&node));
            self.dirty = true;
        }
    }

    pub(super) fn withholds_entries_from(&self, node: NodeId) -> bool {
        self.leadership.as_ref().is_some_and(|it| it.new_links.contains_key(&node))
    }

    /// The commit index, if the log goes on from there with entries that this process made as leader.
    /// No commit has counted this copy of them: a successor's would have added an entry of its own.
    pub(crate) fn start_of_own_tail(&self) -> Option<u64> {
        let (commit, end) = (self.node.committed(), self.logged());
        let is_own = |index| Some(self.log().term_at(index)) == self.led_term;
        (commit < end && is_own(commit) && is_own(end)).then_some(commit)
    }

    /// The write that cuts those entries off. The replica must have halted.
    pub(crate) fn take_last_write(&mut self) -> Option<ShardWrite> {
        let commit = self.start_of_own_tail()?;
        self.led_term = None;
        let write = self.writes.next();
        write.entries.retain(|entry| entry.index <= commit);
        write.cut = Some(commit);
        self.take_write()
    }
}
