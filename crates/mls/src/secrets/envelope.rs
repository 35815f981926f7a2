//! The two layers of encryption in a private message (§6.3.1, §6.3.2).

use crate::codec::{Decode, Encode, wire_struct};
use crate::error::{Error, Unreadable};
use crate::suite::{AeadKey, HASH_LEN, Secret};
use crate::wire::{ContentType, Epoch, LeafIndex, PrivateMessage};

/// The parts of a private message that are authenticated but not hidden.
pub(crate) struct Envelope<'a> {
    pub(crate) group_id: &'a [u8],
    pub(crate) epoch: Epoch,
    pub(crate) content_type: ContentType,
    pub(crate) authenticated_data: &'a [u8],
}

impl<'a> Envelope<'a> {
    pub(crate) fn of(message: &PrivateMessage<'a>) -> Self {
        let PrivateMessage { group_id, epoch, content_type, authenticated_data, .. } = *message;
        Self { group_id, epoch, content_type, authenticated_data }
    }

    fn sender_data_aad(&self) -> Vec<u8> {
        let mut aad = Vec::with_capacity(self.group_id.len() + self.authenticated_data.len() + 17);
        (self.group_id, (self.epoch, self.content_type)).encode(&mut aad);
        aad
    }

    fn content_aad(&self) -> Vec<u8> {
        let mut aad = self.sender_data_aad();
        self.authenticated_data.encode(&mut aad);
        aad
    }

    /// Encrypts a `PrivateMessageContent` under `key`, and returns the `MLSMessage`.
    pub(crate) fn seal(
        &self,
        body: Vec<u8>,
        sender: &SenderData,
        key: &AeadKey,
        sender_data_secret: &Secret,
    ) -> Vec<u8> {
        let ciphertext = &key.guarded(sender.reuse_guard).seal(&self.content_aad(), body);
        let encrypted_sender_data = &sender_data_key(sender_data_secret, ciphertext)
            .seal(&self.sender_data_aad(), sender.encoded());
        let Self { group_id, epoch, content_type, authenticated_data } = *self;
        PrivateMessage {
            group_id,
            epoch,
            content_type,
            authenticated_data,
            encrypted_sender_data,
            ciphertext,
        }
        .to_bytes()
    }
}

wire_struct! {
    /// Whose key, and which of them, a message is under.
    pub(crate) struct SenderData {
        pub(crate) leaf: LeafIndex,
        pub(crate) generation: u32,
        pub(crate) reuse_guard: [u8; 4],
    }
}

impl SenderData {
    pub(crate) fn open(message: &PrivateMessage<'_>, secret: &Secret) -> Result<Self, Error> {
        let aad = Envelope::of(message).sender_data_aad();
        let opened =
            sender_data_key(secret, message.ciphertext).open(&aad, message.encrypted_sender_data);
        Ok(Self::decode_all(&opened.ok_or(Unreadable::SenderData)?)?)
    }

    /// The message's `PrivateMessageContent`.
    pub(crate) fn open_content(
        &self,
        message: &PrivateMessage<'_>,
        key: &AeadKey,
    ) -> Result<Vec<u8>, Unreadable> {
        let aad = Envelope::of(message).content_aad();
        key.guarded(self.reuse_guard).open(&aad, message.ciphertext).ok_or(Unreadable::Content)
    }
}

pub(crate) fn sender_data_key(secret: &Secret, ciphertext: &[u8]) -> AeadKey {
    AeadKey::derive(&secret.expander(), &ciphertext[..ciphertext.len().min(HASH_LEN)])
}
