//! Everything that Hawser signs outside MLS, in one place so that no two can be confused.

use bytes::Bytes;
use hawser_mls::{AgreementKey, Deferred, MacKey, SignaturePublicKey, SigningKey, hash};

use crate::wire::amendment::Action;
use crate::wire::{
    AccountId, Addition, Amendment, Answer, Block, Certificate, Challenge, Delegation, DeviceId,
    Found, Grant, GroupId, GroupName, Link, ListHead, Lookup, NodeCount, Removal, Retention,
};

/// The bytes under a signature.
pub(crate) struct Statement {
    label: &'static str,
    content: Vec<u8>,
}

/// A signing key's public half, as it travels.
pub(crate) fn public_key(key: &SigningKey) -> Bytes {
    Bytes::copy_from_slice(key.public_key().as_bytes())
}

impl Statement {
    pub(crate) fn grant(grant: &Grant) -> Self {
        let head = match (grant.serial, grant.recovery) {
            (serial, recovery) if grant.clerk.is_some() || grant.inviter.is_some() => {
                Self::new("hawser delegated grant")
                    .sized(grant.clerk.as_ref().map_or(&[], |it| &it.signature))
                    .sized(&Vec::from_iter(grant.inviter.iter().flat_map(|it| it.to_bytes())))
                    .number(serial)
                    .number(recovery.into())
            }
            (0, false) => Self::new("hawser grant"),
            (serial, recovery) => {
                Self::new("hawser numbered grant").number(serial).number(recovery.into())
            }
        };
        head.fixed(&grant.account.to_bytes())
            .sized(grant.handle.as_bytes())
            .sized(&grant.key)
            .number(grant.enrol_by_ms)
            .number(grant.valid_until_ms)
            .number(grant.term_ms)
            .since_restart("hawser fresh grant", grant.restart_nonce)
    }

    pub(crate) fn delegation(delegation: &Delegation) -> Self {
        Self::new("hawser delegation")
            .sized(&delegation.key)
            .sized(delegation.prefix.as_bytes())
            .number(delegation.until_ms)
    }

    pub(crate) fn clerk_revocation(key: &[u8]) -> Self {
        Self::new("hawser clerk revocation").sized(key)
    }

    pub(crate) fn certificate(certificate: &Certificate) -> Self {
        Self::new("hawser certificate")
            .sized(&certificate.grant.signature)
            .sized(&certificate.device_key)
    }

    pub(crate) fn retention(retention: &Retention) -> Self {
        Self::new("hawser retention")
            .number(retention.serial)
            .number(retention.days.into())
            .number(retention.from_ms)
            .number(retention.earlier_days.into())
            .number(retention.floor_ms)
    }

    pub(crate) fn node_count(count: &NodeCount) -> Self {
        Self::new("hawser node count").number(count.nodes.into()).number(count.issued_ms)
    }

    pub(crate) fn backup(digest: &[u8]) -> Self {
        Self::new("hawser backup").sized(digest)
    }

    pub(crate) fn restore_step(step: &[u8]) -> Self {
        Self::new("hawser restore step").fixed(&hash(&[step]))
    }

    pub(crate) fn operator_revocation(generation: u64) -> Self {
        Self::new("hawser operator revocation").number(generation)
    }

    /// A list's last entry holds the hash of all before it.
    pub(crate) fn attestation(lookup: &Lookup, found: &Found) -> Self {
        // The answer to `names` ignores the other questions, so it must not pass for an answer to them.
        let label = if lookup.names.is_empty() { "hawser attestation" } else { "hawser lists" };
        let head = Self::new(label).number(lookup.nonce).sized(lookup.handle.as_bytes());
        let ids =
            |devices: &[DeviceId]| Vec::from_iter(devices.iter().flat_map(|it| it.to_bytes()));
        let head =
            head.number(lookup.passed_ms).sized(&ids(&lookup.devices)).sized(&ids(&found.revoked));
        found.lists.iter().fold(head, |statement, list| {
            let last = list.entries.last().map_or(&[][..], |it| it);
            let statement = statement.fixed(&list.account.to_bytes());
            statement.number(list.entries.len() as u64).fixed(&hash(&[last]))
        })
    }

    pub(crate) fn hello(challenge: &Challenge) -> Self {
        Self::new("hawser hello").sized(challenge.node.as_bytes()).sized(&challenge.nonce)
    }

    pub(crate) fn keyed_hello(challenge: &Challenge) -> Self {
        Self { label: "hawser keyed hello", ..Self::hello(challenge) }
    }

    pub(crate) fn removal(group: GroupId, removal: &Removal) -> Self {
        let head = |label| {
            Self::new(label)
                .fixed(&group.to_bytes())
                .fixed(&removal.asker.to_bytes())
                .number(removal.epoch)
                .number(removal.whole_accounts.into())
        };
        let accounts = Vec::from_iter(removal.accounts.iter().flat_map(|it| it.to_bytes()));
        let head = match accounts.is_empty() {
            true => head("hawser removal"),
            false => head("hawser removal of people").sized(&accounts),
        };
        removal.targets.iter().fold(head, |statement, target| statement.fixed(&target.to_bytes()))
    }

