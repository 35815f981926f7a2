//! Naming the successor of a group's last admin, where an earlier release's commit put that off.

use hawser_protocol::wire::{Message, Revocation, Warrants, Who};

use super::{IntentKind, Intents};
use crate::context::Scope;
use crate::group::changes::asked::Asked;
use crate::group::changes::edit::{Deferred, Edit};
use crate::store::Part;
use crate::trust::roster::{Roster, Verdict};

impl Intents {
    /// Must see every commit. It remembers one that deferred the [succession](hawser_protocol::succession),
    /// and returns whether a successor is now to be named.
    pub(in crate::group) fn note_succession(
        &mut self,
        verdict: &Verdict,
        before: &Roster,
        cx: &mut Scope,
    ) -> bool {
        if verdict.change.policy.is_none() && self.succession.is_none() {
            return false;
        }
        let after = &verdict.next;
        if after.policy().has_admin_in(after.public()) {
            self.forget_succession(cx);
            return false;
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
            self.succession = Some(Deferred {
                closure: closure.map(Revocation::encode_to_vec),
                restricts_posts: before.policy().post() == Who::Admins,
            });
            cx.touch(Part::Succession);
        }
        !admins.is_empty()
    }

    /// Whether a commit that this device is about to make may end its right to post, which it has
    /// only because the succession was deferred.
    pub(in crate::group) fn is_restricting_posts(&self) -> bool {
        self.succession.as_ref().is_some_and(|it| it.restricts_posts)
            && self.begun().any(|it| !it.aim.is_users())
    }

    pub(in crate::group) fn ask_for_successor(&mut self, asked: Asked, cx: &mut Scope) {
        if let Some(deferred) = self.succession.clone() {
            // It waits for no message, as those may have to wait for it.
            self.push(IntentKind::Policy(Edit::Successor(deferred)), asked, 0, cx);
        }
    }

    pub(in crate::group) fn forget_succession(&mut self, cx: &mut Scope) {
        self.succession.take().inspect(|_| cx.touch(Part::Succession));
    }
}
