//! What is inside a message's encryption: one byte that says what it is, then the rest.

use bytes::Bytes;
use hawser_protocol::wire::{GroupName, Message, Revocation};
use serde::{Deserialize, Serialize};

use super::name;

const BLANK: u8 = 0;
const PAYLOAD: u8 = 1;
const NAME: u8 = 2;
const REVOCATION: u8 = 3;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Content {
    /// Fills the number of a message that was refused. Unknown kinds read as this too.
    Blank,
    /// The application's own bytes.
    Payload(Bytes),
    /// A new name for the group.
    Name(GroupName),
    /// Evidence that a member has been revoked.
    Revocation(Box<Revocation>),
}

impl Content {
    pub(super) fn to_plaintext(&self) -> Vec<u8> {
        match self {
            Self::Blank => vec![BLANK],
            Self::Payload(payload) => [&[PAYLOAD], &payload[..]].concat(),
            Self::Revocation(it) => [&[REVOCATION], &it.encode_to_vec()[..]].concat(),
            Self::Name(name) => [&[NAME], &name.encode_to_vec()[..]].concat(),
        }
    }

    pub(super) fn from_plaintext(mut plaintext: Bytes) -> Self {
        match bytes::Buf::try_get_u8(&mut plaintext) {
            Ok(PAYLOAD) => Self::Payload(plaintext),
            Ok(NAME) => name::decode(&plaintext).map_or(Self::Blank, Self::Name),
            Ok(REVOCATION) => {
                // A copy, so that keeping it does not keep the whole plaintext.
                Revocation::decode(&plaintext[..])
                    .map_or(Self::Blank, |it| Self::Revocation(it.into()))
            }
            _ => Self::Blank,
        }
    }
}
