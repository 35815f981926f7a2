//! Telling a member that is behind which seats its removals have yet to end, and one that is about to
//! turn a group away what has become of its owner's places.

use std::collections::BTreeSet;

use hawser_protocol::wire::{Answer, HeldSeat, Seat, SeatList, SeatQuery, Standing, Warrants};
use hawser_protocol::{DeviceId, GroupId};

use super::Sequencer;
use crate::state::State;

/// The most certificates in one answer. The asker gets the rest once those members are going.
const CERTIFICATES: usize = 1024;

/// The answer by what is committed, in O(n). `None` if the asker has had no seat.
pub(super) fn list_seats(
    state: &State,
    id: GroupId,
    asker: DeviceId,
    query: &SeatQuery,
) -> Option<SeatList> {
    let (group, partitions) = (state.group(id)?, query.partitions());
    let mut list = SeatList { group: id, id: query.id, ..SeatList::default() };
    let Some(own) = group.find_seat(asker) else {
        // One that has been removed learns only where its seat ended.
        list.next = state.last_span_in(asker, id, |_| true)?.last_record? + 1;
        return Some(list);
    };
    (list.epoch, list.next, list.asker_record) =
        (group.epoch(), group.next_record, Some(own.record));
    let is_wanted =
        |it: &DeviceId| partitions.contains(&it.partition()) && !group.is_departing(*it);
    let mut devices = Vec::from_iter(group.members().filter(is_wanted));
    devices.sort_unstable();
    // The owner of a device that has only been revoked is about to have a vacant place.
    let Warrants { removals, revocations } = &group.departure.warrants;
    let mut ended = BTreeSet::from_iter(
        revocations.iter().filter(|it| it.closed_account().is_none()).map(|it| it.device),
    );
    ended.retain(|device| partitions.contains(&device.partition()));
    let named = removals.iter().filter(|_| !ended.is_empty()).flat_map(|it| group.targets(it));
    list.has_vacancy = !ended.is_subset(&named.collect())
        || group
            .places
            .vacancies()
            .any(|it| partitions.contains(&it.partition()) && !group.is_striking(it));
    let mut room = CERTIFICATES;
    for device in devices {
        let seat = group.find_seat(device)?;
        let newcomer = state.device(device).filter(|_| seat.epoch > query.epoch && room > 0);
        room -= usize::from(newcomer.is_some());
        let certificate = newcomer.map(|it| state.directory(it.account).certificate(it));
        let certificate = certificate.unwrap_or_default();
        list.seats.push(HeldSeat { device, record: seat.record, certificate });
    }
    Some(list)
}

impl Sequencer {
    /// The answer to a query about the asker's own place, even if its seat has been forgotten.
    pub(super) fn describe_place(
        &self,
        asker: DeviceId,
        group: GroupId,
        query: &SeatQuery,
    ) -> SeatList {
        let readdition = self.readdition(asker, group, query.epoch).map(Box::new);
        let former_groups = self.former_groups(asker).unwrap_or_default();
        SeatList { group, id: query.id, readdition, former_groups, ..SeatList::default() }
    }

    /// See [`SeatList::readdition`].
    fn readdition(&self, asker: DeviceId, id: GroupId, epoch: u64) -> Option<Seat> {
        let (state, group, owner) = (&self.state, self.state.group(id)?, self.state.person(asker)?);
        let own = state.last_span_in(asker, id, |it| it.epoch <= epoch)?;
        let end = |device, last_record: Option<u64>| {
            let departure = group.is_departing(device).then_some(group.next_record);
            last_record.or(departure).unwrap_or(u64::MAX)
        };
        let own_end = end(asker, own.last_record);
        let account = state.account(owner);
        let seat_of = |device| {
            let later = state.last_span_in(device, id, |it| it.record < own_end)?;
            let earlier = state.last_span_in(device, id, |it| it.record < later.record)?;
            let seat = group.find_seat(device).filter(|_| later.last_record.is_none());
            // A revocation ends a seat without her having turned it away.
            let is_revoked = account.valid_devices().all(|it| it.id != device);
            let is_readdition = earlier.last_record > Some(own.record)
                && (end(device, later.last_record) >= own_end || is_revoked)
                && seat.is_none_or(|it| state.person(it.adder) != Some(owner));
            let adder = seat.map(|it| it.adder).unwrap_or_default();
            is_readdition.then(|| self.offer_by(adder, id, later.record, later.epoch))
        };
        let siblings = account.devices().iter().map(|it| it.id).filter(|it| *it != asker);
        siblings.filter_map(seat_of).max_by_key(|it| it.record)
    }

    /// See [`SeatList::former_groups`]. This node may lag behind their shards, and then names too few.
    fn former_groups(&self, asker: DeviceId) -> Option<Vec<GroupId>> {
        let owner = self.state.person(asker)?;
        let account = self.state.account(owner);
        let is_former = |answer: &&Answer| match self.state.group(answer.group) {
            Some(group) => {
                group.epoch() > answer.epoch
                    && group.places.get(owner).is_none()
                    && account.devices().iter().all(|it| group.find_seat(it.id).is_none())
            }
            // It has ended, unless another device of hers has only just been added to it.
            None => account.valid_devices().all(|it| it.id == asker),
        };
        let answers = self.state.block_list(owner)?.answers.iter();
        let accepted = answers.filter(|it| it.standing() == Standing::Accepted);
        Some(accepted.filter(is_former).map(|it| it.group).collect())
    }
}
