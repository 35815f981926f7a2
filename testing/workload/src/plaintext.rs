//! Plaintexts that look random, say when they were due, and can be recognised anywhere.
//!
//! A plaintext is a chain of 64-bit words, each a keyed hash of the one before. So any two whole
//! words of it are recognised by one multiplication, with no list of what was sent. The first word
//! is the message's [`Stamp`], scrambled by its sender and group.

use serde::{Deserialize, Serialize};

use crate::ids::{DeviceId, GroupId};
use crate::random::{Random, Stream, mix, unmix};
use crate::time::Time;
use crate::workload::Traffic;

/// The low bits of a stamp hold its instant, in microseconds: six days either side of time 0.
const TIME_BITS: u32 = 40;
const PAST_MICROS: i64 = -(1 << (TIME_BITS - 1));

/// What a plaintext says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Counts its sender's sends to its group from 1. Below 2²⁴.
    pub n: u32,
    /// Its scheduled instant, or [`Time::PAST`].
    pub at: Time,
}

/// What all the plaintexts of one plan have in common.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    key: u64,
}

impl Mark {
    pub(crate) fn new(seed: u64) -> Self {
        Self { key: Random::new(seed, Stream::Plaintexts).word() }
    }

    /// Whether these bytes are two neighbouring words of a plaintext. Every plaintext starts with
    /// such a pair, and every 23 bytes of one hold another. Other bytes pass once in 2⁶⁴.
    #[inline]
    pub fn is_on(self, bytes: &[u8; 16]) -> bool {
        let words = u128::from_le_bytes(*bytes);
        self.next(words as u64) == (words >> 64) as u64
    }

    #[inline]
    fn next(self, word: u64) -> u64 {
        mix(word ^ self.key)
    }

    fn pad(self, sender: DeviceId, group: GroupId) -> u64 {
        self.next(u64::from(sender.0) << 32 | u64::from(group.0))
    }

    pub(crate) fn write(
        self,
        traffic: &Traffic,
        sender: DeviceId,
        group: GroupId,
        stamp: Stamp,
    ) -> Vec<u8> {
        let micros = (stamp.at.0 / 1000).max(PAST_MICROS);
        let packed = u64::from(stamp.n) << TIME_BITS | (micros - PAST_MICROS) as u64;
        let first = mix(packed ^ self.pad(sender, group));
        let spread = Random::new(first, Stream::Plaintexts).lognormal(traffic.bytes_sigma);
        let length = (traffic.bytes_median * spread).round().clamp(16.0, 65_536.0) as usize;
        let mut plaintext = Vec::with_capacity(length + 7);
        let mut word = first;
        while plaintext.len() < length {
            plaintext.extend(word.to_le_bytes());
            word = self.next(word);
        }
        plaintext.truncate(length);
        plaintext
    }

    pub(crate) fn read(self, sender: DeviceId, group: GroupId, plaintext: &[u8]) -> Option<Stamp> {
        let head = plaintext.first_chunk().filter(|head| self.is_on(head))?;
        let packed = unmix(u128::from_le_bytes(*head) as u64) ^ self.pad(sender, group);
        let micros = (packed & ((1 << TIME_BITS) - 1)) as i64 + PAST_MICROS;
        let at = if micros == PAST_MICROS { Time::PAST } else { Time(micros * 1000) };
        Some(Stamp { n: (packed >> TIME_BITS) as u32, at })
    }
}
