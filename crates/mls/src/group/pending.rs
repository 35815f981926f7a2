//! Secrets that a member keeps outside the group until the log shows what became of its request.
//!
//! Save each before sending the request, and delete it once its epoch has ended.

use crate::codec::{Decode, Encode, wire_struct};
use crate::error::Error;
use crate::secrets::ExternalPsk;
use crate::suite::{Digest, HpkePrivateKey, HpkePublicKey, Secret, SecretBytes};
use crate::wire::Epoch;

/// What a member brings to [`Group::stage`](crate::Group::stage). Only what the commit needs is
/// used, so it is fine to bring everything that is outstanding.
#[derive(Clone, Copy, Debug, Default)]
pub struct Held<'a> {
    /// Its own commits.
    pub commits: &'a [PendingCommit],
    /// Its own Updates.
    pub updates: &'a [UpdateSecret],
    /// External pre-shared keys.
    pub psks: &'a [ExternalPsk],
}

const MAX_ENCODED_LEN: usize = 128;

wire_struct! {
    /// What an author needs to follow its own commit, whose path it cannot decrypt: about 100
    /// bytes. The commit itself comes back from the log.
    #[derive(Clone, Debug)]
    pub struct PendingCommit {
        pub(super) epoch: Epoch,
        pub(super) commit_hash: Digest,
        pub(super) leaf_secret: Secret,
        /// For an external commit, the init secret that it sent to the group.
        pub(super) init_secret: Option<Secret>,
    }
}

impl PendingCommit {
    /// The epoch that the commit would end.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// What [`ValidatedCommit::hash`](crate::ValidatedCommit::hash) will be.
    pub fn commit_hash(&self) -> Digest {
        self.commit_hash
    }

    /// Its saved form.
    pub fn to_bytes(&self) -> SecretBytes {
        SecretBytes::written(MAX_ENCODED_LEN, |out| self.encode(out))
    }

    /// Reloads the saved form.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        Self::decode_all(bytes).map_err(|_| Error::DamagedState)
    }
}

wire_struct! {
    /// The private key of a leaf that this member has proposed.
    #[derive(Clone, Debug)]
    pub struct UpdateSecret {
        pub(super) epoch: Epoch,
        pub(super) public_key: HpkePublicKey,
        pub(super) private_key: HpkePrivateKey,
    }
}

impl UpdateSecret {
    /// The epoch in which the Update can be committed.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// What [`Member::encryption_key`](crate::Member::encryption_key) will be if it is.
    pub fn encryption_key(&self) -> &[u8] {
        self.public_key.as_bytes()
    }

    /// Its saved form.
    pub fn to_bytes(&self) -> SecretBytes {
        SecretBytes::written(MAX_ENCODED_LEN, |out| self.encode(out))
    }

    /// Reloads the saved form.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        Self::decode_all(bytes).map_err(|_| Error::DamagedState)
    }
}
