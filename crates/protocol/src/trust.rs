//! Checking signatures that lead back to the federation's authority.
//!
//! A signature says who made a statement. Whether that device was valid at the time is for its
//! [`Account`](crate::Account) to say.

use bytes::Bytes;
use hawser_mls::{
    AppData, CommitSummary, CredentialCheck, Deferred, MemberId, PublicGroup, SignaturePublicKey,
    UnixTime,
};

use crate::certificate::BadCredential;
use crate::limits::{KEY_PACKAGE_LIFETIME_S, LEAF_OVERHEAD_BYTES};
use crate::statement::Statement;
use crate::wire::amendment::Action;
use crate::wire::list_entry::Event;
use crate::wire::{
    Amendment, Certificate, ClerkRevocation, Countersignature, Delegation, Enrolment, Federation,
    Grant, Message, NodeCount, OperatorRevocation, Retention, Revocation,
};

/// A committer knows the log's time only roughly, so an expiry is accepted this much too early.
const EXPIRY_TOLERANCE_MS: u64 = 60_000;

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

    /// Parses a certificate, and checks both of its signatures.
    pub fn verify(&self, encoded: Bytes) -> Result<Certificate, BadCredential> {
        let certificate = Certificate::parse(encoded)?;
        require(self.is_sound(&certificate, None)).map(|()| certificate)
    }

    /// Checks a grant's form and signatures.
    pub fn verify_grant(&self, grant: &Grant) -> Result<(), BadCredential> {
        grant.check_form()?;
        require(self.has_signed(grant, None))
    }

    /// Checks every signature in an event of a device list.
    pub fn verify_event(&self, event: &Event) -> Result<(), BadCredential> {
        match event {
            Event::Invited(grant) => self.verify_grant(grant),
            Event::Enrolled(Enrolment { certificate, link }) => {
                let certificate = self.verify(certificate.clone())?;
                require(link.as_ref().is_none_or(|link| {
                    Statement::link(certificate.account(), link)
                        .is_signed_by(&link.sponsor_key, &link.signature)
                        && Statement::link_proof(certificate.device())
                            .is_signed_by(&link.invitation_key, &link.proof)
                }))
            }
            Event::Amended(amendment) => self.verify_amendment(amendment),
            Event::Expired(_) => Ok(()),
        }
    }

    /// Checks the evidence that the device with this certificate had ended by this time.
    ///
    /// An expiry is the relay's word, as renewals are not in any group's log. It is believed only
    /// once the first term, which the authority signed, is over.
    pub fn verify_revocation(
        &self,
        revocation: &Revocation,
        target: &Certificate,
        time_ms: u64,
    ) -> Result<(), BadCredential> {
        let Some(amendment) = &revocation.amendment else {
            let is_over = target.grant.valid_until_ms < time_ms.saturating_add(EXPIRY_TOLERANCE_MS);
            return if is_over { Ok(()) } else { Err(BadCredential::NotExpired) };
        };
        let is_ended = match amendment.action {
            Some(Action::Revoke(device)) => device == target.device(),
            Some(Action::Close(_) | Action::CloseWithSuccessors(_)) => amendment.signer().is_none(),
            _ => false,
        };
        if !is_ended || amendment.account != target.account() {
            return Err(BadCredential::NotOwner);
        }
        self.verify_amendment(amendment)?;
        if let Some(signer) = amendment.signer() {
            let revoker = self.verify(revocation.revoker.clone())?;
            if revoker.device() != signer || revoker.handle() != target.handle() {
                return Err(BadCredential::NotOwner);
            }
        }
        if amendment.clerk().is_some_and(|clerk| !clerk.covers(target.handle())) {
            return Err(BadCredential::OutOfScope);
        }
        if amendment.needs_countersignature() {
            self.verify_countersignature(amendment, revocation.countersignature.as_ref())?;
        }
        Ok(())
    }

    /// Checks that the authority signed the amendment in a revocation.
    pub(crate) fn verify_closure(&self, revocation: &Revocation) -> Result<(), BadCredential> {
        let amendment = revocation.amendment.as_ref().filter(|it| it.signer().is_none());
        self.verify_amendment(amendment.ok_or(BadCredential::NotOwner)?)
    }

    /// Checks that the authority appointed this clerk.
    pub fn verify_delegation(&self, clerk: &Delegation) -> Result<(), BadCredential> {
        require(self.has_appointed(clerk, None))
    }

    /// Checks that the authority revoked this clerk.
    pub fn verify_clerk_revocation(&self, it: &ClerkRevocation) -> Result<(), BadCredential> {
        require(
            Statement::clerk_revocation(&it.key).is_signed_by(&self.authority_key, &it.signature),
        )
    }

    /// Checks that the authority made this change of retention.
    pub fn verify_retention(&self, retention: &Retention) -> Result<(), BadCredential> {
        let statement = Statement::retention(retention);
        require(statement.is_signed_by(&self.authority_key, &retention.signature))
    }

    /// Checks that the authority counted so many nodes.
    pub fn verify_node_count(&self, count: &NodeCount) -> Result<(), BadCredential> {
        require(Statement::node_count(count).is_signed_by(&self.authority_key, &count.signature))
    }

    /// Checks that the authority revoked these certificates.
    pub fn verify_operator_revocation(&self, it: &OperatorRevocation) -> Result<(), BadCredential> {
        let statement = Statement::operator_revocation(it.generation);
        require(statement.is_signed_by(&self.authority_key, &it.signature))
    }

    /// Whether this is the authority's public key.
    pub fn is_authority(&self, key: &[u8]) -> bool {
        self.authority_key == key
    }

    /// Checks that the authority made the backup that has this hash.
    pub fn verify_backup(&self, digest: &[u8], signature: &[u8]) -> Result<(), BadCredential> {
        require(Statement::backup(digest).is_signed_by(&self.authority_key, signature))
    }

    /// Checks that it ordered this encoded [`RestoreStep`](crate::wire::RestoreStep).
    pub fn verify_restore_step(&self, step: &[u8], signature: &[u8]) -> Result<(), BadCredential> {
        require(Statement::restore_step(step).is_signed_by(&self.authority_key, signature))
    }

    /// Whether the authority made this a node's directory key.
    pub fn has_endorsed(&self, key: &[u8], endorsement: &[u8]) -> bool {
        Statement::endorsement(key).is_signed_by(&self.authority_key, endorsement)
    }

    pub(crate) fn verify_countersignature(
        &self,
        amendment: &Amendment,
        countersignature: Option<&Countersignature>,
    ) -> Result<(), BadCredential> {
        require(countersignature.is_some_and(|Countersignature { key, endorsement, signature }| {
            self.has_endorsed(key, endorsement)
                && Statement::countersignature(amendment).is_signed_by(key, signature)
        }))
    }

    fn verify_amendment(&self, amendment: &Amendment) -> Result<(), BadCredential> {
        if let Some(clerk) = amendment.clerk() {
            use Action::{Cancel, DisplayName, Revoke};
            return require(
                matches!(amendment.action, Some(Revoke(_) | Cancel(_) | DisplayName(_)))
                    && clerk.encoded_len() == amendment.signer_key.len()
                    && self.has_appointed(&clerk, None)
                    && Statement::amendment(amendment)
                        .is_signed_by(&clerk.key, &amendment.signature),
            );
        }
        let key = amendment.signer().map_or(&self.authority_key, |_| &amendment.signer_key);
        require(Statement::amendment(amendment).is_signed_by(key, &amendment.signature))
    }

    fn has_appointed(&self, clerk: &Delegation, deferred: Option<&mut Deferred>) -> bool {
        Statement::delegation(clerk).may_be_signed_by(
            &self.authority_key,
            &clerk.signature,
            deferred,
        )
    }

    fn has_signed(&self, grant: &Grant, mut deferred: Option<&mut Deferred>) -> bool {
        let is_entitled = grant.clerk.as_ref().is_none_or(|clerk| {
            clerk.check(&grant.handle, grant.enrol_by_ms).is_ok()
                && self.has_appointed(clerk, deferred.as_deref_mut())
        });
        let key = grant.clerk.as_ref().map_or(&self.authority_key, |clerk| &clerk.key);
        is_entitled && Statement::grant(grant).may_be_signed_by(key, &grant.signature, deferred)
    }

    fn is_sound(&self, certificate: &Certificate, mut deferred: Option<&mut Deferred>) -> bool {
        let Certificate { grant, signature, .. } = certificate;
        self.has_signed(grant, deferred.as_deref_mut())
            && Statement::certificate(certificate).may_be_signed_by(&grant.key, signature, deferred)
    }

    fn holder(
        &self,
        credential: &[u8],
        key: &SignaturePublicKey,
        deferred: Option<&mut Deferred>,
    ) -> Option<MemberId> {
        let certificate = Certificate::from_credential(credential, key.as_bytes()).ok()?;
        self.is_sound(&certificate, deferred).then(|| certificate.device().into())
    }
}

