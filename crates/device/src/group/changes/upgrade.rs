//! What a device does about the state in which an earlier release left a group.

use hawser_protocol::wire::{Message, Revocation, Warrants, Who};

use super::edit::{Deferred, Edit};
use super::intents::IntentKind;
use crate::context::Scope;
use crate::group::Group;
use crate::store::Part;
use crate::trust::roster::Verdict;

impl Group {
    /// An earlier release saved the group. What that one could not get past, this one may.
    pub(crate) fn note_upgrade(&mut self, cx: &mut Scope) {
        self.breaker.failures.take().inspect(|_| cx.touch(Part::Header));
        self.replace_old_rule(cx);
        self.ask_for_successor(cx);
    }

    /// Has an admin replace the rule by which anyone may remove her. Until that is done, only the
    /// relays keep a member from doing so.
    pub(in crate::group) fn replace_old_rule(&mut self, cx: &mut Scope) {
        let Some(policy) = self.roster().map(|it| it.policy()) else { return };
        if policy.remove() == Who::Anyone
            && policy.is_admin(cx.device.identity.account())
            && !self.is_leaving(cx.device.id)
        {
            let asked = self.position_of(false, cx);
            self.intents.push(IntentKind::SUCCESSION, asked, self.outbox.counters.last_id, cx);
        }
    }

    /// Must see every commit. It remembers one that deferred the [succession](hawser_protocol::succession),
    /// and has the successor named.
    pub(in crate::group) fn note_succession(&mut self, verdict: &Verdict, cx: &mut Scope) {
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
            self.ask_for_successor(cx);
        }
    }

    fn ask_for_successor(&mut self, cx: &mut Scope) {
        if let Some(deferred) = self.intents.succession.clone() {
            let (aim, asked) =
                (IntentKind::Policy(Edit::Successor(deferred)), self.position_of(false, cx));
            // It waits for no message, as those may have to wait for it.
            self.intents.push(aim, asked, 0, cx);
        }
    }

    /// Whether a commit that this device is about to make may end its right to post, which it has
    /// only because the succession was deferred.
    pub(in crate::group) fn is_restricting_posts(&self) -> bool {
        self.intents.succession.as_ref().is_some_and(|it| it.restricts_posts)
            && self.intents.begun().any(|it| !it.aim.is_users())
    }
}
