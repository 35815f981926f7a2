//! What the dispatcher has yet to look at, and when.

use std::collections::BTreeSet;
use std::time::Instant;

use foldhash::HashMap;
use hawser_protocol::{DeviceId, GroupId};

/// Something to check. Each is harmless if it is done early, or without need.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Task {
    /// Whether a device that was awake has missed a report.
    Presence(DeviceId),
    /// Whether a push is due in each of a device's groups.
    Device(DeviceId),
    /// The same in the next of the groups that it does not list.
    Unlisted(DeviceId),
    /// The same in one group.
    Group(DeviceId, GroupId),
}

/// A timer queue that holds each task once, at the earliest time that was asked for.
#[derive(Default)]
pub(super) struct Agenda {
    by_time: BTreeSet<(Instant, Task)>,
    times: HashMap<Task, Instant>,
}

impl Agenda {
    pub(super) fn add(&mut self, at: Instant, task: Task) {
        let time = self.times.entry(task).or_insert(at);
        if at < *time {
            self.by_time.remove(&(std::mem::replace(time, at), task));
        }
        self.by_time.insert((*time, task));
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        self.by_time.first().map(|(at, _)| *at)
    }

    pub(super) fn pop_due(&mut self, now: Instant) -> Option<Task> {
        self.deadline().filter(|at| *at <= now)?;
        let (_, task) = self.by_time.pop_first()?;
        self.times.remove(&task);
        Some(task)
    }
}
