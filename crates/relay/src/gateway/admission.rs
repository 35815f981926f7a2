//! How many messages a gateway lets into the cluster at once, and whose.
//!
//! A message is *in flight* from when it is passed on until its record comes back. The window is as
//! many as have lately come back in [`Limits::flight_ms`]. So it grows while they return sooner than
//! that, and shrinks while they take longer, whether for want of processors, links or disks. The
//! backlog then waits on the phones, and whatever is let in, or never kept out, meets short queues.
//!
//! A slow disk that every majority needs is no queue, and fewer messages would return no sooner. So
//! the window stretches with that disk's syncs.
//!
//! A full window refuses only devices that have a backlog. Others are refused when twice as many
//! devices are waiting for records as the window has room for.
//!
//! Repeats are never answered, and they and messages that will be refused cost nothing to send. So
//! some people are *set apart*: whoever has most in flight, or more than one device can, or has lately
//! had many come to nothing. Their messages fill the window only for each other.

use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use hawser_protocol::{AccountId, DeviceId, GroupId};

use super::limits::Limits;

/// A device with fewer messages than this in flight has no backlog, unless it has been refused.
const LIGHT: usize = 8;
/// No more of one device's messages are counted, so that a few devices cannot shut the rest out.
const MOST_COUNTED: usize = 256;
/// A message that has not come back by now is taken to be lost, or to have been a repeat.
const LOST: Duration = Duration::from_secs(2);
/// The window is enforced once it has been overfull for this long, so that it can follow a surge.
const GRACE: Duration = Duration::from_millis(300);
/// The time over which the rate of returning messages is averaged.
const MEMORY: Duration = Duration::from_millis(500);
/// A message waits for up to two syncs. As many again let the window grow, and a backlog clear.
const FLIGHT_SYNCS: u32 = 4;
/// A refused device waits this long for each that is waiting already, within these bounds.
const WAIT_EACH: Duration = Duration::from_millis(4);
const WAIT: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(5)];
/// A device that has been refused for this long is treated as having no backlog, so none starves.
const STARVED: Duration = Duration::from_secs(5);
/// A message that comes to nothing is made up for by this many that are logged, as it may have been in
/// flight for that much longer. It is forgotten this long after its sender's last.
const WASTE: usize = 8;
const WASTE_MEMORY: Duration = Duration::from_secs(10);

/// A message, by its sender's numbering.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Letter {
    pub(super) group: GroupId,
    pub(super) sequence: u64,
}

/// A run of refusals to one device.
#[derive(Debug, Clone, Copy)]
struct Refused {
    since: Instant,
    until: Instant,
}

#[derive(Debug)]
pub(super) struct Admission {
    least_window: usize,
    flight_time: Duration,
    sync_time: Duration,
    /// Each device's owner, and what it has in flight since when. None is empty.
    flights: HashMap<DeviceId, (AccountId, Vec<(Letter, Instant)>)>,
    in_flight: usize,
    /// The people who were set apart at the last review, and how many of those they have now.
    apart: HashSet<AccountId>,
    apart_in_flight: usize,
    /// What each person has yet to make up for, and when that last grew.
    waste: HashMap<AccountId, (usize, Instant)>,
    refused: HashMap<DeviceId, Refused>,
    /// Messages that have come back since `reviewed`, and a second on average before that.
    returned: usize,
    rate: f64,
    reviewed: Instant,
    overfull_since: Option<Instant>,
}

impl Admission {
    pub(super) fn new(now: Instant, limits: &Limits) -> Self {
        Self {
            least_window: limits.flight_messages,
            flight_time: Duration::from_millis(limits.flight_ms.into()),
            sync_time: Duration::ZERO,
            flights: HashMap::default(),
            in_flight: 0,
            apart: HashSet::default(),
            apart_in_flight: 0,
            waste: HashMap::default(),
            refused: HashMap::default(),
            returned: 0,
            rate: 0.0,
            reviewed: now,
            overfull_since: None,
        }
    }

    pub(super) fn set_sync_time(&mut self, time: Duration) {
        self.sync_time = time;
    }

    pub(super) fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// Whether more has been offered than the cluster can carry, and not just for a moment.
    pub(super) fn is_enforced(&self, now: Instant) -> bool {
        self.overfull_since.is_some_and(|since| since + GRACE <= now)
    }

