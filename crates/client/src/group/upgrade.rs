//! What a device does about the state in which an earlier release left a group.

use hawser_protocol::wire::Who;

use super::Group;
use super::intents::Aim;
use crate::context::Scope;
use crate::store::Part;

impl Group {
    /// An earlier release saved the group. What that one could not get past, this one may.
    pub(crate) fn note_upgrade(&mut self, cx: &mut Scope) {
        self.breaker.failures.take().inspect(|_| cx.touch(Part::Header));
        self.replace_old_rule(cx);
    }

    /// Has an admin replace the rule by which anyone may remove her. Until that is done, devices of
    /// earlier releases refuse the commit that gives the last admin a successor.
    pub(super) fn replace_old_rule(&mut self, cx: &mut Scope) {
        let Some(policy) = self.roster().map(|it| it.policy()) else { return };
        if policy.remove() == Who::Anyone
            && policy.is_admin(cx.device.identity.account())
            && !self.is_leaving(cx.device.id)
        {
            let asked = self.position_of(false, cx);
            self.intents.push(Aim::SUCCESSION, asked, self.outbox.counters.last_id, cx);
        }
    }
}
