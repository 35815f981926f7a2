//! Sends and changes go on while a majority of the nodes is up.

use std::collections::BTreeSet;
use std::ops::Range;

use hawser_workload::{Plan, Time};

use super::scope::Scope;
use super::seat::Seat;
use crate::histogram::Wait;
use crate::observations::Struck;

/// How long the relays kept a member waiting, from the first fault on. Only the time for which it
/// was online and had a seat counts, as without one it was waiting for another member. A poor link,
/// or a visit too brief to find a living relay in, is the device's own trouble.
pub(super) fn stall(scope: &Scope<'_>, seat: &Seat<'_>, wait: Range<Time>) -> Wait {
    let (plan, faults) = (scope.plan, scope.setting.faults);
    let Some(first) = faults.first().filter(|_| scope.has_good_link(seat.device)) else {
        return Wait(0);
    };
    let nodes = plan.workload().cluster.nodes.iter().sum();
    let visits = plan.sessions(seat.device).iter();
    let visits = visits.filter(|it| it.until.since(it.from) >= Plan::STEADY);
    let online = visits.map(|it| it.from.max(wait.start).max(first.at)..it.until.min(wait.end));
    let parts = online.filter(|it| !it.is_empty()).flat_map(|it| seated_parts(seat, it));
    let waits = parts.map(|it| longest_with_majority(it, faults, nodes));
    Wait(waits.fold(0, |sum, it| it.0.saturating_add(sum)))
}

/// The parts of a span in which a device had a seat.
fn seated_parts(seat: &Seat<'_>, span: Range<Time>) -> Vec<Range<Time>> {
    let entries = seat.entries.iter().map(|&(entered, _)| (entered, false));
    let removals = seat.removals.iter().map(|&(removed, _)| (removed, seat.is_out(removed)));
    let changes = BTreeSet::from_iter(entries.chain(removals).filter(|(at, _)| span.contains(at)));
    let (mut parts, mut since) = (Vec::new(), (!seat.is_out(span.start)).then_some(span.start));
    for (at, is_out) in changes {
        match is_out {
            true => parts.extend(since.take().map(|since| since..at)),
            false => _ = since.get_or_insert(at),
        }
    }
    parts.extend(since.map(|since| since..span.end));
    parts
}

/// The longest unbroken part of `wait` in which a majority of `nodes` was up. A node that is only
/// slow is up, and one under any other fault is not.
fn longest_with_majority(wait: Range<Time>, faults: &[Struck], nodes: u32) -> Wait {
    let has_majority = |at: Time| {
        let lasting = faults.iter().filter(|fault| {
            !fault.kind.only_slows() && (fault.at..fault.until.unwrap_or(Time::NEVER)).contains(&at)
        });
        2 * BTreeSet::from_iter(lasting.flat_map(|fault| &fault.nodes)).len() < nodes as usize
    };
    let changes = faults.iter().flat_map(|fault| [Some(fault.at), fault.until]).flatten();
    let changes = BTreeSet::from_iter(changes.filter(|at| wait.contains(at)).chain([wait.end]));
    let (mut longest, mut since, mut from) = (Wait(0), wait.start, wait.start);
    for to in changes {
        if !has_majority(from) {
            since = to;
        }
        (longest, from) = (longest.max(Wait::between(since, to)), to);
    }
    longest
}
