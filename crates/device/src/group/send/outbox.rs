//! A group's unacknowledged messages: each enters the log once, in order, or visibly fails.
//!
//! A pending message's sequence number is its place in the queue, and the gate takes each number
//! once. So any ciphertext may be repeated or made again at will, on one condition: a number passes
//! to another pending message only when no copy made for it can still be taken. Pending messages
//! therefore leave from the front, by the log's word, or all together when a commit has closed the
//! window.

mod handover;
mod pending;

use std::collections::VecDeque;

use bytes::Bytes;
use hawser_protocol::limits::GENERATION_GAP;
use hawser_protocol::packed::Summary;
use hawser_protocol::wire::{DatedPost, MessageBody, Post, Queued, Reason, Record, Refusal};
use hawser_protocol::{Denial, Purpose};
use serde::{Deserialize, Serialize};

pub(in crate::group) use self::pending::{AHEAD, PendingMessage};
use super::alert::alert;
use super::content::Content;
use super::flight::{FLIGHT_PENDING_MESSAGES, Flight};
use super::permit::{Blocked, Class, Forbidden, SendFacts, SendPermit, UserMessage, permit};
use crate::base::event::{Failure, GroupEvent, MessageId};
use crate::base::intent::IntentId;
use crate::base::retry_timer::RetryTimer;
use crate::base::wait::Wait;
use crate::context::{Scope, flights};
use crate::files::uploads::Clearance;
use crate::store::Part;
use crate::trust::roster::Roster;

/// The most pending messages that wait, and the most bytes of them that are in flight.
const PENDING_MESSAGES: usize = 65_536;
const FLIGHT_BYTES: usize = 512 << 10;
/// The longest for which a leader's queue can put off a repeat.
const QUEUED_MS: u32 = 10_000;
/// After this many tries in a halted group, which take about a second, only one pending message is
/// repeated.
const HALTED_TRIES: u8 = 4;
/// How far out of order a sender's keys may be used. A pending message that is encrypted again
/// comes after later ones that already were: at most a flight on either side of it, and a blank for
/// each.
pub(in crate::group) const REORDERING: u32 = 4 * FLIGHT_PENDING_MESSAGES as u32;
/// A blank takes the place of a ciphertext only among the first so many in flight. A lost flight and
/// its blanks then skip no more keys than readers allow.
const FLIGHT_BLANKS: usize = GENERATION_GAP as usize - FLIGHT_PENDING_MESSAGES;

/// The outbox's share of the group's header.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::group) struct Counters {
    /// The newest pending message.
    pub(in crate::group) last_id: MessageId,
    /// How many of this seat's numbers the log has taken.
    taken: u64,
    /// Another copy of the device may have had the pending messages up to this one.
    copied_through: MessageId,
}

/// Where the log has a message of this device.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::group) struct Logged {
    pub(in crate::group) id: MessageId,
    epoch: u64,
    pub(in crate::group) record: u64,
    time_ms: u64,
}

/// What a record in this device's name turned out to be.
pub(in crate::group) struct Echo {
    /// What it said, if it was one of these pending messages.
    pub(in crate::group) content: Option<Content>,
    /// If not, another copy of the device encrypted it.
    pub(in crate::group) sealed_here: bool,
}

#[derive(Debug, Default)]
pub(in crate::group) struct Outbox {
    counters: Counters,
    pub(super) pending_messages: VecDeque<PendingMessage>,
    /// How many pending messages, from the front, have been posted on this connection.
    posted: usize,
    flight: Flight,
    /// What those took of the [device's window](flights) when the last was posted.
    weight: usize,
    /// Whether no further pending message is encrypted, so that there will be room
    /// [ahead](Self::push_ahead).
    is_draining: bool,
    /// Whether the last answer was that the other person has blocked the user.
    is_blocked: bool,
    pub(in crate::group) repeat: RetryTimer,
}

impl Outbox {
    pub(in crate::group) fn is_full(&self) -> bool {
        self.pending_messages.len() >= PENDING_MESSAGES
    }

