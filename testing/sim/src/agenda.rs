//! Things to do later, in a fixed order.

use std::collections::BTreeMap;
use std::time::Instant;

/// Breaks ties between things due at one instant: the first made is the first done.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place(u64);

pub(crate) struct Agenda<T> {
    items: BTreeMap<(Instant, Place), T>,
    made: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), made: 0 }
    }
}

impl<T> Agenda<T> {
    pub(crate) fn add(&mut self, at: Instant, item: T) {
        self.made += 1;
        self.items.insert((at, Place(self.made)), item);
    }

    /// Puts an item back for later, still ahead of all that were made after it.
    pub(crate) fn postpone(&mut self, at: Instant, place: Place, item: T) {
        self.items.insert((at, place), item);
    }

    pub(crate) fn next_at(&self) -> Option<Instant> {
        self.items.first_key_value().map(|((at, _), _)| *at)
    }

    pub(crate) fn pop_due(&mut self, now: Instant) -> Option<(Place, T)> {
        let ((_, place), item) =
            self.items.first_entry().filter(|it| it.key().0 <= now)?.remove_entry();
        Some((place, item))
    }
}
