//! Finding the signatures of messages that a member has yet to read, so that other threads can
//! check them in batches.
//!
//! Nothing here can make a member accept a message. It yields only digests for a
//! [`SignatureCache`](super::SignatureCache), each of which covers a key, a signature and all that is signed.

use rand_core::CryptoRng;

use super::messages::signature_digest;
use super::pending::Held;
use super::state::Group;
use crate::codec::{Encode, Reader};
use crate::error::Malformed;
use crate::public::ValidatedCommit;
use crate::suite::{Claim, Digest};
use crate::wire::{CONTENT_LABEL, WireFormat, content_to_sign};

/// A sender that skips more keys is left to the member, which keeps a budget for that.
const GENERATION_GAP: u32 = 4;
/// A larger group context is not worth copying for each message.
const CONTEXT_BYTES: usize = 16 << 10;

/// A copy of a member that decrypts without verifying, and shows nothing of what it decrypts.
pub struct Lookahead(Group);

/// Messages' signatures that are to be checked together. It holds their plaintexts, and no secret key.
#[derive(Default)]
pub struct SignatureBatch(Vec<u8>);

impl Lookahead {
    /// Begins where this member is.
    pub fn new(member: &Group) -> Self {
        Self(member.clone())
    }

    /// Follows a commit. Returns whether it could.
    pub fn apply(&mut self, commit: &ValidatedCommit, held: Held<'_>) -> bool {
        self.0.apply(commit, held).unwrap_or(false)
    }

    /// Adds a message's signature to a batch. Returns whether it could.
    pub fn collect(&mut self, message: &[u8], batch: &mut SignatureBatch) -> bool {
        let opened =
            self.0.open_with(message, GENERATION_GAP, |context, key, content, signature| {
                let fits = context.encoded.len() <= CONTEXT_BYTES;
                if fits {
                    (&context.digest, key.as_bytes()).encode(&mut batch.0);
                    (&context.encoded[..], (content, signature)).encode(&mut batch.0);
                }
                fits
            });
        opened.map(|it| it.accept()).is_ok()
    }
}

impl SignatureBatch {
    /// The batch that gave these bytes.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }

    /// For sending it to a worker that shares no memory.
    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }

    /// How much memory it takes.
    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    /// The digests of the signatures that are valid, in order. No signer may be able to foresee `rng`.
    pub fn verify(&self, rng: &mut dyn CryptoRng) -> Vec<Digest> {
        let mut reader = Reader::new(&self.0);
        let signatures = std::iter::from_fn(|| read_signature(&mut reader).ok()).flatten();
        let (digests, claims): (Vec<_>, Vec<_>) = signatures.unzip();
        let verdicts = digests.into_iter().zip(Claim::which_hold(&claims, rng));
        verdicts.filter_map(|(digest, holds)| holds.then_some(digest)).collect()
    }
}

fn read_signature(reader: &mut Reader<'_>) -> Result<Option<(Digest, Claim)>, Malformed> {
    let (context_digest, key) = (reader.array()?, reader.array()?);
    let (context, content, signature) = (reader.opaque()?, reader.opaque()?, reader.opaque()?);
    let signed = content_to_sign(WireFormat::PrivateMessage, content, context);
    let claim = Claim::new(&key, CONTENT_LABEL, &signed, signature);
    Ok(claim.map(|claim| (signature_digest(&context_digest, &key, content, signature), claim)))
}
