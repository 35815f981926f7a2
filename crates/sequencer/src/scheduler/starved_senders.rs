//! Senders that removals keep shutting out, and the longer gap that lets them in.
//!
//! A message that loses a race with a removal must be encrypted again, so a sender whose round trip
//! is longer than the gaps between them never wins. Once one has lost for a while, a gap is stretched.
//!
//! The removal that waits meanwhile takes effect on time all the same. From the moment at which its
//! turn would have begun, the gate takes only messages that it had already refused before then. So the
//! device that is going can read nothing that was written later. Only the commit comes late.
//!
//! If committers are slow too, removals are logged faster than they are committed, and the group is
//! halted throughout. The gate is then closed in the same way while the logged ones *drain*: new
//! removals are not logged, so a commit ends the halt, and the gap after it is stretched.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hawser_protocol::{DeviceId, PostHeader};

/// A sender is starving once it has been refused for this long, with nothing taken in between.
const STARVING: Duration = Duration::from_secs(2);
/// One that has not been refused for this long has gone away.
const MEMORY: Duration = Duration::from_secs(3);
/// One that holds its messages back says so at most once in an epoch.
const HELD_MEMORY: Duration = Duration::from_secs(20);
/// The stretched gap, from the commit that begins it. It is longer for a sender that has been seen to
/// need that, by a margin. As a sender can pretend, one that needs more than the longest is not believed.
const LONG_GAP: Duration = Duration::from_millis(1500);
const LONGEST_GAP: Duration = Duration::from_secs(5);
const MARGIN: Duration = Duration::from_millis(250);
/// For the same reason, two stretched gaps are this many times the first one's length apart.
const REST: u32 = 2;
/// The longest that new removals stay out of the log while the logged ones drain.
const LONGEST_DRAIN: Duration = Duration::from_secs(10);

struct StarvedSender {
    since: Instant,
    latest: Instant,
    /// The highest sequence number that has been refused.
    through: u64,
    /// The gap that its latest message would have needed, if one has lost a race.
    gap: Option<Duration>,
    /// Whether a halt has kept it out.
    is_held: bool,
}

#[derive(Default)]
pub(crate) struct StarvedSenders {
    senders: HashMap<DeviceId, StarvedSender>,
    /// What has been refused since the gate was closed. That waits for the next stretched gap.
    later: HashMap<DeviceId, StarvedSender>,
    /// The epochs that have lately closed the window, and when. The last is always kept.
    closings: VecDeque<(u64, Instant)>,
    /// Newer messages wait for the removal, or at most until this, in case it has become moot.
    closed_until: Option<Instant>,
    /// Set while a gap is being stretched, to when that must end. Until then, a closed gate is draining.
    stretched_until: Option<Instant>,
    rested_at: Option<Instant>,
}

impl StarvedSender {
    fn is_starving(&self) -> bool {
        self.since + STARVING <= self.latest
    }

    fn gap(&self) -> Duration {
        self.gap.unwrap_or(LONGEST_GAP)
    }
}

impl StarvedSenders {
    /// A member's message was for an epoch that has left the window.
    pub(crate) fn note_refused(&mut self, sender: DeviceId, header: PostHeader, now: Instant) {
        let began = self.closings.iter().rfind(|(epoch, _)| *epoch <= header.epoch);
        let gap = began.map(|(_, at)| now - *at + MARGIN).filter(|it| *it <= LONGEST_GAP);
        if let Some(late) = self.note(sender, header.sequence, now) {
            late.gap = Some(gap.unwrap_or_default().max(LONG_GAP));
        }
    }

    /// A member's message waits for a removal to be committed.
    pub(crate) fn note_held(&mut self, sender: DeviceId, sequence: u64, now: Instant) {
        self.note(sender, sequence, now).into_iter().for_each(|late| late.is_held = true);
    }

    fn note(&mut self, sender: DeviceId, through: u64, now: Instant) -> Option<&mut StarvedSender> {
        self.closings.back()?;
        let senders = if self.is_closed(now) { &mut self.later } else { &mut self.senders };
        let new = StarvedSender { since: now, latest: now, through, gap: None, is_held: false };
        let late = senders.entry(sender).or_insert(new);
        (late.latest, late.through) = (now, late.through.max(through));
        Some(late)
    }

