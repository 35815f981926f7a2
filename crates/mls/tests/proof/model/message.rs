//! Framing (§6): signed content, sent in the clear or encrypted from the secret tree (§9).

use ed25519_dalek::SigningKey;

use super::crypto::{Cipher, expand, extract, fresh, reference, sign};
use super::group::Model;
use super::proposal::Proposal;
use super::wire::{Edit, Reader, cat, envelope, opaque};

pub(crate) const PUBLIC: u8 = 1;
pub(crate) const PRIVATE: u8 = 2;

pub(crate) const APPLICATION: u8 = 1;
pub(crate) const PROPOSAL: u8 = 2;
pub(crate) const COMMIT: u8 = 3;

#[derive(Clone, Copy)]
pub(crate) enum Sender {
    Member(u32),
    External(u32),
    NewMemberProposal,
    NewMemberCommit,
}

/// A `FramedContent`, and all else that goes into its signature.
#[derive(Clone)]
pub(crate) struct Frame {
    pub(crate) wire_format: u8,
    pub(crate) group_id: Vec<u8>,
    pub(crate) epoch: u64,
    pub(crate) sender: Sender,
    pub(crate) aad: Vec<u8>,
    pub(crate) content_type: u8,
    pub(crate) content: Vec<u8>,
    pub(crate) context: Vec<u8>,
    pub(crate) signer: SigningKey,
}

impl Frame {
    /// The wire format and the content, as they are hashed and signed.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let sender = match self.sender {
            Sender::Member(index) => cat![[1], index.to_be_bytes()],
            Sender::External(index) => cat![[2], index.to_be_bytes()],
            Sender::NewMemberProposal => vec![3],
            Sender::NewMemberCommit => vec![4],
        };
        let place = cat![opaque(&self.group_id), self.epoch.to_be_bytes(), sender];
        cat![[0, self.wire_format], place, opaque(&self.aad), [self.content_type], self.content]
    }

    fn to_be_signed(&self) -> Vec<u8> {
        match self.sender {
            Sender::Member(_) | Sender::NewMemberCommit => {
                cat![[0, 1], self.encode(), self.context]
            }
            _ => cat![[0, 1], self.encode()],
        }
    }

    /// The signature, encoded as a vector.
    pub(crate) fn signature(&self) -> Vec<u8> {
        opaque(&sign(&self.signer, "FramedContentTBS", &self.to_be_signed()))
    }
}

/// The content type of a well-formed public message.
pub(crate) fn content_type(message: &[u8]) -> u8 {
    let mut input = Reader(&message[4..]);
    input.opaque();
    let sender_type = input.take(9)[8];
    input.take(if sender_type <= 2 { 4 } else { 0 });
    input.opaque();
    input.take(1)[0]
}

/// A proposal that was sent in a message of its own.
#[derive(Clone)]
pub(crate) struct Proposed {
    pub(crate) sender: Sender,
    pub(crate) proposal: Proposal,
    pub(crate) reference: Vec<u8>,
    pub(crate) message: Vec<u8>,
}

/// How a private message is to be encrypted.
#[derive(Default)]
pub(crate) struct Sealing<'a> {
    pub(crate) generation: u32,
    /// Edits the `PrivateMessageContent`, which has no padding.
    pub(crate) plaintext: Edit<'a, Vec<u8>>,
    pub(crate) sender_data: Edit<'a, Vec<u8>>,
}

/// The secrets from the root of a secret tree `width` leaves wide down to `leaf`.
pub(crate) fn descend(encryption_secret: &[u8], width: u32, leaf: u32) -> Vec<Vec<u8>> {
    let mut secrets = vec![encryption_secret.to_vec()];
    for level in (0..width.ilog2()).rev() {
        let side: &[u8] = if leaf >> level & 1 == 0 { b"left" } else { b"right" };
        secrets.push(expand(&secrets[secrets.len() - 1], "tree", side, 32));
    }
    secrets
}

