//! Sharing out among addresses the room for connections that have not been greeted.
//!
//! An address may have fewer of them than there are places free. So one address gets at most half
//! of the room, two get a third each, and there is always a place for an address that has none,
//! unless the node is full. Greeted devices do not count, as a whole port may share an address.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub(super) struct Lobby {
    room: usize,
    waiting: Arc<Mutex<Waiting>>,
}

#[derive(Default)]
struct Waiting {
    total: usize,
    by_address: HashMap<IpAddr, usize>,
}

/// One connection's place, until it is greeted or closed.
pub(super) struct Place {
    address: IpAddr,
    waiting: Arc<Mutex<Waiting>>,
}

impl Lobby {
    pub(super) fn new(room: usize) -> Self {
        Self { room, waiting: Arc::default() }
    }

    /// A place, unless the address has its share. The node has room for `sockets` more in all.
    pub(super) fn enter(&self, address: IpAddr, sockets: usize) -> Option<Place> {
        let (address, mut waiting) = (subscriber(address), lock(&self.waiting));
        let free = sockets.min(self.room - waiting.total);
        (waiting.by_address.get(&address).copied().unwrap_or(0) < free).then(|| {
            waiting.total += 1;
            *waiting.by_address.entry(address).or_default() += 1;
            Place { address, waiting: self.waiting.clone() }
        })
    }
}

impl Place {
    pub(super) fn address(&self) -> IpAddr {
        self.address
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut waiting = lock(&self.waiting);
        waiting.total -= 1;
        if let Entry::Occupied(mut count) = waiting.by_address.entry(self.address) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

fn lock(waiting: &Mutex<Waiting>) -> MutexGuard<'_, Waiting> {
    waiting.lock().unwrap_or_else(PoisonError::into_inner)
}

/// An IPv6 subscriber has a whole /64 to choose from.
fn subscriber(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address @ IpAddr::V4(_) => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flood(lobby: &Lobby, address: &str) -> Vec<Place> {
        std::iter::from_fn(|| lobby.enter(address.parse().unwrap(), usize::MAX)).collect()
    }

    #[test]
    fn each_address_gets_half_of_what_is_left_and_has_it_back_when_it_leaves() {
        let lobby = Lobby::new(64);
        let addresses = ["10.0.0.1", "::ffff:10.0.0.1", "2001:db8::1", "2001:db8::2", "10.0.0.2"];
        let places = addresses.map(|address| flood(&lobby, address));
        assert_eq!(places.each_ref().map(Vec::len), [32, 0, 16, 0, 8]);
        drop(places);
        assert!(lock(&lobby.waiting).by_address.is_empty());
        assert_eq!(flood(&lobby, "10.0.0.1").len(), 32);
    }
}
