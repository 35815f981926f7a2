//! The revocations of operators' certificates: a grow-only set of the authority's statements.
//!
//! Any two copies can be merged, so the set needs no log, and spreads even while there is no majority.

use std::fmt;

use hawser_protocol::wire::{Message, OperatorRevocation};
use hawser_protocol::{Authority, BadCredential, Trust};
use serde::{Deserialize, Serialize};

/// A hash of a certificate's public key. One of the whole certificate would not do, as its holder can
/// turn the ECDSA signature into another that is valid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperatorId(#[serde(with = "hex")] pub [u8; 16]);

/// What matters of an operator's certificate. Times are in seconds since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperatorCertificate {
    /// When it was made, by its issuer's clock.
    pub issued_s: u64,
    /// When it expires.
    pub expires_s: u64,
    /// What it is revoked by.
    pub id: OperatorId,
}

/// The set. Files and orders have each statement in hex.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub struct RevokedOperators(Vec<OperatorRevocation>);

impl RevokedOperators {
    /// Revokes these certificates, and all that were issued before this time.
    pub fn new(authority: &Authority, ids: &[OperatorId], issued_before_s: u64) -> Self {
        let keys = ids.iter().flat_map(|id| id.0).collect();
        Self(vec![authority.revoke_operators(keys, issued_before_s)])
    }

    /// Whether nothing is revoked.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether this certificate is.
    pub fn covers(&self, certificate: &OperatorCertificate) -> bool {
        self.0.iter().any(|it| {
            certificate.issued_s < it.issued_before_s
                || it.keys.as_chunks().0.contains(&certificate.id.0)
        })
    }

    /// Adds another copy's statements, up to the first that the authority did not sign.
    pub fn merge(&mut self, other: &Self, trust: &Trust) -> Result<(), BadCredential> {
        for statement in &other.0 {
            if !self.0.contains(statement) {
                trust.verify_operator_revocation(statement)?;
                self.0.push(statement.clone());
            }
        }
        Ok(())
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.0.iter().flat_map(Message::encode_length_delimited_to_vec));
    }

    pub(crate) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let next = || {
            (!bytes.is_empty())
                .then(|| OperatorRevocation::decode_length_delimited(&mut bytes).ok())
        };
        std::iter::from_fn(next).collect::<Option<_>>().map(Self)
    }
}

impl From<RevokedOperators> for Vec<String> {
    fn from(all: RevokedOperators) -> Self {
        all.0.iter().map(|it| hex::encode(it.encode_to_vec())).collect()
    }
}

impl TryFrom<Vec<String>> for RevokedOperators {
    type Error = &'static str;

    fn try_from(all: Vec<String>) -> Result<Self, Self::Error> {
        let read = |it| OperatorRevocation::decode(&hex::decode(it).ok()?[..]).ok();
        all.iter().map(read).collect::<Option<_>>().map(Self).ok_or("a revocation is damaged")
    }
}

impl fmt::Display for OperatorId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}
