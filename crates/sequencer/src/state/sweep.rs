//! Forgetting what has passed out of retention, a slice at a time.
//!
//! A sweep walks over all of a shard's state. Each `Sweep` entry advances it by a bounded amount of
//! work. Its cursor is part of the replicated state, so every node does the same work at the same
//! entry, and a snapshot may be taken in the middle. Slices are small enough that a node can apply
//! one of every shard together, as it must when all fall due after a stop.

use std::sync::Arc;

use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::Shard;
use super::claims::ClaimId;
use super::memberships::Key;

/// The most groups in a slice. Each seat of a group that is disbanded counts as one too.
const SLICE_GROUPS: usize = 128;
/// The most pages of memberships in a slice.
const SLICE_PAGES: usize = 128;
/// The most claims in a slice.
const SLICE_CLAIMS: usize = 256;
/// The most lapsed holds that a slice forgets.
const SLICE_HOLDS: usize = 64;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sweep {
    /// When the last one to finish began.
    finished_as_of_ms: u64,
    progress: Option<Progress>,
}

impl Sweep {
    pub(crate) fn is_under_way(&self) -> bool {
        self.progress.is_some()
    }

    pub(crate) fn finished_as_of_ms(&self) -> u64 {
        self.finished_as_of_ms
    }
}

/// Each cursor is `None` once its part of the state has been swept.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Progress {
    began_ms: u64,
    /// History before this is needed by none of the groups so far. No group comes to need older
    /// history than it did, so this still holds when the sweep ends.
    unneeded_before_ms: u64,
    next_group: Option<GroupId>,
    next_page: Option<Key>,
    next_claim: Option<ClaimId>,
}

/// What a slice did.
pub(crate) struct Swept {
    /// The groups that it visited.
    pub(crate) groups: Vec<GroupId>,
    /// The time of the oldest records that must be kept.
    pub(crate) retained_ms: u64,
    /// If it ended the sweep, the history before this time may go.
    pub(crate) expire_before_ms: Option<u64>,
}

impl Shard {
    /// Begins or continues a sweep. History goes once it is past retention, unless a tree that is
    /// still needed rests on it, or it is from `held_ms` or later.
    pub(super) fn sweep_slice(&mut self, held_ms: u64) -> Swept {
        self.skipped_time.forget_old(self.time_ms, &self.retention.setting);
        let aged_ms = self.aged_ms(self.time_ms);
        let doubted_ms = self.clock_doubts.advance(aged_ms, self.time_ms, &self.retention.setting);
        let retained_ms = self.retention.advance(aged_ms).min(doubted_ms).min(held_ms);
        self.holds.expire(self.retention.setting.hold_cutoff_ms(aged_ms), SLICE_HOLDS);
        let mut progress = self.sweep.progress.take().unwrap_or(Progress {
            began_ms: self.time_ms,
            unneeded_before_ms: retained_ms,
            next_group: Some(GroupId::default()),
            next_page: Some(Key::default()),
            next_claim: Some(ClaimId::default()),
        });
        progress.unneeded_before_ms = progress.unneeded_before_ms.min(retained_ms);

        let groups = self.sweep_groups(&mut progress, retained_ms);
        progress.next_page = (progress.next_page)
            .and_then(|from| self.memberships.expire(retained_ms, from, SLICE_PAGES));
        progress.next_claim = (progress.next_claim)
            .and_then(|from| self.claims.expire(self.time_ms, from, SLICE_CLAIMS));

        let finished = matches!(
            progress,
            Progress { next_group: None, next_page: None, next_claim: None, .. }
        );
        let expire_before_ms = finished.then_some(progress.unneeded_before_ms);
        match finished {
            true => self.sweep.finished_as_of_ms = progress.began_ms,
            false => self.sweep.progress = Some(progress),
        }
        Swept { groups, retained_ms, expire_before_ms }
    }

    fn sweep_groups(&mut self, progress: &mut Progress, retained_ms: u64) -> Vec<GroupId> {
        let Some(first) = progress.next_group.take() else { return Vec::new() };
        let mut ids = Vec::from_iter(self.groups_from(first).take(SLICE_GROUPS + 1).map(|it| it.0));
        let mut work = 0;
        for (visited, &id) in ids.iter().enumerate() {
            if work >= SLICE_GROUPS {
                progress.next_group = Some(id);
                ids.truncate(visited);
                break;
            }
            let Some(group) = self.groups.get_mut(&id) else { continue };
            if group.has_expired_parts(retained_ms) {
                if group.ended_before(retained_ms) {
                    group.places.vacancies().for_each(|it| self.roll_index.forget_vacancy(it, id));
                    work += group.places.len();
                }
                for (device, seat) in Arc::make_mut(group).expire(retained_ms) {
                    self.memberships.forget(device, id, seat);
                    work += 1;
                }
            }
            if let Some(maker) = group.maker
                && group.find_seat(group.creator).is_none_or(|seat| seat.record != 0)
                && self
                    .memberships
                    .last_within(group.creator, (id, 1), |it| it.record == 0)
                    .is_none()
            {
                Arc::make_mut(group).maker = None;
                match self.made.get(&maker) {
                    Some(&count @ 2..) => self.made.insert(maker, count - 1),
                    _ => self.made.remove(&maker),
                };
            }
            let pinned_ms = group.checkpoints.pinned_ms();
            progress.unneeded_before_ms = progress.unneeded_before_ms.min(pinned_ms);
            work += 1;
        }
        ids
    }
}
