//! Admission control for devices' ranged reads, which no cache shares and no credit limits.
//!
//! Only so many bytes are being read at once, and each person has a token bucket for what theirs have cost.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hawser_protocol::AccountId;

use super::files::limiter::FileLimiter;
use crate::history::RangePermit;

const BYTES_AT_ONCE: usize = 64 << 20;
/// A read counts as this much at least, which is the largest run.
const LEAST_BYTES: usize = 64 << 10;
const PERSON_READS_AT_ONCE: usize = 4;
/// A person may make 100 reads a second, or read 16 MiB a second, on average over the burst.
const READ_COST: Duration = Duration::from_millis(10);
const BYTE_COST_NS: u64 = 60;
const BURST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RangeLimit {
    /// How many reads each person has in progress, and the size of all those.
    readers: BTreeMap<AccountId, usize>,
    bytes: usize,
    spent: FileLimiter,
}

impl RangeLimit {
    /// Lets a read of up to `max_bytes` start, if there is room. [`Self::finish`] must follow.
    pub(super) fn admit(
        &mut self,
        person: AccountId,
        max_bytes: usize,
        now: Instant,
    ) -> Option<RangePermit> {
        let has_room = self.bytes < BYTES_AT_ONCE
            && self.readers.get(&person).is_none_or(|reads| *reads < PERSON_READS_AT_ONCE)
            && self.spent.debt(person, now) < BURST;
        let permit =
            has_room.then_some(RangePermit { person, bytes: max_bytes.max(LEAST_BYTES) })?;
        *self.readers.entry(person).or_default() += 1;
        self.bytes += permit.bytes;
        Some(permit)
    }

    /// A read has taken this much from the archive, whether or not the device may have it all.
    pub(super) fn finish(&mut self, permit: RangePermit, bytes: usize, now: Instant) {
        let person = permit.person;
        self.bytes -= permit.bytes;
        if let Some(reads @ 2..) = self.readers.remove(&person) {
            self.readers.insert(person, reads - 1);
        }
        let cost = READ_COST + Duration::from_nanos(bytes as u64 * BYTE_COST_NS);
        self.spent.spend(person, cost, now);
    }

    pub(super) fn forget_idle(&mut self, now: Instant) {
        self.spent.forget_rested(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn person(number: usize) -> AccountId {
        AccountId::from_seed(&format!("p{number}"), &[])
    }

    #[test]
    fn one_person_takes_only_a_share_of_the_reads_that_may_run_at_once() {
        let (mut limit, now) = (RangeLimit::default(), Instant::now());
        let mut admit = |who, bytes| {
            Vec::from_iter((0..100).filter_map(|_| limit.admit(person(who), bytes, now)))
        };
        let mut first = admit(0, 1 << 20);
        assert_eq!(first.len(), PERSON_READS_AT_ONCE);
        assert_eq!((1..999).flat_map(|who| admit(who, 1)).count(), (60 << 20) / LEAST_BYTES);
        limit.finish(first.remove(0), 0, now);
        assert!(limit.admit(person(0), 1, now).is_some());
        assert!(limit.admit(person(0), 1, now).is_none());
    }

    #[test]
    fn a_person_who_has_read_a_burst_waits_and_nobody_else_does() {
        let (mut limit, now, mut read_mib) = (RangeLimit::default(), Instant::now(), 0);
        while let Some(permit) = limit.admit(person(0), 1 << 20, now) {
            limit.finish(permit, 1 << 20, now);
            read_mib += 1;
        }
        assert_eq!(read_mib, 28);
        assert!(limit.admit(person(1), 1, now).is_some());
        assert!(limit.admit(person(0), 1, now + Duration::from_millis(100)).is_some());
    }
}
