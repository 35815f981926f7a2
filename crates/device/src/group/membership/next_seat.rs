//! What is queued when a membership ends, if the device may have been added again.
//!
//! A device learns of a removal and of a later addition one after the other. So whatever it is sure
//! not to have done stays queued, until it enters the next seat or the group's leader says that there
//! is none.

use crate::base::event::Failure;
use crate::context::Scope;
use crate::group::Group;

impl Group {
    /// [Closes](Self::close) the seat, but for the messages and intents that can go on in another.
    /// `is_read` says whether the cursor is at the commit that ends it.
    pub(in crate::group) fn close_for_next_seat(
        &mut self,
        epoch: u64,
        is_read: bool,
        sent: &Failure,
        cx: &mut Scope,
    ) {
        self.intents.carry(is_read.then_some(self.feed.cursor()), cx);
        self.intents.fail_removals_of_seat();
        self.fail_held(cx);
        let unsent = self.outbox.take_unsent(sent, cx);
        self.seats.expect_next(is_read && !self.feed.is_caught_up());
        self.close(epoch, sent, cx);
        self.outbox.requeue(unsent, cx);
    }

    /// Whether the leader is to be asked if the device has a seat.
    pub(in crate::group) fn asks_for_next_seat(&self) -> bool {
        self.seats.may_have_next() || self.has_operations()
    }

    /// The leader says that the device has no seat.
    pub(in crate::group) fn handle_no_seat(&mut self, cx: &mut Scope) {
        // Another copy of the device may have done what is queued, in a seat that is forgotten by now.
        let is_blind = cx.device.may_have_expired(self.feed.read_ms());
        let sent = if is_blind { Failure::Unknown } else { Failure::Moot };
        self.outbox.fail_all(&sent, &Failure::Moot, cx);
        self.intents.end_leaves(cx);
        self.intents.end_all(self.seats.past().ended.unwrap_or(0), is_blind, cx);
        self.seats.note_none();
    }
}
