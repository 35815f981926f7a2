//! From when the wait for a send or a request is the system's.
//!
//! The plan gives and takes seats whatever the system answers, so it may have a device act that has
//! no seat and that nobody is adding: its adder had lost a seat too, say. The load generator holds
//! such an operation until the plan happens to add the device again. That time is reported apart.
//! The time from any request that could still have given it the seat is the system's, however long,
//! and so is the time for which an earlier request went unanswered.

use std::time::Duration;

use hawser_workload::{Change, DeviceId, Plan, Request, Time};
use rustc_hash::FxHashMap;

use super::chain::Chain;
use super::offline;
use super::scope::Scope;
use super::seat::Seat;
use crate::event::Event;

/// An adder may be waiting for a seat itself. Beyond this many in a row, all counts as a wait.
const ADDERS_MAX: u32 = 4;

/// A request to add a device, and if it has ended, when and at which epoch it was carried out.
type Addition<'a> = (&'a Request, Option<(Time, Option<u64>)>);

pub(super) struct Unseated<'a> {
    plan: &'a Plan,
    chain: &'a Chain<'a>,
    seats: &'a [Seat<'a>],
    additions: FxHashMap<DeviceId, Vec<Addition<'a>>>,
}

impl<'a> Unseated<'a> {
    pub(super) fn read<'s: 'a>(
        scope: &Scope<'s>,
        chain: &'a Chain<'a>,
        seats: &'a [Seat<'a>],
    ) -> Self {
        let events = seats.iter().flat_map(|seat| seat.events);
        let endings = FxHashMap::from_iter(events.filter_map(|seen| match seen.event {
            Event::Done { request, epoch } => Some((request, (seen.t, Some(epoch)))),
            Event::RequestMoot { request } => Some((request, (seen.t, None))),
            _ => None,
        }));
        let mut additions = FxHashMap::<_, Vec<_>>::default();
        for id in &scope.setting.requests[scope.id.index()] {
            let request = scope.plan.request(*id);
            let Change::Join(joiners) = &request.change else { continue };
            for &joiner in joiners {
                additions.entry(joiner).or_default().push((request, endings.get(id).copied()));
            }
        }
        Self { plan: scope.plan, chain, seats, additions }
    }

    /// When the wait began for what `device` was to do at `at`.
    pub(super) fn due(&self, device: DeviceId, at: Time) -> Time {
        self.due_behind(device, at, ADDERS_MAX).unwrap_or(at)
    }

    fn due_behind(&self, device: DeviceId, at: Time, adders: u32) -> Option<Time> {
        let (additions, seat) = (self.additions.get(&device)?, Seat::of(self.seats, device)?);
        let epoch = seat.next_seat(at)?;
        let added = self.chain.links.get(&epoch)?.first_seen;
        let may_have_added = |(_, ending): &&Addition<'_>| {
            ending.is_none_or(|(t, done)| done.map_or(t >= added, |done| done >= epoch))
        };
        let asked = |(it, _): &Addition<'_>| {
            let due = adders.checked_sub(1).and_then(|left| self.due_behind(it.asker, it.at, left));
            due.unwrap_or(it.at)
        };
        // Nobody is adding it while the adder is offline with its request unheard.
        let heard = |it: &Addition<'_>| {
            let (adder, due) = (it.0.asker, asked(it));
            let events = Seat::of(self.seats, adder).map_or(&[][..], |seat| seat.events);
            due + offline::before_heard(self.plan, adder, events, due..added)
        };
        let first = additions.iter().filter(may_have_added).map(heard).min()?;
        // One that came to nothing was still the system's to answer, for as long as it took.
        let answering = |it: &Addition<'_>| {
            it.1.map_or(Duration::ZERO, |(ended, _)| ended.min(first).since(asked(it).max(at)))
        };
        let in_vain: Duration =
            additions.iter().filter(|it| !may_have_added(it)).map(answering).sum();
        Some((first - in_vain).max(at)).filter(|_| first <= added)
    }
}
