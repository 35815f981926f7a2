//! An encrypted message, as far as it can be read without keys (§6.3).

use super::framing::ContentType;
use super::message::WireFormat;
use super::numbers::Epoch;
use crate::codec::{Encode, Reader};
use crate::error::{Error, Malformed};
use crate::suite::TAG_LEN;

/// A leaf index, a generation and a reuse guard.
const SENDER_DATA_LEN: usize = 12;

/// A view of an encrypted message. Nothing in it is authentic until it has been decrypted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrivateMessage<'a> {
    pub group_id: &'a [u8],
    pub epoch: Epoch,
    pub content_type: ContentType,
    pub authenticated_data: &'a [u8],
    pub encrypted_sender_data: &'a [u8],
    pub ciphertext: &'a [u8],
}

impl<'a> PrivateMessage<'a> {
    /// Checks that `bytes` are a well-formed `MLSMessage` of this kind, without allocating.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Error> {
        let message = WireFormat::PrivateMessage.unwrap(bytes, Self::read)?;
        if message.encrypted_sender_data.len() != SENDER_DATA_LEN + TAG_LEN
            || message.ciphertext.len() <= TAG_LEN
        {
            return Err(Malformed::Length.into());
        }
        Ok(message)
    }

    /// Encodes this as an `MLSMessage`.
    pub fn to_bytes(&self) -> Vec<u8> {
        WireFormat::PrivateMessage.wrap(self)
    }

    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            group_id: reader.opaque()?,
            epoch: reader.read()?,
            content_type: reader.read()?,
            authenticated_data: reader.opaque()?,
            encrypted_sender_data: reader.opaque()?,
            ciphertext: reader.opaque()?,
        })
    }
}

impl Encode for PrivateMessage<'_> {
    fn encode(&self, out: &mut Vec<u8>) {
        out.reserve(
            self.group_id.len() + self.authenticated_data.len() + self.ciphertext.len() + 52,
        );
        (self.group_id, self.epoch).encode(out);
        (self.content_type, self.authenticated_data).encode(out);
        (self.encrypted_sender_data, self.ciphertext).encode(out);
    }
}
