//! Sends go on while a majority of the nodes is up.

use std::collections::BTreeSet;
use std::ops::Range;

use hawser_workload::{FaultKind, Time};

use crate::histogram::Wait;
use crate::observations::Struck;

/// The longest unbroken part of `wait` in which a majority of `nodes` was up. A node with a slow
/// disk is up, and one under any other fault is not.
pub(super) fn longest_with_majority(wait: Range<Time>, faults: &[Struck], nodes: u32) -> Wait {
    let has_majority = |at: Time| {
        let lasting = faults.iter().filter(|fault| {
            fault.kind != FaultKind::SlowDisk
                && (fault.at..fault.until.unwrap_or(Time::NEVER)).contains(&at)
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
