//! Being added to groups: the relay's offers, and the user's answers.

use hawser_protocol::wire::{Answer, Entry, Offered, Seat, Standing};
use hawser_protocol::{DeviceId, GroupId};

use super::Device;
use crate::base::consent::Consent;
use crate::base::error::CommandError;
use crate::base::peer::Peer;
use crate::consent::inbox::Inbox;
use crate::group::Group;

impl Device {
    /// Lifts the [`Quota`](crate::Quota) from a group, and makes its members contacts. A message there
    /// lifts it too, and accepts the group once it is saved. Either counts on all the user's devices.
    ///
    /// It fails if the device is out of the group and has nothing left to accept there, so catch up
    /// first if it may have been added again.
    pub fn accept(&mut self, group: GroupId, now_ms: u64) -> Result<(), CommandError> {
        let group = self.moved_to(group);
        self.start_direct(group, now_ms)?;
        self.command(group, now_ms, |group, _| {
            match group.is_over() && !group.consent.is_open() {
                true => Err(CommandError::NotAMember),
                false => Ok(()),
            }
        })?;
        self.give_consent(group);
        self.hurry();
        Ok(())
    }

    /// Whether the relays are about to have an acceptance that the user's other devices may need.
    pub fn is_telling_acceptance(&self) -> bool {
        self.serving_relay().is_some() && self.blocks.is_telling(Standing::Accepted)
    }

    /// Whether the relays lack an acceptance, which a decline on another of the user's devices would undo.
    pub fn has_untold_acceptance(&self) -> bool {
        self.other_devices().next().is_some() && self.blocks.has_untold(Standing::Accepted)
    }

    fn give_consent(&mut self, id: GroupId) {
        if self.make_contacts(id) {
            let answer = Answer::new(id, self.groups[&id].open_epochs().1, Standing::Accepted);
            self.blocks.note(answer, &mut self.cx);
        }
    }

    /// Must follow a group's advance. What the user has written accepts it, and what was refused does not.
    pub(super) fn conclude_answer(&mut self, id: GroupId) {
        let is_written = self.cx.conversations.written.remove(&id);
        let Some(group) = self.groups.get(&id) else { return };
        if is_written && matches!(group.consent, Consent::Answering(_)) {
            self.give_consent(id);
        } else if group.has_answer_failed() {
            self.tell(id, Group::undo_answer);
        }
    }

    /// Accepts a group on this device. Returns whether that had yet to be done.
    pub(super) fn make_contacts(&mut self, id: GroupId) -> bool {
        let is_new = self.stir(id).is_some_and(|(group, mut cx)| group.accept(&mut cx));
        if is_new {
            // The requests of the new contacts need no answer any more.
            Vec::from_iter(self.inbox.requests()).into_iter().for_each(|id| self.reconsider(id));
        }
        is_new
    }

    /// The consent for a place that began at `since`. See [`Inbox::classify`]. The user's answers come
    /// before that. A blocked person's addition can have come before the block, or have raced it.
    fn classify(&self, id: GroupId, since: u64, adder: Peer) -> Consent {
        let consent = match self.blocks.list().blocks(adder.account) {
            true => Consent::pending(adder, None),
            false => Inbox::classify(id, adder, &self.groups, &self.cx),
        };
        match consent {
            Consent::Pending(_) if self.has_kept(id, since) => self.kept_consent(),
            consent => consent,
        }
    }

    /// For a group that another of the user's devices has. Only the relays say so, and therefore its
    /// members do not become contacts.
    pub(super) fn kept_consent(&self) -> Consent {
        Consent::Implied(Box::new(self.cx.identity.certificate().clone().into()))
    }

    /// A new phone knows nobody, and any member may seat it, even one who is blocked. So it takes over
    /// all its predecessor's groups but those that were requests, or that a blocked person put her in.
    /// Nothing proves that a seat is a predecessor's, so through an edge only her answers can say so.
    fn classify_offer(&self, seat: &Seat) -> Consent {
        let (id, since, list) = (seat.group, seat.since.unwrap_or(seat.epoch), self.blocks.list());
        let asker = self.requester(id, since).filter(|_| seat.is_replacement);
        let is_unwanted = seat.is_origin && list.blocks(seat.account);
        let is_hearsay = self.connection.edge().is_some();
        if seat.is_replacement
            && !is_hearsay
            && !is_unwanted
            && asker.is_none()
            && Inbox::may_inherit(&self.groups, &self.cx)
        {
            return self.kept_consent();
        }
        let mut adder = asker.unwrap_or_else(|| Peer::adder(seat));
        if is_hearsay && adder.device == self.id() {
            // That would mark the group as inherited.
            adder.device = DeviceId::default();
        }
        self.classify(id, since, adder).with_place(since)
    }

    /// Whether an accepted group is still being read, so that it is not known who the contacts are.
    fn are_contacts_stale(&self) -> bool {
        let is_stale = |it: &Group| it.consent.is_given() && it.is_behind();
        self.work.unsettled().iter().filter_map(|id| self.groups.get(id)).any(|it| is_stale(it))
    }

