//! Ending a direct conversation for a block, or for a device that has no seat in it.
//!
//! Both are ordinary leaves, so every device reads up to the end, and the leave is queued until the log
//! has it. Only a seated device can sign one. The others say so among the user's signed answers, and
//! whichever of her seated devices first hears of that leaves for them all.

use hawser_protocol::limits::LOOKUP_BLOCKS;
use hawser_protocol::wire::{Answer, Standing};
use hawser_protocol::{AccountId, DeviceId, GroupId};

use super::Device;
use crate::base::direct::DirectState;

/// The epoch of an answer which says that the user has left a direct conversation, whatever her seats.
const LEFT_FOR_GOOD: u64 = u64::MAX;

impl Device {
    /// The user has just blocked this person, here.
    pub(super) fn leave_directs_with(&mut self, person: AccountId) {
        let first = GroupId::direct([self.account(), person], 0);
        self.forget_unstarted(first);
        let ids = self.cx.conversations.peers.range(first.generations()).map(|(id, _)| *id);
        for id in Vec::from_iter(ids.filter(|id| self.can_leave_direct(*id))) {
            self.tell(id, |group, cx| group.leave_ahead_of_uploads(cx));
        }
    }

    /// Must come before a group advances. It passes on a leave that this device cannot sign, and makes
    /// one that another of the user's could not.
    pub(super) fn leave_if_ended_elsewhere(&mut self, id: GroupId) {
        let Some(group) = id.is_direct().then(|| self.groups.get(&id)).flatten() else { return };
        if group.is_leaving_unseated() {
            self.blocks.note(Answer::new(id, LEFT_FOR_GOOD, Standing::Declined), &mut self.cx);
        } else if self.cx.connected && self.blocks.is_fresh() {
            let can_leave = self.can_leave_direct(id);
            let has_left = can_leave && self.has_left_elsewhere(id);
            let blocks = if can_leave && !has_left { self.blocks_to_check(id) } else { Vec::new() };
            let (version, cx) = (self.blocks.list().version, &mut self.cx.scope(id));
            // A block that has since been lifted must not end a later conversation.
            if let Some(group) = self.groups.get_mut(&id)
                && (group.is_block_upheld(version, blocks, cx) || has_left)
            {
                group.leave_ahead_of_uploads(cx);
            }
        }
    }

    /// The user's answers have changed.
    pub(super) fn stir_directs_ended_elsewhere(&mut self) {
        let list = self.blocks.list();
        let left = list.answers.iter().filter(|it| it.epoch == LEFT_FOR_GOOD).map(|it| it.group);
        let peers = self.cx.conversations.peers.iter();
        let blocked = peers.filter(|(_, it)| list.blocks(it.account)).map(|(id, _)| *id);
        self.work.stir_all(blocked.chain(left).filter(|id| self.groups.contains_key(id)));
    }

    /// A paused request that has not been joined has no seat to leave, and will have none for long.
    fn can_leave_direct(&self, id: GroupId) -> bool {
        !self.cx.conversations.unstarted.contains(&id)
            && self.group(id).is_some_and(|it| {
                it.direct_state() != Some(DirectState::Ended)
                    && (it.epoch().is_some() || !it.request().is_some_and(|it| it.paused))
            })
    }

    /// Whether a device that the user has had, and not just a relay, says that she has left the conversation.
    fn has_left_elsewhere(&self, id: GroupId) -> bool {
        let left = self.blocks.list().answer(id, LEFT_FOR_GOOD, Standing::Declined);
        left.is_some_and(|answer| self.is_signed_by_own(|it| answer.is_signed_by(it)))
    }

    /// The fingerprints of the blocks that would end it.
    fn blocks_to_check(&self, id: GroupId) -> Vec<DeviceId> {
        let blocks =
            self.blocks_of_peer(id).take_while(|_| self.cx.conversations.peers.contains_key(&id));
        blocks.take(LOOKUP_BLOCKS).map(|it| it.fingerprint(self.account())).collect()
    }
}
