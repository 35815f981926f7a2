//! Logging [decrees](crate::Decree).

use hawser_protocol::wire::NodeCount;

use super::Sequencer;
use crate::decree::{Decree, Decrees};
use crate::entry::Action;
use crate::origin::Now;

impl Sequencer {
    /// Those that this node has applied.
    pub fn decrees(&self) -> &Decrees {
        self.state.decrees(0)
    }

    /// How many attestations a device wants that has been sent every count.
    pub fn signed_quorum(&self) -> usize {
        self.decrees().node_counts.quorum_after(None)
    }

    /// The most attestations that devices are known to want, once they have been sent the counts.
    pub fn attestations_wanted(&self) -> usize {
        let counts = &self.decrees().node_counts;
        self.signed_quorum().max(counts.quorum_after(self.highest_count.as_ref()))
    }

    /// After a restore from backups, only devices know that there have been more nodes.
    pub(super) fn note_devices_count(&mut self, count: Option<&NodeCount>) {
        let count = count.filter(|it| it.issued_ms <= self.now.wall_ms);
        if self.decrees().node_counts.quorum_after(count) > self.attestations_wanted() {
            self.highest_count = count.cloned();
        }
    }

    /// Logs one whose signature has been checked, if it is new and this node leads shard 0.
    pub fn decree(&mut self, now: Now, decree: Decree) {
        self.now = now;
        // Nothing undoes a voiding, so one that was dated ahead would stop all enrolment.
        let is_early = matches!(decree, Decree::VoidInvitations(time_ms) if time_ms > now.wall_ms);
        if !is_early && !self.decrees().include(&decree) {
            self.propose(0, Action::Decree(decree));
        }
    }
}
