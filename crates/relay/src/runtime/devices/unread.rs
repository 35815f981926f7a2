//! Whose turn it is to be read from.
//!
//! A read can cost milliseconds, if it ends a frame of many requests, and one person may have hundreds
//! of connections. So each person has only a few reads among the live traffic of a round, and all the
//! rest of their connections share one place in the queue for bulk.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use hawser_protocol::AccountId;

/// How many of one person's connections are read with the live traffic of one round.
const LIVE_READS: usize = 4;

/// A class of input, as a [`Lane`](crate::gateway::Lane) is of output.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Intake {
    /// The first bytes that a greeted device has waiting.
    Live,
    /// The rest of them.
    Bulk,
    /// Handshakes, whose every byte is costly.
    Strangers,
}

/// The slots that have something to read.
#[derive(Default)]
pub(super) struct Unread {
    live: VecDeque<usize>,
    /// How many each person has asked for since `live` was last empty.
    live_reads: HashMap<AccountId, usize>,
    /// The people in `bulk`, the next to be served first.
    turns: VecDeque<AccountId>,
    bulk: HashMap<AccountId, VecDeque<usize>>,
    strangers: VecDeque<usize>,
}

impl Unread {
    pub(super) fn is_empty(&self) -> bool {
        self.live.is_empty() && self.turns.is_empty() && self.strangers.is_empty()
    }

    /// Queues a slot. One that has no person is a stranger's, whatever the intake.
    pub(super) fn push(&mut self, intake: Intake, slot: usize, person: Option<AccountId>) {
        let Some(person) = person else { return self.strangers.push_back(slot) };
        if intake == Intake::Live {
            let reads = self.live_reads.entry(person).or_default();
            *reads += 1;
            if *reads <= LIVE_READS {
                return self.live.push_back(slot);
            }
        }
        let slots = self.bulk.entry(person).or_default();
        if slots.is_empty() {
            self.turns.push_back(person);
        }
        slots.push_back(slot);
    }

    pub(super) fn pop(&mut self, intake: Intake) -> Option<usize> {
        match intake {
            Intake::Live => self.live.pop_front().or_else(|| {
                self.live_reads.clear();
                None
            }),
            Intake::Bulk => {
                let person = self.turns.pop_front()?;
                let Entry::Occupied(mut slots) = self.bulk.entry(person) else {
                    unreachable!("only those who wait have a turn")
                };
                let slot = slots.get_mut().pop_front();
                match slots.get().is_empty() {
                    true => drop(slots.remove()),
                    false => self.turns.push_back(person),
                }
                slot
            }
            Intake::Strangers => self.strangers.pop_front(),
        }
    }
}
