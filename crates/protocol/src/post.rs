//! What anyone can read of a message without its keys.

use hawser_mls::{ContentType, PrivateMessage, SignatureCache, SigningKey, hash};

use crate::limits::EPOCH_RECOVERY_BYTES;
use crate::statement::Statement;
use crate::wire::Post;
use crate::{DeviceId, GroupId};

/// The part of a message that is authenticated but not hidden.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PostHeader {
    /// The epoch that it is encrypted for.
    pub epoch: u64,
    /// Its number among its seat's messages, from 1.
    pub sequence: u64,
}

/// What a message is for. Any member may ask for the secrets of epochs that it has missed, and answer,
/// whatever the group's policy on posting. Receivers hold a message to the purpose that it shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Anything but those two.
    Message,
    /// Such a request.
    Want,
    /// Such an answer, or an aside between apps. A member that cannot read one does not keep it.
    Answer,
}

impl Purpose {
    /// The purpose that a ciphertext shows.
    pub fn of(ciphertext: &[u8]) -> Self {
        let message = PrivateMessage::parse(ciphertext).ok();
        match message.and_then(|it| it.authenticated_data.get(20..)) {
            _ if ciphertext.len() > EPOCH_RECOVERY_BYTES => Self::Message,
            Some([1, ..]) => Self::Want,
            Some([2, ..]) => Self::Answer,
            _ => Self::Message,
        }
    }

    /// Adds it to [`tagged_data`].
    pub fn mark(self, mut data: Vec<u8>) -> Vec<u8> {
        data.extend((self != Self::Message).then_some(self as u8));
        data
    }

    /// The same, and signs it, for those who cannot decrypt the message and so check its purpose.
    pub fn vouch(self, data: Vec<u8>, group: GroupId, epoch: u64, key: &SigningKey) -> Vec<u8> {
        let mut data = self.mark(data);
        if self != Self::Message {
            data.extend(Statement::purpose(group, epoch, &data).sign(key));
        }
        data
    }

    /// Whether the holder of this key has signed a ciphertext's purpose, for its epoch and number.
    pub fn is_vouched(
        ciphertext: &[u8],
        group: GroupId,
        key: &[u8],
        cache: Option<&dyn SignatureCache>,
    ) -> bool {
        let Ok(message) = PrivateMessage::parse(ciphertext) else { return false };
        let (epoch, all) = (message.epoch.0, message.authenticated_data);
        let Some((data, signature)) = all.split_at_checked(21) else { return false };
        let verify = || Statement::purpose(group, epoch, data).is_signed_by(key, signature);
        let digest = hash(&[b"hawser purpose", key, &group.to_bytes(), &epoch.to_be_bytes(), all]);
        cache.map_or_else(verify, |cache| cache.verify_once(digest, &verify))
    }
}

/// The authenticated data of the message with this sequence number.
pub fn sequence_data(sequence: u64) -> [u8; 8] {
    sequence.to_be_bytes()
}

/// The same, followed by a tag by which the sender will know the message in the log, and by a
/// mark of the sender's id.
pub fn tagged_data(sequence: u64, tag: u64, sender: DeviceId) -> Vec<u8> {
    [&sequence.to_be_bytes()[..], &tag.to_be_bytes(), &mark(sender)].concat()
}

/// Whether a ciphertext says that it is not this device's. The gate refuses such a Post, so a
/// member cannot make it seem that the relay has named the wrong sender.
pub fn names_another(ciphertext: &[u8], poster: DeviceId) -> bool {
    let message = PrivateMessage::parse(ciphertext).ok();
    message.and_then(|it| it.authenticated_data.get(16..20)).is_some_and(|it| it != mark(poster))
}

/// The exclusive or of the four words of an id. A false match only turns an alarm into a flag.
pub(crate) fn mark(device: DeviceId) -> [u8; 4] {
    let id = device.to_bytes();
    std::array::from_fn(|at| id[at..].iter().step_by(4).fold(0, |sum, byte| sum ^ byte))
}

/// The tag on a ciphertext, if it has one.
pub fn tag_in(ciphertext: &[u8]) -> Option<u64> {
    let data = PrivateMessage::parse(ciphertext).ok()?.authenticated_data;
    Some(u64::from_be_bytes(*data.get(8..)?.first_chunk()?))
}

/// The sequence number in a message's authenticated data.
pub fn sequence_in(authenticated_data: &[u8]) -> Option<u64> {
    let exact = matches!(authenticated_data.len(), 8 | 16 | 20 | 21 | 85) || crate::planted("leak");
    let sequence = u64::from_be_bytes(*authenticated_data.first_chunk()?);
    (exact && sequence > 0).then_some(sequence)
}

impl Post {
    /// The header, if this is a numbered application message for the group that it names.
    pub fn header(&self) -> Option<PostHeader> {
        let message = PrivateMessage::parse(&self.ciphertext).ok()?;
        let sequence = sequence_in(message.authenticated_data)?;
        (message.content_type == ContentType::Application
            && message.group_id == self.group.to_bytes())
        .then_some(PostHeader { epoch: message.epoch.0, sequence })
    }
}
