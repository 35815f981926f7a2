//! A gateway's reads of history, shared between the sessions that are catching up.
//!
//! Sessions that want the same record wait on one read. A read keeps its room in a window until it is
//! answered or nobody wants it, so a reader that is late is asked for less. Those that find no room
//! are queued: the reads that end a backlog take turns with the rest, and those for
//! [open groups](super::opened) go before both, and have a window of their own besides.
//!
//! What the node has in memory waits in none of those queues. Each read that is queued is first made
//! as a *peek*, which is answered at once, whether or not the record is there.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use super::lanes::Precedence;
use crate::link::{Command, PAGE_BYTES, Place, SessionId};

/// The most bytes under way in each [`Window`].
const WINDOW_BYTES: [usize; 3] = [32 << 20, 8 << 20, 4 << 20];
/// A read is expected to give this much for each record that is lacking, and counts as the second at least.
const RECORD_BYTES: usize = 400;
const LEAST_READ_BYTES: usize = 32 << 10;
/// The most that is read ahead for a session, whatever its credit.
const AHEAD_BYTES: usize = 2 << 20;
/// How often the node is reminded of a read that it has not answered. A reader that still has the
/// read takes no notice. A relay of version 6 forgets an edge's read that takes long.
const REMINDER: Duration = Duration::from_secs(10);
/// The first pause after a read has failed, and how many times that doubles.
const RETRY_AFTER: Duration = Duration::from_millis(200);
const DOUBLINGS: u8 = 4;
/// Those who wait for a read that has kept failing for this long may do better on another relay.
const HOPELESS: Duration = Duration::from_secs(5);
/// So may those on an edge whose read has had no answer for this long, unless it has more than so many.
/// A crowd would gain nothing by moving, and would fill the relays.
const STARVED: (Duration, usize) = (Duration::from_secs(3), 256);

/// What a session could use, from the record that it wants on.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Demand {
    pub(super) records: u64,
    pub(super) credit_bytes: u64,
    /// Whether its user has [opened](super::opened) the group.
    pub(super) is_open: bool,
}

impl Demand {
    /// The shortest read, which a session takes whole. Nothing is read ahead of it.
    pub(super) const LEAST: Self = Self { records: 0, credit_bytes: 0, is_open: false };

    fn most_bytes(self) -> usize {
        if (self.records, self.credit_bytes) == (0, 0) { LEAST_READ_BYTES } else { PAGE_BYTES }
    }

    fn page_bytes(self) -> usize {
        (self.records as usize).saturating_mul(RECORD_BYTES).clamp(LEAST_READ_BYTES, PAGE_BYTES)
    }

