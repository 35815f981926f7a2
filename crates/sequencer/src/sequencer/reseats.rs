//! Reading the one-time key packages that a reseat needs.

use bytes::Bytes;
use hawser_protocol::{Denial, DeviceId, GroupId};

use super::Sequencer;
use crate::history::Stream;
use crate::output::{Output, Purpose, Ticket};
use crate::scheduler::ReseatPackages;
use crate::trees::Tree;

/// How many of a member's one-time packages are read.
const CANDIDATES: u64 = 16;

impl Sequencer {
    /// Begins to choose the packages for a reseat that is due.
    pub(super) fn prepare_reseat(&mut self, group: GroupId, tree: &Tree) -> Result<(), Denial> {
        let (now, epoch) = (self.now, tree.epoch());
        if !self.scheduler(group)?.recovery.needs_packages(epoch) {
            return Ok(());
        }
        let mut packages = ReseatPackages::new(&tree.public, &self.state, now.instant);
        for device in Vec::from_iter(packages.awaited()) {
            let unclaimed = self.state.active(device).map_or(0..0, |it| it.unclaimed(now.wall_ms));
            if unclaimed.is_empty() {
                packages.supply(device, Vec::new());
                continue;
            }
            let first = unclaimed.start.max(unclaimed.end.saturating_sub(CANDIDATES));
            self.out.push_back(Output::Read {
                ticket: Ticket(Purpose::Reseat { group, epoch, device }),
                shard: self.state.layout.device_shard(device),
                stream: Stream::KeyPackages(device),
                numbers: first..=unclaimed.end - 1,
            });
        }
        self.scheduler(group)?.recovery.packages = Some(packages);
        Ok(())
    }

    pub(super) fn supply_reseat(
        &mut self,
        group: GroupId,
        epoch: u64,
        device: DeviceId,
        items: Vec<(u64, Bytes)>,
    ) {
        let packages =
            self.scheduler(group).ok().and_then(|scheduler| scheduler.recovery.packages.as_mut());
        if let Some(packages) = packages.filter(|it| it.epoch() == epoch) {
            packages.supply(device, items.into_iter().map(|(_, package)| package).collect());
        }
    }
}
