//! Who is turned away first when there is too much to do, and how they are told.

use std::time::Duration;

use hawser_protocol::wire::{Reason, Refusal, Request, request::Kind};
use hawser_protocol::{About, DeviceId};

/// Whether a request may be part of shutting a device out, which is the last thing to refuse.
pub(crate) fn is_removal(request: &Request, sender: DeviceId) -> bool {
    match &request.kind {
        Some(Kind::Ask(ask)) => !ask.removals.is_empty(),
        // Any key can sign an amendment. An operator's comes from no device.
        Some(Kind::Amend(it)) => match it.signer() {
            Some(signer) => signer == sender && it.revoked().is_some(),
            None => sender == DeviceId::default(),
        },
        Some(Kind::Commit(_)) => true,
        _ => false,
    }
}

/// A refusal that says how long to wait before asking again.
pub(crate) fn overloaded(about: About, detail: &str, wait: Duration) -> Refusal {
    let retry_after_ms = wait.as_millis().try_into().unwrap_or(u32::MAX);
    Refusal { retry_after_ms, ..about.refusal(Reason::Overloaded.because(detail)) }
}

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::{Amendment, amendment::Action};

    use super::*;

    #[test]
    fn only_a_senders_own_revocation_or_an_operators_amendment_has_priority() {
        let (stranger, operator) = (DeviceId::from_bytes([1; 16]), DeviceId::default());
        let unsigned = Amendment { action: Some(Action::Revoke(stranger)), ..<_>::default() };
        let signed = Amendment { signer_key: vec![2; 32].into(), ..unsigned.clone() };
        let signer = signed.signer().unwrap();
        assert!(is_removal(&signed.clone().into(), signer));
        assert!(!is_removal(&signed.into(), stranger));
        assert!(is_removal(&unsigned.clone().into(), operator));
        assert!(!is_removal(&unsigned.into(), stranger));
    }
}
