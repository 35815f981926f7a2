//! How long a device on a poor link takes to enter a group that it has been added to.

use hawser_workload::{DeviceId, Time};

use super::chain::Chain;
use super::offline;
use super::scope::Scope;
use super::seat::Seat;
use crate::histogram::Wait;

pub(super) fn measure(scope: &mut Scope<'_>, chain: &Chain<'_>, seats: &[Seat<'_>]) {
    if scope.plan.workload().links.is_empty() {
        return;
    }
    for seat in seats {
        for run in seat.entries.chunk_by(|(_, a), (_, b)| a.epoch + 1 == b.epoch) {
            let (entered, entry) = run[0];
            record(scope, seat.device, chain.links[&entry.epoch].first_seen, entered);
        }
    }
    for (epoch, link) in &chain.links {
        for &device in link.commit.iter().flat_map(|(_, commit)| &commit.added) {
            let has_entered =
                |seat: &Seat<'_>| seat.entries.iter().any(|(_, it)| it.epoch == *epoch);
            if scope.setting.own.contains(&device.0)
                && !Seat::of(seats, device).is_some_and(has_entered)
            {
                record(scope, device, link.first_seen, Time::NEVER);
            }
        }
    }
}

fn record(scope: &mut Scope<'_>, device: DeviceId, added: Time, entered: Time) {
    if let Some(link) = scope.plan.workload().link_of(device).filter(|_| scope.measured(added)) {
        let offline = offline::of_device(scope.plan, device, added..entered);
        scope.findings.measures.links[link].entry.record(Wait::between(added + offline, entered));
    }
}
