//! The one source of chance.

use std::time::Duration;

/// The true time at which every run begins.
pub(crate) const DAWN_MS: u64 = 1_800_000_000_000;
pub(crate) const DAY_MS: u64 = 24 * 60 * 60 * 1000;

pub(crate) const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(crate) struct Dice(fastrand::Rng);

impl Dice {
    pub(crate) fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    pub(crate) fn number(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub(crate) fn seed(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.0.u8(..))
    }

    pub(crate) fn fraction(&mut self) -> f64 {
        self.0.f64()
    }

    pub(crate) fn one_in(&mut self, odds: u64) -> bool {
        self.0.u64(..odds) == 0
    }

    /// From `least` to `most`, both included.
    pub(crate) fn between(&mut self, least: usize, most: usize) -> usize {
        self.0.u64(least as u64..=most as u64) as usize
    }

    pub(crate) fn of<T: Copy, const N: usize>(&mut self, options: [T; N]) -> T {
        options[self.between(0, N - 1)]
    }

    pub(crate) fn pick<T>(&mut self, options: impl IntoIterator<Item = T>) -> Option<T> {
        let mut options = Vec::from_iter(options);
        let last = options.len().checked_sub(1)?;
        Some(options.swap_remove(self.between(0, last)))
    }

    pub(crate) fn shuffle<T>(&mut self, items: &mut [T]) {
        self.0.shuffle(items);
    }

    pub(crate) fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.0.u64(..=most.as_micros() as u64))
    }

    /// Up to `most`, but more often short than long.
    pub(crate) fn mostly_short(&mut self, most: Duration) -> Duration {
        let most = self.up_to(most);
        self.up_to(most)
    }
}
