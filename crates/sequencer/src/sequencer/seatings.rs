//! Holding groups' rolls against the directory: which devices are due a seat, and which places
//! belong to people who have been off-boarded.
//!
//! An account and a group are in different shards, so either may change first. A leader visits the
//! place after each change, and a new leader's review visits all that may be unsettled. Visits are
//! made a slice at a time, and people take turns. A group's are finished before it takes a message.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use hawser_mls::KeyPackage;
use hawser_protocol::roll::LEAST_ABSENCE_MS;
use hawser_protocol::wire::Warrants;
use hawser_protocol::{Account, AccountId, DeviceId, GroupId, ListedDevice};

use super::Sequencer;
use crate::layout::ShardId;
use crate::places::Place;
use crate::scheduler::{Ground, Seating};
use crate::state::{Group, Span, State};
use crate::turn_terms::ForeignAdd;

/// A slice ends once it has visited this many places and entries of device lists.
const SLICE: usize = 256;
/// How many of one person's groups are visited before the next person's.
const GROUPS: usize = 64;

/// The places that one shard's leader has yet to visit.
#[derive(Default)]
pub(super) struct PlaceVisits {
    /// Single places.
    places: BTreeSet<(GroupId, AccountId)>,
    /// The groups whose places were looked over before the leader's review came to them.
    pub(super) reviewed_early: BTreeSet<GroupId>,
    /// Walks through people's groups.
    queue: VecDeque<(AccountId, Groups)>,
    /// The walks in the queue that have not begun, by account and device. Asking again adds nothing.
    unbegun: BTreeSet<(AccountId, Option<DeviceId>)>,
}

/// Some of an account's groups.
enum Groups {
    /// Those in which its place is vacant, from this one on.
    Vacant(Option<GroupId>),
    /// Those of one of its devices, from this membership on.
    Of(DeviceId, Option<Span>),
}

impl PlaceVisits {
    pub(super) fn add(&mut self, group: GroupId, accounts: BTreeSet<AccountId>) {
        self.places.extend(accounts.into_iter().map(|account| (group, account)));
    }

    fn is_empty(&self) -> bool {
        self.places.is_empty() && self.queue.is_empty()
    }

    /// Takes a group's single places, and adds those that a walk may have yet to reach.
    fn take_for(&mut self, id: GroupId, group: &Group) -> BTreeSet<AccountId> {
        let all = (id, AccountId::default())..=(id, AccountId::from_bytes([u8::MAX; 16]));
        let single = self.places.extract_if(all, |_| true).map(|(_, account)| account);
        let walking = self.queue.iter().filter(|(account, groups)| match groups {
            Groups::Vacant(_) => group.places.is_vacant(*account),
            Groups::Of(device, _) => group.find_seat(*device).is_some(),
        });
        single.chain(walking.map(|(account, _)| *account)).collect()
    }

    fn add_walk(&mut self, account: AccountId, device: Option<DeviceId>) {
        if self.unbegun.insert((account, device)) {
            let groups = device.map_or(Groups::Vacant(None), |it| Groups::Of(it, None));
            self.queue.push_back((account, groups));
        }
    }

    fn pop(&mut self) -> Option<(AccountId, Groups)> {
        let (account, groups) = self.queue.pop_front()?;
        let (device, has_begun) = match groups {
            Groups::Vacant(next) => (None, next.is_some()),
            Groups::Of(device, next) => (Some(device), next.is_some()),
        };
        if !has_begun {
            self.unbegun.remove(&(account, device));
        }
        // A walk that will start over covers the rest of this one.
        (!self.unbegun.contains(&(account, device))).then_some((account, groups))
    }
}

impl Sequencer {
    /// An account has been closed, or a device of it has ended or has stocked a last-resort key package.
    pub(super) fn visit_places_of(&mut self, account: AccountId) {
        let own = &self.state.shard(self.state.layout.account_shard(account)).roll_index;
        self.visit_groups_of(account, &Vec::from_iter(own.superseded_devices(account)));
    }

    /// A device has stocked a last-resort key package. If it was passed over, or its earlier ones had
    /// expired, it may be owed the groups of devices that it does not supersede. A new one may be owed
    /// those that have yet to remove a device that has ended.
    pub(super) fn visit_for_latecomer(&mut self, account: AccountId, id: DeviceId, is_first: bool) {
        let list = self.state.account(account);
        let is_late = |it| (is_first && self.is_passed_over(&list, it)) || self.may_have_lapsed(it);
        if list.device(id).is_some_and(is_late) {
            let others = list.valid_devices().map(|it| it.id).filter(|it| *it != id);
            self.visit_groups_of(account, &Vec::from_iter(others));
        }
        let ended = list.devices().iter().filter(|it| is_first && it.ended.is_some());
        let ended = ended.map(|it| it.id).filter(|it| self.state.spans(*it).next().is_some());
        self.visit_groups_of(account, &Vec::from_iter(ended));
    }

