//! What a group does with the relay's answers that are not in the log.
//!
//! They are hints. One may hasten a repeat or end an intent, but none ends a seat whose log can
//! still be read, and none makes the device forget the secret of something that it has sent.

use std::collections::BTreeSet;

use hawser_mls::KeyPackage;
use hawser_protocol::wire::{
    Certificate, Claimed, Found, Queued, Reason, Refusal, Reservation, Subject,
};
use hawser_protocol::{AccountId, Denial, DeviceId, Ending};

use super::changes::agenda::Agenda;
use super::changes::claims::{Claims, Question, has_expired};
use super::membership::unseating::Unseating;
use super::{Group, Membership, NO_EPOCH};
use crate::base::event::{Failure, GapCause, GroupEvent, RelayMisbehaviour, Trouble};
use crate::base::intent::IntentId;
use crate::context::Scope;
use crate::directory::{self, Answer};
use crate::trust::roster::Roster;

/// A node that denies a seat may only be behind, but not for this many repeats.
const DENIALS: u8 = 12;
/// No node is so far behind as to lack a seat that is older than the retention period. These few
/// repeats only let the offer of a later seat arrive first.
const OLD_SEAT_DENIALS: u8 = 2;

impl Group {
    /// Whether the Claim or Lookup with this id is this group's.
    pub(crate) fn is_asking(&self, id: u64) -> bool {
        self.claims.is_open(id)
    }

    /// Whether something of this group's is waiting for room on the relays' disks.
    pub(crate) fn is_waiting_for_room(&self) -> bool {
        [&self.outbox.repeat, &self.turns.repeat, &self.claims.repeat, &self.feed.repeat]
            .iter()
            .any(|repeat| repeat.is_waiting_for_room())
    }

    pub(crate) fn handle_queued(&mut self, queued: &Queued, cx: &mut Scope) {
        self.outbox.queued(queued, cx);
    }

    pub(crate) fn handle_claimed(&mut self, claimed: &Claimed, cx: &mut Scope) {
        let Some(Question::Package(device)) = self.claims.answered(claimed.id) else { return };
        match self.check_package(device, &claimed.key_package, cx) {
            Ok(package) => {
                let owner = Certificate::in_leaf(&package.leaf_node);
                self.intents.learn_owner(device, owner.handle(), cx);
                self.claims.hold(device, package);
            }
            // The device may have slept on the answer, so it claims once more.
            Err(denial) if denial.reason == Reason::Expired && self.claims.excuse(device) => {}
            Err(denial) if denial.reason == Reason::Expired && self.is_added_by_name(device) => {
                self.leave_for_later(device, &claimed.key_package, cx);
            }
            Err(denial) => self.give_up(device, denial, cx),
        }
    }

    fn is_added_by_name(&self, device: DeviceId) -> bool {
        self.intents.additions().all(|it| !(it.named().is_empty() && it.devices.contains(&device)))
    }

    /// A valid device has been away for longer than its packages last. Its owner gets a place without it.
    fn leave_for_later(&mut self, device: DeviceId, package: &[u8], cx: &mut Scope) {
        let Some((roster, package)) = self.roster().zip(KeyPackage::from_bytes(package).ok())
        else {
            return;
        };
        let grant = Certificate::in_leaf(&package.leaf_node).grant;
        if roster.roll().place(grant.account).is_none_or(|it| it.devices.is_empty()) {
            let fallback = (grant.handle.clone(), Reservation { grant, is_spent: true });
            self.intents.reserve_instead(device, fallback, cx);
        }
        self.claims.deny(device, None);
    }

    /// The messages that were held for a device's revocation must not go to that device.
    pub(crate) fn revocation_refused(&mut self, device: DeviceId, denial: &Denial, cx: &mut Scope) {
        if device != cx.device.id && self.roster().is_none_or(|it| it.contains(device)) {
            let why = denial.reason.because("the revocation that it was waiting for has failed");
            self.outbox.withdraw_if(|pending| pending.fingerprints.is_empty(), &why, cx);
            self.intents.refuse_renames(|_, _| true, &why, cx);
        }
    }

    /// Gives up adding the devices that a majority of the nodes does not show as valid.
    pub(super) fn give_up_invalid(&mut self, cx: &mut Scope) {
        for device in self.claims.take_invalid(cx) {
            let denial = match cx.device.revoked.contains(&device) {
                true => Ending::Revoked.denial(device),
                false => Reason::BadCredential
                    .because("its owner's device list does not show it as valid"),
            };
            self.give_up(device, denial, cx);
        }
    }

