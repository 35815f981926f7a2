//! The group context (§8.1), encoded and hashed once for all who use it, and the transcript (§8.2).

use std::ops::Deref;
use std::sync::Arc;

use crate::codec::Encode;
use crate::suite::{Digest, hash};
use crate::wire::{GroupContext, WireFormat};

#[derive(Debug)]
pub(crate) struct Context {
    fields: GroupContext,
    pub(crate) encoded: Vec<u8>,
    pub(crate) digest: Digest,
}

impl Context {
    pub(crate) fn new(fields: GroupContext) -> Arc<Self> {
        let encoded = fields.encoded();
        Arc::new(Self { fields, digest: hash(&[&encoded]), encoded })
    }
}

impl Deref for Context {
    type Target = GroupContext;

    fn deref(&self) -> &GroupContext {
        &self.fields
    }
}

/// `content` is the commit's encoded `FramedContent`.
pub(crate) fn confirmed_transcript_hash(
    interim: &[u8],
    content: &[u8],
    signature: &[u8],
) -> Digest {
    hash(&[interim, &WireFormat::PublicMessage.encoded(), content, &signature.encoded()])
}

pub(crate) fn interim_transcript_hash(confirmed: &[u8], confirmation_tag: &[u8]) -> Digest {
    hash(&[confirmed, &confirmation_tag.encoded()])
}
