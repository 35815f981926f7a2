//! Passing on each Lookup's answer once it has been [attested](crate::trust::attested), and how many nodes that takes.

use std::sync::Arc;

use hawser_mls::KeyPackage;
use hawser_protocol::wire::{Attestation, Certificate, Claimed, Found, SignedCount};

use super::Device;
use crate::store::Key;

impl Device {
    pub(super) fn advance_lookups(&mut self) {
        let is_wanted = |group, id| self.groups.get(&group).is_some_and(|it| it.is_inquiring(id));
        self.directory.retain_inquiries(is_wanted);
        self.directory.advance(&mut self.cx);
    }

    pub(super) fn handle_found(&mut self, found: Found) {
        let id = found.id;
        self.learn_node_count(&found.node_counts);
        self.cx.lookups.handle_found(found);
        self.pass_on_answer(id);
    }

    pub(super) fn handle_attestation(&mut self, attestation: &Attestation) {
        self.cx.lookups.handle_attestation(attestation, &self.cx.trust);
        self.pass_on_answer(attestation.id);
    }

    /// A key package shows whose list the nodes have attested as they applied its Claim.
    pub(super) fn adopt_lookup(&mut self, claimed: &Claimed) {
        let Some(id) = self.cx.lookups.made_by(claimed.id) else { return };
        let package = KeyPackage::from_bytes(&claimed.key_package).ok();
        let owner = package.map(|it| Certificate::in_leaf(&it.leaf_node));
        let owner = owner.filter(|it| self.directory.adopt(id, it, &self.cx));
        self.cx.lookups.set_handle(id, owner.as_ref().map(Certificate::handle));
        self.pass_on_answer(id);
    }

    fn pass_on_answer(&mut self, id: u64) {
        let quorum = self.cx.node_count.quorum();
        let Some(found) = self.cx.lookups.take(id, quorum, self.cx.now_ms) else {
            let is_disputed = self.cx.lookups.is_disputed(id, quorum);
            return self.directory.note_partial_answer(id, is_disputed, self.cx.now_ms);
        };
        if let Some(group) = self.directory.end_inquiry(id) {
            return self.tell(group, |group, cx| group.handle_attested(&found, cx));
        }
        match self.asker(id) {
            _ if self.account.is_asking(id) => self.account.handle_found(&found, &mut self.cx),
            Some(group) => self.tell(group, |group, cx| group.handle_found(&found, cx)),
            None => self.directory.handle_found(&found, &mut self.cx),
        }
    }

    pub(super) fn learn_node_count(&mut self, counts: &[SignedCount]) {
        let count = self.cx.node_count.follow(counts, &self.cx.trust);
        if count != self.cx.node_count {
            Arc::make_mut(&mut self.federation).node_count = Some(count.clone());
            self.cx.node_count = count;
            self.cx.output.touch(Key::Identity);
        }
    }
}
