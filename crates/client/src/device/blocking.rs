//! Blocking people, and keeping each group in step with the user's [answers](crate::blocks).
//!
//! A request is either left or shown. Nobody can add a member again, so a seat that stayed hidden
//! would hide whatever others wrote there. It is hidden only until its [`Verdict`] is known: while its
//! Entry is fetched, the user's contacts are brought up to date, or the relays confirm a block.
//!
//! Leaving takes an entry that [counts](Device::counts), and a place that none of her devices has kept.
//! If she has been added again since the seat began, it is judged by that addition.

use hawser_protocol::limits::{BLOCKS, HANDLE_BYTES};
use hawser_protocol::wire::{Answer, Block, BlockList, Certificate, Entry, Reason, Seat, Standing};
use hawser_protocol::{AccountId, DeviceId, GroupId, ListedDevice};

use super::Device;
use super::commands::check_length;
use crate::consent::{Consent, Visibility};
use crate::error::CommandError;
use crate::group::Group;
use crate::inbox::{Inbox, Readdition};
use crate::peer::{Peer, Person};
use crate::roster::Roster;

/// What is known of a request.
#[derive(Clone, Copy)]
struct Evidence<'a> {
    group: GroupId,
    /// The epochs at which the user's place began, and this device's seat.
    since: u64,
    epoch: u64,
    adder: &'a Peer,
    /// Whether the Entry is still to be fetched, and may name another adder than the offer does.
    awaits_entry: bool,
    /// Whether he may yet turn out to be a contact.
    may_be_contact: bool,
    admins: &'a [AccountId],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Keep,
    Ask,
    Leave,
    /// It waits for an answer from the relays, and never for another device or for the user.
    Undecided,
    /// Likewise, as they must first be asked which groups she is still in.
    Unchecked,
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
        self.add_entry(Person { account, person: handle.into() }, None);
        self.stirred.extend(self.groups.keys());
        self.hurry();
        Ok(())
    }

    /// Dates a block or a decline after every enrolment, whatever the clock says: see [`Self::counts`].
    pub(super) fn add_entry(&mut self, person: Person, group: Option<GroupId>) {
        let enrolments = self.account.list().devices().iter().map(|it| it.enrolled_ms);
        let time_ms = enrolments.map(|it| it.saturating_add(1)).fold(self.cx.log_ms(), u64::max);
        self.blocks.add(person, group, time_ms, &mut self.cx);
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

    /// Whether another of the user's devices has shown a group that this one has never had.
    pub fn lacks_a_group(&self) -> bool {
        self.blocks.list().answers.iter().any(|it| {
            !matches!(it.standing(), Standing::Declined | Standing::Skipped)
                && !self.groups.contains_key(&it.group)
                && self.decline_of(it.group, it.epoch).is_none()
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
        if answer.is_some_and(|it| self.has_given(it)) {
            self.make_contacts(id);
        }
    }

    /// Whether the user may have contacts in a group whose members this device does not know.
    fn may_lack_contacts(&self, besides: GroupId) -> bool {
        let is_former = |answer: &Answer| self.inbox.checks.former_groups.contains(&answer.group);
        let is_known = |answer: &Answer| match self.groups.get(&answer.group) {
            None => is_former(answer),
            Some(group) if group.is_over() => {
                let may_go_on =
                    self.inbox.left.contains(&answer.group) || answer.epoch > group.open_epochs().1;
                !may_go_on || self.siblings().next().is_none() || is_former(answer)
            }
            Some(group) => group.has_member(self.id()),
        };
        let mut answers = self.blocks.list().answers.iter();
        answers
            .any(|it| it.standing() == Standing::Accepted && it.group != besides && !is_known(it))
    }

    fn siblings(&self) -> impl Iterator<Item = DeviceId> {
        self.account.list().valid_devices().map(|it| it.id).filter(|it| *it != self.id())
    }

    /// Remembers a leave, as the user's place may outlast it through another device.
    pub(super) fn note_leaving(&mut self, id: GroupId) {
        if self.blocks.list().keeps(id, 0) {
            self.inbox.set_left(id, true, &mut self.cx);
            self.review_leaving(id);
        }
    }

    /// Forgets it if this is the last of her devices to go.
    fn review_leaving(&mut self, id: GroupId) {
        let is_last = |group: &Group| self.siblings().all(|it| group.is_without(it));
        if self.inbox.left.contains(&id) && self.groups.get(&id).is_some_and(|it| is_last(it)) {
            self.inbox.set_left(id, false, &mut self.cx);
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
        self.review_leaving(id);
        self.adopt_acceptance(id);
        let unknown = self.groups.get(&id).zip(self.inbox.checks.unattributed_epoch(id));
        if unknown.is_some_and(|(group, epoch)| group.erasable_epochs().contains(&epoch)) {
            self.tell(id, |group, cx| group.keep_history(cx));
        }
        let Some(verdict) = self.judge_request(id) else { return self.note_if_kept(id) };
        match verdict {
            Verdict::Keep => {
                let consent = self.kept_consent();
                self.tell(id, |group, cx| group.set_consent(consent, cx));
            }
            Verdict::Leave if self.account.list().devices().len() <= 1 => self.leave_unseen(id),
            Verdict::Leave | Verdict::Unchecked => {
                // Leaving an offered seat erases the one before it too, so that is checked first.
                let group = &self.groups[&id];
                let is_due = |it: &u64| {
                    verdict == Verdict::Leave
                        && group.has_seats()
                        && !self.inbox.checks.is_checked(id, *it)
                };
                let earlier = group.erasable_epochs().next_back().filter(is_due);
                self.inbox.checks.ask(id, earlier.unwrap_or(group.seat_epoch(self.id())));
            }
            Verdict::Ask | Verdict::Undecided => self.note_unanswered(id),
        }
    }

    /// Judges a request by what the group's leader has just said of her place.
    pub(super) fn end_place_check(&mut self, id: GroupId, later: Option<&Seat>) {
        let Some(epoch) = self.inbox.checks.asked_epoch(id) else { return };
        let later = later.map(|seat| {
            let shown = self.blocks.list().answer(id, seat.epoch, Standing::Unanswered);
            let shown = shown.filter(|it| it.epoch == seat.epoch).and(self.blocks.asker(id, 0));
            let adder = Some(Peer::adder(seat)).filter(|it| !it.is_absent()).or(shown);
            Readdition { epoch: seat.epoch, adder }
        });
        let is_news = self.inbox.checks.readdition(id, epoch) != later.as_ref();
        self.inbox.checks.note_answer(id, later);
        self.stirred.push(id);
        let is_open =
            |it: &Group| it.consent.request().is_some() && it.seat_epoch(self.id()) == epoch;
        let Some(group) = self.groups.get(&id).filter(|it| is_open(it)) else { return };
        if let Some(adder) = self.later_adder(id, epoch).filter(|_| is_news) {
            let consent = self.classify(id, (group.place_since(self.account()), epoch), adder);
            self.inbox.provisional.insert(id);
            self.keep_earlier_request(id);
            self.tell(id, |group, cx| group.credit_to_later_adder(consent, cx));
        }
        if self.judge_request(id) == Some(Verdict::Leave) {
            self.leave_unseen(id);
        }
    }

    /// Who has added her again during the seat that the device had in this epoch.
    pub(super) fn later_adder(&self, id: GroupId, epoch: u64) -> Option<Peer> {
        self.inbox.checks.readdition(id, epoch)?.adder.clone()
    }

    /// Whether somebody has, who may have been a contact. The seat is then neither left nor erased.
    fn is_later_adder_unknown(&self, id: GroupId, epoch: u64) -> bool {
        self.inbox.checks.readdition(id, epoch).is_some_and(|it| it.adder.is_none())
    }

    /// Hides or shows a request. `None` for any other group.
    fn judge_request(&mut self, id: GroupId) -> Option<Verdict> {
        let group = self.groups.get(&id)?;
        let Consent::Pending(pending) = &group.consent else { return None };
        let (since, adder) = (group.place_since(self.account()), &pending.adder);
        let was_shown = pending.paused.is_some() || self.was_shown_as(adder.account, id, since);
        // Who runs the group tells whose request it is only when the place begins.
        let (epoch, admins) = (group.seat_epoch(self.id()), &pending.admins[..]);
        let bytes = self.cx.config.unaccepted.unwrap_or_default().bytes;
        let awaits_entry = (!was_shown || group.is_between_seats())
            && group.awaits_examination()
            && self.blocks.may_examine(adder.account, bytes);
        let may_be_contact = awaits_entry || self.inbox.provisional.contains(&id);
        let evidence =
            Evidence { group: id, since, epoch, adder, awaits_entry, may_be_contact, admins };
        let verdict = self.judge(&evidence);
        // What has been shown does not vanish at each start, while the contacts are caught up on.
        let is_standing = was_shown && !self.blocks.list().blocks(adder.account);
        self.groups.get_mut(&id)?.set_visibility(match verdict {
            Verdict::Keep | Verdict::Ask => Visibility::Shown,
            Verdict::Undecided if awaits_entry => Visibility::Examining,
            Verdict::Undecided | Verdict::Unchecked if is_standing => Visibility::Shown,
            Verdict::Undecided | Verdict::Unchecked | Verdict::Leave => Visibility::Hidden,
        });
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

    /// Whether an entry may make the device leave a group. One of the user's devices must have signed
    /// it. If that one has ended it may have been stolen, so its entry turns no contact away until she
    /// enrols another device, which takes the list over as it stands.
    fn counts(&self, entry: &Block, is_stranger: impl Fn() -> bool) -> bool {
        let list = self.account.list();
        let mut signers = list.devices().iter().filter(|it| entry.is_signed_by(&it.certificate));
        signers.any(|signer| {
            // The signer chooses the id, so that alone does not show which came first.
            let takes_over =
                |it: &ListedDevice| it.position > signer.position && it.enrolled_ms >= entry.id;
            list.valid_devices().any(|it| it.id == signer.id || takes_over(it)) || is_stranger()
        })
    }

    /// An earlier release recorded no kept places, and the device that signs its block records only its own.
    /// So that block spares a place which she may have kept on another device.
    fn applies(&self, entry: &Block, request: &Evidence) -> bool {
        let mut others = self.account.list().devices().iter().filter(|it| it.id != self.id());
        entry.id > Block::FIRST_ID
            || entry.group.is_some()
            || request.since == request.epoch
            || self.blocks.has_left(request.group, request.since)
            || self.undoes_leave(request.group, request.adder.account)
            || others.all(|it| entry.is_signed_by(&it.certificate))
    }

    /// Whether another device has blocked this person, and so had recorded the groups that she keeps. A
    /// block that was made here may have come before this device was given them.
    pub(super) fn is_blocked_elsewhere(&self, person: AccountId) -> bool {
        let mut blocks = self.blocks.confirmed().filter(|it| it.is_block_of(person));
        blocks
            .any(|it| it.id >= Block::FIRST_ID && !it.is_signed_by(self.cx.identity.certificate()))
    }

    /// The answer that declines a seat, unless it is about a later one, or she has been added again since.
    pub(super) fn decline_of(&self, group: GroupId, epoch: u64) -> Option<&Answer> {
        let epoch = self.inbox.checks.readdition(group, epoch).map_or(epoch, |it| it.epoch);
        let declined = self.blocks.list().answer(group, epoch, Standing::Declined)?;
        let is_about_later = self
            .groups
            .get(&group)
            .is_some_and(|it| it.offered_epochs().any(|it| epoch < it && it <= declined.epoch));
        let is_outdated = self.blocks.asker(group, declined.epoch.saturating_add(1)).is_some();
        (!is_about_later && !is_outdated).then_some(declined)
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
        if list
            .keeps(group, self.answered_from(group, (request.since, request.epoch), adder.account))
        {
            return Verdict::Keep;
        }
        let declined = self.decline_of(group, request.epoch);
        if declined.is_some_and(|it| self.is_by_valid_device(|device| it.is_signed_by(device))) {
            return Verdict::Leave;
        }
        if self.is_later_adder_unknown(group, request.epoch) {
            return Verdict::Ask;
        }
        // The list has no say in this, as a thief may have written it.
        let is_stranger =
            || Inbox::classify(group, adder.clone(), &self.groups, &self.cx).request().is_some();
        let find = |is_about: &dyn Fn(&Block) -> bool| {
            list.entries.iter().find(|it| {
                is_about(it) && self.applies(it, request) && self.counts(it, is_stranger)
            })
        };
        let block_of = |person| find(&|it| it.is_block_of(person));
        // Until the relays have a block, another device may have kept the group unbeknown to this one.
        let is_confirmed = |block: &Block| self.blocks.confirmed().any(|it| it == block);
        let leave_if = |is_sure| if is_sure { Verdict::Leave } else { Verdict::Undecided };
        if let Some(block) = block_of(adder.account) {
            return leave_if(is_confirmed(block) && !request.awaits_entry);
        }
        // A decline, or blocks of all the admins, turn only strangers away.
        let bars: Option<Vec<_>> = match find(&|it| it.group == Some(group)) {
            Some(decline) => Some(vec![decline]),
            None => admins.iter().map(|it| block_of(*it)).collect(),
        };
        match bars.filter(|it| !it.is_empty()) {
            Some(_) if request.may_be_contact => Verdict::Undecided,
            Some(bars) if !self.may_lack_contacts(group) => {
                leave_if(bars.into_iter().all(is_confirmed))
            }
            Some(_) if !self.inbox.checks.is_checked(group, request.epoch) => Verdict::Unchecked,
            _ => Verdict::Ask,
        }
    }

    /// Judges a membership before it is entered. Returns whether it may be.
    pub(super) fn admit(&mut self, entry: &Entry, roster: &Roster) -> bool {
        let id = entry.group;
        let Some((request, since)) = self.as_request(entry, roster) else { return true };
        let (epoch, adder) = (entry.epoch, &request);
        let is_new = self.blocks.asker(id, since).is_none();
        let admins = if is_new || since == epoch { &roster.policy().admins[..] } else { &[] };
        let (awaits_entry, may_be_contact) = (false, self.inbox.provisional.contains(&id));
        let evidence =
            Evidence { group: id, since, epoch, adder, awaits_entry, may_be_contact, admins };
        if matches!(self.judge(&evidence), Verdict::Keep | Verdict::Ask) {
            return true;
        }
        if let Some(offered) = self.groups[&id].consent.request() {
            let bytes = entry.tree.len() + entry.welcome.len() + entry.group_info.len();
            self.blocks.charge(offered.adder.account, bytes, &mut self.cx);
        }
        self.keep_earlier_request(id);
        self.tell(id, |group, _| group.turn_down_entry(request, admins, since));
        self.apply_answers(id);
        false
    }

    /// Turning a seat away erases nothing of an earlier one that she has never answered.
    fn keep_earlier_request(&mut self, id: GroupId) {
        let (group, list) = (&self.groups[&id], self.blocks.list());
        let is_unblocked = group.consent.request().is_some_and(|it| !list.blocks(it.adder.account));
        if group.is_between_seats() && is_unblocked && !list.has_declined(id) {
            self.tell(id, |group, cx| group.keep_history(cx));
        }
    }

    /// Who is taken to have begun the place that an Entry is for, and when. `None` if it is no request.
    fn as_request(&self, entry: &Entry, roster: &Roster) -> Option<(Peer, u64)> {
        let (id, me, list) = (entry.group, self.account(), self.blocks.list());
        let (place, signer) = (roster.roll().place(me)?, roster.signer_of(&entry.group_info)?);
        let has_left = self.inbox.left.contains(&id)
            || (self.blocks.has_left(id, place.since) && signer.account != me);
        let proven = match place.since < roster.epoch() && !has_left {
            true => place.adder.and_then(|it| roster.peer(it)),
            false => Some(signer.clone()),
        };
        let asker = self.blocks.asker(id, place.since);
        let offered = match &self.groups[&id].consent {
            Consent::Pending(it) if it.is_origin && list.blocks(it.adder.account) => {
                Some(it.adder.clone())
            }
            _ => None,
        };
        let origin = proven.or(asker).or(offered.filter(|_| signer.account != me));
        let adder = match self.later_adder(id, entry.epoch).or(origin) {
            None if self.groups[&id].consent.is_inherited(self.id()) => {
                // The devices that blocked them recorded all that they showed as kept.
                let admins = &roster.policy().admins;
                let owner = *admins.first().unwrap_or(&signer.account);
                let is_theirs =
                    admins.iter().chain([&owner]).all(|it| self.is_blocked_elsewhere(*it));
                Peer::absent(roster.roll().place(owner).filter(|_| is_theirs)?)
            }
            origin => origin.unwrap_or(signer),
        };
        let consent = self.classify(id, (place.since, entry.epoch), adder);
        Some((consent.request()?.adder, place.since))
    }

    /// Leaves the first seat. Any later one is offered again, and judged by who gave it.
    fn leave_unseen(&mut self, id: GroupId) {
        self.keep_earlier_request(id);
        let has_later = self.groups.get_mut(&id).is_some_and(|it| it.forget_later_seats());
        if has_later {
            self.inbox.backlog.await_all();
        }
        self.inbox.checks.forget(id);
        let group = &self.groups[&id];
        let place = (group.place_since(self.account()), group.open_epochs().1);
        self.blocks.note_left(id, place, &mut self.cx);
        self.tell(id, |group, cx| if has_later { group.skip_seat(cx) } else { group.decline(cx) });
        self.inbox.backlog.note_declined(self.cx.now_ms);
    }

    /// Lets a later device of the user's know that a request which has been shown here is one.
    fn note_unanswered(&mut self, id: GroupId) {
        let group = &self.groups[&id];
        let Consent::Pending(pending) = &group.consent else { return };
        let seated = group.seat_epoch(self.id());
        let is_unsure = group.is_between_seats() || self.is_later_adder_unknown(id, seated);
        if pending.paused.is_some() && !group.is_over() && !is_unsure {
            let Peer { device: adder, account, person: handle } = pending.adder.clone();
            // A device that has slept through a decline keeps the place open, so this seat may be newer.
            let since = group.place_since(self.account());
            let declined = self.blocks.list().answer(id, since, Standing::Declined);
            let later = self.inbox.checks.readdition(id, seated);
            let epoch = later.map_or(declined.map_or(since, |_| seated), |it| it.epoch);
            let answer = Answer::new(id, epoch, Standing::Unanswered);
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
