//! Blocking people, and declining unseen what the [block list](crate::blocks) rules out.
//!
//! Only proof leaves a group or erases it: the user declined it, or its Entry shows that her place
//! began during a block. Any other request may be a group that she has kept on another device.

use hawser_protocol::limits::{BLOCKS, HANDLE_BYTES};
use hawser_protocol::wire::{Block, BlockList, Entry, Reason};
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
    /// user to from now on. The groups that the user is in already stay as they are.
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
        let requests = Vec::from_iter(self.inbox.requests().filter(|id| !self.awaits_proof(*id)));
        let block = Block { account, handle: handle.into(), group: None };
        self.blocks.edit(BlockEdit::Add(block), &mut self.cx);
        for id in requests {
            let Some(request) = self.groups[&id].consent.request() else { continue };
            let admins = self.admins(id);
            let is_theirs =
                admins.contains(&account) && admins.iter().all(|it| self.blocks.list().blocks(*it));
            if is_theirs || request.adder.account == account {
                let decline = Block { account, handle: handle.into(), group: Some(id) };
                self.blocks.edit(BlockEdit::Add(decline), &mut self.cx);
                self.decline_unseen(id);
            }
        }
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

    /// The people who are blocked, and others' requests that were declined, the oldest first.
    pub fn blocks(&self) -> &[Block] {
        self.blocks.shown()
    }

    pub(super) fn handle_block_list(&mut self, list: BlockList) {
        if self.blocks.handle_list(list, &mut self.cx) {
            Vec::from_iter(self.inbox.requests())
                .into_iter()
                .for_each(|id| self.decline_if_listed(id));
        }
    }

    /// [`Inbox::classify`], but a blocked person is no contact.
    pub(super) fn classify(&self, id: GroupId, adder: Peer, verified: bool) -> Consent {
        match self.blocks.list().blocks(adder.account) {
            true => Consent::pending(adder, None),
            false => Inbox::classify(id, adder, verified, &self.groups, &self.cx),
        }
    }

    /// Whether only the relay's word says that this request is a blocked person's. It is not shown
    /// until its Entry has been judged.
    pub(super) fn awaits_proof(&self, id: GroupId) -> bool {
        self.groups.get(&id).is_some_and(|group| group.awaits_proof(self.blocks.list()))
    }

    /// Declines a request that the user has declined before, on any device.
    pub(super) fn decline_if_listed(&mut self, id: GroupId) {
        let is_request = self.groups.get(&id).is_some_and(|it| it.consent.request().is_some());
        if is_request && self.blocks.list().has_declined(id) {
            self.decline_unseen(id);
        }
    }

    /// Declines a request whose Entry proves that it began while its sender, or every admin, was
    /// blocked. Returns whether it did.
    pub(super) fn decline_if_blocked(&mut self, entry: &Entry) -> bool {
        let (id, blocks) = (entry.group, &self.blocks);
        let was_blocked = |person: &AccountId| blocks.was_blocked_at(*person, entry.time_ms);
        if !blocks.shown().iter().any(|it| was_blocked(&it.account)) {
            return false;
        }
        let Some(group) = self.groups.get(&id) else { return false };
        let Some((origin, admins)) = group.origin_of_place(entry, &mut self.cx.scope(id)) else {
            return false;
        };
        let is_theirs = !admins.is_empty() && admins.iter().all(was_blocked);
        if !is_theirs && !was_blocked(&origin.account) {
            return false;
        }
        let consent @ Consent::Pending(_) = self.classify(id, origin, true) else { return false };
        self.tell(id, |group, _| group.consent = consent);
        self.decline_unseen(id);
        true
    }

    fn decline_unseen(&mut self, id: GroupId) {
        self.tell(id, |group, cx| group.decline(cx));
        self.inbox.backlog.note_declined(self.cx.now_ms);
    }

    fn admins(&self, id: GroupId) -> Vec<AccountId> {
        self.group(id).and_then(|it| Some(it.policy()?.admins.clone())).unwrap_or_default()
    }
}
