//! Moving an outbox in which nothing has been encrypted to another group. Its messages keep their ids.

use super::{Counters, Outbox};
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
}
