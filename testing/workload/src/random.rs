//! Draws that are the same on every machine and in every release.
//!
//! The generator is SplitMix64 and the mathematics is `libm`'s, so that a seed's plan depends on
//! neither a library's choice of algorithm nor the platform's rounding.

use std::f64::consts::{SQRT_2, TAU};
use std::ops::Range;

/// How often to draw blindly before listing the candidates.
const BLIND_DRAWS: usize = 48;

/// How often to draw another group before concluding that none has a candidate.
pub(crate) const REDRAWS: usize = 4096;

/// Independent streams, so that changing the traffic leaves seats, churn and faults as they were.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    Seats,
    Turns,
    Bursts,
    Faults,
    Plaintexts,
    Push,
    Links,
    Outages,
    Unwatched,
    Night,
}

/// SplitMix64's finaliser: a permutation in which every bit affects every other.
#[inline]
pub(crate) fn mix(x: u64) -> u64 {
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

/// The inverse of [`mix`].
pub(crate) fn unmix(x: u64) -> u64 {
    let x = (x ^ x >> 31 ^ x >> 62).wrapping_mul(0x3196_42b2_d24d_8ec3);
    let x = (x ^ x >> 27 ^ x >> 54).wrapping_mul(0x96de_1b17_3f11_9089);
    x ^ x >> 30 ^ x >> 60
}

/// The inverse of the standard normal distribution function, by bisection.
pub(crate) fn quantile(p: f64) -> f64 {
    let (mut low, mut high) = (-9.0, 9.0);
    for _ in 0..56 {
        let z = (low + high) / 2.0;
        if libm::erfc(-z / SQRT_2) / 2.0 < p { low = z } else { high = z }
    }
    high
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Random(u64);

impl Random {
    pub(crate) fn new(seed: u64, stream: Stream) -> Self {
        Self(mix(mix(seed).wrapping_add(stream as u64 + 1)))
    }

    /// A generator whose draws do not disturb this one's.
    pub(crate) fn fork(&mut self) -> Self {
        Self(self.word())
    }

    pub(crate) fn word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    /// Uniform, and strictly between 0 and 1.
    pub(crate) fn unit(&mut self) -> f64 {
        ((self.word() >> 12) as f64 + 0.5) / (1u64 << 52) as f64
    }

    fn below(&mut self, bound: usize) -> usize {
        ((u128::from(self.word()) * bound as u128) >> 64) as usize
    }

    pub(crate) fn exponential(&mut self, mean: f64) -> f64 {
        -mean * libm::log(self.unit())
    }

    /// `exp(sigma × Z)`.
    pub(crate) fn lognormal(&mut self, sigma: f64) -> f64 {
        let z = (-2.0 * libm::log(self.unit())).sqrt() * libm::cos(TAU * self.unit());
        libm::exp(sigma * z)
    }

    pub(crate) fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.below(last + 1));
        }
    }

    /// A uniform draw from those of `range` that fit; `None` only if none does.
    pub(crate) fn pick(
        &mut self,
        range: Range<usize>,
        fits: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let tries = BLIND_DRAWS.min(range.len());
        let blind = (0..tries).map(|_| range.start + self.below(range.len())).find(|&i| fits(i));
        blind.or_else(|| {
            let candidates: Vec<usize> = range.filter(|&i| fits(i)).collect();
            candidates.get(self.below(candidates.len())).copied()
        })
    }
}

/// A list of weights to draw indexes by.
#[derive(Debug)]
pub(crate) struct Weights {
    /// The sum of the weights before each index, and then of all.
    before: Vec<f64>,
}

impl Weights {
    pub(crate) fn new(weights: impl IntoIterator<Item = f64>) -> Self {
        let sums = weights.into_iter().scan(0.0, |sum, weight| {
            *sum += weight;
            Some(*sum)
        });
        Self { before: std::iter::once(0.0).chain(sums).collect() }
    }

    pub(crate) fn len(&self) -> usize {
        self.before.len() - 1
    }

    /// The chance of an index.
    pub(crate) fn share(&self, index: usize) -> f64 {
        (self.before[index + 1] - self.before[index]) / self.before[self.len()]
    }

    /// Draws an index. The list must not be empty.
    pub(crate) fn draw(&self, random: &mut Random) -> usize {
        self.draw_within(random, &(0..self.len()))
    }

    fn draw_within(&self, random: &mut Random, range: &Range<usize>) -> usize {
        let (low, high) = (self.before[range.start], self.before[range.end]);
        let point = low + random.unit() * (high - low);
        range.start + self.before[range.start + 1..range.end].partition_point(|&sum| sum <= point)
    }

    /// A weighted draw from those of `range` that fit; `None` only if none does.
    pub(crate) fn pick(
        &self,
        random: &mut Random,
        range: Range<usize>,
        fits: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let tries = BLIND_DRAWS.min(range.len());
        (0..tries).map(|_| self.draw_within(random, &range)).find(|&i| fits(i)).or_else(|| {
            let candidates: Vec<usize> = range.filter(|&i| fits(i)).collect();
            let weights =
                Self::new(candidates.iter().map(|&i| self.before[i + 1] - self.before[i]));
            (!candidates.is_empty()).then(|| candidates[weights.draw(random)])
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_match_the_tables() {
        for (p, z) in [(0.5, 0.0), (0.975, 1.959_963_985), (0.001, -3.090_232_306)] {
            assert!((quantile(p) - z).abs() < 1e-8);
        }
    }

    #[test]
    fn a_rare_candidate_is_still_drawn_by_its_weight() {
        let weights = Weights::new([1e6, 1.0, 0.0, 3.0]);
        let mut random = Random::new(1, Stream::Seats);
        let mut counts = [0; 4];
        for _ in 0..4000 {
            counts[weights.pick(&mut random, 0..4, |i| i > 0).unwrap()] += 1;
        }
        assert!(matches!(counts, [0, 900..1100, 0, 2900..3100]), "{counts:?}");
    }
}
