//! Posts one part's events in one group to the [`crate::balance`].

use super::messages::Messages;
use super::scope::Scope;
use super::seat::Seat;
use crate::balance::Party;
use crate::event::{Entry, Event, Roster};

pub(super) fn post(scope: &mut Scope<'_>, seats: &[Seat<'_>], messages: &Messages) {
    let (group, founders) = (scope.id, &scope.group.founders);
    let bucket = scope.findings.balance.of(group);
    for seat in seats {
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
                    bucket.message(paid, group, (sender, stamp.n), epoch, content);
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
                        bucket.message(Party::owed(others), group, (device, n), epoch, content);
                    }
                }
                _ => {}
            }
        }
    }
}
