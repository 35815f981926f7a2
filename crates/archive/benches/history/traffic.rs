//! Uneven traffic whose every record can be checked without being remembered.

use bytes::Bytes;
use hawser_archive::{Record, Stream};

/// Harborline's 60,000 groups over 40 shards.
pub(crate) const GROUPS: usize = 1500;

/// Every record is a slice of this much noise.
const NOISE: usize = 1 << 20;

pub(crate) fn group(n: usize) -> Stream {
    Stream {
        kind: 0,
        id: (n as u128).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835).to_be_bytes(),
    }
}

fn lognormal(rng: &mut fastrand::Rng, sigma: f64) -> f64 {
    let radius = (-2.0 * (1.0 - rng.f64()).ln()).sqrt();
    (sigma * radius * (std::f64::consts::TAU * rng.f64()).cos()).exp()
}

/// One shard's groups. Rates are lognormal, and so are sizes: 180 bytes and a median of 60 more.
pub(crate) struct Traffic {
    rng: fastrand::Rng,
    noise: Bytes,
    cumulative_rates: Vec<f64>,
    /// How many records each group has.
    pub counts: Vec<u64>,
}

impl Traffic {
    pub(crate) fn new(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut noise = vec![0; 2 * NOISE];
        rng.fill(&mut noise);
        let mut sum = 0.0;
        let mut add = |_| {
            sum += lognormal(&mut rng, 1.05);
            sum
        };
        let cumulative_rates = (0..GROUPS).map(&mut add).collect();
        Self { rng, noise: noise.into(), cumulative_rates, counts: vec![0; GROUPS] }
    }

    pub(crate) fn next(&mut self, time_ms: u64) -> (Stream, Record) {
        let draw = self.rng.f64() * self.cumulative_rates[GROUPS - 1];
        let n = self.cumulative_rates.partition_point(|&sum| sum < draw);
        let number = self.counts[n];
        self.counts[n] += 1;
        (group(n), Record { number, time_ms, data: self.data(n, number) })
    }

    pub(crate) fn data(&self, group: usize, number: u64) -> Bytes {
        let mut rng = fastrand::Rng::with_seed((group as u64) << 40 | number);
        let start = rng.usize(..NOISE);
        let length = 180 + (60.0 * lognormal(&mut rng, 1.2)) as usize;
        self.noise.slice(start..start + length.min(NOISE))
    }
}
