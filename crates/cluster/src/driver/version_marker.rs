//! The cluster's version as far as a directory's files go, kept apart from the log.
//!
//! An older program must refuse the directory before it opens the log, where it could take a later
//! format for damage. The marker is the name of an empty file, so it cannot be torn and needs no block.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::engine::failed;
use crate::cluster::check_reads;
use crate::storage::DiskError;
use crate::version::FIRST_VERSION;

const PREFIX: &str = "version-";
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct VersionMarker {
    dir: PathBuf,
    version: u32,
    failed_at: Option<Instant>,
}

impl VersionMarker {
    /// Refuses a directory of a version above `newest`. It changes nothing, and `dir` need not exist.
    pub(super) fn check(dir: &Path, newest: u32) -> Result<Self, DiskError> {
        let files = match fs::read_dir(dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            files => files.and_then(|it| it.collect::<io::Result<_>>()).map_err(failed)?,
        };
        let marked =
            |it: &fs::DirEntry| it.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok();
        let version = files.iter().filter_map(marked).fold(FIRST_VERSION, Ord::max);
        check_reads(newest, version)?;
        Ok(Self { dir: dir.into(), version, failed_at: None })
    }

    /// Call this before each write to the log. A failure does not stop the node, as the disk may
    /// only be full, and the log and the peers turn an older program away too.
    pub(super) fn raise(&mut self, version: u32) {
        if version <= self.version || self.failed_at.is_some_and(|at| at.elapsed() < RETRY_INTERVAL)
        {
            return;
        }
        tracing::info!(version, "the cluster's version has risen");
        let file = File::create(self.dir.join(format!("{PREFIX}{version}")));
        match file.and_then(|_| hawser_disk::sync_folder(&self.dir)) {
            Ok(()) => self.version = version,
            Err(error) => {
                tracing::warn!(%error, version, "cannot mark the disk with the cluster's version");
                self.failed_at = Some(Instant::now());
            }
        }
    }
}
