//! What relays ask of a new entry, beyond the rules by which every stored list replays.

use super::Account;
use crate::refusal::Denial;
use crate::wire::list_entry::Event;
use crate::wire::{ListEntry, Reason};

impl Account {
    /// [Appends](Self::append) an entry and the `revocations` that go with a recovery code's
    /// enrolment, or else nothing. It refuses an [outdated](Self::is_outdated) invitation, and a
    /// recovery that would leave an earlier device valid. Either can then be signed again.
    pub fn admit(
        &mut self,
        entry: ListEntry,
        revocations: Vec<ListEntry>,
        time_ms: u64,
    ) -> Result<bool, Denial> {
        match &entry.event {
            Some(Event::Invited(grant)) if self.is_outdated(grant) => {
                Err(Reason::InvitationUsed.because("this person has been invited again meanwhile"))
            }
            Some(Event::Enrolled(_)) => self.admit_enrolment(entry, revocations, time_ms),
            _ => self.append(entry, time_ms),
        }
    }

    fn admit_enrolment(
        &mut self,
        enrolment: ListEntry,
        revocations: Vec<ListEntry>,
        time_ms: u64,
    ) -> Result<bool, Denial> {
        let mut next = self.clone();
        if !next.append(enrolment, time_ms)? {
            return Ok(false);
        }
        let are_taken = revocations.into_iter().all(|it| next.append(it, time_ms).is_ok());
        let is_recovery = next.serials.is_recovered_at(self.length());
        if !are_taken || (is_recovery && next.replaced_devices().next().is_some()) {
            return Err(Reason::Unavailable.because("the account's devices have just changed"));
        }
        *self = next;
        Ok(true)
    }
}
