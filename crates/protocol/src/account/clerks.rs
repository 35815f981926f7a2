//! What a device list takes from a clerk. A stolen key must leave nothing that the authority cannot mend.

use super::Account;
use crate::limits::RECOVERY_SERIAL_GAP;
use crate::refusal::Denial;
use crate::wire::list_entry::Event;
use crate::wire::{Certificate, Reason};

impl Account {
    /// Checks a clerk's scope, term and allowance. Returns whether the event counts against the last.
    pub(super) fn check_clerk(&self, event: &Event, time_ms: u64) -> Result<bool, Denial> {
        let Some(clerk) = event.clerk() else { return Ok(false) };
        let grant = match event {
            Event::Invited(grant) => grant.clone(),
            Event::Enrolled(it) => Certificate::parse(it.certificate.clone())?.grant,
            Event::Amended(it) => {
                clerk.check(&self.handle, time_ms).map_err(|why| Reason::Forbidden.because(why))?;
                return match it.revoked() {
                    Some(_) => Ok(false),
                    None => self.check_allowance(self.clerk_entries, time_ms).map(|()| true),
                };
            }
            Event::Expired(_) => return Ok(false),
        };
        // After the highest serial, no group could ever seat this person again.
        if grant.serial > self.next_recovery_serial().saturating_add(RECOVERY_SERIAL_GAP) {
            return Err(Reason::Invalid.because("the invitation's serial is too far ahead"));
        }
        if self.invitation(&grant.key).is_some() || self.has_used(&grant.key) {
            return Ok(false);
        }
        clerk.check(&grant.handle, time_ms).map_err(|why| Reason::Expired.because(why))?;
        self.check_allowance(self.clerk_entries, time_ms).map(|()| true)
    }
}
