//! Blocking people, and declining unseen what the [block list](crate::blocks) rules out.

use std::ops::RangeInclusive;

use hawser_protocol::limits::{BLOCKS, HANDLE_BYTES};
use hawser_protocol::wire::{Block, BlockList, Reason};
use hawser_protocol::{AccountId, GroupId};

use super::Device;
use super::commands::check_length;
use crate::blocks::BlockEdit;
use crate::consent::Consent;
use crate::error::CommandError;
use crate::inbox::Inbox;
use crate::peer::Peer;

impl Device {
    /// Has all the user's devices decline this person's requests, and every group that they add the
    /// user to from now on. The groups that the user is in already stay as they are, but a direct
    /// conversation with this person ends.
    pub fn block(
        &mut self,
        account: AccountId,
        handle: &str,
        now_ms: u64,
    ) -> Result<(), CommandError> {
        self.set_time(now_ms);
        self.check_valid()?;
        check_length(handle.len(), HANDLE_BYTES)?;
        if account == self.account() {
            return Err(Reason::Invalid.because("you cannot block yourself").into());
        }
        let others = self.blocks().iter().filter(|it| it.group.is_none() && it.account != account);
        if others.count() >= BLOCKS {
            return Err(Reason::TooLarge.because(format!("you can block {BLOCKS} people")).into());
        }
        let block =
            Block { account, handle: handle.into(), group: None, id: self.cx.rng.number().max(1) };
        self.blocks.edit(BlockEdit::Add(block), &mut self.cx);
        for id in Vec::from_iter(self.inbox.requests()) {
            if self.groups[&id].consent.request().is_some_and(|it| it.adder.account == account) {
                self.remember_decline(id);
            }
        }
        self.decline_unwanted();
        self.hurry();
        Ok(())
    }

    /// Lets this person add the user again, even to a group that the user has declined.
    pub fn unblock(&mut self, account: AccountId, now_ms: u64) -> Result<(), CommandError> {
        self.set_time(now_ms);
        self.check_valid()?;
        self.blocks.edit(BlockEdit::Lift(account), &mut self.cx);
        self.hurry();
        Ok(())
    }

    /// The people who are blocked, and the requests that were declined, the oldest first.
    pub fn blocks(&self) -> &[Block] {
        &self.blocks.list().entries
    }

    pub(super) fn handle_block_list(&mut self, list: BlockList) {
        if self.blocks.handle_list(list, &mut self.cx) {
            self.decline_unwanted();
        }
    }

    /// [`Inbox::classify`], but a blocked person is no contact.
    pub(super) fn classify(&self, id: GroupId, adder: Peer, verified: bool) -> Consent {
        match self.blocks.list().blocks(adder.account) {
            true => Consent::pending(adder, None),
            false => Inbox::classify(id, adder, verified, &self.groups, &self.cx),
        }
    }

    /// Puts a group in the list, if it is a request, so that the user's other devices decline it too.
    pub(super) fn remember_decline(&mut self, group: GroupId) {
        if let Some(request) = self.group(group).and_then(|it| it.request()) {
            let Peer { account, person: handle, .. } = request.adder;
            let entry = Block { account, handle, group: Some(group), id: 0 };
            self.blocks.edit(BlockEdit::Add(entry), &mut self.cx);
        }
    }

    fn decline_unwanted(&mut self) {
        Vec::from_iter(self.inbox.requests())
            .into_iter()
            .for_each(|id| self.decline_if_unwanted(id));
        let known = self.blocked_conversations().flat_map(|ids| self.groups.range(ids));
        for id in Vec::from_iter(known.filter(|(_, it)| !it.is_over()).map(|(id, _)| *id)) {
            self.tell(id, |group, cx| group.decline(cx));
            self.inbox.backlog.note_declined(self.cx.now_ms);
        }
    }

    /// For each person who is blocked, the ids that a direct conversation with them can have.
    fn blocked_conversations(&self) -> impl Iterator<Item = RangeInclusive<GroupId>> {
        let blocked = self.blocks().iter().filter(|it| it.group.is_none());
        blocked.map(|it| GroupId::direct([self.account(), it.account], 0).generations())
    }

    /// Whether this is a direct conversation with someone who is blocked.
    pub(super) fn is_with_blocked(&self, id: GroupId) -> bool {
        id.is_direct() && self.blocked_conversations().any(|ids| ids.contains(&id))
    }

    /// Declines a request that was declined before, or that a blocked person made or alone administers.
    pub(super) fn decline_if_unwanted(&mut self, id: GroupId) {
        let Some(group) = self.group(id) else { return };
        let Some(request) = group.request() else { return };
        let (list, admins) = (self.blocks.list(), group.policy().map_or(&[][..], |it| &it.admins));
        let is_theirs = !admins.is_empty() && admins.iter().all(|it| list.blocks(*it));
        if is_theirs
            || list.blocks(request.adder.account)
            || list.has_declined(id)
            || self.is_with_blocked(id)
        {
            self.tell(id, |group, cx| group.decline(cx));
            self.inbox.backlog.note_declined(self.cx.now_ms);
        }
    }
}
