//! What a node knows of one holder: what it awaits from there, and whether to ask for more.
//!
//! A holder answers roughly in the order asked. So a request is lost only if a much later one has been
//! answered, as in RACK (RFC 8985). If none is due, an empty request is sent as a *probe*.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use super::Priority;
use crate::model::fragment::Fragment;

/// A holder that has said that it is busy is left alone for this long.
const BUSY_FOR: Duration = Duration::from_millis(400);

/// One that has refused, or answered far later than the others, is passed over for this long wherever
/// another costs the same.
const SLOW_FOR: Duration = Duration::from_secs(10);

/// How many probes are remembered.
const PROBES: usize = 32;

/// The least round trip is that of the last two such periods.
const PERIOD: Duration = Duration::from_secs(20);

/// Whether a holder is worth asking, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    Ready,
    /// It has yet to answer what was asked long ago, and is asked for no more until it has.
    Late,
    /// It has just refused a request for want of room.
    Busy,
    /// It is down, or has not answered for long. It is sent only probes.
    Silent,
}

/// A request on its way. It takes room in the window even if its transfer has been withdrawn.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    /// Its place among all requests.
    pub order: u64,
    pub at: Duration,
    pub wire_bytes: usize,
    pub priority: Priority,
    pub is_bulk: bool,
    pub is_repeat: bool,
    pub was_window_limiting: bool,
    /// Whether few others were awaited from its holder when it was made.
    pub is_unqueued: bool,
    /// When a later request was first seen to have been answered.
    pub passed_at: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Source {
    /// The transfers that have pieces still to ask for, by [`Priority`].
    pub waiting: [BTreeSet<u64>; Priority::COUNT],
    /// By transfer and offset.
    pub awaited: BTreeMap<(u64, u32), Asked>,
    /// When the latest request that it has answered was made.
    answered: Duration,
    /// When it last answered, or could not have been expected to.
    pub heard_at: Duration,
    /// The latest probes, and when each was sent.
    probes: VecDeque<(u64, Duration)>,
    /// Something that it holds, to name in a probe.
    pub fragment: Option<Fragment>,
    pub is_down: bool,
    pub is_silent: bool,
    pub is_late: bool,
    /// After any refusal, and after that of a pressing request.
    busy_until: [Duration; 2],
    slow_until: Duration,
    /// The least round trips of this period and the last, and when this one began.
    least: [Option<Duration>; 2],
    period: Duration,
}

impl Source {
    pub(super) fn standing(&self, now: Duration) -> Standing {
        if self.is_silent {
            Standing::Silent
        } else if now < self.busy_until[0] {
            Standing::Busy
        } else if self.is_late && !self.awaited.is_empty() {
            Standing::Late
        } else {
            Standing::Ready
        }
    }

    /// Whether it may be asked for more of this priority, if there is room.
    pub(super) fn takes(&self, priority: Priority, now: Duration) -> bool {
        match (priority, self.standing(now)) {
            (_, Standing::Ready) | (Priority::Perishable, Standing::Late) => true,
            (Priority::Pressing, Standing::Late | Standing::Busy) => now >= self.busy_until[1],
            _ => false,
        }
    }

    pub(super) fn set_busy(&mut self, was_pressing: bool, now: Duration) {
        self.busy_until[..=usize::from(was_pressing)].fill(now + BUSY_FOR);
        self.set_slow(now);
    }

    pub(super) fn set_slow(&mut self, now: Duration) {
        self.slow_until = now + SLOW_FOR;
    }

    pub(super) fn is_slow(&self, now: Duration) -> bool {
        now < self.slow_until
    }

    pub(super) fn probe(&mut self, number: u64, now: Duration) {
        self.probes.truncate(PROBES - 1);
        self.probes.push_front((number, now));
    }

    /// When the last probe was sent.
    pub(super) fn probed_at(&self) -> Duration {
        self.probes.front().map_or(Duration::ZERO, |(_, at)| *at)
    }

    pub(super) fn time_of_probe(&self, number: u64) -> Option<Duration> {
        self.probes.iter().find(|(it, _)| *it == number).map(|(_, at)| *at)
    }

    /// Takes a sign of life, which may answer a request made at a known time.
    pub(super) fn hear(&mut self, asked_at: Option<Duration>, now: Duration) {
        (self.heard_at, self.is_silent) = (now, false);
        self.answered = self.answered.max(asked_at.unwrap_or_default());
    }

    /// The least recent round trip, or zero if it has never answered.
    pub(super) fn base(&self) -> Duration {
        self.least.into_iter().flatten().min().unwrap_or_default()
    }

    pub(super) fn time(&mut self, round_trip: Duration, now: Duration) {
        if now >= self.period + PERIOD {
            (self.least, self.period) = ([None, self.least[0]], now);
        }
        self.least[0] = Some(self.least[0].map_or(round_trip, |it| it.min(round_trip)));
    }

    pub(super) fn oldest(&self) -> Option<Asked> {
        self.awaited.values().min_by_key(|it| it.order).copied()
    }

    /// Takes out the requests that were passed, at least this long ago, by one made that much later.
    /// Requests that are close together may leave the disk in any order, and a thin link then draws that out.
    pub(super) fn take_lost(&mut self, wait: Duration, now: Duration) -> Vec<((u64, u32), Asked)> {
        let answered = self.answered;
        let is_lost = |_: &_, it: &mut Asked| {
            it.at + wait <= answered && now >= *it.passed_at.get_or_insert(now) + wait
        };
        self.awaited.extract_if(.., is_lost).collect()
    }
}
