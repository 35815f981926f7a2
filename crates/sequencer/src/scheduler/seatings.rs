//! New devices of people on a group's roll, which wait for any member to add them.
//!
//! They ride on the next turn, whoever holds it. If nobody wants one, the nodes are asked who is online.
//! One whose invitation the roll calls spent waits for a member that may add anybody.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hawser_mls::KeyPackage;
use hawser_protocol::roll::Roll;
use hawser_protocol::{AccountId, DeviceId};

use super::moves::{Move, Task};
use super::search::{Found, Search};
use crate::origin::{Now, Origin};
use crate::places::{Place, PlaceUpdates};
use crate::room::Room;
use crate::state::{Group, State};
use crate::trees::Tree;
use crate::turn_terms::ForeignAdd;

/// The most in one turn. Checking and welcoming so many takes a phone a small part of its lease.
const TURN_SEATINGS: usize = 128;
/// For so long after a device has become due, the nodes are asked at least this often.
const EAGER_SPAN: Duration = Duration::from_secs(60 * 60);
const EAGER_GAP: Duration = Duration::from_secs(7);

/// By account and serial, since seating a device spends every lower serial.
type Devices = BTreeMap<(AccountId, u64, DeviceId), Seating>;

#[derive(Clone)]
pub(crate) struct Seating {
    pub(crate) package: Bytes,
    pub(crate) add: ForeignAdd,
    pub(crate) ground: Ground,
}

/// Why a device is owed a seat.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ground {
    /// The roll [says so](Roll::is_due).
    Due,
    /// Its owner's place was reserved while it had no valid key package.
    Reserved,
    /// A later invitation of its owner's was used first.
    PassedOver,
}

#[derive(Default)]
pub(crate) struct Seatings {
    due: Devices,
    /// Those that are due, but whose packages no commit of this epoch could add. Nobody is invited
    /// to commit for their sake.
    unfit: Devices,
    search: Search,
    present: Found,
    /// Whether a turn of this epoch has carried any.
    handed: bool,
}

impl Seatings {
    pub(crate) fn is_empty(&self) -> bool {
        self.due.is_empty()
    }

    /// Whether there is any that a member can seat, by whether it may add anybody.
    pub(super) fn suit(&self, may_add: bool) -> bool {
        self.due.values().any(|it| may_add || it.ground == Ground::Due)
    }

    pub(crate) fn add(&mut self, seating: Seating) {
        let grant = &seating.add.certificate.grant;
        let key = (grant.account, grant.serial, seating.add.device);
        self.unfit.remove(&key);
        if self.due.insert(key, seating).is_none() {
            self.search = Search::default();
        }
    }

    pub(crate) fn note_present(&mut self, present: &[Origin]) {
        if !self.is_empty() {
            self.present.note(present);
        }
    }

    /// What to do about them, when nobody is waiting to commit.
    pub(super) fn next(
        &mut self,
        is_reliable: impl Fn(DeviceId) -> bool,
        may_add: impl Fn(DeviceId) -> bool,
        (tree, state): (&Tree, &State),
        now: Now,
    ) -> Move {
        while let Some(first) = self.due.first_entry() {
            if !is_still_due(first.get(), (tree, state), now) {
                first.remove();
            } else if !fits(first.get(), tree) {
                self.unfit.extend([first.remove_entry()]);
            } else {
                break;
            }
        }
        if self.is_empty() || Roll::of(&tree.public).room() == Some(0) {
            self.present = Found::default();
            return Move::Wait(None);
        }
        let suits_all = self.suit(false);
        let is_able = |it: &Origin| is_reliable(it.device) && (suits_all || may_add(it.device));
        match self.present.take(is_able) {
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
        (task, may_add): (Task, bool),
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
            } else if !is_still_due(seating, (tree, state), now) {
                stale.push(key);
            } else if !fits(seating, tree) {
                self.unfit.insert(key, seating.clone());
                stale.push(key);
            } else if (may_add || seating.ground == Ground::Due)
                && last.replace((account, serial)) != Some((account, serial))
                && !is_striking(account)
                && room.reserve(std::slice::from_ref(&seating.add))
            {
                chosen.push((seating.package.clone(), seating.add.clone()));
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

fn fits(Seating { package, add, .. }: &Seating, tree: &Tree) -> bool {
    KeyPackage::from_bytes(package)
        .is_ok_and(|it| tree.public.check_fit(add.device.into(), &it.leaf_node).is_ok())
}

/// Whether a commit that is made soon can seat this device.
fn is_still_due(
    Seating { add, ground, .. }: &Seating,
    (tree, state): (&Tree, &State),
    now: Now,
) -> bool {
    let until_ms = now.wall_ms + ForeignAdd::MARGIN_MS;
    let (roll, grant) = (Roll::of(&tree.public), &add.certificate.grant);
    until_ms <= add.valid_until_ms
        && !state.has_ended(add.device)
        && match ground {
            Ground::Due => roll.is_due(grant, until_ms),
            Ground::Reserved => roll.is_reserved_for(&add.certificate, now.wall_ms),
            Ground::PassedOver => roll.may_pass_over(&add.certificate, until_ms),
        }
}

/// Whether a member may add anybody.
pub(super) fn may_add(member: DeviceId, group: &Group, state: &State) -> bool {
    state.person(member).is_some_and(|person| group.policy.may_add_others(person))
}
