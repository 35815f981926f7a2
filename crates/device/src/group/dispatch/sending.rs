//! Queuing what the user asks for, and posting it as far as the [`permit`] allows.
//!
//! The group's state is reduced to [`SendFacts`] here and nowhere else. Posting and telling the user
//! why a message waits both ask the permit about those facts, so they cannot disagree.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_protocol::restart::Fact;
use hawser_protocol::wire::{Grant, Reason, Who};
use hawser_protocol::{Denial, DeviceId, GroupId};

use crate::base::error::CommandError;
use crate::base::event::{Failure, GroupEvent, MessageId};
use crate::base::intent::{Hold, Intent, IntentId};
use crate::base::peer::Peer;
use crate::base::restart::Suspicion;
use crate::base::wait::Wait;
use crate::context::{Context, Scope};
use crate::group::Group;
use crate::group::changes::asked::Asked;
use crate::group::changes::edit::Edit;
use crate::group::changes::intents::IntentKind;
use crate::group::membership::member::Member;
use crate::group::send::content::Content;
use crate::group::send::permit::{Blocked, Class, Right, SendFacts, may_queue, permit};
use crate::group::view::Status;
use crate::trust::roster::Roster;

impl Group {
    pub(crate) fn send(
        &mut self,
        content: Content,
        cx: &mut Scope,
    ) -> Result<MessageId, CommandError> {
        self.check_may_write(self.outbox.is_full(), cx)?;
        let content = content.proved(&cx.device.identity, cx.group, self.feed.cursor());
        let id = self.outbox.push(content, self.intents.last_id(), cx);
        self.outbox.date_newest(cx);
        if let Some(hold) = self.hold(id, cx.group, cx.device) {
            cx.event(GroupEvent::Held { id, hold });
        }
        Ok(id)
    }

    pub(in crate::group) fn can_send_aside(&self, device: &Context) -> bool {
        // Members are looked up only once something is queued, so an aside cannot wait for that.
        let facts = || SendFacts {
            is_checking_members: false,
            has_revoked_member: self.standing.member().is_some_and(|it| !it.revoked.is_empty()),
            ..self.send_facts(device)
        };
        self.status() == Status::Member
            && self.consent.request().is_none()
            && !(self.is_leaving(device.id) || self.is_deserted())
            && self.outbox.has_room_ahead()
            && may_queue(&facts(), Class::Answer)
    }

    pub(crate) fn send_aside(&mut self, bytes: Bytes, cx: &mut Scope) -> bool {
        self.can_send_aside(cx.device) && self.outbox.push_ahead(Content::Aside(bytes), cx)
    }

    pub(crate) fn expect_message(&mut self, cx: &Scope) {
        self.turns.expects_message =
            self.right(cx.device) >= Right::Post && !self.is_leaving(cx.device.id);
    }

    /// The messages that were held for a removal that has failed must not go.
    pub(in crate::group) fn fail_held(&mut self, cx: &mut Scope) {
        if let Some((intent, denial)) = self.intents.take_failed_removal() {
            self.outbox.withdraw_if(|pending| intent <= pending.after, &denial, cx);
        }
    }

    pub(crate) fn dismiss_failed_removal(&mut self, cx: &mut Scope) {
        self.intents.dismiss_failure(cx);
    }

    pub(in crate::group) fn is_leaving(&self, me: DeviceId) -> bool {
        self.removals.is_departing(me) || self.intents.has_leave()
    }

    /// Has a blank take the place of a queued message.
    pub(crate) fn withdraw(&mut self, id: MessageId, denial: Denial, cx: &mut Scope) {
        self.outbox.withdraw(id, denial, cx);
    }

    /// Whether another copy of the device may have sent a message, in records that this one has not read.
    pub(crate) fn may_be_sent_by_copy(&self, id: MessageId) -> bool {
        let has_read_all = self.standing.member().is_some() && self.is_caught_up();
        self.outbox.is_shared(id) && !has_read_all
    }