    /// Gives up adding a device, though not before any Addition for it has been taken back.
    pub(super) fn give_up(&mut self, device: DeviceId, denial: Denial, cx: &mut Scope) {
        let may_sign = |it: &Roster| it.policy().may_add_others(cx.device.identity.account());
        if self.roster().is_some_and(may_sign) {
            self.claims.deny(device, Some(denial));
        } else {
            self.claims.spend(&[device]);
            self.intents.give_up(device, Some(&denial), cx);
        }
    }

    /// Something that carried these intents was refused for good.
    pub(super) fn strike(&mut self, carried: &[IntentId], denial: &Denial, cx: &mut Scope) {
        for device in self.intents.strike(carried, denial, cx) {
            self.give_up(device, denial.clone(), cx);
        }
    }

    /// Checks whose package this claims to be. Its signatures are checked when it is used.
    fn check_package(
        &self,
        device: DeviceId,
        bytes: &[u8],
        cx: &mut Scope,
    ) -> Result<KeyPackage, Denial> {
        let named = |package: KeyPackage| {
            let certificate = Certificate::in_leaf(&package.leaf_node);
            (certificate.device() == device).then_some((package, certificate))
        };
        let Some((package, certificate)) = KeyPackage::from_bytes(bytes).ok().and_then(named)
        else {
            cx.alarm(self.feed.cursor, RelayMisbehaviour::WrongKeyPackage { device });
            return Err(Reason::BadCredential.because("the relay offered another's key package"));
        };
        cx.device.note_stocked(&package);
        if has_expired(&package, cx) {
            return Err(Reason::Expired.because("its key packages have expired"));
        }
        let allowed = |roster: &Roster| {
            roster.policy().may_add(cx.device.identity.account(), certificate.account())
        };
        if self.roster().is_some_and(allowed) {
            Ok(package)
        } else {
            Err(Reason::Forbidden.because("only admins may add other people"))
        }
    }

    pub(crate) fn handle_found(&mut self, found: &Found, cx: &mut Scope) {
        let Some(Question::Devices(person)) = self.claims.answered(found.id) else { return };
        let known = self.claims.revocations_known.remove(&person);
        let is_overtaken = known != Some(cx.device.revoked.latest());
        let Answer { listing, is_false, reservation, newcomer } =
            directory::read(found, &person, false, cx.device);
        if is_false && is_overtaken {
            // News of a revocation may have overtaken a true answer, so the person is looked up again.
            return;
        } else if is_false {
            cx.alarm(self.feed.cursor, RelayMisbehaviour::FalseDeviceList);
        }
        let Membership::Member(member) = &self.membership else { return };
        let has_member = |it: &Reservation| {
            member.roster.roll().place(it.grant.account).is_some_and(|it| !it.devices.is_empty())
        };
        let reservation = reservation.filter(|it| !has_member(it));
        let may_add = member.roster.policy().may_add_others(cx.device.identity.account());
        let newcomer = newcomer.filter(|(_, it)| may_add && !has_member(it));
        self.claims.fallbacks.extend(newcomer.map(|(device, it)| (device, (person.clone(), it))));
        let absence = listing.absence.filter(|_| reservation.is_none());
        let result = absence.map_or(Ok(listing.devices), |it| Err(it.denial(&person)));
        self.intents.resolve(&person, &result, reservation.as_ref(), &member.roster, cx);
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Scope) {
        if self.prefetch.later_seat.as_mut().is_some_and(|it| it.handle_refusal(refusal, cx)) {
            return;
        }
        if refusal.subject() == Subject::ReadRange {
            return self.commits_refused(refusal, cx);
        }
        if refusal.subject() == Subject::OfferSeats {
            return self.seating.handle_refusal(refusal, cx);
        } else if refusal.reason() == Reason::Seating {
            self.outbox.repeat.progress();
            return self.seating.begin();
        }
        let denial = refusal.reason().because(&refusal.detail);
        let epoch = self.roster().map(Roster::epoch);
        if (refusal.subject(), denial.reason) == (Subject::Ask, Reason::NotAMember)
            && self.is_over()
        {
            return self.handle_no_seat(cx);
        }
        if !matches!(denial.reason, Reason::Queued | Reason::WrongEpoch | Reason::Full) {
            self.note_refusal(refusal);
        }
        if denial == Denial::suspended_by_operator() {
            self.turns.must_leave_without_keys |= self.intents.has_leave();
            if !self.intents.pending.is_empty() {
                self.intents.suspended = self.intents.last_id;
                self.breaker.note_stuck(Trouble::Refused(denial.detail.clone()));
            }
        }
        match (refusal.subject(), denial.reason.is_final()) {
            (Subject::Post, _) if self.outbox.is_misnumbered(refusal) => self.recount(cx),
            (Subject::Post, _) => self.outbox.refused(refusal, epoch.unwrap_or_default(), cx),
            (Subject::Follow | Subject::Enter | Subject::Create, _) => {
                self.seat_refused(refusal, denial, cx);
            }
            (Subject::Claim | Subject::Lookup, true) => {
                self.question_refused(refusal.number, denial, cx)
            }
            (Subject::Claim | Subject::Lookup, false) => {
                cx.device.put_off(refusal, &mut self.claims.repeat)
            }
            (Subject::Commit | Subject::Propose, true) if epoch == Some(refusal.number) => {
                self.offer_refused(refusal, denial, cx);
            }
            // The relay sees a newer policy than the device does, or the intent would have ended.
            (Subject::Ask, true) if denial.reason != Reason::Forbidden => {
                let carried =
                    Agenda::new(cx.device.id, &self.intents, &self.claims, false).removals;
                self.strike(&carried, &denial, cx);
            }
            (Subject::Ask, true) if !self.is_caught_up() => {
                if let Some(roster) = self.roster().cloned() {
                    self.intents.refuse_early(&roster, cx);
                }
                cx.device.put_off(refusal, &mut self.turns.repeat);
            }
            // The seat may have been forgotten since it was followed, which only a Follow shows.
            (Subject::Ask, _)
                if denial.reason == Reason::NotAMember
                    && self.may_have_read_the_end(cx)
                    && self.feed.is_caught_up()
                    && self.turns.repeat.tries() >= DENIALS =>
            {
                self.feed.restart();
                self.turns.next_epoch();
            }
            // A Turn or a commit is on its way.
            _ if matches!(denial.reason, Reason::Queued | Reason::WrongEpoch) => {}
            (Subject::Ask, _) if self.is_over() => {
                cx.device.put_off(refusal, &mut self.feed.repeat)
            }
            _ => cx.device.put_off(refusal, &mut self.turns.repeat),
        }
    }

