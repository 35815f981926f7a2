//! Leaf nodes (§7.2) and key packages (§10).

use ed25519_dalek::SigningKey;

use super::crypto::{fresh_key, reference, sign, signer};
use super::wire::{Extension, Reader, cat, codes, envelope, extensions, opaque};

/// An extension type from the private range, which every leaf here supports unless altered.
pub(crate) const TOPIC: u16 = 0xF0A1;

#[derive(Clone, PartialEq)]
pub(crate) enum Source {
    KeyPackage { not_before: u64, not_after: u64 },
    Update,
    Commit { parent_hash: Vec<u8> },
}

#[derive(Clone)]
pub(crate) struct Leaf {
    pub(crate) encryption_key: Vec<u8>,
    pub(crate) signature_key: Vec<u8>,
    pub(crate) credential_type: u16,
    /// A basic credential's identity, or an X.509 credential's encoded certificates.
    pub(crate) credential: Vec<u8>,
    pub(crate) versions: Vec<u16>,
    pub(crate) suites: Vec<u16>,
    pub(crate) extension_types: Vec<u16>,
    pub(crate) proposal_types: Vec<u16>,
    pub(crate) credential_types: Vec<u16>,
    pub(crate) source: Source,
    pub(crate) extensions: Vec<Extension>,
    pub(crate) signature: Vec<u8>,
    /// The owner's private key. For a member under test it is some other key.
    pub(crate) signer: SigningKey,
}

impl Leaf {
    /// A signed leaf for a key package that is valid for a day each side of `now`.
    pub(crate) fn new(identity: &[u8], now: u64) -> Self {
        let signer = signer();
        let mut leaf = Self {
            encryption_key: fresh_key(),
            signature_key: signer.verifying_key().to_bytes().to_vec(),
            credential_type: 1,
            credential: identity.to_vec(),
            versions: vec![1],
            suites: vec![1],
            extension_types: vec![TOPIC],
            proposal_types: vec![],
            credential_types: vec![1],
            source: Source::KeyPackage { not_before: now - 86_400, not_after: now + 86_400 },
            extensions: vec![],
            signature: vec![],
            signer,
        };
        leaf.sign(&[], 0);
        leaf
    }

    pub(crate) fn take_signature_key_of(&mut self, other: &Leaf) {
        self.signature_key = other.signature_key.clone();
        self.signer = other.signer.clone();
    }

    pub(crate) fn sign(&mut self, group_id: &[u8], index: u32) {
        let place = match self.source {
            Source::KeyPackage { .. } => vec![],
            _ => cat![opaque(group_id), index.to_be_bytes()],
        };
        self.signature = sign(&self.signer, "LeafNodeTBS", &cat![self.body(), place]);
    }

    fn body(&self) -> Vec<u8> {
        let source = match &self.source {
            Source::KeyPackage { not_before, not_after } => {
                cat![[1], not_before.to_be_bytes(), not_after.to_be_bytes()]
            }
            Source::Update => vec![2],
            Source::Commit { parent_hash } => cat![[3], opaque(parent_hash)],
        };
        cat![
            opaque(&self.encryption_key),
            opaque(&self.signature_key),
            self.credential_type.to_be_bytes(),
            opaque(&self.credential),
            codes(&self.versions),
            codes(&self.suites),
            codes(&self.extension_types),
            codes(&self.proposal_types),
            codes(&self.credential_types),
            source,
            extensions(&self.extensions),
        ]
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        cat![self.body(), opaque(&self.signature)]
    }

    pub(crate) fn read(input: &mut Reader) -> Self {
        Self {
            encryption_key: input.opaque(),
            signature_key: input.opaque(),
            credential_type: input.number(2) as u16,
            credential: input.opaque(),
            versions: input.codes(),
            suites: input.codes(),
            extension_types: input.codes(),
            proposal_types: input.codes(),
            credential_types: input.codes(),
            source: match input.number(1) {
                1 => Source::KeyPackage { not_before: input.number(8), not_after: input.number(8) },
                2 => Source::Update,
                _ => Source::Commit { parent_hash: input.opaque() },
            },
            extensions: input.extensions(),
            signature: input.opaque(),
            signer: signer(),
        }
    }

    /// Replaces the credential by an X.509 one, and lists that type as supported.
    pub(crate) fn use_x509(&mut self) {
        self.credential_type = 2;
        self.credential = opaque(b"certificate");
        self.credential_types.push(2);
    }
}

#[derive(Clone)]
pub(crate) struct KeyPackage {
    pub(crate) version: u16,
    pub(crate) suite: u16,
    pub(crate) init_key: Vec<u8>,
    pub(crate) leaf: Leaf,
    pub(crate) extensions: Vec<Extension>,
    pub(crate) signature: Vec<u8>,
}

impl KeyPackage {
    pub(crate) fn new(leaf: Leaf) -> Self {
        let init_key = fresh_key();
        Self { version: 1, suite: 1, init_key, leaf, extensions: vec![], signature: vec![] }
            .signed()
    }

    /// Signs the package, leaving the leaf's own signature as it is.
    pub(crate) fn signed(mut self) -> Self {
        self.signature = sign(&self.leaf.signer, "KeyPackageTBS", &self.body());
        self
    }

    fn body(&self) -> Vec<u8> {
        cat![
            self.version.to_be_bytes(),
            self.suite.to_be_bytes(),
            opaque(&self.init_key),
            self.leaf.encode(),
            extensions(&self.extensions),
        ]
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        cat![self.body(), opaque(&self.signature)]
    }

    pub(crate) fn reference(&self) -> Vec<u8> {
        reference("KeyPackage Reference", &self.encode())
    }

    pub(crate) fn to_message(&self) -> Vec<u8> {
        envelope(5, &self.encode())
    }

    pub(crate) fn from_message(message: &[u8]) -> Self {
        let input = &mut Reader(&message[4..]);
        Self {
            version: input.number(2) as u16,
            suite: input.number(2) as u16,
            init_key: input.opaque(),
            leaf: Leaf::read(input),
            extensions: input.extensions(),
            signature: input.opaque(),
        }
    }
}
