//! A key that invites and revokes for some handles and some time, so that the authority's can stay offline.

use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use hawser_mls::SigningKey;
use hawser_mls::rand_core::CryptoRng;

use crate::authority::{Authority, Terms};
use crate::certificate::BadCredential;
use crate::statement::public_key;
use crate::wire::amendment::Action;
use crate::wire::{AccountId, Amendment, Delegation, Federation, Invitation, Message};

const PREFIX: &str = "hawser-clerk1.";

/// Text that is not a clerk's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("this is not a whole clerk's key; one begins with `{PREFIX}` and has no spaces")]
pub struct BadClerkKey;

/// A clerk's secret key, with the authority's delegation to it. No relay ever holds one.
#[derive(Clone)]
pub struct Clerk {
    seed: [u8; 32],
    key: SigningKey,
    delegation: Delegation,
}

impl Clerk {
    /// A new clerk for the handles that begin with `prefix`, until this time.
    pub fn new(
        authority: &Authority,
        prefix: &str,
        until_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let mut seed = [0; 32];
        rng.fill_bytes(&mut seed);
        let key = SigningKey::from_seed(&seed);
        Self { seed, delegation: authority.appoint(&key, prefix, until_ms), key }
    }

    /// Its public key, scope and expiry.
    pub fn delegation(&self) -> &Delegation {
        &self.delegation
    }

    /// An invitation for one device, which expires no later than the clerk does. That device takes
    /// `inviter` as a contact.
    pub fn invite(
        &self,
        federation: Federation,
        mut terms: Terms,
        inviter: Option<AccountId>,
        rng: &mut impl CryptoRng,
    ) -> Result<Invitation, BadCredential> {
        self.delegation.check(&terms.handle, terms.issued_ms)?;
        let left_ms = self.delegation.until_ms - terms.issued_ms;
        terms.enrol_within_ms = terms.enrol_within_ms.min(left_ms);
        terms.sign(&self.key, Some(self.delegation.clone()), inviter, federation, rng)
    }

    /// A revocation, a cancellation, or an account's first display name.
    pub fn amend(&self, account: AccountId, action: Action) -> Amendment {
        let signer_key = self.delegation.encode_to_vec().into();
        Amendment { account, signer_key, action: Some(action), ..Amendment::default() }
            .signed(&self.key)
    }

    /// The key as one line of text, which holds the secret.
    pub fn to_code(&self) -> String {
        let bytes = [&self.delegation.encode_to_vec()[..], &self.seed].concat();
        format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Clerk {
    type Err = BadClerkKey;

    fn from_str(code: &str) -> Result<Self, BadClerkKey> {
        let encoded = code.trim().strip_prefix(PREFIX).ok_or(BadClerkKey)?;
        let bytes = URL_SAFE_NO_PAD.decode(encoded).map_err(|_| BadClerkKey)?;
        let (delegation, seed) = bytes.split_last_chunk().ok_or(BadClerkKey)?;
        let delegation = Delegation::decode(delegation).map_err(|_| BadClerkKey)?;
        let key = SigningKey::from_seed(seed);
        let is_whole = public_key(&key) == delegation.key;
        if is_whole { Ok(Self { seed: *seed, key, delegation }) } else { Err(BadClerkKey) }
    }
}

impl std::fmt::Debug for Clerk {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Clerk").field("delegation", &self.delegation).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests;
