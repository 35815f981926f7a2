//! How the sequencer's own data is stored: a version byte, then postcard.

use bytes::Bytes;
use foldhash::HashMap;
use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};

const VERSION: u8 = 9;

/// Stored bytes that this build cannot read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// They were written by another version.
    #[error("stored data has format {0}, but this relay reads format {VERSION}; upgrade it")]
    Version(u8),
    /// They do not parse.
    #[error("stored data is malformed")]
    Malformed,
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    let size = postcard::experimental::serialized_size(value).unwrap_or(0);
    let mut bytes = Vec::with_capacity(1 + size);
    bytes.push(VERSION);
    postcard::to_io(value, bytes).expect("our types always serialise into memory").into()
}

/// Writes a map in order of key, so that equal states have equal bytes on every node.
pub(crate) fn sorted<K: Ord + Serialize, V: Serialize, S: Serializer>(
    map: &HashMap<K, V>,
    to: S,
) -> Result<S::Ok, S::Error> {
    let mut pairs = Vec::from_iter(map);
    pairs.sort_unstable_by_key(|(key, _)| *key);
    to.collect_map(pairs)
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    postcard::from_bytes(body(bytes)?).map_err(|_| Unreadable::Malformed)
}

fn body(bytes: &[u8]) -> Result<&[u8], Unreadable> {
    match bytes {
        [VERSION, rest @ ..] => Ok(rest),
        [other, ..] => Err(Unreadable::Version(*other)),
        [] => Err(Unreadable::Malformed),
    }
}
