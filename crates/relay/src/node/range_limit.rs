//! Admission control for devices' ranged reads, which no cache shares and no credit limits.
//!
//! Only so many run at once, and each person has a token bucket for what theirs have cost.

use std::time::{Duration, Instant};

use hawser_protocol::AccountId;

use super::files::limiter::FileLimiter;

const READS_AT_ONCE: usize = 64;
const PERSON_READS_AT_ONCE: usize = 4;
/// A person may make 100 reads a second, or read 16 MiB a second, on average over the burst.
const READ_COST: Duration = Duration::from_millis(10);
const BYTE_COST_NS: u64 = 60;
const BURST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RangeLimit {
    /// Whose each read in progress is.
    readers: Vec<AccountId>,
    spent: FileLimiter,
}

impl RangeLimit {
    /// Whether a read may start. If so, [`Self::finish`] must follow.
    pub(super) fn admit(&mut self, person: AccountId, now: Instant) -> bool {
        let has_room = self.readers.len() < READS_AT_ONCE
            && self.readers.iter().filter(|it| **it == person).count() < PERSON_READS_AT_ONCE
            && self.spent.debt(person, now) < BURST;
        self.readers.extend(has_room.then_some(person));
        has_room
    }

    /// A read has taken this much from the archive, whether or not the device may have it all.
    pub(super) fn finish(&mut self, person: AccountId, bytes: usize, now: Instant) {
        if let Some(place) = self.readers.iter().position(|it| *it == person) {
            self.readers.swap_remove(place);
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
        let mut admitted = |who| (0..100).filter(|_| limit.admit(person(who), now)).count();
        assert_eq!(admitted(0), PERSON_READS_AT_ONCE);
        assert_eq!((1..100).map(admitted).sum::<usize>(), READS_AT_ONCE - PERSON_READS_AT_ONCE);
        limit.finish(person(0), 0, now);
        assert!(limit.admit(person(99), now));
    }

    #[test]
    fn a_person_who_has_read_a_burst_waits_and_nobody_else_does() {
        let (mut limit, now, mut read_mib) = (RangeLimit::default(), Instant::now(), 0);
        while limit.admit(person(0), now) {
            limit.finish(person(0), 1 << 20, now);
            read_mib += 1;
        }
        assert_eq!(read_mib, 28);
        assert!(limit.admit(person(1), now));
        assert!(limit.admit(person(0), now + Duration::from_millis(100)));
    }
}
