//! What every check of a group is given.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use hawser_workload::{DeviceId, Group, GroupId, Part, PastStep, Plan, RequestId, Time};

use super::catch_up::CatchUp;
use crate::measures::LONGEST_STALL_MS;
use crate::observations::Struck;
use crate::summary::Findings;
use crate::violation::Promise;

/// History up to this age, 29.9 days, must arrive. Beyond it the relay may report a gap.
pub(super) const RETENTION: Duration = Duration::from_secs(299 * 8640);

/// What is the same for all groups.
pub(super) struct Setting<'a> {
    pub(super) plan: &'a Plan,
    /// The devices whose events are in the record.
    pub(super) own: Range<u32>,
    /// Whether that is all of them.
    pub(super) whole: bool,
    /// How many parts the run has.
    pub(super) parts: u32,
    /// Whether the run ended while devices knew that they had more to do.
    pub(super) is_behind: bool,
    /// Epochs that nobody had seen by this instant are owed to nobody.
    pub(super) ended: Time,
    pub(super) faults: &'a [Struck],
    /// By group, the requests in the plan.
    pub(super) requests: &'a [Vec<RequestId>],
    pub(super) catch_up: CatchUp<'a>,
}

impl Setting<'_> {
    pub(super) fn part_of(&self, device: DeviceId) -> u32 {
        Part::of(device, self.plan.devices().len() as u32, self.parts).index
    }
}

/// One group under examination.
pub(super) struct Scope<'a> {
    pub(super) setting: &'a Setting<'a>,
    pub(super) plan: &'a Plan,
    pub(super) id: GroupId,
    pub(super) group: &'a Group,
    pub(super) findings: &'a mut Findings,
}

impl Scope<'_> {
    pub(super) fn flag(&mut self, promise: Promise, what: fmt::Arguments<'_>) {
        let place: &dyn fmt::Display = self.group.name.as_ref().map_or(&self.id, |name| name);
        self.findings.violations.flag(promise, format_args!("{place}: {what}"));
    }

    /// Flags something that should have happened by the end of the drain, and counts it as owed.
    /// If devices were still at work then, it is known only to be late.
    pub(super) fn owe(&mut self, promise: Promise, what: fmt::Arguments<'_>) {
        self.findings.measures.counts.owed += 1;
        self.flag(if self.setting.is_behind { Promise::Partitions } else { promise }, what);
    }

    /// Whether some of the group's past is old enough to have expired.
    pub(super) fn may_expire(&self) -> bool {
        self.plan.past(self.id).first().is_some_and(|step| step.age > RETENTION)
    }

    /// Whether a step of the past may have expired by the end of the run.
    pub(super) fn may_have_expired(&self, step: &PastStep) -> bool {
        step.age + Duration::from_secs(86_400) * self.plan.workload().days > RETENTION
    }

    /// Whether a device is on no `[[link]]`.
    pub(super) fn has_good_link(&self, device: DeviceId) -> bool {
        self.plan.workload().link_of(device).is_none()
    }

    /// Whether what was asked at `t` counts among everyone else's waits in a morning, which begins with
    /// the first return. A failover is taken to last from 2 s before a fault until the longest stall that a
    /// run may have.
    pub(super) fn is_calm_morning(&self, t: Time) -> bool {
        let (before, after) =
            (Duration::from_secs(2), Duration::from_millis(LONGEST_STALL_MS as u64));
        self.plan.workload().night.as_ref().is_some_and(|night| night.at_s <= t.as_secs())
            && !self.setting.faults.iter().any(|it| (it.at - before..it.at + after).contains(&t))
    }

    /// Whether `t` is between time 0 and the end of traffic.
    pub(super) fn measured(&self, t: Time) -> bool {
        (Time::ZERO..=self.plan.end()).contains(&t)
    }
}
