//! Where the device stands with its account, and with its person's other devices.

mod own_channel;
mod own_revocation;
mod sharing;

use hawser_protocol::wire::{Reason, Request};
use hawser_protocol::{Denial, DeviceId};

use super::Device;
use crate::base::error::CommandError;
use crate::group::{GroupView, Status};

impl Device {
    /// Whether a later invitation of its user's was used before this device's own. It then joins her
    /// present groups only if another device [shares](Self::share_with) them, or a member who may add
    /// people connects. She must be told that.
    pub fn is_passed_over(&self) -> bool {
        let list = self.device_list();
        list.device(self.id()).is_some_and(|me| list.is_passed_over(me))
    }

    /// Sends what the account needs. The groups must have been advanced.
    pub(super) fn advance_account(&mut self) {
        self.advance_shares();
        self.account.is_own_revocation_held =
            self.is_revoking(self.id()) && self.prepare_own_revocation();
        self.account.advance(&mut self.cx);
    }

    /// Why the relays have [turned it away](crate::Event::Rejected), unless one has accepted it
    /// since. A revocation or an expiry is saved, but is only a relay's word: going online asks again.
    pub fn rejection(&self) -> Option<&Denial> {
        self.presence.rejection()
    }

    /// Fails if it has been told that it is revoked or has expired, so that nothing which it
    /// queued would ever go. Messages, intents and new groups are turned down by this.
    pub fn check_valid(&self) -> Result<(), CommandError> {
        self.ending().map_or(Ok(()), |it| Err(it.clone().into()))
    }

    /// Whether the relays have turned it away as they know nothing of it, as when it is newer than the
    /// backup that they were restored from. It is of no more use, unless they get back what they lost.
    pub fn is_forgotten(&self) -> bool {
        // Its person may have been invited again since.
        let reasons = [Reason::RolledBack, Reason::HandleTaken, Reason::InvitationUsed];
        self.rejection().is_some_and(|it| reasons.contains(&it.reason))
            && self.device_list().device(self.id()).is_some()
    }

    pub(super) fn ending(&self) -> Option<&Denial> {
        self.rejection().filter(|it| matches!(it.reason, Reason::Revoked | Reason::Expired))
    }

    /// Whether a [revocation](Self::revoke) of this device is waiting for the relays.
    pub fn is_revoking(&self, device: DeviceId) -> bool {
        self.account.revoking().contains(&device)
    }

    /// Sends a [clerk's](hawser_protocol::Clerk) grant or amendment once, if the device is connected.
    /// Repeat it until it is [answered](Self::submission_answer) or a lookup shows it, and then
    /// [forget](Self::forget_submission) it.
    pub fn submit(&mut self, request: Request, now_ms: u64) {
        self.set_time(now_ms);
        self.directory.submissions.note_sent(&request);
        if self.cx.connected {
            self.cx.output.request(request);
        }
        self.hurry();
    }

    /// A submission's final refusal, or for a revocation, the relays' word that it is in force.
    pub fn submission_answer(&self, request: &Request) -> Option<Result<(), Denial>> {
        self.directory.submissions.answer(request)
    }

    /// Stops waiting for that.
    pub fn forget_submission(&mut self, request: &Request) {
        self.directory.submissions.forget(request);
    }

    /// The groups to which it could add another device of its person's, which is not in them.
    pub fn groups_without(&self, other: DeviceId) -> impl Iterator<Item = GroupView<'_>> {
        self.groups().filter(move |it| {
            it.status() == Status::Member
                && !it.is_set_aside()
                && !it.is_leaving(self.id())
                && !it.is_staying(other)
        })
    }
}
