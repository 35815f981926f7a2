//! Sends and changes go on while a majority of the nodes is up.

use std::collections::BTreeSet;
use std::ops::Range;

use hawser_workload::Time;

use super::scope::Scope;
use super::seat::Seat;
use crate::histogram::Wait;
use crate::observations::Struck;

/// How long the relays kept a member waiting, from the first fault on, for what it was to do
/// at `at`. That is nothing unless it stayed online, on a good link. A device that had no seat
/// was waiting for another member.
pub(super) fn stall(scope: &Scope<'_>, seat: &Seat<'_>, at: Time, wait: Range<Time>) -> Wait {
    let (plan, faults) = (scope.plan, scope.setting.faults);
    let Some(from) = faults.first().map(|first| first.at.max(wait.start)) else { return Wait(0) };
    let is_judged = from < wait.end
        && !seat.is_out(wait.start)
        && scope.has_good_link(seat.device)
        && plan.online(seat.device, at, wait.end.min(plan.limit()));
    let nodes = plan.workload().cluster.nodes.iter().sum();
    if !is_judged {
        return Wait(0);
    }
    let parts = seated_parts(seat, wait).map(|part| part.start.max(from)..part.end);
    let waits =
        parts.filter(|it| !it.is_empty()).map(|it| longest_with_majority(it, faults, nodes));
    Wait(waits.fold(0, |sum, it| it.0.saturating_add(sum)))
}

/// The parts of a wait in which a device had a seat, given that it began with one.
fn seated_parts(seat: &Seat<'_>, wait: Range<Time>) -> impl Iterator<Item = Range<Time>> {
    let removals = seat.removals.iter().map(|&(removed, _)| removed);
    let removals =
        removals.filter(move |it| (wait.start..wait.end).contains(it) && seat.is_out(*it));
    let returns = removals.clone().filter_map(|removed| {
        seat.entries.iter().map(|&(entered, _)| entered).find(|entered| *entered > removed)
    });
    [wait.start].into_iter().chain(returns).map(move |start| {
        start..removals.clone().find(|removed| *removed >= start).unwrap_or(wait.end)
    })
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
