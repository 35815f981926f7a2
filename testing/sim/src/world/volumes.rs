//! A file system of limited size, which a server's log and archive share with other programs.

use std::time::{Duration, Instant};

use hawser_archive::{Disk, DiskSpace, SpaceLevel};

use super::World;
use crate::dice::ms;

/// As often as a real relay measures its disk.
const INTERVAL: Duration = ms(100);

#[derive(Clone, Copy)]
pub(crate) struct Volume {
    capacity_bytes: u64,
    /// What other programs have taken.
    foreign_bytes: u64,
    unwritable: bool,
    measured: Option<Instant>,
}

impl Volume {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, foreign_bytes: 0, unwritable: false, measured: None }
    }
}

impl World {
    /// Has another program take all but so much of a server's volume, or give it all back.
    pub(crate) fn leave_free(&mut self, server: usize, free_bytes: Option<u64>) {
        let used = self.log_disk(server).used_bytes() + self.servers[server].files.used_bytes();
        if let Some(volume) = &mut self.servers[server].volume {
            let foreign = free_bytes.map(|free| volume.capacity_bytes.saturating_sub(used + free));
            volume.foreign_bytes = foreign.unwrap_or(0);
        }
        self.share_volume(server);
    }

    /// Makes a server's writes to its archive fail, which its measurements then show.
    #[cfg(test)]
    pub(crate) fn make_unwritable(&mut self, server: usize) {
        self.servers[server].files.set_full(true);
        self.servers[server].volume.as_mut().expect("it is measured").unwritable = true;
    }

    pub(crate) fn enlarge(&mut self, server: usize) {
        self.servers[server].volume = Some(Volume::new(256 << 20));
        self.share_volume(server);
    }

    /// Tells the log's disk and the archive's how much of the volume the other has left it.
    pub(super) fn share_volume(&mut self, server: usize) {
        let Some(Volume { capacity_bytes, foreign_bytes, .. }) = self.servers[server].volume else {
            return;
        };
        let taken = foreign_bytes + self.servers[server].files.used_bytes();
        let log = self.log_disk(server);
        log.capacity_bytes = Some(capacity_bytes.saturating_sub(taken));
        let log_bytes = log.used_bytes();
        self.servers[server].files.set_capacity(capacity_bytes);
        self.servers[server].files.set_foreign_bytes(foreign_bytes + log_bytes);
    }

    /// Gives a running node a new measurement, if one is due.
    pub(super) fn measure_volume(&mut self, server: usize) {
        let now = self.now();
        let is_due = |it: &&mut Volume| it.measured.is_none_or(|at| now >= at + INTERVAL);
        let Some(volume) = self.servers[server].volume.as_mut().filter(is_due) else { return };
        volume.measured = Some(now);
        let unwritable = volume.unwritable;
        self.share_volume(server);
        let space = self.servers[server].files.space().expect("it has a capacity");
        let node = &mut self.process(server).node;
        let before = node.space_level();
        node.handle_disk_space(DiskSpace { unwritable, ..space });
        let (level, blocked) = (node.space_level(), node.cluster().is_disk_full());
        self.ledger.files_may_be_refused |= level >= SpaceLevel::NoFiles;
        self.coverage.add("space: a log is found waiting for room", blocked.into());
        if level != before {
            self.coverage.hit(&format!("space: the cluster comes to {level:?}"));
        }
    }
}
