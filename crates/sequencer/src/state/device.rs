//! One enrolled device: how it stands in its account, and its key packages.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use hawser_protocol::wire::Shelf;
use hawser_protocol::{AccountId, DeviceId, Ending};
use serde::{Deserialize, Serialize};

/// How many claims are remembered. Repeating an older one only wastes a package.
const CLAIMS: usize = 16;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Device {
    pub(crate) account: AccountId,
    /// Where its enrolment is in the account's list, and what the list has said of it since.
    pub(super) position: u64,
    pub(super) valid_until_ms: u64,
    pub(crate) ended: Option<Ending>,
    pub(crate) last_resort: Bytes,
    batch: u64,
    /// The unclaimed part of the device's stream of key packages.
    one_time: Range<u64>,
    /// When they are no longer handed out: they have expired, or history may have dropped them.
    until_ms: u64,
    claims: VecDeque<Claim>,
    /// How many of this batch each person has had.
    takings: Vec<(AccountId, u32)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Claim {
    claimer: DeviceId,
    id: u64,
    package: u64,
    until_ms: u64,
}

impl Device {
    pub(super) fn new(account: AccountId, position: u64) -> Self {
        Self { account, position, ..Self::default() }
    }

    /// Marks it as ended, and drops its key packages.
    pub(super) fn end(&mut self, ending: Ending) {
        *self = Self { ended: Some(ending), ..Self::new(self.account, self.position) };
    }

    pub(crate) fn shelf(&self, time_ms: u64) -> Shelf {
        let kept = time_ms < self.until_ms;
        let one_time = if kept { (self.one_time.end - self.one_time.start) as u32 } else { 0 };
        Shelf { batch: self.batch, one_time, last_resort: !self.last_resort.is_empty() }
    }

    /// Replaces the shelf, and returns the new packages' numbers. A repeat returns none, as
    /// stocking a package twice would let it be claimed twice.
    pub(crate) fn stock(
        &mut self,
        batch: u64,
        one_time: usize,
        last_resort: Bytes,
        until_ms: u64,
    ) -> Range<u64> {
        if batch <= self.batch {
            return 0..0;
        }
        (self.batch, self.until_ms) = (batch, until_ms);
        self.takings = Vec::new();
        self.one_time = self.one_time.end..self.one_time.end + one_time as u64;
        if !last_resort.is_empty() {
            self.last_resort = last_resort;
        }
        self.one_time.clone()
    }

    /// The package that this claim has been given, unless that is now too old to hand out.
    pub(crate) fn claimed(&self, claimer: DeviceId, id: u64, time_ms: u64) -> Option<u64> {
        let claim = self.claims.iter().find(|claim| (claim.claimer, claim.id) == (claimer, id));
        claim.filter(|claim| time_ms < claim.until_ms).map(|claim| claim.package)
    }

    /// Gives the claim a one-time package, if its person has had fewer than are left. So one person
    /// gets at most half of a batch, the next half of the rest, and then the last resort.
    pub(crate) fn claim(&mut self, claimer: DeviceId, person: AccountId, id: u64, time_ms: u64) {
        let place = self.takings.iter().position(|(taker, _)| *taker == person);
        let had = place.filter(|_| !self.last_resort.is_empty()).map_or(0, |at| self.takings[at].1);
        if had >= self.shelf(time_ms).one_time || self.claimed(claimer, id, time_ms).is_some() {
            return;
        }
        match place {
            Some(place) => self.takings[place].1 += 1,
            None => self.takings.push((person, 1)),
        }
        self.claims.truncate(CLAIMS - 1);
        let (package, until_ms) = (self.one_time.start, self.until_ms);
        self.claims.push_front(Claim { claimer, id, package, until_ms });
        self.one_time.start += 1;
    }
}
