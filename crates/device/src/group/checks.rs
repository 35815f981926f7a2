//! What a member keeps in order to catch a dead credential, a greedy sender or a lying relay.

mod batches;
pub(super) mod blame;
mod early_gap;
pub(super) mod ousted;
mod pages;
pub(super) mod provenance;
mod recheck;
pub(super) mod revoked;
pub(super) mod senders;
pub(super) mod seniority;
pub(super) mod skips;
mod standing_block;
pub(super) mod struck;
pub(super) mod unlisted;
pub(super) mod unverified_rejoin;

use hawser_mls::{Extensions, GroupInfo};
use hawser_protocol::DeviceId;
use hawser_protocol::wire::Found;

use crate::context::Scope;
use crate::store::{LoadError, Part, decode, encode};
use crate::trust::roster::{Roster, Verdict};
use early_gap::GapCheck;
use ousted::Ousted;
use provenance::{CHECKED_EXTENSION, Passed, Provenance};
use recheck::Recheck;
use standing_block::BlockCheck;
use struck::Struck;

/// The questions about the members that the nodes must answer before anything is encrypted, and
/// what the device remembers in order to judge whom it seats. All of it outlasts the keys.
#[derive(Default)]
pub(super) struct MemberChecks {
    /// From being added until the nodes have attested the adder or a voucher, or else every member.
    provenance: Option<Box<Provenance>>,
    recheck: Recheck,
    ousted: Option<Ousted>,
    pub(super) struck: Struck,
    /// Questions of other kinds, for which no message waits.
    pub(super) gap: GapCheck,
    pub(super) block: BlockCheck,
}

impl MemberChecks {
    /// The device has been added. The GroupInfo is its Welcome's, if that has opened.
    pub(super) fn begin_seat(
        &mut self,
        info: Option<&GroupInfo>,
        signer: Option<DeviceId>,
        roster: &Roster,
        cx: &mut Scope,
    ) {
        self.provenance.iter().for_each(|it| it.end(cx));
        self.provenance = Some(Provenance::new(info, signer, roster));
        cx.touch(Part::Vouchers);
        cx.touch(Part::Provenance);
    }

    pub(super) fn end_seat(&mut self, cx: &mut Scope) {
        self.recheck.end(cx);
    }

    /// The device sees every commit from now on, if it did not already.
    pub(super) fn follow_log(&mut self, cx: &mut Scope) {
        self.ousted.get_or_insert_with(|| Ousted::begin(cx));
    }

    /// It no longer does.
    pub(super) fn leave_log(&mut self, cx: &mut Scope) {
        self.ousted.take().inspect(|_| cx.touch(Part::Ousted));
        self.struck.forget(cx);
    }

    pub(super) fn note_commit(&mut self, verdict: &Verdict, before: &Roster, cx: &mut Scope) {
        self.ousted.iter_mut().for_each(|it| it.note(verdict, before, cx));
        self.struck.note(verdict, cx);
        self.provenance.iter_mut().for_each(|it| it.note_commit(verdict, cx));
    }

    pub(super) fn ousted(&self) -> Option<&Ousted> {
        self.ousted.as_ref()
    }

    /// Asks what is due. The last record that the device has read is of `read_ms`.
    pub(super) fn advance(
        &mut self,
        roster: &Roster,
        is_writing: bool,
        read_ms: u64,
        cx: &mut Scope,
    ) {
        let passed = self.provenance.as_mut().and_then(|it| it.advance(roster, is_writing, cx));
        if let Some(over) = self.provenance.take_if(|_| passed.is_some()) {
            over.end(cx);
        }
        // The check of every member would have found a revocation that the relay hides.
        if passed == Some(Passed::Voucher) {
            self.recheck.make_due();
            cx.touch(Part::Recheck);
        }
        self.recheck.advance(roster, is_writing, read_ms, cx);
    }

    #[cfg(feature = "dealer")]
    pub(super) fn make_due(&mut self) {
        self.recheck.make_due();
    }

    /// Whether it still wants the answer to one of its [inquiries](Scope::inquire).
    pub(super) fn is_inquiring(&self, id: u64) -> bool {
        self.recheck.is_inquiring(id)
            || self.gap.is_inquiring(id)
            || self.block.is_inquiring(id)
            || self.provenance.iter().any(|it| it.batches.is_inquiring(id))
    }

    pub(super) fn handle_attested(&mut self, found: &Found, cx: &mut Scope) {
        self.recheck.handle_attested(found, cx);
        self.gap.handle_attested(found, cx);
        self.block.handle_attested(found);
        self.provenance.iter_mut().for_each(|it| it.batches.handle_attested(found, cx));
    }

    /// Whether nothing may be encrypted until the nodes have spoken.
    pub(super) fn awaits_attestation(&self) -> bool {
        self.provenance.is_some() || self.recheck.is_under_way()
    }

    pub(super) fn awaits_adder(&self) -> bool {
        self.provenance.as_ref().is_some_and(|it| it.awaits_adder())
    }

    pub(super) fn has_invalid_member(&self) -> bool {
        self.provenance.as_ref().is_some_and(|it| it.has_invalid_member())
    }

    /// A number that changes as the daily check goes on, while that lasts.
    pub(super) fn progress(&self) -> Option<u64> {
        self.recheck.answered().map(|it| it.high)
    }

    /// The extensions that tell newcomers whether this device's check has passed. It says nothing
    /// of a tree that the device has rejoined and `is_in_doubt` of.
    pub(super) fn welcome_extensions(&self, is_in_doubt: bool) -> Extensions {
        match self.provenance.is_none() && !is_in_doubt {
            true => Extensions::default().with(CHECKED_EXTENSION, Vec::new()),
            false => Extensions::default(),
        }
    }

    pub(super) fn save(&self, part: &Part) -> Option<Vec<u8>> {
        match part {
            Part::Provenance => self.provenance.as_ref().map(encode),
            Part::Attested(page) => self.provenance.as_ref()?.save_page(*page),
            Part::Vouchers => self.provenance.as_ref().map(|it| it.save_vouchers()),
            Part::Recheck => self.recheck.save(),
            Part::GapCheck => self.gap.save(),
            Part::Struck => self.struck.save(),
            Part::Ousted => self.ousted.as_ref().map(encode),
            _ => None,
        }
    }

    pub(super) fn load(&mut self, part: &Part, value: &[u8]) -> Result<(), LoadError> {
        match part {
            Part::Provenance => self.provenance = Some(decode(value)?),
            // Parts come in order, so the check has been loaded.
            Part::Attested(_) => {
                self.provenance.iter_mut().try_for_each(|it| it.load_page(value))?
            }
            Part::Vouchers => {
                self.provenance.iter_mut().try_for_each(|it| it.load_vouchers(value))?
            }
            Part::Recheck => self.recheck = decode(value)?,
            Part::GapCheck => self.gap = decode(value)?,
            Part::Struck => self.struck = decode(value)?,
            Part::Ousted => self.ousted = Some(decode(value)?),
            _ => return Err(LoadError::Damaged),
        }
        Ok(())
    }
}
