//! How much of an addition goes into one commit.
//!
//! Once a lease lapses, anybody else may take the epoch. So a long list is looked up, claimed and
//! committed a batch at a time, and the log keeps what each commit has done. The size follows
//! multiplicative increase and decrease, as a congestion window does: a lost epoch halves it.

use hawser_protocol::limits::DEVICE_PROPOSALS;
use hawser_protocol::{AccountId, DeviceId};

use super::targets::Entrants;

/// The bounds of a batch, in devices and Reservations. The least fits a lease on a 3G link.
const LEAST: usize = 8;
pub(super) const MOST: usize = 1024;
/// The size to begin with, and that on a link with a long round trip.
pub(super) const FIRST: usize = DEVICE_PROPOSALS;
const FIRST_IF_SLOW: usize = 32;
/// A batch grows only if it was in the log within this time, or if its size has hardly mattered.
const QUICK_MS: u64 = 1000;

/// The next part of one addition.
pub(super) struct Batch<'a> {
    /// Those who must be looked up first.
    pub(super) people: Vec<&'a String>,
    pub(super) devices: Vec<DeviceId>,
    pub(super) reservations: Vec<(AccountId, &'a [u8])>,
    /// Whether it leaves anybody for a later one.
    pub(super) has_more: bool,
}

impl<'a> Batch<'a> {
    /// It keeps a named person's devices together, and so may be a little over `size`.
    pub(super) fn of(
        entrants: &'a Entrants,
        size: usize,
        is_denied: impl Fn(&DeviceId) -> bool,
    ) -> Self {
        let mut left = entrants.devices.iter().copied().filter(|it| !is_denied(it));
        let (devices, mut people, mut has_more);
        if entrants.named().is_empty() {
            (devices, people) = (Vec::from_iter(left.by_ref().take(size)), Vec::new());
            has_more = left.next().is_some();
        } else {
            let mut left = Vec::from_iter(left.map(|it| (entrants.owner(&it), it)));
            left.sort_unstable();
            let last = left.get(size - 1).map(|it| it.0);
            let count = left.partition_point(|it| last.is_none_or(|last| it.0 <= last));
            has_more = count < left.len();
            left.truncate(count);
            // They are looked up again on each connection.
            let owners = left.iter().filter_map(|it| entrants.people.get(it.0?));
            people = Vec::from_iter(owners);
            people.dedup();
            devices = left.into_iter().map(|it| it.1).collect();
        }
        let room = size.saturating_sub(devices.len());
        let mut left = entrants.reservations();
        let reservations = Vec::from_iter(left.by_ref().take(room));
        has_more |= left.next().is_some();
        people.extend(entrants.people.iter().take(room - reservations.len()));
        people.sort_unstable();
        people.dedup();
        has_more |= people.len() < entrants.people.len();
        Self { people, devices, reservations, has_more }
    }

    pub(super) fn len(&self) -> usize {
        self.devices.len() + self.reservations.len()
    }
}

/// The size of this device's batches in one group. It is not saved.
#[derive(Debug, Default)]
pub(in crate::group) struct BatchSize {
    size: Option<usize>,
    /// How many this epoch's first offer adds, and when it was made.
    offer: Option<(usize, u64)>,
    quickest_ms: Option<u64>,
    has_lost: bool,
}

impl BatchSize {
    pub(super) fn begin(&mut self, has_slow_link: bool) {
        self.size.get_or_insert(if has_slow_link { FIRST_IF_SLOW } else { FIRST });
    }

    pub(super) fn get(&self) -> usize {
        self.size.unwrap_or(FIRST)
    }

    /// A commit or proposals have been sent that add so many.
    pub(in crate::group) fn note_offer(&mut self, count: usize, now_ms: u64) {
        self.offer = self.offer.or((count > 0).then_some((count, now_ms)));
    }

    /// The epoch has ended, with or without what this device offered.
    pub(super) fn end_epoch(&mut self, has_won: bool, now_ms: u64) {
        let Some((count, offered_ms)) = self.offer.take() else { return };
        let (size, took_ms) = (self.get(), now_ms.saturating_sub(offered_ms));
        if !has_won && count > LEAST {
            (self.size, self.has_lost) = (Some((count.min(size) / 2).max(LEAST)), true);
        } else if has_won && count >= size {
            let quickest_ms = self.quickest_ms.map_or(took_ms, |it| it.min(took_ms));
            self.quickest_ms = Some(quickest_ms);
            if took_ms <= QUICK_MS.max(quickest_ms * 3 / 2) {
                self.size = Some((size + if self.has_lost { size / 4 } else { size }).min(MOST));
            }
        }
    }
}