    pub(in crate::group) fn first(&self) -> Option<MessageId> {
        self.pending_messages.front().map(|pending| pending.id)
    }

    pub(in crate::group) fn is_blocked(&self) -> bool {
        self.is_blocked && self.first().is_some()
    }

    /// Why the relays will take none of them for long.
    pub(in crate::group) fn obstacle(&self) -> Option<Wait> {
        let quota = self.repeat.is_barred_for_long().then_some(Wait::Quota);
        self.is_blocked().then_some(Wait::Blocked).or(quota)
    }

    /// The number that the last pending message will have.
    pub(in crate::group) fn last_sequence(&self) -> Option<u64> {
        self.first().map(|_| self.counters.taken.saturating_add(self.pending_messages.len() as u64))
    }

    /// The first pending message that an addition or a leave must follow. A repeat of the name need
    /// not.
    pub(in crate::group) fn first_in_order(&self) -> Option<MessageId> {
        let is_repeat =
            |it: &PendingMessage| it.id == AHEAD && matches!(it.content, Content::Label(_));
        self.pending_messages.iter().find(|pending| !is_repeat(pending)).map(|pending| pending.id)
    }

    pub(in crate::group) fn mark_copied(&mut self) {
        self.counters.copied_through = self.counters.last_id;
    }

    /// Whether another copy of the device may have sent the first pending message.
    pub(in crate::group) fn is_copied(&self) -> bool {
        self.first().is_some_and(|id| self.is_shared(id))
    }

    /// Whether another copy of the device may have had this pending message.
    pub(in crate::group) fn is_shared(&self, id: MessageId) -> bool {
        id <= self.counters.copied_through
    }

    pub(in crate::group) fn pending(&self, id: MessageId) -> Option<&PendingMessage> {
        let index = self.pending_messages.binary_search_by_key(&id, |pending| pending.id).ok()?;
        self.pending_messages.get(index)
    }

    pub(in crate::group) fn push(
        &mut self,
        content: Content,
        after: IntentId,
        cx: &mut Scope,
    ) -> MessageId {
        self.counters.last_id += 1;
        let id = self.counters.last_id;
        self.pending_messages.push_back(PendingMessage::new(id, content, after, cx));
        if hawser_protocol::planted("reordering") && self.pending_messages[0].sealed.is_none() {
            self.pending_messages.rotate_right(1);
        }
        cx.touch(Part::Header);
        cx.touch(Part::PendingMessage(id));
        id
    }

    /// Queues a message of the device's own before all of the user's. Returns whether it could: once
    /// a pending message has been encrypted, its number is not free for another.
    pub(in crate::group) fn push_ahead(&mut self, content: Content, cx: &mut Scope) -> bool {
        let can = self.has_room_ahead();
        if can {
            self.pending_messages.push_front(PendingMessage::new(AHEAD, content, 0, cx));
            cx.touch(Part::PendingMessage(AHEAD));
        }
        can
    }

    pub(in crate::group) fn has_room_ahead(&self) -> bool {
        let is_free =
            |pending: &PendingMessage| pending.id != AHEAD && pending.fingerprints.is_empty();
        self.pending_messages.iter().take(FLIGHT_PENDING_MESSAGES + 1).all(is_free)
    }