/// The ratchet secret of `generation`, from the secret of a leaf.
pub(crate) fn ratchet(leaf_secret: &[u8], content_type: u8, generation: u32) -> Vec<u8> {
    let label = if content_type == APPLICATION { "application" } else { "handshake" };
    (0..generation).fold(expand(leaf_secret, label, &[], 32), |secret, step| {
        expand(&secret, "secret", &step.to_be_bytes(), 32)
    })
}

impl Model {
    /// Public content from `sender`, to be signed with the key at its leaf if it has one.
    pub(crate) fn frame(&self, sender: Sender, content_type: u8, content: Vec<u8>) -> Frame {
        let leaf = match sender {
            Sender::Member(index) => self.tree.leaves.get(index as usize).cloned().flatten(),
            _ => None,
        };
        Frame {
            wire_format: PUBLIC,
            group_id: self.context.group_id.clone(),
            epoch: self.context.epoch,
            sender,
            aad: vec![],
            content_type,
            content,
            context: self.context.encode(),
            signer: leaf.unwrap_or_else(|| self.stranger()).signer,
        }
    }

    /// Puts `frame` and its `FramedContentAuthData` into the wire format that it was signed for.
    pub(crate) fn protect(&self, frame: &Frame, auth: &[u8]) -> Vec<u8> {
        if frame.wire_format == PRIVATE {
            return self.seal(frame, auth, &Sealing::default());
        }
        let tag = match frame.sender {
            Sender::Member(_) => {
                opaque(&extract(&self.secret("membership"), &cat![frame.to_be_signed(), auth]))
            }
            _ => vec![],
        };
        cat![[0, 1], frame.encode(), auth, tag]
    }

    pub(crate) fn seal(&self, frame: &Frame, auth: &[u8], sealing: &Sealing) -> Vec<u8> {
        let Sender::Member(leaf) = frame.sender else { panic!("only members encrypt") };
        let (generation, guard) = (sealing.generation, &fresh()[..4]);
        let secrets = descend(&self.secret("encryption"), self.tree.leaves.len() as u32, leaf);
        let secret = ratchet(&secrets[secrets.len() - 1], frame.content_type, generation);
        let mut cipher = Cipher::new(&secret, &generation.to_be_bytes());
        cipher.nonce.iter_mut().zip(guard).for_each(|(byte, guard)| *byte ^= guard);

        let head = cat![opaque(&frame.group_id), frame.epoch.to_be_bytes(), [frame.content_type]];
        let aad = cat![head, opaque(&frame.aad)];
        let ciphertext = cipher.seal(&aad, &sealing.plaintext.apply(cat![frame.content, auth]));
        let sender = cat![leaf.to_be_bytes(), generation.to_be_bytes(), guard];
        let sender =
            Cipher::new(&self.secret("sender data"), &ciphertext[..ciphertext.len().min(32)])
                .seal(&head, &sealing.sender_data.apply(sender));
        envelope(PRIVATE, &cat![aad, opaque(&sender), opaque(&ciphertext)])
    }

    /// The frame of an application message.
    pub(crate) fn text(&self, leaf: u32, text: &[u8]) -> Frame {
        Frame {
            wire_format: PRIVATE,
            ..self.frame(Sender::Member(leaf), APPLICATION, opaque(text))
        }
    }

    pub(crate) fn say(&self, leaf: u32, generation: u32, text: &[u8]) -> Vec<u8> {
        let frame = self.text(leaf, text);
        self.seal(&frame, &frame.signature(), &Sealing { generation, ..Sealing::default() })
    }

    pub(crate) fn propose(&self, leaf: u32, proposal: Proposal) -> Proposed {
        self.propose_as(Sender::Member(leaf), proposal, |_| ())
    }

    /// A proposal whose frame is changed before it is signed.
    pub(crate) fn propose_as(
        &self,
        sender: Sender,
        proposal: Proposal,
        change: impl Fn(&mut Frame),
    ) -> Proposed {
        let mut frame = self.frame(sender, PROPOSAL, proposal.encode());
        change(&mut frame);
        let auth = frame.signature();
        let reference = reference("Proposal Reference", &cat![frame.encode(), auth]);
        Proposed { sender, proposal, reference, message: self.protect(&frame, &auth) }
    }
}
