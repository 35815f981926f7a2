//! A majority of the nodes' word that a device list is the current one.
//!
//! Every prefix of a list is a sound list too, which a dead credential can continue. So its
//! signatures do not show that it is true, and one relay's word must not.

use crate::limits::TYPED_HANDLE_BYTES;
use crate::statement::Statement;
use crate::wire::{Attestation, DeviceList, Lookup};

impl Lookup {
    /// Whether it asks for one account's list, by what could be its whole handle.
    pub fn is_exact(&self) -> bool {
        !self.prefix
            && self.administered.is_none()
            && (1..=TYPED_HANDLE_BYTES).contains(&self.handle.len())
    }

    /// Whether every node is to attest its answer.
    pub fn wants_attestations(&self) -> bool {
        self.is_exact() && self.nonce != 0
    }
}

impl Attestation {
    /// Whether its key has signed this answer to this Lookup. Whether that key is a node's is for
    /// [`Trust`](crate::Trust) to say.
    pub fn covers(&self, lookup: &Lookup, lists: &[DeviceList]) -> bool {
        Statement::attestation(lookup, lists).is_signed_by(&self.key, &self.signature)
    }
}
