//! A majority of the nodes' word that a device list is the current one.
//!
//! Every prefix of a list is a sound list too, which a dead credential can continue. So its
//! signatures do not show that it is true, and one relay's word must not.

use crate::limits::TYPED_HANDLE_BYTES;
use crate::statement::Statement;
use crate::wire::{Attestation, Found, Lookup};

impl Lookup {
    /// Whether it asks for one account's list, by what could be its whole handle.
    pub fn is_exact(&self) -> bool {
        !self.prefix
            && self.administered.is_none()
            && (1..=TYPED_HANDLE_BYTES).contains(&self.handle.len())
    }

    /// Whether a node answers it only once it has applied all that was committed before.
    pub fn is_linearizable(&self) -> bool {
        let is_for_display = !self.names.is_empty() && self.nonce == 0;
        !self.prefix && !is_for_display && self.handle.len() <= TYPED_HANDLE_BYTES
    }

    /// Whether it names devices, by their ids or as a range of members.
    pub fn is_about_devices(&self) -> bool {
        !self.devices.is_empty() || self.range.is_some()
    }

    /// Whether one node's answer is not to be believed.
    pub fn needs_majority(&self) -> bool {
        let is_batch = !self.names.is_empty() && self.nonce != 0;
        self.is_exact() || self.is_about_devices() || self.passed_ms != 0 || is_batch
    }

    /// Whether every node is to attest its answer.
    pub fn wants_attestations(&self) -> bool {
        self.needs_majority() && self.is_linearizable() && self.nonce != 0
    }
}

impl Attestation {
    /// Whether its key has signed this answer to this Lookup. Whether that key is a node's is for
    /// [`Trust`](crate::Trust) to say.
    pub fn covers(&self, lookup: &Lookup, found: &Found) -> bool {
        Statement::attestation(lookup, found).is_signed_by(&self.key, &self.signature)
    }
}
