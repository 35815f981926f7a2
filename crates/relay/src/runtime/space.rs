//! The threads that measure the data directory's file system, and try writing to it.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use hawser_archive::{Disk, DiskSpace, Durability, FileDisk};

use super::shared::{NodeMail, Shared};
use crate::config::Config;
use crate::formats;

const INTERVAL: Duration = Duration::from_millis(100);
const TRIAL_INTERVAL: Duration = Duration::from_secs(2);
/// A trial that has taken this many intervals has failed, until it ends.
const TRIAL_LIMIT: u32 = 50;
/// In the folder that every fragment passes through, and that each start empties.
const TRIAL_FILE: &str = "incoming/trial";
/// Less than this may be too little for a new node's first files and directories.
const START_BYTES: u64 = 4 << 20;

#[derive(Default)]
struct Trials {
    is_failing: AtomicBool,
    /// For how many intervals none has ended. A pause of the whole process adds none.
    waited: AtomicU32,
}

/// Tells the node of its disk until the relay stops.
pub(super) fn watch(disk: &Arc<FileDisk>, shared: &Shared) -> std::io::Result<()> {
    let trials = Arc::new(Trials::default());
    let limit = TRIAL_LIMIT + TRIAL_INTERVAL.div_duration_f32(INTERVAL) as u32;
    // A sync may hang, which must hold up neither the measuring nor a stop. So nothing joins this.
    let (tried, outcome) = (disk.clone(), Arc::downgrade(&trials));
    std::thread::Builder::new().name("trial".into()).spawn(move || try_writes(&tried, &outcome))?;
    while !shared.is_stopped() {
        let waited = trials.waited.fetch_add(1, Relaxed);
        if waited == limit {
            tracing::warn!("a write to the archive has hung");
        }
        let unwritable = waited >= limit || trials.is_failing.load(Relaxed);
        let space = disk.space().map(|space| DiskSpace { unwritable, ..space });
        shared.node.post(space.map(NodeMail::DiskSpace));
        std::thread::sleep(INTERVAL);
    }
    Ok(())
}

/// Writes a file as a fragment is written, again and again until `trials` is dropped.
fn try_writes(disk: &FileDisk, trials: &Weak<Trials>) {
    loop {
        std::thread::sleep(TRIAL_INTERVAL);
        let Some(trials) = trials.upgrade() else { return };
        let written = disk.write(TRIAL_FILE, b"trial", Durability::Synced);
        let outcome = written.and_then(|()| disk.remove(TRIAL_FILE));
        let outcome = outcome.and_then(|()| disk.check_fragment_folders());
        // A full disk is reported as full, which ends as soon as there is room.
        let error = outcome.err().filter(|_| disk.space().is_none_or(|it| it.takes_fragments()));
        trials.waited.store(0, Relaxed);
        match (trials.is_failing.swap(error.is_some(), Relaxed), error) {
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

/// Refuses a disk that the upgrade's hold would fill. Nothing expires for 31 days, and freeing takes
/// one more, so at a steady rate 30 days of history grow by 32.
pub(super) fn check_room_to_upgrade(config: &Config) -> std::io::Result<()> {
    let data_dir = &config.file.data_dir;
    if config.file.disk.upgrade_without_room || !formats::predates_holds(data_dir) {
        return Ok(());
    }
    let survey = FileDisk::survey(&data_dir.join("archive"), config.reserve_bytes());
    let Some((history_bytes, space)) = survey else { return Ok(()) };
    let (growth_bytes, room_bytes) = (history_bytes * 32 / 30, space.file_room_bytes());
    if growth_bytes <= room_bytes {
        return Ok(());
    }
    Err(std::io::Error::other(format!(
        "this upgrade keeps all history for another retention period, which takes about {} MiB more, \
         but the disk has room for {} MiB. Nothing has been converted. Make room, or set \
         `disk.upgrade_without_room = true` and accept that files, and then messages, may have to wait",
        growth_bytes.div_ceil(1 << 20),
        room_bytes >> 20
    )))
}
