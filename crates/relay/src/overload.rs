//! Who is turned away first when there is too much to do, and how they are told.

use std::time::Duration;

use hawser_protocol::About;
use hawser_protocol::wire::{Reason, Refusal, Request, request::Kind};

/// Whether a request may be part of shutting a device out, which is the last thing to refuse.
pub(crate) fn is_removal(request: &Request) -> bool {
    match &request.kind {
        Some(Kind::Ask(ask)) => !ask.removals.is_empty(),
        Some(Kind::Amend(it)) => it.revoked().is_some() || it.signer().is_none(),
        Some(Kind::Commit(_)) => true,
        _ => false,
    }
}

/// A refusal that says how long to wait before asking again.
pub(crate) fn overloaded(about: About, detail: &str, wait: Duration) -> Refusal {
    let retry_after_ms = wait.as_millis().try_into().unwrap_or(u32::MAX);
    Refusal { retry_after_ms, ..about.refusal(Reason::Overloaded.because(detail)) }
}
