//! Whether this node's link is too weak for a leader's or a forwarder's part of the log.
//!
//! The application slows its own traffic first. A delay that outlasts that is the log's own doing,
//! and holds up every node that this one feeds.

use std::time::Duration;

/// The smoothed delay at which the node gives up both parts, and for how long.
const CONGESTED: Duration = Duration::from_millis(70);
const RESPITE: Duration = Duration::from_secs(60);
/// The delay is smoothed over this many heartbeats. None counts for more than that, so that a pause
/// is not taken for congestion.
const SMOOTHING: u32 = 40;
const LONGEST_SAMPLE: Duration = Duration::from_millis(200);
/// In a smaller region too few are left to take over, or to show whose link it is.
const LEAST_NODES: usize = 5;

#[derive(Default)]
pub(crate) struct Congestion {
    delay: Duration,
    /// On the waking clock.
    until: Duration,
}

impl Congestion {
    /// Takes the [regional delay](crate::Cluster::regional_delay) at a heartbeat, in a region of so many nodes.
    pub(crate) fn review(&mut self, delay: Duration, nodes: usize, awake: Duration) {
        self.delay = (self.delay * (SMOOTHING - 1) + delay.min(LONGEST_SAMPLE)) / SMOOTHING;
        if self.delay >= CONGESTED && nodes >= LEAST_NODES {
            self.until = awake + RESPITE;
        }
    }

    pub(crate) fn is_congested(&self, awake: Duration) -> bool {
        awake < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds in which a node counts as congested, if it has this delay for so many heartbeats.
    fn congested(delay_ms: u64, beats: u32, nodes: usize) -> Vec<u64> {
        let mut congestion = Congestion::default();
        let mut seconds = Vec::from_iter((0..1000).filter_map(|beat| {
            let awake = Duration::from_millis(100) * beat;
            let delay = Duration::from_millis(if beat < beats { delay_ms } else { 5 });
            congestion.review(delay, nodes, awake);
            congestion.is_congested(awake).then_some(awake.as_secs())
        }));
        seconds.dedup();
        seconds
    }

    #[test]
    fn only_a_lasting_delay_in_a_large_region_is_congestion_and_it_is_remembered_for_a_minute() {
        assert_eq!(congested(150, 100, 13), Vec::from_iter(2..=72));
        assert!(congested(50, 1000, 13).is_empty());
        assert!(congested(5000, 10, 13).is_empty());
        assert!(congested(150, 100, 3).is_empty());
    }
}
