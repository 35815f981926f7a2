//! A quicker start to decoding, for codes as small as ours.
//!
//! Before it decodes, `reed-solomon-simd` evaluates the erasure locator polynomial at all 65,536
//! points of its field, which takes far longer than decoding a run. A code of a few dozen rows uses
//! only the first few points, and for those the definition is quicker: the logarithm at `x` is the
//! sum of `log(x ^ e)` over the erased points `e` other than `x`.

use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};

/// The most rows that [`SmallEngine`] can decode.
pub(crate) const MAX_ROWS: u16 = 128;

/// The library pads one kind of row to a power of two, and puts the other kind after it.
const POINTS: usize = 2 * MAX_ROWS as usize;

/// The library's engine, but for the locator.
#[derive(Default)]
pub(crate) struct SmallEngine(DefaultEngine);

impl Engine for SmallEngine {
    fn fft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, used: usize, skew: usize) {
        self.0.fft(data, pos, size, used, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, used: usize, skew: usize) {
        self.0.ifft(data, pos, size, used, skew);
    }

    fn mul(&self, x: &mut [[u8; 64]], log_m: GfElement) {
        self.0.mul(x, log_m);
    }

    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], _used: usize) {
        let (log, modulus) = (&tables::get_exp_log().log, u32::from(GF_MODULUS));
        // The points past the code are all erased or all not. The logarithms of the whole field sum
        // to zero, so in the first case it is enough to negate the sum over the rest.
        let beyond = erasures[GF_ORDER - 1];
        let points: Vec<usize> = (0..POINTS).filter(|&point| erasures[point] != beyond).collect();
        for (x, value) in erasures[..POINTS].iter_mut().enumerate() {
            let terms = points.iter().filter(|&&point| point != x);
            let sum = terms.map(|point| u32::from(log[x ^ point])).sum::<u32>() % modulus;
            *value = if beyond == 0 { sum } else { modulus - sum } as GfElement;
        }
    }
}
