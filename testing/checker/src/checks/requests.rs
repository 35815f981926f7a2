//! P14: every request took effect, or was given up because someone had lost a seat.

use std::ops::RangeInclusive;

use hawser_workload::{Change, DeviceId, Plan, Request, RequestId, Time};
use rustc_hash::FxHashMap;

use super::availability::stall;
use super::chain::Chain;
use super::offline;
use super::rosters::Rosters;
use super::scope::Scope;
use super::seat::Seat;
use super::unseated::Unseated;
use crate::event::Event;
use crate::histogram::Wait;
use crate::measures::LONGEST_CHANGE_MS;
use crate::violation::Promise;

/// What the asker of one request saw.
#[derive(Clone, Copy)]
struct Story<'a> {
    seat: &'a Seat<'a>,
    asked: Time,
    /// When it ended, and at which epoch if it was carried out.
    ending: Option<(Time, Option<u64>)>,
}

pub(super) fn check(
    scope: &mut Scope<'_>,
    chain: &Chain<'_>,
    seats: &[Seat<'_>],
    rosters: Option<&Rosters>,
    unseated: &Unseated<'_>,
) {
    let stories = read(scope, seats);
    for &id in &scope.setting.requests[scope.id.index()] {
        let request = scope.plan.request(id);
        let Request { at, asker, ref change, .. } = *request;
        if !scope.setting.own.contains(&asker.0) {
            continue;
        }
        let name = format_args!("{id}, a {} by {asker},", change.kind().name());
        let Some(story) = stories.get(&(asker, id)) else {
            scope.owe(Promise::StormsEnd, format_args!("{name} was never made"));
            continue;
        };
        match story.ending {
            None => scope.owe(Promise::StormsEnd, format_args!("{name} had no answer")),
            Some((t, Some(epoch)))
                if !story.took_effect(scope.plan, request, rosters, t, epoch) =>
            {
                scope.flag(
                    Promise::StormsEnd,
                    format_args!("{name} had no effect by epoch {epoch}"),
                );
            }
            Some((t, None)) if !story.was_moot(scope.plan, request, rosters, t) => {
                scope.flag(Promise::StormsEnd, format_args!("{name} was given up for no reason"));
            }
            Some(_) => {}
        }

        let stall_ms = story.stall(scope, request).ms();
        if stall_ms > LONGEST_CHANGE_MS {
            let seconds = stall_ms / 1e3;
            let what = format_args!("{name} waited for {seconds:.1} s with a majority up");
            scope.flag(Promise::StormsEnd, what);
        }
        let done = story.ending.map_or(Some(Time::NEVER), |(t, epoch)| epoch.map(|_| t));
        let (measured, has_good_link) = (scope.measured(at), scope.has_good_link(asker));
        let is_calm_removal = matches!(change, Change::Remove(_)) && scope.is_calm_morning(at);
        let measures = &mut scope.findings.measures;
        measures.counts.requests += 1;
        if measured {
            let rotated = *change == Change::Rotate && matches!(story.ending, Some((_, Some(_))));
            measures.counts.rotations += u64::from(rotated);
            measures.lateness.record(Wait::between(at, story.asked));
        }
        if measured && has_good_link {
            let due = unseated.due(asker, at);
            measures.hold(at, due);
            if let Some(done) = done.filter(|_| scope.plan.online(asker, at, at + Plan::STEADY)) {
                let link = story.ending.and_then(|(_, epoch)| chain.links.get(&epoch?));
                let committed = link.map_or(done, |link| link.first_seen);
                let offline = offline::in_change(
                    scope.plan,
                    request,
                    story.seat.events,
                    due..done,
                    committed,
                );
                measures.changes[change.kind() as usize].record(Wait::between(due + offline, done));
                if is_calm_removal {
                    measures.morning.removal.record(Wait::between(due + offline, done));
                }
                if !offline.is_zero() {
                    measures.offline_in_change.record(offline.into());
                }
            }
        }
    }
}

fn read<'a>(
    scope: &mut Scope<'_>,
    seats: &'a [Seat<'a>],
) -> FxHashMap<(DeviceId, RequestId), Story<'a>> {
    let mut stories = FxHashMap::default();
    // An upload goes with the last rotation that its device asked for.
    let mut rotation_measured = false;
    for (seat, seen) in
        seats.iter().flat_map(|seat| seat.events.iter().map(move |seen| (seat, seen)))
    {
        let (request, epoch) = match seen.event {
            Event::Asked { request } => {
                let planned = scope.plan.requests().get(request.index());
                if let Some(rotation) = planned.filter(|planned| planned.change == Change::Rotate) {
                    rotation_measured = scope.measured(rotation.at);
                }
                stories.insert((seat.device, request), Story { seat, asked: seen.t, ending: None });
                continue;
            }
            Event::RotationUpload => {
                scope.findings.measures.counts.rotation_uploads += u64::from(rotation_measured);
                continue;
            }
            Event::Done { request, epoch } => (request, Some(epoch)),
            Event::RequestMoot { request } => (request, None),
            _ => continue,
        };
        let story = stories.get_mut(&(seat.device, request));
        if story.is_none_or(|story| story.ending.replace((seen.t, epoch)).is_some()) {
            let what = format_args!("{} had an answer to {request}, and none was due", seat.device);
            scope.flag(Promise::StormsEnd, what);
        }
    }
    stories
}

