//! Choices, made by a seed or by a fuzzer.

use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};

/// Draws from any source of bytes, and gives zeros once that runs dry.
pub(crate) struct Dice(pub(crate) Box<dyn Iterator<Item = u8>>);

impl Dice {
    pub(crate) fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        Self(Box::new(std::iter::repeat_with(move || random.next_u32() as u8)))
    }

    pub(crate) fn below(&mut self, bound: usize) -> usize {
        let bytes = self.0.by_ref().take(if bound <= 64 { 1 } else { 3 });
        bytes.fold(0, |number, byte| number << 8 | usize::from(byte)) % bound
    }

    pub(crate) fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == odds - 1
    }

    pub(crate) fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())].clone()
    }

    /// Fewer than `bound` bytes.
    pub(crate) fn bytes(&mut self, bound: usize) -> Vec<u8> {
        let length = self.below(bound);
        self.0.by_ref().take(length).collect()
    }
}
