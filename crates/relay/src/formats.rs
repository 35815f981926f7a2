//! The version of every format that a relay stores or sends to its peers, above the cluster's own.
//!
//! Peers compare the whole list in their handshake, so no node commits an entry that another cannot
//! read. The stored ones are also recorded in `data_dir` before any is written, so a program can
//! tell that a disk is a later release's without opening its log.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

/// Of `node/shard_snapshot.rs`, which wraps the sequencer's and the archive's snapshots.
pub(crate) const SNAPSHOT_VERSION: u8 = 3;
/// Of the kinds of entry in `node/log.rs`, and their batches. Entries do not repeat it.
const LOG_ENTRY_VERSION: u32 = 2;
/// Of `node/datagram.rs`. Datagrams do not repeat it, as they only follow a handshake.
const DATAGRAM_VERSION: u32 = 4;

type Format = (&'static str, u32);

/// A release reads each of these at its present version, and at any earlier one that was released.
const STORED: &[Format] = &[
    ("log-entry", LOG_ENTRY_VERSION),
    ("snapshot", SNAPSHOT_VERSION as u32),
    ("sequencer", hawser_sequencer::FORMAT_VERSION as u32),
    ("archive", hawser_archive::FORMAT_VERSION as u32),
    ("archive-snapshot", hawser_archive::SNAPSHOT_VERSION as u32),
    ("tree", hawser_mls::PublicGroup::CHECKPOINT_VERSION as u32),
];
const SENT_ONLY: &[Format] = &[
    ("datagram", DATAGRAM_VERSION),
    ("archive-datagram", hawser_archive::DATAGRAM_VERSION as u32),
    // Nodes forward devices' requests and notices.
    ("device-protocol", hawser_protocol::VERSION),
];

/// The file in `data_dir` that lists [`STORED`] on one line, and has its checksum on the next.
const FILE: &str = "formats";

/// What a peer must say in its handshake.
pub(crate) fn for_peers() -> String {
    describe(&[STORED, SENT_ONLY].concat())
}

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
        let draft = data_dir.join(FILE).with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(with_checksum(&ours).as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, data_dir.join(FILE))?;
    }
    // An earlier run may have been killed just after the rename.
    File::open(data_dir)?.sync_all()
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
