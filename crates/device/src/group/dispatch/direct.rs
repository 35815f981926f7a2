//! What a group does differently if it is a direct conversation.
//!
//! Both people may start one at once, under the same id. The device whose Create loses repeats it
//! until it is offered a seat, and then gives up its own keys. It has encrypted nothing with those, so
//! its outbox goes on as it is.

use hawser_protocol::wire::{CreationBody, Reason, Refusal, Seat, Subject};
use hawser_protocol::{Denial, GroupId};

use crate::base::consent::Consent;
use crate::base::direct::DirectState;
use crate::base::event::{Failure, GroupEvent};
use crate::base::peer::Person;
use crate::context::{Context, Scope};
use crate::files::uploads::Clearance;
use crate::group::Group;
use crate::group::changes::intents::{IntentKind, Intents};
use crate::group::membership::Membership;
use crate::group::membership::member::Member;
use crate::group::recovery::EpochRecovery;
use crate::group::send::outbox::Outbox;

/// All that the user has asked for in a conversation that has yet to begin.
pub(crate) struct Queue {
    outbox: Outbox,
    intents: Intents,
}

impl Group {
    /// The other person, if the roll shows her.
    pub(crate) fn direct_peer(&self, cx: &Context) -> Option<Person> {
        self.roster()?.peer_of(cx.identity.account())
    }

    /// It means nothing in any other group.
    pub(crate) fn direct_state(&self, cx: &Context) -> DirectState {
        if self.is_over() || self.is_leaving(cx.id) || self.is_deserted() {
            DirectState::Ended
        } else if self.awaits_direct_seat() {
            DirectState::AwaitingSeat
        } else if self.lacks_a_device() {
            DirectState::AwaitingPeer
        } else {
            DirectState::Open
        }
    }

    /// Whether it is a direct conversation that the other person has left.
    pub(in crate::group) fn is_deserted(&self) -> bool {
        self.roster().is_some_and(|it| it.is_direct() && it.policy().pair().is_none())
    }

    /// Whether it is one that waits for another device, perhaps for days.
    pub(in crate::group) fn awaits_other_device(&self) -> bool {
        self.lacks_a_device() || self.outbox.is_blocked()
    }

    fn lacks_a_device(&self) -> bool {
        let roster = self.roster().filter(|it| it.is_direct());
        self.awaits_direct_seat() || roster.is_some_and(|it| it.absentees().next().is_some())
    }

    /// Whether the relay has said that another device's Create came first.
    pub(crate) fn awaits_direct_seat(&self) -> bool {
        self.direct_founder().is_some_and(|it| it.is_outrun)
    }

    /// The keys with which it is making a direct conversation.
    pub(in crate::group) fn direct_founder(&self) -> Option<&Member> {
        self.standing.member().filter(|it| it.metadata.creating && it.roster.is_direct())
    }

    pub(crate) fn is_starting_direct(&self) -> bool {
        self.direct_founder().is_some()
    }

    /// Whether it is making one, and has yet to hear that the generation exists.
    pub(crate) fn may_move(&self) -> bool {
        self.is_starting_direct() && !self.awaits_direct_seat()
    }

    /// Whether the device has read some of its log, and no relay has shown on this connection that it has that.
    pub(crate) fn is_unanswered(&self) -> bool {
        self.roster().is_some() && !self.is_starting_direct() && !self.feed.has_head()
    }

    /// Whether a relay has just said that the log has lost what the device has read.
    pub(crate) fn has_lost_log(&self) -> bool {
        self.feed.is_refused()
    }

    /// Whether any id or number of a message or an intent has been used here.
    pub(crate) fn has_had_queue(&self) -> bool {
        !self.outbox.is_unused() || self.intents.last_id() > 0
    }

    /// Gives up making one, for another generation. Only a hidden trace of it stays.
    pub(crate) fn give_up_start(&mut self, successor: GroupId, cx: &mut Scope) -> Queue {
        let queue =
            Queue { outbox: self.outbox.hand_over(cx), intents: self.intents.hand_over(cx) };
        self.feed.unfollow(cx);
        self.close(0, &Failure::Moot, cx);
        self.retry();
        self.consent = Consent::Withdrawn { hidden: true, confirmed: true };
        cx.event(GroupEvent::Moved(successor));
        queue
    }

    /// Takes what was queued in another generation. It must not have [had a queue](Self::has_had_queue).
    pub(crate) fn take_queue(&mut self, Queue { outbox, intents }: Queue, cx: &mut Scope) {
        self.outbox.take_over(outbox, cx);
        self.intents = intents;
        self.intents.touch_all(cx);
        self.begin_answer(cx);
    }

