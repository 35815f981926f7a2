//! Telling devices of their memberships, in a bounded share of the node's time.
//!
//! Strangers decide how many memberships a device has. A device with few is answered at once. The
//! others share one slice of work in each [`PERIOD`], in round-robin order.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Notice, Offers};
use hawser_sequencer::{OfferScan, Sequencer};

use super::Node;
use crate::link::Caller;

const PERIOD: Duration = Duration::from_millis(1);
/// How many of one device's requests are kept.
const REQUESTS_PER_DEVICE: usize = 8;

/// The unfinished scans. Each device's are done one at a time, so reconnecting gains it no turns.
pub(super) struct OfferQueue<Scan = OfferScan> {
    scans: BTreeMap<DeviceId, VecDeque<(Caller, Scan)>>,
    /// Each device that has any, the next to be served first.
    turns: VecDeque<DeviceId>,
    next_slice: Instant,
}

impl<Scan> OfferQueue<Scan> {
    pub(super) fn new(now: Instant) -> Self {
        Self { scans: BTreeMap::new(), turns: VecDeque::new(), next_slice: now }
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        (!self.turns.is_empty()).then_some(self.next_slice)
    }

    /// Queues a scan. It replaces one for the same session, or else the oldest if there are too
    /// many, but never the one in progress: a device that keeps asking must still get answers.
    fn push(&mut self, caller: Caller, scan: Scan) {
        let scans = self.scans.entry(caller.device).or_default();
        if scans.is_empty() {
            self.turns.push_back(caller.device);
        }
        let outdated = (1..scans.len()).find(|place| scans[*place].0 == caller);
        if let Some(place) = outdated.or((scans.len() == REQUESTS_PER_DEVICE).then_some(1)) {
            scans.remove(place);
        }
        scans.push_back((caller, scan));
    }

    /// Does a slice of the next device's scan, if one is due. Returns the answer if it was the last.
    fn serve<Answer>(
        &mut self,
        now: Instant,
        slice: impl FnOnce(&mut Scan) -> Option<Answer>,
    ) -> Option<(Caller, Answer)> {
        self.deadline().filter(|due| *due <= now)?;
        self.next_slice = now + PERIOD;
        let device = self.turns.pop_front()?;
        let mut scans = self.scans.remove(&device)?;
        let (caller, scan) = scans.front_mut()?;
        let answer = slice(scan).map(|answer| (*caller, answer));
        if answer.is_some() {
            scans.pop_front();
        }
        if !scans.is_empty() {
            self.scans.insert(device, scans);
            self.turns.push_back(device);
        }
        answer
    }
}

impl Node {
    pub(super) fn offer_seats(&mut self, caller: Caller, asked: &Offers) {
        let mut scan = OfferScan::new(caller.device, asked);
        match answer(&self.sequencer, &mut scan) {
            Some(notices) => notices.into_iter().for_each(|notice| self.tell(caller, notice)),
            None => self.offers.push(caller, scan),
        }
    }

    pub(super) fn continue_offers(&mut self) {
        let slice = |scan: &mut _| answer(&self.sequencer, scan);
        if let Some((caller, notices)) = self.offers.serve(self.now.instant, slice) {
            notices.into_iter().for_each(|notice| self.tell(caller, notice));
        }
    }
}

/// Does one slice of a scan, and returns the whole answer if that was the last.
fn answer(sequencer: &Sequencer, scan: &mut OfferScan) -> Option<Vec<Notice>> {
    let seats = sequencer.continue_offers(scan)?.into_iter().map(Notice::from);
    Some(seats.chain(scan.ending().map(Notice::from)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::SessionId;

    fn caller(low: u64, session: u64) -> Caller {
        Caller { session: SessionId(session), device: DeviceId { high: 0, low } }
    }

    /// Runs scans, each of which is its number of slices. Returns who was answered in which period.
    fn drain(queue: &mut OfferQueue<u32>) -> Vec<(Caller, u32)> {
        let (mut answered, mut periods) = (Vec::new(), 0);
        while let Some(now) = queue.deadline() {
            periods += 1;
            let slice = |left: &mut u32| {
                *left -= 1;
                (*left == 0).then_some(periods)
            };
            answered.extend(queue.serve(now, slice));
            queue.serve(now + PERIOD / 2, |_| -> Option<()> { panic!("a slice came early") });
        }
        answered
    }

    #[test]
    fn a_device_that_keeps_asking_is_answered_and_gets_no_more_turns_than_another() {
        let mut queue = OfferQueue::new(Instant::now());
        (0..1000).for_each(|request| queue.push(caller(1, request / 10), 50));
        queue.push(caller(2, 100), 3);
        let answered = drain(&mut queue);
        assert_eq!(answered[..2], [(caller(2, 100), 6), (caller(1, 0), 53)]);
        let latest = answered[2..].iter().map(|(caller, _)| *caller);
        assert!(latest.eq((93..100).map(|session| caller(1, session))));
    }
}
