//! Which groups make up a conversation.

use hawser_protocol::GroupId;

use super::Device;
use crate::base::conversation::ConversationId;
use crate::base::event::GroupEvent;
use crate::base::peer::Person;
use crate::group::GroupView;
use crate::store::Key;

impl Device {
    /// The conversation that a group is part of, whether or not the device knows the group. That of a
    /// restarted group changes once, when the device finds which frozen one it continues.
    pub fn conversation(&self, group: GroupId) -> ConversationId {
        self.cx.conversations.predecessors.conversation(group)
    }

    /// The groups of a conversation that are among its [groups](Self::groups), the earliest first.
    pub fn groups_of(&self, conversation: ConversationId) -> Vec<GroupId> {
        let predecessors = &self.cx.conversations.predecessors;
        let generations = |it: ConversationId| self.groups.range(it.first().generations()).rev();
        let generations = predecessors.accounts(conversation).into_iter().flat_map(generations);
        let ids =
            generations.map(|(id, _)| *id).chain(predecessors.successors(conversation.first()));
        ids.filter(|id| self.groups.get(id).is_some_and(|it| !it.is_hidden())).collect()
    }

    /// The group in which this one's conversation goes on, or else the last in which it did.
    pub fn current_group(&self, group: GroupId) -> GroupId {
        let mut groups = self.groups_of(self.conversation(group));
        // One with an account that the relays have lost never ends.
        let is_other = |id: &GroupId| id.is_direct() && !group.generations().contains(id);
        groups.retain(|id| !(is_other(id) && self.groups[id].is_frozen()));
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

    /// Must come before a direct conversation is given this peer. If it is the first with her account, and
    /// there has been one with another of her handle, it continues that.
    pub(super) fn continue_with_handle(&mut self, id: GroupId, peer: &Person) {
        let (own, conversations) = (ConversationId::of(id), &mut self.cx.conversations);
        let predecessors = &mut conversations.predecessors;
        let is_known = conversations.peers.range(id.generations()).next().is_some()
            || predecessors.conversation(id) != own
            || predecessors.accounts(own).len() > 1;
        let mut namesakes = conversations.peers.iter().filter(|(_, it)| it.person == peer.person);
        if !is_known && let Some((old, _)) = namesakes.next() {
            let first = predecessors.conversation(*old);
            let earlier = predecessors.accounts(first).len();
            predecessors.reinvited.insert(own, (first, earlier));
            self.cx.output.touch(Key::Reinvited(own));
            self.cx.scope(id).event(GroupEvent::RestartChanged(Some(id)));
        }
    }

    /// The direct conversations that have been [found](Self::find_direct), and that nobody has started.
    pub fn unstarted(&self) -> impl Iterator<Item = GroupView<'_>> {
        self.cx.conversations.unstarted.iter().filter_map(|id| self.group(*id))
    }
}
