//! How long this node's commits may take before that shows a queue.
//!
//! It is worked out from distances and disks, and not from commits. Under a lasting overload even the
//! quickest commit has waited, so a target that followed them would creep up for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_cluster::NodeId;

/// A commit waits for up to two syncs of a slow disk. As many again let a window grow.
const SYNCS: u32 = 4;
/// How much longer a route may be taken to have become, at each review.
const DRIFT: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(in crate::node) struct CommitTarget {
    /// The round trip to each peer, without queues.
    distances: BTreeMap<NodeId, Duration>,
    /// That to the farthest of the nearest majority.
    majority: Duration,
    sync_time: Duration,
}

impl CommitTarget {
    /// The time that a commit needs, and so much `queueing` besides.
    pub(in crate::node) fn with(&self, queueing: Duration) -> Duration {
        self.majority + SYNCS * self.sync_time + queueing
    }

    /// Takes the sync time of the slow disk that every majority needs, or zero.
    pub(in crate::node) fn set_sync_time(&mut self, time: Duration) {
        self.sync_time = time;
    }

    /// Takes the latest round trip to each other member, if that is in touch. While this node
    /// `is_limiting` its logs, a longer one is put down to them.
    pub(in crate::node) fn review(
        &mut self,
        round_trips: impl Iterator<Item = (NodeId, Option<Duration>)>,
        is_limiting: bool,
    ) {
        let drift = if is_limiting { Duration::ZERO } else { DRIFT };
        let (mut members, mut in_touch) = (1, vec![Duration::ZERO]);
        for (node, round_trip) in round_trips {
            members += 1;
            if let Some(round_trip) = round_trip {
                let distance = self.distances.entry(node).or_insert(round_trip);
                *distance = round_trip.min(*distance + drift);
                in_touch.push(*distance);
            }
        }
        in_touch.sort_unstable();
        self.majority = in_touch.get(members / 2).copied().unwrap_or(self.majority);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn review(target: &mut CommitTarget, peers_ms: [Option<u64>; 2], is_limiting: bool) -> u128 {
        for _ in 0..1000 {
            let round_trips = peers_ms.map(|it| it.map(Duration::from_millis));
            target.review((1..).map(NodeId).zip(round_trips), is_limiting);
        }
        target.with(Duration::ZERO).as_millis()
    }

    #[test]
    fn the_target_follows_the_nearest_majority_and_its_routes_but_no_standing_queue() {
        let target = &mut CommitTarget::default();
        assert_eq!(review(target, [Some(70), Some(400)], false), 70);
        assert_eq!(review(target, [Some(270), Some(600)], true), 70);
        assert_eq!(review(target, [None, Some(600)], true), 400);
        assert_eq!(review(target, [Some(270), Some(600)], false), 270);
    }
}
