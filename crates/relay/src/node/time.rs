//! The time by which the node dates entries and judges what has expired.

use std::time::Duration;

use hawser_sequencer::Now;

use super::Node;

/// The longest leap of its own clock that a node takes for a sleep, once it has served. It is a long
/// weekend, and if the clock was wrong, an invitation of the usual week still works.
const SLEEP_MAX_MS: u64 = 3 * 86_400_000;
/// Such leaps count together, as a token bucket that fills in this long awake. Nobody wakes a machine
/// for less, night after night, but a clock that is running away leaps again at once.
const SLEEP_REFILL_MS: u64 = 10 * 60_000;
const SLEEP_PER_MS: u64 = SLEEP_MAX_MS / SLEEP_REFILL_MS;

/// The wall clocks that are offered as evidence of a leap, with no person's word.
#[derive(Default)]
pub(super) struct OfferedClocks {
    /// What a command's machine showed.
    time_ms: Option<u64>,
    /// Whether this machine's own clock is always on offer, and whether it has been found too far ahead.
    has_own: bool,
    is_own_declined: bool,
    has_served: bool,
    /// For how long the node will have been awake when it may again sleep for [`SLEEP_MAX_MS`].
    rested_at_ms: u64,
}

impl Node {
    /// Gives this machine's time. The node itself goes by the wall clock that the cluster agrees,
    /// unless that has made an [unconfirmed leap](Self::unconfirmed_leap).
    pub fn handle_time(&mut self, now: Now) {
        let now = Now { instant: self.clock.read(now), ..now };
        self.cluster.handle_time(now, self.clock.awake());
        self.now.instant = now.instant;
        self.review_time();
        // The operator may be told that a hold has ended as soon as the cluster has said so.
        (0..self.settings.layout.shards()).for_each(|shard| self.note_cold_start(shard));
        self.batch_timer.handle_time(now);
        self.archive.tick(now.instant - self.started);
    }

    /// Works out the time to go by, and how far that is in doubt.
    pub(super) fn review_time(&mut self) {
        self.follow_clocks();
        // Only the whole logs show where a leap begins, and whose terms it would end.
        if self.cluster.is_current() && self.knows_time() {
            self.review_offers();
        }
        self.cluster.set_time_limit(self.trusted_time.limit());
        // If the leap is true, what is logged meanwhile is dated early, as it is by a slow clock.
        let leap = self.unconfirmed_leap();
        self.sequencer.doubt_time(self.now, self.cluster.time_may_leap() || !leap.is_zero());
        self.sequencer.set_clocks_agree(self.cluster.clocks_agree() && leap.is_zero());
        self.sequencer.set_clock_lag(self.cluster.clock_lag() + leap);
    }

    fn follow_clocks(&mut self) {
        let agreed_ms = self.cluster.wall_time().as_millis() as u64;
        self.now.wall_ms =
            self.trusted_time.follow(agreed_ms, self.logged_ms(), self.clock.awake());
        if let Some(span) = self.trusted_time.take_unmeasured() {
            self.sequencer.skip_time(span);
        }
    }

    fn review_offers(&mut self) {
        let own_ms = self.offered_clocks.has_own.then(|| self.clock.wall_ms());
        let offered_ms = self.offered_clocks.time_ms.take().max(own_ms);
        let (from_ms, leap_ms) = (self.now.wall_ms, self.trusted_time.leap_ms());
        let span = from_ms..offered_ms.unwrap_or(0).min(from_ms + leap_ms);
        self.offered_clocks.has_served |= self.is_serving();
        let OfferedClocks { has_own, has_served, rested_at_ms, .. } = self.offered_clocks;
        let awake_ms = self.clock.awake().as_millis() as u64;
        let rested_at_ms = rested_at_ms.max(awake_ms) + leap_ms / SLEEP_PER_MS;
        let is_sleep = has_own && has_served;
        let is_long = is_sleep && rested_at_ms > awake_ms + SLEEP_REFILL_MS;
        let is_declined = !span.is_empty() && (is_long || !self.sequencer.may_skip(&span));
        if !is_declined {
            if is_sleep && !span.is_empty() {
                self.offered_clocks.rested_at_ms = rested_at_ms;
            }
            self.skip_to(span.end);
        } else if self.offered_clocks.has_own && !self.offered_clocks.is_own_declined {
            tracing::error!(
                hours = leap_ms / 3_600_000,
                "this machine's clock has leapt too far ahead to follow unasked. If its date is \
                 right, run `hawser admin confirm-time`: until then messages are dated too early"
            );
        }
        self.offered_clocks.is_own_declined = is_declined;
    }

    /// Follows the clocks as far as this time, for which only a clock vouches, and so ages no history by it.
    pub(super) fn skip_to(&mut self, time_ms: u64) {
        if time_ms > self.now.wall_ms {
            self.sequencer.skip_time(self.now.wall_ms..time_ms);
            self.trusted_time.trust(time_ms);
            self.follow_clocks();
        }
    }

    /// The time by which the node dates entries and judges what has expired, in milliseconds since
    /// the Unix epoch. A majority of the nodes' clocks have reached it. It is zero until one is known.
    pub fn time_ms(&self) -> u64 {
        self.now.wall_ms
    }

    /// The time of the latest entry that it has applied, likewise.
    pub fn logged_ms(&self) -> u64 {
        self.sequencer.logged_ms()
    }

    /// How far most clocks have leapt ahead of [`time_ms`](Self::time_ms), if it has not followed,
    /// and otherwise zero. It is in whole minutes, so that it seldom changes.
    pub fn unconfirmed_leap(&self) -> Duration {
        Duration::from_mins(self.trusted_time.leap_ms() / 60_000)
    }

    /// Takes an operator's word that this time has come, as far as the nodes' clocks bear it out.
    pub fn confirm_time(&mut self, time_ms: u64) {
        let shown_ms = self.clock.wall_ms().max(self.cluster.wall_time().as_millis() as u64);
        self.trusted_time.confirm(time_ms.min(shown_ms));
    }

    /// Takes the time by another machine's clock. A leap that it bears out is followed if that is
    /// [harmless](hawser_sequencer::Sequencer::may_skip), and nothing expires by it.
    pub fn offer_time(&mut self, time_ms: u64) {
        self.offered_clocks.time_ms = Some(time_ms);
    }

    /// From now on, [offers](Self::offer_time) this machine's own clock.
    pub fn offer_own_clock(&mut self) {
        self.offered_clocks.has_own = true;
        self.sequencer.skip_every_stop();
    }

    /// Has the node follow every leap of most clocks with no operator's word.
    pub fn follow_clock_leaps(&mut self) {
        self.trusted_time.follows_leaps = true;
    }

    /// Says for how long the machine has been suspended since the node started.
    pub fn set_suspended(&mut self, suspended: Duration) {
        self.trusted_time.set_suspended(suspended);
    }

    /// Once any log has a time, that is a floor under a slow clock. The first has none.
    pub(super) fn knows_time(&self) -> bool {
        self.cluster.knows_time() && (self.logged_ms() > 0 || self.cluster.clocks_agree())
    }
}
