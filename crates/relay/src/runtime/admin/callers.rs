//! Places for the callers of the administrative port, each of whom has a task.
//!
//! When none is free, a caller that has not finished its request makes way: one from the address that
//! has most, one that has said nothing if there is one, and the oldest. So silent connections lock
//! out nobody. No caller makes way for an address that has more, counting those that have finished and
//! wait for the node, so one address does not lock out another. Callers that show the operator's
//! [pass](crate::admin::pass) have places of their own, whatever their address.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Shutdown, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::runtime::handshake_limiter::subscriber;

/// Callers at once. Other machines get only half the places, so this one is never shut out.
const CALLERS: usize = 64;
/// How many more there may be while those that made way are still going.
const GOING: usize = 16;
/// An address with fewer callers than this may have one of those places, even if nobody makes way.
const FEW: usize = 4;
/// The places for callers with a pass.
const RESERVED: usize = 16;

#[derive(Clone, Default)]
pub(super) struct Callers(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Every caller's address, by serial number.
    addresses: BTreeMap<u64, IpAddr>,
    /// The serial numbers of those in reserved places, who are in neither map.
    reserved: BTreeSet<u64>,
    serial: u64,
    /// Those that may have to make way, by serial number.
    unfinished: BTreeMap<u64, Unfinished>,
}

struct Unfinished {
    socket: Arc<TcpStream>,
    address: IpAddr,
    has_spoken: bool,
}

/// One caller's place, until it is dropped.
pub(super) struct Caller {
    callers: Callers,
    serial: u64,
}

impl Callers {
    pub(super) fn enter(&self, socket: &Arc<TcpStream>, address: IpAddr) -> Option<Caller> {
        let (mut state, is_local) = (self.lock(), address.to_canonical().is_loopback());
        let room = if is_local { CALLERS } else { CALLERS / 2 };
        let address = if is_local { address.to_canonical() } else { subscriber(address) };
        if state.addresses.len() >= room + GOING {
            return None;
        }
        if state.addresses.len() >= room {
            let held = |address| state.addresses.values().filter(|it| **it == address).count();
            let (all, own) = (&state.unfinished, held(address));
            let rivals = all.iter().filter(|(_, it)| is_local || !it.address.is_loopback());
            let rank = |(serial, it): (&u64, &Unfinished)| {
                (held(it.address), !it.has_spoken, Reverse(*serial))
            };
            match rivals.map(rank).max().filter(|(held, ..)| *held >= own) {
                Some((.., Reverse(serial))) => {
                    // It fails only if the caller has gone already.
                    drop(state.unfinished.remove(&serial)?.socket.shutdown(Shutdown::Both));
                }
                None if own < FEW => {}
                None => return None,
            }
        }
        state.serial += 1;
        let (serial, socket) = (state.serial, socket.clone());
        state.addresses.insert(serial, address);
        state.unfinished.insert(serial, Unfinished { socket, address, has_spoken: false });
        Some(Caller { callers: self.clone(), serial })
    }

    pub(super) fn enter_with_pass(&self) -> Option<Caller> {
        let mut state = self.lock();
        state.serial += 1;
        let serial = state.serial;
        state.reserve(serial).then(|| Caller { callers: self.clone(), serial })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    /// Moves a caller to a reserved place, if one is free.
    fn reserve(&mut self, serial: u64) -> bool {
        let is_free = self.reserved.len() < RESERVED;
        if is_free {
            self.reserved.insert(serial);
            self.unfinished.remove(&serial);
            self.addresses.remove(&serial);
        }
        is_free
    }
}

impl Caller {
    pub(super) fn note_pass(&self) {
        self.callers.lock().reserve(self.serial);
    }

    pub(super) fn note_first_byte(&self) {
        self.callers.lock().unfinished.entry(self.serial).and_modify(|it| it.has_spoken = true);
    }

    pub(super) fn note_whole_request(&self) {
        self.callers.lock().unfinished.remove(&self.serial);
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        let mut state = self.callers.lock();
        state.unfinished.remove(&self.serial);
        state.addresses.remove(&self.serial);
        state.reserved.remove(&self.serial);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn connections_that_never_finish_a_request_do_not_lock_the_operator_out() {
        let (listener, flood) = (TcpListener::bind("127.0.0.1:0").unwrap(), [10, 0, 0, 1]);
        for (operators_address, flood_speaks) in [(flood, false), ([10, 0, 0, 2], true)] {
            let callers = Callers::default();
            let call = |address: [u8; 4], speaks: bool| {
                let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
                let far = Arc::new(listener.accept().unwrap().0);
                let caller = callers.enter(&far, address.into()).expect("there is a place");
                speaks.then(|| caller.note_first_byte());
                (caller, far, near)
            };
            let is_open = |mut socket: &TcpStream| socket.write(&[0]).is_ok();
            let (mut silent, mut operator) = (Vec::new(), None);
            for nth in 0..200 {
                if nth == 100 {
                    operator = Some(call(operators_address, true));
                }
                silent.push(call(flood, flood_speaks));
                // The task of one that has been shut down ends.
                silent.retain(|(_, far, _)| is_open(far));
                assert!(silent.len() <= CALLERS / 2);
            }
            assert!(is_open(&operator.unwrap().1));
        }
    }

    /// Anyone may ask for `/healthz`, and keeps a place until the node has answered.
    #[test]
    fn whole_requests_from_another_address_do_not_lock_the_operator_out() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        for operator_is_first in [true, false] {
            let callers = Callers::default();
            let call = |address: [u8; 4]| {
                let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
                let far = Arc::new(listener.accept().unwrap().0);
                Some((callers.enter(&far, address.into())?, far, near))
            };
            let flood = || {
                let calls = (0..CALLERS).filter_map(|_| call([10, 0, 0, 1]));
                Vec::from_iter(calls.inspect(|(caller, ..)| caller.note_whole_request()))
            };
            let _before = (!operator_is_first).then(flood);
            let (_operator, far, _near) = call([10, 0, 0, 2]).expect("the operator has no place");
            let _after = flood();
            assert!((&*far).write(&[0]).is_ok(), "the operator had to make way");
        }
    }

    #[test]
    fn a_flood_from_the_operators_own_address_does_not_displace_the_operator() {
        let (listener, callers) = (TcpListener::bind("127.0.0.1:0").unwrap(), Callers::default());
        let call = |_| {
            let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let far = Arc::new(listener.accept().unwrap().0);
            let caller = callers.enter(&far, [10, 0, 0, 1].into()).expect("there is a place");
            caller.note_first_byte();
            (caller, far, near)
        };
        let operator = call(0);
        operator.0.note_pass();
        let _flood = Vec::from_iter((0..=CALLERS / 2).map(call));
        assert!((&*operator.1).write(&[0]).is_ok(), "the operator had to make way");
        assert!(callers.enter_with_pass().is_some(), "the operator has no place");
    }
}
