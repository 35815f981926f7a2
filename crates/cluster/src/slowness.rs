//! Whether this node is much slower than those around it.
//!
//! Each node tells its peers how long its link delays what it exchanges with its neighbours, and how
//! far behind it is with applying the logs. A node counts as slow only if it stands out from the median
//! of its neighbours, and of the other leaders. When all are congested there is no room to move work
//! into, and when leading is what overloads a node, its successor would be no better off.
//!
//! That is unless the successor has less to lead. So a *saturated* node, at which requests wait for
//! long, gives one shard after another to the neighbours that lead fewest, until they lead about as many.

use std::time::Duration;

use crate::ids::{NodeId, ShardId};
use crate::wire::NodeHeartbeat;

/// A node stands out if its delay is this many times the median, and the margin more.
const FACTOR: u32 = 4;
const MARGIN: Duration = Duration::from_millis(100);
/// It is slow once it has stood out at this many more heartbeats than not.
const LASTING_BEATS: u32 = 20;
/// It stays so until it has not stood out for this long. That grows fourfold each time that it had
/// shards to give up, since giving them up may be all that cured it.
const HOLD: Duration = Duration::from_secs(2);
/// The same for saturation, which comes back with the shards for as long as the load lasts.
const SATURATED_HOLD: Duration = Duration::from_secs(8);
const MAX_RELAPSES: u32 = 3;
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);
/// A message waits for a node's threads about this many times: four on its way to the leader and the
/// log, and four more as a record on its way to a device.
const THREADS: u32 = 8;
/// A timer that fires this soon found the process running.
const PUNCTUAL: Duration = Duration::from_millis(2);
/// Requests that wait for less than this show no saturation, however idle the neighbours are.
const SATURATED_WAIT: Duration = Duration::from_millis(300);

/// A finding that is slow to be made, and slower to be dropped each time that it has moved shards.
#[derive(Default)]
struct Verdict {
    /// Rises at each heartbeat at which this node stands out, and falls at the others.
    score: u32,
    holds: bool,
    relapses: u32,
    /// When the score was last at its highest, on the waking clock.
    found_at: Duration,
}

impl Verdict {
    fn review(&mut self, stands_out: bool, leads: bool, hold: Duration, awake: Duration) {
        self.score = match stands_out {
            true => LASTING_BEATS.min(self.score + 1),
            false => self.score.saturating_sub(1),
        };
        if self.score == LASTING_BEATS {
            self.relapses = MAX_RELAPSES.min(self.relapses + u32::from(leads && !self.holds));
            (self.holds, self.found_at) = (true, awake);
        } else if awake >= self.found_at + FORGIVEN_AFTER {
            self.relapses = 0;
        }
        self.holds &= awake < self.found_at + hold * 4u32.pow(self.relapses);
    }
}

#[derive(Default)]
pub(crate) struct Slowness {
    link_delay: Duration,
    lag: Duration,
    usual_link_delay: Duration,
    /// How late the latest heartbeats' timers fired.
    wakes: [Duration; 9],
    slow: Verdict,
    saturated: Verdict,
    /// The shard that a saturated node gives up next, and the nodes that may have it.
    relief: Option<(ShardId, Vec<NodeId>)>,
    /// The application's word, from [`Cluster::set_late`](crate::Cluster::set_late).
    pub(crate) is_late: bool,
    /// Likewise, from [`Cluster::set_request_wait`](crate::Cluster::set_request_wait).
    pub(crate) request_wait: Duration,
}

impl Slowness {
    pub(crate) fn note_wake(&mut self, late: Duration) {
        self.wakes.rotate_right(1);
        self.wakes[0] = late;
    }

    /// What a record loses to a host that keeps this process from running. No thread can time that,
    /// as its clock starts only once it runs, but timers show it.
    pub(crate) fn starvation(&self) -> Duration {
        let mut wakes = self.wakes;
        THREADS * *wakes.select_nth_unstable(self.wakes.len() / 2).1
    }

    /// Takes this node's own figures, and the last word of its neighbours and of other leaders.
    /// Starvation counts only if nearly every timer is late, and the cluster `has_spare` nodes. A node that
    /// runs in bursts keeps up, and a handover among a bare majority needs every one of them.
    pub(crate) fn review(
        &mut self,
        (link_delay, lag): (Duration, Duration),
        [neighbours, leaders]: [&[NodeHeartbeat]; 2],
        [leads, has_spare]: [bool; 2],
        awake: Duration,
    ) {
        (self.link_delay, self.lag) = (link_delay, lag);
        self.usual_link_delay = median(neighbours, |it| it.link_delay).unwrap_or_default();
        let delay = |it: &NodeHeartbeat| it.link_delay + it.lag;
        let usual = median(neighbours, delay).max(median(leaders, delay));
        let is_starved = has_spare && self.wakes.iter().filter(|it| **it < PUNCTUAL).count() <= 1;
        let own = link_delay + lag + if is_starved { self.starvation() } else { Duration::ZERO };
        self.slow.review(
            usual.is_some_and(|usual| own > FACTOR * usual + MARGIN),
            leads,
            HOLD,
            awake,
        );
    }

    /// Takes the shards that this node leads, and each fit neighbour with its last word and how many it leads.
    pub(crate) fn review_saturation(
        &mut self,
        led: &[ShardId],
        neighbours: &[(NodeId, NodeHeartbeat, usize)],
        awake: Duration,
    ) {
        let wait = self.request_wait.max(SATURATED_WAIT);
        let heirs = neighbours.iter().filter(|(_, it, leads)| {
            !it.slow && it.link_delay + it.lag < wait / 2 && leads + 1 < led.len()
        });
        let fewest = heirs.clone().map(|(.., leads)| *leads).min();
        let heirs = heirs.filter(|(.., leads)| Some(*leads) == fewest).map(|(node, ..)| *node);
        let stands_out = fewest.is_some() && self.request_wait > SATURATED_WAIT;
        self.saturated.review(stands_out, true, SATURATED_HOLD, awake);
        let shard = led.last().filter(|_| self.saturated.holds);
        self.relief = shard.map(|shard| (*shard, heirs.collect()));
    }

    /// The nodes to which a shard may go because this one is saturated.
    pub(crate) fn relievers(&self, shard: ShardId) -> &[NodeId] {
        self.relief.as_ref().filter(|(it, _)| *it == shard).map_or(&[], |(_, heirs)| heirs)
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.slow.holds
    }

    /// Whether shards and other nodes' fetches should go elsewhere if they can.
    pub(crate) fn shuns_work(&self) -> bool {
        self.slow.holds || self.saturated.holds || self.is_late
    }

    pub(crate) fn link_delay(&self) -> Duration {
        self.link_delay
    }

    /// All that a request may wait for on this node.
    pub(crate) fn lag(&self) -> Duration {
        self.lag + self.starvation() + self.request_wait
    }

    /// How much delay on its way out a node may see for no fault of its link's: because it is kept from
    /// running, or its neighbours are all late.
    pub(crate) fn noise(&self) -> Duration {
        self.starvation() + FACTOR * self.usual_link_delay
    }

    /// A peer whose link has more delay than this stands out.
    pub(crate) fn link_delay_limit(&self) -> Duration {
        FACTOR * self.usual_link_delay + MARGIN
    }
}

fn median(all: &[NodeHeartbeat], figure: impl Fn(&NodeHeartbeat) -> Duration) -> Option<Duration> {
    let mut figures = Vec::from_iter(all.iter().map(figure));
    figures.sort_unstable();
    figures.get(figures.len() / 2).copied()
}
