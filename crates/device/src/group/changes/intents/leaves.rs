//! When a device's leave may go.
//!
//! It follows what was queued before it, unless the relays have put that off indefinitely. The last
//! device in a group takes the group's keys with it, so it first seats whoever is due.

use std::collections::BTreeSet;

use hawser_protocol::DeviceId;
use hawser_protocol::wire::Reason;

use super::{Grounds, IntentKind, Pending};
use crate::base::intent::IntentId;

use crate::context::Scope;
use crate::trust::roster::Roster;

impl Pending {
    /// An operator's suspension has put off the intents up to `suspended`.
    pub(super) fn leave_must_wait(
        &self,
        (earlier, later): (&[Self], &[Self]),
        suspended: IntentId,
        grounds: &Grounds,
        cx: &Scope,
    ) -> bool {
        let is_removing =
            earlier.iter().chain(later).any(|it| matches!(it.aim, IntentKind::Remove(_)));
        let is_suspended = earlier.iter().any(|it| it.id <= suspended);
        let is_queued_behind = match (grounds.is_put_off, is_suspended) {
            (true, _) => is_removing,
            (false, true) => is_removing || self.must_wait(&[], &[], grounds.first_pending_message),
            (false, false) => self.must_wait(earlier, later, grounds.first_pending_message),
        };
        is_queued_behind
            || (grounds.is_summoned
                && is_last(cx.device.id, grounds.roster, grounds.removals.departing()))
    }

    /// Refuses the last device's leave while people who have no device would lose the group by it.
    /// A person who may not remove them has no other way out, and so may leave.
    pub(super) fn refuse_if_stranding(&mut self, grounds: &Grounds, cx: &Scope) {
        let Grounds { roster, removals, .. } = *grounds;
        if !matches!(self.aim, IntentKind::Leave)
            || self.may_be_sent
            || roster.is_direct()
            || !is_last(cx.device.id, roster, removals.departing())
        {
            return;
        }
        let may_remove =
            |them| roster.policy().sparing_admins().may_remove(cx.device.identity.account(), them);
        let is_free = roster.absentees().all(|it| may_remove(it.account));
        if let Some(first) = roster.absentees().next().filter(|_| is_free) {
            self.partial_failure = Some(Reason::Forbidden.because(format!(
                "this is the group's last device, so leaving would end it for {:?} and anyone else \
                 who has no device there yet. Wait until one has joined, or remove them first",
                first.person
            )));
        }
    }
}

/// Whether no other device stays.
fn is_last(me: DeviceId, roster: &Roster, departing: &BTreeSet<DeviceId>) -> bool {
    let mut members = roster.public().members().map(|it| DeviceId::from(it.id()));
    !departing.contains(&me) && members.all(|it| it == me || departing.contains(&it))
}
