//! Bounding what lists grow by, as every node keeps them in memory for good.
//!
//! These rules are the leader's and not the list's own, since lists that break them already exist.

use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::limits::{DAY_MS, FREE_LIST_ENTRIES};
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{Amendment, ListEntry, Message, Reason, amendment::Action};
use hawser_protocol::{Account, Denial};

use crate::scheduler::Buckets;

/// The size of an invitation's key, and of a list's hash.
const KEY_BYTES: usize = 32;
/// A clerk's device with a shorter term than this renews only while its list has fewer entries
/// than the second, and so many more for each day of its age.
const SHORT_TERM_MS: u64 = 30 * DAY_MS;
const SHORT_TERM_ENTRIES: u64 = 3 * FREE_LIST_ENTRIES;
const DAILY_RENEWALS: u64 = 48;
/// What one clerk may add in a day, shared evenly among the shards. It may all be used at once.
const CLERK_ENTRIES: u32 = 64_000;
const DAY: Duration = Duration::from_millis(DAY_MS);

/// Refuses an amendment that is padded, or a renewal that comes too often.
pub(super) fn check_amendment(
    account: &Account,
    it: &Amendment,
    now_ms: u64,
) -> Result<(), Denial> {
    let is_padded = it.seen.hash.len() > KEY_BYTES
        || matches!(&it.action, Some(Action::Cancel(key)) if key.len() != KEY_BYTES);
    if is_padded {
        return Err(Reason::Invalid.because(format!("a key or a hash has {KEY_BYTES} bytes")));
    }
    let renewer = it.signer().filter(|_| matches!(it.action, Some(Action::Renew(_))));
    let grant = renewer.and_then(|id| account.device(id)).map(|it| &it.certificate.grant);
    if grant.is_some_and(|it| it.clerk.is_some() && it.term_ms < SHORT_TERM_MS) {
        let first = account.entries().first().and_then(|it| ListEntry::decode(it.clone()).ok());
        let days = now_ms.saturating_sub(first.map_or(0, |it| it.time_ms)) / DAY_MS;
        if account.head().length >= SHORT_TERM_ENTRIES + DAILY_RENEWALS * days {
            return Err(Reason::TooLarge.because("this account's devices have renewed too often"));
        }
    }
    Ok(())
}

/// Each clerk's allowance in one shard, by its key.
#[derive(Default)]
pub(super) struct ClerkAllowances(Buckets<Bytes>);

impl ClerkAllowances {
    /// Takes one entry from the allowance of the clerk who signed it. A revocation is free.
    pub(super) fn spend(&mut self, event: &Event, shards: u16, now: Instant) -> Result<(), Denial> {
        let is_revocation = matches!(event, Event::Amended(it) if it.revoked().is_some());
        let Some(clerk) = event.clerk().filter(|_| !is_revocation) else { return Ok(()) };
        let (key, cost) = (Bytes::copy_from_slice(&clerk.key), DAY / CLERK_ENTRIES * shards.into());
        if self.0.wait(key.clone(), DAY - cost, now).is_some() {
            let why = format!("a clerk may make about {CLERK_ENTRIES} changes a day; go on later");
            return Err(Reason::TooLarge.because(why));
        }
        self.0.charge(key, cost, DAY, now);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::{Delegation, Grant};

    use super::*;

    /// Bug Z8.
    #[test]
    fn a_clerk_has_a_daily_allowance_of_its_own() {
        let (mut allowances, start) = (ClerkAllowances::default(), Instant::now());
        let mut taken = |key, now| {
            let clerk =
                Some(Delegation { key: Bytes::from_static(key), ..Delegation::default() }.into());
            let event = Event::Invited(Grant { clerk, ..Grant::default() });
            (0..CLERK_ENTRIES).filter(|_| allowances.spend(&event, 64, now).is_ok()).count()
        };
        let counts = [taken(b"a", start), taken(b"b", start), taken(b"a", start + DAY / 2)];
        assert_eq!(counts, [1000, 1000, 500]);
    }
}
