//! Checking that a device belongs to the federation.

use bytes::Bytes;
use hawser_mls::{CredentialCheck, Deferred, MemberId, SignaturePublicKey, UnixTime};

use crate::certificate::BadCredential;
use crate::limits::{KEY_PACKAGE_LIFETIME_S, LEAF_OVERHEAD_BYTES, SPONSORS};
use crate::statement::Statement;
use crate::wire::{Certificate, Federation, Revocation};

/// The authority's public key, to which every certificate must lead.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Trust {
    authority_key: Bytes,
}

impl Trust {
    /// Trust in the authority with this public key.
    pub fn new(authority_key: Bytes) -> Self {
        Self { authority_key }
    }

    /// Parses a certificate and checks its whole chain, but none of its times.
    pub fn verify(&self, encoded: Bytes) -> Result<Certificate, BadCredential> {
        self.verify_within(encoded, SPONSORS, None)
    }

    fn verify_within(
        &self,
        encoded: Bytes,
        sponsors: usize,
        mut deferred: Option<&mut Deferred>,
    ) -> Result<Certificate, BadCredential> {
        let certificate = Certificate::parse(encoded)?;
        let grant = &certificate.grant;
        let issuer_key = if grant.sponsor.is_empty() {
            self.authority_key.clone()
        } else {
            let sponsors = sponsors.checked_sub(1).ok_or(BadCredential::TooManySponsors)?;
            let sponsor =
                self.verify_within(grant.sponsor.clone(), sponsors, deferred.as_deref_mut())?;
            if sponsor.person() != grant.person
                || sponsor.grant.valid_until_ms < grant.valid_until_ms
            {
                return Err(BadCredential::BeyondSponsor);
            }
            sponsor.device_key
        };
        let by_invitation = Statement::certificate(&certificate);
        let sound = Statement::grant(grant).may_be_signed_by(
            &issuer_key,
            &grant.signature,
            deferred.as_deref_mut(),
        ) && by_invitation.may_be_signed_by(
            &grant.invitation_key,
            &certificate.signature,
            deferred,
        );
        if sound { Ok(certificate) } else { Err(BadCredential::Forged) }
    }

    fn holder(
        &self,
        credential: &[u8],
        key: &SignaturePublicKey,
        now: Option<UnixTime>,
        deferred: Option<&mut Deferred>,
    ) -> Option<MemberId> {
        let certificate =
            self.verify_within(Bytes::copy_from_slice(credential), SPONSORS, deferred).ok()?;
        let valid = |now: UnixTime| certificate.check_valid_at(now.0.saturating_mul(1000)).is_ok();
        (certificate.device_key == key.as_bytes()[..] && now.is_none_or(valid))
            .then(|| certificate.device().into())
    }

    /// Checks that a revocation is by the authority, or by a device of `owner`, the person whose
    /// device it names. A device that never enrolled has no known owner.
    pub fn verify_revocation(
        &self,
        revocation: &Revocation,
        owner: Option<&str>,
    ) -> Result<(), BadCredential> {
        let key = if revocation.revoker.is_empty() {
            self.authority_key.clone()
        } else {
            let revoker = self.verify(revocation.revoker.clone())?;
            if owner != Some(revoker.person()) {
                return Err(BadCredential::NotOwner);
            }
            revoker.device_key
        };
        let signed = Statement::revocation(revocation).is_signed_by(&key, &revocation.signature);
        if signed { Ok(()) } else { Err(BadCredential::Forged) }
    }
}

impl From<&Federation> for Trust {
    fn from(federation: &Federation) -> Self {
        Self::new(federation.authority_key.clone())
    }
}

impl CredentialCheck for Trust {
    fn identify(
        &self,
        credential: &[u8],
        key: &SignaturePublicKey,
        now: Option<UnixTime>,
    ) -> Option<MemberId> {
        self.holder(credential, key, now, None)
    }

    fn identify_in_tree(
        &self,
        credential: &[u8],
        key: &SignaturePublicKey,
        now: Option<UnixTime>,
        deferred: &mut Deferred,
    ) -> Option<MemberId> {
        self.holder(credential, key, now, Some(deferred))
    }

