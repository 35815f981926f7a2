//! Telling a victim from a thief, for a supplier that has skipped expired messages.
//!
//! A member's messages show which epochs it has entered, and nobody may be given those in its name.
//! It can ask only after a rejoin or a reseat. Such a commit outlasts messages by years, so the relay
//! notes in its record when that member last wrote. That word can only make a supplier give less than
//! the commits allow, and is heeded only for epochs in which messages were skipped.

use hawser_protocol::DeviceId;

use super::Escrow;
use crate::context::Scope;
use crate::store::Part;
use crate::trust::roster::Verdict;

impl Escrow {
    /// Expired records of this epoch have been skipped.
    pub(in crate::group) fn note_skipped(&mut self, epoch: u64, cx: &mut Scope) {
        if self.since.is_some() {
            self.skipped = Some(epoch);
            cx.touch(Part::Skipped);
        }
    }

    /// Must come before [`Self::note_commit`]. `is_known` says whether a device's latest message has been
    /// read, which tells more than the relay can.
    pub(in crate::group) fn note_silences(
        &mut self,
        verdict: &Verdict,
        silent_from: &[u64],
        is_known: impl Fn(DeviceId) -> bool,
        cx: &mut Scope,
    ) {
        let (Some(skipped), me) = (self.skipped, cx.device.id) else { return };
        let rejoiner = verdict.is_rejoin.then_some(&verdict.change.committer);
        let returning = verdict.change.reseated.iter().chain(rejoiner).copied().enumerate();
        for (nth, device) in returning.filter(|(_, it)| *it != me && !is_known(*it)) {
            let told = silent_from.get(nth).map(|it| (skipped + 1).min(*it));
            self.raise_floor(device, told.unwrap_or(0), cx);
            // An unseen message may also have ended an earlier debt. Masks can stay, as one serves only
            // somebody who has the epoch before it, whereas a stolen leaf key opens a seal.
            let first = told.unwrap_or(skipped + 1);
            self.debt(device, cx).seals.retain(|(epoch, _)| *epoch >= first);
        }
    }
}
