//! New devices of people on a group's roll, which wait for any member to add them.
//!
//! They ride on the next turn, whoever holds it. If nobody wants one, the nodes are asked who is online.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hawser_mls::KeyPackage;
use hawser_protocol::roll::Roll;
use hawser_protocol::{AccountId, DeviceId};

use super::moves::{Move, Task};
use super::search::Search;
use crate::origin::{Now, Origin};
use crate::places::{Place, PlaceUpdates};
use crate::room::Room;
use crate::state::State;
use crate::trees::Tree;
use crate::turn_terms::ForeignAdd;

/// The most in one turn. Checking and welcoming so many takes a phone a small part of its lease.
const TURN_SEATINGS: usize = 128;
/// For so long after a device has become due, the nodes are asked at least this often.
const EAGER_SPAN: Duration = Duration::from_secs(60 * 60);
const EAGER_GAP: Duration = Duration::from_secs(7);

/// By account and serial, since seating a device spends every lower serial. Each has its key package.
type Devices = BTreeMap<(AccountId, u64, DeviceId), (Bytes, ForeignAdd)>;

#[derive(Default)]
pub(crate) struct Seatings {
    due: Devices,
    /// Those that are due, but whose packages no commit of this epoch could add. Nobody is invited
    /// to commit for their sake.
    unfit: Devices,
    search: Search,
    /// Members that are known to be online, and have not had a turn since.
    present: Vec<Origin>,
    /// Whether a turn of this epoch has carried any.
    handed: bool,
}

impl Seatings {
    pub(crate) fn is_empty(&self) -> bool {
        self.due.is_empty()
    }

    pub(crate) fn add(&mut self, key_package: Bytes, add: ForeignAdd) {
        let grant = &add.certificate.grant;
        let key = (grant.account, grant.serial, add.device);
        self.unfit.remove(&key);
        if self.due.insert(key, (key_package, add)).is_none() {
            self.search = Search::default();
        }
    }

    pub(crate) fn note_present(&mut self, present: &[Origin]) {
        if !self.is_empty() {
            self.present.retain(|old| present.iter().all(|new| new.device != old.device));
            self.present.extend_from_slice(present);
        }
    }

    /// What to do about them, when nobody is waiting to commit.
    pub(super) fn next(
        &mut self,
        is_reliable: impl Fn(DeviceId) -> bool,
        (tree, state): (&Tree, &State),
        now: Now,
    ) -> Move {
        while let Some(first) = self.due.first_entry() {
            if !is_still_due(&first.get().1, (tree, state), now) {
                first.remove();
            } else if !fits(first.get(), tree) {
                self.unfit.extend([first.remove_entry()]);
            } else {
                break;
            }
        }
        if self.is_empty() || Roll::of(&tree.public).room() == Some(0) {
            self.present = Vec::new();
            return Move::Wait(None);
        }
        match std::iter::from_fn(|| self.present.pop()).find(|it| is_reliable(it.device)) {
            Some(holder) => Move::Invite(holder, Task::Add),
            None => self.search.next_within(EAGER_GAP, EAGER_SPAN, now.instant),
        }
    }

    /// Those for one turn, but for the accounts that it `is_striking`.
    ///
    /// One may be why a turn came to nothing. So for the rest of that epoch they get only turns of
    /// their own, and hold up no removal.
    pub(super) fn hand(
        &mut self,
        task: Task,
        is_striking: impl Fn(AccountId) -> bool,
        room: &mut Room,
        (tree, state): (&Tree, &State),
        now: Now,
    ) -> (Vec<Bytes>, Vec<ForeignAdd>) {
        let (mut chosen, mut stale, mut last) = (Vec::new(), Vec::new(), None);
        let most = if self.handed && task != Task::Add { 0 } else { TURN_SEATINGS };
        for (&key @ (account, serial, _), seating) in &self.due {
            if chosen.len() == most {
                break;
            } else if !is_still_due(&seating.1, (tree, state), now) {
                stale.push(key);
            } else if !fits(seating, tree) {
                self.unfit.insert(key, seating.clone());
                stale.push(key);
            } else if last.replace((account, serial)) != Some((account, serial))
                && !is_striking(account)
                && room.reserve(std::slice::from_ref(&seating.1))
            {
                chosen.push(seating.clone());
            }
        }
        stale.iter().for_each(|key| _ = self.due.remove(key));
        self.handed |= !chosen.is_empty();
        chosen.into_iter().unzip()
    }

    /// Drops those of the accounts whose places a commit has barred.
    pub(crate) fn forget_barred(&mut self, places: &PlaceUpdates) {
        for (barred, _) in places.iter().filter(|it| it.1.as_ref().is_some_and(Place::is_barred)) {
            for devices in [&mut self.due, &mut self.unfit] {
                devices.retain(|(account, ..), _| account != barred);
            }
        }
    }

    /// Some member has just committed, so the rest need not wait for a slow search.
    pub(super) fn end_epoch(&mut self) {
        (self.handed, self.search) = Default::default();
        self.due.append(&mut self.unfit);
    }
}

fn fits((package, add): &(Bytes, ForeignAdd), tree: &Tree) -> bool {
    KeyPackage::from_bytes(package)
        .is_ok_and(|it| tree.public.check_fit(add.device.into(), &it.leaf_node).is_ok())
}

/// Whether a commit that is made soon can seat this device.
fn is_still_due(add: &ForeignAdd, (tree, state): (&Tree, &State), now: Now) -> bool {
    let until_ms = now.wall_ms + ForeignAdd::MARGIN_MS;
    until_ms <= add.valid_until_ms
        && !state.has_ended(add.device)
        && Roll::of(&tree.public).is_due(&add.certificate.grant, until_ms)
}
