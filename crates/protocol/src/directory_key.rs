//! The key with which a relay countersigns revocations, and attests device lists.

use bytes::Bytes;
use hawser_mls::SigningKey;

use crate::certificate::BadCredential;
use crate::statement::{Statement, public_key};
use crate::wire::{
    Amendment, Attestation, Countersignature, Found, Lookup, NodeCount, SignedCount,
};

/// A relay's signing key, endorsed by the authority. It can vouch that a device list took an
/// amendment which a device signed, that a list is current, and for the number of nodes.
#[derive(Debug, Clone)]
pub struct DirectoryKey {
    key: SigningKey,
    endorsement: Bytes,
}

/// What a node is to sign of its answer to a Lookup. It keeps none of the lists.
pub struct UnsignedAttestation {
    id: u64,
    statement: Statement,
}

impl UnsignedAttestation {
    /// See [`DirectoryKey::attest`].
    pub fn new(lookup: &Lookup, found: &Found) -> Self {
        Self { id: lookup.id, statement: Statement::attestation(lookup, found) }
    }
}

impl DirectoryKey {
    pub(crate) fn endorsed_by(authority: &SigningKey, key: SigningKey) -> Self {
        Self { endorsement: Statement::endorsement(&public_key(&key)).sign(authority), key }
    }

    /// The secret key, and then its endorsement.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.key.to_bytes()[..], &self.endorsement].concat()
    }

    /// Reads [`Self::to_bytes`], and checks that the authority with this public key endorsed it.
    pub fn from_bytes(bytes: &[u8], authority_key: &[u8]) -> Result<Self, BadCredential> {
        let (key, endorsement) = bytes.split_last_chunk::<64>().ok_or(BadCredential::Malformed)?;
        let key = SigningKey::from_bytes(key).ok_or(BadCredential::Malformed)?;
        if !Statement::endorsement(&public_key(&key)).is_signed_by(authority_key, endorsement) {
            return Err(BadCredential::Forged);
        }
        Ok(Self { key, endorsement: Bytes::copy_from_slice(endorsement) })
    }

    /// Vouches that this answers a Lookup. The node must have applied all that was committed
    /// before it was asked.
    pub fn attest(&self, lookup: &Lookup, found: &Found) -> Attestation {
        self.sign_attestation(UnsignedAttestation::new(lookup, found))
    }

    /// The slow half of that.
    pub fn sign_attestation(&self, unsigned: UnsignedAttestation) -> Attestation {
        let Countersignature { key, endorsement, signature } = self.sign(unsigned.statement);
        Attestation { id: unsigned.id, key, endorsement, signature }
    }

    /// Vouches for an amendment. The result must be shown to nobody unless the list takes it.
    pub fn countersign(&self, amendment: &Amendment) -> Countersignature {
        self.sign(Statement::countersignature(amendment))
    }

    /// Vouches that there were so many nodes, at this time or since.
    pub fn count_nodes(&self, nodes: u32, issued_ms: u64) -> SignedCount {
        let count = NodeCount { nodes, issued_ms, signature: Bytes::new() };
        let countersignatures = vec![self.sign(Statement::node_count(&count))];
        SignedCount { countersignatures, ..count.into() }
    }

    fn sign(&self, statement: Statement) -> Countersignature {
        Countersignature {
            key: public_key(&self.key),
            endorsement: self.endorsement.clone(),
            signature: statement.sign(&self.key),
        }
    }
}
