//! Logging the authority's [decrees](crate::Decree).

use super::Sequencer;
use crate::decree::{Decree, Decrees};
use crate::entry::Action;
use crate::origin::Now;

impl Sequencer {
    /// Those that this node has applied.
    pub fn decrees(&self) -> &Decrees {
        self.state.decrees(0)
    }

    /// Logs one whose signature has been checked, if it is new and this node leads shard 0.
    pub fn decree(&mut self, now: Now, decree: Decree) {
        self.now = now;
        if !self.decrees().include(&decree) {
            self.propose(0, Action::Decree(decree));
        }
    }
}
