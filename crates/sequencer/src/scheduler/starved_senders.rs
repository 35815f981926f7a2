//! Senders that removals keep shutting out, and the longer gap that lets them in.
//!
//! A message that loses a race with a removal must be encrypted again, so a sender whose round trip
//! is longer than the gaps between them never wins. Once one has lost for a while, a gap is stretched.
//!
//! The removal that waits meanwhile takes effect on time all the same. From the moment at which its
//! turn would have begun, the gate takes only messages that it had already refused before then. So the
//! device that is going can read nothing that was written later. Only the commit comes late.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hawser_protocol::{DeviceId, PostHeader};

/// A sender is starving once it has been refused for this long, with nothing taken in between.
const STARVING: Duration = Duration::from_secs(2);
/// One that has not been refused for this long has gone away.
const MEMORY: Duration = Duration::from_secs(3);
/// The stretched gap, from the commit that begins it. It is longer for a sender that has been seen to
/// need that, by a margin. As a sender can pretend, one that needs more than the longest is not believed.
const LONG_GAP: Duration = Duration::from_millis(1500);
const LONGEST_GAP: Duration = Duration::from_secs(5);
const MARGIN: Duration = Duration::from_millis(250);
/// For the same reason, two stretched gaps are this many times the first one's length apart.
const REST: u32 = 2;

struct StarvedSender {
    since: Instant,
    latest: Instant,
    /// The highest sequence number that has been refused.
    through: u64,
    /// The gap that its latest message would have needed.
    gap: Duration,
}

#[derive(Default)]
pub(crate) struct StarvedSenders {
    senders: HashMap<DeviceId, StarvedSender>,
    /// The epochs that have lately closed the window, and when. The last is always kept.
    closings: VecDeque<(u64, Instant)>,
    /// Set while a gap is being stretched, to when that must end.
    stretched_until: Option<Instant>,
    rested_at: Option<Instant>,
}

impl StarvedSenders {
    /// A member's message was for an epoch that has left the window.
    pub(crate) fn note_refused(&mut self, sender: DeviceId, header: PostHeader, now: Instant) {
        if !self.closings.is_empty() && !self.is_stretching(now) {
            let began = self.closings.iter().rfind(|(epoch, _)| *epoch <= header.epoch);
            let gap = began.map(|(_, at)| now - *at + MARGIN).filter(|it| *it <= LONGEST_GAP);
            let (gap, through) = (gap.unwrap_or_default().max(LONG_GAP), header.sequence);
            let new = StarvedSender { since: now, latest: now, through, gap };
            let late = self.senders.entry(sender).or_insert(new);
            (late.latest, late.through, late.gap) = (now, late.through.max(through), gap);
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

    /// The commit that begins this epoch has closed the window.
    pub(super) fn note_closing(&mut self, epoch: u64, now: Instant) {
        self.closings.retain(|(_, at)| now < *at + LONGEST_GAP);
        self.closings.push_back((epoch, now));
        self.stretched_until = None;
        self.senders.retain(|_, late| now < late.latest + MEMORY.max(late.gap));
    }

    /// A removal's turn could begin now. Returns until when it should wait instead, if it should.
    pub(super) fn stretch(&mut self, now: Instant) -> Option<Instant> {
        let is_starving = |late: &&StarvedSender| late.since + STARVING <= late.latest;
        if self.stretched_until.is_none() && self.rested_at.is_none_or(|at| at <= now) {
            let gap = self.senders.values().filter(is_starving).map(|it| it.gap).max()?;
            let until = self.closings.back()?.1 + gap;
            if now < until {
                (self.stretched_until, self.rested_at) = (Some(until), Some(until + REST * gap));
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
