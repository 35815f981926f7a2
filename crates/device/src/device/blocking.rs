//! Blocking people, and keeping each group's label in step with the user's [answers](crate::consent::blocks).
//!
//! The relays refuse a blocked person's additions, so no list that they make up ends or hides a seat.

use hawser_protocol::limits::{BLOCKS, HANDLE_BYTES};
use hawser_protocol::wire::{Answer, Block, BlockList, Certificate, Reason, Standing};
use hawser_protocol::{AccountId, GroupId};

use super::Device;
use super::commands::check_length;
use crate::base::consent::Consent;
use crate::base::error::CommandError;
use crate::base::peer::{Peer, Person};

impl Device {
    /// Has the relays refuse this person's additions of the user, to any group and on any device. The
    /// person is told so. It leaves their direct conversation, as does any device that has that once it
    /// hears of the block, so all that is saved there is still read. It ends no other membership: see
    /// [`Self::decline_from`] for their requests.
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
        let others = self.blocks().iter().filter(|it| it.account != account);
        if others.count() >= BLOCKS {
            return Err(Reason::TooLarge.because(format!("you can block {BLOCKS} people")).into());
        }
        self.blocks.add(Person { account, person: handle.into() }, &mut self.cx);
        self.leave_directs_with(account);
        self.work.stir_all(self.groups.keys().copied());
        self.hurry();
        Ok(())
    }

    /// Lets this person add the user again. It does not lift a block that this device has yet to hear
    /// of: see [`Self::take_still_blocked`].
    pub fn unblock(&mut self, account: AccountId, now_ms: u64) -> Result<(), CommandError> {
        self.set_time(now_ms);
        self.check_valid()?;
        self.blocks.lift(account, &mut self.cx);
        self.hurry();
        Ok(())
    }

    /// The people whom the user unblocked here, but who stay blocked because of a later block. Each is
    /// yielded once.
    pub fn take_still_blocked(&mut self) -> Vec<Person> {
        self.blocks.take_still_blocked(&mut self.cx)
    }

    /// The people who are blocked, the oldest first.
    pub fn blocks(&self) -> &[Block] {
        self.blocks.shown()
    }

    /// Whether this is a direct conversation with somebody who is blocked, by the word of a device that
    /// the user has had and not just of a relay.
    pub fn has_blocked_peer(&self, group: GroupId) -> bool {
        self.blocks_of_peer(group).next().is_some()
    }

    pub(super) fn blocks_of_peer(&self, group: GroupId) -> impl Iterator<Item = &Block> {
        let is_with =
            move |it| GroupId::direct([self.account(), it], 0).generations().contains(&group);
        let blocks = self.blocks.list().entries.iter().take_while(move |_| group.is_direct());
        blocks.filter(move |block| {
            block.blocked().is_some_and(is_with)
                && !self.blocks.was_lifted(block)
                && self.is_signed_by_own(|it| block.is_signed_by(it))
        })
    }

    /// Whether the user keeps her place in a group that began at this epoch, on any of her devices.
    pub fn has_kept(&self, group: GroupId, since: u64) -> bool {
        self.believed(|it| it.group == group && it.epoch >= since && it.standing().is_kept())
            .is_some()
    }

    /// Whose request a place is, if one of the user's devices has shown it as one.
    pub(super) fn requester(&self, group: GroupId, since: u64) -> Option<Peer> {
        let it = self.believed(|it| {
            it.group == group && it.epoch >= since && it.standing() == Standing::Unanswered
        })?;
        Some(Peer { device: it.adder, account: it.account, person: it.handle.clone() })
    }

    /// An answer that passes this test, and does not rest on an edge's word alone.
    fn believed(&self, is_wanted: impl Fn(&&Answer) -> bool) -> Option<&Answer> {
        let mut shown = self.blocks.list().answers.iter().filter(&is_wanted);
        let Some(vouched) = self.blocks.without_hearsay() else { return shown.next() };
        (vouched.into_iter().flat_map(|it| &it.answers).find(&is_wanted))
            .or_else(|| shown.find(|answer| self.is_signed_by_own(|it| answer.is_signed_by(it))))
    }

    /// Whether this person is blocked, and not by an edge's word alone.
    fn is_surely_blocked(&self, person: AccountId) -> bool {
        let mut blocks = self.blocks.list().entries.iter();
        let vouched = self.blocks.without_hearsay();
        blocks.any(|block| {
            block.blocked() == Some(person)
                && (vouched.is_none_or(|lists| lists.iter().any(|it| it.blocks(person)))
                    || self.is_signed_by_own(|it| block.is_signed_by(it)))
        })
    }

    /// Whether she has declined it instead, by the word of a device that she has had. The relays
    /// remember her last [few](hawser_protocol::limits::OTHER_PLACES) declines.
    pub fn has_declined(&self, group: GroupId, since: u64) -> bool {
        let answer = self.blocks.list().answer(group, since, Standing::Declined);
        !self.has_kept(group, since)
            && answer.is_some_and(|answer| self.is_signed_by_own(|it| answer.is_signed_by(it)))
    }

    /// Whether any device that the user has had passes this test of a signature.
    pub(super) fn is_signed_by_own(&self, is_signed_by: impl Fn(&Certificate) -> bool) -> bool {
        self.account.list().devices().iter().any(|it| is_signed_by(&it.certificate))
    }

    pub(super) fn handle_block_list(&mut self, list: BlockList) {
        if self.blocks.handle_list(list, &mut self.cx) {
            self.work.stir_all(self.inbox.requests());
            self.stir_directs_ended_elsewhere();
            Vec::from_iter(self.accepted_groups())
                .into_iter()
                .for_each(|id| self.adopt_acceptance(id));
        }
    }

    /// Whether another of the user's devices has shown a group that this one has never had.
    pub fn lacks_a_group(&self) -> bool {
        self.blocks.list().answers.iter().any(|it| {
            !matches!(it.standing(), Standing::Declined | Standing::Skipped)
                && !self.groups.contains_key(&it.group)
                && !it.group.is_own_channel()
        })
    }

    /// The groups that the list calls accepted, whether or not this device has them.
    fn accepted_groups(&self) -> impl Iterator<Item = GroupId> {
        let answers = self.blocks.list().answers.iter();
        answers.filter(|it| it.standing() == Standing::Accepted).map(|it| it.group)
    }

    /// Accepts a group if any device that the user has had has signed that she did.
    fn adopt_acceptance(&mut self, id: GroupId) {
        let Some(group) = self.groups.get(&id) else { return };
        if !group.consent.is_open() || !group.has_member(self.id()) {
            return;
        }
        let answer =
            self.blocks.list().answer(id, group.place_since(self.account()), Standing::Accepted);
        if answer.is_some_and(|answer| self.is_signed_by_own(|it| answer.is_signed_by(it))) {
            self.make_contacts(id);
        }
    }

    /// Makes an ordinary group of a request that another of the user's devices keeps, and tells those
    /// how the group stands here.
    pub(super) fn apply_answers(&mut self, id: GroupId) {
        self.adopt_acceptance(id);
        let Some(group) = self.groups.get(&id) else { return };
        let Consent::Pending(pending) = &group.consent else { return self.note_if_kept(id) };
        let since = group.place_since(self.account());
        if self.has_kept(id, since) {
            let consent = self.kept_consent();
            self.tell(id, |group, cx| group.set_consent(consent, cx));
        } else if pending.paused.is_some() && !group.is_over() && !group.is_between_seats() {
            // It has been shown, and is to stay a request on a later device.
            let Peer { device: adder, account, person: handle } = pending.adder.clone();
            let answer = Answer::new(id, since, Standing::Unanswered);
            self.blocks.note(Answer { adder, account, handle, ..answer }, &mut self.cx);
        }
    }

    fn note_if_kept(&mut self, id: GroupId) {
        let Some(group) = self.groups.get(&id) else { return };
        let has_entered = group.has_member(self.id());
        let is_kept = match &group.consent {
            // It came before the block, which must not reach the relays without it.
            Consent::Implied(adder) if self.is_surely_blocked(adder.account) => {
                has_entered || (group.is_blank() && !self.inbox.hearsay.contains(&id))
            }
            Consent::Implied(_) => has_entered && !self.inbox.provisional.contains(&id),
            Consent::Given => has_entered,
            Consent::Pending(_) | Consent::Withdrawn { .. } | Consent::Answering(_) => false,
        };
        // Without a quota nothing is a request, so only a block needs the exception.
        if is_kept && (self.cx.config.unaccepted.is_some() || !self.blocks().is_empty()) {
            let is_accepted = group.consent.is_given() && self.cx.config.unaccepted.is_some();
            let standing = if is_accepted { Standing::Accepted } else { Standing::Kept };
            let answer = Answer::new(id, group.place_since(self.account()), standing);
            self.blocks.note(answer, &mut self.cx);
        }
    }
}
