//! The clerks that the authority has revoked. Every shard logs that for itself, so one log orders a
//! revocation against each enrolment.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_protocol::Denial;
use hawser_protocol::wire::Reason;
use hawser_protocol::wire::list_entry::Event;
use serde::{Deserialize, Serialize};

/// By their public keys.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct RevokedClerks(BTreeSet<Bytes>);

impl RevokedClerks {
    pub(super) fn insert(&mut self, key: &[u8]) {
        self.0.insert(Bytes::copy_from_slice(key));
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.0.iter()
    }

    pub(crate) fn contains(&self, key: &[u8]) -> bool {
        self.0.contains(key)
    }

    /// Refuses an event that rests on the word of one of them. That is final.
    pub(crate) fn check(&self, event: &Event) -> Result<(), Denial> {
        match event.clerk().is_some_and(|clerk| self.contains(&clerk.key)) {
            true => Err(Reason::Revoked.because("the clerk who signed this has been revoked")),
            false => Ok(()),
        }
    }
}
