//! The relay's own check of the Hellos on one edge's link.
//!
//! A proof counts only over a nonce that ends with a recent key of this link's, and only once. So an
//! edge can open a session only for a device that is answering it now. A check takes tens of
//! microseconds, on the thread that feeds every edge, so Hellos wait here and are checked in slices.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use hawser_mls::AgreementKey;
use hawser_protocol::tags::{KEYED_NONCE_BYTES, Proved};
use hawser_protocol::wire::{Certificate, Challenge, Hello, Message};
use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;

use crate::link::{Caller, SessionId};

/// A link gets a new key this often, and so many are kept. That outlasts a device's longest dial.
const KEY_TIME: Duration = Duration::from_secs(60);
const KEYS: usize = 4;
/// A Hello is dropped if so many wait, or if they weigh this much. Its gateway repeats it.
const WAITING: usize = 16 << 10;
const WAITING_BYTES: usize = 16 << 20;
/// A slice has one check for each such time since the last, within these limits. So a thread that is busy,
/// or seldom scheduled, gets through a crowd as soon as an idle one.
const CHECK_INTERVAL: Duration = Duration::from_micros(100);
const SLICE: RangeInclusive<u128> = 16..=512;

#[derive(Debug)]
struct LinkKey {
    secret: AgreementKey,
    public: [u8; 32],
    /// The start of each nonce that has opened a session.
    used: HashSet<[u8; 8]>,
}

#[derive(Debug)]
pub(super) struct Proofs {
    rng: ChaCha12Rng,
    /// The newest first.
    keys: VecDeque<LinkKey>,
    next_key: Instant,
    waiting: HashMap<SessionId, (Caller, Hello)>,
    waiting_bytes: usize,
    /// In order of arrival. Some may have closed.
    turns: VecDeque<SessionId>,
    /// When the last slice began, or the first of those arrived.
    sliced: Instant,
}

impl Proofs {
    pub(super) fn new(now: Instant, seed: [u8; 32]) -> Self {
        let (keys, waiting, turns) = Default::default();
        let rng = ChaCha12Rng::from_seed(seed);
        Self { rng, keys, next_key: now, waiting, waiting_bytes: 0, turns, sliced: now }
    }

    /// Makes the next key if that is due, and returns its public half.
    pub(super) fn renew_key(&mut self, now: Instant) -> Option<Bytes> {
        if now < self.next_key {
            return None;
        }
        self.next_key = now + KEY_TIME;
        let secret = AgreementKey::generate(&mut self.rng);
        let public = secret.public_key();
        self.keys.truncate(KEYS - 1);
        self.keys.push_front(LinkKey { secret, public, used: HashSet::default() });
        Some(Bytes::copy_from_slice(&public))
    }

    pub(super) fn has_waiting(&self) -> bool {
        !self.turns.is_empty()
    }

    /// Queues a Hello. A repeat keeps the first one's turn.
    pub(super) fn push(&mut self, now: Instant, caller: Caller, hello: Hello) {
        if self.turns.is_empty() {
            self.sliced = now;
        }
        let is_repeat = self.take(caller.session).is_some();
        if self.turns.len() < WAITING && self.waiting_bytes < WAITING_BYTES {
            self.turns.extend((!is_repeat).then_some(caller.session));
            self.waiting_bytes += hello.encoded_len();
            self.waiting.insert(caller.session, (caller, hello));
        }
    }

    /// How many Hellos to check now.
    pub(super) fn begin_slice(&mut self, now: Instant) -> usize {
        let waited = now.saturating_duration_since(std::mem::replace(&mut self.sliced, now));
        (waited.as_micros() / CHECK_INTERVAL.as_micros()).clamp(*SLICE.start(), *SLICE.end())
            as usize
    }

    /// The Hello whose turn it is.
    pub(super) fn pop(&mut self) -> Option<(Caller, Hello)> {
        loop {
            let id = self.turns.pop_front()?;
            if let Some(waiting) = self.take(id) {
                return Some(waiting);
            }
        }
    }

    /// Takes a session's Hello out of the queue.
    pub(super) fn take(&mut self, id: SessionId) -> Option<(Caller, Hello)> {
        self.waiting.remove(&id).inspect(|(_, hello)| self.waiting_bytes -= hello.encoded_len())
    }

    /// Checks what the edge of this name has passed on: its nonce, and then the device's proof.
    pub(super) fn check(&mut self, edge: &str, who: &Certificate, both: &Bytes) -> Option<Proved> {
        let (nonce, proof) = both.split_at_checked(KEYED_NONCE_BYTES)?;
        let challenge =
            Challenge { node: edge.into(), nonce: both.slice_ref(nonce), ..Challenge::default() };
        let key = self.keys.iter_mut().find(|it| challenge.link_key() == Some(&it.public))?;
        let proved = who.prove_to(&key.secret, &challenge, proof)?;
        key.used.insert(*nonce.first_chunk()?).then_some(proved)
    }
}
