//! The encoding shared by everything that is stored or sent: a version byte, then `postcard`.
//!
//! `postcard` goes by the order of fields and variants, so changing either needs a new version.

use serde::{Serialize, de::DeserializeOwned};

/// The version of all that is stored.
pub const VERSION: u8 = 1;

/// Why a log entry, datagram or snapshot was refused. Each variant says which of those it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// It was written by another release.
    #[error("archive {0} has format version {1}, which this release does not read")]
    Version(&'static str, u8),
    /// It is cut short, damaged or senseless.
    #[error("archive {0} is malformed")]
    Malformed(&'static str),
}

pub(crate) fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("our types serialize, and a Vec takes every write");
}

pub(crate) fn take<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(input).ok()?;
    *input = rest;
    Some(value)
}

pub(crate) fn versioned(value: &impl Serialize) -> Vec<u8> {
    let mut out = vec![VERSION];
    put(&mut out, value);
    out
}

pub(crate) fn take_version(what: &'static str, input: &mut &[u8]) -> Result<(), FormatError> {
    expect_version(VERSION, what, input)
}

pub(crate) fn expect_version(
    version: u8,
    what: &'static str,
    input: &mut &[u8],
) -> Result<(), FormatError> {
    match take::<u8>(input) {
        Some(found) if found == version => Ok(()),
        Some(other) => Err(FormatError::Version(what, other)),
        None => Err(FormatError::Malformed(what)),
    }
}

pub(crate) fn checksum(bytes: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(bytes) as u32
}

/// A hash that is the same on every node and in every release. It seeds fragments' checksums and
/// places them on nodes, so a change here or in a hashed type would make all history look damaged.
pub(crate) fn stable_hash(value: &impl Serialize) -> u64 {
    /// Release 0.1.0 hashed its [`VERSION`] first. This byte must not follow that constant.
    const PREFIX: u8 = 1;
    let mut bytes = vec![PREFIX];
    put(&mut bytes, value);
    xxhash_rust::xxh3::xxh3_64(&bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stable_hash_is_that_of_the_first_release() {
        assert_eq!(stable_hash(&(300u16, "a")), 2_927_057_125_344_814_392);
    }
}
