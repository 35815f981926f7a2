//! The time by which the node dates entries and judges what has expired.

use std::time::Duration;

use hawser_sequencer::Now;

use super::Node;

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
        let agreed_ms = self.cluster.wall_time().as_millis() as u64;
        self.now.wall_ms =
            self.trusted_time.follow(agreed_ms, self.logged_ms(), self.clock.awake());
        self.cluster.set_time_limit(self.trusted_time.limit());
        // If the leap is true, what is logged meanwhile is dated early, as it is by a slow clock.
        let leap = self.unconfirmed_leap();
        self.sequencer.doubt_time(self.now, self.cluster.time_may_leap() || !leap.is_zero());
        self.sequencer.set_clocks_agree(self.cluster.clocks_agree() && leap.is_zero());
        self.sequencer.set_clock_lag(self.cluster.clock_lag() + leap);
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

    /// How far most clocks have leapt ahead of [`time_ms`](Self::time_ms), if by over two hours, and
    /// otherwise zero. It is in whole minutes, so that it seldom changes.
    pub fn unconfirmed_leap(&self) -> Duration {
        Duration::from_mins(self.trusted_time.leap_ms() / 60_000)
    }

    /// Takes an operator's word that this time has come, as far as the nodes' clocks bear it out.
    pub fn confirm_time(&mut self, time_ms: u64) {
        let shown_ms = self.clock.wall_ms().max(self.cluster.wall_time().as_millis() as u64);
        self.trusted_time.trust(time_ms.min(shown_ms));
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