    pub(crate) fn is_unposted(&self, id: MessageId) -> bool {
        self.outbox.is_unposted(id)
    }

    pub(crate) fn means_to_send(&self, id: MessageId) -> bool {
        self.outbox.means_to_send(id)
    }

    pub(crate) fn revise(
        &mut self,
        id: MessageId,
        payload: Bytes,
        is_paused: bool,
        cx: &mut Scope,
    ) -> Result<bool, CommandError> {
        if self.intents.is_failure_untold() && self.outbox.is_writing(id, &payload, is_paused) {
            return Err(CommandError::RemovalFailed);
        }
        Ok(self.outbox.revise(id, payload, is_paused, self.intents.last_id(), cx))
    }

    pub(crate) fn date_changes(&mut self, cx: &mut Scope) {
        self.outbox.date_changes(cx);
    }

    pub(crate) fn request_change(
        &mut self,
        intent: Intent,
        cx: &mut Scope,
    ) -> Result<IntentId, CommandError> {
        self.check_open(self.intents.is_full())?;
        let is_in_vain = match intent {
            Intent::Leave => false,
            // A removal goes ahead of a leave that is still queued.
            Intent::Remove(_) | Intent::RemovePeople(_) => self.removals.is_departing(cx.device.id),
            _ => self.is_leaving(cx.device.id),
        };
        if is_in_vain {
            return Err(CommandError::Leaving);
        }
        let aim = IntentKind::from(intent);
        if matches!(aim, IntentKind::Leave) {
            self.replace_old_rule(cx);
            self.promote_elder(cx);
        }
        let asked = self.position_of(aim.takes_access(), cx);
        Ok(self.intents.push(aim, asked, self.outbox.last_id(), cx))
    }

    /// Holds messages for these members. If it is sure that they had gone, and the user may remove them, that is asked for.
    pub(crate) fn suspect(
        &mut self,
        suspects: Vec<(Peer, Suspicion)>,
        is_sure: bool,
        cx: &mut Scope,
    ) {
        let me = cx.device.identity.account();
        let may_remove = |it: &Roster| it.may_moderate(me) || it.policy().remove() != Who::Admins;
        if is_sure && self.roster().is_some_and(may_remove) {
            let with = |why| suspects.iter().filter(move |it| it.1 == why).map(|it| &it.0);
            let devices = with(Suspicion::RemovedDevice).map(|it| it.device).collect();
            let people = with(Suspicion::RemovedPerson).map(|it| it.person.clone()).collect();
            self.cast_out(devices, people, cx);
        }
        self.seats.suspects.set(suspects, cx);
    }

    /// Asks for the removal of those for whom none is queued. Nobody waits for it, so if it fails,
    /// nothing is sent until the user has been told.
    pub(crate) fn cast_out(
        &mut self,
        mut devices: Vec<DeviceId>,
        mut people: Vec<String>,
        cx: &mut Scope,
    ) {
        let going = BTreeSet::from_iter(self.intents.going());
        devices.retain(|it| !going.contains(&Fact::Seat(*it).code()));
        people.retain(|it| !going.contains(&Fact::Person(it).code()));
        let removals = [
            (!devices.is_empty()).then_some(Intent::Remove(devices)),
            (!people.is_empty()).then_some(Intent::RemovePeople(people)),
        ];
        for removal in removals.into_iter().flatten() {
            if let Ok(id) = self.request_change(removal, cx) {
                self.intents.leave_unawaited(id);
            }
        }
    }

    pub(crate) fn rename(&mut self, edit: &str, cx: &mut Scope) -> Result<IntentId, CommandError> {
        if self.roster().is_some_and(|it| !it.may_rename(cx.device.id)) {
            return Err(Reason::Forbidden.because("only admins may rename the group").into());
        }
        self.check_may_write(self.intents.is_full(), cx)?;
        let asked = self.position_of(false, cx);
        Ok(self.intents.push_rename(edit, asked, self.outbox.last_id(), cx))
    }