    /// Posts what may be in flight, up to the first pending message that has no permit. `seal`
    /// encrypts for the roster's epoch, given the authenticated data and the content.
    pub(in crate::group) fn post(
        &mut self,
        roster: &Roster,
        facts: &SendFacts,
        mut seal: impl FnMut(SendPermit, &[u8], &Content, &mut Scope) -> Option<Bytes>,
        cx: &mut Scope,
    ) {
        if self.pending_messages.is_empty() {
            return;
        }
        if let Err(Blocked::Never(right)) = permit(facts, Class::User(UserMessage::default())) {
            // The commit that set this policy closed the window, so no earlier copy can get in.
            self.fail_messages(&Failure::Refused(right.denial()), cx);
        }
        let size =
            |pending: &PendingMessage| pending.sealed.as_ref().map_or(0, |(_, bytes)| bytes.len());
        let posted = self.pending_messages.iter().take(self.posted).map(size);
        let mut bytes = 0;
        self.weight = posted.inspect(|it| bytes += it).map(flights::weight).sum();
        let room = cx.device.link.flights.room(cx.group);
        let number = |index: usize| self.counters.taken.saturating_add(1 + index as u64);
        let unlogged = number(0)..number(self.pending_messages.len());
        let most = self.flight.size(unlogged, cx.device.now_ms, cx.device.link.busy_ms);
        while self.posted < most && bytes < FLIGHT_BYTES && !self.repeat.is_barred() {
            let Some(pending) = self.pending_messages.get_mut(self.posted) else { break };
            if self.is_draining && self.posted > 0 && pending.fingerprints.is_empty() {
                break;
            }
            if pending.needs_key_for_blank(roster.epoch()) && self.posted >= FLIGHT_BLANKS {
                break;
            }
            let clearance = cx.device.uploads.clearance(cx.group, pending.id);
            let permit = match permit(facts, pending.class(&clearance)) {
                Ok(permit) => permit,
                Err(Blocked::Never(right @ Forbidden::Moderating)) => {
                    (pending.refused, pending.sealed) = (Some(right.denial()), None);
                    continue;
                }
                Err(Blocked::Wait(_) | Blocked::Never(Forbidden::Posting)) => break,
            };
            if self.weight >= room && (self.posted > 0 || !pending.is_small()) {
                cx.device.link.flights.wait(cx.group);
                break;
            }
            let sequence = self.counters.taken + 1 + self.posted as u64;
            let Some(ciphertext) =
                pending.seal(permit, (roster, facts.cursor), sequence, &mut seal, cx)
            else {
                break;
            };
            bytes += ciphertext.len();
            self.weight += flights::weight(ciphertext.len());
            let mentions = alert(&pending.content, roster).filter(|_| pending.refused.is_none());
            let (alert, mentions) = (mentions.is_some(), mentions.unwrap_or_default());
            let post = Post { group: cx.group, ciphertext, alert, mentions };
            match clearance {
                Clearance::Until(until_ms) if pending.refused.is_none() => {
                    cx.device.request(DatedPost { post, until_ms }, &mut self.repeat)
                }
                _ => cx.device.request(post, &mut self.repeat),
            }
            self.flight.note_posted(sequence, cx.device.now_ms);
            self.posted += 1;
        }
        if let Some(until_ms) = self.flight.queued_until_ms() {
            self.repeat.arm(&mut cx.device.rng, until_ms.max(cx.device.now_ms));
        } else if self.posted > 0 {
            cx.device.arm(&mut self.repeat);
        }
    }

    /// What it takes of the [device's window](flights). That is nothing unless a repeat is soon due.
    pub(in crate::group) fn flight_weight(&self) -> usize {
        let is_due = self.repeat.deadline().is_some() && !self.repeat.is_barred_for_long();
        if self.posted > 0 && is_due && !self.repeat.is_waiting_for_room() {
            self.weight
        } else {
            0
        }
    }

    /// The log has taken a pending message.
    fn note_progress(&mut self, sequence: u64) {
        self.is_blocked = false;
        if self.flight.note_record(sequence) {
            self.rewind();
        }
        self.repeat.progress();
    }

    /// Posts everything again.
    pub(in crate::group) fn rewind(&mut self) {
        self.posted = 0;
        self.flight.forget_queue();
    }

    /// The same by way of another relay or leader, which owes no record yet.
    pub(in crate::group) fn reroute(&mut self) {
        self.rewind();
        self.flight.forget_timing();
    }

    /// The leader has some of the pending messages, and no room for them yet.
    pub(in crate::group) fn queued(&mut self, queued: &Queued, cx: &mut Scope) {
        let count = queued.sequence.saturating_sub(self.counters.taken);
        if (1..=self.pending_messages.len() as u64).contains(&count) {
            let until_ms = cx.device.now_ms + u64::from(queued.repeat_after_ms.min(QUEUED_MS));
            self.flight.note_queued(queued.sequence, count as usize, until_ms);
            self.repeat.progress();
        }
    }

