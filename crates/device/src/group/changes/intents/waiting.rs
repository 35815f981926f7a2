//! What messages, and the user, wait for among a group's intents.

use hawser_protocol::Denial;

use super::Intents;
use super::early::SeatQueries;
use crate::base::intent::IntentId;
use crate::context::Scope;
use crate::store::Part;

impl Intents {
    pub(in crate::group) fn last_id(&self) -> IntentId {
        self.last_id
    }

    pub(in crate::group) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Those that the user has asked for, in order.
    pub(in crate::group) fn of_user(&self) -> impl Iterator<Item = IntentId> {
        self.pending.iter().filter(|it| it.aim.is_users()).map(|it| it.id)
    }

    /// The earliest removal that has just failed. The messages that it held must not be sent.
    pub(in crate::group) fn take_failed_removal(&mut self) -> Option<(IntentId, Denial)> {
        self.failed_removal.take()
    }

    pub(in crate::group) fn is_failure_untold(&self) -> bool {
        self.is_failure_untold
    }

    pub(in crate::group) fn dismiss_failure(&mut self, cx: &mut Scope) {
        if std::mem::take(&mut self.is_failure_untold) {
            cx.touch(Part::Header);
        }
    }

    /// An operator's suspension puts off all that are queued. Returns whether there are any.
    pub(in crate::group) fn put_off(&mut self) -> bool {
        if !self.is_empty() {
            self.suspended = self.last_id;
        }
        !self.is_empty()
    }

    pub(in crate::group) fn is_put_off(&self) -> bool {
        self.pending.iter().any(|it| it.id <= self.suspended)
    }

    /// What the relay is asked about seats while the device is behind.
    pub(in crate::group) fn queries(&self) -> &SeatQueries {
        &self.queries
    }

    pub(in crate::group) fn look_for(&mut self, people: Vec<String>) {
        self.queries.look_for(people);
    }

    /// Forgets which requests have been sent.
    pub(in crate::group) fn rewind(&mut self) {
        self.queries.rewind();
    }
}