    fn check_may_write(&self, full: bool, cx: &Scope) -> Result<(), CommandError> {
        self.check_open(full)?;
        if self.is_leaving(cx.device.id) {
            return Err(CommandError::Leaving);
        }
        if self.is_deserted() {
            return Err(CommandError::NotAMember);
        }
        if self.intents.is_failure_untold() { Err(CommandError::RemovalFailed) } else { Ok(()) }
    }

    fn check_open(&self, full: bool) -> Result<(), CommandError> {
        if self.status() == Status::Removed && !self.seats.may_have_next() {
            return Err(CommandError::NotAMember);
        }
        if full { Err(CommandError::OutboxFull) } else { Ok(()) }
    }

    /// An earlier release saved the group. What that one could not get past, this one may.
    pub(crate) fn note_upgrade(&mut self, cx: &mut Scope) {
        self.breaker.forget_failures(cx);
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
            self.intents.push(IntentKind::SUCCESSION, asked, self.outbox.last_id(), cx);
        }
    }

    /// Members take all whom a restart has seated for equals, so the last admin names her successor herself.
    fn promote_elder(&mut self, cx: &mut Scope) {
        let Some(elders) = self.seats.continuation.elders.clone() else { return };
        let leaver = cx.device.identity.account();
        // Only the backlog shows whether she is the last.
        if self.roster().is_some_and(|it| it.policy().is_admin(leaver))
            && !self.is_leaving(cx.device.id)
        {
            let edit = Edit::Elder { leaver, elders };
            let asked = self.position_of(false, cx);
            self.intents.push(IntentKind::Policy(edit), asked, self.outbox.last_id(), cx);
        }
    }

    pub(in crate::group) fn ask_for_successor(&mut self, cx: &mut Scope) {
        let asked = self.position_of(false, cx);
        self.intents.ask_for_successor(asked, cx);
    }

    /// Where in the log an intent stands that is made now.
    pub(in crate::group) fn position_of(&self, takes_access: bool, cx: &Scope) -> Asked {
        let offered = self.seats.last_offer().map_or(0, |(record, _)| record.saturating_add(1));
        let position = self.feed.known_end().max(offered).max(self.intents.queries().known_end);
        let mut asked = Asked::on_present_links(position, cx.device);
        if self.is_paused() || (!takes_access && cx.device.connected && self.feed.has_head()) {
            asked.fix();
        }
        asked
    }

    /// Whether the device can tell who is a member, and may spend anything on the group.
    pub(crate) fn can_add_sibling(&self) -> bool {
        self.roster().is_some() && !self.consent.blocks() && !self.awaits_direct_seat()
    }

    pub(crate) fn is_founded_by(&self, device: DeviceId) -> bool {
        self.roster().and_then(|it| it.member(device)).is_some_and(|it| it.since().0 == 0)
    }

    pub(crate) fn is_due(&self, grant: &Grant, time_ms: u64) -> bool {
        self.roster().is_some_and(|it| it.roll().is_due(grant, time_ms))
    }

    /// Queues the addition, unless this device is leaving. It yields to every removal that is unread.
    pub(crate) fn add_sibling(&mut self, other: DeviceId, cx: &mut Scope) -> Option<IntentId> {
        let (aim, asked) = (Intent::Add(vec![other]).into(), Asked::at(self.feed.cursor()));
        let is_staying = !self.is_leaving(cx.device.id);
        is_staying.then(|| self.intents.push(aim, asked, self.outbox.last_id(), cx))
    }

    /// Queues what the device has to say of its own accord, and posts all that may go. What is known
    /// against the members must be [up to date](Self::check_members).
    ///
    /// Returns whether pending messages have failed.
    pub(in crate::group) fn post_messages(&mut self, cx: &mut Scope) -> bool {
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
    pub(in crate::group) fn hold(
        &self,
        id: MessageId,
        group: GroupId,
        device: &Context,
    ) -> Option<Hold> {
        let pending = self.outbox.pending(id)?;
        let class = pending.class(&device.uploads.clearance(group, id));
        permit(&self.send_facts(device), class).err()?.wait()?.hold()
    }

    /// Each of the user's queued messages, and what it waits for. They go in order, so one waits for
    /// whatever an earlier one does.
    pub(in crate::group) fn waits<'a>(
        &'a self,
        group: GroupId,
        device: &'a Context,
    ) -> impl Iterator<Item = (MessageId, Option<Wait>)> + use<'a> {
        let (facts, mut earlier) = (self.send_facts(device), self.outbox.obstacle());
        self.outbox.messages().filter_map(move |pending| {
            let class = pending.class(&device.uploads.clearance(group, pending.id));
            let Class::User(_) = class else { return None };
            let own = permit(&facts, class).err().and_then(Blocked::wait).map(|wait| match wait {
                // The user has asked for no addition: that is how a direct conversation starts.
                Wait::Addition if group.is_direct() && facts.is_offline => Wait::Offline,
                wait => wait,
            });
            earlier = earlier.into_iter().chain(own).min();
            Some((pending.id, earlier))
        })
    }

    /// Whether a member is revoked, or may be, or this device has asked for that.
    pub(in crate::group) fn awaits_revocation(&self) -> bool {
        let has_suspect = |it: &Member| {
            !(it.revoked.is_empty() && it.unlisted.is_empty()) || self.checks.has_invalid_member()
        };
        self.standing.member().is_some_and(has_suspect) || self.removals.is_revoking()
    }

    fn send_facts(&self, device: &Context) -> SendFacts {
        let member = self.standing.member();
        SendFacts {
            is_offline: !device.connected || device.link.is_relay_silent,
            is_paused: self.is_paused(),
            is_rolled_back: self.feed.is_refused(),
            is_unconfirmed: self.doubt.is_unconfirmed() || !self.seats.suspects.is_empty(),
            is_creating: member.is_some_and(|it| it.metadata.creating),
            is_starting_direct: self.is_starting_direct(),
            lacks_keys: member.is_none() || self.doubt.is_open(),
            has_backlog: !self.is_caught_up(),
            may_be_copy: member.is_some_and(|it| it.metadata.copied),
            has_revoked_member: self.awaits_revocation(),
            has_departing_member: !self.removals.departing().is_empty(),
            first_removal: self.intents.first_removal(),
            first_addition: self.intents.first_addition(),
            is_checking_members: self.checks.awaits_attestation(),
            is_seating: self.seating.is_under_way(),
            lacks_peer: self.roster().is_some_and(|it| it.lacks_peer()),
            awaits_seat: self.awaits_direct_seat(),
            right: self.right(device),
            may_lose_right: self.intents.is_restricting_posts(),
        }
    }

    fn right(&self, device: &Context) -> Right {
        let Some(roster) = self.roster() else { return Right::None };
        let (policy, account) = (roster.policy(), device.identity.account());
        if roster.may_moderate(account) {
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
    pub(in crate::group) fn check_members(&mut self, cx: &mut Scope) {
        let Some(member) = self.standing.member_mut() else { return };
        member.revoked.refresh(&member.roster, cx);
        let is_writing = self.outbox.first().is_some()
            || self.turns.expects_message
            || self.recovery.owes_answer(cx.device.now_ms)
            || self.name.deadline().is_some()
            || self.intents.renames().next().is_some();
        member.unlisted.refresh(&member.roster, is_writing, self.feed.cursor(), cx);
        self.checks.advance(&member.roster, is_writing, self.feed.read_ms(), cx);
        self.turns.expects_message &= member.metadata.copied || self.checks.awaits_attestation();
    }

    pub(super) fn fail_frozen_messages(&mut self, why: Denial, cx: &mut Scope) {
        if self.outbox.first().is_some() {
            // Any program that is opened again may be a copy, but no copy has sent anything since the loss.
            self.outbox.forget_copies();
            self.outbox.fail_all(&Failure::Unknown, &Failure::Refused(why), cx);
        }
    }
}