    /// Whether an honest relay could forget the seat although the device has read all that is kept.
    /// A device that has missed one departure cannot tell that another has ended the group.
    fn may_have_read_the_end(&self, cx: &Scope) -> bool {
        let is_old = cx.device.may_have_expired(self.read_ms);
        self.departing.contains(&cx.device.id)
            || (is_old && (self.is_blind() || !self.departing.is_empty()))
    }

    /// Rejoins to be told its next number. That also shuts out every copy under the old ones.
    fn recount(&mut self, cx: &mut Scope) {
        if let Membership::Member(member) = &self.membership {
            let roster = member.roster.clone();
            self.stand(Membership::Watching { roster, blind: true, unreadable: false }, cx);
        }
    }

    /// Whether the relay has denied the seat for too long to be only behind. The count is not saved,
    /// so a device that has been away must get through it on one short connection.
    fn is_denial_lasting(&self, cx: &Scope) -> bool {
        let has_entered = !matches!(self.membership, Membership::Invited | Membership::Removed);
        let is_old = has_entered
            && self.skipped.is_none()
            && !self.was_current(cx)
            && cx.device.may_have_expired(self.read_ms);
        self.feed.repeat.tries() >= if is_old { OLD_SEAT_DENIALS } else { DENIALS }
    }

    fn seat_refused(&mut self, refusal: &Refusal, denial: Denial, cx: &mut Scope) {
        let denied = denial.reason == Reason::NotAMember && self.is_denial_lasting(cx);
        match (refusal.subject(), &self.membership) {
            // If it is this device's own group that exists, its first record will come.
            (Subject::Create, Membership::Member(member))
                if member.metadata.creating
                    && denial.reason.is_final()
                    && denial.reason != Reason::GroupExists =>
            {
                cx.event(GroupEvent::NotCreated(denial));
                self.close(0, &Failure::Moot, cx);
            }
            (Subject::Enter, &Membership::Lost { epoch }) if denied => {
                self.unseat(epoch + 1, Unseating::Forgotten, cx)
            }
            (Subject::Enter, Membership::Watching { roster, .. })
                if denied && self.skipped.is_some() =>
            {
                self.unseat(roster.epoch() + 1, Unseating::Forgotten, cx)
            }
            // The relays have forgotten the seat in which messages were left with them.
            (Subject::Follow, _) if denied && self.feed.has_turned_back => {
                self.give_up_left(u64::MAX, cx)
            }
            // No node is so far behind as to lack a seat that is older than records that have expired.
            (Subject::Follow, _)
                if denial.reason == Reason::NotAMember && self.skipped.is_some() =>
            {
                self.break_off(cx)
            }
            (Subject::Enter, _) if refusal.number == NO_EPOCH && !self.seats.is_empty() => {}
            (Subject::Enter, Membership::Invited | Membership::Removed) if denied => {
                let forgotten = self.has_operations().then_some((self.feed.cursor, 0));
                let offered = self.seats.pop_first().or(forgotten);
                self.join_sent = false;
                // The seat has ended and been forgotten since it was offered. What is queued goes on
                // to a later one only if no other copy of the device can have sent it in this one.
                let is_copied = self.outbox.is_copied() || self.intents.may_be_sent();
                if let Some((from, epoch)) = offered.filter(|_| self.seats.is_empty() || is_copied)
                {
                    if !self.seats.is_empty() {
                        self.intents.carry_leaves();
                    }
                    cx.event(GroupEvent::Gap {
                        from,
                        cause: GapCause::Expired,
                        authors: Vec::new(),
                    });
                    // Another copy of the device may have entered it, and sent what is queued.
                    self.note_removal(epoch.saturating_add(1), Unseating::Forgotten, cx);
                    self.close(epoch.saturating_add(1), &Failure::Unknown, cx);
                }
            }
            (Subject::Enter, Membership::Invited | Membership::Removed)
                if denial.reason == Reason::Expired =>
            {
                self.welcome_expired(refusal.number, cx);
            }
            (Subject::Follow, _) if denial.reason == Reason::RolledBack => {
                self.feed.handle_rollback(cx)
            }
            (Subject::Follow, _)
                if denied && self.was_current(cx) && self.may_have_read_the_end(cx) =>
            {
                let epoch = self.roster().map_or(0, Roster::epoch);
                self.stand_lost(epoch, self.feed.cursor, cx);
            }
            // A seat is forgotten along with the records that ended it. The relay's time may lag, so
            // the device's own clock can also show that it has been away for long enough.
            (Subject::Follow, _)
                if denied
                    && (cx.device.may_have_expired(self.read_ms) || !self.was_current(cx)) =>
            {
                self.lose(self.feed.cursor, cx);
            }
            (Subject::Follow | Subject::Enter, _)
                if denial.reason.is_final() && denial.reason != Reason::Expired =>
            {
                self.set_aside(Trouble::Refused(denial.detail), cx);
            }
            (Subject::Follow, _) => self.feed.put_off(refusal, cx),
            _ => cx.device.put_off(refusal, &mut self.feed.repeat),
        }
    }

