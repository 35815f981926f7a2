//! The part of a wait in which nobody could have acted, because the plan had them offline.
//!
//! It is left out of the wait, and reported apart. Where the record leaves doubt, the time counts.

use std::ops::Range;
use std::time::Duration;

use hawser_workload::{Change, DeviceId, Plan, Request, Time};

use crate::event::Event;
use crate::record::Seen;

/// What a device reads this soon after it asks for something may have been on its way already.
const IN_FLIGHT: Duration = Duration::from_secs(1);

/// How much of `span` the device was offline for.
pub(super) fn of_device(plan: &Plan, device: DeviceId, span: Range<Time>) -> Duration {
    if plan.online(device, span.start, span.end) {
        return Duration::ZERO;
    }
    uncovered(span.clone(), online(plan, device, span).collect())
}

/// How much of `span` a device was offline for with something that no relay had yet, where that was
/// due at the start of `span`, and somebody first saw it in the log at the end.
///
/// A relay had it by the device's last visit before then, or by the first in which the device read
/// anything of the group.
pub(super) fn before_heard(
    plan: &Plan,
    device: DeviceId,
    events: &[Seen],
    span: Range<Time>,
) -> Duration {
    of_device(plan, device, span.start..heard_from(plan, device, events, span))
}

/// How much of `span` a recipient was offline for, besides what is left out for its sender until `heard`.
pub(super) fn of_recipient(
    plan: &Plan,
    [sender, recipient]: [DeviceId; 2],
    heard: Time,
    span: Range<Time>,
) -> Duration {
    if span.end == Time::NEVER {
        return Duration::ZERO;
    }
    let heard = heard.max(span.start).min(span.end);
    let periods = online(plan, sender, span.start..heard).chain(std::iter::once(heard..span.end));
    periods.map(|period| of_device(plan, recipient, period)).sum()
}

/// When a relay had what [`before_heard`] is asked about.
pub(super) fn heard_from(
    plan: &Plan,
    device: DeviceId,
    events: &[Seen],
    span: Range<Time>,
) -> Time {
    if span.end == Time::NEVER || plan.online(device, span.start, span.end) {
        return span.start;
    }
    let read = events.iter().filter(|seen| {
        seen.t > span.start + IN_FLIGHT
            && matches!(
                seen.event,
                Event::Decrypted { .. } | Event::Acked { .. } | Event::Entered(_)
            )
    });
    let end = read.map(|seen| seen.t).fold(span.end, Time::min);
    online(plan, device, span.start..end).last().map_or(span.start, |visit| visit.start)
}

/// How much of a request's `span` passed with nobody online who could take it further.
///
/// Other members can do so from when a relay has it until it is `committed`. The asker can at any
/// time, but a member cannot commit its own leave, and so has nothing to hear of until another has
/// been online.
pub(super) fn in_change(
    plan: &Plan,
    request: &Request,
    askers_events: &[Seen],
    span: Range<Time>,
    committed: Time,
) -> Duration {
    let is_leave = request.change == Change::Leave;
    if !is_leave && plan.online(request.asker, span.start, span.end) {
        return Duration::ZERO;
    }
    let others = plan.seats(request.group).iter().filter(|seat| seat.device != request.asker);
    let mut periods = Vec::from_iter(others.flat_map(|seat| {
        let end = seat.until.min(committed).min(span.end);
        online(plan, seat.device, seat.from.max(span.start)..end)
    }));
    let asker_from = match periods.iter().map(|period| period.start).min() {
        _ if !is_leave => span.start,
        Some(first) => first,
        // Somebody committed it, so the group had members that the plan does not.
        None => return Duration::ZERO,
    };
    let heard = heard_from(plan, request.asker, askers_events, span.start..committed.min(span.end));
    periods.retain_mut(|period| {
        period.start = period.start.max(heard);
        !period.is_empty()
    });
    periods.extend(online(plan, request.asker, asker_from..span.end));
    uncovered(span, periods)
}

fn online(plan: &Plan, device: DeviceId, span: Range<Time>) -> impl Iterator<Item = Range<Time>> {
    let sessions = plan.sessions(device).iter();
    sessions
        .map(move |it| it.from.max(span.start)..it.until.min(span.end))
        .filter(|it| !it.is_empty())
}

/// `periods` lie within `span`. Nothing is left out of a wait that never ended.
fn uncovered(span: Range<Time>, mut periods: Vec<Range<Time>>) -> Duration {
    if span.end == Time::NEVER {
        return Duration::ZERO;
    }
    periods.sort_unstable_by_key(|period| period.start);
    let (mut gaps, mut covered_to) = (Duration::ZERO, span.start);
    for period in periods {
        gaps += period.start.since(covered_to);
        covered_to = covered_to.max(period.end);
    }
    gaps + span.end.since(covered_to)
}
