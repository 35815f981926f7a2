//! A change of policy, name or topic, held against the group as it is when the commit is built.

use std::collections::BTreeSet;

use hawser_protocol::handle::selects;
use hawser_protocol::wire::{LabelTexts, Message, Policy, Reason, Revocation, Who};
use hawser_protocol::{AccountId, Denial, DeviceId};
use serde::{Deserialize, Serialize};

use super::targets::Loss;
use crate::base::event::Peer;
use crate::base::handle_set::HandleSet;
use crate::base::intent::PolicyEdit;
use crate::trust::roster::Roster;

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::group) enum Edit {
    /// A copy of the policy that the device knew, with changes.
    Whole(Policy),
    Parts {
        /// Who may add, remove and post, where that is to be set.
        rules: [Option<i32>; 3],
        promote: HandleSet,
        demote: HandleSet,
    },
    /// A new name, a new topic, or both.
    Label(Box<LabelTexts>),
    /// Spares admins where anyone may remove them, so that members enforce that too.
    /// The user asked only to leave, and is told nothing of this.
    Succession,
    /// Ends a deferred [succession](hawser_protocol::succession). No user asks for this either.
    Successor(Deferred),
    /// Before the last admin leaves a restarted group, promotes whoever would have succeeded her in the
    /// frozen one. Nor does she ask for this.
    Elder { leaver: AccountId, elders: Vec<AccountId> },
}

/// What a member remembers of a deferred succession.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::group) struct Deferred {
    /// The last admin's encoded closure, if it names successors.
    pub(in crate::group) closure: Option<Vec<u8>>,
    /// Whether only admins could post until then.
    pub(in crate::group) restricts_posts: bool,
}

impl From<PolicyEdit> for Edit {
    fn from(PolicyEdit { add, remove, post, promote, demote }: PolicyEdit) -> Self {
        let remove = remove.map(|it| if it == Who::Anyone { Who::AnyoneSparingAdmins } else { it });
        let demote = HandleSet::from_iter(demote);
        let promote = promote.into_iter().filter(|it| !demote.contains(it)).collect();
        Self::Parts { rules: [add, remove, post].map(|it| it.map(Into::into)), promote, demote }
    }
}

impl Edit {
    /// The closure that its commit must carry.
    pub(in crate::group) fn closure(&self) -> Option<Revocation> {
        let Self::Successor(Deferred { closure, .. }) = self else { return None };
        Revocation::decode(closure.as_deref()?).ok()
    }

    /// Whether it only asks to give an admin to a group that may have been left without by a deferred
    /// succession. Any member may, and the relays know whether it was.
    pub(in crate::group) fn asks_for_successor(&self, roster: &Roster) -> bool {
        matches!(self, Self::Parts { rules: [None, None, _], promote, demote }
            if promote.len() == 1 && demote.is_empty())
            && roster.policy().may_await_successor_in(roster.public())
    }

    /// Whether the group is as requested.
    pub(in crate::group) fn holds_in(&self, roster: &Roster) -> bool {
        match self {
            Self::Whole(policy) => policy == roster.policy(),
            Self::Label(texts) => roster.label_digests().with(texts) == roster.label_digests(),
            Self::Succession => roster.policy().remove() != Who::Anyone,
            Self::Successor(_) => roster.policy().has_admin_in(roster.public()),
            Self::Elder { leaver, elders } => {
                elder(*leaver, elders, roster, &BTreeSet::new()).is_none()
            }
            Self::Parts { rules: requested, promote, demote } => {
                let admins = HandleSet::from_iter(admins(roster));
                let mut rules = requested.iter().zip(rules(roster));
                rules.all(|(requested, rule)| requested.is_none_or(|it| it == rule))
                    && promote.iter().all(|it| admins.contains(it))
                    && !demote.iter().any(|it| admins.contains(it))
                    && unseen_admin(demote, roster).is_none()
            }
        }
    }

    /// The policy to commit. A device that is departing counts as gone.
    pub(in crate::group) fn apply(
        &self,
        roster: &Roster,
        departing: &BTreeSet<DeviceId>,
    ) -> Result<Policy, Denial> {
        let (requested, promote, demote) = match self {
            Self::Whole(policy) => return Ok(policy.clone()),
            Self::Label(_) => return Ok(roster.policy().clone()),
            Self::Succession => {
                let remove = Who::AnyoneSparingAdmins.into();
                return Ok(Policy { remove, ..roster.policy().clone() });
            }
            Self::Elder { leaver, elders } => {
                let nobody = || Reason::Forbidden.because("nobody is to be promoted");
                let mut policy = roster.policy().clone();
                policy.admins.push(elder(*leaver, elders, roster, departing).ok_or_else(nobody)?);
                return Policy::of(&policy.to_extensions());
            }
            Self::Successor(deferred) => {
                let post = if deferred.restricts_posts { Who::Admins } else { Who::Anyone };
                let next = roster.policy().with_late_successor(
                    roster.public(),
                    self.closure().as_ref(),
                    post,
                );
                return next
                    .ok_or_else(|| Reason::Forbidden.because("the group awaits no successor"));
            }
            Self::Parts { rules: [.., post], promote, .. } if self.asks_for_successor(roster) => {
                let post = post.and_then(|it| Who::try_from(it).ok());
                return with_successor(roster, promote, post.unwrap_or(Who::Anyone));
            }
            Self::Parts { rules, promote, demote } => (rules, promote, demote),
        };
        let mut policy = roster.policy().clone();
        for (rule, requested) in
            [&mut policy.add, &mut policy.remove, &mut policy.post].into_iter().zip(requested)
        {
            *rule = requested.unwrap_or(*rule);
        }
        let is_named = |it: &Peer| policy.is_admin(it.account) || promote.contains(&it.person);
        let staying =
            roster.everyone().filter(|it| is_named(it) && !departing.contains(&it.device));
        let admins = Vec::from_iter(staying.filter(|it| !demote.contains(&it.person)));
        let present = HandleSet::from_iter(admins.iter().map(|it| it.person.clone()));
        if let Some(person) = promote.iter().find(|it| !present.contains(it)) {
            return Err(Reason::UnknownDevice.because(format!("{person} is not in the group")));
        }
        if let Some(person) = unseen_admin(demote, roster) {
            return Err(Reason::UnknownDevice.because(format!("{person} is not in the group")));
        }
        if admins.is_empty() {
            return Err(Reason::Forbidden.because("that would leave the group with no admin"));
        }
        policy.admins.retain(|account| admins.iter().any(|it| it.account == *account));
        for Peer { account, .. } in admins {
            if !policy.is_admin(account) {
                policy.admins.push(account);
            }
        }
        Policy::of(&policy.to_extensions())
    }

