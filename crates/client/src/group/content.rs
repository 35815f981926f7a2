//! What is inside a message's encryption: one byte that says what it is, then the rest.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The longest name of a group.
pub const NAME_BYTES: usize = 256;
/// The extension that holds the name, in the GroupInfo inside a Welcome and in no other.
pub(super) const NAME_EXTENSION: u16 = 0xF0A2;

const BLANK: u8 = 0;
const PAYLOAD: u8 = 1;
const NAME: u8 = 2;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Content {
    /// Fills the number of a message that was refused. Unknown kinds read as this too.
    Blank,
    /// The application's own bytes.
    Payload(Bytes),
    /// A new name for the group.
    Name(String),
}

impl Content {
    pub(super) fn to_plaintext(&self) -> Vec<u8> {
        match self {
            Self::Blank => vec![BLANK],
            Self::Payload(payload) => [&[PAYLOAD], &payload[..]].concat(),
            Self::Name(name) => [&[NAME], name.as_bytes()].concat(),
        }
    }

    pub(super) fn from_plaintext(mut plaintext: Bytes) -> Self {
        match bytes::Buf::try_get_u8(&mut plaintext) {
            Ok(PAYLOAD) => Self::Payload(plaintext),
            Ok(NAME) => name_in(&plaintext).map_or(Self::Blank, Self::Name),
            _ => Self::Blank,
        }
    }
}

pub(super) fn name_in(bytes: &[u8]) -> Option<String> {
    str::from_utf8(bytes).ok().filter(|name| name.len() <= NAME_BYTES).map(String::from)
}
