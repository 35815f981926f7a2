//! Moving messages that cannot have been sent to another group or seat. They keep their ids.

use std::collections::VecDeque;

use super::{AHEAD, Counters, Outbox, PendingMessage};
use crate::base::event::Failure;
use crate::context::Scope;
use crate::store::Part;

impl Outbox {
    /// The group is frozen, and its messages are to be sent again in the next.
    pub(in crate::group) fn forget_copies(&mut self) {
        self.counters.copied_through = 0;
    }

    pub(in crate::group) fn is_unused(&self) -> bool {
        self.counters.last_id == 0 && self.counters.taken == 0
    }

    /// Empties it. It gives none of those ids again.
    pub(in crate::group) fn hand_over(&mut self, cx: &mut Scope) -> Self {
        self.touch_all(cx);
        std::mem::replace(self, Self::resume(self.counters))
    }

    /// It must be [unused](Self::is_unused).
    pub(in crate::group) fn take_over(&mut self, other: Self, cx: &mut Scope) {
        self.counters = Counters { taken: 0, ..other.counters };
        self.pending_messages.extend(other.pending_messages);
        self.touch_all(cx);
    }

    fn touch_all(&self, cx: &mut Scope) {
        self.pending_messages.iter().for_each(|it| cx.touch(Part::PendingMessage(it.id)));
        cx.touch(Part::Header);
    }

    /// The seat is ending. Takes out the messages that can go on in another, if those that may have been sent end so.
    pub(in crate::group) fn take_unsent(
        &mut self,
        sent: &Failure,
        cx: &mut Scope,
    ) -> VecDeque<PendingMessage> {
        // Messages end in order, so none goes on that is before one which may have been sent.
        let ends = |it: &PendingMessage| {
            let may_be_sent = !it.fingerprints.is_empty() || self.is_shared(it.id);
            it.id == AHEAD || (may_be_sent && *sent != Failure::Moot)
        };
        let ending = self.pending_messages.iter().rposition(ends).map_or(0, |at| at + 1);
        let mut kept = self.pending_messages.split_off(ending);
        for pending in &mut kept {
            pending.fingerprints.clear();
            cx.touch(Part::PendingMessage(pending.id));
        }
        kept
    }

    /// Puts those back once the rest have ended, to be the first of a new seat.
    pub(in crate::group) fn requeue(&mut self, unsent: VecDeque<PendingMessage>, cx: &mut Scope) {
        self.pending_messages = unsent;
        self.renumber(0, cx);
    }
}
