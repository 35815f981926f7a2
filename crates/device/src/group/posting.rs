//! Posting, as far as the [`permit`] allows.
//!
//! The group's state is reduced to [`SendFacts`] here and nowhere else. Posting and telling the user
//! why a message waits both ask the permit about those facts, so they cannot disagree.

use hawser_protocol::GroupId;

use super::Group;
use super::membership::member::Member;
use super::send::permit::{Blocked, Class, Right, SendFacts, may_queue, permit};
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
        if let Some(member) = self.standing.member_mut() {
            let may_post = facts.right >= Right::Post;
            member.revoked.spread(self.removals.departing(), may_post, &mut self.outbox, cx);
            if may_queue(&facts, Class::Label { is_queued: false }) {
                self.name.repeat(&member.roster, &mut self.outbox, cx);
            }
        }
        let may_answer = may_queue(&facts, Class::Answer);
        let is_draining = self.recovering().speak(may_answer, cx);
        self.outbox.set_draining(is_draining);
        let first = self.outbox.first();
        if let Some(member) = self.standing.member_mut() {
            let is_waiting = self.recovery.is_waiting();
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
        self.outbox.messages().filter_map(move |pending| {
            let class = pending.class(&device.uploads.clearance(group, pending.id));
            let Class::User(_) = class else { return None };
            let own = permit(&facts, class).err().and_then(Blocked::wait);
            earlier = earlier.into_iter().chain(own).min();
            Some((pending.id, earlier))
        })
    }

    /// Whether a member is revoked, or may be, or this device has asked for that.
    pub(super) fn awaits_revocation(&self) -> bool {
        let has_suspect = |it: &Member| {
            !(it.revoked.is_empty() && it.unlisted.is_empty()) || self.checks.has_invalid_member()
        };
        self.standing.member().is_some_and(has_suspect) || self.removals.is_revoking()
    }

    fn send_facts(&self, device: &Context) -> SendFacts {
        let member = self.standing.member();
        SendFacts {
            is_offline: !device.connected || device.is_relay_silent,
            is_paused: self.is_paused(),
            is_rolled_back: self.feed.is_refused(),
            is_unconfirmed: self.doubt.is_unconfirmed(),
            is_creating: member.is_some_and(|it| it.metadata.creating),
            lacks_keys: member.is_none() || self.doubt.is_open(),
            has_backlog: !self.is_caught_up(),
            may_be_copy: member.is_some_and(|it| it.metadata.copied),
            has_revoked_member: self.awaits_revocation(),
            has_departing_member: !self.removals.departing().is_empty(),
            first_change: self.intents.first_hold(),
            is_checking_members: self.checks.awaits_attestation(),
            is_seating: self.seating.is_under_way(),
            right: self.right(device),
            may_lose_right: self.intents.is_restricting_posts(),
        }
    }

    fn right(&self, device: &Context) -> Right {
        let Some(roster) = self.roster() else { return Right::None };
        let (policy, account) = (roster.policy(), device.identity.account());
        if policy.is_admin(account) {
            Right::Moderate
        } else if policy.may_post(account) {
            Right::Post
        } else if self.outbox.first().is_some() && self.removals.may_come_to_post(roster) {
            Right::Undecided
        } else {
            Right::None
        }
    }

    /// Brings up to date what is known against the members, before anything is encrypted for them.
    pub(super) fn check_members(&mut self, cx: &mut Scope) {
        let Some(member) = self.standing.member_mut() else { return };
        member.revoked.refresh(&member.roster, cx);
        let is_writing = self.outbox.first().is_some()
            || self.recovery.owes_answer(cx.device.now_ms)
            || self.name.deadline().is_some()
            || self.intents.renames().next().is_some();
        member.unlisted.refresh(&member.roster, is_writing, self.feed.cursor(), cx);
        self.checks.advance(&member.roster, is_writing, self.feed.read_ms(), cx);
    }
}
