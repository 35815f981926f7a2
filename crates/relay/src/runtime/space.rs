//! The thread that measures the data directory's file system.

use std::io;
use std::path::Path;
use std::time::Duration;

use hawser_archive::DiskSpace;

use super::shared::{NodeMail, Shared};

const INTERVAL: Duration = Duration::from_millis(100);

/// Tells the node of its disk until the relay stops.
pub(super) fn watch(data_dir: &Path, shared: &Shared) {
    while !shared.is_stopped() {
        match measure(data_dir) {
            Ok(space) => shared.node.post([NodeMail::DiskSpace(space)]),
            Err(error) => tracing::debug!(%error, "the disk's free space cannot be measured"),
        }
        std::thread::sleep(INTERVAL);
    }
}

fn measure(data_dir: &Path) -> io::Result<DiskSpace> {
    let stats = rustix::fs::statvfs(data_dir)?;
    let capacity_bytes = stats.f_blocks * stats.f_frsize;
    let reserve_bytes = (capacity_bytes / 100).max((capacity_bytes / 4).min(1 << 30));
    Ok(DiskSpace { capacity_bytes, free_bytes: stats.f_bavail * stats.f_frsize, reserve_bytes })
}