    /// Takes a refusal of its Create or its Follow while it is making one, or of a frozen one's Ask.
    /// Returns whether that was all there is to do.
    pub(in crate::group) fn direct_start_refused(
        &mut self,
        refusal: &Refusal,
        cx: &mut Scope,
    ) -> bool {
        if self.direct_founder().is_none() {
            // The relays usually have nothing under a frozen one's id.
            return cx.group.is_direct()
                && self.has_lost_log()
                && refusal.subject() == Subject::Ask;
        }
        match (refusal.subject(), refusal.reason(), self.standing.member_mut()) {
            (Subject::Create, Reason::GroupExists, Some(it)) => it.is_outrun = true,
            (Subject::Create, reason, _) if reason.is_final() => {
                let failure = Failure::Refused(reason.because(&refusal.detail));
                self.outbox.fail_all(&failure, &failure, cx);
                return false;
            }
            (Subject::Create | Subject::Follow, ..) => {}
            _ => return false,
        }
        // A Follow is refused until the Seat has come, which then has it sent again.
        if refusal.subject() == Subject::Create && !self.awaits_direct_seat() {
            self.note_refusal(refusal);
        }
        cx.device.put_off(refusal, &mut self.feed.repeat);
        true
    }

    /// Gives up making one if this offer shows that another device has.
    pub(crate) fn yield_creation(&mut self, seat: &Seat, cx: &mut Scope) {
        if self.direct_founder().is_some() && seat.record > 0 {
            self.yield_to_seat(seat.record, seat.epoch, cx);
        }
    }

    /// Whether the conversation that it is making was made before, as by another copy of this device.
    pub(in crate::group) fn is_of_other_keys(&self, creation: &CreationBody) -> bool {
        let founder = self.direct_founder().map(|it| it.keys.own_member());
        founder.is_some_and(|it| it.encryption_key()[..] != creation.leaf_key[..])
    }

    pub(in crate::group) fn yield_to_seat(&mut self, record: u64, epoch: u64, cx: &mut Scope) {
        self.feed.unfollow(cx);
        self.stand(Membership::Invited, cx);
        self.restart_at(0);
        self.seats.note_offer(
            &Seat { record, epoch, ..Seat::default() },
            false,
            cx.device.log_ms(),
        );
        self.recovery = EpochRecovery::supplying_since(None);
        self.retry();
    }

    /// Whether the user has left one in which the device is still waiting for a seat.
    pub(crate) fn is_leaving_unseated(&self) -> bool {
        self.awaits_direct_seat() && self.intents.has_leave()
    }

    /// Queues a leave behind the messages that can go at once. A file may take hours to upload, or find
    /// no room, so one that is not stored yet fails instead, with all that follows it.
    pub(crate) fn leave_ahead_of_uploads(&mut self, cx: &mut Scope) {
        let is_uploading =
            |id: &_| matches!(cx.device.uploads.clearance(cx.group, *id), Clearance::NotYet);
        let file = self.outbox.messages().map(|it| it.id).find(is_uploading);
        let after = file.map_or(self.outbox.last_id(), |id| id - 1);
        // If the queue is full, the next advance tries again.
        if !self.intents.is_full() {
            let asked = self.position_of(true, cx);
            self.intents.push(IntentKind::Leave, asked, after, cx);
        }
    }

    /// Gives up all that is queued in one that the device is making, and leaves. The Create stays, as only
    /// its answer shows whether there is a conversation to end. Returns whether it is such a one.
    pub(crate) fn decline_start(&mut self, cx: &mut Scope) -> bool {
        if self.direct_founder().is_none() {
            return false;
        }
        let ended = Failure::Refused(Denial::ended_direct());
        self.outbox.fail_all(&ended, &ended, cx);
        self.intents.abandon(&Denial::ended_direct(), cx);
        if !self.intents.has_leave() {
            self.leave_ahead_of_uploads(cx);
        }
        true
    }

    /// Fails what is queued in a conversation that the other person has left, or could not be added to.
    /// In the second case another of the user's devices may yet add her and write, so this one leaves, and
    /// reads on. Returns whether it is the first, in which there is nothing more to read.
    ///
    /// A request stays, so that it still counts against its sender's quota.
    pub(crate) fn review_direct(&mut self, cx: &mut Scope) -> bool {
        let Some(roster) = self.roster().filter(|it| it.is_direct()) else { return false };
        // It is for the founder to add her, for as long as that is there.
        let has_failed = self.direct_peer(cx.device).is_none()
            && self.intents.is_empty()
            && !self.is_leaving(cx.device.id)
            && roster
                .public()
                .members()
                .all(|it| it.since().0 > 0 || cx.device.id == it.id().into());
        let is_deserted = self.is_deserted();
        if !self.is_caught_up() || self.consent.request().is_some() || !(has_failed || is_deserted)
        {
            return false;
        }
        let ended = Failure::Refused(Denial::ended_direct());
        self.outbox.fail_all(&ended, &ended, cx);
        if !is_deserted {
            self.leave_ahead_of_uploads(cx);
            self.advance(cx);
        }
        is_deserted
    }
}