    /// Posts everything again if a pending message's epoch is before `oldest`.
    pub(in crate::group) fn rewind_before(&mut self, oldest: u64) {
        let stale = |pending: &PendingMessage| pending.epoch().is_some_and(|epoch| epoch < oldest);
        if self.pending_messages.iter().take(self.posted).any(stale) {
            self.rewind();
            self.repeat.progress();
        }
    }

    /// Takes a record that bears this device's name.
    pub(in crate::group) fn acknowledge(
        &mut self,
        record: &Record,
        message: &MessageBody,
        cx: &mut Scope,
    ) -> Echo {
        let summary @ Summary { tag, .. } = Summary::of(&message.ciphertext);
        let bears =
            |pending: &PendingMessage| tag == Some(pending.tag) || tag == Some(!pending.tag);
        let index = self.pending_messages.iter().position(bears);
        let Some((index, pending)) =
            index.and_then(|at| Some((at, self.pending_messages.remove(at)?)))
        else {
            if message.sequence.saturating_sub(self.counters.taken) > 1 {
                self.taken_unseen(message.sequence - 1, record.time_ms, cx);
            }
            self.renumber(message.sequence, cx);
            return Echo { content: None, sealed_here: false };
        };
        let sealed_here = pending.was_sealed_as(summary);
        if !sealed_here {
            // The copy that sent this one had finished with those before it.
            (0..index).for_each(|_| self.lose_track(cx));
        } else if index > 0 && self.counters.taken + 1 + index as u64 == message.sequence {
            self.taken_unseen(message.sequence - 1, record.time_ms, cx);
        }
        let (id, epoch) = (pending.id, Some(message.epoch));
        let elsewhere = Reason::Invalid.because("another copy of this device gave it up");
        let refused = || pending.refused.unwrap_or(elsewhere);
        let (event, content) = match (tag != Some(pending.tag)).then(refused) {
            Some(denial) => {
                (GroupEvent::Failed { id, failure: Failure::of_withdrawal(denial) }, Content::Blank)
            }
            None => {
                let Record { number, time_ms, .. } = *record;
                (GroupEvent::Saved { id, epoch, record: Some(number), time_ms }, pending.content)
            }
        };
        report(id, event, cx);
        self.counters.taken = message.sequence;
        self.posted = self.posted.saturating_sub(1);
        self.note_progress(message.sequence);
        if self.pending_messages.is_empty() {
            self.repeat.reset();
            self.pending_messages.shrink_to(0);
        }
        if !sealed_here {
            self.renumber(message.sequence, cx);
        }
        Echo { content: Some(content), sealed_here }
    }

    /// Ends the first pending message, which was [sent ahead](crate::group::log::sent_ahead) and is in the log.
    /// The device will not read its record.
    pub(in crate::group) fn end_logged(&mut self, at: Option<Logged>, cx: &mut Scope) {
        let is_copied = self.is_copied();
        let Some(PendingMessage { id, refused, .. }) = self.pending_messages.pop_front() else {
            return;
        };
        let event = match (at, refused) {
            (Some(Logged { epoch, record, time_ms, .. }), _) => {
                GroupEvent::Saved { id, epoch: Some(epoch), record: Some(record), time_ms }
            }
            (None, Some(denial)) => {
                GroupEvent::Failed { id, failure: Failure::of_withdrawal(denial) }
            }
            _ if is_copied => GroupEvent::Failed { id, failure: Failure::Unknown },
            _ => GroupEvent::Saved { id, epoch: None, record: None, time_ms: cx.device.log_ms() },
        };
        report(id, event, cx);
        self.counters.taken += 1;
        self.posted = self.posted.saturating_sub(1);
        cx.touch(Part::Header);
    }

