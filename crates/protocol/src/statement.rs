//! Everything that Hawser signs outside MLS, in one place so that no two can be confused.

use bytes::Bytes;
use hawser_mls::{Deferred, SignaturePublicKey, SigningKey, hash};

use crate::wire::{
    Addition, Certificate, Challenge, Grant, GroupId, GroupName, Removal, Revocation,
};

/// The bytes under a signature.
pub(crate) struct Statement {
    label: &'static str,
    content: Vec<u8>,
}

impl Statement {
    pub(crate) fn grant(grant: &Grant) -> Self {
        Self::new("hawser grant")
            .sized(grant.person.as_bytes())
            .sized(&grant.invitation_key)
            .number(grant.enrol_by_ms)
            .number(grant.valid_until_ms)
            .sized(&grant.sponsor)
    }

    pub(crate) fn certificate(certificate: &Certificate) -> Self {
        Self::new("hawser certificate")
            .sized(&certificate.grant.signature)
            .sized(&certificate.device_key)
    }

    pub(crate) fn hello(challenge: &Challenge) -> Self {
        Self::new("hawser hello").sized(challenge.node.as_bytes()).sized(&challenge.nonce)
    }

    pub(crate) fn removal(group: GroupId, removal: &Removal) -> Self {
        let head = Self::new("hawser removal")
            .fixed(&group.to_bytes())
            .fixed(&removal.asker.to_bytes())
            .number(removal.epoch);
        removal.targets.iter().fold(head, |statement, target| statement.fixed(&target.to_bytes()))
    }

    pub(crate) fn addition(group: GroupId, addition: &Addition, leaf_key: &[u8]) -> Self {
        Self::new("hawser addition")
            .fixed(&group.to_bytes())
            .fixed(&addition.asker.to_bytes())
            .number(addition.epoch)
            .fixed(&addition.device.to_bytes())
            .sized(leaf_key)
    }

    /// The commit itself names its group and epoch.
    pub(crate) fn commit(commit: &[u8], proposals: &[Bytes], welcome: &[u8]) -> Self {
        let mut cited: Vec<_> = proposals.iter().map(|proposal| hash(&[proposal])).collect();
        cited.sort_unstable();
        let head = Self::new("hawser commit").fixed(&hash(&[commit])).fixed(&hash(&[welcome]));
        head.fixed(cited.as_flattened())
    }

    pub(crate) fn name(group: GroupId, name: &GroupName) -> Self {
        Self::new("hawser name").fixed(&group.to_bytes()).sized(name.text.as_bytes())
    }

    pub(crate) fn revocation(revocation: &Revocation) -> Self {
        Self::new("hawser revocation")
            .fixed(&revocation.device.to_bytes())
            .sized(&revocation.revoker)
    }

    pub(crate) fn sign(self, key: &SigningKey) -> Bytes {
        Bytes::copy_from_slice(&key.sign(self.label, &self.content))
    }

    pub(crate) fn is_signed_by(&self, key: &[u8], signature: &[u8]) -> bool {
        SignaturePublicKey::from_slice(key)
            .is_some_and(|key| key.verify(self.label, &self.content, signature))
    }

    /// The same, but with `deferred` the answer may still turn out to be no.
    pub(crate) fn may_be_signed_by(
        &self,
        key: &[u8],
        signature: &[u8],
        deferred: Option<&mut Deferred>,
    ) -> bool {
        let Some(deferred) = deferred else { return self.is_signed_by(key, signature) };
        SignaturePublicKey::from_slice(key)
            .is_some_and(|key| deferred.verify(&key, self.label, &self.content, signature))
    }

    fn new(label: &'static str) -> Self {
        Self { label, content: Vec::with_capacity(128) }
    }

    fn fixed(mut self, bytes: &[u8]) -> Self {
        self.content.extend_from_slice(bytes);
        self
    }

    fn number(self, number: u64) -> Self {
        self.fixed(&number.to_be_bytes())
    }

    fn sized(self, bytes: &[u8]) -> Self {
        self.number(bytes.len() as u64).fixed(bytes)
    }
}
