//! Passing on each Lookup's answer once it has been [attested](crate::attested), and how many nodes that takes.

use std::sync::Arc;

use hawser_protocol::wire::{Attestation, Found, SignedCount};

use super::Device;
use crate::attested::Attested;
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
        if let Some(list) = self.cx.revoked.accused_list(&found, &self.cx.trust) {
            self.cx.revoked.note_links(&list, &mut self.cx.output);
        }
        self.cx.lookups.handle_found(found);
        self.pass_on_answer(id);
    }

    pub(super) fn handle_attestation(&mut self, attestation: &Attestation) {
        self.cx.lookups.handle_attestation(attestation, &self.cx.trust);
        self.pass_on_answer(attestation.id);
    }

    fn pass_on_answer(&mut self, id: u64) {
        let quorum = self.cx.node_count.quorum();
        let Some(Attested { found, span }) = self.cx.lookups.take(id, quorum, self.cx.now_ms)
        else {
            return;
        };
        if let Some(span) = span
            && let Some(list) = self.cx.revoked.accused_list(&found, &self.cx.trust)
        {
            self.cx.revoked.acquit(&list, span, &mut self.cx.output);
        }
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
        let known = &self.cx.node_count;
        let operators = counts.iter().find(|it| {
            known.signature == GUESS
                && it.issued_ms > known.issued_ms
                && check_operators(it, &self.federation.tls_root).is_some()
        });
        let count =
            operators.map_or(known.clone(), SignedCount::count).follow(counts, &self.cx.trust);
        if count != self.cx.node_count {
            Arc::make_mut(&mut self.federation).node_count = Some(count.clone());
            self.cx.node_count = count;
            self.cx.output.touch(Key::Identity);
        }
    }
}

/// Marks a count that is only the number of relays that an earlier release had stored.
pub(super) const GUESS: &[u8] = b"guess";

#[cfg(not(feature = "native"))]
fn check_operators(_: &SignedCount, _: &[u8]) -> Option<()> {
    None
}

#[cfg(feature = "native")]
fn check_operators(count: &SignedCount, root: &[u8]) -> Option<()> {
    use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
    let (length, rest) = count.signature.split_first()?;
    let (signature, certificate) = rest.split_at_checked(usize::from(*length))?;
    let [root, certificate] = [root, certificate].map(CertificateDer::from);
    let roots = [webpki::anchor_from_trusted_cert(&root).ok()?];
    let leaf = webpki::EndEntityCert::try_from(&certificate).ok()?;
    let time = UnixTime::since_unix_epoch(std::time::Duration::from_millis(count.issued_ms));
    let (algorithm, usage) =
        (webpki::aws_lc_rs::ECDSA_P256_SHA256, webpki::KeyUsage::client_auth());
    leaf.verify_for_usage(&[algorithm], &roots, &[], time, usage, None, None).ok()?;
    leaf.verify_is_valid_for_subject_name(&"operator.invalid".try_into().ok()?).ok()?;
    let statement = format!("hawser node count {} {}", count.nodes, count.issued_ms);
    leaf.verify_signature(algorithm, statement.as_bytes(), signature).ok()
}
