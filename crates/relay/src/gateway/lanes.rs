//! Whose turn it is to be written to.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A class of output. A transport serves all of the first two before a share of each of the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Sessions that have not yet been told where their groups stand. Each write answers the last,
    /// so nothing would gather while one waited. Also those that have been given a turn to commit.
    Greeting,
    /// Sessions with a few fresh bytes to send.
    Live,
    /// Sessions with much to send that is fresh, such as a large commit or an Entry.
    Bulk,
    /// Sessions that are catching up.
    Backlog,
}

impl Lane {
    /// Every lane, the most urgent first.
    pub const ALL: [Self; 4] = [Self::Greeting, Self::Live, Self::Bulk, Self::Backlog];
}

/// A kind of backlog. Each has a queue of its own, and [`Precedence`] over those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Backlog {
    Long,
    /// Its user waits for an [open group](super::opened).
    Awaited,
    /// About one write will end it. A device that has only moved has such a one, and all its new
    /// messages wait behind that.
    Short,
}

const BACKLOGS: usize = Lane::Backlog as usize;
const OTHERS_TURN: u8 = 8;

/// Lets one queue go first. Any device can claim a place there, so the others keep one turn in
/// [`OTHERS_TURN`].
#[derive(Debug, Default)]
pub(crate) struct Precedence {
    turns: u8,
}

impl Precedence {
    /// Whether the next turn goes to that queue, given that somebody is waiting in it.
    pub(crate) fn take_turn(&mut self, are_others_waiting: bool) -> bool {
        self.turns = (self.turns + 1) % OTHERS_TURN;
        self.turns > 0 || !are_others_waiting
    }
}

/// A first-come queue of session slots for each lane. A slot keeps its place in one lane while it
/// is served in another, so the caller checks that a slot it pops still belongs there.
#[derive(Debug, Default)]
pub(super) struct Lanes {
    queues: [VecDeque<u32>; BACKLOGS + 3],
    /// Of the short backlogs, and of the awaited ones.
    precedences: [Precedence; 2],
    /// For each slot, a bit for each queue that it is in.
    queued: Vec<u8>,
    /// How many long backlogs have had a turn.
    turns: u64,
    /// For each time that those were counted, the turn that the last in the queue was to have.
    marks: VecDeque<(Instant, u64)>,
}

impl Lanes {
    pub(super) fn push(&mut self, lane: Lane, backlog: Backlog, slot: usize) {
        let queue = lane as usize + if lane == Lane::Backlog { backlog as usize } else { 0 };
        if slot >= self.queued.len() {
            self.queued.resize(slot + 1, 0);
        }
        if self.queued[slot] & 1 << queue == 0 {
            self.queued[slot] |= 1 << queue;
            self.queues[queue].push_back(slot as u32);
        }
    }

    pub(super) fn pop(&mut self, lane: Lane) -> Option<usize> {
        let queue = if lane == Lane::Backlog { self.next_backlogs() } else { lane as usize };
        let slot = self.queues[queue].pop_front()? as usize;
        self.queued[slot] &= !(1 << queue);
        self.turns += u64::from(queue == BACKLOGS);
        Some(slot)
    }

    /// How long the first long backlog has waited for its turn, to within the time between calls.
    pub(super) fn time_backlogs(&mut self, now: Instant) -> Duration {
        let last = self.turns + self.queues[BACKLOGS].len() as u64;
        if self.marks.back().is_none_or(|(_, turn)| *turn < last) {
            self.marks.push_back((now, last));
        }
        while self.marks.pop_front_if(|(_, turn)| *turn <= self.turns).is_some() {}
        self.marks.front().map_or(Duration::ZERO, |(at, _)| now - *at)
    }

    /// The slots of the long backlogs, from the one with the longest still to wait.
    pub(super) fn last_backlogs(&self) -> impl ExactSizeIterator<Item = usize> {
        self.queues[BACKLOGS].iter().rev().map(|slot| *slot as usize)
    }

    pub(super) fn len(&self, lane: Lane) -> usize {
        match lane {
            Lane::Backlog => self.queues[BACKLOGS..].iter().map(VecDeque::len).sum(),
            _ => self.queues[lane as usize].len(),
        }
    }

    fn next_backlogs(&mut self) -> usize {
        for (kind, precedence) in
            [Backlog::Short, Backlog::Awaited].iter().zip(&mut self.precedences)
        {
            let queue = BACKLOGS + *kind as usize;
            let has_others = self.queues[BACKLOGS..queue].iter().any(|it| !it.is_empty());
            if !self.queues[queue].is_empty() && precedence.take_turn(has_others) {
                return queue;
            }
        }
        BACKLOGS
    }
}
