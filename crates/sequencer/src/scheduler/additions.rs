//! Additions that have been asked for, in case their askers go away before committing them.
//!
//! Nearly all are dropped unread, when the asker's own commit comes. One whose asker has gone quiet
//! is given the key package that the asker claimed, and rides on the next turn, whoever holds it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::DeviceId;
use hawser_protocol::limits::ASK_ADDITIONS;
use hawser_protocol::rules::Change;
use hawser_protocol::wire::{Addition, Certificate, Newcomer};

use super::moves::{Move, Task};
use super::search::{Found, Search};
use crate::origin::Origin;
use crate::room::Room;
use crate::state::Group;
use crate::trees::Tree;
use crate::turn_terms::ForeignAdd;

/// How long an asker has to claim the key package and ask for a turn.
const GRACE: Duration = Duration::from_secs(1);
/// After this long, or this many turns that did not make it, an addition is left to its asker.
const LIFETIME: Duration = Duration::from_secs(10 * 60);
const TURNS: u8 = 8;
/// The most that one group keeps.
const KEPT: usize = 256;

#[derive(Default)]
pub(crate) struct Additions {
    kept: Vec<Kept>,
    search: Search,
    present: Found,
    /// Whether a turn of this epoch has carried any.
    handed: bool,
}

struct Kept {
    addition: Addition,
    stage: Stage,
    until: Instant,
    turns: u8,
}

enum Stage {
    /// Left to its asker until this time.
    Asked(Instant),
    Fetching,
    /// With its key package.
    Ready(Bytes, ForeignAdd),
}

impl Additions {
    /// Keeps one, in place of any earlier request by its asker for that device.
    pub(crate) fn add(&mut self, mut addition: Addition, now: Instant) {
        self.forget(&addition);
        let own = self.kept.iter().filter(|it| it.addition.asker == addition.asker).count();
        if own < ASK_ADDITIONS && self.kept.len() < KEPT {
            // It could otherwise keep a large frame alive.
            addition.signature = Bytes::copy_from_slice(&addition.signature);
            let (stage, until) = (Stage::Asked(now + GRACE), now + LIFETIME);
            self.kept.push(Kept { addition, stage, until, turns: 0 });
        }
    }

    pub(crate) fn forget(&mut self, Addition { asker, device, .. }: &Addition) {
        self.kept.retain(|it| (it.addition.asker, it.addition.device) != (*asker, *device));
    }

    /// Those whose askers have gone quiet. Each must then be [supplied](Self::supply) or forgotten.
    pub(crate) fn abandoned(
        &mut self,
        is_waiting: impl Fn(DeviceId) -> bool,
        now: Instant,
    ) -> Vec<Addition> {
        self.kept.retain(|it| now < it.until && it.turns < TURNS);
        let mut abandoned = Vec::new();
        for Kept { addition, stage, .. } in &mut self.kept {
            match stage {
                Stage::Asked(due) if now < *due => {}
                Stage::Asked(due) if is_waiting(addition.asker) => *due = now + GRACE,
                Stage::Asked(_) => {
                    *stage = Stage::Fetching;
                    abandoned.push(addition.clone());
                }
                Stage::Fetching | Stage::Ready(..) => {}
            }
        }
        abandoned
    }

    pub(crate) fn supply(&mut self, addition: &Addition, key_package: Bytes, add: ForeignAdd) {
        if let Some(kept) = self.kept.iter_mut().find(|it| it.addition == *addition) {
            kept.stage = Stage::Ready(key_package, add);
            self.search = Search::default();
        }
    }

    /// When the next asker's time is up.
    pub(super) fn due(&self) -> Option<Instant> {
        let due = |it: &Kept| if let Stage::Asked(due) = it.stage { Some(due) } else { None };
        self.kept.iter().filter_map(due).min()
    }

    pub(crate) fn note_present(&mut self, present: &[Origin]) {
        if self.ready().next().is_some() {
            self.present.note(present);
        }
    }

    /// What to do about those that are ready, when nobody is waiting to commit.
    pub(super) fn next(
        &mut self,
        can_make: impl Fn(DeviceId, &Addition) -> bool,
        now: Instant,
    ) -> Move {
        let mut present = std::mem::take(&mut self.present);
        if self.ready().next().is_none() {
            return Move::Wait(None);
        }
        let holder = present.take(|origin| self.ready().any(|it| can_make(origin.device, it)));
        self.present = present;
        holder.map_or_else(|| self.search.next(now), |it| Move::Invite(it, Task::Add))
    }

    /// Those that are ready and `suit` a turn, which they are then taken to have had.
    ///
    /// One may be why a turn came to nothing. So for the rest of that epoch they get only turns of
    /// their own, and hold up no removal.
    pub(super) fn hand(
        &mut self,
        task: Task,
        suit: impl Fn(&Addition) -> bool,
        room: &mut Room,
    ) -> (Vec<Newcomer>, Vec<ForeignAdd>) {
        let (mut newcomers, mut adds) = (Vec::new(), Vec::new());
        if self.handed && task != Task::Add {
            return (newcomers, adds);
        }
        for Kept { addition, stage, turns, .. } in &mut self.kept {
            if let Stage::Ready(key_package, add) = stage
                && suit(addition)
            {
                *turns += 1;
                if room.reserve(std::slice::from_ref(add)) {
                    let (addition, key_package) = (addition.clone(), key_package.clone());
                    newcomers.push(Newcomer { addition, key_package });
                    adds.push(add.clone());
                }
            }
        }
        self.handed |= !newcomers.is_empty();
        (newcomers, adds)
    }

    pub(super) fn forget_asker(&mut self, asker: DeviceId) {
        self.kept.retain(|it| it.addition.asker != asker);
    }

    /// Drops those whose devices have been revoked, as no commit may add them.
    pub(crate) fn drop_revoked(&mut self, is_revoked: impl Fn(DeviceId) -> bool) {
        self.kept.retain(|it| !is_revoked(it.addition.device));
    }

    /// Drops those that a commit has carried out, or made void.
    pub(super) fn prune(&mut self, change: &Change) {
        self.handed = false;
        let is_in = |list: &[DeviceId], device| list.binary_search(&device).is_ok();
        self.kept.retain(|&Kept { addition: Addition { asker, device, .. }, .. }| {
            let rekeyed = asker == change.committer
                || [&change.updated, &change.reseated].iter().any(|list| is_in(list, asker));
            !(rekeyed
                || change.policy.is_some()
                || is_in(&change.removed, asker)
                || is_in(&change.added, device))
        });
    }

    pub(crate) fn ready(&self) -> impl Iterator<Item = &Addition> {
        self.kept.iter().filter(|it| matches!(it.stage, Stage::Ready(..))).map(|it| &it.addition)
    }
}

/// Whether a member can make another's addition: it may add others, and has had its seat since.
pub(super) fn can_add(device: DeviceId, addition: &Addition, group: &Group, tree: &Tree) -> bool {
    let may_add = |member| group.policy.may_add_others(Certificate::of(member).account());
    device != addition.asker
        && group.seat(device).is_ok_and(|seat| seat.epoch <= addition.epoch)
        && tree.public.member_by_id(device.into()).is_some_and(may_add)
}
