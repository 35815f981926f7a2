//! The cluster version that a directory's files may need, kept apart from the log.
//!
//! An older program must refuse the directory before it opens the log, where it could take a later
//! format for damage. The marker is the name of an empty file, so it cannot be torn and needs no block.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::snapshots::sync_dir;
use crate::version::FIRST_VERSION;

const PREFIX: &str = "cluster-version-";
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct VersionMarker {
    dir: PathBuf,
    version: u16,
    failed_at: Option<Instant>,
}

impl VersionMarker {
    /// Changes nothing, and `dir` need not exist. The first version has no marker.
    pub(super) fn read(dir: &Path) -> io::Result<Self> {
        let files = match fs::read_dir(dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            files => files?.collect::<io::Result<_>>()?,
        };
        let marked =
            |it: &fs::DirEntry| it.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok();
        let version = files.iter().filter_map(marked).fold(FIRST_VERSION, Ord::max);
        Ok(Self { dir: dir.into(), version, failed_at: None })
    }

    pub(super) fn version(&self) -> u16 {
        self.version
    }

    /// Call this before each write to the log. A failure does not stop the node, as the disk may
    /// only be full, and peers turn an older program away too.
    pub(super) fn raise(&mut self, version: u16) {
        if version <= self.version || self.failed_at.is_some_and(|at| at.elapsed() < RETRY_INTERVAL)
        {
            return;
        }
        tracing::info!(version, "the cluster version has risen");
        let file = File::create(self.dir.join(format!("{PREFIX}{version}")));
        match file.and_then(|_| sync_dir(&self.dir)) {
            Ok(()) => self.version = version,
            Err(error) => {
                tracing::warn!(%error, version, "cannot mark the disk with the cluster version");
                self.failed_at = Some(Instant::now());
            }
        }
    }
}