    fn may_succeed(&self, old: &[u8], new: &[u8]) -> bool {
        old == new
    }

    fn max_lifetime_seconds(&self) -> u64 {
        KEY_PACKAGE_LIFETIME_S
    }

    fn max_leaf_overhead(&self) -> usize {
        LEAF_OVERHEAD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use hawser_mls::dealer::{Deal, Order, Shape};
    use hawser_mls::rand_core::SeedableRng;
    use hawser_mls::{AnyCredential, Epoch, PublicGroup, SigningKey, Violation};

    use crate::wire::{Federation, Message, Policy};
    use crate::{Authority, Identity, Terms};

    #[test]
    fn one_certificate_from_another_authority_spoils_a_tree_wherever_it_is() {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let [ours, theirs] = [(); 2].map(|()| Authority::new(SigningKey::generate(rng)));
        let mut enrol = |authority: &Authority| {
            let federation =
                Federation { authority_key: authority.public_key(), ..Federation::default() };
            let terms = Terms { person: "ada".into(), enrol_by_ms: 1, valid_until_ms: 1 };
            let invitation = authority.invite(federation, terms, rng).unwrap();
            Identity::enrol(&invitation, SigningKey::generate(rng)).unwrap()
        };
        // Signatures are checked 512 leaves at a time.
        let (honest, stranger) = (Vec::from_iter((0..514).map(|_| enrol(&ours))), enrol(&theirs));
        for place in [None, Some(0), Some(510), Some(511), Some(512), Some(513)] {
            let member =
                |(leaf, it)| Identity::mls(if place == Some(leaf) { &stranger } else { it });
            let order = Order {
                group_id: b"group",
                epoch: Epoch(1),
                extensions: Policy::default().to_extensions(),
                members: &Vec::from_iter(honest.iter().enumerate().map(member)),
                shape: Shape::Fresh,
            };
            let deal = Deal::new(&order, &AnyCredential, rng).unwrap();
            let tree = deal.public().export_tree();
            let error = PublicGroup::new(&deal.group_info(), Some(&tree), &ours.trust()).err();
            assert_eq!(error, place.map(|_| Violation::CredentialRefused.into()));
        }
    }

    #[test]
    fn each_signature_of_a_sponsored_certificate_counts_alone_and_in_a_tree() {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let authority = Authority::new(SigningKey::generate(rng));
        let federation =
            Federation { authority_key: authority.public_key(), ..Federation::default() };
        // The chain has three certificates, each signed by its issuer and by its invitation.
        for spoilt in (0..6).map(Some).chain([None]) {
            let spoil = |signature: &mut bytes::Bytes, place| {
                let mut bytes = signature.to_vec();
                bytes[32] ^= u8::from(spoilt == Some(place));
                *signature = bytes.into();
            };
            let terms = Terms { person: "ada".into(), enrol_by_ms: 1, valid_until_ms: 1 };
            let mut invitation = authority.invite(federation.clone(), terms, rng).unwrap();
            let mut chain = Vec::new();
            for link in 0..3 {
                spoil(&mut invitation.grant.signature, 2 * link);
                let key = SigningKey::generate(rng);
                let enrolled = Identity::enrol_unchecked(&invitation, key.clone()).unwrap();
                let mut certificate = enrolled.certificate().clone();
                spoil(&mut certificate.signature, 2 * link + 1);
                let identity = Identity::new(key, certificate.encode_to_vec().into()).unwrap();
                invitation = identity.sponsor(federation.clone(), 1, rng).unwrap();
                chain.push(identity);
            }
            let order = Order {
                group_id: b"group",
                epoch: Epoch(1),
                extensions: Policy::default().to_extensions(),
                members: &[chain[2].mls()],
                shape: Shape::Fresh,
            };
            let (deal, trust) =
                (Deal::new(&order, &AnyCredential, rng).unwrap(), authority.trust());
            let tree = deal.public().export_tree();
            let in_tree = PublicGroup::new(&deal.group_info(), Some(&tree), &trust).is_ok();
            let alone = trust.verify(chain[2].encoded().clone()).is_ok();
            assert_eq!([in_tree, alone], [spoilt.is_none(); 2], "{spoilt:?}");
        }
    }
}
