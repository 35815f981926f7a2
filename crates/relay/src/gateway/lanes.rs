//! Whose turn it is to be written to.

use std::collections::VecDeque;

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

/// The place of a second queue for [`Lane::Backlog`], of devices that wait for an
/// [open group](super::opened).
const AWAITED: usize = Lane::ALL.len();
const OTHERS_TURN: u8 = 8;

/// Open groups go first. Any device can claim one, so the others keep one turn in [`OTHERS_TURN`].
#[derive(Debug, Default)]
pub(super) struct Precedence {
    turns: u8,
}

impl Precedence {
    /// Whether the next turn goes to an open group, given that one is waiting.
    pub(super) fn take_turn(&mut self, are_others_waiting: bool) -> bool {
        self.turns = (self.turns + 1) % OTHERS_TURN;
        self.turns > 0 || !are_others_waiting
    }
}

/// A first-come queue of session slots for each lane. A slot keeps its place in one lane while it
/// is served in another, so the caller checks that a slot it pops still belongs there.
#[derive(Debug, Default)]
pub(super) struct Lanes {
    queues: [VecDeque<u32>; AWAITED + 1],
    precedence: Precedence,
    /// For each slot, a bit for each lane that it is in.
    queued: Vec<u8>,
}

impl Lanes {
    pub(super) fn push(&mut self, lane: Lane, is_awaited: bool, slot: usize) {
        let queue = if lane == Lane::Backlog && is_awaited { AWAITED } else { lane as usize };
        if slot >= self.queued.len() {
            self.queued.resize(slot + 1, 0);
        }
        if self.queued[slot] & 1 << queue == 0 {
            self.queued[slot] |= 1 << queue;
            self.queues[queue].push_back(slot as u32);
        }
    }

    pub(super) fn pop(&mut self, lane: Lane) -> Option<usize> {
        let mut queue = lane as usize;
        if lane == Lane::Backlog
            && !self.queues[AWAITED].is_empty()
            && self.precedence.take_turn(!self.queues[queue].is_empty())
        {
            queue = AWAITED;
        }
        let slot = self.queues[queue].pop_front()? as usize;
        self.queued[slot] &= !(1 << queue);
        Some(slot)
    }

    pub(super) fn len(&self, lane: Lane) -> usize {
        let awaited = if lane == Lane::Backlog { self.queues[AWAITED].len() } else { 0 };
        self.queues[lane as usize].len() + awaited
    }
}
