//! Posts one part's events in one group to the [`crate::balance`] and the [`crate::pairs`].

use std::collections::BTreeMap;

use hawser_workload::{DeviceId, Time};

use super::messages::Messages;
use super::scope::Scope;
use super::seat::Seat;
use crate::balance::Party;
use crate::event::{Content, Entry, Event, Roster};

pub(super) fn post(scope: &mut Scope<'_>, seats: &[Seat<'_>], messages: &Messages) {
    let (group, founders) = (scope.id, &scope.group.founders);
    if seats.is_empty() {
        return;
    }
    let (fixtures, setting) = (fixtures(scope), scope.setting);
    let fixed: Vec<_> = seats.iter().map(|seat| is_fixture(scope, seat.device)).collect();
    let (bucket, pairs) = (scope.findings.balance.of(group), &mut scope.findings.pairs);
    let words = |sender: DeviceId, n: u32, epoch, content: Content| {
        [group.0.into(), epoch, sender.0.into(), n.into(), content.0]
    };
    for (seat, fixed) in seats.iter().zip(fixed) {
        let own = setting.part_of(seat.device);
        let (device, paid) = (seat.device, Party::paid(seat.device));
        let entry_of = |epoch| -> Option<&Entry> {
            let index = seat.entries.binary_search_by_key(&epoch, |(_, entry)| entry.epoch);
            Some(seat.entries[index.ok()?].1)
        };
        // Nobody commits the dealt epoch, so one founder vouches for it.
        if let Some((_, dealt)) = seat.entries.first().filter(|_| device == founders[0]) {
            bucket.entry(Party::owed(founders.iter().copied().collect()), group, dealt);
        }
        for seen in seat.events {
            match seen.event {
                Event::Entered(ref entry) => bucket.entry(paid, group, entry),
                Event::Removed { epoch } => bucket.removal(paid, group, epoch),
                Event::Decrypted { sender, stamp, epoch, content } => {
                    let message = words(sender, stamp.n, epoch, content);
                    bucket.message(paid, message);
                    if fixed {
                        pairs.post((setting.part_of(sender), own), paid, message);
                    }
                }
                // A record of its own with no epoch to match is credited to nobody, and so shows.
                Event::Committed(ref commit) => {
                    let departed: Roster = commit.departed().collect();
                    bucket.removal(Party::owed(departed), group, commit.epoch);
                    if let Some(entry) = entry_of(commit.epoch) {
                        bucket.entry(Party::owed(entry.roster), group, entry);
                    }
                }
                Event::Acked { n, epoch } => {
                    if let (Some(entry), Some(index)) = (entry_of(epoch), messages.find(device, n))
                    {
                        let (mut others, content) = (entry.roster, messages.all[index].content);
                        others.remove(device);
                        let message = words(device, n, epoch, content);
                        bucket.message(Party::owed(others), message);
                        for (&part, &theirs) in &fixtures {
                            pairs.post((own, part), Party::owed(theirs), message);
                        }
                        if fixed {
                            pairs.post((own, own), paid, message);
                        }
                    }
                }
                _ => {}
            }
        }
    }
}

/// By part, the members that are seated throughout the run. A past may have changed any seat.
fn fixtures(scope: &Scope<'_>) -> BTreeMap<u32, Roster> {
    let mut fixtures = BTreeMap::<u32, Roster>::new();
    for seat in scope.plan.seats(scope.id).iter().filter(|seat| is_fixture(scope, seat.device)) {
        fixtures.entry(scope.setting.part_of(seat.device)).or_default().add(seat.device);
    }
    fixtures
}

fn is_fixture(scope: &Scope<'_>, device: DeviceId) -> bool {
    let Scope { plan, id, .. } = *scope;
    plan.past(id).is_empty() && plan.seated(device, id, Time::PAST, plan.limit())
}
