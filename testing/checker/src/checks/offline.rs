//! The part of a wait in which nobody could have acted, because the plan had them offline.
//!
//! It is left out of the wait, and reported apart. Where the record leaves doubt, the time counts.

use std::ops::Range;
use std::time::Duration;

use hawser_workload::{Change, DeviceId, Plan, Request, Time};

/// How much of a catch-up's `span` the device was offline for.
pub(super) fn in_catch_up(plan: &Plan, device: DeviceId, span: Range<Time>) -> Duration {
    uncovered(span.clone(), online(plan, device, span).collect())
}

/// How much of a request's `span` passed with nobody online who could take it further.
///
/// Other members can do so until it is `committed`. The asker can at any time, but a member cannot
/// commit its own leave, and so has nothing to hear of until another has been online.
pub(super) fn in_change(
    plan: &Plan,
    request: &Request,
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
