//! How the sequencer's own data is stored: a version byte, then postcard.
//!
//! Five types are stored: `LogEntry`, `Snapshot`, and the archive's `EpochStart`, `Welcomes` and
//! `Checkpoint`. Nothing is rewritten in place. Old bytes are converted each time they are read, so
//! a log or a segment may mix versions, and a crash cannot interrupt a migration.
//!
//! A new variant at the end of an enum needs no migration. For any other change of layout, copy the
//! released type into a `v9` module, with the types that enclose it up to the stored one. Implement
//! `From<v9::Snapshot> for Snapshot`, say, and choose between them by the first byte. The conversion
//! must depend on nothing but its input, as every replica must reach the same state.

use bytes::Bytes;
use hawser_protocol::{V7, Versions};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The newest version. It rises once in each release that changes a stored type, even
/// by adding a variant, so that peers and disks of different releases are told apart.
pub const VERSION: u8 = 16;
/// The version that release 0.2.0 wrote, and the last that it reads. Messages, Welcomes and checkpoints
/// have not changed since, so they keep this number, and all else does until the upgrade is finished.
pub(crate) const V15: u8 = 15;
/// The version that release `f1688e7b` wrote. A device's first key packages were not acknowledged by every shard.
pub(crate) const V14: u8 = 14;
/// The version that release `414cbc76` wrote, and the last whose commits and Welcomes expire along with messages.
pub(crate) const V10: u8 = 10;
/// An upgrade from this version or an earlier one holds all history for another period.
pub const LAST_WITHOUT_HOLDS: u8 = V10;
/// The version that release 0.1.0 wrote.
pub(crate) const V9: u8 = 9;

/// Stored bytes that this build cannot read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// They were written by another version.
    #[error(
        "stored data has format {0}, but this relay reads only formats {V9}, {V10}, {V14}, {V15} and {VERSION}"
    )]
    Version(u8),
    /// They do not parse.
    #[error("stored data is malformed")]
    Malformed,
}

/// The version of the entries that a leader makes while these versions hold.
pub(crate) fn in_force(versions: Versions) -> u8 {
    if versions.in_force >= V7 { VERSION } else { V15 }
}

/// Writes a value whose layout and meaning are those of [`V15`].
pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    encode_as(V15, value)
}

/// Writes an item of history that each replica derives from a log entry. A restart derives it again,
/// and the archive compares the result with what it stored, so no release may change these bytes.
pub(crate) fn encode_derived(value: &impl Serialize) -> Bytes {
    encode_as(V9, value)
}

pub(crate) fn encode_as(version: u8, value: &impl Serialize) -> Bytes {
    let size = postcard::experimental::serialized_size(value).unwrap_or(0);
    let mut bytes = Vec::with_capacity(1 + size);
    encode_into(version, value, &mut bytes);
    bytes.into()
}

/// Like [`encode_as`], but without first going through the value to find its size.
pub(crate) fn encode_into(version: u8, value: &impl Serialize, out: &mut Vec<u8>) {
    out.push(version);
    postcard::to_io(value, out).expect("our types always serialise into memory");
}

/// Reads bytes of any version that stored them with the layout of `T`.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    postcard::from_bytes(body(bytes)?).map_err(|_| Unreadable::Malformed)
}

/// The same, with the version that wrote them.
pub(crate) fn decode_versioned<T: DeserializeOwned>(bytes: &[u8]) -> Result<(u8, T), Unreadable> {
    decode(bytes).map(|value| (bytes[0], value))
}

/// What follows the version byte, if this build reads that version.
#[inline]
pub(crate) fn body(bytes: &[u8]) -> Result<&[u8], Unreadable> {
    match bytes {
        [V9 | V10 | V14 | V15 | VERSION, body @ ..] => Ok(body),
        [other, ..] => Err(Unreadable::Version(*other)),
        [] => Err(Unreadable::Malformed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_formats_that_a_release_wrote_are_read() {
        let read = (0..=u8::MAX).filter(|version| decode::<u8>(&[*version, 7]) == Ok(7));
        assert_eq!(Vec::from_iter(read), [9, 10, 14, 15, VERSION]);
    }
}
