//! On trial: each node of a region gets one erasure-coded stripe of a payload, and repeats it.

use std::cell::RefCell;

use bytes::Bytes;
use reed_solomon_simd::engine::DefaultEngine;
use reed_solomon_simd::engine::{Engine, GF_ORDER, GfElement, ShardsRefMut};
use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};

use super::dissemination::send_payload;
use crate::context::Context;
use crate::ids::{NodeId, ShardId};
use crate::payload::{Payload, PayloadId};

/// Remembers the erasure locator of each pattern, which otherwise takes 0.4 ms a decode.
struct Cached(DefaultEngine);

thread_local!(static LOCATORS: RefCell<std::collections::HashMap<Vec<u16>, Vec<u16>>> = RefCell::default());

impl Engine for Cached {
    fn fft(&self, data: &mut ShardsRefMut, a: usize, b: usize, c: usize, d: usize) {
        self.0.fft(data, a, b, c, d)
    }
    fn ifft(&self, data: &mut ShardsRefMut, a: usize, b: usize, c: usize, d: usize) {
        self.0.ifft(data, a, b, c, d)
    }
    fn mul(&self, x: &mut [[u8; 64]], log_m: GfElement) {
        self.0.mul(x, log_m)
    }
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], size: usize) {
        LOCATORS.with_borrow_mut(|all| {
            let known = all.entry(erasures[..64].to_vec()).or_insert_with(|| {
                DefaultEngine::eval_poly(erasures, size);
                erasures[..64].to_vec()
            });
            erasures[..64].copy_from_slice(known);
        });
    }
}

pub(super) fn send(
    shard: ShardId,
    id: PayloadId,
    data: &Bytes,
    to: &[NodeId],
    context: &mut Context,
) {
    let rows = to.len();
    let needed = rows - (rows * crate::trial::trial("stripes", 0) as usize / 100).max(1);
    let size = data.len().div_ceil(needed).next_multiple_of(2);
    let mut padded = data.to_vec();
    padded.resize(size * needed, 0);
    let mut encoder =
        HighRateEncoder::new(needed, rows - needed, size, DefaultEngine::new(), None).unwrap();
    padded.chunks(size).for_each(|row| encoder.add_original_shard(row).unwrap());
    let parity = encoder.encode().unwrap();
    for (row, (stripe, node)) in
        padded.chunks(size).chain(parity.recovery_iter()).zip(to).enumerate()
    {
        let forward_to = to.iter().copied().filter(|it| it != node).collect();
        let header = [row, needed, rows, data.len()].map(|it| it as u64).into();
        let payload =
            Payload { id, forward_to, data: Bytes::copy_from_slice(stripe), stripe: header };
        send_payload(shard, payload, [*node], context.now, context);
    }
}

/// The payload, if the last of these stripes has just made enough.
pub(super) fn decode(stripes: &[Payload]) -> Option<Bytes> {
    let [needed, rows, len] = [1, 2, 3].map(|at| stripes[0].stripe[at] as usize);
    if stripes.len() != needed {
        return None;
    }
    let size = stripes[0].data.len();
    let mut data = vec![0; size * needed];
    let mut decoder =
        HighRateDecoder::new(needed, rows - needed, size, Cached(DefaultEngine::new()), None)
            .ok()?;
    for stripe in stripes {
        let row = stripe.stripe[0] as usize;
        if row < needed {
            data[row * size..][..size].copy_from_slice(&stripe.data);
            decoder.add_original_shard(row, &stripe.data).ok()?;
        } else {
            decoder.add_recovery_shard(row - needed, &stripe.data).ok()?;
        }
    }
    for (row, stripe) in decoder.decode().ok()?.restored_original_iter() {
        data[row * size..][..size].copy_from_slice(stripe);
    }
    data.truncate(len);
    Some(data.into())
}
