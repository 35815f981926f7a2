//! Transfers from holders that share one bottleneck, which answers in order.

use super::*;
use crate::{
    model::fragment::Content,
    model::ids::{SegmentId, ShardId},
    output::Output,
};

const HOLDERS: u32 = 13;
const RUN_BYTES: u32 = 6000;

struct Path {
    transfers: Transfers,
    pace: Pace,
    outbox: Outbox,
    now: Duration,
    bytes_per_s: u32,
    round_trip: Duration,
    /// When the bottleneck is next idle, and the answers on their way.
    idle_at: Duration,
    answers: VecDeque<(Duration, NodeId, Piece)>,
    /// The requests so far that were not probes, and which of them get no answer.
    asked: Vec<Piece>,
    is_lost: fn(usize, NodeId) -> bool,
    ended: Vec<(u64, Result<(), Miss>)>,
}

impl Path {
    fn new(bytes_per_s: u32, round_trip_ms: u64) -> Self {
        let round_trip = Duration::from_millis(round_trip_ms);
        let mut transfers = Transfers::new(&Config::default(), NodeId(0), 0);
        transfers.farthest = round_trip;
        let (pace, now, idle_at, answers, asked, ended) = Default::default();
        let (outbox, is_lost) = (Outbox::new(NodeId(0)), |_, _| false);
        Self {
            transfers,
            pace,
            outbox,
            now,
            bytes_per_s,
            round_trip,
            idle_at,
            answers,
            asked,
            is_lost,
            ended,
        }
    }

    fn start(&mut self, count: u32, priority: Priority) -> Vec<u64> {
        let segment = SegmentId { shard: ShardId(0), number: 0 };
        let fragment = Fragment::kept(segment, Content { length: RUN_BYTES, checksum: 0 });
        let request = |turn| {
            let node = NodeId(1 + turn % HOLDERS);
            Request { node, fragment, range: 0..RUN_BYTES, priority, is_bulk: false }
        };
        Vec::from_iter((0..count).map(|turn| self.transfers.start(request(turn))))
    }

    /// Returns how many transfers ended, and the longest that the bottleneck's queue was.
    fn run(&mut self, time_ms: u64) -> (usize, Duration) {
        let (before, mut queue) = (self.ended.len(), Duration::ZERO);
        let payload = Bytes::from(vec![0; PIECE_BYTES as usize]);
        for _ in 0..time_ms {
            self.now += Duration::from_millis(1);
            self.transfers.set_time(self.now);
            while let Some((_, from, piece)) = self.answers.pop_front_if(|it| it.0 <= self.now) {
                self.transfers.answered(from, &piece, Ok(payload.slice(..piece.length as usize)));
            }
            if self.now.as_millis().is_multiple_of(100) {
                self.transfers.tick(&mut self.outbox);
            }
            self.transfers.ask(&mut self.pace, &mut self.outbox);
            while let Some(Output::Send { to, datagram }) = self.outbox.outputs.pop_front() {
                let Ok((Message::Get(piece), _)) = Message::decode(datagram, 1) else { panic!() };
                self.asked.extend(Some(piece).filter(|it| it.length > 0));
                if !(self.is_lost)(if piece.length > 0 { self.asked.len() } else { 0 }, to) {
                    let time = Duration::from_secs(piece.length.into()) / self.bytes_per_s;
                    self.idle_at = self.idle_at.max(self.now) + time;
                    self.answers.push_back((self.idle_at + self.round_trip, to, piece));
                }
            }
            queue = queue.max(self.idle_at.saturating_sub(self.now));
            let ended = std::iter::from_fn(|| self.transfers.poll());
            self.ended.extend(ended.map(|(id, result)| (id, result.map(drop))));
        }
        (self.ended.len() - before, queue)
    }

    fn failures(&self) -> usize {
        self.ended.iter().filter(|(_, result)| result.is_err()).count()
    }
}

/// Bug XP1. The last is the peak's catching up, from other regions.
#[test]
fn the_window_fills_any_path_with_a_short_queue_and_nothing_is_asked_for_twice() {
    for (bytes_per_s, round_trip_ms) in [(50_000, 1), (2_000_000, 1), (100_000_000, 150)] {
        let (mut path, runs_per_s) =
            (Path::new(bytes_per_s, round_trip_ms), bytes_per_s / RUN_BYTES);
        let rise_s = if bytes_per_s < 1_000_000 { 10 } else { 2 };
        let count = path.start((rise_s + 3) * runs_per_s, Priority::Normal).len();
        path.run(1000 * u64::from(rise_s));
        let (ended, queue) = path.run(2000);
        assert!(ended as u32 >= 2 * runs_per_s * 95 / 100, "{ended} at {bytes_per_s}");
        let longest_ms = if bytes_per_s < 1_000_000 { 900 } else { 400 };
        assert!(queue.as_millis() < longest_ms, "{queue:?} at {bytes_per_s}");
        path.run(5000);
        assert_eq!((path.ended.len(), path.asked.len(), path.failures()), (count, count, 0));
    }
}

