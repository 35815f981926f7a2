//! Not following a group for a while.
//!
//! A paused group keeps its cursor, its keys and all that is queued, so it loses nothing that the
//! relay still has when it resumes. To the other members the device is simply offline.

use hawser_protocol::wire::Refusal;

use crate::base::event::{RelayMisbehaviour, Trouble};
use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;
use crate::group::Group;

impl Group {
    pub(crate) fn is_paused(&self) -> bool {
        self.breaker.pauses() || self.consent.blocks()
    }

    /// Stops the group's records, and every request that would be repeated.
    pub(in crate::group) fn pause(&mut self, cx: &mut Scope) {
        self.feed.unfollow(cx);
        self.rewind();
        self.repeats().into_iter().for_each(RetryTimer::reset);
    }

    /// Pauses the group while the device looks for the one that breaks its connection, or ends that.
    pub(crate) fn set_suspected(&mut self, suspected: bool) {
        self.breaker.set_suspected(suspected);
    }

    pub(crate) fn broke_connection(&self) -> bool {
        self.breaker.broke_connection()
    }

    pub(crate) fn set_aside(&mut self, trouble: Trouble, cx: &mut Scope) {
        self.breaker.trip(trouble, self.feed.cursor(), cx);
    }

    /// What the relay served at the cursor is invalid. It will be asked for again, in the end from
    /// another relay, but the alarm is raised only once.
    pub(in crate::group) fn reject(
        &mut self,
        record: u64,
        misbehaviour: RelayMisbehaviour,
        cx: &mut Scope,
    ) {
        if self.breaker.trip(Trouble::Unusable(misbehaviour.to_string()), self.feed.cursor(), cx) {
            cx.alarm(record, misbehaviour);
        }
    }

    /// Tries a group that was set aside again at once.
    pub(crate) fn retry(&mut self) {
        self.breaker.half_open();
    }

    pub(in crate::group) fn note_refusal(&mut self, refusal: &Refusal) {
        if self.repeats().iter().any(|repeat| repeat.is_persistent()) {
            self.breaker.note_stuck(Trouble::Refused(refusal.detail.clone()));
        }
    }

    /// Whether what is queued has to wait for hours, as behind a daily quota.
    pub(in crate::group) fn is_put_off(&self) -> bool {
        self.outbox.repeat.is_barred_for_long() || self.turns.repeat.is_barred_for_long()
    }

    /// Whether something is queued that can be expected to go soon.
    pub(crate) fn has_prompt_work(&self) -> bool {
        let is_suspended = self.intents.is_put_off();
        let is_waiting = self.is_put_off() || self.is_waiting_for_room();
        let can_go = match is_suspended {
            true => !is_waiting && self.outbox.first().is_some(),
            false => !is_waiting && self.breaker.trouble().is_none(),
        };
        let is_removing =
            self.intents.has_removal() && (is_suspended || self.breaker.trouble().is_none());
        self.has_operations() && (can_go || is_removing)
    }

    pub(crate) fn note_unanswered(&mut self) {
        self.breaker.note_stuck(Trouble::Unanswered);
    }

    pub(crate) fn take_need_for_other_relay(&mut self) -> bool {
        self.breaker.take_need_for_other_relay()
    }
}
