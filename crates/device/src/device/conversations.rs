//! Which groups make up a conversation.

use hawser_protocol::GroupId;

use super::Device;
use crate::base::conversation::ConversationId;

impl Device {
    /// The conversation that a group is part of, whether or not the device knows the group. That of a
    /// restarted group changes once, when the device finds which frozen one it continues.
    pub fn conversation(&self, group: GroupId) -> ConversationId {
        self.cx.conversations.predecessors.conversation(group)
    }

    /// The groups of a conversation that are among its [groups](Self::groups), the earliest first.
    pub fn groups_of(&self, conversation: ConversationId) -> Vec<GroupId> {
        let first = conversation.first();
        let generations = self.groups.range(first.generations()).rev().map(|(id, _)| *id);
        let ids = generations.chain(self.cx.conversations.predecessors.successors(first));
        ids.filter(|id| self.groups.get(id).is_some_and(|it| !it.is_hidden())).collect()
    }

    /// The group in which this one's conversation goes on, or else the last in which it did.
    pub fn current_group(&self, group: GroupId) -> GroupId {
        let groups = self.groups_of(self.conversation(group));
        let open = groups.iter().rfind(|id| self.group(**id).is_some_and(|it| !it.has_ended()));
        open.or(groups.last()).copied().unwrap_or(group)
    }
}
