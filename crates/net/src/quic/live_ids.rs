//! The connection IDs that are in use anywhere in this process.
//!
//! A relay's listeners share a port and a reset key, and the sender's address decides which of them
//! gets a packet. One that answered another's ID with a stateless reset would give that connection's
//! token to whoever had seen the ID (RFC 9000, section 21.11).

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use quinn_proto::ConnectionId;

pub(super) const ID_BYTES: usize = 8;
/// More than a connection has at once. Only a peer that keeps retiring its IDs is given more.
const MOST: usize = 16;

static LIVE: Mutex<BTreeSet<ConnectionId>> = Mutex::new(BTreeSet::new());

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The ID to which a packet with a short header is addressed.
pub(super) fn addressee(packet: &[u8]) -> Option<ConnectionId> {
    packet.get(1..=ID_BYTES).filter(|_| packet[0] & 0x80 == 0).map(ConnectionId::new)
}

pub(super) fn is_live(id: ConnectionId) -> bool {
    lock(&LIVE).contains(&id)
}

/// The latest IDs that one endpoint has drawn, and that no connection has claimed.
#[derive(Clone, Default)]
pub(super) struct Issued(Arc<Mutex<VecDeque<ConnectionId>>>);

impl Issued {
    pub(super) fn push(&self, id: ConnectionId) {
        let mut ids = lock(&self.0);
        ids.truncate(MOST - 1);
        ids.push_front(id);
    }

    pub(super) fn latest(&self) -> Option<ConnectionId> {
        lock(&self.0).front().copied()
    }
}

/// One connection's IDs, which are live until this is dropped.
pub(super) struct Claim {
    issued: Issued,
    ids: Vec<ConnectionId>,
}

impl Claim {
    pub(super) fn new(issued: Issued) -> Self {
        lock(&issued.0).clear();
        Self { issued, ids: Vec::new() }
    }

    /// Takes the IDs that the endpoint has just drawn.
    pub(super) fn extend(&mut self) {
        for id in lock(&self.issued.0).drain(..).rev() {
            let mut live = lock(&LIVE);
            if self.ids.len() == MOST {
                live.remove(&self.ids.remove(0));
            }
            live.insert(id);
            self.ids.push(id);
        }
    }

    /// Takes those that it draws during `work`.
    pub(super) fn during<T>(&mut self, work: impl FnOnce() -> T) -> T {
        lock(&self.issued.0).clear();
        let outcome = work();
        self.extend();
        outcome
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut live = lock(&LIVE);
        self.ids.iter().for_each(|id| _ = live.remove(id));
    }
}
