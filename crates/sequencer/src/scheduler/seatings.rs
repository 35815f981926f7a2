//! New devices of people on a group's roll, which wait for any member to add them.
//!
//! They ride on the next turn, whoever holds it. If nobody wants one, a member that has
//! offered is invited, or else the nodes are asked who is online.
//! One whose invitation the roll calls spent or stale waits for a member that may add anybody.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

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
pub(super) const TURN_SEATINGS: usize = 128;
/// For so long after a device has become due, the nodes are asked at least this often.
const EAGER_SPAN: Duration = Duration::from_secs(60 * 60);
const EAGER_GAP: Duration = Duration::from_secs(7);
/// The least time before the nodes are told again that a device is due.
const ANNOUNCEMENT_GAP: Duration = Duration::from_secs(5);

/// The order in which devices have become due, to one leader.
pub(super) type Ticket = u64;

/// Which devices a member has offered to seat.
pub(super) trait Selection {
    fn awaits(&self, ticket: Ticket, ground: Ground) -> bool;
    fn has_given_up(&self, ticket: Ticket) -> bool;
    /// The most for one turn.
    fn batch(&self) -> usize;
}

/// By account and serial, since seating a device spends every lower serial.
type Devices = BTreeMap<(AccountId, u64, DeviceId), (Ticket, Seating)>;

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
    /// It would, but its invitation has gone stale while no member seated it.
    Overdue,
    /// Its owner's place was reserved while it had no valid key package.
    Reserved,
    /// A later invitation of its owner's was used first.
    PassedOver,
    /// It was linked by a device that ended before adding it, and left its owner's place vacant.
    Orphaned,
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
    /// No device that is [`Ground::Due`] is overdue before this time.
    fresh_until_ms: u64,
    /// The ticket of the next to come.
    next_ticket: Ticket,
    /// When the nodes were last told that there are some, unless they have since been told otherwise.
    announced: Option<Instant>,
}

impl Seatings {
    pub(crate) fn is_empty(&self) -> bool {
        self.due.is_empty()
    }

    pub(super) fn next_ticket(&self) -> Ticket {
        self.next_ticket
    }

    /// Those that are due, each with its ticket.
    pub(super) fn due(&self) -> impl Iterator<Item = (Ticket, Ground)> {
        self.due.values().map(|(ticket, seating)| (*ticket, seating.ground))
    }

    /// The tickets of all but these.
    pub(super) fn due_but(&self, spared: &BTreeSet<DeviceId>) -> impl Iterator<Item = Ticket> {
        let due = self.due.values().filter(|(_, it)| !spared.contains(&it.add.device));
        due.map(|(ticket, _)| *ticket)
    }

    /// One that is here already keeps its ticket.
    pub(crate) fn add(&mut self, seating: Seating) {
        let grant = &seating.add.certificate.grant;
        let key = (grant.account, grant.serial, seating.add.device);
        self.fresh_until_ms = self.fresh_until_ms.min(grant.seat_by_ms());
        let known = self.due.remove(&key);
        if known.is_none() {
            self.unfit.remove(&key);
            self.search = Search::default();
        }
        let ticket = known.map_or(self.next_ticket, |(ticket, _)| ticket);
        self.next_ticket = self.next_ticket.max(ticket + 1);
        self.due.insert(key, (ticket, seating));
    }

    /// Leaves to members who may add anybody those whose invitations have gone stale.
    fn note_time(&mut self, now: Now) {
        let until_ms = now.wall_ms + ForeignAdd::MARGIN_MS;
        if until_ms <= self.fresh_until_ms {
            return;
        }
        self.fresh_until_ms = u64::MAX;
        let all = self.due.values_mut().chain(self.unfit.values_mut());
        for (_, seating) in all.filter(|(_, it)| it.ground == Ground::Due) {
            match seating.add.certificate.grant.seat_by_ms() {
                end_ms if end_ms < until_ms => seating.ground = Ground::Overdue,
                end_ms => self.fresh_until_ms = self.fresh_until_ms.min(end_ms),
            }
        }
    }

    /// Whether any is due, if it is time to tell the nodes.
    pub(crate) fn announce(&mut self, now: Instant) -> Option<bool> {
        if self.is_empty() {
            return self.announced.take().map(|_| false);
        }
        let is_time = self.announced.is_none_or(|at| at + ANNOUNCEMENT_GAP <= now);
        is_time.then(|| self.announced = Some(now)).map(|()| true)
    }

