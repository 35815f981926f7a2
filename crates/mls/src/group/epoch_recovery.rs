//! Reading an epoch that a member could not enter, given its epoch secret. This is not in RFC 9420.
//!
//! A member that enters an epoch can keep its secret for the others in two forms, neither of which
//! it can open itself: [masked](Head::mask) by the epoch before, or [sealed](Head::seal) to a leaf.
//! Secrets cross this interface as [`SecretBytes`], and one of the wrong length opens nothing.

use std::sync::Arc;

use rand_core::CryptoRng;

use super::epochs::Limits;
use super::messages::{framed_content, split_body};
use super::pending::{PendingCommit, UpdateSecret};
use super::state::Group;
use crate::codec::{Decode, Encode};
use crate::error::{Error, Violation};
use crate::public::{Context, PublicGroup};
use crate::secrets::{
    Envelope, EpochSecrets, KeyPackageSecrets, KeySchedule, SecretTree, SenderData, node_key_pair,
};
use crate::suite::{
    Digest, HpkePrivateKey, HpkePublicKey, Secret, SecretBytes, SignaturePublicKey, hash,
};
use crate::tree::PathProof;
use crate::wire::{
    CONTENT_LABEL, ContentType, GroupContext, LeafIndex, LeafNode, PrivateMessage, WireFormat,
    content_to_sign,
};

const LINK_LABEL: &[u8] = b"hawser link";
const EPOCH_LABEL: &str = "hawser epoch";
const ANSWER_LABEL: &str = "hawser answer";
const KEM_OUTPUT_LEN: usize = 32;

/// A private key and its public key.
pub type KeyPair = (SecretBytes, Digest);

impl Group {
    /// The secret of the epoch that has just been entered, once. It is never saved, and a caller
    /// that has no use for it should take it all the same, so that it is wiped.
    pub fn take_epoch_secret(&mut self) -> Option<SecretBytes> {
        self.fresh.take().map(|it| copy(it.expose()))
    }

    /// The exporter value that masks the next epoch's secret.
    pub fn link(&self) -> SecretBytes {
        link(&self.secrets)
    }

    /// The private key of this member's leaf.
    pub fn leaf_secret(&self) -> SecretBytes {
        copy(self.keys.leaf_key().expose())
    }

    /// Every key of the tree that this member holds, from its leaf's up, and a proof for [`verify_path`].
    pub fn path_keys(&self) -> Option<(Vec<KeyPair>, Vec<u8>)> {
        let proof = self.public.tree().prove_path(self.keys.leaf())?;
        let pair = |(level, public): (u32, &[u8])| {
            Some((copy(self.keys.get(level)?.expose()), public.try_into().ok()?))
        };
        Some((proof.keys().map(pair).collect::<Option<_>>()?, proof.encoded()))
    }
}

impl PendingCommit {
    /// The private key of the leaf that it gives its author, if this is the public one.
    pub fn leaf_secret(&self, key: &[u8]) -> Option<SecretBytes> {
        let (private, public) = node_key_pair(&self.leaf_secret);
        (public.as_bytes() == key).then(|| copy(private.expose()))
    }
}

impl UpdateSecret {
    /// The private key of the leaf that it proposes.
    pub fn leaf_secret(&self) -> SecretBytes {
        copy(self.private_key.expose())
    }
}

impl KeyPackageSecrets {
    /// The private key of its leaf.
    pub fn leaf_secret(&self) -> SecretBytes {
        copy(self.leaf_key().expose())
    }

    /// The key that opens its Welcome.
    pub fn init_key_pair(&self) -> Option<KeyPair> {
        Some((copy(self.init_key().expose()), self.key_package().init_key[..].try_into().ok()?))
    }
}

/// The public facts of an epoch by which its secret is checked and its messages are read: its
/// confirmation tag, the depth of its tree, and its encoded context.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Head(pub Vec<u8>);

