//! Sharing a thread's time by person, and a person's by device.
//!
//! This is self-clocked fair queueing (Golestani, 1994). Each person with work waiting has a virtual
//! time, which moves on by what each piece really took, and the earliest goes next. So no kind of
//! request can be cheaper to send than it is to serve. Each device's work keeps its order.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hawser_protocol::{AccountId, DeviceId};

use crate::queue_quota::{Payer, Pool};

/// The time in each round for each lane.
const SHARE: Duration = Duration::from_millis(20);
/// The time in each round for one person, so that a flood does not make rounds long.
const SLICE: Duration = Duration::from_millis(2);
/// How far ahead of its lane's clock a newcomer starts. Without this, newcomers could starve the rest.
const QUANTUM: Duration = Duration::from_micros(200);

/// An account, and whether its device has been accepted. A revoked phone gets none of its owner's time.
type Key = (AccountId, bool);
/// A virtual time, and a serial number to break ties.
type Place = (Duration, u64);

#[derive(Default)]
struct Lane {
    clock: Duration,
    turns: BTreeMap<Place, Key>,
}

struct Person {
    place: Place,
    /// How many of the pieces that wait are urgent.
    urgent: usize,
    /// The devices that have any, the next to be served first.
    devices: VecDeque<DeviceId>,
}

pub(super) struct FairQueue<T> {
    /// For people who have nothing urgent waiting, and for those who have.
    lanes: [Lane; 2],
    people: HashMap<Key, Person>,
    /// Each piece, with whether it is urgent.
    work: HashMap<(Key, DeviceId), VecDeque<(T, bool)>>,
    /// When each person came who has had no turn yet, by serial number.
    unserved: BTreeMap<u64, Instant>,
    serial: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (lanes, people, work, unserved, serial) = Default::default();
        Self { lanes, people, work, unserved, serial }
    }
}

