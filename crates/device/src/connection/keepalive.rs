//! Telling a silent relay from a quiet, a slow or a busy one.
//!
//! Any sign of life ends a silence, and the [uplink](super::uplink) is watched apart. Suspicion costs a dial, so each one doubles the timeout for
//! the next: a relay that is merely overloaded, or a frame that takes long to arrive, meets a few
//! dials and then none. The first prompt answer undoes that, so one fault does not dull the device
//! to the next.
//!
//! A device that only listens cannot know what it is missing. It pings soon after a message, when
//! more are likely and its radio is awake anyway, and ever more rarely as the quiet goes on.
//!
//! One that is asleep, and that a push would wake, has no need to know. It pings only as often as it
//! takes to keep the link open.

use super::idle_interval::IdleInterval;

/// How long an awaited answer may take before a ping. Longer than a send to the farthest region.
const PING_AFTER_MS: u64 = 400;
/// The least time that a ping is given.
const PONG_MS: u64 = 500;
/// The least time after which it is late enough to dial a standby.
const HEDGE_MS: u64 = 150;
/// The least time that it is given behind a backlog or a tree, for which no user is waiting.
const DOWNLOAD_MS: u64 = 4000;
/// The least time that a Hello is given. It may have to wait for the log.
const READY_MS: u64 = 1500;
/// It is also given as long as its handshake took, up to this, as the link may be thin.
const SLOW_READY_MS: u64 = 8000;
const MOST_DOUBLINGS: u32 = 6;
const MOST_TIMEOUT_MS: u64 = 64_000;
/// The silence after a message that brings the first ping.
const LULL_MS: u64 = 2000;
/// One doubling is forgotten after each such span without suspicion.
const FORGIVE_MS: u64 = 20_000;
/// How long after a suspicion the link counts as silent. A working relay is mostly found sooner.
const SILENT_MS: u64 = 5000;

/// What a device is waiting for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Wait {
    #[default]
    Nothing,
    /// Only what it missed, which may be large.
    Download,
    /// The answer to something that its user asked for.
    Operation,
}

/// The signs of life on the current link.
#[derive(Debug, Default)]
pub(super) struct Keepalive {
    heard_ms: u64,
    /// When the last message came.
    chatter_ms: Option<u64>,
    wait: Wait,
    /// When the device began to wait for what it is waiting for.
    awaited_ms: Option<u64>,
    /// When the unanswered ping or Hello was sent.
    probed_ms: Option<u64>,
    /// Whether that probe has run out of time.
    overdue: bool,
    /// When a late pong last caused a dial.
    hedged_ms: Option<u64>,
    round_trip_ms: u64,
    /// The same by the latest ping, if there has been one.
    latest_round_trip_ms: u64,
    /// How much longer than usual the relay has said that it may be silent.
    busy_ms: u64,
    doublings: u32,
    suspected_ms: u64,
    idle_ping_ms: u64,
    /// Whether the device will be woken for what it misses.
    relies_on_push: bool,
    idle_interval: IdleInterval,
}

impl Keepalive {
    pub(super) fn new(idle_ping_ms: u64) -> Self {
        Self { idle_ping_ms, ..Self::default() }
    }

    pub(super) fn set_relies_on_push(&mut self, relies_on_push: bool) {
        self.relies_on_push = relies_on_push;
    }

    pub(super) fn set_idle_limit(&mut self, idle_s: u32) {
        self.idle_interval.set_relay_limit(idle_s);
    }

    /// The link has closed or fallen silent, perhaps for having been idle.
    pub(super) fn note_lost(&mut self, now_ms: u64) {
        if self.relies_on_push && !self.overdue {
            self.idle_interval.note_lost(self.heard_ms, now_ms);
        }
    }

    /// Starts on a new link, whose handshake took this long.
    pub(super) fn restart(&mut self, handshake_ms: u64, now_ms: u64) {
        // TCP, TLS and the WebSocket upgrade take a round trip each.
        self.round_trip_ms = handshake_ms / 3;
        self.latest_round_trip_ms = self.round_trip_ms;
        self.heard_ms = now_ms;
        self.awaited_ms = self.awaited_ms.map(|_| now_ms);
        self.probed_ms = Some(now_ms);
        self.overdue = false;
    }

    pub(super) fn set_busy_ms(&mut self, busy_ms: u64) {
        self.busy_ms = busy_ms;
    }

    pub(super) fn hear_message(&mut self, now_ms: u64) {
        self.chatter_ms = Some(now_ms);
    }

    pub(super) fn hear_progress(&mut self, now_ms: u64) {
        self.awaited_ms = self.awaited_ms.map(|_| now_ms);
    }

    pub(super) fn hear(&mut self, now_ms: u64) {
        if self.relies_on_push {
            self.idle_interval.note_survived(self.heard_ms, now_ms, self.idle_ping_ms);
        }
        self.heard_ms = now_ms;
        self.probed_ms = None;
        self.overdue = false;
    }

    /// A ping has been answered. Must come before [`Self::hear`].
    pub(super) fn hear_pong(&mut self, now_ms: u64) {
        self.latest_round_trip_ms =
            self.probed_ms.map_or(self.latest_round_trip_ms, |it| now_ms - it);
        if self.wait != Wait::Download
            && self.probed_ms.is_some_and(|at_ms| now_ms <= at_ms + PONG_MS / 2)
        {
            self.doublings = 0;
        }
    }

    pub(super) fn probe(&mut self, now_ms: u64) {
        self.probed_ms = Some(now_ms);
    }

