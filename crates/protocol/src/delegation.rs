//! What a clerk's delegation covers. Whether the authority signed it is for [`Trust`](crate::Trust) to say.

use crate::certificate::BadCredential;
use crate::wire::list_entry::Event;
use crate::wire::{Certificate, Delegation, Enrolment, Message};

impl Delegation {
    /// Whether a handle is in its scope. Only ASCII letters are folded, so that members' verdicts do
    /// not depend on their Unicode tables.
    pub fn covers(&self, handle: &str) -> bool {
        handle.get(..self.prefix.len()).is_some_and(|it| it.eq_ignore_ascii_case(&self.prefix))
    }

    /// Checks that the clerk may act for this handle at this time.
    pub fn check(&self, handle: &str, time_ms: u64) -> Result<(), BadCredential> {
        if !self.covers(handle) {
            return Err(BadCredential::OutOfScope);
        }
        if time_ms <= self.until_ms { Ok(()) } else { Err(BadCredential::ClerkExpired) }
    }
}

impl Event {
    /// The clerk on whose word a device list would take this. A link rests on its sponsor's.
    pub fn clerk(&self) -> Option<Delegation> {
        match self {
            Self::Invited(grant) => grant.clerk.as_deref().cloned(),
            Self::Enrolled(Enrolment { certificate, link: None }) => {
                Certificate::decode(certificate.clone()).ok()?.grant.clerk.map(|it| *it)
            }
            Self::Amended(amendment) => amendment.clerk(),
            Self::Enrolled(_) | Self::Expired(_) => None,
        }
    }
}
