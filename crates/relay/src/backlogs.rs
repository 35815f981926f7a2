//! Sharing devices' backlogs among a region's relays.
//!
//! The [balance](crate::balance) goes by the delay of live records, so it finds nothing wrong with a
//! relay whose backlogs take minutes. Such a relay tells its neighbours how long a backlog waits
//! there for each turn, and refers some to those whose wait is under half of its own. Devices that
//! are up to date stay. See journal/decisions/backlogs-are-shared-out.md.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::balance::{Destination, FRESH};

/// With a shorter wait for each turn, a backlog gains less by a move than its handshake takes.
pub(crate) const CROWDED: Duration = Duration::from_millis(250);
/// If every neighbour is idle, one waiting backlog in this many is referred at each review. News
/// of the move then arrives before many more have followed.
const REVIEWS: f64 = 4.0;

/// What a node knows of the waits for history, its own and its neighbours'.
#[derive(Debug, Default)]
pub(crate) struct Backlogs {
    /// The longest that a gateway has reported since the last review.
    own_ms: u32,
    /// A neighbour that is not crowded says nothing.
    others: BTreeMap<String, (Instant, u32)>,
}

impl Backlogs {
    pub(crate) fn observe(&mut self, wait_ms: u32) {
        self.own_ms = self.own_ms.max(wait_ms);
    }

    pub(crate) fn hear(&mut self, now: Instant, from: &str, wait_ms: u32) {
        self.others.insert(from.into(), (now, wait_ms));
    }

    /// This node's wait, if it is crowded.
    pub(crate) fn review(&mut self, now: Instant) -> Option<u32> {
        self.others.retain(|_, (at, _)| now < *at + FRESH[0]);
        Some(std::mem::take(&mut self.own_ms)).filter(|it| *it > 0)
    }

    /// Gives a share of this node's backlogs to the relays of its region that are fit to take devices.
    pub(crate) fn share_out(&self, own_ms: u32, region: u32, destinations: &mut [Destination]) {
        let is_taker =
            |to: &Destination| to.region == region && to.edge.is_none() && to.weight > 0.0;
        let takers = destinations.iter().filter(|to| is_taker(to)).count() as f64;
        for to in destinations.iter_mut().filter(|to| is_taker(to)) {
            let wait_ms = self.others.get(&to.relay).map_or(0, |(_, it)| *it);
            let gap = 1.0 - 2.0 * f64::from(wait_ms) / f64::from(own_ms);
            to.backlog_share = gap.max(0.0) / (REVIEWS * takers);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlogs_go_only_to_fit_neighbours_with_half_the_wait_by_fresh_reports() {
        let (mut backlogs, now) = (Backlogs::default(), Instant::now());
        backlogs.hear(now, "busy", 1000);
        backlogs.hear(now, "equal", 2000);
        let mut takers = |now| {
            backlogs.observe(2000);
            let sites = [("idle", 0, 1.0), ("busy", 0, 1.0), ("equal", 0, 1.0), ("far", 1, 1.0)];
            let mut all = Vec::from_iter(sites.into_iter().chain([("slow", 0, 0.0)]).map(
                |(name, region, weight)| Destination {
                    relay: name.into(),
                    region,
                    weight,
                    ..<_>::default()
                },
            ));
            let own_ms = backlogs.review(now).unwrap();
            backlogs.share_out(own_ms, 0, &mut all);
            Vec::from_iter(all.into_iter().filter(|it| it.backlog_share > 0.0).map(|it| it.relay))
        };
        assert_eq!(takers(now), ["idle"]);
        assert_eq!(takers(now + FRESH[0]), ["idle", "busy", "equal"]);
        assert_eq!(backlogs.review(now), None);
    }
}
