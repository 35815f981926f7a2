//! The threads that measure the data directory's file system, and try writing to it.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use hawser_archive::{Disk, DiskSpace, Durability, FileDisk};

use super::shared::{NodeMail, Shared};

const INTERVAL: Duration = Duration::from_millis(100);
const TRIAL_INTERVAL: Duration = Duration::from_secs(2);
/// In the folder that every fragment passes through, and that each start empties.
const TRIAL_FILE: &str = "incoming/trial";
/// Less than this may be too little for a new node's first files and directories.
const START_BYTES: u64 = 4 << 20;

/// Tells the node of its disk until the relay stops.
pub(super) fn watch(disk: &Arc<FileDisk>, shared: &Shared) -> std::io::Result<()> {
    let failing = Arc::new(AtomicBool::new(false));
    // A sync may hang, which must hold up neither the measuring nor a stop. So nothing joins this.
    let (tried, outcome) = (disk.clone(), Arc::downgrade(&failing));
    std::thread::Builder::new().name("trial".into()).spawn(move || try_writes(&tried, &outcome))?;
    while !shared.is_stopped() {
        shared.node.post(disk.space().map(|space| {
            NodeMail::DiskSpace(DiskSpace { unwritable: failing.load(Relaxed), ..space })
        }));
        std::thread::sleep(INTERVAL);
    }
    Ok(())
}

/// Writes a file as a fragment is written, again and again until `failing` is dropped.
fn try_writes(disk: &FileDisk, failing: &Weak<AtomicBool>) {
    loop {
        std::thread::sleep(TRIAL_INTERVAL);
        let Some(failing) = failing.upgrade() else { return };
        let written = disk.write(TRIAL_FILE, b"trial", Durability::Synced);
        let outcome = written.and_then(|()| disk.remove(TRIAL_FILE));
        // A full disk is reported as full, which ends as soon as there is room.
        let error = outcome.err().filter(|_| disk.space().is_none_or(|it| it.takes_fragments()));
        match (failing.swap(error.is_some(), Relaxed), error) {
            (false, Some(error)) => tracing::error!(%error, "the archive cannot be written"),
            (true, None) => tracing::info!("the archive no longer counts as unwritable"),
            _ => {}
        }
    }
}

/// Whether a start that has failed may have done so for want of room.
pub(super) fn is_too_full_to_start(data_dir: &Path) -> bool {
    let nearest = data_dir.ancestors().find_map(|dir| rustix::fs::statvfs(dir).ok());
    nearest.is_some_and(|it| it.f_blocks > 0 && it.f_bavail * it.f_frsize < START_BYTES)
}
