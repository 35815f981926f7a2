//! One bound on the messages that all of a device's groups have in flight.
//!
//! A relay limits a device's rate, whatever groups it writes in. A refused message keeps its room until
//! it is repeated, so a device that is told to wait sends little meanwhile, in any group.
//! Groups that find no room take turns at it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hawser_protocol::GroupId;

/// About what a relay takes from a device in a second.
const WINDOW_BYTES: usize = 2 << 20;
/// A message counts as at least this much, as a relay limits their number too.
const LEAST_BYTES: usize = 1 << 10;
/// A group with nothing in flight may always send a message this small, so no other group holds it up.
pub(crate) const SMALL_BYTES: usize = 4 << 10;

/// What a ciphertext of this length takes of the window.
pub(crate) fn weight(bytes: usize) -> usize {
    bytes.max(LEAST_BYTES)
}

#[derive(Debug, Default)]
pub(crate) struct Flights {
    weights: BTreeMap<GroupId, usize>,
    total: usize,
    /// The groups that have found no room, in order and as a set.
    queue: VecDeque<GroupId>,
    queued: BTreeSet<GroupId>,
    /// The one that has just left the queue.
    turn: Option<GroupId>,
}

impl Flights {
    /// The most that a group may have in flight.
    pub(crate) fn room(&self, group: GroupId) -> usize {
        let others = self.total - self.weights.get(&group).unwrap_or(&0);
        let may_send = self.queue.is_empty() || self.turn == Some(group);
        if may_send { WINDOW_BYTES.saturating_sub(others) } else { 0 }
    }

    /// Says how much a group has in flight.
    pub(crate) fn set(&mut self, group: GroupId, weight: usize) {
        let former = match weight {
            0 => self.weights.remove(&group),
            _ => self.weights.insert(group, weight),
        };
        self.total = self.total + weight - former.unwrap_or(0);
    }

    /// A group has more to send than it has room for.
    pub(crate) fn wait(&mut self, group: GroupId) {
        if self.queued.insert(group) {
            self.queue.push_back(group);
        }
    }

    /// How many groups wait for a turn.
    pub(crate) fn waiting(&self) -> usize {
        self.queue.len()
    }

    /// The next group that has waited, if there is room now. Advance it, and then end its turn.
    /// A group that no longer `exists` has nothing in flight.
    pub(crate) fn next_turn(&mut self, exists: impl Fn(&GroupId) -> bool) -> Option<GroupId> {
        if !self.queue.is_empty() && self.total >= WINDOW_BYTES {
            self.weights.retain(|group, _| exists(group));
            self.total = self.weights.values().sum();
        }
        self.turn = self.queue.pop_front_if(|_| self.total < WINDOW_BYTES);
        self.turn.inspect(|group| _ = self.queued.remove(group))
    }

    pub(crate) fn end_turn(&mut self) {
        self.turn = None;
    }
}