fn require(is_signed: bool) -> Result<(), BadCredential> {
    if is_signed { Ok(()) } else { Err(BadCredential::Forged) }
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
        _: Option<UnixTime>,
    ) -> Option<MemberId> {
        self.holder(credential, key, None)
    }

    fn identify_in_tree(
        &self,
        credential: &[u8],
        key: &SignaturePublicKey,
        _: Option<UnixTime>,
        deferred: &mut Deferred,
    ) -> Option<MemberId> {
        self.holder(credential, key, Some(deferred))
    }

    fn may_succeed(&self, old: &[u8], new: &[u8]) -> bool {
        old == new
    }

    fn records_seniority(&self) -> bool {
        true
    }

    fn next_app_data(&self, group: &PublicGroup, commit: &CommitSummary<'_>) -> AppData {
        crate::roll::next_app_data(group, commit)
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
    use crate::{AccountId, Authority, Identity, Terms};

    fn terms() -> Terms {
        Terms::new(AccountId::from_seed("ada", &[]), "ada", 0)
    }

    #[test]
    fn one_certificate_from_another_authority_spoils_a_tree_wherever_it_is() {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let [ours, theirs] = [(); 2].map(|()| Authority::new(SigningKey::generate(rng)));
        let mut enrol = |authority: &Authority| {
            let federation =
                Federation { authority_key: authority.public_key(), ..Federation::default() };
            let invitation = authority.invite(federation, terms(), rng).unwrap();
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
                extensions: Policy::open().to_extensions(),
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
    fn each_signature_of_a_certificate_counts_alone_and_in_a_tree() {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let authority = Authority::new(SigningKey::generate(rng));
        for spoilt in [Some(0), Some(1), None] {
            let spoil = |signature: &mut bytes::Bytes, place| {
                let mut bytes = signature.to_vec();
                bytes[32] ^= u8::from(spoilt == Some(place));
                *signature = bytes.into();
            };
            let mut invitation = authority.invite(Federation::default(), terms(), rng).unwrap();
            spoil(&mut invitation.grant.signature, 0);
            let key = SigningKey::generate(rng);
            let enrolled = Identity::enrol_unchecked(&invitation, key.clone()).unwrap();
            let mut certificate = enrolled.certificate().clone();
            spoil(&mut certificate.signature, 1);
            let identity = Identity::new(key, certificate.encode_to_vec().into()).unwrap();
            let order = Order {
                group_id: b"group",
                epoch: Epoch(1),
                extensions: Policy::open().to_extensions(),
                members: &[identity.mls()],
                shape: Shape::Fresh,
            };
            let (deal, trust) =
                (Deal::new(&order, &AnyCredential, rng).unwrap(), authority.trust());
            let tree = deal.public().export_tree();
            let in_tree = PublicGroup::new(&deal.group_info(), Some(&tree), &trust).is_ok();
            let alone = trust.verify(identity.encoded().clone()).is_ok();
            assert_eq!([in_tree, alone], [spoilt.is_none(); 2], "{spoilt:?}");
        }
    }
}