    /// A member's message has been taken. Returns whether a stretched gap has now done its work.
    pub(crate) fn note_taken(&mut self, sender: DeviceId, sequence: u64, now: Instant) -> bool {
        let is_closed = self.is_closed(now);
        if self.senders.get(&sender).is_some_and(|it| !is_closed || it.through <= sequence) {
            self.senders.remove(&sender);
        }
        let is_done = is_closed && self.senders.is_empty();
        if is_done {
            self.rested_at = self.closings.back().map(|(_, began)| now + REST * (now - *began));
        }
        is_done
    }

    /// Whether the gate may take this message now.
    pub(crate) fn admits(&self, sender: DeviceId, sequence: u64, now: Instant) -> bool {
        !self.is_closed(now) || self.senders.get(&sender).is_some_and(|it| sequence <= it.through)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.senders.is_empty() && self.closed_until.is_none()
    }

    pub(super) fn retain(&mut self, stays: impl Fn(DeviceId) -> bool) {
        self.senders.retain(|sender, _| stays(*sender));
        self.later.retain(|sender, _| stays(*sender));
    }

    /// The commit that begins this epoch has closed the window, and left so much to be removed.
    pub(super) fn note_closing(&mut self, epoch: u64, left: Left, now: Instant) {
        self.closings.retain(|(_, at)| now < *at + LONGEST_GAP);
        self.closings.push_back((epoch, now));
        if !self.is_draining(now) || left == Left::Nothing {
            self.open(now);
            let is_any_held = self.senders.values().any(|it| it.is_held && it.is_starving());
            // A rest lets nobody send while the group is halted.
            let is_due = left == Left::Logged || (left == Left::Waiting && self.is_rested(now));
            let drains = is_any_held && is_due;
            self.closed_until = drains.then_some(now + LONGEST_DRAIN);
        }
        if self.is_draining(now) && left == Left::Waiting {
            self.begin_gap(LONGEST_GAP, now);
        }
    }

    fn open(&mut self, now: Instant) {
        (self.closed_until, self.stretched_until) = (None, None);
        for (sender, mut late) in std::mem::take(&mut self.later) {
            if let Some(earlier) = self.senders.get(&sender) {
                (late.since, late.through) = (earlier.since, late.through.max(earlier.through));
            }
            self.senders.insert(sender, late);
        }
        self.senders.retain(|_, late| {
            now < late.latest + if late.is_held { HELD_MEMORY } else { MEMORY.max(late.gap()) }
        });
    }

    /// A removal's turn could begin now. Returns until when it should wait instead, if it should.
    pub(super) fn stretch(&mut self, now: Instant) -> Option<Instant> {
        if self.stretched_until.is_none() && self.is_rested(now) {
            let starving = self.senders.values().filter(|it| it.is_starving());
            self.begin_gap(starving.map(StarvedSender::gap).max()?, now);
        }
        self.stretched_until.filter(|until| now < *until && !self.senders.is_empty())
    }

    fn begin_gap(&mut self, gap: Duration, now: Instant) {
        if let Some(until) = self.closings.back().map(|it| it.1 + gap).filter(|it| now < *it) {
            (self.stretched_until, self.rested_at) = (Some(until), Some(until + REST * gap));
            self.closed_until = self.rested_at;
        }
    }

    pub(super) fn is_stretched(&self) -> bool {
        self.stretched_until.is_some()
    }

    /// Whether new removals should stay out of the log of a group that is halted.
    pub(crate) fn is_draining(&self, now: Instant) -> bool {
        self.is_closed(now) && !self.is_stretched()
    }

    fn is_closed(&self, now: Instant) -> bool {
        self.closed_until.is_some_and(|until| now < until)
    }

    fn is_rested(&self, now: Instant) -> bool {
        self.rested_at.is_none_or(|at| at <= now)
    }
}

/// The removals that a commit has not carried out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Left {
    Nothing,
    /// Only the leader knows of them.
    Waiting,
    /// Some are in the log, so the group is halted.
    Logged,
}