/// Bug XP1.
#[test]
fn a_path_that_narrows_is_asked_for_less_and_no_transfer_fails() {
    let mut path = Path::new(4_000_000, 1);
    let count = path.start(3000, Priority::Normal).len();
    path.run(2000);
    path.bytes_per_s /= 40;
    assert!(path.run(30_000).1 > Duration::from_secs(2), "the queue was long at first");
    assert!(path.run(5000).1 < Duration::from_millis(600));
    path.bytes_per_s *= 40;
    path.run(5000);
    assert_eq!((path.ended.len(), path.asked.len(), path.failures()), (count, count, 0));
}

/// Bug ZE3. A fetch that fails asks the next holder.
#[test]
fn pieces_that_take_longer_than_a_holder_may_be_silent_come_once_the_first_has() {
    let (mut path, length) = (Path::new(40_000, 80), 3 * PIECE_BYTES);
    let segment = SegmentId { shard: ShardId(0), number: 0 };
    let fragment = Fragment::kept(segment, Content { length, checksum: 0 });
    let mut holders = (1..=HOLDERS).map(NodeId).cycle();
    let (mut started, priority) = (0, Priority::Normal);
    while path.ended.len() == path.failures() {
        assert!(path.now < Duration::from_secs(25), "{started} transfers have failed");
        if started == path.ended.len() {
            let node = holders.next().unwrap();
            path.transfers.start(Request {
                node,
                fragment,
                range: 0..length,
                priority,
                is_bulk: false,
            });
            started += 1;
        }
        path.run(100);
    }
}

#[test]
fn a_lost_request_is_repeated_once_a_later_one_or_a_probe_has_been_answered() {
    for count in [1, 100] {
        let mut path = Path::new(1_000_000, 1);
        path.is_lost = |request, _| request == 1;
        path.start(count, Priority::Normal);
        assert_eq!(path.run(1500).0, count as usize);
        assert_eq!((path.asked.len(), path.failures()), (count as usize + 1, 0));
    }
}

#[test]
fn a_transfer_that_is_always_passed_over_fails_though_its_holder_answers_probes() {
    let mut path = Path::new(1_000_000, 1);
    path.is_lost = |request, _| request > 0;
    let id = path.start(1, Priority::Normal)[0];
    path.run(10_000);
    assert_eq!((&path.ended[..], path.asked.len()), (&[(id, Err(Miss::Unknown))][..], LOSSES));
    assert!(path.transfers.is_idle() && path.transfers.standing(NodeId(1)) == Standing::Ready);
}

/// Bug XP8. The holders are near, and every request waits 450 ms to leave.
#[test]
fn lateness_that_is_none_of_its_making_leaves_a_reader_an_eighth_of_the_logs_bytes() {
    let mut path = Path::new(100_000_000, 1);
    for tick in 1..=300 {
        path.pace.pressure.log_bytes += 4_800_000;
        path.pace.review(Duration::from_millis(100) * tick);
    }
    path.start(20_000, Priority::Normal);
    path.round_trip = Duration::from_millis(450);
    path.run(9000);
    let bytes_per_s = path.run(4500).0 as u32 * RUN_BYTES / 9 * 2;
    assert!(bytes_per_s > 5_000_000, "{bytes_per_s}");
}

#[test]
fn a_silent_holder_fails_its_transfers_and_is_only_probed_until_it_answers() {
    let mut path = Path::new(1_000_000, 1);
    path.is_lost = |_, holder| holder == NodeId(1);
    path.start(2 * HOLDERS, Priority::Normal);
    path.run(2500);
    assert_eq!((path.failures(), path.asked.len()), (2, 2 * HOLDERS as usize));
    path.start(1, Priority::Normal);
    path.run(2500);
    assert_eq!((path.failures(), path.asked.len()), (3, 2 * HOLDERS as usize));
    path.is_lost = |_, _| false;
    path.run(2500);
    assert!(path.transfers.standing(NodeId(1)) == Standing::Ready);
}

#[test]
fn an_urgent_transfer_passes_a_crowds_and_a_background_one_is_not_starved() {
    let mut path = Path::new(1_000_000, 1);
    path.start(2000, Priority::Normal);
    path.run(2000);
    let ids = [Priority::Urgent, Priority::Background].map(|it| path.start(1, it)[0]);
    path.run(500);
    assert!(ids.iter().all(|id| path.ended.contains(&(*id, Ok(())))));
}

/// Bug XP9.
#[test]
fn a_pressing_transfer_passes_a_crowd_of_urgent_ones_even_if_it_began_among_them() {
    let mut path = Path::new(100_000, 1);
    let hastened = path.start(1000, Priority::Urgent)[999];
    path.run(5000);
    path.transfers.hasten(hastened, Priority::Pressing);
    let ids = [hastened, path.start(1, Priority::Pressing)[0]];
    path.run(1000);
    assert!(ids.iter().all(|id| path.ended.contains(&(*id, Ok(())))));
}

#[test]
fn a_withdrawn_transfer_is_not_asked_for_and_what_is_on_its_way_keeps_its_room() {
    let mut path = Path::new(100_000, 1);
    let ids = path.start(1000, Priority::Normal);
    path.run(1);
    let asked = path.asked.len();
    ids.into_iter().for_each(|id| path.transfers.cancel(id));
    path.start(1, Priority::Normal);
    path.run(1);
    assert_eq!(path.asked.len(), asked);
    assert_eq!((path.run(5000).0, path.asked.len()), (1, asked + 1));
    assert!(path.transfers.is_idle());
}