    fn question_refused(&mut self, id: u64, denial: Denial, cx: &mut Scope) {
        match (self.claims.answered(id), &self.membership) {
            (Some(Question::Package(device)), _) => match self.claims.fallbacks.remove(&device) {
                Some(fallback) if denial.reason == Reason::NoKeyPackage => {
                    self.intents.reserve_instead(device, fallback, cx);
                    self.claims.deny(device, None);
                }
                _ => self.give_up(device, denial, cx),
            },
            (Some(Question::Devices(person)), Membership::Member(member)) => {
                self.intents.resolve(&person, &Err(denial), None, &member.roster, cx);
            }
            _ => {}
        }
    }

    /// Gives up adding these people, who have blocked the user, so that the rest can go on. Returns
    /// whether any was being added.
    fn leave_out(&mut self, blockers: &[AccountId], cx: &mut Scope) -> bool {
        let blockers = BTreeSet::from_iter(blockers.iter().copied());
        let devices = self.claims.held_for(&blockers);
        devices.iter().for_each(|device| self.give_up(*device, Denial::blocked(), cx));
        self.intents.note_blockers(&blockers) || !devices.is_empty()
    }

    fn offer_refused(&mut self, refusal: &Refusal, denial: Denial, cx: &mut Scope) {
        let only = self.pending_commits.held().commits.len() == 1;
        let offer = match refusal.subject() {
            Subject::Commit => self.pending_commits.commit.take(),
            _ => self.pending_commits.proposals.take(),
        };
        let Some(upload) = offer.map(|offer| offer.upload) else { return };
        if let Some(commit) = upload.commit {
            let (epoch, commit) = (upload.epoch, only.then_some(commit));
            cx.event(GroupEvent::CommitRefused { epoch, commit, denial: denial.clone() });
        }
        if denial.reason == Reason::Blocked && self.leave_out(&refusal.blockers, cx) {
            return self.turns.rewind();
        }
        // Claiming again shows which device, if any, can no longer be added.
        self.claims = Claims::default();
        self.strike(&upload.intents, &denial, cx);
        cx.device.put_off(refusal, &mut self.turns.repeat);
    }
}
