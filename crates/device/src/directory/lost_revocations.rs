//! Giving the relays back the revocations that a restore or a rollback may have cost them.
//!
//! Relays go by a revocation's signatures, and not by its sender. So whoever holds the evidence can end
//! a device again, even one whose owner has no other, or whose list has lost the signer.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::wire::{Amendment, Refusal, Request, request::Kind};
use hawser_protocol::{AccountId, DeviceId, V7};

use crate::context::Context;

/// The most that are unanswered at once.
const FLIGHT: usize = 4;

/// None of this is saved, as [`Revocations`](crate::trust::revocations::Revocations) knows which are owed.
#[derive(Debug, Default)]
pub(crate) struct LostRevocations {
    due: BTreeSet<DeviceId>,
    sent: BTreeMap<DeviceId, Amendment>,
}

impl LostRevocations {
    pub(super) fn is_waiting(&self) -> bool {
        !(self.due.is_empty() && self.sent.is_empty())
    }

    pub(super) fn rewind(&mut self) {
        self.due.extend(std::mem::take(&mut self.sent).into_keys());
    }

    pub(super) fn advance(&mut self, cx: &mut Context) {
        self.due.append(&mut cx.revoked.to_send_back);
        while self.sent.len() < FLIGHT
            && let Some(device) = self.due.pop_first()
        {
            if let Some(evidence) = cx.revoked.evidence(device)
                && let Some(amendment) = evidence.amendment.clone()
                && !self.sent.contains_key(&device)
            {
                cx.output.request(
                    match amendment.needs_countersignature() && cx.link.version >= V7 {
                        true => Request { kind: Some(Kind::GiveBack(evidence.clone().into())) },
                        false => amendment.clone().into(),
                    },
                );
                self.sent.insert(device, amendment);
            }
        }
    }

    pub(crate) fn handle_revoked(&mut self, device: DeviceId, cx: &mut Context) {
        self.end(|it| it.revoked() == Some(device), cx);
    }

    /// The closing of an account is answered with its list.
    pub(crate) fn handle_list(&mut self, account: AccountId, cx: &mut Context) {
        self.end(|it| it.account == account && it.revoked().is_none(), cx);
    }

    /// Until their upgrade is finished, the relays may put one off for ever. So that waits for the next
    /// connection, and nobody waits for it.
    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Context) {
        let is_meant = |it: &Amendment| it.number() == refusal.number;
        match refusal.reason().is_final() {
            true => self.end(is_meant, cx),
            false => self.sent.retain(|_, it| !is_meant(it)),
        }
    }

    fn end(&mut self, is_meant: impl Fn(&Amendment) -> bool, cx: &mut Context) {
        for (device, _) in self.sent.extract_if(.., |_, it| is_meant(it)) {
            cx.revoked.note_sent_back(device, &mut cx.output);
        }
    }
}
