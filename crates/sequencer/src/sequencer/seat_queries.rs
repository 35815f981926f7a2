//! Telling a member that is behind which seats and places its removals have yet to end.

use std::collections::BTreeSet;

use hawser_protocol::wire::{HeldSeat, Message, SeatList, SeatQuery, VacantPlace, Warrants};
use hawser_protocol::{AccountId, DeviceId, GroupId};

use crate::state::State;

/// The most certificates and grants in one answer. The asker gets the rest once those members are going.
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
    // The owner of a device that has only been revoked keeps her place, unless a Removal names both.
    let Warrants { removals, revocations } = &group.departure.warrants;
    let is_asked = |partition: u16| partitions.contains(&partition);
    let revoked = revocations.iter().filter(|it| it.closed_account().is_none()).map(|it| it.device);
    let mut revoked = BTreeSet::from_iter(revoked.filter(|it| is_asked(it.partition())));
    if !revoked.is_empty() {
        removals.iter().flat_map(|it| group.targets(it)).for_each(|it| _ = revoked.remove(&it));
    }
    let is_wanted = |it: &DeviceId| {
        is_asked(it.partition()) && (!group.is_departing(*it) || revoked.contains(it))
    };
    let mut devices = Vec::from_iter(group.members().filter(is_wanted));
    devices.sort_unstable();
    let mut room = CERTIFICATES;
    for device in devices {
        let seat = group.find_seat(device)?;
        let newcomer = state.device(device).filter(|_| seat.epoch > query.epoch && room > 0);
        room -= usize::from(newcomer.is_some());
        let certificate = newcomer.map(|it| state.directory(it.account).certificate(it));
        let certificate = certificate.unwrap_or_default();
        list.seats.push(HeldSeat { device, record: seat.record, certificate });
    }
    let is_wanted = |it: &AccountId| is_asked(it.partition()) && !group.is_striking(*it);
    for account in group.places.vacancies().filter(is_wanted) {
        let since = group.places.get(account)?.since;
        let is_new = since > query.epoch && room > 0;
        room -= usize::from(is_new);
        let grant = is_new.then(|| state.directory(account).first_grant(account)).flatten();
        let grant = grant.map(|it| it.encode_to_vec().into()).unwrap_or_default();
        list.vacancies.push(VacantPlace { account, since, grant });
    }
    list.has_vacancy = !list.vacancies.is_empty();
    Some(list)
}
