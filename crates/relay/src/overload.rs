//! Who is turned away first when there is too much to do, and how they are told.

use std::time::Duration;

use hawser_protocol::wire::{Reason, Refusal, Request, request::Kind};
use hawser_protocol::{About, DeviceId};

/// Why a request is told to come back later. `docs/operations.md` gives the remedy for each.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Overload {
    DeviceRate,
    UnreadAnswers,
    NodeThread,
    PeerLink,
    UncommittedLog,
    Workers,
    Archive,
    Lookups,
    Files,
    RangeReads,
    /// One of the sequencer's limits on a person, which has its own words.
    Person,
}

/// The name in metrics and the words for the device, in the order of [`Overload`].
const REASONS: [(&str, &str); 11] = [
    ("device_rate", "this device is making too many requests"),
    ("unread_answers", "earlier answers are still unread"),
    ("node_thread", "this relay has a backlog of requests"),
    ("peer_link", "the link to the group's leader is full"),
    ("uncommitted_log", "the group's leader is waiting for replication"),
    ("workers", "the group's leader has a backlog of commits and trees"),
    ("archive", "the relays are behind with storing history"),
    ("lookups", "too many people are being looked up"),
    ("files", "too many files are being sent or read"),
    ("range_reads", "too many ranges of history are being read"),
    ("person", "this person has reached a limit"),
];

/// How many requests have been refused for each reason.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Refusals([u64; REASONS.len()]);

impl Refusals {
    /// Each reason's name, with its count.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        REASONS.iter().map(|(name, _)| *name).zip(self.0)
    }

    pub(crate) fn count(&mut self, why: Overload) {
        self.0[why as usize] += 1;
    }

    /// Counts a refusal, and makes it. It says how long to wait before asking again.
    pub(crate) fn refuse(&mut self, about: About, why: Overload, wait: Duration) -> Refusal {
        self.count(why);
        let retry_after_ms = wait.as_millis().try_into().unwrap_or(u32::MAX);
        Refusal {
            retry_after_ms,
            ..about.refusal(Reason::Overloaded.because(REASONS[why as usize].1))
        }
    }
}

/// Whether a request may be part of shutting a device out, which is the last thing to refuse.
pub(crate) fn is_removal(request: &Request, sender: DeviceId) -> bool {
    match &request.kind {
        Some(Kind::Ask(ask)) => !ask.removals.is_empty() || ask.query.is_some(),
        // Any key can sign an amendment. An operator's comes from no device.
        Some(Kind::Amend(it)) => match it.signer() {
            Some(signer) => signer == sender && it.revoked().is_some(),
            None => sender == DeviceId::default(),
        },
        Some(Kind::Commit(_)) => true,
        _ => false,
    }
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
