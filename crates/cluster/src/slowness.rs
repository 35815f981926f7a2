//! Whether this node is much slower than those around it.
//!
//! Each node tells its peers how long its link delays what it exchanges with its neighbours, and how
//! far behind it is with applying the logs. A node counts as slow only if it stands out from the median
//! of its neighbours, and of the other leaders. When all are congested there is no room to move work
//! into, and when leading is what overloads a node, its successor would be no better off.

use std::time::Duration;

use crate::wire::NodeHeartbeat;

/// A node stands out if its delay is this many times the median, and the margin more.
const FACTOR: u32 = 4;
const MARGIN: Duration = Duration::from_millis(100);
/// It is slow once it has stood out at this many more heartbeats than not.
const LASTING_BEATS: u32 = 20;
/// It stays so until it has not stood out for this long. That grows fourfold each time that it had
/// shards to give up, since giving them up may be all that cured it.
const HOLD: Duration = Duration::from_secs(2);
const MAX_RELAPSES: u32 = 3;
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);
/// A message waits for a node's threads about this many times: four on its way to the leader and the
/// log, and four more as a record on its way to a device.
const THREADS: u32 = 8;

#[derive(Default)]
pub(crate) struct Slowness {
    link_delay: Duration,
    lag: Duration,
    usual_link_delay: Duration,
    /// How late the latest heartbeats' timers fired.
    wakes: [Duration; 9],
    /// Rises at each heartbeat at which this node stands out, and falls at the others.
    score: u32,
    is_slow: bool,
    /// The application's word, from [`Cluster::set_late`](crate::Cluster::set_late).
    pub(crate) is_late: bool,
    relapses: u32,
    /// When the score was last at its highest, on the waking clock.
    slow_at: Duration,
}

impl Slowness {
    pub(crate) fn note_wake(&mut self, late: Duration) {
        self.wakes.rotate_right(1);
        self.wakes[0] = late;
    }

    /// What a record loses to a host that keeps this process from running. No thread can time that,
    /// as its clock starts only once it runs, but timers show it. It is no reason to give up shards.
    pub(crate) fn starvation(&self) -> Duration {
        let mut wakes = self.wakes;
        THREADS * *wakes.select_nth_unstable(self.wakes.len() / 2).1
    }

    /// Takes this node's own figures, and the last word of its neighbours and of other leaders.
    pub(crate) fn review(
        &mut self,
        (link_delay, lag): (Duration, Duration),
        [neighbours, leaders]: [&[NodeHeartbeat]; 2],
        leads: bool,
        awake: Duration,
    ) {
        (self.link_delay, self.lag) = (link_delay, lag);
        self.usual_link_delay = median(neighbours, |it| it.link_delay).unwrap_or_default();
        let delay = |it: &NodeHeartbeat| it.link_delay + it.lag;
        let usual = median(neighbours, delay).max(median(leaders, delay));
        if usual.is_some_and(|usual| link_delay + lag > FACTOR * usual + MARGIN) {
            self.score = LASTING_BEATS.min(self.score + 1);
        } else {
            self.score = self.score.saturating_sub(1);
        }
        if self.score == LASTING_BEATS {
            self.relapses = MAX_RELAPSES.min(self.relapses + u32::from(leads && !self.is_slow));
            (self.is_slow, self.slow_at) = (true, awake);
        } else if awake >= self.slow_at + FORGIVEN_AFTER {
            self.relapses = 0;
        }
        self.is_slow &= awake < self.slow_at + HOLD * 4u32.pow(self.relapses);
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// Whether shards and other nodes' fetches should go elsewhere if they can.
    pub(crate) fn shuns_work(&self) -> bool {
        self.is_slow || self.is_late
    }

    pub(crate) fn link_delay(&self) -> Duration {
        self.link_delay
    }

    pub(crate) fn lag(&self) -> Duration {
        self.lag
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