    /// Whether the part of the group context that it is about differs between these.
    pub(in crate::group) fn is_touched(&self, before: &Roster, after: &Roster) -> bool {
        match self {
            Self::Label(_) => before.label_digests() != after.label_digests(),
            _ => before.policy() != after.policy(),
        }
    }

    /// Whether making this edit would undo what took that part from `before` to `after`.
    pub(in crate::group) fn would_undo(&self, before: &Roster, after: &Roster) -> bool {
        match self {
            Self::Label(texts) => {
                let (old, new) = (before.label_digests(), after.label_digests());
                let mut halves = texts.halves().into_iter().zip(old.halves()).zip(new.halves());
                halves
                    .any(|((text, old), new)| old != new && text.is_some_and(|it| !it.matches(new)))
            }
            Self::Whole(policy) => policy != after.policy(),
            Self::Succession | Self::Successor(_) | Self::Elder { .. } => {
                self.holds_in(before) && !self.holds_in(after)
            }
            Self::Parts { rules: requested, promote, demote } => {
                let mut rules = requested.iter().zip(rules(before).into_iter().zip(rules(after)));
                let (old, new) = (admins(before), admins(after));
                rules.any(|(requested, (old, new))| old != new && *requested == Some(old))
                    || old.difference(&new).any(|it| promote.contains(it))
                    || new.difference(&old).any(|it| demote.contains(it))
            }
        }
    }

    /// Whether it promotes somebody who goes.
    pub(in crate::group) fn is_voided_by(&self, loss: &Loss) -> bool {
        matches!(self, Self::Parts { promote, .. } if promote.contains(&loss.peer.person))
            && loss.is_last
    }
}

/// If the last admin is leaving with her last device, the first of these people whom the restart seated, and who stays.
fn elder(
    leaver: AccountId,
    elders: &[AccountId],
    roster: &Roster,
    departing: &BTreeSet<DeviceId>,
) -> Option<AccountId> {
    let roll = roster.roll();
    let mut admins = roster.policy().admins.iter().filter(|it| roll.contains(**it));
    let is_last = admins.next() == Some(&leaver)
        && admins.next().is_none()
        && roll.place(leaver)?.devices.len() == 1;
    let stays = |account: &AccountId| {
        let place = roll.place(*account).filter(|it| it.since <= 1 && *account != leaver);
        place.is_some_and(|it| it.devices.iter().any(|it| !departing.contains(it)))
    };
    elders.iter().copied().find(stays).filter(|_| is_last)
}

fn rules(roster: &Roster) -> [i32; 3] {
    let Policy { add, remove, post, .. } = *roster.policy();
    [add, remove, post]
}

/// One of these people who may be an admin that the founder listed, and that has yet to be added.
/// A policy names accounts, and only the roll says whose an account is.
fn unseen_admin<'a>(people: &'a HandleSet, roster: &Roster) -> Option<&'a String> {
    let policy = roster.policy();
    let is_awaiting = || policy.admins.iter().any(|admin| !roster.roll().contains(*admin));
    people
        .iter()
        .find(|person| is_awaiting() && roster.everyone().all(|it| !selects(person, &it.person)))
}

/// The handles of the admins who are on the roll.
fn admins(roster: &Roster) -> BTreeSet<String> {
    roster
        .everyone()
        .filter(|it| roster.policy().is_admin(it.account))
        .map(|it| it.person)
        .collect()
}

/// The policy of a late succession with no closure, if that would promote this person.
fn with_successor(roster: &Roster, person: &HandleSet, post: Who) -> Result<Policy, Denial> {
    let forbidden = |why| Reason::Forbidden.because(why);
    let next = roster.policy().with_late_successor(roster.public(), None, post);
    let next = next.ok_or_else(|| forbidden("the group awaits no successor".into()))?;
    match roster.everyone().find(|it| next.is_admin(it.account)).map(|it| it.person) {
        Some(heir) if !person.contains(&heir) => Err(forbidden(format!(
            "only {heir}, who has been a member for longest, can succeed the last admin"
        ))),
        _ => Ok(next),
    }
}