    /// Lets a message in, or says how long its sender should wait.
    pub(super) fn admit(
        &mut self,
        now: Instant,
        (person, device): (AccountId, DeviceId),
        letter: Letter,
    ) -> Result<(), Duration> {
        let refused = self.refused.get(&device).copied();
        // Those that follow a refused one would only be out of order.
        if let Some(Refused { until, .. }) = refused.filter(|it| now < it.until) {
            return Err(until - now);
        }
        let flight = self.flights.get(&device).map_or(&[][..], |(_, flight)| flight);
        if flight.iter().any(|(other, _)| *other == letter) {
            return Ok(());
        }
        let light = flight.len() < LIGHT && refused.is_none_or(|it| it.since + STARVED <= now);
        let (window, is_apart) = (self.window(), self.apart.contains(&person));
        if self.sync_time.is_zero()
            && self.is_enforced(now)
            && self.in_flight >= window + if is_apart { 0 } else { self.apart_in_flight }
            && !(light && self.flights.len() < 2 * window)
        {
            let wait = (WAIT_EACH * self.refused.len() as u32).clamp(WAIT[0], WAIT[1]);
            let since = refused.map_or(now, |it| it.since);
            self.refused.insert(device, Refused { since, until: now + wait });
            return Err(wait);
        }
        if flight.len() < MOST_COUNTED {
            self.flights.entry(device).or_insert((person, Vec::new())).1.push((letter, now));
            self.apart_in_flight += usize::from(is_apart);
            self.in_flight += 1;
        }
        if refused.is_some() {
            self.refused.remove(&device);
        }
        Ok(())
    }

    /// A message is in the log, and so are its sender's earlier ones in that group.
    pub(super) fn note_record(&mut self, sender: DeviceId, letter: Letter) {
        let covered = |it: Letter| it.group == letter.group && it.sequence <= letter.sequence;
        if let Some(person) = self.forget(sender, covered) {
            self.returned += 1;
            self.waste.entry(person).and_modify(|(waste, _)| *waste = waste.saturating_sub(1));
        }
    }

    /// The leader would not have a message.
    pub(super) fn note_refusal(&mut self, sender: DeviceId, letter: Letter) {
        if let Some(person) = self.forget(sender, |it| it == letter) {
            note_waste(&mut self.waste, person, 1, self.reviewed);
        }
    }

    /// Brings the window up to date. Call it several times in each [`GRACE`].
    pub(super) fn review(&mut self, now: Instant) {
        let passed = now - std::mem::replace(&mut self.reviewed, now);
        let (memory, lost_after) = (MEMORY + self.sync_time, LOST + FLIGHT_SYNCS * self.sync_time);
        let kept = 1.0 - (passed.as_secs_f64() / memory.as_secs_f64()).min(1.0);
        let returned = std::mem::take(&mut self.returned) as f64;
        self.rate = self.rate * kept + returned / passed.max(memory).as_secs_f64();

        let mut people = HashMap::<AccountId, usize>::default();
        self.flights.retain(|_, (person, flight)| {
            let lost = flight.extract_if(.., |(_, since)| *since + lost_after <= now).count();
            if lost > 0 {
                note_waste(&mut self.waste, *person, lost, now);
            }
            *people.entry(*person).or_default() += flight.len();
            !flight.is_empty()
        });
        self.in_flight = people.values().sum();
        self.waste.retain(|_, (waste, at)| *waste > 0 && now < *at + WASTE_MEMORY);
        let heaviest = people.iter().max_by_key(|it| (it.1, it.0));
        let heavy = people.iter().filter(|it| *it.1 > MOST_COUNTED).chain(heaviest);
        let wasteful = self.waste.iter().filter(|(_, (waste, _))| *waste > WASTE * LIGHT);
        self.apart = heavy.map(|it| *it.0).chain(wasteful.map(|it| *it.0)).collect();
        self.apart_in_flight = self.apart.iter().filter_map(|it| people.get(it)).sum();
        // A device comes back up to half as late again as it was told to.
        self.refused.retain(|_, refused| now < refused.until + WAIT[1]);
        let waiting = self.refused.values().any(|refused| now < refused.until);
        let overfull = waiting || self.in_flight > self.window();
        self.overfull_since = overfull.then(|| self.overfull_since.unwrap_or(now));
    }

    fn window(&self) -> usize {
        let usual = self.least_window.max((self.rate * self.flight_time.as_secs_f64()) as usize);
        let stretch = (FLIGHT_SYNCS * self.sync_time).div_duration_f64(self.flight_time);
        usual + (usual as f64 * stretch) as usize
    }

    /// Returns the sender's owner, if any of its messages was over.
    fn forget(&mut self, sender: DeviceId, over: impl Fn(Letter) -> bool) -> Option<AccountId> {
        let (person, flight) = self.flights.get_mut(&sender)?;
        let (person, count) = (*person, flight.extract_if(.., |(it, _)| over(*it)).count());
        if self.apart.contains(&person) {
            self.apart_in_flight -= count;
        }
        if flight.is_empty() {
            self.flights.remove(&sender);
        }
        self.in_flight -= count;
        (count > 0).then_some(person)
    }
}

