//! How long this node's commits must take, for the distance to a majority and the disks that it needs.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_cluster::NodeId;

/// One confirms the leadership, and one commits the batch.
const ROUND_TRIPS: u32 = 2;
/// A commit waits for up to two syncs of a slow disk. As many again let a window grow.
const SYNCS: u32 = 4;

#[derive(Default)]
pub(in crate::node) struct BaseDelay {
    /// The least round trip to each peer.
    distances: BTreeMap<NodeId, Duration>,
    /// That to the farthest of the nearest majority.
    majority: Duration,
    sync_time: Duration,
    /// Whether the log shares this node's link with many writes to devices.
    pub(in crate::node) is_shared: bool,
}

impl BaseDelay {
    pub(in crate::node) fn get(&self) -> Duration {
        ROUND_TRIPS * self.majority + SYNCS * self.sync_time
    }

    /// How much longer than this a commit may take before a window shrinks. Writes to devices
    /// keep queues of their own on every hop, and must give way before the log does.
    pub(in crate::node) fn queueing(&self, flight_time: Duration) -> Duration {
        if self.is_shared { flight_time } else { flight_time / 2 }
    }

    /// Takes the sync time of the slow disk that every majority needs, or zero.
    pub(in crate::node) fn set_sync_time(&mut self, time: Duration) {
        self.sync_time = time;
    }

    /// Takes the latest round trip to each other member, if that is in touch.
    pub(in crate::node) fn review(
        &mut self,
        round_trips: impl Iterator<Item = (NodeId, Option<Duration>)>,
    ) {
        let (mut members, mut in_touch) = (1, vec![Duration::ZERO]);
        for (node, round_trip) in round_trips {
            members += 1;
            if let Some(round_trip) = round_trip {
                let distance = self.distances.entry(node).or_insert(round_trip);
                *distance = round_trip.min(*distance);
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

    fn review(base: &mut BaseDelay, peers_ms: [Option<u64>; 2]) -> u128 {
        let round_trips = peers_ms.map(|it| it.map(Duration::from_millis));
        base.review((1..).map(NodeId).zip(round_trips));
        (base.get() / ROUND_TRIPS).as_millis()
    }

    #[test]
    fn it_follows_the_nearest_majority_and_no_queue() {
        let base = &mut BaseDelay::default();
        assert_eq!(review(base, [Some(70), Some(400)]), 70);
        assert_eq!(review(base, [Some(270), Some(600)]), 70);
        assert_eq!(review(base, [None, Some(600)]), 400);
        assert_eq!(review(base, [Some(270), Some(600)]), 70);
    }
}
