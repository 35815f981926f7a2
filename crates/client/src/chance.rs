//! A device's only source of randomness.

use hawser_mls::rand_core::{CryptoRng, Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

/// Keys and jitter, from the seed that the device was started with.
#[derive(Debug)]
pub(crate) struct Chance(ChaCha20Rng);

impl Chance {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        Self(ChaCha20Rng::from_seed(seed))
    }

    pub(crate) fn rng(&mut self) -> &mut impl CryptoRng {
        &mut self.0
    }

    pub(crate) fn number(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub(crate) fn below(&mut self, limit: u64) -> u64 {
        self.number() % limit.max(1)
    }

    /// Between three quarters and five quarters of `mean`.
    pub(crate) fn around(&mut self, mean: u64) -> u64 {
        mean - mean / 4 + self.below(mean / 2)
    }
}