    /// Whether a later invitation's device enrolled before this one did, or before it had stocked. No
    /// group can seat a device until then, however early it was listed.
    fn is_passed_over(&self, account: &Account, device: &ListedDevice) -> bool {
        let stocked_ms = self.state.device(device.id).map_or(0, |it| it.last_resort_ms);
        account.is_passed_over(device)
            || account.outranking(device).any(|it| it.enrolled_ms < stocked_ms)
    }

    /// Whether a device can have had only expired key packages before it last stocked.
    fn may_have_lapsed(&self, device: &ListedDevice) -> bool {
        let earliest_ms = device.enrolled_ms.saturating_add(LEAST_ABSENCE_MS);
        self.state.device(device.id).is_some_and(|it| earliest_ms <= it.last_resort_ms)
    }

    /// Walks an account's vacant places, and the groups of these devices of it.
    fn visit_groups_of(&mut self, account: AccountId, devices: &[DeviceId]) {
        for (shard, leadership) in (0..).zip(&mut self.leaderships) {
            let Some(visits) = leadership.as_mut().map(|it| &mut it.visits) else { continue };
            let index = &self.state.shard(shard).roll_index;
            if index.vacancies(account, GroupId::default()).next().is_some() {
                visits.add_walk(account, None);
            }
            devices.iter().for_each(|device| visits.add_walk(account, Some(*device)));
        }
    }

    /// A commit or a creation adds these devices, and changes these accounts' places.
    pub(super) fn visit_changed_places(
        &mut self,
        group: GroupId,
        added: &[DeviceId],
        accounts: Vec<AccountId>,
    ) {
        let shard = self.state.layout.group_shard(group);
        if let Some(leadership) = &mut self.leaderships[usize::from(shard)] {
            let owners = added.iter().filter_map(|device| self.state.superseded_owner(*device));
            leadership.visits.add(group, owners.chain(accounts).collect());
        }
    }

    pub(super) fn shard_with_visits(&self) -> Option<ShardId> {
        let mut leaderships = (0..).zip(&self.leaderships);
        let found = leaderships.find(|(_, it)| it.as_ref().is_some_and(|it| !it.visits.is_empty()));
        found.map(|(shard, _)| shard)
    }

    pub(super) fn visit_slice(&mut self, shard: ShardId) {
        // Single places and walks each get a half, unless the other has no use for it.
        let is_shared = self.leadership(shard).is_ok_and(|it| !it.visits.queue.is_empty());
        let mut work = 0;
        while work < SLICE / (1 + usize::from(is_shared))
            && let Some((group, id)) =
                self.leadership(shard).ok().and_then(|it| it.visits.places.pop_first())
        {
            let account = self.state.account(id);
            work += 2 + account.entries().len();
            self.visit_place(group, &account);
        }
        while work < SLICE
            && let Some((id, groups)) = self.leadership(shard).ok().and_then(|it| it.visits.pop())
        {
            let (groups, rest) = self.next_groups(shard, id, groups);
            let account = self.state.account(id);
            work +=
                1 + account.entries().len() + if rest.is_some() { GROUPS } else { groups.len() };
            groups.into_iter().for_each(|group| self.visit_place(group, &account));
            if let Ok(leadership) = self.leadership(shard) {
                leadership.visits.queue.extend(rest.map(|rest| (id, rest)));
            }
        }
    }

    /// Makes the visits to one group's places that are queued, or that its review would queue.
    pub(super) fn finish_visits(&mut self, shard: ShardId, id: GroupId) {
        let Some(leadership) = &mut self.leaderships[usize::from(shard)] else { return };
        let (visits, unreviewed) = (&mut leadership.visits, leadership.unreviewed);
        let needs_review =
            unreviewed.is_some_and(|it| it <= id) && visits.reviewed_early.insert(id);
        if !needs_review && visits.is_empty() {
            return;
        }
        let Some(group) = self.state.group(id) else { return };
        if needs_review {
            visits.add(id, may_be_owed_seats(group, &self.state));
        }
        for account in visits.take_for(id, group) {
            self.visit_place(id, &self.state.account(account));
        }
    }

    /// The first few of these groups, and the rest if there are any.
    fn next_groups(
        &self,
        shard: ShardId,
        account: AccountId,
        groups: Groups,
    ) -> (Vec<GroupId>, Option<Groups>) {
        match groups {
            Groups::Vacant(first) => {
                let index = &self.state.shard(shard).roll_index;
                let mut groups = index.vacancies(account, first.unwrap_or_default());
                let some = groups.by_ref().take(GROUPS).collect();
                (some, groups.next().map(|next| Groups::Vacant(Some(next))))
            }
            Groups::Of(device, first) => {
                let mut spans = self.state.spans_in_shard(shard, device, first);
                let current = spans.by_ref().take(GROUPS).filter(|it| it.last_record.is_none());
                let some = current.map(|span| span.group).collect();
                (some, spans.next().map(|next| Groups::Of(device, Some(next))))
            }
        }
    }

