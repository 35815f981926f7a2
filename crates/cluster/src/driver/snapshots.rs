//! Snapshots, one to a file: `SHARD-INDEX`, holding the bytes and then a checksum of name and bytes.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use hawser_disk::{Draft, PUBLIC};

use super::engine::failed;
use super::space;
use crate::ids::ShardId;
use crate::storage::DiskError;

/// Syncing a little at a time keeps the log's own syncs from queueing behind a large snapshot.
const SYNC_BYTES: usize = 4 << 20;

pub(super) struct SnapshotFiles(PathBuf);

impl SnapshotFiles {
    pub(super) fn open(dir: &Path) -> Result<Self, DiskError> {
        let dir = dir.join("snapshots");
        fs::create_dir_all(&dir).map_err(failed)?;
        Ok(Self(dir))
    }

    /// Returns false, and leaves nothing behind, if the disk has no room for it.
    pub(super) fn save(&self, shard: ShardId, index: u64, data: &[u8]) -> Result<bool, DiskError> {
        // Trying anyway would take the last of the room from the log.
        if space::measure(&self.0).is_ok_and(|[_, free]| free < data.len() as u64) {
            return Ok(false);
        }
        let (name, draft) = (name(shard, index), self.0.join("draft"));
        let save = || {
            let mut file = Draft::at(&draft, PUBLIC)?;
            for chunk in data.chunks(SYNC_BYTES) {
                file.write_all(chunk)?;
                if chunk.len() == SYNC_BYTES {
                    file.sync_part()?;
                }
            }
            file.write_all(&checksum(&name, data))?;
            file.replace(&self.0.join(&name))
        };
        match save() {
            Err(error) if space::is_full(&error) => Ok(false),
            outcome => outcome.map(|()| true).map_err(failed),
        }
    }

    pub(super) fn load(&self, shard: ShardId, index: u64) -> Result<Bytes, DiskError> {
        let name = name(shard, index);
        let damaged = |how| DiskError::Damaged(format!("snapshot {name} {how}"));
        let mut data = fs::read(self.0.join(&name)).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => damaged("is missing"),
            _ => failed(error),
        })?;
        let stored = data.split_off(data.len().saturating_sub(4));
        if stored != checksum(&name, &data) {
            return Err(damaged("fails its checksum"));
        }
        Ok(data.into())
    }

    pub(super) fn drop_below(&self, shard: ShardId, below: u64) -> Result<(), DiskError> {
        let prefix = format!("{shard}-");
        for file in fs::read_dir(&self.0).map_err(failed)? {
            let file = file.map_err(failed)?;
            let name = file.file_name();
            let index = name.to_str().and_then(|name| name.strip_prefix(&prefix)?.parse().ok());
            if index.is_some_and(|index: u64| index < below) {
                fs::remove_file(file.path()).map_err(failed)?;
            }
        }
        Ok(())
    }
}

fn name(shard: ShardId, index: u64) -> String {
    format!("{shard}-{index}")
}

fn checksum(name: &str, data: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(name.as_bytes());
    hasher.update(data);
    hasher.finalize().to_le_bytes()
}
