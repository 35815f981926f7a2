//! The time that the nodes agree on.
//!
//! A log's time never goes back, so one leap ahead would expire history for good. A time is
//! therefore believed only if a majority of all voters showed it, or a later one, *at one moment*.
//! Readings that are merely recent will not do, as clocks may go wrong in turn. So each comes with
//! a span throughout which its clock is known to have run steadily, and the spans must overlap.
//!
//! The agreed time is always a value that some wall clock reported. Nothing is added for the age of
//! a report, because this machine's clocks may leap too, singly or together. So the agreed time
//! advances in steps as node heartbeats arrive, and stands still while no majority can be found.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use crate::ids::NodeId;

/// A clock that strays this far from its course has been set.
const STEP: Duration = Duration::from_secs(1);
/// A node reads its clock more often than this, so a longer gap is a pause or a leap.
const GAP_MAX: Duration = Duration::from_millis(500);
/// More than sound clocks differ by.
const FAR: Duration = Duration::from_secs(60);
/// No reading is used for so long that it matters whether its clock was steady before this.
const LONG_AGO: Duration = Duration::from_secs(60);

/// What a node says of its own clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Telling {
    /// Since the Unix epoch. Zero if it is not known.
    pub(crate) time: Duration,
    /// How long ago the clock began to run steadily, and how long ago it was last seen to.
    pub(crate) set_ago: Duration,
    pub(crate) read_ago: Duration,
}

/// What is known of one node's clock.
#[derive(Clone, Debug)]
pub(crate) struct Reading {
    time: Duration,
    steady: RangeInclusive<Instant>,
}

/// What this machine's monotonic and wall clocks showed together.
#[derive(Clone, Copy, Debug)]
struct Time(Instant, Duration);

/// This node's own clock, and the agreed one.
#[derive(Default)]
pub(crate) struct Clock {
    /// The first and the latest reading since it was last set.
    own: Option<(Time, Time)>,
    /// Zero until a time has been agreed.
    agreed: Duration,
    /// Whether the last review found a majority.
    pub(crate) confirmed: bool,
    /// Whether a majority were near that time, so that it is not far behind either.
    pub(crate) close: bool,
    /// By how much the fastest clock that it found was ahead of that time.
    pub(crate) lag: Duration,
    /// When this node's clock was last set.
    set_at: Option<Instant>,
}

impl Telling {
    /// This telling, which was made no sooner than `after` and has come by `now`.
    pub(crate) fn reading(&self, after: Instant, now: Instant) -> Option<Reading> {
        // Just after the machine has started, there may be no instant so long ago.
        let from = now.checked_sub(self.set_ago).unwrap_or(after);
        let steady = from..=after.checked_sub(self.read_ago)?;
        (!self.time.is_zero()).then_some(Reading { time: self.time, steady })
    }
}

impl Time {
    fn is_recent(self, now: Instant) -> bool {
        now <= self.0 + GAP_MAX
    }

    /// Whether both of this machine's clocks have advanced alike between this reading and `later`.
    fn is_in_step_with(self, later: Self) -> bool {
        (self.1 + later.0.saturating_duration_since(self.0)).abs_diff(later.1) < STEP
    }
}

impl Clock {
    /// Takes this machine's time, and says whether its clock may have been set.
    pub(crate) fn read(&mut self, now: Instant, time: Duration) -> bool {
        let first = self.own.map(|(first, _)| first);
        // Both clocks leaping together look just like a pause, so a pause ends the steady span too.
        let was_watched = self.own.is_some_and(|(_, latest)| latest.is_recent(now));
        let steady = first.filter(|first| was_watched && first.is_in_step_with(Time(now, time)));
        self.own = Some((steady.unwrap_or(Time(now, time)), Time(now, time)));
        if first.is_some() && steady.is_none() {
            self.set_at = Some(now);
        }
        steady.is_none()
    }

    pub(crate) fn tell(&self, now: Instant) -> Telling {
        let own = self.own.filter(|(_, latest)| latest.is_recent(now));
        own.map_or_else(Telling::default, |(first, latest)| Telling {
            time: latest.1,
            set_ago: now.saturating_duration_since(first.0).min(LONG_AGO),
            read_ago: now.saturating_duration_since(latest.0),
        })
    }

    /// The agreed time, or zero if none has been agreed yet.
    pub(crate) fn time(&self) -> Duration {
        self.agreed
    }

    /// Whether there are signs of a leap that has not been agreed yet.
    pub(crate) fn may_leap(&self, now: Instant) -> bool {
        // A node that wakes from a long pause has not reviewed the clocks yet.
        let own_is_ahead = self.own.is_some_and(|(_, own)| own.1 > self.agreed + FAR);
        let was_just_set = self.set_at.is_some_and(|at| now < at + STEP);
        !self.confirmed || self.lag > FAR || own_is_ahead || was_just_set
    }

    /// Whether a telling that has just come could advance the agreed time, and calls for a review.
    pub(crate) fn is_news(&self, telling: &Telling) -> bool {
        !self.confirmed || telling.time > self.agreed
    }

    /// Agrees on the latest time that a quorum showed at any one moment in the last `fresh`.
    pub(crate) fn review(
        &mut self,
        me: NodeId,
        peers: impl Iterator<Item = (NodeId, Reading)>,
        is_quorum: impl Fn(&[NodeId]) -> bool,
        now: Instant,
        fresh: Duration,
    ) {
        let own = |(Time(from, _), Time(to, time))| (me, Reading { time, steady: from..=to });
        let mut readings: Vec<_> = peers.chain(self.own.map(own)).collect();
        readings.sort_by_key(|(_, reading)| std::cmp::Reverse(reading.time));

        // Spans that overlap at all do so where the last of them begins.
        let oldest = now.checked_sub(fresh);
        let start = |(_, it): &(NodeId, Reading)| oldest.max(Some(*it.steady.start()));
        let mut moments: Vec<Instant> = readings.iter().filter_map(start).collect();
        moments.sort_unstable();
        moments.dedup();

        let shown_at = |moment| {
            let steady = readings.iter().filter(|(_, reading)| reading.steady.contains(&moment));
            let (nodes, times): (Vec<_>, Vec<_>) = steady.map(|(n, it)| (*n, it.time)).unzip();
            let counts = Vec::from_iter(1..=nodes.len());
            let too_few = counts.partition_point(|count| !is_quorum(&nodes[..*count]));
            times.get(too_few).copied()
        };
        let latest = moments.into_iter().filter_map(shown_at).max();
        self.confirmed = latest.is_some();
        self.agreed = latest.unwrap_or(self.agreed);
        // The last reading of a node that is down would agree with a clock that stopped with it.
        let is_near =
            |it: &Reading| it.time.abs_diff(self.agreed) <= FAR && Some(*it.steady.end()) >= oldest;
        let near = readings.iter().filter(|(_, it)| is_near(it)).map(|(node, _)| *node);
        self.close = is_quorum(&Vec::from_iter(near));
        let fastest = readings.first().map_or(self.agreed, |(_, it)| it.time);
        self.lag = fastest.saturating_sub(self.agreed);
    }
}