fn note_waste(
    all: &mut HashMap<AccountId, (usize, Instant)>,
    person: AccountId,
    messages: usize,
    now: Instant,
) {
    let (waste, at) = all.entry(person).or_insert((0, now));
    (*waste, *at) = (*waste + WASTE * messages, now);
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A gateway in front of a cluster that logs so many messages in each 10 ms, 200 ms later at best.
    struct Bench {
        admission: Admission,
        now: Instant,
        capacity: usize,
        queue: VecDeque<(Instant, DeviceId, Letter)>,
        sequence: u64,
        /// Each logged message's time in flight.
        waits: Vec<Duration>,
    }

    impl Bench {
        fn new(capacity: usize) -> Self {
            let now = Instant::now();
            let admission = Admission::new(now, &Limits::default());
            Self { admission, now, capacity, queue: VecDeque::new(), sequence: 0, waits: vec![] }
        }

        fn post(&mut self, device: u128) -> bool {
            self.sequence += 1;
            let person = AccountId::from_bytes(device.to_be_bytes());
            let device = DeviceId::from_bytes(device.to_be_bytes());
            let letter = Letter { group: GroupId::default(), sequence: self.sequence };
            let admitted = self.admission.admit(self.now, (person, device), letter).is_ok();
            self.queue.extend(admitted.then_some((self.now, device, letter)));
            admitted
        }

        fn run(&mut self, seconds: u128, mut offer: impl FnMut(&mut Self, u128)) {
            self.waits.clear();
            for step in 0..100 * seconds {
                offer(self, step);
                self.now += Duration::from_millis(10);
                let due = self.now - Duration::from_millis(200);
                for _ in 0..self.capacity {
                    let Some((at, device, letter)) = self.queue.pop_front_if(|it| it.0 <= due)
                    else {
                        break;
                    };
                    self.admission.note_record(device, letter);
                    self.waits.push(self.now - at);
                }
                if step % 12 == 0 {
                    self.admission.review(self.now);
                }
            }
        }

        /// Offers 15,000 a second, in bursts from 200 devices.
        fn flood(&mut self, step: u128) {
            (0..150).for_each(|index| _ = self.post((5 * step + index / 30) % 200));
        }
    }

    #[test]
    fn at_three_times_capacity_the_cluster_is_kept_busy_and_light_senders_wait_little() {
        let mut bench = Bench::new(50);
        bench.run(4, Bench::flood);
        bench.run(10, |bench, step| {
            bench.flood(step);
            assert!(step % 4 > 0 || bench.post(1000 + step));
        });
        assert!(bench.waits.len() > 49_000, "{}", bench.waits.len());
        assert!(bench.waits.iter().all(|wait| wait.as_millis() < 800));
    }

    #[test]
    fn an_overload_lasts_only_while_there_is_a_backlog() {
        let mut bench = Bench::new(50);
        bench.run(2, |bench, step| _ = bench.post(step));
        assert!(!bench.admission.is_enforced(bench.now));
        bench.run(4, Bench::flood);
        assert!(bench.admission.is_enforced(bench.now));
        bench.run(3, |_, _| {});
        assert!(!bench.admission.is_enforced(bench.now));
    }

    #[test]
    fn a_surge_that_the_cluster_can_carry_is_soon_let_in_whole() {
        let mut bench = Bench::new(1000);
        bench.run(2, Bench::flood);
        bench.run(1, Bench::flood);
        assert_eq!(bench.waits.len(), 15_000);
    }

    /// Once a second, the cluster logs all that has come.
    #[test]
    fn a_slow_disk_that_takes_any_amount_at_once_does_not_close_the_window() {
        let mut bench = Bench::new(0);
        let offer = |bench: &mut Bench, step| {
            bench.flood(step);
            bench.capacity = if step % 100 == 99 { usize::MAX } else { 0 };
        };
        bench.run(10, offer);
        assert!(bench.waits.len() < 5 * 15_000, "a gateway that is not told lets in under half");
        bench.admission.set_sync_time(Duration::from_secs(1));
        bench.run(10, offer);
        bench.run(5, offer);
        assert_eq!(bench.waits.len(), 5 * 15_000);
    }

    #[test]
    fn messages_that_never_come_back_keep_no_light_sender_out_and_are_forgotten() {
        let mut bench = Bench::new(0);
        bench.run(3, |bench, step| {
            bench.flood(step);
            assert!(step % 4 > 0 || bench.post(1000 + step));
        });
        bench.run(8, |_, _| {});
        assert!(bench.admission.flights.is_empty() && bench.admission.refused.is_empty());
        assert!((0..1000).all(|_| bench.post(1)));
    }
}
