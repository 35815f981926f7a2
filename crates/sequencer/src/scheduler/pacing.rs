//! Rate limits on commits, which leave senders time to get their messages in.
//!
//! A sender needs a round trip between learning of an epoch and its message reaching the gate. The
//! message is refused if a commit closes the [`Window`] meanwhile, or if more than
//! [`Window::EPOCHS`] commits of any kind do. Three token buckets bound how often that can happen:
//!
//! | Bucket | Limits | Once it is empty |
//! |---|---|---|
//! | The group's | Commits that carry no requested removal | Turns wait, but for [early ones](super::early_turns): 1 s after a commit that closes the window, else 125 ms |
//! | The group's removals | Commits that close the window | Removals are 600 ms apart instead of 200 ms |
//! | Each person's | What that person asks for | The person can have others removed, and nothing else |
//!
//! The first two hold however many members collude. The third keeps one person from using up the
//! first. A removal is never refused, and never waits for a token. For a sender that needs more than
//! 600 ms, a gap is [stretched](super::starved_senders) now and then.

use std::time::{Duration, Instant};

use hawser_protocol::limits::PERSON_DEVICES;
use hawser_protocol::rules::Change;
use hawser_protocol::{DeviceId, Window};

use super::bucket::{Bucket, Buckets};
use super::rejoin_priority::RejoinPriority;
use crate::owner::Owner;
use crate::state::State;
use crate::turn_terms::TurnTerms;

/// The time that the group's bucket guarantees to a sender.
const SENDER_TIME: Duration = Duration::from_secs(1);
const GROUP_BURST: Duration = Duration::from_secs(4);
/// Early turns use at most half of the window's epochs in that time.
const EARLY_SPACING: Duration = Duration::from_millis(250);

/// What a person is charged for a commit, and for closing the window.
const PERSON_COMMIT: Duration = Duration::from_millis(500);
const PERSON_CLOSING: Duration = Duration::from_secs(4);
const PERSON_BURST: Duration = Duration::from_secs(16);
/// Removals are charged even to an empty bucket. This caps the debt that a thief can leave.
const PERSON_DEBT: Duration = Duration::from_secs(5 * 60);

/// After a removal, the time that a distant sender needs to encrypt again and be heard.
const SPACING: Duration = Duration::from_millis(200);
/// The same in a long stream of removals. With a commit's own time, it stays under a second.
const STREAM_SPACING: Duration = Duration::from_millis(600);
/// Removals are a long stream once they are this far ahead of one a second.
const STREAM_BURST: Duration = Duration::from_secs(8);

/// The group's bucket, and each person's.
pub(super) struct Pacing {
    group: Bucket,
    /// If the last charge to that was for closing the window: when the next early turn may begin.
    early_from: Option<Instant>,
    people: Buckets,
    pub(super) rejoin_priority: RejoinPriority,
}

impl Pacing {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            group: Bucket::full(now),
            early_from: None,
            people: Buckets::default(),
            rejoin_priority: RejoinPriority::default(),
        }
    }

    /// Until when only removals may be committed, if that is so now.
    pub(super) fn paused_until(&self, now: Instant) -> Option<Instant> {
        self.group.empty_until(GROUP_BURST, now)
    }

    pub(super) fn early_from(&self) -> Option<Instant> {
        self.early_from
    }

    /// For how long a person is over the rate limit or held, if at all.
    pub(super) fn wait(&self, owner: Owner, now: Instant) -> Option<Duration> {
        self.people.wait(owner, PERSON_BURST, now).max(self.rejoin_priority.wait(owner, now))
    }

    pub(super) fn charge_group(&mut self, closes_window: bool, now: Instant) {
        let cost = if closes_window { SENDER_TIME } else { SENDER_TIME / Window::EPOCHS as u32 };
        self.group.charge(cost, GROUP_BURST + SENDER_TIME, now);
        self.early_from = closes_window.then_some(now);
    }

    pub(super) fn charge_person(&mut self, owner: Owner, closes_window: bool, now: Instant) {
        let cost = if closes_window { PERSON_CLOSING } else { PERSON_COMMIT };
        self.people.charge(owner, cost, PERSON_DEBT, now);
    }

    /// Charges a commit to the rate limits. Its author pays only for what it chose to do.
    pub(super) fn charge_commit(
        &mut self,
        change: &Change,
        turn_terms: &TurnTerms,
        state: &State,
        now: Instant,
    ) {
        if !change.reseated.is_empty() {
            return;
        }
        let (owner, for_removals) = (Owner::of(state, change.committer), turn_terms.has_removals());
        if turn_terms.is_early && !change.closes_window {
            // To lengthen the pause would starve those who wait for its end.
            self.early_from = Some(now + EARLY_SPACING);
        } else if !for_removals {
            self.charge_group(change.closes_window, now);
        }
        let closes = change.rejoin
            || (change.chooses_policy && change.policy.is_some())
            || (!for_removals && are_owned_by(owner, &change.removed, state));
        let is_chore = for_removals || turn_terms.repair || turn_terms.optional;
        let adds =
            change.added.len() > turn_terms.foreign_adds.len() || !change.roll.reserved.is_empty();
        if closes || !is_chore || adds {
            self.charge_person(owner, closes, now);
        }
        // Every member downloads each new leaf, so a person pays for each of their devices that
        // proposed something, and for each that they add.
        let proposers = change.served.iter().filter(|device| **device != change.committer);
        let proposers = proposers.map(|device| Owner::of(state, *device));
        let own = change.added.iter().map(|it| Owner::of(state, *it)).filter(|it| *it == owner);
        proposers.chain(own).for_each(|owner| self.charge_person(owner, false, now));
    }
}

/// Whether there are any devices, and all are this person's.
pub(super) fn are_owned_by(owner: Owner, devices: &[DeviceId], state: &State) -> bool {
    (1..=PERSON_DEVICES).contains(&devices.len())
        && devices.iter().all(|device| Owner::of(state, *device) == owner)
}

/// The gap between a commit that closes the window and the next turn that carries a removal.
pub(super) struct Spacing {
    until: Instant,
    /// Whether even a removal that another commit has held up must wait for the gap to end.
    firm: bool,
    stream: Bucket,
}

impl Spacing {
    pub(super) fn new(now: Instant) -> Self {
        Self { until: now, firm: false, stream: Bucket::full(now) }
    }

    /// Starts a gap, after a commit whose turn began at `leased_at`.
    pub(super) fn start(&mut self, leased_at: Instant, now: Instant) {
        self.stream.charge(SENDER_TIME, STREAM_BURST + SENDER_TIME, now);
        let in_stream = self.stream.empty_until(STREAM_BURST, now).is_some();
        // Two gaps in a row are never skipped.
        self.firm = in_stream || leased_at < self.until;
        self.until = now + if in_stream { STREAM_SPACING } else { SPACING };
    }

    /// Until when a removal must wait, if it must.
    pub(super) fn until(&self, held_up: bool, now: Instant) -> Option<Instant> {
        (now < self.until && (self.firm || !held_up)).then_some(self.until)
    }
}