    /// Whether a commit that is made soon can seat any whose ticket and ground pass this test. Those
    /// that turn out not to be due, or not to fit, are set aside. If the group `is_removing` somebody,
    /// there is about to be room.
    pub(super) fn can_seat_any(
        &mut self,
        is_wanted: impl Fn(Ticket, Ground) -> bool,
        is_removing: bool,
        (tree, state): (&Tree, &State),
        now: Now,
    ) -> bool {
        self.note_time(now);
        let mut useless = Vec::new();
        let mut wanted = self.due.iter().filter(|(_, (ticket, it))| is_wanted(*ticket, it.ground));
        let is_found = wanted.any(|(key, (_, seating))| {
            let is_due = is_still_due(seating, (tree, state), now);
            let is_useful = is_due && fits(seating, tree);
            useless.extend((!is_useful).then_some((*key, is_due)));
            is_useful
        });
        for (key, is_due) in useless {
            self.unfit.extend(self.due.remove_entry(&key).filter(|_| is_due));
        }
        is_found && (is_removing || Roll::of(&tree.public).room().is_some_and(|room| room > 0))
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
        if !self.can_seat_any(|_, _| true, false, (tree, state), now) {
            self.present = Found::default();
            return Move::Wait(None);
        }
        let suits_all = self.due().any(|(_, ground)| ground == Ground::Due);
        let is_able = |it: &Origin| is_reliable(it.device) && (suits_all || may_add(it.device));
        match self.present.take(is_able) {
            Some(holder) => Move::Invite(holder, Task::Add),
            None => self.search.next_within(EAGER_GAP, EAGER_SPAN, now.instant),
        }
    }

    /// Those for one turn, but for the accounts that it `is_striking`. If the turn is for its holder's
    /// `offer`, they are only of the people that this waits for, so that no latecomer goes before them.
    ///
    /// One may be why a turn came to nothing. So for the rest of that epoch they get only turns of
    /// their own, and hold up no removal.
    pub(super) fn hand(
        &mut self,
        (task, may_add, offer): (Task, bool, Option<&impl Selection>),
        is_striking: impl Fn(AccountId) -> bool,
        room: &mut Room,
        (tree, state): (&Tree, &State),
        now: Now,
    ) -> Vec<(Ticket, Seating)> {
        self.note_time(now);
        let (mut chosen, mut stale, mut last) = (Vec::new(), Vec::new(), None);
        let most = offer.map_or(TURN_SEATINGS, Selection::batch);
        let most = if self.handed && task != Task::Add { 0 } else { most };
        // A person's devices go together, since seating one spends the lower serials.
        let people = offer.map(|offer| {
            let awaited = self.due.iter().filter(|(_, (at, it))| offer.awaits(*at, it.ground));
            BTreeSet::from_iter(awaited.map(|((account, ..), _)| *account))
        });
        for (&key @ (account, serial, _), entry @ (ticket, seating)) in &self.due {
            if chosen.len() == most {
                break;
            } else if people.as_ref().is_some_and(|it| !it.contains(&account))
                || offer.is_some_and(|it| it.has_given_up(*ticket))
            {
                continue;
            } else if !is_still_due(seating, (tree, state), now) {
                stale.push(key);
            } else if !fits(seating, tree) {
                self.unfit.insert(key, entry.clone());
                stale.push(key);
            } else if (may_add || seating.ground == Ground::Due)
                && !self.yields(key, seating)
                && last.replace((account, serial)) != Some((account, serial))
                && !is_striking(account)
                && room.reserve(std::slice::from_ref(&seating.add))
            {
                chosen.push(entry.clone());
            }
        }
        stale.iter().for_each(|key| _ = self.due.remove(key));
        self.handed |= !chosen.is_empty();
        chosen
    }

    /// A group seats one device for each serial. A linked device must not shut out its sponsor, which is due.
    fn yields(&self, (account, serial, _): (AccountId, u64, DeviceId), seating: &Seating) -> bool {
        let onward = self.due.range((account, serial, DeviceId::default())..);
        let mut same = onward.take_while(|(key, _)| (key.0, key.1) == (account, serial));
        let is_first = |it: &Seating| matches!(it.ground, Ground::Due | Ground::Overdue);
        !is_first(seating) && same.any(|(_, (_, it))| is_first(it))
    }

    /// Drops these devices, which are in order, as a commit has added them.
    pub(super) fn forget_seated(&mut self, added: &[DeviceId]) {
        self.due.retain(|(.., device), _| added.binary_search(device).is_err());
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
            Ground::Overdue => roll.is_unspent(grant),
            Ground::Reserved => roll.is_reserved_for(&add.certificate, now.wall_ms),
            Ground::PassedOver => roll.may_pass_over(&add.certificate, until_ms),
            Ground::Orphaned => roll.is_vacant_for(grant),
        }
}

/// Whether a member may add anybody.
pub(super) fn may_add(member: DeviceId, group: &Group, state: &State) -> bool {
    state.person(member).is_some_and(|person| group.policy.may_add_others(person))
}