impl<T> FairQueue<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.people.is_empty()
    }

    /// Since when somebody has been waiting for a first turn. One person's flood does not show here.
    pub(super) fn waiting_since(&self) -> Option<Instant> {
        self.unserved.values().next().copied()
    }

    pub(super) fn push(&mut self, now: Instant, payer: Payer, is_urgent: bool, piece: T) {
        let key = (payer.person, payer.pool != Pool::Hellos);
        let person = match self.people.entry(key) {
            Entry::Occupied(person) => person.into_mut(),
            Entry::Vacant(vacancy) => {
                self.serial += 1;
                let place = (self.lanes[0].clock + QUANTUM, self.serial);
                self.lanes[0].turns.insert(place, key);
                self.unserved.insert(self.serial, now);
                vacancy.insert(Person { place, urgent: 0, devices: VecDeque::new() })
            }
        };
        let work = self.work.entry((key, payer.device)).or_default();
        if work.is_empty() {
            person.devices.push_back(payer.device);
        }
        work.push_back((piece, is_urgent));
        person.urgent += usize::from(is_urgent);
        if is_urgent && person.urgent == 1 {
            let [ordinary, urgent] = &mut self.lanes;
            ordinary.turns.remove(&person.place);
            person.place.0 = urgent.clock + (person.place.0 - ordinary.clock);
            urgent.turns.insert(person.place, key);
        }
    }

    /// One round. `run` does a piece of work, and returns how long that took.
    pub(super) fn serve(&mut self, mut run: impl FnMut(T) -> Duration) {
        for lane in [1, 0] {
            let Some((&(first, _), _)) = self.lanes[lane].turns.first_key_value() else { continue };
            let mut spent = Duration::ZERO;
            while spent < SHARE
                && let Some(turn) = self.lanes[lane].turns.first_entry()
                && turn.key().0 < first + SLICE
            {
                let ((time, serial), key) = turn.remove_entry();
                self.lanes[lane].clock = time;
                self.unserved.remove(&serial);
                spent += self.take_turn(key, &mut run);
            }
            // There was time for everybody's slice, so those who have overrun theirs have paid one off.
            if spent < SHARE {
                self.lanes[lane].clock = first + SLICE;
            }
        }
    }

    fn take_turn(&mut self, key: Key, run: impl FnOnce(T) -> Duration) -> Duration {
        let person = self.people.get_mut(&key).expect("only those who wait have a turn");
        let device = person.devices.pop_front().expect("a person waits for some device");
        let work = self.work.get_mut(&(key, device)).expect("a device waits for some work");
        let (piece, is_urgent) = work.pop_front().expect("no empty queue is kept");
        match work.is_empty() {
            true => drop(self.work.remove(&(key, device))),
            false => person.devices.push_back(device),
        }
        person.urgent -= usize::from(is_urgent);
        let took = run(piece);
        if person.devices.is_empty() {
            self.people.remove(&key);
        } else {
            let lane = &mut self.lanes[usize::from(person.urgent > 0)];
            person.place.0 = lane.clock + took;
            lane.turns.insert(person.place, key);
        }
        took
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEARCH: Duration = Duration::from_micros(1300);
    const POST: Duration = Duration::from_micros(10);

    fn payer(person: u64, device: u64) -> Payer {
        let (person, device) =
            (AccountId { high: 0, low: person }, DeviceId { high: person, low: device });
        Payer { person, device, pool: Pool::Requests }
    }

    /// The names of the pieces that one round does, and its length.
    fn round<N>(queue: &mut FairQueue<(N, Duration)>) -> (Vec<N>, Duration) {
        let (mut done, mut length) = (Vec::new(), Duration::ZERO);
        queue.serve(|(name, cost)| {
            done.push(name);
            length += cost;
            cost
        });
        (done, length)
    }

    #[test]
    fn one_devices_searches_keep_out_nobodys_message() {
        for (devices, is_urgent) in [(1, false), (64, false), (64, true)] {
            let (mut queue, now) = (FairQueue::default(), Instant::now());
            for search in 0..19_000 {
                queue.push(now, payer(1, search % devices), is_urgent, ("search", SEARCH));
            }
            for _ in 0..1000 {
                queue.push(now, payer(2, 0), false, ("message", POST));
                let (done, length) = round(&mut queue);
                assert!(done.contains(&"message") && length <= SLICE + SEARCH + POST, "{done:?}");
                assert_eq!(queue.waiting_since(), None, "so gateways refuse nobody else");
            }
            assert!(!queue.is_empty());
        }
    }

    #[test]
    fn a_revocation_waits_neither_for_a_thiefs_flood_nor_for_a_crowd() {
        let (mut queue, now) = (FairQueue::default(), Instant::now());
        (0..19_000).for_each(|_| queue.push(now, payer(1, 0), true, ("thief", SEARCH)));
        (2..20_000).for_each(|person| queue.push(now, payer(person, 0), false, ("crowd", POST)));
        round(&mut queue);
        queue.push(now, payer(1, 1), true, ("revocation", POST));
        let (done, length) = round(&mut queue);
        assert_eq!(done[..2], ["thief", "revocation"]);
        assert!(length <= SHARE + SLICE + SEARCH);
        assert_eq!(queue.waiting_since(), Some(now), "the crowd is an overload");
    }

    #[test]
    fn each_devices_work_is_all_done_and_in_order_while_newcomers_keep_coming() {
        let (mut queue, now, mut done) = (FairQueue::default(), Instant::now(), Vec::new());
        for number in 0..600 {
            let piece = (Some((number % 6, number)), SEARCH);
            queue.push(now, payer(number % 2, number % 3), number % 7 == 0, piece);
        }
        for newcomer in 2..10_000 {
            queue.push(now, payer(newcomer, 0), newcomer % 2 == 0, (None, SHARE));
            done.extend(round(&mut queue).0.into_iter().flatten());
        }
        done.sort_by_key(|(device, _)| *device);
        assert!(done.len() == 600 && done.is_sorted(), "{} were done", done.len());
    }

    /// A piece's time includes any for which the thread was not running.
    #[test]
    fn a_slow_piece_is_paid_off_by_a_slice_a_round_however_little_the_others_ask() {
        let (mut queue, now) = (FairQueue::default(), Instant::now());
        queue.push(now, payer(1, 0), false, ("slow", 100 * SLICE));
        queue.push(now, payer(1, 0), false, ("next", POST));
        let rounds = (1..).find(|newcomer| {
            queue.push(now, payer(1 + newcomer, 0), false, ("other", POST));
            round(&mut queue).0.contains(&"next")
        });
        assert!(rounds <= Some(101), "it waited {rounds:?} rounds on an idle thread");
    }
}