impl Story<'_> {
    /// The epochs from the asker's, when it asked, to `last`.
    fn epochs_to(&self, last: u64) -> RangeInclusive<u64> {
        self.seat.entry_at(self.asked).map_or(0, |(_, entry)| entry.epoch).min(last)..=last
    }

    /// A leave waits for another member, and so is not judged.
    fn stall(&self, scope: &Scope<'_>, request: &Request) -> Wait {
        let ending = self.ending.filter(|_| request.change != Change::Leave);
        ending.map_or(Wait(0), |(t, _)| stall(scope, self.seat, self.asked..t))
    }

    fn took_effect(
        &self,
        plan: &Plan,
        request: &Request,
        rosters: Option<&Rosters>,
        t: Time,
        epoch: u64,
    ) -> bool {
        let Seat { entries, removals, .. } = self.seat;
        match request.change {
            Change::Rotate => {
                let before = self.seat.entry_at(self.asked).or(entries.first().copied());
                // A device that was kept out of that epoch shows its key when it is back.
                let kept_out = Some(&self.seat.kept_out).filter(|it| it.contains(&epoch));
                let epoch = kept_out.map_or(epoch, |excuse| excuse.end);
                let mut since = entries.iter().filter(|(t, e)| *t > self.asked && e.epoch <= epoch);
                before.is_some_and(|(_, before)| since.any(|(_, entry)| entry.leaf != before.leaf))
            }
            Change::Leave => removals.iter().any(|(_, at)| self.epochs_to(epoch).contains(at)),
            _ => targets_settled(plan, request, rosters, t, self.epochs_to(epoch)),
        }
    }

    fn was_moot(&self, plan: &Plan, request: &Request, rosters: Option<&Rosters>, t: Time) -> bool {
        let Request { at, asker, group, .. } = *request;
        let lost_seat = !self.seat.stayed_from(self.asked);
        match request.change {
            Change::Leave => lost_seat || reseated(plan, request, asker, t),
            _ if lost_seat || !plan.seated(asker, group, at, t) => true,
            // A phone that spoils its own commit gets no new key by it.
            Change::Rotate => {
                self.seat.events.iter().any(|it| matches!(it.event, Event::Poisoned { .. }))
            }
            _ => targets_settled(plan, request, rosters, t, self.epochs_to(u64::MAX - 1)),
        }
    }
}

/// Whether each target of a join or removal was, in one of `epochs`, where the request wants it,
/// or else a later request had overtaken this one by `t`. A part cannot tell, and allows it.
fn targets_settled(
    plan: &Plan,
    request: &Request,
    rosters: Option<&Rosters>,
    t: Time,
    epochs: RangeInclusive<u64>,
) -> bool {
    let (first, last) = epochs.into_inner();
    match (&request.change, rosters) {
        (Change::Join(targets), Some(rosters)) => targets.iter().all(|&target| {
            rosters.spans(target).iter().any(|span| span.start <= last && first < span.end)
                || !plan.seated(target, request.group, request.at, t)
        }),
        (Change::Remove(targets), Some(rosters)) => targets.iter().all(|&target| {
            !rosters.spans(target).iter().any(|span| span.start <= first && last < span.end)
                || reseated(plan, request, target, t)
        }),
        _ => true,
    }
}

/// Whether the plan gave `device` a new seat between the request and `t`.
fn reseated(plan: &Plan, request: &Request, device: DeviceId, t: Time) -> bool {
    let seats = plan.seats(request.group);
    let own = seats[seats.partition_point(|seat| seat.device < device)..].iter();
    own.take_while(|seat| seat.device == device)
        .any(|seat| request.at < seat.from && seat.from <= t)
}
