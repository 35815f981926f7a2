//! Whose log a directory holds. This is a plain file, so that it can be read while the node runs,
//! and before the engine is let loose on files that may be another's.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use super::engine::failed;
use crate::config::Config;
use crate::storage::DiskError;

/// This turns away the releases that had no rolling upgrades. Later ones go by the version marker.
const FORMAT: u8 = 9;
/// Release 0.1.0's. The formats since differ only in their memberships, which are all still read.
const OLDEST: u8 = 6;
const FILE: &str = "identity";

/// Checks that `dir` holds this node's log, and says whether it holds any.
pub(super) fn check(dir: &Path, config: &Config) -> Result<bool, DiskError> {
    Ok(stored_format(dir, config)?.is_some())
}

fn stored_format(dir: &Path, config: &Config) -> Result<Option<u8>, DiskError> {
    let damaged = |how| DiskError::Damaged(format!("its identity {how}"));
    let bytes = match fs::read(dir.join(FILE)) {
        Ok(bytes) => bytes,
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(failed(error)),
        Err(_) if dir.join("entries").exists() => return Err(damaged("is missing")),
        Err(_) => return Ok(None),
    };
    let text = String::from_utf8_lossy(&bytes);
    let found = text.lines().next().unwrap_or_default();
    if text != with_checksum(found) {
        return Err(damaged("fails its checksum"));
    }
    match (OLDEST..=FORMAT).find(|format| found == describe(config, *format)) {
        None => Err(DiskError::Unsuitable(format!(
            "it is for {found}, not {}",
            describe(config, FORMAT)
        ))),
        format => Ok(format),
    }
}

/// Makes `dir` this node's, unless it is already. Nothing else may be written there before.
/// That also raises an old format's number, or the old release would take new entries for damage.
pub(super) fn claim(dir: &Path, config: &Config) -> Result<(), DiskError> {
    if stored_format(dir, config)? == Some(FORMAT) {
        return Ok(());
    }
    let write = || {
        fs::create_dir_all(dir)?;
        let text = with_checksum(&describe(config, FORMAT));
        hawser_disk::replace(&dir.join(FILE), text.as_bytes(), hawser_disk::PUBLIC)
    };
    write().map_err(failed)
}

fn describe(config: &Config, format: u8) -> String {
    let (id, uid, shards) = (config.id, config.uid(), config.homes.len());
    let homes = config.homes_checksum();
    format!("format {format}, node {id} (uid {uid:016x}), {shards} shards (regions {homes:08x})")
}

fn with_checksum(line: &str) -> String {
    format!("{line}\n{:08x}\n", crc32fast::hash(line.as_bytes()))
}
