//! Posting, as far as the [`permit`] allows.
//!
//! The group's state is reduced to [`SendFacts`] here and nowhere else. Posting and telling the user
//! why a message waits both ask the permit about those facts, so they cannot disagree.

use hawser_protocol::GroupId;

use super::send::permit::{Blocked, Class, Right, SendFacts, may_queue, permit};
use super::{Group, Membership};
use crate::base::event::MessageId;
use crate::base::intent::Hold;
use crate::base::wait::Wait;
use crate::context::{Context, Scope};

impl Group {
    /// Queues what the device has to say of its own accord, and posts all that may go. What is known
    /// against the members must be [up to date](Self::check_members).
    ///
    /// Returns whether pending messages have failed.
    pub(super) fn post_messages(&mut self, cx: &mut Scope) -> bool {
        let facts = self.send_facts(cx.device);
        if let Membership::Member(member) = &mut self.membership {
            let may_post = facts.right >= Right::Post;
            member.revoked.spread(&self.departing, may_post, &mut self.outbox, cx);
            if may_queue(&facts, Class::Label { is_queued: false }) {
                self.name.repeat(&member.roster, &mut self.outbox, cx);
            }
        }
        let may_answer = may_queue(&facts, Class::Answer);
        self.outbox.is_draining = self.speak_for_epoch_recovery(may_answer, cx);
        let first = self.outbox.first();
        if let Membership::Member(member) = &mut self.membership {
            let is_waiting = self.delayed.is_waiting() || self.delayed.has_deposit();
            member.post(&mut self.outbox, &facts, is_waiting, cx);
        }
        self.outbox.first() != first
    }

    /// The change of members that a queued message waits for, if any.
    pub(super) fn hold(&self, id: MessageId, group: GroupId, device: &Context) -> Option<Hold> {
        let pending = self.outbox.pending(id)?;
        let class = pending.class(&device.uploads.clearance(group, id));
        permit(&self.send_facts(device), class).err()?.wait()?.hold()
    }

    /// Each of the user's queued messages, and what it waits for. They go in order, so one waits for
    /// whatever an earlier one does.
    pub(super) fn waits<'a>(
        &'a self,
        group: GroupId,
        device: &'a Context,
    ) -> impl Iterator<Item = (MessageId, Option<Wait>)> + use<'a> {
        let (facts, mut earlier) = (self.send_facts(device), None);
        self.outbox.pending_messages.iter().filter_map(move |pending| {
            let class = pending.class(&device.uploads.clearance(group, pending.id));
            let Class::User(_) = class else { return None };
            let own = permit(&facts, class).err().and_then(Blocked::wait);
            earlier = earlier.into_iter().chain(own).min();
            Some((pending.id, earlier))
        })
    }

    /// Whether a member is revoked, or may be, or this device has asked for that.
    pub(super) fn awaits_revocation(&self) -> bool {
        self.has_suspect() || self.revoking
    }

    fn send_facts(&self, device: &Context) -> SendFacts {
        let member = match &self.membership {
            Membership::Member(member) => Some(member),
            _ => None,
        };
        SendFacts {
            is_offline: !device.connected || device.is_relay_silent,
            is_paused: self.is_paused(),
            is_rolled_back: self.feed.is_refused(),
            is_unconfirmed: self.is_unconfirmed(),
            is_creating: member.is_some_and(|it| it.metadata.creating),
            lacks_keys: member.is_none() || self.unverified_rejoin.is_some(),
            has_backlog: !self.is_caught_up(),
            may_be_copy: member.is_some_and(|it| it.metadata.copied),
            has_revoked_member: self.awaits_revocation(),
            has_departing_member: !self.departing.is_empty(),
            first_change: self.intents.first_hold(),
            is_checking_members: self.awaits_attestation(),
            is_seating: self.seating.is_under_way(),
            lacks_peer: self.roster().is_some_and(|it| it.lacks_peer()),
            awaits_seat: self.awaits_direct_seat(),
            right: self.right(device),
            may_lose_right: self.is_restricting_posts(),
        }
    }

    fn right(&self, device: &Context) -> Right {
        let Some(roster) = self.roster() else { return Right::None };
        let (policy, account) = (roster.policy(), device.identity.account());
        if roster.may_moderate(account) {
            Right::Moderate
        } else if policy.may_post(account) {
            Right::Post
        } else if self.outbox.first().is_some()
            && roster.may_come_to_post(&self.departing, &self.intents.striking)
        {
            Right::Undecided
        } else {
            Right::None
        }
    }
}
