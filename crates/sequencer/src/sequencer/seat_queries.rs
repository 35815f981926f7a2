//! Telling a member that is behind which seats its removals have yet to end.

use std::collections::BTreeSet;

use hawser_protocol::wire::{HeldSeat, SeatList, SeatQuery, Warrants};
use hawser_protocol::{DeviceId, GroupId};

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