    /// Ends the first pending message, which may have been sent, as by another copy of the device.
    fn lose_track(&mut self, cx: &mut Scope) {
        if let Some(PendingMessage { id, .. }) = self.pending_messages.pop_front() {
            report(id, GroupEvent::Failed { id, failure: Failure::Unknown }, cx);
        }
    }

    /// The log has taken the numbers up to `taken`, in records that this device will never see.
    pub(in crate::group) fn taken_unseen(&mut self, taken: u64, time_ms: u64, cx: &mut Scope) {
        while self.counters.taken < taken {
            // Another copy may have given a pending message's number to a blank, or to a later
            // pending message. One that was not encrypted here can be among records that have
            // expired only if it is old enough.
            let (log_ms, retention) = (cx.device.log_ms(), &cx.device.retention.presented);
            let may_be_sent = |pending: &PendingMessage| {
                pending.sealed.is_some()
                    || log_ms.saturating_sub(pending.queued_ms) > retention.kept_ms(log_ms) / 2
            };
            if self.is_copied() && self.pending_messages.front().is_some_and(may_be_sent) {
                self.lose_track(cx);
                self.counters.taken += 1;
                continue;
            }
            let Some(pending) =
                self.pending_messages.pop_front_if(|pending| pending.sealed.is_some())
            else {
                return self.renumber(taken, cx);
            };
            let (id, epoch) =
                (pending.id, pending.epoch().filter(|_| pending.fingerprints.len() == 1));
            let event = match pending.refused {
                Some(denial) => GroupEvent::Failed { id, failure: Failure::of_withdrawal(denial) },
                None => GroupEvent::Saved { id, epoch, record: None, time_ms },
            };
            report(id, event, cx);
            self.counters.taken += 1;
        }
        if self.counters.taken > taken {
            self.renumber(taken, cx);
        }
        cx.touch(Part::Header);
    }

    /// Whether the gate wants an earlier number than the first pending message's, for longer than a
    /// deposed leader would.
    pub(in crate::group) fn is_misnumbered(&self, refusal: &Refusal) -> bool {
        refusal.reason() == Reason::OutOfOrder
            && refusal.number.checked_sub(1) == Some(self.counters.taken)
            && self.repeat.is_persistent()
    }

    pub(in crate::group) fn refused(&mut self, refusal: &Refusal, epoch: u64, cx: &mut Scope) {
        let index = refusal.number.checked_sub(self.counters.taken + 1);
        let posted = index.and_then(|i| usize::try_from(i).ok()).filter(|i| *i < self.posted);
        let Some(pending) = posted.and_then(|index| self.pending_messages.get_mut(index)) else {
            return;
        };
        self.flight.note_refusal(refusal.number);
        self.is_blocked = refusal.reason().because(&refusal.detail) == Denial::blocked_for_now();
        match refusal.reason() {
            Reason::WrongEpoch if pending.epoch() < Some(epoch) => self.rewind(),
            // The commit that explains these is on its way, and the timer is there if it is not.
            Reason::WrongEpoch | Reason::Forbidden => {}
            reason if reason.is_final() && pending.refused.is_none() => {
                let id = pending.id;
                self.withdraw(id, reason.because(&refusal.detail), cx);
            }
            Reason::Unavailable => {
                cx.device.uploads.recheck_parts(cx.group, pending.id);
                cx.device.put_off(refusal, &mut self.repeat);
            }
            // One message is enough to find out when there is room.
            Reason::Full => {
                self.flight.probe();
                cx.device.put_off(refusal, &mut self.repeat);
            }
            // Refusals of a whole flight, repeated, can use up the credit that the records which end
            // the halt need.
            Reason::Halted if self.repeat.tries() >= HALTED_TRIES => {
                self.flight.probe();
                cx.device.put_off(refusal, &mut self.repeat);
            }
            Reason::Overloaded => {
                self.flight.note_overload(self.repeat.tries());
                cx.device.put_off(refusal, &mut self.repeat);
            }
            _ => cx.device.put_off(refusal, &mut self.repeat),
        }
    }