impl Head {
    /// That of a group's current epoch.
    pub fn of(public: &PublicGroup) -> Self {
        let depth = [public.depth() as u8];
        Self([&public.confirmation_tag()[..], &depth, &public.context().encoded].concat())
    }

    /// Hides this epoch's secret under the link of the epoch before.
    pub fn mask(&self, link: &[u8], epoch_secret: &[u8]) -> Option<Digest> {
        Some(*self.pad(link, epoch_secret)?.expose())
    }

    /// Undoes [`Self::mask`]. It fails unless the result matches the confirmation tag.
    pub fn unmask(&self, link: &[u8], masked: &Digest) -> Option<Past> {
        self.confirm(self.pad(link, masked)?.expose())
    }

    /// Encrypts this epoch's secret to each leaf key that the returned function is given.
    pub fn seal<'a>(
        &self,
        epoch_secret: &'a [u8],
    ) -> impl Fn(&[u8], &mut dyn CryptoRng) -> Option<Vec<u8>> + use<'a> {
        let context = hash(&[&self.0]);
        move |key, rng| seal(key, EPOCH_LABEL, &context, epoch_secret, rng)
    }

    /// Undoes [`Self::seal`]. It fails unless the result matches the confirmation tag.
    pub fn unseal(&self, leaf_secret: &[u8], sealed: &[u8]) -> Option<Past> {
        self.confirm(&open(leaf_secret, EPOCH_LABEL, &hash(&[&self.0]), sealed)?)
    }

    /// The epoch's keys, if this is the secret that its confirmation tag was made with.
    pub fn confirm(&self, epoch_secret: &[u8]) -> Option<Past> {
        let (tag, [depth, context @ ..]) = self.0.split_first_chunk()? else { return None };
        let depth = Some(u32::from(*depth)).filter(|it| *it <= crate::tree::MAX_LEAVES.ilog2())?;
        let context = Context::new(GroupContext::decode_all(context).ok()?);
        let schedule = KeySchedule::from_epoch_secret(&secret(epoch_secret)?, &context);
        let (secrets, messages) = schedule.confirm(tag).ok()?;
        Some(Past {
            context,
            sender_data_secret: messages.sender_data_secret,
            secret_tree: SecretTree::new(&messages.encryption_secret, depth),
            link: link(&secrets),
            secret: copy(epoch_secret),
        })
    }

    /// The head holds the confirmation tag, so no pad is used for two secrets.
    fn pad(&self, link: &[u8], bytes: &[u8]) -> Option<Secret> {
        let (pad, bytes) = (secret(link)?.expand(b"mask", &hash(&[&self.0])), secret(bytes)?);
        let pairs = bytes.expose().iter().zip(pad.expose());
        Some(Secret::filled(|out| out.iter_mut().zip(pairs).for_each(|(it, (a, b))| *it = a ^ b)))
    }
}

/// An epoch that can be read, and not written in.
#[derive(Debug)]
pub struct Past {
    context: Arc<Context>,
    sender_data_secret: Secret,
    secret_tree: SecretTree,
    /// See [`Group::link`].
    pub link: SecretBytes,
    /// What [`Head::confirm`] makes it from.
    pub secret: SecretBytes,
}

impl Past {
    /// See [`Group::generations_skipped_by`].
    pub fn generations_skipped_by(&self, message: &[u8]) -> Option<u32> {
        let message = PrivateMessage::parse(message).ok()?;
        let data = SenderData::open(&message, &self.sender_data_secret).ok()?;
        data.generation.checked_sub(self.secret_tree.next_generation(data.leaf))
    }