    pub(super) fn is_probing(&self) -> bool {
        self.probed_ms.is_some()
    }

    /// When the pong that a waiting user needs is late. A relay that is busy, or has lately been slow,
    /// is spared the dials.
    pub(super) fn hedge_ms(&self) -> Option<u64> {
        let probed_ms = self.probed_ms.filter(|_| self.is_urgent() && self.busy_ms == 0)?;
        let is_calm = self.doublings_at(probed_ms) == 0
            && self.hedged_ms.is_none_or(|at_ms| at_ms + FORGIVE_MS <= probed_ms);
        is_calm.then(|| probed_ms + HEDGE_MS.max(self.round_trip_ms * 3 / 2))
    }

    pub(super) fn hedge(&mut self, now_ms: u64) {
        self.hedged_ms = Some(now_ms);
    }

    /// Whether the unanswered ping is late, but has time left.
    pub(super) fn is_hedging(&self) -> bool {
        !self.overdue && self.probed_ms.is_some() && self.probed_ms < self.hedged_ms
    }

    pub(super) fn is_overdue(&self) -> bool {
        self.overdue
    }

    /// When a link that is overdue counts as silent.
    pub(super) fn silent_ms(&self) -> Option<u64> {
        self.overdue.then_some(self.suspected_ms + SILENT_MS)
    }

    pub(super) fn round_trip_ms(&self) -> u64 {
        self.round_trip_ms
    }

    pub(super) fn latest_round_trip_ms(&self) -> u64 {
        self.latest_round_trip_ms
    }

    /// Whether any present suspicion is the only one of late.
    pub(super) fn is_calm(&self) -> bool {
        self.doublings <= 1
    }

    pub(super) fn is_urgent(&self) -> bool {
        self.wait == Wait::Operation
    }

    pub(super) fn set_waiting(&mut self, wait: Wait, ready: bool, now_ms: u64) {
        let prompt = |since_ms| now_ms <= since_ms + PING_AFTER_MS + PONG_MS;
        if ready && wait == Wait::Nothing && self.awaited_ms.is_some_and(prompt) {
            self.doublings = 0;
        }
        self.wait = wait;
        self.awaited_ms = (wait != Wait::Nothing).then(|| self.awaited_ms.unwrap_or(now_ms));
    }

    /// The user has asked for something new, so a long wait is as urgent as a fresh one.
    pub(super) fn hurry(&mut self, now_ms: u64) {
        let stale = |since_ms: &u64| since_ms + 4 * PING_AFTER_MS < self.heard_ms;
        if self.awaited_ms.as_ref().is_some_and(stale) {
            self.awaited_ms = Some(now_ms);
        }
    }

    pub(super) fn suspect(&mut self, now_ms: u64) {
        self.note_lost(now_ms);
        self.doublings = (self.doublings_at(now_ms) + 1).min(MOST_DOUBLINGS);
        self.suspected_ms = now_ms;
        self.overdue = true;
    }

    /// When to suspect the relay if it is being probed, or else when to probe it.
    pub(super) fn deadline(&self, ready: bool) -> u64 {
        if let Some(probed_ms) = self.probed_ms {
            return probed_ms + self.timeout_ms(ready, probed_ms);
        }
        let quiet_ms =
            self.chatter_ms.map_or(u64::MAX, |at_ms| self.heard_ms.saturating_sub(at_ms));
        let lull_ms = quiet_ms.max(LULL_MS).max(4 * self.busy_ms);
        let idle_ms = self.heard_ms.saturating_add(match self.relies_on_push {
            true => self.idle_interval.next_ms(self.heard_ms).max(self.idle_ping_ms),
            false => lull_ms.min(self.idle_ping_ms),
        });
        self.awaited_ping_ms(self.heard_ms).map_or(idle_ms, |due_ms| idle_ms.min(due_ms))
    }

    /// How long a probe that is sent at this time is given.
    pub(super) fn timeout_ms(&self, ready: bool, probed_ms: u64) -> u64 {
        let least_ms = match self.wait {
            _ if !ready => (3 * self.round_trip_ms).clamp(READY_MS, SLOW_READY_MS),
            Wait::Download => DOWNLOAD_MS,
            // Its radio may have to wake first.
            Wait::Nothing if self.relies_on_push => DOWNLOAD_MS,
            Wait::Nothing | Wait::Operation => PONG_MS,
        };
        let timeout_ms = least_ms.max(3 * self.round_trip_ms.min(READY_MS / 3));
        self.stretched((timeout_ms << self.doublings_at(probed_ms)).min(MOST_TIMEOUT_MS))
    }

    /// When to ping a relay that was last heard at this time, if the device is waiting for anything.
    /// The longer a live relay has kept it waiting, the less its silence means.
    pub(super) fn awaited_ping_ms(&self, heard_ms: u64) -> Option<u64> {
        let since_ms = self.awaited_ms?;
        let gap_ms = PING_AFTER_MS.max(heard_ms.saturating_sub(since_ms) / 4);
        Some(heard_ms.max(since_ms) + self.stretched(gap_ms))
    }

    /// Allows for a busy relay. What that announces is a bound, and about twice its actual delay.
    fn stretched(&self, usual_ms: u64) -> u64 {
        (usual_ms + self.busy_ms / 2).max(self.busy_ms)
    }

    fn doublings_at(&self, now_ms: u64) -> u32 {
        let forgiven = now_ms.saturating_sub(self.suspected_ms) / FORGIVE_MS;
        self.doublings.saturating_sub(u32::try_from(forgiven).unwrap_or(u32::MAX))
    }
}
