//! Whose log a directory holds. This is a plain file, so that it can be read while the node runs,
//! and before the engine is let loose on files that may be another's.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use super::engine::failed;
use super::snapshots::sync_dir;
use crate::config::Config;
use crate::storage::DiskError;

/// The version of everything in the directory. Any other is refused.
const FORMAT: u8 = 6;
const FILE: &str = "identity";

/// Checks that `dir` holds this node's log, and says whether it holds any.
pub(super) fn check(dir: &Path, config: &Config) -> Result<bool, DiskError> {
    let damaged = |how| DiskError::Damaged(format!("its identity {how}"));
    let bytes = match fs::read(dir.join(FILE)) {
        Ok(bytes) => bytes,
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(failed(error)),
        Err(_) if dir.join("entries").exists() => return Err(damaged("is missing")),
        Err(_) => return Ok(false),
    };
    let text = String::from_utf8_lossy(&bytes);
    let (found, expected) = (text.lines().next().unwrap_or_default(), describe(config));
    if text != with_checksum(found) {
        return Err(damaged("fails its checksum"));
    }
    if found != expected {
        return Err(DiskError::Unsuitable(format!("it is for {found}, not {expected}")));
    }
    Ok(true)
}

/// Makes `dir` this node's, unless it is already. Nothing else may be written there before.
pub(super) fn claim(dir: &Path, config: &Config) -> Result<(), DiskError> {
    if check(dir, config)? {
        return Ok(());
    }
    let write = || {
        let draft = dir.join(FILE).with_extension("new");
        fs::create_dir_all(dir)?;
        let mut file = File::create(&draft)?;
        file.write_all(with_checksum(&describe(config)).as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, dir.join(FILE))?;
        sync_dir(dir)
    };
    write().map_err(failed)
}

fn describe(config: &Config) -> String {
    let (id, uid, shards) = (config.id, config.uid(), config.homes.len());
    let homes = config.homes_checksum();
    format!("format {FORMAT}, node {id} (uid {uid:016x}), {shards} shards (regions {homes:08x})")
}

fn with_checksum(line: &str) -> String {
    format!("{line}\n{:08x}\n", crc32fast::hash(line.as_bytes()))
}
