//! Blocking people, and keeping each group in step with the user's [answers](crate::blocks).
//!
//! Only proof leaves a group or erases it. One of the user's valid devices must have signed what rules
//! the place out, it must be known from more than the relay's word who began the place, and none of
//! her devices may have kept it. Short of that, what a blocked person may have begun is hidden and not
//! fetched.
//!
//! A decline hides a group only until her devices know who added her, as nobody can add a member again.
//! If its maker has ended it still turns a stranger away from that one group, and unsigned it does nothing.

use hawser_protocol::limits::{BLOCKS, HANDLE_BYTES};
use hawser_protocol::wire::{Answer, Block, BlockList, Certificate, Entry, Reason, Standing};
use hawser_protocol::{AccountId, GroupId};

use super::Device;
use super::commands::check_length;
use crate::consent::Consent;
use crate::error::CommandError;
use crate::group::Group;
use crate::inbox::Inbox;
use crate::peer::{Peer, Person};
use crate::roster::Roster;

/// What is known of a request.
#[derive(Clone, Copy)]
struct Evidence<'a> {
    group: GroupId,
    /// When the user's place began, and the earliest epoch that the device has yet to leave.
    since: u64,
    epoch: u64,
    adder: &'a Peer,
    /// Whether the adder began that place.
    is_proven: bool,
    /// Whether he may yet turn out to be a contact.
    may_be_contact: bool,
    admins: &'a [AccountId],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Keep,
    Ask,
    Hide,
    Leave,
}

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
        self.blocks.add(Person { account, person: handle.into() }, None, &mut self.cx);
        self.stirred.extend(self.groups.keys());
        self.hurry();
        Ok(())
    }

    /// Lets this person add the user again, even to a group that the user has declined. It does not
    /// lift a block that this device has yet to hear of: see [`Self::take_still_blocked`].
    pub fn unblock(&mut self, account: AccountId, now_ms: u64) -> Result<(), CommandError> {
        self.set_time(now_ms);
        self.check_valid()?;
        self.blocks.lift(account, &mut self.cx);
        self.stirred.extend(self.inbox.requests());
        self.hurry();
        Ok(())
    }

    /// The people whom the user unblocked here, but who stay blocked because of a later block. Each is
    /// yielded once.
    pub fn take_still_blocked(&mut self) -> Vec<Person> {
        self.blocks.take_still_blocked(&mut self.cx)
    }

    /// The people who are blocked, and the requests that were declined, the oldest first.
    pub fn blocks(&self) -> &[Block] {
        self.blocks.shown()
    }

    pub(super) fn handle_block_list(&mut self, list: BlockList) {
        if self.blocks.handle_list(list, &mut self.cx) {
            self.stirred.extend(self.inbox.requests());
            Vec::from_iter(self.accepted_groups())
                .into_iter()
                .for_each(|id| self.adopt_acceptance(id));
        }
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
        if answer.is_some_and(|it| self.has_given(it)) {
            self.make_contacts(id);
        }
    }

    /// Whether the user may have contacts in a group whose members this device does not know.
    fn may_lack_contacts(&self, besides: GroupId) -> bool {
        let is_known = |it: &Group| match it.is_over() {
            true => !self.has_sibling(),
            false => it.has_member(self.id()),
        };
        let mut groups = self.accepted_groups().filter(|id| *id != besides);
        groups.any(|id| !self.groups.get(&id).is_some_and(|it| is_known(it)))
    }

    fn has_sibling(&self) -> bool {
        self.account.list().valid_devices().count() > 1
    }

    /// Remembers a leave, as the user's place may outlast it through another device.
    pub(super) fn note_leaving(&mut self, id: GroupId) {
        if self.blocks.list().keeps(id, 0) {
            self.inbox.set_left(id, true, &mut self.cx);
        }
    }

    /// The epoch from which an answer keeps a seat. One from before this device left does not
    /// cover a blocked person's putting it back.
    pub(super) fn answered_from(
        &self,
        id: GroupId,
        (since, epoch): (u64, u64),
        adder: AccountId,
    ) -> u64 {
        if self.undoes_leave(id, adder) { epoch } else { since }
    }

    fn undoes_leave(&self, id: GroupId, adder: AccountId) -> bool {
        self.inbox.left.contains(&id) && self.blocks.list().blocks(adder)
    }

    /// Acts on the verdict on a request, or records that an ordinary group is kept.
    pub(super) fn apply_answers(&mut self, id: GroupId) {
        self.adopt_acceptance(id);
        let Some(verdict) = self.judge_request(id) else { return self.note_if_kept(id) };
        match verdict {
            Verdict::Keep => {
                let consent = self.kept_consent();
                self.tell(id, |group, cx| group.set_consent(consent, cx));
            }
            Verdict::Leave => self.leave_unseen(id),
            Verdict::Ask | Verdict::Hide => self.note_unanswered(id),
        }
    }

    /// Hides or shows a request. `None` for any other group.
    fn judge_request(&mut self, id: GroupId) -> Option<Verdict> {
        let group = self.groups.get(&id)?;
        let Consent::Pending(pending) = &group.consent else { return None };
        let (since, adder) = (group.place_since(self.account()), &pending.adder);
        let is_proven = pending.is_proven
            || pending.paused.is_some()
            || self.was_shown_as(adder.account, id, since);
        // Who runs the group tells whose request it is only when the place begins.
        let (epoch, admins) = (group.open_epochs().0, &pending.admins[..]);
        let bytes = self.cx.config.unaccepted.unwrap_or_default().bytes;
        let may_examine = !is_proven && self.blocks.may_examine(adder.account, bytes);
        let may_be_contact =
            self.inbox.provisional.contains(&id) || (may_examine && group.awaits_examination());
        let verdict = self.judge(&Evidence {
            group: id,
            since,
            epoch,
            adder,
            is_proven,
            may_be_contact,
            admins,
        });
        let is_hidden = matches!(verdict, Verdict::Hide | Verdict::Leave);
        self.groups.get_mut(&id)?.set_hidden(is_hidden, may_examine);
        Some(verdict)
    }

    /// Whether any device that the user has had has shown a place as this person's request.
    fn was_shown_as(&self, person: AccountId, group: GroupId, since: u64) -> bool {
        let answer = self.blocks.list().answer(group, since, Standing::Unanswered);
        answer.is_some_and(|it| it.account == person && self.has_given(it))
    }

    fn has_given(&self, answer: &Answer) -> bool {
        self.is_by_any_device(|it| answer.is_signed_by(it))
    }

    fn is_by_any_device(&self, is_signed_by: impl Fn(&Certificate) -> bool) -> bool {
        self.account.list().devices().iter().any(|it| is_signed_by(&it.certificate))
    }

    fn is_by_valid_device(&self, is_signed_by: impl Fn(&Certificate) -> bool) -> bool {
        self.account.list().valid_devices().any(|it| is_signed_by(&it.certificate))
    }

    /// The confirmed blocks of a person whose makers recorded the groups that they kept. Any other
    /// proves nothing by the absence of such a record.
    pub(super) fn firm_blocks(&self, person: AccountId) -> impl Iterator<Item = &Block> {
        let blocks = self.blocks.confirmed().filter(move |it| it.account == person);
        blocks.filter(|it| it.group.is_none() && it.id >= Block::FIRST_ID)
    }

    /// Hides the requests that were hidden when the device was saved. Any may have been provisional.
    pub(super) fn restore_requests(&mut self) {
        for id in Vec::from_iter(self.groups.keys().copied()) {
            if self.judge_request(id).is_some() {
                self.inbox.provisional.insert(id);
            }
        }
    }

    fn judge(&self, request: &Evidence) -> Verdict {
        let (list, Evidence { group, adder, admins, .. }) = (self.blocks.list(), *request);
        let are_admins = |is_blocked: &dyn Fn(AccountId) -> bool| {
            !admins.is_empty() && admins.iter().all(|it| is_blocked(*it))
        };
        let is_hers = |it: &Block| self.is_by_valid_device(|device| it.is_signed_by(device));
        let is_firmly_blocked = |person| self.firm_blocks(person).any(is_hers);
        let declines = || list.entries.iter().filter(|it| it.group == Some(group));
        let was_hers = |it: &Block| self.is_by_any_device(|device| it.is_signed_by(device));
        // The list has no say in this, as a thief may have written it.
        let is_stranger =
            || Inbox::classify(group, adder.clone(), &self.groups, &self.cx).request().is_some();
        let turns_away = |it: &Block| is_hers(it) || (was_hers(it) && is_stranger());
        let declined = list.answer(group, request.epoch, Standing::Declined);
        // It cannot tell whether the adder is a stranger, but another of her devices may.
        let is_left_to_sibling = || self.has_sibling() && declines().any(is_hers);
        let bars_strangers =
            declines().any(turns_away) || (request.is_proven && are_admins(&is_firmly_blocked));
        if list
            .keeps(group, self.answered_from(group, (request.since, request.epoch), adder.account))
        {
            Verdict::Keep
        } else if (bars_strangers && !request.may_be_contact && !self.may_lack_contacts(group))
            || declined.is_some_and(|it| self.is_by_valid_device(|device| it.is_signed_by(device)))
            || (request.is_proven && is_firmly_blocked(adder.account))
        {
            Verdict::Leave
        } else if (request.may_be_contact && declines().any(was_hers))
            || is_left_to_sibling()
            || list.blocks(adder.account)
            || are_admins(&|it| list.blocks(it))
        {
            Verdict::Hide
        } else {
            Verdict::Ask
        }
    }

    /// Judges a membership before it is entered. Returns whether it may be.
    pub(super) fn admit(&mut self, entry: &Entry, roster: &Roster) -> bool {
        let id = entry.group;
        let Some((request, since, is_proven)) = self.as_request(entry, roster) else { return true };
        let (epoch, adder) = (entry.epoch, &request);
        let is_new = self.blocks.asker(id, since).is_none();
        let admins = if is_new || since == epoch { &roster.policy().admins[..] } else { &[] };
        let may_be_contact = self.inbox.provisional.contains(&id);
        let verdict = self.judge(&Evidence {
            group: id,
            since,
            epoch,
            adder,
            is_proven,
            may_be_contact,
            admins,
        });
        if matches!(verdict, Verdict::Keep | Verdict::Ask) {
            return true;
        }
        if let Some(offered) = self.groups[&id].consent.request() {
            let bytes = entry.tree.len() + entry.welcome.len() + entry.group_info.len();
            self.blocks.charge(offered.adder.account, bytes, &mut self.cx);
        }
        let mut is_last = false;
        self.tell(id, |group, _| {
            is_last = group.turn_down_entry(request, admins, since, is_proven)
        });
        if verdict == Verdict::Leave && is_last {
            self.leave_unseen(id);
        }
        false
    }

    /// Who is taken to have begun the place that an Entry is for, when, and whether that is proven.
    /// `None` if it is no request.
    fn as_request(&self, entry: &Entry, roster: &Roster) -> Option<(Peer, u64, bool)> {
        let (id, me, list) = (entry.group, self.account(), self.blocks.list());
        let (place, signer) = (roster.roll().place(me)?, roster.signer_of(&entry.group_info)?);
        let proven = match place.since < roster.epoch() && !self.inbox.left.contains(&id) {
            true => place.adder.and_then(|it| roster.peer(it)),
            false => Some(signer.clone()),
        };
        let asker = self.blocks.asker(id, place.since);
        let is_proven = proven.is_some()
            || asker.as_ref().is_some_and(|it| self.was_shown_as(it.account, id, place.since));
        let offered = match &self.groups[&id].consent {
            Consent::Pending(it) if it.is_origin && list.blocks(it.adder.account) => {
                Some(it.adder.clone())
            }
            _ => None,
        };
        let origin = proven.or(asker).or(offered.filter(|_| signer.account != me));
        let adder = match origin {
            None if self.groups[&id].consent.is_inherited(self.id()) => {
                // Her earlier devices kept all that they showed, if they kept anything.
                let admins = &roster.policy().admins;
                let owner = *admins.first().unwrap_or(&signer.account);
                let is_theirs = list.blocks(owner) && admins.iter().all(|it| list.blocks(*it));
                let place = roster.roll().place(owner);
                Peer::absent(place.filter(|_| {
                    is_theirs && list.answers.iter().any(|it| it.standing().is_kept())
                })?)
            }
            origin => origin.unwrap_or(signer),
        };
        let consent = self.classify(id, (place.since, entry.epoch), adder);
        Some((consent.request()?.adder, place.since, is_proven))
    }

    fn leave_unseen(&mut self, id: GroupId) {
        self.blocks.note_left(id, self.groups[&id].open_epochs().1, &mut self.cx);
        self.tell(id, |group, cx| group.decline(cx));
        self.inbox.backlog.note_declined(self.cx.now_ms);
    }

    /// Lets a later device of the user's know that a request which has been shown here is one.
    fn note_unanswered(&mut self, id: GroupId) {
        let group = &self.groups[&id];
        let Consent::Pending(pending) = &group.consent else { return };
        if pending.paused.is_some() && !group.is_over() {
            let Peer { device: adder, account, person: handle } = pending.adder.clone();
            let answer = Answer::new(id, group.place_since(self.account()), Standing::Unanswered);
            self.blocks.note(Answer { adder, account, handle, ..answer }, &mut self.cx);
        }
    }

    fn note_if_kept(&mut self, id: GroupId) {
        let Some(group) = self.groups.get(&id) else { return };
        let has_entered = group.has_member(self.id());
        let is_kept = match &group.consent {
            // It came before the block, which must not reach the relays without it.
            Consent::Implied(adder) if self.blocks.list().blocks(adder.account) => {
                has_entered || group.is_blank()
            }
            Consent::Implied(_) => has_entered && !self.inbox.provisional.contains(&id),
            Consent::Given => has_entered,
            Consent::Pending(_) | Consent::Withdrawn { .. } => false,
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
