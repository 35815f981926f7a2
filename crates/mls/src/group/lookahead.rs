//! Decrypting messages that a member has yet to read, so that other threads can check their
//! signatures in batches, and the member then has only to wipe their keys.

use rand_core::CryptoRng;

use super::messages::{Decrypted, Opened};
use super::pending::Held;
use super::state::Group;
use crate::codec::{Encode, Reader};
use crate::error::Malformed;
use crate::public::ValidatedCommit;
use crate::secrets::Step;
use crate::suite::{Claim, Digest};
use crate::wire::{CONTENT_LABEL, WireFormat, content_to_sign};

/// A sender that skips more keys is left to the member, which keeps a budget for that.
const GENERATION_GAP: u32 = 4;
/// A larger group context is not worth copying for each message.
const CONTEXT_BYTES: usize = 16 << 10;

/// A copy of a member that decrypts without verifying, and shows nothing of what it decrypts.
pub struct Lookahead(Group);

/// A message that has been decrypted. It holds its key, and shows nothing until it is [opened](Group::open_verified).
pub struct Unverified {
    context: Digest,
    message: Decrypted,
    step: Step,
}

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

    /// Decrypts a message and adds its signature to a batch, or does neither.
    pub fn collect(
        &mut self,
        message: &[u8],
        batch: &mut SignatureBatch,
    ) -> Option<Box<Unverified>> {
        let mut digest = Digest::default();
        let opened =
            self.0.open_with(message, GENERATION_GAP, |context, key, content, signature| {
                let fits = context.encoded.len() <= CONTEXT_BYTES;
                if fits {
                    digest = context.digest;
                    key.as_bytes().encode(&mut batch.0);
                    (&context.encoded[..], (content, signature)).encode(&mut batch.0);
                }
                fits
            });
        let opened = opened.ok()?;
        Some(Box::new(Unverified {
            context: digest,
            step: opened.step.clone(),
            message: opened.accept(),
        }))
    }
}

impl Group {
    /// Whether this message is under the very key that its sender's ratchet gives next.
    pub fn is_next(&self, it: &Unverified) -> bool {
        let keys =
            self.epochs.get(it.message.epoch).filter(|keys| keys.context.digest == it.context);
        keys.is_some_and(|keys| keys.secret_tree.is_next(&it.step))
            && it.message.sender.leaf() != self.own_leaf()
    }

    /// What [`Self::open`] would give for a message that [is next](Self::is_next), and otherwise `None`.
    /// **The caller must have found its signature valid,** by [`SignatureBatch::verify`].
    pub fn open_verified(&mut self, it: Box<Unverified>) -> Option<Opened<'_>> {
        let limits = self.is_next(&it).then(|| self.limits().ratchet())?;
        let tree = &mut self.epochs.get_mut(it.message.epoch)?.secret_tree;
        // A clone, so that the box wipes its own.
        Some(Opened { step: it.step.clone(), message: it.message, tree, limits })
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

    /// Whether each signature is valid, in order. No signer may be able to foresee `rng`.
    pub fn verify(&self, rng: &mut dyn CryptoRng) -> Vec<bool> {
        let mut reader = Reader::new(&self.0);
        Claim::which_hold(&Vec::from_iter(std::iter::from_fn(|| read_claim(&mut reader).ok())), rng)
    }
}

fn read_claim(reader: &mut Reader<'_>) -> Result<Option<Claim>, Malformed> {
    let (key, context) = (reader.array()?, reader.opaque()?);
    let (content, signature) = (reader.opaque()?, reader.opaque()?);
    let signed = content_to_sign(WireFormat::PrivateMessage, content, context);
    Ok(Claim::new(&key, CONTENT_LABEL, &signed, signature))
}
