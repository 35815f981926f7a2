//! Which region each machine is in, and how far apart they are.

use std::time::Duration;

use hawser_cluster::NodeId;

use crate::dice::ms;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Geography {
    /// How many servers each region has. They are dealt in turn to the regions that lack any.
    pub(crate) sizes: Option<[u16; 3]>,
    /// The round trips between regions 0 and 1, 0 and 2, and 1 and 2.
    pub(crate) rtt_ms: [u16; 3],
    /// That from a phone to its own region.
    pub(crate) client_rtt_ms: u16,
}

impl Default for Geography {
    fn default() -> Self {
        Self { sizes: None, rtt_ms: [70, 80, 150], client_rtt_ms: 20 }
    }
}

impl Geography {
    /// The region of a server, out of so many.
    pub(crate) fn region(self, server: usize, regions: usize) -> usize {
        let sizes = self.sizes.unwrap_or_default();
        let rounds = 0..sizes.into_iter().max().unwrap_or(0);
        let mut dealt = rounds.flat_map(|round| (0..3).filter(move |it| sizes[*it] > round));
        dealt.nth(server).unwrap_or(server % regions)
    }

    /// The one-way time between two regions.
    pub(crate) fn distance(self, from: usize, to: usize) -> Duration {
        if from == to { ms(1) } else { ms(self.rtt_ms[from + to - 1].into()) / 2 }
    }

    /// The one-way time between two servers.
    pub(crate) fn delays(self, regions: usize) -> impl Fn(NodeId, NodeId) -> Duration {
        let region = move |node: NodeId| self.region(node.0.into(), regions);
        move |from, to| self.distance(region(from), region(to))
    }

    /// The same places, with every round trip twice as long.
    pub(crate) fn doubled(self) -> Self {
        Self { rtt_ms: self.rtt_ms.map(|it| 2 * it), client_rtt_ms: 2 * self.client_rtt_ms, ..self }
    }
}