    /// The plaintext of a message, if the member at this leaf signed it with this key.
    pub fn decrypt(
        &mut self,
        message: &[u8],
        leaf: LeafIndex,
        key: &SignaturePublicKey,
        limits: Limits,
    ) -> Result<Vec<u8>, Error> {
        let message = PrivateMessage::parse(message)?;
        if (message.group_id, message.epoch) != (&self.context.group_id[..], self.context.epoch) {
            return Err(Error::WrongGroup);
        }
        let data = SenderData::open(&message, &self.sender_data_secret)?;
        if data.leaf != leaf || message.content_type != ContentType::Application {
            return Err(Violation::UnknownSender.into());
        }
        let step = self.secret_tree.prepare(leaf, data.generation, limits.ratchet())?;
        let body = data.open_content(&message, &step.key)?;
        let (plaintext, signature) = split_body(&body)?;
        let content = framed_content(&Envelope::of(&message), leaf, plaintext);
        let signed = content_to_sign(WireFormat::PrivateMessage, &content, &self.context.encoded);
        if !key.verify(CONTENT_LABEL, &signed, signature) {
            return Err(Violation::MessageSignature.into());
        }
        self.secret_tree.consume(step, limits.ratchet());
        Ok(plaintext.to_vec())
    }
}

/// A new key, to which answers are sealed.
pub fn key_pair(rng: &mut dyn CryptoRng) -> KeyPair {
    let (private, public) = HpkePrivateKey::generate(rng);
    exposed(&private, &public)
}

/// A key that only those who have had this [link](Group::link) can derive.
pub fn link_key_pair(link: &[u8]) -> Option<KeyPair> {
    let (private, public) = HpkePrivateKey::derive(&secret(link)?.derive(b"anchor"));
    Some(exposed(&private, &public))
}

/// The leaf and the public keys in a proof by [`Group::path_keys`], if it is of the tree with this hash.
pub fn verify_path(proof: &[u8], tree_hash: &[u8]) -> Option<(LeafNode, Vec<Digest>)> {
    let proof = PathProof::decode_all(proof).ok().filter(|it| it.leads_to(tree_hash))?;
    let keys = proof.keys().map(|(_, key)| key.try_into().ok()).collect::<Option<_>>()?;
    Some((proof.node, keys))
}

fn exposed(private: &HpkePrivateKey, public: &HpkePublicKey) -> KeyPair {
    (copy(private.expose()), std::array::from_fn(|at| public.as_bytes()[at]))
}

/// Encrypts an answer to the public key of a [`key_pair`].
pub fn seal_answer(key: &Digest, plaintext: &[u8], rng: &mut dyn CryptoRng) -> Option<Vec<u8>> {
    seal(key, ANSWER_LABEL, &[], plaintext, rng)
}

/// Undoes [`seal_answer`].
pub fn open_answer(private_key: &[u8], sealed: &[u8]) -> Option<SecretBytes> {
    open(private_key, ANSWER_LABEL, &[], sealed)
}

fn seal(
    key: &[u8],
    label: &str,
    context: &[u8],
    plaintext: &[u8],
    rng: &mut dyn CryptoRng,
) -> Option<Vec<u8>> {
    let (kem_output, sealed) = HpkePublicKey::parse(key)?.seal(label, context, plaintext, rng)?;
    Some([kem_output, sealed].concat())
}

fn open(private_key: &[u8], label: &str, context: &[u8], sealed: &[u8]) -> Option<SecretBytes> {
    let scalar = secret(private_key)?;
    let encoded = SecretBytes::written(Secret::ENCODED_LEN, |out| scalar.encode(out));
    let (kem_output, ciphertext) = sealed.split_at_checked(KEM_OUTPUT_LEN)?;
    HpkePrivateKey::decode_all(&encoded).ok()?.open(label, context, kem_output, ciphertext)
}

fn link(secrets: &EpochSecrets) -> SecretBytes {
    copy(Secret::filled(|out| secrets.export(LINK_LABEL, &[], out)).expose())
}

fn secret(bytes: &[u8]) -> Option<Secret> {
    (bytes.len() == size_of::<Digest>()).then(|| Secret::filled(|out| out.copy_from_slice(bytes)))
}

fn copy(bytes: &[u8]) -> SecretBytes {
    bytes.to_vec().into()
}
