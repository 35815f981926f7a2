//! Senders that removals keep shutting out, and the longer gap that lets them in.
//!
//! A message that loses a race with a removal must be encrypted again, so a sender whose round trip
//! is longer than the gaps between them never wins. Once one has lost for a while, a gap is stretched.
//!
//! The removal that waits meanwhile takes effect on time all the same. From the moment at which its
//! turn would have begun, the gate takes only messages that it had already refused before then. So the
//! device that is going can read nothing that was written later. Only the commit comes late.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use hawser_protocol::DeviceId;

/// A sender is starving once it has been refused for this long, with nothing taken in between.
const STARVING: Duration = Duration::from_secs(2);
/// One that has not been refused for this long has gone away.
const MEMORY: Duration = Duration::from_secs(3);
/// The stretched gap, from the commit that begins it.
const LONG_GAP: Duration = Duration::from_millis(1500);
/// A sender can pretend to starve, so there is this much time between two stretched gaps.
const REST: Duration = Duration::from_secs(3);

struct StarvedSender {
    since: Instant,
    latest: Instant,
    /// The highest sequence number that has been refused.
    through: u64,
}

#[derive(Default)]
pub(crate) struct StarvedSenders {
    senders: HashMap<DeviceId, StarvedSender>,
    /// When the window last closed.
    gap_began: Option<Instant>,
    /// Set while a gap is being stretched, to when that must end.
    stretched_until: Option<Instant>,
    rested_at: Option<Instant>,
}

impl StarvedSenders {
    /// A member's message was for an epoch that has left the window.
    pub(crate) fn note_refused(&mut self, sender: DeviceId, sequence: u64, now: Instant) {
        if self.gap_began.is_some() && !self.is_stretching(now) {
            let new = StarvedSender { since: now, latest: now, through: sequence };
            let late = self.senders.entry(sender).or_insert(new);
            (late.latest, late.through) = (now, late.through.max(sequence));
        }
    }

    /// A member's message has been taken. Returns whether a stretched gap has now done its work.
    pub(crate) fn note_taken(&mut self, sender: DeviceId, sequence: u64, now: Instant) -> bool {
        let is_stretching = self.is_stretching(now);
        if self.senders.get(&sender).is_some_and(|it| !is_stretching || it.through <= sequence) {
            self.senders.remove(&sender);
        }
        is_stretching && self.senders.is_empty()
    }

    /// Whether the gate may take this message now.
    pub(crate) fn admits(&self, sender: DeviceId, sequence: u64, now: Instant) -> bool {
        !self.is_stretching(now)
            || self.senders.get(&sender).is_some_and(|it| sequence <= it.through)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.senders.is_empty() && self.stretched_until.is_none()
    }

    pub(super) fn retain(&mut self, stays: impl Fn(DeviceId) -> bool) {
        self.senders.retain(|sender, _| stays(*sender));
    }

    /// A commit has closed the window.
    pub(super) fn note_closing(&mut self, now: Instant) {
        (self.gap_began, self.stretched_until) = (Some(now), None);
        self.senders.retain(|_, late| now < late.latest + MEMORY);
    }

    /// A removal's turn could begin now. Returns until when it should wait instead, if it should.
    pub(super) fn stretch(&mut self, now: Instant) -> Option<Instant> {
        let is_starving = |late: &StarvedSender| late.since + STARVING <= late.latest;
        if self.stretched_until.is_none() && self.rested_at.is_none_or(|at| at <= now) {
            let until = self.gap_began? + LONG_GAP;
            if now < until && self.senders.values().any(is_starving) {
                (self.stretched_until, self.rested_at) = (Some(until), Some(until + REST));
            }
        }
        self.stretched_until.filter(|until| now < *until && !self.senders.is_empty())
    }

    /// Whether the gap has been stretched. Newer messages then wait for the removal, or at most for
    /// as long as the next gap could not be stretched anyway, in case the removal has become moot.
    fn is_stretching(&self, now: Instant) -> bool {
        self.stretched_until.is_some() && self.rested_at.is_some_and(|at| now < at)
    }
}
