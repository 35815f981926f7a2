//! One enrolled device: how it stands in its account, and its key packages.

use std::ops::Range;

use bytes::Bytes;
use hawser_protocol::limits::last_batch;
use hawser_protocol::wire::Shelf;
use hawser_protocol::{AccountId, Ending};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Device {
    pub(crate) account: AccountId,
    /// Where its enrolment is in the account's list, and what the list has said of it since.
    pub(super) position: u64,
    pub(super) valid_until_ms: u64,
    pub(crate) ended: Option<Ending>,
    /// Where the entry that ended it is in that list.
    pub(super) ended_at: u32,
    pub(crate) last_resort: Bytes,
    /// When that was stocked. A copy of its key can only have been stocked later.
    pub(crate) last_resort_ms: u64,
    batch: u64,
    /// The unclaimed part of the device's stream of key packages.
    one_time: Range<u64>,
    /// When they are no longer handed out: they have expired, or history may have dropped them.
    until_ms: u64,
    /// For each package of this batch that has been claimed, 32 random bits of the claimer's account
    /// id. Two accounts that share those bits would only share an allowance.
    takers: Box<[u32]>,
}

impl Device {
    pub(super) fn new(account: AccountId, position: u64) -> Self {
        Self { account, position, ..Self::default() }
    }

    /// Marks it as ended, and drops its key packages.
    pub(super) fn end(&mut self, ending: Ending, position: u64) {
        *self = Self {
            ended: Some(ending),
            ended_at: position as u32,
            ..Self::new(self.account, self.position)
        };
    }

    pub(crate) fn shelf(&self, time_ms: u64) -> Shelf {
        let kept = time_ms < self.until_ms;
        let one_time = if kept { (self.one_time.end - self.one_time.start) as u32 } else { 0 };
        Shelf { batch: self.batch, one_time, last_resort: !self.last_resort.is_empty() }
    }

    /// The numbers of the one-time packages that can still be claimed.
    pub(crate) fn unclaimed(&self, time_ms: u64) -> Range<u64> {
        self.one_time.end - u64::from(self.shelf(time_ms).one_time)..self.one_time.end
    }

    /// Forgets a batch number that devices would not believe, as earlier releases took any.
    pub(crate) fn forget_unlikely_batch(&mut self, time_ms: u64) {
        if self.batch > last_batch(time_ms) {
            self.batch = 0;
        }
    }

    /// Replaces the shelf, and returns the new packages' numbers. A repeat returns none, as
    /// stocking a package twice would let it be claimed twice.
    pub(crate) fn stock(
        &mut self,
        batch: u64,
        one_time: usize,
        last_resort: Bytes,
        time_ms: u64,
        until_ms: u64,
    ) -> Range<u64> {
        if batch <= self.batch {
            return 0..0;
        }
        (self.batch, self.until_ms) = (batch, until_ms);
        self.takers = Box::default();
        self.one_time = self.one_time.end..self.one_time.end + one_time as u64;
        if !last_resort.is_empty() {
            (self.last_resort, self.last_resort_ms) = (last_resort, time_ms);
        }
        self.one_time.clone()
    }

    /// Gives a person a one-time package, if they have had fewer than are left. So one person gets at
    /// most half of a batch, the next half of the rest, and then the last resort. Returns its number,
    /// and until when it may be handed out.
    pub(super) fn take_package(&mut self, person: AccountId, time_ms: u64) -> Option<(u64, u64)> {
        let taker = person.high as u32;
        let had = self.takers.iter().filter(|it| **it == taker && !self.last_resort.is_empty());
        if had.count() >= self.shelf(time_ms).one_time as usize {
            return None;
        }
        self.takers = self.takers.iter().copied().chain([taker]).collect();
        Some((self.one_time.next()?, self.until_ms))
    }
}
