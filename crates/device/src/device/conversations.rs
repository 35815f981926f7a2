//! Which groups make up a conversation.

use hawser_protocol::GroupId;

use super::Device;
use crate::base::conversation::ConversationId;
use crate::group::GroupView;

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

    /// Where an unsent draft for this group belongs, if not there: the group has ended, or is a direct
    /// conversation that has gone on under another id. A request takes only a draft that has no other place.
    pub fn next_group(&self, group: GroupId) -> Option<GroupId> {
        let is_gone = self.groups.get(&group).is_none_or(|it| it.is_hidden());
        let next = match self.moved_to(group) {
            moved if moved != group => moved,
            _ if is_gone && group.is_direct() => self.current_group(group),
            _ => {
                self.group(group).filter(|it| it.has_ended())?;
                let next = self.group(self.current_group(group));
                next.filter(|it| !it.has_ended() && it.request().is_none())?.id()
            }
        };
        (next != group).then_some(next)
    }

    /// The direct conversations that have been [found](Self::find_direct), and that nobody has started.
    pub fn unstarted(&self) -> impl Iterator<Item = GroupView<'_>> {
        self.cx.conversations.unstarted.iter().filter_map(|id| self.group(*id))
    }
}
