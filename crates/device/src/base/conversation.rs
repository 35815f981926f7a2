//! A conversation's identity, which outlasts its groups.
//!
//! Two people's direct conversation has a group for each generation, and a restart continues a frozen
//! group in a new one. If a restore loses somebody's account, her next under that handle continues it too.
//! Each group has its own log, in which the numbers of records begin again. So
//! whatever names a record goes by group, and whatever the user has chosen goes by conversation.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use crate::base::peer::Person;

/// What all the groups of one conversation share. See [`Device::conversation`](crate::Device::conversation).
///
/// It is written as the id of the first of them. A device that was never in that one takes the first
/// that it knows, so name a group, and not a conversation, to another device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConversationId(GroupId);

impl ConversationId {
    /// That of a group which is not known to continue a frozen one.
    pub fn of(group: GroupId) -> Self {
        Self(*group.generations().end())
    }

    /// The id of its first group. For a direct conversation that is generation 0, which may never have existed.
    pub fn first(self) -> GroupId {
        self.0
    }
}

impl fmt::Display for ConversationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a device knows of its conversations, apart from their groups.
#[derive(Debug, Default)]
pub(crate) struct Conversations {
    /// The other person in each direct one, as a device list or a checked tree has shown her.
    pub(crate) peers: BTreeMap<GroupId, Person>,
    /// The direct ones that have been [found](crate::Device::find_direct), and that nobody has started.
    /// Each has a blank group. Only its peer is saved.
    pub(crate) unstarted: BTreeSet<GroupId>,
    /// For each direct one that the relays would not begin, the one that has taken its queue.
    pub(crate) moves: BTreeMap<GroupId, GroupId>,
    /// The groups in which something of the user's has been saved since they last advanced.
    pub(crate) written: BTreeSet<GroupId>,
    /// The user's other devices, which leaving a direct one takes out too. This is not saved.
    pub(crate) siblings: Vec<DeviceId>,
    pub(crate) predecessors: Predecessors,
}

#[derive(Debug, Default)]
pub(crate) struct Predecessors {
    /// The frozen group that each restarted one continues. It is derived from the groups, and is not saved.
    restarts: BTreeMap<GroupId, GroupId>,
    /// For a direct conversation with a later account of some handle, that with its first, and how many
    /// there were before.
    pub(crate) reinvited: BTreeMap<ConversationId, (ConversationId, usize)>,
}

impl Predecessors {
    /// The ids of a direct conversation's groups link them already, and no other group is part of it.
    pub(crate) fn link(&mut self, old: GroupId, new: GroupId) {
        if !old.is_direct() && !new.is_direct() && self.lineage(old).all(|it| it != new) {
            self.restarts.insert(new, old);
        }
    }

    pub(crate) fn conversation(&self, group: GroupId) -> ConversationId {
        let own = ConversationId::of(self.lineage(group).last().unwrap_or(group));
        self.reinvited.get(&own).map_or(own, |(first, _)| *first)
    }

    /// What a direct conversation would be by its ids alone, for each account that its handle has had, in order.
    pub(crate) fn accounts(&self, conversation: ConversationId) -> Vec<ConversationId> {
        let later = self.reinvited.iter().filter(|(_, (first, _))| *first == conversation);
        let later = BTreeMap::from_iter(later.map(|(id, (_, earlier))| (*earlier, *id)));
        [conversation].into_iter().chain(later.into_values()).collect()
    }

    /// The groups that continue this one, the earliest first.
    pub(crate) fn successors(&self, group: GroupId) -> impl Iterator<Item = GroupId> {
        let next = |old: &GroupId| self.restarts.iter().find(|it| it.1 == old).map(|it| *it.0);
        std::iter::successors(Some(group), next).skip(1)
    }

    fn lineage(&self, group: GroupId) -> impl Iterator<Item = GroupId> {
        std::iter::successors(Some(group), |it| self.restarts.get(it).copied())
    }
}

#[cfg(test)]
mod tests {
    use hawser_protocol::AccountId;

    use super::*;

    #[test]
    fn restarted_groups_and_generations_each_keep_one_identity() {
        let [first, second, third, other] = [1, 2, 3, 4].map(|it| GroupId::from_bytes([it; 16]));
        let pair = ["ada", "bram"].map(|it| AccountId::from_seed(it, &[]));
        let (direct, later) = (GroupId::direct(pair, 0), GroupId::direct(pair, 7));
        let mut predecessors = Predecessors::default();
        for (old, new) in [(second, third), (first, second), (third, first), (later, other)] {
            predecessors.link(old, new);
        }
        let firsts = [third, second, first, other, later].map(|it| predecessors.conversation(it).0);
        assert_eq!(firsts, [first, first, first, other, direct]);
        assert_eq!(Vec::from_iter(predecessors.successors(first)), [second, third]);
    }
}
