//! What is inside a message's encryption: one byte that says what it is, then the rest.

use bytes::Bytes;
use hawser_protocol::wire::{GroupName, Message, Revocation};
use serde::{Deserialize, Serialize};

/// The longest name or topic of a group.
pub const NAME_BYTES: usize = 256;
const SIGNATURE_BYTES: usize = 64;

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
    /// Whether it sets a name or a topic, and does not only repeat one.
    pub(super) fn is_new_name(&self) -> bool {
        matches!(self, Self::Name(name) if name.record == 0)
    }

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
            Ok(NAME) => decode_name(&plaintext).map_or(Self::Blank, Self::Name),
            Ok(REVOCATION) => {
                // A copy, so that keeping it does not keep the whole plaintext.
                Revocation::decode(&plaintext[..])
                    .map_or(Self::Blank, |it| Self::Revocation(it.into()))
            }
            _ => Self::Blank,
        }
    }
}

/// `None` unless it is well formed and within the limits.
pub(super) fn decode_name(bytes: &[u8]) -> Option<GroupName> {
    let fits =
        |it: &GroupName| it.text.len() <= NAME_BYTES && it.signature.len() <= SIGNATURE_BYTES;
    GroupName::decode(bytes).ok().filter(fits)
}
