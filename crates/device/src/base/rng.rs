//! A device's only source of randomness.
//!
//! Keys are deleted so that a later thief cannot have them (RFC 9420 §9.2). A generator that kept
//! its seed would give him every one again, so this one replaces its whole state at each draw.

use std::convert::Infallible;
use std::fmt;

use hawser_mls::hash;
use hawser_mls::rand_core::{CryptoRng, Rng, TryCryptoRng, TryRng, utils};
use zeroize::Zeroizing;

/// Keys and jitter, from a chain of hashes that begins at the device's seed.
pub struct DeviceRng(Zeroizing<[u8; 32]>);

impl DeviceRng {
    #[doc(hidden)]
    pub fn new(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    /// Knowing only the state, or only `seed`, tells nothing of what is drawn from now on.
    pub(crate) fn reseed(&mut self, seed: &[u8; 32]) {
        *self.0 = hash(&[b"seed", &*self.0, seed]);
    }

    pub(crate) fn rng(&mut self) -> &mut impl CryptoRng {
        self
    }

    pub(crate) fn number(&mut self) -> u64 {
        self.next_u64()
    }

    #[doc(hidden)]
    pub fn below(&mut self, limit: u64) -> u64 {
        self.number() % limit.max(1)
    }

    /// Between three quarters and five quarters of `mean`.
    pub(crate) fn around(&mut self, mean: u64) -> u64 {
        mean - mean / 4 + self.below(mean / 2)
    }
}

impl TryRng for DeviceRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, out: &mut [u8]) -> Result<(), Infallible> {
        for part in out.chunks_mut(32) {
            let drawn = Zeroizing::new(hash(&[b"draw", &*self.0]));
            part.copy_from_slice(&drawn[..part.len()]);
            *self.0 = hash(&[b"next", &*self.0]);
        }
        Ok(())
    }
}

impl TryCryptoRng for DeviceRng {}

impl fmt::Debug for DeviceRng {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Chance(..)")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn keys(rng: &mut DeviceRng) -> BTreeSet<[u8; 32]> {
        let mut keys = [[0; 32]; 100];
        rng.fill_bytes(keys.as_flattened_mut());
        keys.into()
    }

    #[test]
    fn s9_2_stolen_memory_yields_no_key_from_before_the_theft_or_after_a_new_seed() {
        let mut rng = DeviceRng::new([1; 32]);
        let before = keys(&mut rng);
        assert_eq!((before.len(), size_of::<DeviceRng>()), (100, 32));
        let stolen = *rng.0;
        let foreseen = keys(&mut DeviceRng::new(stolen));
        assert!(!before.contains(&stolen) && foreseen.is_disjoint(&before));
        assert_eq!(keys(&mut rng), foreseen, "the thief does have the whole state");

        let mut thief = DeviceRng::new(*rng.0);
        rng.reseed(&[2; 32]);
        assert!(keys(&mut rng).is_disjoint(&keys(&mut thief)));
    }
}
