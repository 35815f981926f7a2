//! Catch-up waits, which span all of a device's groups and so all the threads that check them.

use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};

use hawser_workload::{Arrival, DeviceId, Plan, Time};

use super::offline;
use crate::histogram::Wait;
use crate::measures::Measures;

pub(super) struct CatchUp<'a> {
    plan: &'a Plan,
    own: Range<u32>,
    /// For each session of each device in `own`, when it had had all that it was owed at its start.
    finished: Vec<Box<[AtomicI64]>>,
}

impl<'a> CatchUp<'a> {
    pub(super) fn new(plan: &'a Plan, own: Range<u32>) -> Self {
        let sessions = own.clone().map(|device| plan.sessions(DeviceId(device)).iter());
        let finished =
            sessions.map(|all| all.map(|s| AtomicI64::new(s.from.0)).collect()).collect();
        Self { plan, own, finished }
    }

    /// A part does not see other parts' acknowledgements. It takes a message to be owed from when
    /// it was due, unless its sender soon went offline and may have held it back.
    pub(super) fn owed_since_in_part(plan: &Plan, sender: DeviceId, at: Time, seen: Time) -> Time {
        if at == Time::PAST || plan.online(sender, at, at + Plan::STEADY) { at } else { seen }
    }

    /// Notes that `device` was owed something from `since` until it had it at `until`.
    pub(super) fn owed(&self, device: DeviceId, since: Time, until: Time) {
        let finished = &self.finished[(device.0 - self.own.start) as usize];
        for (session, finished) in self.plan.sessions(device).iter().zip(finished) {
            if (since..until).contains(&session.from) {
                finished.fetch_max(until.0, Ordering::Relaxed);
            }
        }
    }

    /// Takes one sample for each connection made between time 0 and the end of traffic.
    pub(super) fn measure(&self, measures: &mut Measures) {
        for (device, finished) in self.own.clone().zip(&self.finished) {
            for (session, finished) in self.plan.sessions(DeviceId(device)).iter().zip(finished) {
                let measured = (Time::ZERO..=self.plan.end()).contains(&session.from);
                let has_poor_link = self.plan.workload().link_of(DeviceId(device)).is_some();
                let waking = self.plan.workload().waking(DeviceId(device));
                let is_waking = waking.is_some_and(|it| it.at == session.from);
                if !measured || (has_poor_link && !is_waking) || session.arrival == Arrival::Resume
                {
                    continue;
                }
                let finished = Time(finished.load(Ordering::Relaxed));
                let offline =
                    offline::of_device(self.plan, DeviceId(device), session.from..finished);
                let wait = Wait::between(session.from + offline, finished);
                if is_waking {
                    measures.morning.backlog.record(wait);
                    continue;
                }
                measures.catch_up.record(wait);
                if session.arrival == Arrival::Return {
                    measures.returning.record(wait);
                }
                if !offline.is_zero() {
                    measures.offline_in_catch_up.record(offline.into());
                }
            }
        }
    }
}
