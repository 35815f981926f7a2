//! Which groups' settings are kept under another group's id.

use std::collections::BTreeSet;

use hawser_device::{ConversationId, Device};
use hawser_protocol::GroupId;

/// A group is part of a conversation that began with another.
///
/// A driver that is given this keeps the group's mute and lifetime under the conversation from then on.
/// Any that it has under the group's own id are later choices, and replace the conversation's. It must
/// take a list of these in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Continuation {
    /// The later group.
    pub group: GroupId,
    /// What it is part of.
    pub conversation: ConversationId,
}

impl Continuation {
    /// All that a device knows of, for converting a store that kept settings by group.
    pub fn all(device: &Device) -> Vec<Self> {
        let all = BTreeSet::from_iter(device.groups().map(|it| device.conversation(it.id())));
        all.into_iter().flat_map(|it| Self::of(device, it)).collect()
    }

    /// Whether the driver has to remember it, as the group's id does not tell.
    pub fn is_restart(self) -> bool {
        ConversationId::of(self.group) != self.conversation
    }

    /// Those to apply now that this group continues another. One stands for all of a direct conversation's
    /// generations with one account.
    pub(crate) fn leading_to(device: &Device, group: GroupId) -> Vec<Self> {
        let conversation = device.conversation(group);
        if !group.is_direct() {
            return Self::of(device, conversation).collect();
        }
        let own = Self { group: ConversationId::of(group).first(), conversation };
        Vec::from_iter(own.is_restart().then_some(own))
    }

    fn of(device: &Device, conversation: ConversationId) -> impl Iterator<Item = Self> + use<> {
        let groups = device.groups_of(conversation).into_iter();
        groups
            .filter(move |it| *it != conversation.first())
            .map(move |group| Self { group, conversation })
    }
}
