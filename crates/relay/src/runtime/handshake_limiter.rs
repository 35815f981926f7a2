//! Sharing out among addresses the room for connections that have not been greeted.
//!
//! An address may have fewer of them than there are places free. So one address gets at most half
//! of the room, and two get a third each. A few addresses can fill it in that way, so one that has
//! next to none takes the oldest place of the address that has most. Greeted devices do not count,
//! as a whole port may share an address.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use crate::link::SessionId;

/// An address with fewer places than this may take another's.
const FEW: usize = 8;
/// The most connections that have lost their places and are not closed yet. Each holds a descriptor.
const EVICTED: usize = 16;

/// The session in a place, once a gateway has opened it.
pub(super) type Occupant = Arc<OnceLock<SessionId>>;

pub(super) struct HandshakeLimiter {
    room: usize,
    waiting: Arc<Mutex<Waiting>>,
}

#[derive(Default)]
struct Waiting {
    total: usize,
    /// Each address's places, by serial number.
    by_address: HashMap<IpAddr, BTreeMap<u64, Occupant>>,
    evicted: usize,
    serial: u64,
}

/// One connection's place, until it is greeted or closed.
pub(super) struct Place {
    pub(super) address: IpAddr,
    pub(super) occupant: Occupant,
    serial: u64,
    waiting: Arc<Mutex<Waiting>>,
}

impl HandshakeLimiter {
    pub(super) fn new(room: usize) -> Self {
        Self { room, waiting: Arc::default() }
    }

    /// A place, unless the address has its share. The node has room for `sockets` more in all.
    /// If the place was another's, `evict` must have that connection closed.
    pub(super) fn enter(
        &self,
        address: IpAddr,
        sockets: usize,
        evict: impl FnOnce(Occupant),
    ) -> Option<Place> {
        let (address, mut waiting) = (subscriber(address), lock(&self.waiting));
        let own = waiting.by_address.get(&address).map_or(0, BTreeMap::len);
        if own >= sockets.min(self.room - waiting.total) {
            if own >= FEW || waiting.evicted >= EVICTED {
                return None;
            }
            let largest = waiting.by_address.values_mut().max_by_key(|places| places.len());
            evict(largest.filter(|places| places.len() > own + 1)?.pop_first()?.1);
            (waiting.total, waiting.evicted) = (waiting.total - 1, waiting.evicted + 1);
        }
        (waiting.total, waiting.serial) = (waiting.total + 1, waiting.serial + 1);
        let (serial, occupant) = (waiting.serial, Occupant::default());
        waiting.by_address.entry(address).or_default().insert(serial, occupant.clone());
        Some(Place { address, occupant, serial, waiting: self.waiting.clone() })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let waiting = &mut *lock(&self.waiting);
        if let Entry::Occupied(mut places) = waiting.by_address.entry(self.address)
            && places.get_mut().remove(&self.serial).is_some()
        {
            waiting.total -= 1;
            if places.get().is_empty() {
                places.remove();
            }
        } else {
            waiting.evicted -= 1;
        }
    }
}

fn lock(waiting: &Mutex<Waiting>) -> MutexGuard<'_, Waiting> {
    waiting.lock().unwrap_or_else(PoisonError::into_inner)
}

/// An IPv6 subscriber has a whole /64 to choose from.
pub(super) fn subscriber(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address @ IpAddr::V4(_) => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flood(handshake_limiter: &HandshakeLimiter, address: &str) -> Vec<Place> {
        std::iter::from_fn(|| handshake_limiter.enter(address.parse().unwrap(), usize::MAX, drop))
            .collect()
    }

    #[test]
    fn each_address_gets_half_of_what_is_left_and_has_it_back_when_it_leaves() {
        let handshake_limiter = HandshakeLimiter::new(64);
        let addresses = ["10.0.0.1", "::ffff:10.0.0.1", "2001:db8::1", "2001:db8::2", "10.0.0.2"];
        let places = addresses.map(|address| flood(&handshake_limiter, address));
        assert_eq!(places.each_ref().map(Vec::len), [32, 0, 16, 0, 8]);
        drop(places);
        assert!(lock(&handshake_limiter.waiting).by_address.is_empty());
        assert_eq!(flood(&handshake_limiter, "10.0.0.1").len(), 32);
    }

    #[test]
    fn a_few_addresses_that_fill_the_room_do_not_keep_out_a_new_one() {
        let handshake_limiter = HandshakeLimiter::new(16_384);
        let (mut places, mut evicted) = (Vec::<Place>::new(), Vec::new());
        let mut enter = |last: u8| {
            let place = handshake_limiter
                .enter([10, 0, 0, last].into(), usize::MAX, |it| evicted.push(it))?;
            for gone in evicted.drain(..) {
                let at = places.iter().position(|it| Arc::ptr_eq(&it.occupant, &gone));
                assert_eq!(at, Some(0), "the oldest place of the address that has most");
                places.remove(0);
            }
            places.push(place);
            Some(())
        };
        let taken = Vec::from_iter((0..40).map(|last| std::iter::from_fn(|| enter(last)).count()));
        assert_eq!((&taken[..2], &taken[15..]), (&[8192, 4096][..], &[FEW; 25][..]));
        assert_eq!(places.len(), 16_384);
        drop(places);
        let waiting = lock(&handshake_limiter.waiting);
        assert_eq!((waiting.total, waiting.evicted, waiting.by_address.len()), (0, 0, 0));
    }
}