    /// A settled group needs no scheduler. If there is one, its tip counts, as a member may read a
    /// commit and write in its epoch before this node has applied it.
    fn visit_place(&mut self, id: GroupId, account: &Account) {
        let leadership = &self.leaderships[usize::from(self.state.layout.group_shard(id))];
        let tip = leadership.as_ref().and_then(|it| it.schedulers.get(&id)).map(|it| &it.tip);
        let Some(group) = tip.or(self.state.group(id).map(Arc::as_ref)) else { return };
        if account.is_closed() && !group.is_over() {
            return self.strike_closed(id, account);
        }
        let due = Vec::from_iter(account.valid_devices().filter_map(|device| {
            let ground = self.ground_for_seat((id, group), account, device, self.now.wall_ms)?;
            let package = self.state.device(device.id)?.last_resort.clone();
            // It is its own author, as no member is to blame if it cannot be added after all.
            let add =
                ForeignAdd::new(device.id, device.id, &KeyPackage::from_bytes(&package).ok()?);
            Some(Seating { package, add, ground })
        }));
        if !due.is_empty()
            && let Ok(scheduler) = self.scheduler(id)
        {
            due.into_iter().for_each(|seating| scheduler.seatings.add(seating));
            self.schedule(id);
        }
    }

    /// Why a group owes one of an account's valid devices a seat, if it does.
    pub(super) fn ground_for_seat(
        &self,
        (id, group): (GroupId, &Group),
        account: &Account,
        device: &ListedDevice,
        time_ms: u64,
    ) -> Option<Ground> {
        if group.is_over() || group.find_seat(device.id).is_some() {
            return None;
        }
        let seated = account.devices().iter().filter(|it| group.find_seat(it.id).is_some());
        let serials = seated.clone().map(|it| it.certificate.grant.serial.saturating_add(1));
        let place = group.places.get(account.id());
        // A restart may have left it out for a reason that the directory has lost, and the new roll lacks.
        if self.state.predates_restore(account.id(), device)
            && !hawser_protocol::planted("seats_after_restart")
            && place.is_none_or(|it| !it.adder.is_reserver())
        {
            return None;
        }
        let next_serial = place.map(|place| place.next_serial).or_else(|| serials.max())?;
        let grant = &device.certificate.grant;
        let is_fresh = time_ms <= grant.seat_by_ms() && account.has_first_claim(device);
        let has_sat = || self.state.last_span_in(device.id, id, |_| true).is_some();
        if next_serial <= grant.serial && is_fresh {
            Some(Ground::Due)
        } else if place.is_some_and(Place::is_barred) {
            None
        } else if device.sponsor.is_some()
            && place.is_none_or(|it| !it.adder.is_reserver() || !it.devices.is_empty())
            && seated.clone().all(|it| it.ended.is_some())
        {
            (!has_sat()).then_some(Ground::Orphaned)
        } else if next_serial <= grant.serial {
            (account.has_first_claim(device) && !has_sat()).then_some(Ground::Overdue)
        } else if place.is_some_and(|it| it.devices.is_empty() && it.adder.is_reserver()) {
            Some(Ground::Reserved)
        } else if is_fresh && self.is_passed_over(account, device) {
            (!has_sat()).then_some(Ground::PassedOver)
        } else {
            // Only the roll itself shows whether a filled place was reserved for it.
            (place.is_some() && self.may_have_lapsed(device) && !has_sat())
                .then_some(Ground::Reserved)
        }
    }

    /// Has the group's next commit end the place of someone who is off-boarded, if it is vacant.
    /// That is logged even if a Removal names her, in case members doubt that warrant.
    fn strike_closed(&mut self, group: GroupId, account: &Account) {
        let Ok(scheduler) = self.scheduler(group) else { return };
        if scheduler.tip.places.is_vacant(account.id()) && !scheduler.tip.has_closure(account.id())
        {
            let revocations = account.closure().into_iter().collect();
            self.depart(group, Warrants { removals: Vec::new(), revocations });
            self.schedule(group);
        }
    }
}

/// The accounts whose places in a group may be unsettled, in O(n).
pub(super) fn may_be_owed_seats(group: &Group, state: &State) -> BTreeSet<AccountId> {
    let ended = |device| state.has_ended(device).then(|| state.person(device)).flatten();
    let replaced =
        group.members().filter_map(|it| state.superseded_owner(it).or_else(|| ended(it)));
    replaced.chain(group.places.may_await_devices()).collect()
}