    /// Has a blank go in a pending message's place. A ciphertext that was made before may still get
    /// in first.
    pub(in crate::group) fn withdraw(&mut self, id: MessageId, denial: Denial, cx: &mut Scope) {
        if let Some(pending) =
            self.pending_messages.iter_mut().find(|it| it.id == id && it.refused.is_none())
        {
            (pending.refused, pending.sealed) = (Some(denial), None);
            cx.touch(Part::PendingMessage(id));
            self.rewind();
        }
    }

    /// The same for each of the user's pending messages that passes this test.
    pub(in crate::group) fn withdraw_if(
        &mut self,
        test: impl Fn(&PendingMessage) -> bool,
        denial: &Denial,
        cx: &mut Scope,
    ) {
        for pending in &mut self.pending_messages {
            if pending.id != AHEAD && pending.refused.is_none() && test(pending) {
                (pending.refused, pending.sealed) = (Some(denial.clone()), None);
                cx.touch(Part::PendingMessage(pending.id));
                self.posted = 0;
                self.flight.forget_queue();
            }
        }
    }

    /// Fails every pending message. No ciphertext of theirs may be able to enter the log any more.
    pub(in crate::group) fn fail_all(&mut self, sent: &Failure, unsent: &Failure, cx: &mut Scope) {
        for PendingMessage { id, fingerprints, .. } in std::mem::take(&mut self.pending_messages) {
            let is_unsent = fingerprints.is_empty() && id > self.counters.copied_through;
            let failure = if is_unsent { unsent } else { sent }.clone();
            report(id, GroupEvent::Failed { id, failure }, cx);
        }
        self.rewind();
        self.repeat.reset();
        self.is_blocked = false;
    }

    /// The same for every pending message that takes the right to post.
    fn fail_messages(&mut self, failure: &Failure, cx: &mut Scope) {
        let kept =
            self.pending_messages.pop_front_if(|it| it.content.purpose() != Purpose::Message);
        if kept.is_none() || !self.pending_messages.is_empty() {
            self.fail_all(failure, failure, cx);
        }
        self.pending_messages.extend(kept);
    }

    /// Goes on from another number, which no ciphertext made so far fits.
    pub(in crate::group) fn renumber(&mut self, taken: u64, cx: &mut Scope) {
        for pending in &mut self.pending_messages {
            if pending.sealed.take().is_some() {
                cx.touch(Part::PendingMessage(pending.id));
            }
        }
        self.counters.taken = taken;
        self.rewind();
        cx.touch(Part::Header);
    }

    /// Whether a message is queued, and this copy of the device has made no ciphertext of it.
    pub(in crate::group) fn is_unposted(&self, id: MessageId) -> bool {
        self.pending(id).is_some_and(|pending| pending.fingerprints.is_empty())
    }

    /// Whether a message is queued, and has not been refused or withdrawn.
    pub(in crate::group) fn means_to_send(&self, id: MessageId) -> bool {
        self.pending(id).is_some_and(|pending| pending.refused.is_none())
    }

    pub(in crate::group) fn last_id(&self) -> MessageId {
        self.counters.last_id
    }

    pub(in crate::group) fn messages(&self) -> impl ExactSizeIterator<Item = &PendingMessage> {
        self.pending_messages.iter()
    }

    pub(in crate::group) fn set_draining(&mut self, is_draining: bool) {
        self.is_draining = is_draining;
    }

    pub(in crate::group) fn counters(&self) -> Counters {
        self.counters
    }

    pub(in crate::group) fn resume(counters: Counters) -> Self {
        Self { counters, ..Self::default() }
    }

    /// Takes the stored messages, one by one and in order.
    pub(in crate::group) fn load_message(&mut self, pending: PendingMessage) {
        self.pending_messages.push_back(pending);
    }
}

/// Tells the user how one of their messages ended.
fn report(id: MessageId, event: GroupEvent, cx: &mut Scope) {
    cx.touch(Part::PendingMessage(id));
    if id != AHEAD {
        cx.event(event);
    }
}
