//! Mending a tree that removals, folded updates or bulk additions have left full of blanks.
//!
//! A commit fills in only its author's path. The leader sees the tree's shape, so it invites the
//! online member whose path saves the group the most. Every member downloads every repair, so it
//! starts only when paths are far dearer than ordinary churn makes them, and has a budget.

use std::time::{Duration, Instant};

use hawser_protocol::DeviceId;

use super::moves::{Move, Task};
use crate::origin::Origin;
use crate::trees::Tree;

/// Repair starts and stops at these mean path costs, in multiples of the tree's depth.
const START: f64 = 3.0;
const STOP: f64 = 2.25;
/// A repair must save the mean path at least this many encryptions.
const WORTHWHILE: f64 = 0.1;
/// Each member downloads at most this much repair for each member: about the tree's own size.
const BUDGET_BYTES: f64 = 512.0;
/// The time in which a spent budget comes back.
const BUDGET_SPAN: Duration = Duration::from_secs(60 * 60);
/// A group in which nothing has happened for this long is left alone.
const IDLE: Duration = Duration::from_secs(60);
/// More damage would undo a repair, so it waits for this long a lull, but not for ever.
const LULL: Duration = Duration::from_secs(3);
const LONGEST_DELAY: Duration = Duration::from_secs(20);
/// How long the nodes have to say who is online, and how long that is believed.
const PRESENCE_QUERY: Duration = Duration::from_millis(200);
const FRESH: Duration = Duration::from_secs(3);

pub(crate) struct Repair {
    mending: bool,
    active_at: Instant,
    /// When the latest run of commits that did much damage began and ended.
    damaged: Option<(Instant, Instant)>,
    /// When everything spent so far will have come back.
    repaid_at: Instant,
    queried_at: Option<Instant>,
    present: Vec<Origin>,
}

impl Repair {
    pub(crate) fn new(now: Instant) -> Self {
        let (mending, damaged, queried_at, present) = Default::default();
        Self { mending, active_at: now, damaged, repaid_at: now, queried_at, present }
    }

    /// A member has sent a message or made a change.
    pub(crate) fn note_activity(&mut self, now: Instant) {
        self.active_at = now;
    }

    /// A commit has changed many leaves.
    pub(crate) fn note_damage(&mut self, now: Instant) {
        let run = self.damaged.filter(|(_, last)| now < *last + LULL);
        self.damaged = Some((run.map_or(now, |(first, _)| first), now));
    }

    pub(crate) fn note_present(&mut self, present: &[Origin]) {
        if self.mending {
            self.present.extend_from_slice(present);
        }
    }

    /// A repair of this size has been committed.
    pub(crate) fn charge(&mut self, bytes: usize, members: usize, now: Instant) {
        let share = bytes as f64 / (BUDGET_BYTES * members as f64);
        self.repaid_at = self.repaid_at.max(now) + BUDGET_SPAN.mul_f64(share);
    }

    /// What to do for a group in which nobody is waiting to commit. Only the `reliable` are invited.
    pub(crate) fn next(
        &mut self,
        tree: &Tree,
        reliable: impl Fn(DeviceId) -> bool,
        now: Instant,
    ) -> Move {
        let limit = if self.mending { STOP } else { START };
        self.mending = tree.public.mean_path_cost() > limit * f64::from(tree.public.depth());
        if !self.mending || now > self.active_at + IDLE || self.repaid_at > now + BUDGET_SPAN {
            self.present = Vec::new();
            self.queried_at = None;
            return Move::Wait(None);
        }
        let settled = self.damaged.map(|(first, last)| (last + LULL).min(first + LONGEST_DELAY));
        if settled.is_some_and(|at| now < at) {
            return Move::Wait(settled);
        }
        let Some(queried_at) = self.queried_at.filter(|at| now < *at + FRESH) else {
            self.present.clear();
            self.queried_at = Some(now);
            return Move::PresenceQuery { until: now + PRESENCE_QUERY, is_repeat: false };
        };
        if now < queried_at + PRESENCE_QUERY {
            return Move::Wait(Some(queried_at + PRESENCE_QUERY));
        }
        self.present.retain(|origin| reliable(origin.device));
        match self.best(tree) {
            Some(place) => Move::Invite(self.present.swap_remove(place), Task::Repair),
            None => Move::Wait(Some(queried_at + FRESH)),
        }
    }

    /// A near device's turn is the shorter, so it is worth a little gain.
    fn best(&self, tree: &Tree) -> Option<usize> {
        let scores = self.present.iter().enumerate().filter_map(|(place, origin)| {
            let gain = tree.healing_gain(origin.device).filter(|gain| *gain >= WORTHWHILE)?;
            Some((place, if origin.near { gain * 1.1 } else { gain }))
        });
        scores.max_by(|(_, a), (_, b)| a.total_cmp(b)).map(|(place, _)| place)
    }
}
