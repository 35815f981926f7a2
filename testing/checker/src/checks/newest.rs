//! The wait of a returning device for the newest message.

use hawser_workload::{Arrival, Time};

use super::messages::{Message, Messages};
use super::offline;
use super::rosters::Rosters;
use super::scope::Scope;
use super::seat::Seat;
use crate::event::Event;
use crate::histogram::Wait;

pub(super) fn check(
    scope: &mut Scope<'_>,
    seat: &Seat<'_>,
    rosters: Option<&Rosters>,
    messages: &Messages,
) {
    let device = seat.device;
    // Only a device that is kept back opens a group, and only the one that it was picked from.
    if scope.plan.devices()[device.index()].kept_back.is_none_or(|it| it.group != scope.id) {
        return;
    }
    let spans = rosters.map(|rosters| rosters.spans(device));
    let may_read = |message: &&Message| {
        let is_member = |epoch| spans.is_none_or(|all| all.iter().any(|it| it.contains(&epoch)));
        message.epoch.is_some_and(is_member)
    };
    // When each message was shown, and by when the relay had accepted it.
    let mut shown = Vec::new();
    for seen in seat.events {
        let Event::Decrypted { sender, stamp, content, .. } = seen.event else {
            continue;
        };
        let message = messages.find(sender, stamp.n).map(|index| &messages.all[index]);
        let is_right = message.filter(may_read).is_some_and(|it| it.content == content);
        if is_right {
            shown.extend(message.filter(|_| sender != device).map(|it| (seen.t, it.first_seen)));
        }
    }

    let returned = scope.plan.sessions(device).iter().find(|it| it.arrival == Arrival::Return);
    let Some(from) =
        returned.map(|it| it.from).filter(|it| scope.measured(*it) && scope.has_good_link(device))
    else {
        return;
    };
    let owed = messages.all.iter().filter(may_read).filter(|it| it.sender != device);
    let accepted = owed.map(|it| it.first_seen);
    let Some(newest) = accepted.filter(|it| *it <= from).max() else { return };
    let current = shown.into_iter().filter(|(_, accepted)| *accepted >= newest).map(|(t, _)| t);
    let until = current.min().unwrap_or(Time::NEVER).max(from);
    let offline = offline::of_device(scope.plan, device, from..until);
    scope.findings.measures.newest.record(Wait::between(from + offline, until));
}
