//! The thread that measures the data directory's file system.

use std::path::Path;
use std::time::Duration;

use hawser_archive::{Disk, FileDisk};

use super::shared::{NodeMail, Shared};

const INTERVAL: Duration = Duration::from_millis(100);
/// Less than this may be too little for a new node's first files and directories.
const START_BYTES: u64 = 4 << 20;

/// Tells the node of its disk until the relay stops.
pub(super) fn watch(disk: &FileDisk, shared: &Shared) {
    while !shared.is_stopped() {
        shared.node.post(disk.space().map(NodeMail::DiskSpace));
        std::thread::sleep(INTERVAL);
    }
}

/// Whether a start that has failed may have done so for want of room.
pub(super) fn is_too_full_to_start(data_dir: &Path) -> bool {
    let nearest = data_dir.ancestors().find_map(|dir| rustix::fs::statvfs(dir).ok());
    nearest.is_some_and(|it| it.f_blocks > 0 && it.f_bavail * it.f_frsize < START_BYTES)
}