    pub(crate) fn change(label: &'static str, group: GroupId, record: u64, cursor: u64) -> Self {
        Self::new(label).fixed(&group.to_bytes()).number(record).number(cursor)
    }

    pub(crate) fn block(owner: AccountId, block: &Block) -> Self {
        Self::new("hawser block")
            .fixed(&owner.to_bytes())
            .fixed(&block.account.to_bytes())
            .sized(&Vec::from_iter(block.group.iter().flat_map(|it| it.to_bytes())))
            .number(block.id)
    }

    pub(crate) fn answer(owner: AccountId, answer: &Answer) -> Self {
        Self::new("hawser standing")
            .fixed(&owner.to_bytes())
            .fixed(&answer.group.to_bytes())
            .number(answer.epoch)
            .number(answer.standing() as u64)
            .fixed(&answer.account.to_bytes())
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

    pub(crate) fn link(account: AccountId, link: &Link) -> Self {
        let head = |label| Self::new(label).fixed(&account.to_bytes()).sized(&link.invitation_key);
        let head = match link.issued_ms {
            0 => head("hawser link"),
            issued_ms => head("hawser dated link").number(issued_ms),
        };
        let statement = head.number(link.enrol_by_ms).head(&link.seen);
        statement.since_restart("hawser fresh link", link.restart_nonce)
    }

    pub(crate) fn link_proof(device: DeviceId) -> Self {
        Self::new("hawser link proof").fixed(&device.to_bytes())
    }

    pub(crate) fn amendment(amendment: &Amendment) -> Self {
        let head = Self::new("hawser amendment")
            .fixed(&amendment.account.to_bytes())
            .sized(&amendment.signer_key)
            .head(&amendment.seen);
        // Each action is known by its field's number.
        match &amendment.action {
            None => head,
            Some(Action::Revoke(device)) => head.number(4).fixed(&device.to_bytes()),
            Some(Action::Renew(_)) => head.number(5),
            Some(Action::DisplayName(name)) => head.number(6).sized(name.as_bytes()),
            Some(Action::Cancel(key)) => head.number(7).sized(key),
            Some(Action::Close(_)) => head.number(8),
            Some(Action::CloseWithSuccessors(ids)) => head.number(10).sized(ids),
        }
    }

    pub(crate) fn purpose(group: GroupId, epoch: u64, data: &[u8]) -> Self {
        Self::new("hawser purpose").fixed(&group.to_bytes()).number(epoch).sized(data)
    }

    pub(crate) fn endorsement(directory_key: &[u8]) -> Self {
        Self::new("hawser directory key").sized(directory_key)
    }

    pub(crate) fn countersignature(amendment: &Amendment) -> Self {
        Self { label: "hawser countersignature", ..Self::amendment(amendment) }
    }

    pub(crate) fn sign(self, key: &SigningKey) -> Bytes {
        Bytes::copy_from_slice(&key.sign(self.label, &self.content))
    }

    /// A MAC key for this statement alone, as a signature key's holder derives it.
    pub(crate) fn agree(&self, key: &SigningKey, verifier: &[u8; 32]) -> Option<MacKey> {
        key.agree(verifier, self.label, &self.content)
    }

    /// The same, as the verifier does.
    pub(crate) fn agree_with(
        &self,
        key: &AgreementKey,
        signer: &SignaturePublicKey,
    ) -> Option<MacKey> {
        key.agree(signer, self.label, &self.content)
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

    /// Binds a code to the cold start that drew this nonce, if there is one.
    fn since_restart(self, label: &'static str, nonce: u64) -> Self {
        match nonce {
            0 => self,
            _ => Self::new(label).number(nonce).sized(self.label.as_bytes()).fixed(&self.content),
        }
    }

    fn fixed(mut self, bytes: &[u8]) -> Self {
        self.content.extend_from_slice(bytes);
        self
    }

    fn number(self, number: u64) -> Self {
        self.fixed(&number.to_be_bytes())
    }

    fn head(self, head: &ListHead) -> Self {
        self.number(head.length).sized(&head.hash)
    }

    fn sized(self, bytes: &[u8]) -> Self {
        self.number(bytes.len() as u64).fixed(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Device lists are kept for good, and their links are verified again at every lookup.
    #[test]
    fn a_link_without_a_date_is_signed_as_it_was_before_links_had_dates() {
        let (account, link) = (AccountId::default(), Link { enrol_by_ms: 7, ..Link::default() });
        let old = Statement::new("hawser link").fixed(&account.to_bytes()).sized(&[]);
        let old = old.number(7).head(&link.seen);
        let (undated, dated) = (Statement::link(account, &link), Link { issued_ms: 1, ..link });
        assert_eq!((undated.label, undated.content), (old.label, old.content));
        assert_ne!(Statement::link(account, &dated).label, old.label);
    }
}