    /// Judges again what was judged by old rosters, once those have been brought up to date.
    pub(super) fn reconsider_provisional(&mut self) {
        if !self.inbox.provisional.is_empty() && self.cx.connected && !self.are_contacts_stale() {
            std::mem::take(&mut self.inbox.provisional)
                .into_iter()
                .for_each(|id| self.reconsider(id));
        }
    }

    /// Asks again whether a group's adder is a contact.
    fn reconsider(&mut self, id: GroupId) {
        let Some(group) = self.groups.get(&id) else { return };
        let (adder, was_request) = match &group.consent {
            Consent::Pending(pending) if !pending.adder.is_absent() => {
                (pending.adder.clone(), true)
            }
            Consent::Implied(adder) if adder.account != self.account() => (*adder.clone(), false),
            _ => return self.work.stir(id),
        };
        let bytes = group.has_member(self.id()).then_some(0);
        let consent = self.classify(id, group.place_since(self.account()), adder);
        self.tell(id, |group, cx| match (consent.request(), was_request) {
            (None, true) => group.set_consent(consent, cx),
            (Some(request), false) => group.demote(Consent::pending(request.adder, bytes), cx),
            _ => {}
        });
    }

    pub(super) fn handle_seat(&mut self, seat: Seat) {
        let id = seat.group;
        if seat.more {
            self.inbox.backlog.note_exists();
        }
        let is_known = |record| self.groups.get(&id).is_some_and(|it| it.knows_seat(record));
        if seat.previous.is_some_and(|record| !is_known(record)) {
            // Entering this one would pass over the earlier one for good. Offers come in order.
            self.inbox.backlog.note_exists();
            return self.inbox.backlog.note_room();
        }
        self.cx.conversations.unstarted.remove(&id);
        self.forget_move(id);
        self.end_if_frozen(id);
        let is_left = self.is_ending_direct(id);
        let group = self.groups.entry(id).or_default();
        if group.handle_declined_seat(&seat, is_left, &mut self.cx.scope(id)) {
            if seat.ended {
                self.inbox.backlog.note_room();
            } else {
                self.inbox.backlog.note_unended(self.cx.now_ms);
            }
            return self.review_decline(&seat);
        }
        if group.has_seats_enough() {
            return self.inbox.backlog.note_exists();
        }
        let consent = group.needs_consent_for(&seat).then(|| self.classify_offer(&seat));
        if consent.is_some() {
            self.inbox.provisional.insert(id);
            match self.connection.edge() {
                Some(_) => self.inbox.hearsay.insert(id),
                None => self.inbox.hearsay.remove(&id),
            };
        }
        self.tell(id, |group, cx| {
            group.yield_creation(&seat, cx);
            consent.into_iter().for_each(|consent| group.renew_consent(consent));
            group.handle_seat(&seat, cx.device.log_ms());
        });
    }

    /// Enters a group, and decides its consent again now that a signature shows who the adder was.
    pub(super) fn handle_entry(&mut self, entry: &Entry) {
        let (id, mut adder) = (entry.group, None);
        self.tell_with_shelf(id, |group, shelf, cx| adder = group.handle_entry(entry, shelf, cx));
        let Some(adder) = adder else { return };
        self.inbox.backlog.note_joined();
        // An edge's offer may have made it an ordinary group. Only what has been signed can leave it one.
        let (group, is_hearsay) = (&self.groups[&id], self.inbox.hearsay.remove(&id));
        let is_unproved = is_hearsay && matches!(group.consent, Consent::Implied(_));
        if group.has_later_present_seat() && !is_unproved {
            return;
        }
        let since = group.place_since(self.account());
        let responsible = group.responsible_for_seat(adder.clone(), &self.cx);
        let Some(adder) = responsible.or(is_unproved.then_some(adder)) else { return };
        let bytes = match &self.groups[&id].consent {
            Consent::Pending(pending) => pending.bytes,
            Consent::Implied(_) => Some(entry.tree.len()),
            Consent::Given | Consent::Withdrawn { .. } | Consent::Answering(_) => return,
        };
        let adder = self
            .requester(id, since)
            .filter(|_| since < entry.epoch && adder.account != self.account())
            .unwrap_or(adder);
        let verdict = self.classify(id, since, adder);
        if self.are_contacts_stale() {
            self.inbox.provisional.insert(id);
        }
        self.tell(id, |group, _| match (&mut group.consent, verdict) {
            (Consent::Pending(old), Consent::Pending(new)) => {
                (old.adder, old.since) = (new.adder, None);
            }
            // The adder was a contact when it was offered. As a request it would have no place.
            (Consent::Implied(old), Consent::Pending(new)) if **old == new.adder => {}
            (consent, Consent::Pending(new)) => *consent = Consent::pending(new.adder, bytes),
            (consent, verdict) => *consent = verdict,
        });
        self.apply_answers(id);
    }

