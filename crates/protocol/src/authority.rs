//! What the federation's authority signs: invitations, changes to accounts, and relays' keys.

use bytes::Bytes;
use hawser_mls::SigningKey;
use hawser_mls::rand_core::CryptoRng;

use crate::certificate::BadCredential;
use crate::directory_key::DirectoryKey;
use crate::handle;
use crate::limits::DAY_MS;
use crate::retention::Shortening;
use crate::statement::{Statement, public_key};
use crate::trust::Trust;
use crate::wire::amendment::Action;
use crate::wire::{
    AccountId, Amendment, ClerkRevocation, Delegation, Federation, Grant, Invitation, NodeCount,
    OperatorRevocation, Retention,
};

/// Whom an invitation is for, and for how long.
#[derive(Debug, Clone)]
pub struct Terms {
    /// A new account, or one that is to have another device.
    pub account: AccountId,
    /// That account's handle.
    pub handle: String,
    /// When the invitation is made.
    pub issued_ms: u64,
    /// It must be used within this time.
    pub enrol_within_ms: u64,
    /// The device expires unless it renews within this time, which it does whenever it connects
    /// with less than half of it left.
    pub term_ms: u64,
    /// The account's [next serial](crate::Account::next_serial). With 0, the device joins only
    /// those groups to which a member adds it.
    pub serial: u64,
    /// Whether it is a recovery code, whose device replaces all of the account's others.
    pub is_recovery: bool,
    /// The relays' [present one](crate::wire::Ready::restart_nonce). With any other, the invitation
    /// waits until their operator has answered for their last cold start.
    pub restart_nonce: u64,
}

impl Terms {
    /// A week in which to enrol, a term of two years, and no serial.
    pub fn new(account: AccountId, handle: &str, issued_ms: u64) -> Self {
        let (enrol_within_ms, term_ms) = (7 * DAY_MS, 730 * DAY_MS);
        Self {
            account,
            handle: handle.into(),
            issued_ms,
            enrol_within_ms,
            term_ms,
            serial: 0,
            is_recovery: false,
            restart_nonce: 0,
        }
    }

    /// The invitation, under the authority's key or that of this clerk.
    pub(crate) fn sign(
        self,
        key: &SigningKey,
        clerk: Option<Delegation>,
        inviter: Option<AccountId>,
        federation: Federation,
        rng: &mut impl CryptoRng,
    ) -> Result<Invitation, BadCredential> {
        let Terms { account, handle, issued_ms, enrol_within_ms, term_ms, serial, .. } = self;
        handle::check(&handle)?;
        let mut seed = [0; 32];
        rng.fill_bytes(&mut seed);
        let mut grant = Grant {
            account,
            handle,
            key: public_key(&SigningKey::from_seed(&seed)),
            enrol_by_ms: issued_ms.saturating_add(enrol_within_ms.min(term_ms)),
            valid_until_ms: issued_ms.saturating_add(term_ms),
            term_ms,
            serial,
            recovery: self.is_recovery,
            restart_nonce: self.restart_nonce,
            clerk: clerk.map(Box::new),
            inviter,
            signature: Bytes::new(),
        };
        grant.signature = Statement::grant(&grant).sign(key);
        let secret = Bytes::copy_from_slice(&seed);
        Ok(Invitation { federation, grant, secret, ..Invitation::default() })
    }
}

/// The key that decides who belongs to a federation. No relay ever holds it.
#[derive(Debug, Clone)]
pub struct Authority {
    key: SigningKey,
}

impl Authority {
    /// The authority with this key.
    pub fn new(key: SigningKey) -> Self {
        Self { key }
    }

    /// Its public key, as in [`Federation::authority_key`].
    pub fn public_key(&self) -> Bytes {
        public_key(&self.key)
    }

    /// What checks the certificates that it stands behind.
    pub fn trust(&self) -> Trust {
        Trust::new(self.public_key())
    }

    /// An invitation for one device.
    pub fn invite(
        &self,
        federation: Federation,
        terms: Terms,
        rng: &mut impl CryptoRng,
    ) -> Result<Invitation, BadCredential> {
        terms.sign(&self.key, None, None, federation, rng)
    }

    /// Makes this key a clerk's, for the handles that begin with `prefix`, until this time.
    pub(crate) fn appoint(&self, key: &SigningKey, prefix: &str, until_ms: u64) -> Delegation {
        let (key, prefix) = (public_key(key), prefix.into());
        let delegation = Delegation { key, prefix, until_ms, signature: Bytes::new() };
        Delegation { signature: Statement::delegation(&delegation).sign(&self.key), ..delegation }
    }

    /// Ends the clerk who has this public key.
    pub fn revoke_clerk(&self, key: Bytes) -> ClerkRevocation {
        ClerkRevocation { signature: Statement::clerk_revocation(&key).sign(&self.key), key }
    }

    /// A change to an account. It holds whatever the account's list has come to by then.
    pub fn amend(&self, account: AccountId, action: Action) -> Amendment {
        Amendment { account, action: Some(action), ..Amendment::default() }.signed(&self.key)
    }

    /// The change from the `current` retention to so many days, made at this time by the log's clock.
    pub fn retain(
        &self,
        current: &Retention,
        days: u32,
        shortening: Shortening,
        now_ms: u64,
    ) -> Retention {
        let retention = current.successor(days, shortening, now_ms);
        Retention { signature: Statement::retention(&retention).sign(&self.key), ..retention }
    }

    /// Says that so many nodes vote at this time.
    pub fn count_nodes(&self, nodes: u32, issued_ms: u64) -> NodeCount {
        let count = NodeCount { nodes, issued_ms, signature: Bytes::new() };
        NodeCount { signature: Statement::node_count(&count).sign(&self.key), ..count }
    }

    /// Ends every operator's certificate of an earlier generation.
    pub fn revoke_operators(&self, generation: u64) -> OperatorRevocation {
        let signature = Statement::operator_revocation(generation).sign(&self.key);
        OperatorRevocation { generation, signature }
    }

    /// Vouches for the backup that has this hash.
    pub fn sign_backup(&self, digest: &[u8]) -> Bytes {
        Statement::backup(digest).sign(&self.key)
    }

    /// Orders an encoded [`RestoreStep`](crate::wire::RestoreStep).
    pub fn sign_restore_step(&self, step: &[u8]) -> Bytes {
        Statement::restore_step(step).sign(&self.key)
    }

    /// Makes this a relay's directory key.
    pub fn endorse(&self, key: SigningKey) -> DirectoryKey {
        DirectoryKey::endorsed_by(&self.key, key)
    }
}
