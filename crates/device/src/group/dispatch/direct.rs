//! What a group does differently if it is a direct conversation.
//!
//! Both people may start one at once, under the same id. The device whose Create loses repeats it
//! until it is offered a seat, and then gives up its own keys. It has encrypted nothing with those, so
//! its outbox goes on as it is.

use hawser_protocol::Denial;
use hawser_protocol::wire::{CreationBody, Reason, Refusal, Seat, Subject};

use crate::base::direct::DirectState;
use crate::base::event::Failure;
use crate::base::peer::Person;
use crate::context::{Context, Scope};
use crate::group::Group;
use crate::group::membership::Membership;
use crate::group::membership::member::Member;
use crate::group::recovery::EpochRecovery;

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
        } else if self.awaits_other_device() {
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

    /// Takes a refusal of its Create or its Follow while it is making one. Returns whether that was all
    /// there is to do.
    pub(in crate::group) fn direct_start_refused(
        &mut self,
        refusal: &Refusal,
        cx: &mut Scope,
    ) -> bool {
        if self.direct_founder().is_none() {
            return false;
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

    /// Whether the device is to walk out of a conversation. If the other person has left it, or could not
    /// be added, this fails what is queued. A request stays, so that it still counts against its sender's
    /// quota. A device that waits for a seat has none to leave, so its leave ends at once,
    /// and is signed when the seat comes.
    pub(crate) fn review_direct(&mut self, cx: &mut Scope) -> bool {
        let Some(roster) = self.roster().filter(|it| it.is_direct()) else { return false };
        // It is for the founder to add her, for as long as that is there.
        let has_failed = self.direct_peer(cx.device).is_none()
            && self.intents.is_empty()
            && roster
                .public()
                .members()
                .all(|it| it.since().0 > 0 || cx.device.id == it.id().into());
        let is_alone = self.is_caught_up()
            && self.consent.request().is_none()
            && (has_failed || self.is_deserted());
        if is_alone {
            let ended = Failure::Refused(Denial::ended_direct());
            self.outbox.fail_all(&ended, &ended, cx);
        }
        is_alone || (self.awaits_direct_seat() && self.intents.has_leave())
    }
}
