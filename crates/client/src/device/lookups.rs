//! Passing on each Lookup's answer once it has been [attested](crate::attested), and how many nodes that takes.

use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::limits::DAY_MS;
use hawser_protocol::wire::{Attestation, Found, NodeCount};

use super::Device;
use crate::store::Key;

impl Device {
    pub(super) fn handle_found(&mut self, found: Found) {
        let id = found.id;
        self.learn_node_count(found.node_count.as_deref());
        self.cx.lookups.handle_found(found);
        self.pass_on_answer(id);
    }

    pub(super) fn handle_attestation(&mut self, attestation: &Attestation) {
        self.cx.lookups.handle_attestation(attestation, &self.cx.trust);
        self.pass_on_answer(attestation.id);
    }

    fn pass_on_answer(&mut self, id: u64) {
        let quorum = self.node_count().quorum();
        let Some(found) = self.cx.lookups.take(id, quorum, self.cx.now_ms) else {
            return;
        };
        match self.asker(id) {
            _ if self.account.is_asking(id) => self.account.handle_found(&found, &mut self.cx),
            Some(group) => self.tell(group, |group, cx| group.handle_found(&found, cx)),
            None => self.directory.handle_found(&found, &mut self.cx),
        }
    }

    /// Takes a count that the authority has signed, if it is later than the device's own.
    pub(super) fn learn_node_count(&mut self, count: Option<&NodeCount>) {
        let grant = &self.cx.identity.certificate().grant;
        let known_ms = match self.node_count().issued_ms {
            // The count came with the invitation, whose maker's clock may have been ahead.
            0 => grant.valid_until_ms.saturating_sub(grant.term_ms).saturating_sub(DAY_MS),
            issued_ms => issued_ms,
        };
        if let Some(count) = count.filter(|it| it.issued_ms > known_ms)
            && self.cx.trust.verify_node_count(count).is_ok()
        {
            let count = NodeCount { signature: Bytes::new(), ..*count };
            Arc::make_mut(&mut self.federation).node_count = Some(count);
            self.cx.output.touch(Key::Identity);
        }
    }

    fn node_count(&self) -> &NodeCount {
        self.federation.node_count.as_ref().expect("it was fixed when the device was assembled")
    }
}