    /// Asks for the offers that were held back, once those that came have been dealt with.
    pub(super) fn ask_for_offers(&mut self) {
        let Some(due_ms) = self.inbox.backlog.deadline() else { return };
        let is_entering = |id: &GroupId| self.groups[id].is_fetching_tree();
        if self.work.unsettled().iter().any(is_entering) {
            return;
        }
        if self.cx.now_ms < due_ms {
            return self.repeat_by(Some(due_ms));
        }
        if let Some(id) = self.inbox.backlog.unanswered() {
            return self.repeat_offers(id);
        }
        // Only the answer to a request with an id says where it ends.
        self.request_offers(if self.inbox.backlog.is_awaited() { self.cx.log_ms() } else { 0 });
    }

    /// Whether the device may yet take seats that the relay has held back.
    #[doc(hidden)]
    pub fn awaits_offers(&self) -> bool {
        self.inbox.backlog.is_awaited()
    }

    /// Asks whether any Welcome is waiting, once a key package's secret is kept only in case one is.
    pub(super) fn check_for_welcomes(&mut self) {
        let (now_ms, log_ms) = (self.cx.now_ms, self.cx.log_ms());
        let Some(wanted_ms) = self.shelf.first_spent_ms(&self.cx) else { return };
        let due_ms = now_ms.saturating_add(wanted_ms.saturating_sub(log_ms));
        if now_ms >= due_ms.max(self.inbox.backlog.next_check_ms()) {
            let id = (!self.has_seats()).then_some(log_ms);
            id.into_iter().for_each(|id| self.request_offers(id));
            self.inbox.backlog.note_check(id, now_ms);
        }
        self.repeat_by(Some(due_ms.max(self.inbox.backlog.next_check_ms())));
    }

    pub(super) fn handle_offered(&mut self, Offered { id }: Offered) {
        if self.continue_offers(id) {
            return;
        }
        self.inbox.backlog.note_answered(id);
        let is_behind = self.groups.values().any(|group| group.is_behind());
        if self.inbox.backlog.is_complete(id) && !self.has_seats() && !is_behind {
            self.shelf.erase_spent(id, &mut self.cx);
        }
    }

    /// Makes, renews or ends the hold. The last two let the relays drop what is overdue, so they wait
    /// until that has been fetched.
    pub(super) fn advance_hold(&mut self) {
        let (leaves_ms, now_ms) = (self.inbox.hold.leaves_ms, self.cx.now_ms);
        self.wake_by(leaves_ms.filter(|it| *it > now_ms));
        let mut unsettled = self.work.unsettled().iter().filter_map(|id| self.groups.get(id));
        self.inbox.hold.is_leaving =
            leaves_ms.is_some_and(|it| it <= now_ms) && unsettled.any(|it| it.is_behind());
        let Some(left_ms) = self.inbox.hold.left_ms(&self.cx) else { return };
        if left_ms > 0 {
            return self.wake_by(Some(self.cx.now_ms + left_ms));
        }
        let is_fetching = |it: &Group| {
            let is_due = it.is_behind() && !self.inbox.hold.would_cover(it, &self.cx);
            !it.consent.blocks() && (is_due || it.is_fetching_tree())
        };
        let mut unsettled = self.work.unsettled().iter().filter_map(|id| self.groups.get(id));
        let is_fetching = unsettled.any(|it| is_fetching(it));
        if !self.inbox.hold.exists() {
            self.inbox.hold.send(&mut self.cx);
        } else if self.inbox.hold.take_question() {
            self.inbox.backlog.await_all();
        } else if !self.awaits_offers() && !is_fetching {
            self.inbox.hold.send(&mut self.cx);
        }
        self.repeat_by(self.inbox.hold.repeat.deadline());
    }

    /// Has the relays hold whatever backlogs are still unread at this time.
    #[doc(hidden)]
    pub fn leave_backlogs_at(&mut self, time_ms: u64, now_ms: u64) {
        self.inbox.hold.leaves_ms = Some(time_ms);
        self.look_ahead(now_ms);
    }

    /// Whether they hold this group's, nothing in it calls for a rejoin, and nothing is queued behind it.
    #[doc(hidden)]
    pub fn may_leave_backlog(&self, id: GroupId) -> bool {
        let (hold, Some(group)) = (&self.inbox.hold, self.groups.get(&id)) else { return false };
        hold.exists()
            && !self.awaits_hold()
            && hold.would_cover(group, &self.cx)
            && !group.view(id, &self.cx).has_unproved_keys()
            && !group.has_operations()
    }

    /// Whether the relays have yet to confirm a change to the hold.
    #[doc(hidden)]
    pub fn awaits_hold(&self) -> bool {
        self.inbox.hold.left_ms(&self.cx) == Some(0)
    }

    fn has_seats(&self) -> bool {
        self.groups.values().any(|group| group.has_seats())
    }
}
