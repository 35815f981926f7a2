//! What is queued when a membership ends, if the device may have been added again.
//!
//! A device learns of a removal and of a later addition one after the other. So whatever it is sure
//! not to have done stays queued, until it enters the next seat or the group's leader says that there
//! is none.

use std::collections::VecDeque;

use super::Group;
use super::content::Content;
use super::outbox::{AHEAD, PendingMessage};
use crate::context::Scope;
use crate::event::Failure;
use crate::store::Part;

impl Group {
    /// [Closes](Self::close) the seat, but for the messages and intents that can go on in another.
    /// `is_read` says whether the cursor is at the commit that ends it.
    pub(super) fn close_for_next_seat(
        &mut self,
        epoch: u64,
        is_read: bool,
        sent: &Failure,
        cx: &mut Scope,
    ) {
        self.intents.carry(is_read.then_some(self.feed.cursor), cx);
        let failing = self.intents.first_failing_removal();
        let goes_on = |it: &PendingMessage| {
            let is_unsent = *sent == Failure::Moot
                || (it.fingerprints.is_empty() && !self.outbox.is_shared(it.id));
            is_unsent
                && it.id != AHEAD
                && it.refused.is_none()
                && matches!(it.content, Content::Payload(_))
                && failing.is_none_or(|removal| it.after < removal)
        };
        let goes_on = Vec::from_iter(self.outbox.pending_messages.iter().map(goes_on));
        let mut kept = VecDeque::new();
        for (mut pending, goes_on) in
            std::mem::take(&mut self.outbox.pending_messages).into_iter().zip(goes_on)
        {
            if goes_on {
                pending.fingerprints.clear();
                cx.touch(Part::PendingMessage(pending.id));
                kept.push_back(pending);
            } else {
                self.outbox.pending_messages.push_back(pending);
            }
        }
        self.may_have_next_seat = is_read && !self.feed.is_caught_up() && self.seats.is_empty();
        self.close(epoch, sent, cx);
        self.outbox.pending_messages = kept;
        self.outbox.renumber(0, cx);
    }

    /// Whether the leader is to be asked if the device has a seat. That settles nothing once a later
    /// seat, in which another copy of the device did what is queued, may have been forgotten.
    pub(super) fn asks_for_next_seat(&self, cx: &Scope) -> bool {
        self.intents.has_leave()
            || self.may_have_next_seat
            || (self.has_operations() && !cx.device.may_have_expired(self.read_ms))
    }

    /// The leader says that the device has no seat.
    pub(super) fn handle_no_seat(&mut self, cx: &mut Scope) {
        self.intents.end_leaves(cx);
        if self.asks_for_next_seat(cx) {
            self.outbox.fail_all(&Failure::Moot, &Failure::Moot, cx);
            self.intents.end_all(self.past.ended.unwrap_or(0), false, cx);
        }
        (self.may_have_next_seat, self.knocked) = (false, false);
    }
}
