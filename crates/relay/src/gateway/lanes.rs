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

/// A first-come queue of session slots for each lane. A slot keeps its place in one lane while it
/// is served in another, so the caller checks that a slot it pops still belongs there.
#[derive(Debug, Default)]
pub(super) struct Lanes {
    queues: [VecDeque<u32>; Lane::ALL.len()],
    /// For each slot, a bit for each lane that it is in.
    queued: Vec<u8>,
}

impl Lanes {
    pub(super) fn push(&mut self, lane: Lane, slot: usize) {
        if slot >= self.queued.len() {
            self.queued.resize(slot + 1, 0);
        }
        if self.queued[slot] & 1 << lane as u8 == 0 {
            self.queued[slot] |= 1 << lane as u8;
            self.queues[lane as usize].push_back(slot as u32);
        }
    }

    pub(super) fn pop(&mut self, lane: Lane) -> Option<usize> {
        let slot = self.queues[lane as usize].pop_front()? as usize;
        self.queued[slot] &= !(1 << lane as u8);
        Some(slot)
    }

    pub(super) fn iter(&self, lane: Lane) -> impl Iterator<Item = usize> + Clone {
        self.queues[lane as usize].iter().map(|slot| *slot as usize)
    }

    pub(super) fn len(&self, lane: Lane) -> usize {
        self.queues[lane as usize].len()
    }
}