    fn read(self, gateway: u8, (group, from): Place) -> Command {
        let ahead_bytes = (self.credit_bytes as usize).saturating_sub(PAGE_BYTES).min(AHEAD_BYTES);
        let (bytes, is_open) = (self.most_bytes(), self.is_open);
        Command::Read { gateway, group, from, bytes, ahead_bytes, is_open }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Window {
    Shared,
    Open,
    Peeks,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    Queued,
    /// The node owes it an answer.
    Asked(Window),
    /// It has just failed, and keeps its room for [`RETRY_AFTER`], which bounds the rate of failures.
    Failed(Window),
    /// For the rest of its pause.
    Resting,
}

#[derive(Debug)]
struct Read {
    /// Never empty.
    waiters: Vec<SessionId>,
    demand: Demand,
    stage: Stage,
    /// When its stage ends, or the node is to be reminded of it.
    due: Option<Instant>,
    failures: u8,
    /// When the node was first asked.
    asked: Option<Instant>,
}

#[derive(Debug, Default)]
pub(super) struct Reads {
    reads: BTreeMap<Place, Read>,
    /// In order of asking: the reads of last pages, and the rest. No queue is searched, so each may
    /// name reads that are no longer [queued](Stage::Queued).
    queued: [VecDeque<Place>; 2],
    /// Which of those gave the last read.
    turn: usize,
    /// Those for open groups, which may be in the other queues too.
    awaited: VecDeque<Place>,
    precedence: Precedence,
    /// Those that have had no peek.
    unpeeked: VecDeque<Place>,
    /// Those under way of which the node is to be told again.
    reminded: BTreeSet<Place>,
    /// Those that the node still has, and nobody wants.
    unwanted: Vec<Place>,
    /// By [`Window`].
    window_bytes: [usize; 3],
    timers: BTreeSet<(Instant, Place)>,
    /// When each read that is being repeated first failed.
    failing: BTreeMap<Place, Instant>,
}

impl Reads {
    /// Has `session` named by [`Reads::finish`] when there is news of this record.
    pub(super) fn want(&mut self, place: Place, session: SessionId, demand: Demand) {
        if let Some(read) = self.reads.get_mut(&place) {
            read.waiters.push(session);
            if demand.is_open {
                self.hasten(place);
            }
            return;
        }
        let (waiters, stage) = (vec![session], Stage::Queued);
        let read = Read { waiters, demand, stage, due: None, failures: 0, asked: None };
        self.reads.insert(place, read);
        self.enqueue(place, demand);
        match demand.is_open {
            true => self.unpeeked.push_front(place),
            false => self.unpeeked.push_back(place),
        }
    }

    /// Makes a read one for an open group, wherever it has got to.
    pub(super) fn hasten(&mut self, place: Place) {
        let Some(read) = self.reads.get_mut(&place).filter(|it| !it.demand.is_open) else { return };
        read.demand.is_open = true;
        match read.stage {
            Stage::Queued => self.awaited.push_back(place),
            Stage::Asked(Window::Shared) => _ = self.reminded.insert(place),
            Stage::Asked(_) | Stage::Failed(_) | Stage::Resting => {}
        }
    }

    /// Undoes [`Reads::want`].
    pub(super) fn forget(&mut self, place: Place, session: SessionId) {
        let Some(read) = self.reads.get_mut(&place) else { return };
        read.waiters.retain(|waiter| *waiter != session);
        if read.waiters.is_empty() {
            self.end(place, false);
        }
    }

    /// The next thing to tell the node. Unless it `has_peeks`, it is given nothing but reads.
    pub(super) fn poll(&mut self, now: Instant, gateway: u8, has_peeks: bool) -> Option<Command> {
        if !has_peeks {
            self.unwanted.clear();
            self.unpeeked.clear();
        }
        if let Some((group, from)) = self.unwanted.pop() {
            return Some(Command::Withdraw { gateway, group, from });
        }
        if let Some(place) = self.reminded.pop_first() {
            return Some(self.reads[&place].demand.read(gateway, place));
        }
        for window in [Window::Open, Window::Shared, Window::Peeks] {
            while self.window_bytes[window as usize] < WINDOW_BYTES[window as usize]
                && let Some(place @ (group, from)) = self.dequeue(window)
            {
                let queued = self.reads.get_mut(&place).filter(|it| it.stage == Stage::Queued);
                let Some(&mut Read { demand, ref mut asked, .. }) = queued else { continue };
                asked.get_or_insert(now);
                self.enter(place, Stage::Asked(window), Some(now + REMINDER));
                return Some(match window {
                    Window::Peeks => {
                        Command::Peek { gateway, group, from, bytes: demand.most_bytes() }
                    }
                    Window::Open | Window::Shared => demand.read(gateway, place),
                });
            }
        }
        None
    }

    /// Ends the read at `place`, which settled the records before `end`, and any other read of one of
    /// those. Returns all who waited, and for which.
    pub(super) fn finish(&mut self, place: Place, end: u64) -> Vec<(u64, SessionId)> {
        let settled = Vec::from_iter(self.reads.range(place..(place.0, end)).map(|(at, _)| *at));
        let waiters = settled.into_iter().map(|at| (at.1, self.end(at, at == place)));
        waiters.flat_map(|(at, all)| all.into_iter().map(move |one| (at, one))).collect()
    }

    /// A peek has found nothing, so its read takes its turn.
    pub(super) fn miss(&mut self, place: Place) {
        if self.reads.get(&place).is_some_and(|it| it.stage == Stage::Asked(Window::Peeks)) {
            self.requeue(place);
        }
    }

    /// Starts a failed read again, after a pause.
    pub(super) fn fail(&mut self, now: Instant, place: Place) {
        match self.reads.get(&place).map(|it| it.stage) {
            Some(Stage::Asked(Window::Peeks)) => self.requeue(place),
            Some(Stage::Asked(window)) => {
                self.enter(place, Stage::Failed(window), Some(now + RETRY_AFTER));
            }
            _ => {}
        }
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        while let Some(&(_, place)) = self.timers.first().filter(|(due, _)| *due <= now) {
            let read = self.reads.get_mut(&place).expect("a read's timer ends with it");
            match read.stage {
                Stage::Asked(Window::Peeks) | Stage::Resting | Stage::Queued => self.requeue(place),
                stage @ Stage::Asked(_) => {
                    self.enter(place, stage, Some(now + REMINDER));
                    self.reminded.insert(place);
                }
                Stage::Failed(_) => {
                    let due = now + RETRY_AFTER * ((1 << read.failures) - 1);
                    read.failures = DOUBLINGS.min(read.failures + 1);
                    self.enter(place, Stage::Resting, Some(due));
                    self.failing.entry(place).or_insert(now);
                }
            }
        }
        let [short, long] = &mut self.queued;
        for queue in [short, long, &mut self.awaited, &mut self.unpeeked] {
            if queue.len() > 4 * self.reads.len() {
                let mut kept = BTreeSet::new();
                queue.retain(|place| self.reads.contains_key(place) && kept.insert(*place));
            }
        }
    }

    /// The sessions that wait for a record which this node seems unable to read.
    pub(super) fn stranded(&self, now: Instant) -> impl Iterator<Item = SessionId> {
        let hopeless = self.failing.iter().filter(move |(_, since)| **since + HOPELESS <= now);
        hopeless.flat_map(|(place, _)| &self.reads[place].waiters).copied()
    }

    /// The sessions whose pages do not come, as when live records fill an edge's link.
    pub(super) fn starved(&self, now: Instant) -> impl Iterator<Item = SessionId> {
        let few = self.reads.values().take_while(|_| self.reads.len() <= STARVED.1);
        let late = few.filter(move |it| it.asked.is_some_and(|at| at + STARVED.0 <= now));
        late.flat_map(|it| &it.waiters).copied()
    }

    /// Moves a read to a stage, and keeps the windows and timers in step.
    fn enter(&mut self, place: Place, stage: Stage, due: Option<Instant>) {
        let read = self.reads.get_mut(&place).expect("only a read that is wanted has a stage");
        if let Stage::Asked(window) | Stage::Failed(window) = read.stage {
            self.window_bytes[window as usize] -= read.demand.page_bytes();
        }
        if let Stage::Asked(window) | Stage::Failed(window) = stage {
            self.window_bytes[window as usize] += read.demand.page_bytes();
        }
        read.due.into_iter().for_each(|old| _ = self.timers.remove(&(old, place)));
        self.timers.extend(due.map(|due| (due, place)));
        self.reminded.remove(&place);
        (read.stage, read.due) = (stage, due);
    }

    /// Forgets a read, and returns its waiters.
    fn end(&mut self, place: Place, is_answered: bool) -> Vec<SessionId> {
        let stage = self.reads[&place].stage;
        if matches!(stage, Stage::Asked(Window::Shared | Window::Open)) && !is_answered {
            self.unwanted.push(place);
        }
        self.enter(place, Stage::Queued, None);
        self.failing.remove(&place);
        self.reads.remove(&place).map_or_else(Vec::new, |read| read.waiters)
    }

    fn requeue(&mut self, place: Place) {
        self.enter(place, Stage::Queued, None);
        self.enqueue(place, self.reads[&place].demand);
    }

    fn enqueue(&mut self, place: Place, demand: Demand) {
        match demand.is_open {
            true => self.awaited.push_back(place),
            false => self.queued[usize::from(demand.page_bytes() == PAGE_BYTES)].push_back(place),
        }
    }

    fn dequeue(&mut self, window: Window) -> Option<Place> {
        let has_others = self.queued.iter().any(|it| !it.is_empty());
        match window {
            Window::Peeks => self.unpeeked.pop_front(),
            Window::Open => self.awaited.pop_front(),
            Window::Shared if !self.awaited.is_empty() && self.precedence.take_turn(has_others) => {
                self.awaited.pop_front()
            }
            Window::Shared => (0..2).find_map(|_| {
                self.turn ^= 1;
                self.queued[self.turn].pop_front()
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_protocol::GroupId;

    use super::*;

    const GROUP: GroupId = GroupId::from_bytes([1; 16]);
    const LONG: Demand = Demand { records: 50_000, credit_bytes: 1 << 20, is_open: false };

    fn crowd() -> Reads {
        let mut reads = Reads::default();
        (0..1000).for_each(|at| reads.want((GROUP, at), SessionId(at), LONG));
        reads
    }

    fn commands(reads: &mut Reads) -> Vec<Command> {
        std::iter::from_fn(|| reads.poll(Instant::now(), 0, false)).collect()
    }

    /// Bug XE6.
    #[test]
    fn a_few_reads_that_get_no_answer_are_starved_and_a_crowds_are_not() {
        let mut few = Reads::default();
        (0..30).for_each(|at| few.want((GROUP, at), SessionId(at), LONG));
        let starved = [few, crowd()].map(|mut reads| {
            commands(&mut reads);
            [STARVED.0 / 2, STARVED.0].map(|it| reads.starved(Instant::now() + it).count())
        });
        assert_eq!(starved, [[0, 30], [0, 0]]);
    }

    #[test]
    fn reads_are_bounded_by_their_size_and_a_short_backlog_is_not_queued_behind_long_ones() {
        let mut reads = crowd();
        let started = commands(&mut reads);
        assert_eq!(started.len(), 256);
        let ahead = (1 << 20) - PAGE_BYTES;
        assert!(matches!(started[0], Command::Read { ahead_bytes, .. } if ahead_bytes == ahead));

        let short = Demand { records: 10, ..LONG };
        reads.want((GROUP, 5000), SessionId(5000), short);
        (0..2).for_each(|at| drop(reads.finish((GROUP, at), at + 1)));
        assert!(commands(&mut reads).contains(&short.read(0, (GROUP, 5000))));
    }

    #[test]
    fn an_open_groups_read_passes_a_crowds_even_if_the_crowd_asked_for_it_first() {
        let (mut reads, open) = (crowd(), Demand { is_open: true, ..LONG });
        reads.want((GROUP, 999), SessionId(1000), open);
        assert_eq!(commands(&mut reads)[0], open.read(0, (GROUP, 999)));
    }

    #[test]
    fn open_groups_that_fill_their_own_window_leave_the_others_one_read_in_eight() {
        let (mut reads, open) = (crowd(), Demand { is_open: true, ..LONG });
        (1000..2000).for_each(|at| reads.want((GROUP, at), SessionId(at), open));
        let started = commands(&mut reads);
        let others = started.iter().filter(|it| matches!(it, Command::Read { is_open: false, .. }));
        assert_eq!((started.len(), others.count()), (64 + 256, 256 / 8));
    }
}
