//! Proposals (§12.1) and pre-shared keys (§8.4).

use super::crypto::{expand, extract, fresh, hash};
use super::leaf::{KeyPackage, Leaf};
use super::wire::{Extension, cat, codes, extensions, opaque};

/// A `PreSharedKeyID`, with the key that it names.
#[derive(Clone)]
pub(crate) struct Psk {
    id: Vec<u8>,
    pub(crate) nonce: Vec<u8>,
    pub(crate) secret: Vec<u8>,
}

impl Psk {
    /// An external key, whose value is the hash of its name.
    pub(crate) fn external(name: &[u8]) -> Self {
        Self { id: cat![[1], opaque(name)], nonce: fresh(), secret: hash(name) }
    }

    pub(crate) fn resumption(usage: u8, group_id: &[u8], epoch: u64, secret: Vec<u8>) -> Self {
        Self { id: cat![[2, usage], opaque(group_id), epoch.to_be_bytes()], nonce: fresh(), secret }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        cat![self.id, opaque(&self.nonce)]
    }
}

pub(crate) fn psk_secret(psks: &[Psk]) -> Vec<u8> {
    psks.iter().zip(0..=u16::MAX).fold(vec![0; 32], |secret, (psk, index)| {
        let label = cat![psk.encode(), index.to_be_bytes(), (psks.len() as u16).to_be_bytes()];
        extract(&expand(&extract(&[0; 32], &psk.secret), "derived psk", &label, 32), &secret)
    })
}

#[derive(Clone)]
pub(crate) enum Proposal {
    Add(KeyPackage),
    Update(Leaf),
    Remove(u32),
    Psk(Psk),
    ReInit { version: u16 },
    ExternalInit { kem_output: Vec<u8>, init_secret: Vec<u8> },
    Extensions(Vec<Extension>),
    Unknown(u16),
}

impl Proposal {
    pub(crate) fn encode(&self) -> Vec<u8> {
        match self {
            Self::Add(package) => cat![[0, 1], package.encode()],
            Self::Update(leaf) => cat![[0, 2], leaf.encode()],
            Self::Remove(index) => cat![[0, 3], index.to_be_bytes()],
            Self::Psk(psk) => cat![[0, 4], psk.encode()],
            Self::ReInit { version } => {
                cat![[0, 5], opaque(b"next"), version.to_be_bytes(), [0, 1], extensions(&[])]
            }
            Self::ExternalInit { kem_output, .. } => cat![[0, 6], opaque(kem_output)],
            Self::Extensions(list) => cat![[0, 7], extensions(list)],
            Self::Unknown(kind) => cat![kind.to_be_bytes(), opaque(b"unknown")],
        }
    }
}

/// The `required_capabilities` extension (§11.1).
pub(crate) fn required(extensions: &[u16], proposals: &[u16], credentials: &[u16]) -> Extension {
    (3, cat![codes(extensions), codes(proposals), codes(credentials)])
}

/// The `external_senders` extension (§12.1.8.1), naming the owner of `leaf` alone.
pub(crate) fn external_sender(leaf: &Leaf) -> Extension {
    (
        5,
        opaque(&cat![
            opaque(&leaf.signature_key),
            leaf.credential_type.to_be_bytes(),
            opaque(&leaf.credential)
        ]),
    )
}
