//! The part of a message that MLS made.

use bytes::Bytes;
use hawser_mls::hash;
use prost::encoding::encoded_len_varint;

use super::{put_number, take_array};
use crate::fields::take_number;
use crate::wire::{Post, Request, request::Kind};
use crate::{GroupId, tag_in};

/// `mls10`, `mls_private_message`, and the length of the group's id.
const START: [u8; 5] = [0, 1, 0, 2, 16];
/// `application`, and the length of the authenticated data.
const APPLICATION: [u8; 2] = [1, 20];
const SENDER_DATA_BYTES: usize = 28;
/// All that comes before the encrypted content's length.
const HEADER_BYTES: usize = START.len() + 16 + 8 + APPLICATION.len() + 20 + 1 + SENDER_DATA_BYTES;

/// An MLSMessage in the usual form: an application message whose authenticated data is a sequence
/// number, a tag and a mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ciphertext<'a> {
    pub(super) group: GroupId,
    pub(super) epoch: u64,
    pub(super) sequence: u64,
    tag: [u8; 8],
    pub(super) mark: [u8; 4],
    sender_data: &'a [u8],
    content: &'a [u8],
}

impl<'a> Ciphertext<'a> {
    #[inline]
    pub(super) fn parse(mut message: &'a [u8]) -> Option<Self> {
        let rest = &mut message;
        *rest = rest.strip_prefix(&START)?;
        let group = GroupId::from_bytes(take_array(rest)?);
        let epoch = u64::from_be_bytes(take_array(rest)?);
        *rest = rest.strip_prefix(&APPLICATION)?;
        let sequence = u64::from_be_bytes(take_array(rest)?);
        let (tag, mark) = (take_array(rest)?, take_array(rest)?);
        *rest = rest.strip_prefix(&[SENDER_DATA_BYTES as u8])?;
        let sender_data = rest.split_off(..SENDER_DATA_BYTES)?;
        let (length, content) = rest.split_at_checked(1 << (rest.first()? >> 6))?;
        let (expected, start) = vector_length(content.len());
        let message = Self { group, epoch, sequence, tag, mark, sender_data, content };
        (*length == expected[start..]).then_some(message)
    }

    pub(super) fn encoded_len(&self) -> usize {
        HEADER_BYTES + 4 - vector_length(self.content.len()).1 + self.content.len()
    }

    #[inline]
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let (length, start) = vector_length(self.content.len());
        out.extend_from_slice(&START);
        out.extend_from_slice(&self.group.to_bytes());
        out.extend_from_slice(&self.epoch.to_be_bytes());
        out.extend_from_slice(&APPLICATION);
        out.extend_from_slice(&self.sequence.to_be_bytes());
        out.extend_from_slice(&self.tag);
        out.extend_from_slice(&self.mark);
        out.push(SENDER_DATA_BYTES as u8);
        out.extend_from_slice(self.sender_data);
        out.extend_from_slice(&length[start..]);
        out.extend_from_slice(self.content);
    }

    pub(super) fn to_bytes(self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.encoded_len());
        self.encode(&mut bytes);
        bytes.into()
    }

    pub(super) fn packed_len(&self) -> usize {
        let numbers = encoded_len_varint(self.epoch) + encoded_len_varint(self.sequence);
        numbers + self.tag.len() + SENDER_DATA_BYTES + self.content.len()
    }

    /// Leaves out the group and the mark. Nothing can follow it, as it does not give its length.
    #[inline]
    pub(super) fn pack(&self, out: &mut Vec<u8>) {
        put_number(self.epoch, out);
        put_number(self.sequence, out);
        out.extend_from_slice(&self.tag);
        out.extend_from_slice(self.sender_data);
        out.extend_from_slice(self.content);
    }

    #[inline]
    pub(super) fn unpack(group: GroupId, mark: [u8; 4], mut packed: &'a [u8]) -> Option<Self> {
        let rest = &mut packed;
        let (epoch, sequence, tag) = (take_number(rest)?, take_number(rest)?, take_array(rest)?);
        let (sender_data, content) = rest.split_at_checked(SENDER_DATA_BYTES)?;
        Some(Self { group, epoch, sequence, tag, mark, sender_data, content })
    }
}

/// The length of a vector (RFC 9420, §2.1.2), as these bytes from this index on.
fn vector_length(len: usize) -> ([u8; 4], usize) {
    let (prefix, start) = match len {
        ..0x40 => (0, 3),
        0x40..0x4000 => (0x4000, 2),
        _ => (0x8000_0000, 0),
    };
    ((len as u32 | prefix).to_be_bytes(), start)
}

/// All that a sender needs of its own ciphertext, which it cannot decrypt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Summary {
    /// Says which of its messages this is.
    pub tag: Option<u64>,
    /// The start of the ciphertext's SHA-256. Says which encryption of that message this is.
    pub digest: [u8; 8],
}

impl Summary {
    /// No ciphertext is this short.
    pub(super) const BYTES: usize = 16;

    /// That of a ciphertext, or of what an unpacked echo has in its place.
    pub fn of(ciphertext: &[u8]) -> Self {
        if let (&[tag, digest], []) = ciphertext.as_chunks() {
            return Self { tag: Some(u64::from_be_bytes(tag)), digest };
        }
        let digest = hash(&[ciphertext]);
        Self { tag: tag_in(ciphertext), digest: std::array::from_fn(|at| digest[at]) }
    }

    pub(super) fn encode(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.tag.unwrap_or_default().to_be_bytes());
        out.extend_from_slice(&self.digest);
    }
}

impl Request {
    /// Packs it if it is a Post in the usual form, with no mentions.
    #[must_use]
    pub fn packed(self) -> Self {
        let Some(Kind::Post(post)) = &self.kind else { return self };
        let is_usual = |it: &Ciphertext| it.group == post.group && post.mentions.is_empty();
        let Some(ciphertext) = Ciphertext::parse(&post.ciphertext).filter(is_usual) else {
            return self;
        };
        let mut packed = Vec::with_capacity(post.ciphertext.len());
        packed.push(post.alert.into());
        packed.extend_from_slice(&post.group.to_bytes());
        packed.extend_from_slice(&ciphertext.mark);
        ciphertext.pack(&mut packed);
        Self { kind: Some(Kind::PackedPost(packed.into())) }
    }

    /// Undoes [`Self::packed`]. `None` if it is a packed Post that is cut short.
    pub fn unpacked(self) -> Option<Self> {
        let Some(Kind::PackedPost(packed)) = &self.kind else { return Some(self) };
        let rest = &mut &packed[..];
        let ([alert], group) = (take_array(rest)?, GroupId::from_bytes(take_array(rest)?));
        let ciphertext = Ciphertext::unpack(group, take_array(rest)?, rest)?.to_bytes();
        Some(Post { group, ciphertext, alert: alert != 0, mentions: Vec::new() }.into())
    }
}
