//! A node and its cluster on one thread, for tests and benchmarks.

use std::ops::{Deref, DerefMut};

use hawser_cluster::Cluster;
use hawser_sequencer::Now;

use crate::consensus::Consensus;
use crate::node::{Node, NodeError, Settings};

/// A [`Node`] whose view of its cluster is never out of date.
pub struct Lockstep {
    node: Node,
    consensus: Consensus,
    now: Now,
}

impl Lockstep {
    /// A node around a cluster that has had no input.
    pub fn new(now: Now, settings: Settings, cluster: Cluster, seed: u64) -> Self {
        let (consensus, handle) = Consensus::new(now, cluster);
        Self { node: Node::new(now, settings, handle, seed), consensus, now }
    }

    /// The cluster itself.
    pub fn cluster(&self) -> &Cluster {
        self.consensus.cluster()
    }

    /// The same, for its driver.
    pub fn cluster_mut(&mut self) -> &mut Cluster {
        self.consensus.cluster_mut()
    }

    /// Gives both the time, and the node what has happened to the cluster. A wall clock of zero is
    /// one that has not been read. It panics if the monotonic clock goes back.
    pub fn handle_time(&mut self, now: Now) {
        self.now = now;
        self.exchange();
        self.node.handle_time(now);
    }

    /// [Advances](Node::advance) the node, and gives the cluster its commands.
    pub fn advance(&mut self) -> Result<(), NodeError> {
        loop {
            self.node.advance()?;
            self.exchange();
            if !self.node.cluster().has_events() {
                return Ok(());
            }
        }
    }

    fn exchange(&mut self) {
        let handle = self.node.cluster_mut();
        let report = self.consensus.run(self.now, Some(handle.take_commands(self.now.instant)));
        handle.handle_report(report.expect("the clock does not go back"));
    }
}

impl Deref for Lockstep {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

impl DerefMut for Lockstep {
    fn deref_mut(&mut self) -> &mut Node {
        &mut self.node
    }
}
