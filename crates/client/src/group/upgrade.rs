//! What a device does about the state in which an earlier release left a group.

use hawser_protocol::wire::{Message, Reason, Revocation, Warrants, Who};
use hawser_protocol::{Denial, DeviceId, succession};

use super::Group;
use super::edit::{Deferred, Edit};
use super::intents::Aim;
use crate::context::Scope;
use crate::event::Failure;
use crate::roster::{Roster, Verdict};
use crate::store::Part;

impl Group {
    /// An earlier release saved the group. What that one could not get past, this one may.
    pub(crate) fn note_upgrade(&mut self, cx: &mut Scope) {
        self.breaker.failures.take().inspect(|_| cx.touch(Part::Header));
        self.replace_old_rule(cx);
    }

    /// Has an admin replace the rule by which anyone may remove her. Until that is done, the last
    /// admin's [succession] may have to be deferred.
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

    /// Must see every commit. It remembers one that defers the succession, and has the successor named
    /// once every member would accept that.
    pub(super) fn note_succession(&mut self, verdict: &Verdict, cx: &mut Scope) {
        if verdict.change.policy.is_none() && self.intents.succession.is_none() {
            return;
        }
        let (Some(before), after) = (self.roster().cloned(), &verdict.next) else { return };
        if after.policy().has_admin_in(after.public()) {
            self.intents.succession.take().inspect(|_| cx.touch(Part::Succession));
            return;
        }
        let struck = verdict.change.struck.iter().map(|it| it.account);
        let admins = Vec::from_iter(struck.filter(|it| before.policy().is_admin(*it)));
        if !admins.is_empty() {
            // Only the first closure of each has been verified.
            let revocations = Warrants::carried_by(&verdict.commit).revocations;
            let closure_of =
                |admin| revocations.iter().find(|it| it.closed_account() == Some(admin));
            let mut closures = admins.iter().copied().filter_map(closure_of);
            let closure = closures.find(|it| it.successors().next().is_some());
            self.intents.succession = Some(Deferred {
                closure: closure.map(Revocation::encode_to_vec),
                restricts_posts: before.policy().post() == Who::Admins,
            });
            cx.touch(Part::Succession);
        }
        let accepts = |it: &Roster| succession::is_accepted_in(it.public(), &[]);
        if let Some(deferred) = self.intents.succession.clone()
            && accepts(after)
            && !accepts(&before)
        {
            let (aim, asked) =
                (Aim::Policy(Edit::Successor(deferred)), self.position_of(false, cx));
            self.intents.push(aim, asked, self.outbox.counters.last_id, cx);
        }
    }

    /// Whether the relays may know of an heir, and of a rule on posts, that the policy does not show.
    pub(super) fn may_await_successor(&self) -> bool {
        self.roster().is_some_and(|it| it.policy().may_await_successor_in(it.public()))
    }

    /// The relays have refused a message by that rule. They would refuse a blank in its place too.
    pub(super) fn refuse_posts(&mut self, denial: Denial, cx: &mut Scope) {
        let failure = Failure::Refused(Reason::Forbidden.because(denial.detail));
        self.outbox.fail_messages(&failure, cx);
    }

    /// Whether a deferred succession may be waiting for this device's leaf to show that it has been
    /// upgraded. An earlier release remembers no deferral.
    pub(super) fn holds_up_succession(&self, me: DeviceId) -> bool {
        let Some(roster) = self.roster() else { return false };
        (self.intents.succession.is_some() || roster.policy().admins.is_empty())
            && roster.member(me).is_some_and(|it| !succession::is_accepted_by(it))
            && !self.is_leaving(me)
    }

    /// Whether a commit that this device is about to make may end its right to post, which it has
    /// only because the succession was deferred.
    pub(super) fn is_restricting_posts(&self, me: DeviceId) -> bool {
        let is_naming = || self.intents.begun().any(|it| !it.aim.is_users());
        self.intents.succession.as_ref().is_some_and(|it| it.restricts_posts)
            && (self.holds_up_succession(me) || is_naming())
    }
}
