//! The record in `data_dir` by which the releases that had no rolling upgrades refuse a later one's data.
//!
//! It is written on starting, so it must never change again, or no node could be rolled back. Later
//! releases go by the cluster's [version](hawser_protocol::Versions) alone.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use hawser_disk::{PUBLIC, sync_folder};

/// Of `node/shard_snapshot.rs`, which wraps the sequencer's and the archive's snapshots.
pub(crate) const SNAPSHOT_VERSION: u8 = 3;

type Format = (&'static str, u32);

/// The stored formats of version 6, which also reads any earlier one that was released.
const STORED: &[Format] = &[
    ("log-entry", 3),
    ("snapshot", 3),
    ("sequencer", 15),
    ("archive", 1),
    ("archive-snapshot", 3),
    ("tree", 2),
];

/// The file in `data_dir` that lists [`STORED`] on one line, and has its checksum on the next.
const FILE: &str = "formats";

/// Refuses a directory that may hold a format which this release does not read.
///
/// Release 0.1.0 kept no record. A damaged one is ignored too, as every decoder checks for itself.
pub(crate) fn check(data_dir: &Path) -> io::Result<()> {
    let is_readable = |format: &str| {
        let (name, version) = format.split_once(' ')?;
        let (_, ours) = STORED.iter().find(|(known, _)| *known == name)?;
        Some(version.parse::<u32>().ok()? <= *ours)
    };
    let Some(recorded) = recorded(data_dir)? else { return Ok(()) };
    match recorded.split(", ").find(|format| is_readable(format) != Some(true)) {
        None => Ok(()),
        Some(format) => Err(io::Error::new(
            ErrorKind::InvalidData,
            format!("a later release has written it, and this one does not read format `{format}`"),
        )),
    }
}

/// Durably records that a directory, which has passed [`check`], may now hold this release's formats.
pub(crate) fn record(data_dir: &Path) -> io::Result<()> {
    let ours = describe(STORED);
    if recorded(data_dir)?.as_ref() != Some(&ours) {
        hawser_disk::replace(&data_dir.join(FILE), with_checksum(&ours).as_bytes(), PUBLIC)?;
    }
    // An earlier run may have been killed just after the rename.
    sync_folder(data_dir)
}

/// Whether a release later than 0.1.0 has started on a directory.
pub(crate) fn is_recorded(data_dir: &Path) -> bool {
    data_dir.join(FILE).exists()
}

/// Whether a directory's history, if it has any, is all from a release that logged no holds.
pub(crate) fn predates_holds(data_dir: &Path) -> bool {
    let version = recorded(data_dir).ok().flatten().and_then(|line| {
        line.split(", ").find_map(|it| it.strip_prefix("sequencer ")?.parse::<u8>().ok())
    });
    version.map_or(!is_recorded(data_dir), |it| it <= hawser_sequencer::LAST_FORMAT_WITHOUT_HOLDS)
}

fn recorded(data_dir: &Path) -> io::Result<Option<String>> {
    let bytes = match fs::read(data_dir.join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let text = String::from_utf8_lossy(&bytes);
    Ok(text.lines().next().filter(|line| with_checksum(line) == text).map(String::from))
}

fn describe(formats: &[Format]) -> String {
    Vec::from_iter(formats.iter().map(|(name, version)| format!("{name} {version}"))).join(", ")
}

fn with_checksum(line: &str) -> String {
    format!("{line}\n{}\n", hex::encode(&hawser_mls::hash(&[line.as_bytes()])[..4]))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, follow "Changing a format" in CONTRIBUTING.md.
    #[test]
    fn no_format_is_raised_without_the_version() {
        let present = [
            SNAPSHOT_VERSION.into(),
            hawser_sequencer::FORMAT_VERSION.into(),
            hawser_archive::FORMAT_VERSION.into(),
            hawser_archive::SNAPSHOT_VERSION.into(),
            hawser_archive::DATAGRAM_VERSION.into(),
            hawser_mls::PublicGroup::CHECKPOINT_VERSION,
        ];
        let (version, highest) = (7, [3, 16, 1, 3, 10, 2]);
        assert_eq!(hawser_protocol::VERSION, version, "give the new version's formats here");
        assert!(present.iter().zip(highest).all(|(it, highest)| *it <= highest), "{present:?}");
    }

    #[test]
    fn only_a_sound_record_of_a_later_or_unknown_format_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let passes = |text: String| {
            fs::write(dir.path().join(FILE), text).unwrap();
            check(dir.path()).is_ok()
        };
        for &(name, version) in STORED {
            let record = |version| with_checksum(&describe(&[STORED[0], (name, version)]));
            assert!(passes(record(version - 1)) && passes(record(version)), "{name}");
            assert!(!passes(record(version + 1)), "{name}");
        }
        assert!(!passes(with_checksum("novelty 1")));
        assert!(passes(with_checksum("tree 1").replacen("tree 1", "tree 9", 1)));
        record(dir.path()).unwrap();
        assert_eq!(recorded(dir.path()).unwrap(), Some(describe(STORED)));
    }
}
