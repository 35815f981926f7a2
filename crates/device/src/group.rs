//! A device's part in one group.
//!
//! Notices and commands only change state. [`Group::advance`] then compares that state with what
//! the relay has been told, and sends the difference. So a retry, a reconnection and a restart
//! are all the same thing: forgetting what was told.

mod changes;
mod checks;
mod consent;
mod delayed_message;
mod delivery;
mod dispatch;
mod draft;
mod log;
mod membership;
mod planted;
mod posting;
mod recovery;
mod refusals;
mod saved;
mod send;
mod turns;
mod view;

use bytes::Bytes;
use hawser_protocol::wire::{Follow, Reason, Who};
use hawser_protocol::{Denial, DeviceId};

use crate::base::consent::Consent;
use crate::base::error::CommandError;
use crate::base::event::{GroupEvent, MessageId};
use crate::base::intent::{Intent, IntentId};
use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;
use crate::trust::roster::Roster;
pub(crate) use changes::asked::Asked;
use changes::claims::Claims;
use changes::intents::{IntentKind, Intents};
use changes::name::Name;
pub(crate) use changes::name::founding_texts;
use changes::pending_commits::PendingCommits;
use changes::pending_removals::PendingRemovals;
use checks::MemberChecks;
use checks::blame::Blame;
use checks::senders::Senders;
use checks::unverified_rejoin::TreeDoubt;
use log::breaker::Breaker;
use log::feed::Feed;
use log::prefetch::Prefetch;
pub(crate) use log::read_ahead::ReadAhead;
use log::sent_ahead::SentAhead;
use membership::seats::Seats;
use membership::{Membership, Standing};
use recovery::EpochRecovery;
pub(crate) use send::content::Content;
use send::outbox::Outbox;
use turns::Turns;
pub use view::{GroupView, Status};

/// No seat begins with this epoch.
const NO_EPOCH: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct Group {
    name: Name,
    pub(crate) consent: Consent,
    standing: Standing,
    feed: Feed,
    prefetch: Prefetch,
    sent_ahead: SentAhead,
    seats: Seats,
    removals: PendingRemovals,
    blame: Blame,
    breaker: Breaker,
    senders: Senders,
    checks: MemberChecks,
    doubt: TreeDoubt,
    recovery: EpochRecovery,
    outbox: Outbox,
    intents: Intents,
    claims: Claims,
    turns: Turns,
    seating: membership::seating::Seating,
    pending_commits: PendingCommits,
}

impl Group {
    pub(crate) fn send(
        &mut self,
        content: Content,
        cx: &mut Scope,
    ) -> Result<MessageId, CommandError> {
        self.check_may_write(self.outbox.is_full(), cx)?;
        let id = self.outbox.push(content, self.intents.last_id(), cx);
        self.outbox.date_newest(cx);
        if let Some(hold) = self.hold(id, cx.group, cx.device) {
            cx.event(GroupEvent::Held { id, hold });
        }
        Ok(id)
    }

    /// The messages that were held for a removal that has failed must not go.
    fn fail_held(&mut self, cx: &mut Scope) {
        if let Some((intent, denial)) = self.intents.take_failed_removal() {
            self.outbox.withdraw_if(|pending| intent <= pending.after, &denial, cx);
        }
    }

    pub(crate) fn dismiss_failed_removal(&mut self, cx: &mut Scope) {
        self.intents.dismiss_failure(cx);
    }

    fn is_leaving(&self, me: DeviceId) -> bool {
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
        let aim = changes::intents::IntentKind::from(intent);
        if matches!(aim, changes::intents::IntentKind::Leave) {
            self.replace_old_rule(cx);
        }
        let asked = self.position_of(aim.takes_access(), cx);
        Ok(self.intents.push(aim, asked, self.outbox.last_id(), cx))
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
        if self.intents.is_failure_untold() { Err(CommandError::RemovalFailed) } else { Ok(()) }
    }

    fn check_open(&self, full: bool) -> Result<(), CommandError> {
        if self.status() == Status::Removed && !self.seats.may_have_next() {
            return Err(CommandError::NotAMember);
        }
        if full { Err(CommandError::OutboxFull) } else { Ok(()) }
    }

    /// Starts afresh on a new connection. Returns the cursor to follow, if the Hello has room.
    pub(crate) fn greet(&mut self, has_room: bool, cx: &Scope) -> Option<Follow> {
        self.feed.reconnect();
        self.prefetch.reconnect();
        self.feed.note_sent_ahead(self.sent_ahead.stamp());
        self.seating.end();
        self.intents.reconnect();
        self.turns.reconnect();
        self.rewind();
        self.repeats().into_iter().for_each(RetryTimer::reset);
        self.breaker.expire(cx.device.now_ms);
        match self.standing.membership() {
            _ if self.is_paused() || !has_room => None,
            Membership::Member(member) if member.metadata.creating => None,
            Membership::Member(_) | Membership::Watching(_) => Some(self.feed.follow(cx)),
            Membership::Invited | Membership::Lost { .. } | Membership::Removed => None,
        }
    }

    /// Forgets which requests have been sent, so that the unanswered ones are sent again.
    pub(crate) fn rewind(&mut self) {
        if !self.feed.has_head() {
            self.feed.restart();
        }
        self.seats.rewind();
        self.recovery.rewind();
        self.prefetch.rewind();
        self.outbox.reroute();
        self.claims.rewind();
        self.turns.rewind();
        self.seating.rewind();
        self.intents.rewind();
    }

    /// The relay was stalled, so it has not been ignoring the group's requests.
    pub(crate) fn excuse_silence(&mut self) {
        self.repeats().into_iter().for_each(RetryTimer::excuse);
    }

    /// A chunk has come, of a tree or of a record that all the group's others are behind.
    pub(crate) fn postpone_repeats(&mut self, now_ms: u64) {
        self.repeats().into_iter().for_each(|repeat| repeat.postpone(now_ms));
    }

    /// Sends whatever is now needed and has not been sent.
    pub(crate) fn advance(&mut self, cx: &mut Scope) {
        self.absorb_sent_ahead(cx);
        self.feed.report(cx);
        if self.roster().is_some() {
            self.checks.follow_log(cx);
        }
        self.fail_held(cx);
        self.removals.review_revocations(self.standing.roster(), cx);
        if self.is_paused() {
            self.pause(cx);
        } else if cx.device.connected {
            self.make_requests(cx);
        }
        let is_caught_up = self.is_caught_up();
        self.recovering().expire(is_caught_up, cx);
        let idle = cx.device.connected && self.is_idle();
        self.breaker.review(self.feed.cursor(), idle, cx);
    }

    fn make_requests(&mut self, cx: &mut Scope) {
        self.fetch_commits(cx);
        // No record would ever confirm a leave from a log that has been rolled back.
        if self.feed.is_refused() && self.roster().is_some() && self.intents.has_leave() {
            self.decline(cx);
        }
        self.seek_seat(cx);
        // A member first reads the log, which may have the notes that it would post.
        if self.is_caught_up() || matches!(self.standing.membership(), Membership::Removed) {
            self.recovery.exchange_gap_notes(cx);
        }
        if !self.is_caught_up() {
            return self.send_removals_early(cx);
        }
        self.prefetch.end_lookahead();
        self.feed.note_caught_up(cx);
        self.doubt.ask_user(self.standing.roster(), cx);
        if self.standing.skipped().is_none()
            && self.roster().is_some_and(|it| self.intents.need_fresh_roster(it))
        {
            self.intents.note_follow();
            self.feed.restart();
            return self.feed.advance(cx);
        }
        if self.doubt.is_open() {
            self.review_removals(cx);
            return self.stand_aside(cx);
        }
        if let Some(roster) = self.standing.watched() {
            let keyed_epoch = roster.epoch() + u64::from(!self.pending_commits.is_empty());
            self.intents.begin_rotations(roster, keyed_epoch, cx);
            self.review_removals(cx);
        }
        if let Some(member) = self.standing.member_mut() {
            self.turns.review_summons(member.roster.epoch());
            if self.seating.advance(member.roster.epoch(), self.outbox.last_sequence(), cx) {
                self.outbox.rewind();
            }
            self.check_members(cx);
            self.review_intents(cx);
        }
        if self.post_messages(cx) {
            // Pending messages have failed, and a leave may have been waiting for them.
            return self.make_requests(cx);
        }
        self.take_turns(cx);
        if hawser_protocol::planted("fork") {
            self.take_own_commit_for_granted(cx);
        }
    }

    /// Whether the device is reading the log, and has all that it held on connecting.
    pub(crate) fn is_caught_up(&self) -> bool {
        match self.standing.membership() {
            // This relay lags behind the one through which messages were sent ahead.
            _ if self.sent_ahead.epoch() > self.roster().map(Roster::epoch) => false,
            Membership::Member(member) => !member.metadata.creating && self.feed.is_caught_up(),
            Membership::Watching(_) => {
                self.standing.skipped().is_none() && self.feed.is_caught_up()
            }
            Membership::Invited | Membership::Lost { .. } | Membership::Removed => false,
        }
    }

    /// Whether the device has only heard of the group, and has nothing of its own in it.
    pub(crate) fn is_blank(&self) -> bool {
        matches!(self.standing.membership(), Membership::Invited) && !self.has_operations()
    }

    /// Whether the user is waiting for something here, and not the other way round.
    pub(crate) fn has_operations(&self) -> bool {
        let queued = self.outbox.first().is_some() || !self.intents.is_empty();
        let can_go = !self.doubt.is_unconfirmed() || self.intents.has_removal();
        (queued && can_go && !self.feed.is_refused())
            || matches!(self.standing.membership(), Membership::Member(member) if member.metadata.creating)
    }

    /// Whether there is nothing to wait for: the group is idle, or has been set aside.
    pub(crate) fn is_settled(&self) -> bool {
        let is_set_aside =
            self.consent.blocks() || (self.breaker.is_open() && self.breaker.is_persistent());
        (self.is_idle() || is_set_aside) && self.recovery.wanted_page().is_none()
    }

    /// Whether nothing is needed from the relay.
    fn is_idle(&self) -> bool {
        !(self.has_operations() || self.recovery.is_asking() || self.feed.has_turned_back())
            && match *self.standing.membership() {
                Membership::Member(_) | Membership::Watching(_) if self.feed.is_refused() => true,
                Membership::Member(_) if self.checks.awaits_adder() && !self.doubt.is_open() => {
                    false
                }
                Membership::Member(_) if self.seating.is_under_way() && !self.doubt.is_open() => {
                    false
                }
                Membership::Member(_) => self.is_caught_up() && !self.turns.is_asking(),
                Membership::Watching(_) if self.doubt.is_unconfirmed() => {
                    self.is_caught_up() && !self.turns.is_asking()
                }
                Membership::Invited | Membership::Removed => !self.seats.has_offer(),
                Membership::Watching(_) | Membership::Lost { .. } => false,
            }
    }

    /// When [`Self::expire`] next has something to do.
    pub(crate) fn deadline(&mut self, now_ms: u64) -> Option<u64> {
        let member_ms = match self.standing.membership() {
            Membership::Member(member) => {
                let checks = [member.revoked.deadline(), member.unlisted.deadline()];
                let times = [member.rotate_ms, self.recovery.due_ms(), self.name.deadline()]
                    .into_iter()
                    .chain(checks);
                times.flatten().filter(|time_ms| *time_ms > now_ms).min()
            }
            Membership::Removed => self.recovery.due_ms().filter(|time_ms| *time_ms > now_ms),
            _ => None,
        };
        let follow_ms = self.feed.put_off_ms(now_ms);
        let gaps_ms = [self.recovery.retry_ms(now_ms), follow_ms];
        let member_ms = gaps_ms.into_iter().flatten().chain(member_ms).min();
        let query_ms = self.intents.queries().deadline().filter(|time_ms| *time_ms > now_ms);
        let seat_ms = self.prefetch.later_seat_deadline();
        let others = [member_ms, query_ms, seat_ms, self.breaker.deadline()];
        self.repeats().map(|repeat| repeat.deadline()).into_iter().chain(others).flatten().min()
    }

    /// Forgets the requests that have waited too long. Returns the most repeats in a row that
    /// the relay has now ignored.
    pub(crate) fn expire(&mut self, now_ms: u64) -> u8 {
        self.breaker.expire(now_ms);
        self.prefetch.expire(now_ms);
        let mut silences = 0;
        if self.feed.repeat.expire(now_ms) {
            self.feed.restart();
            self.seats.rewind();
            silences = self.feed.repeat.silences();
        }
        if self.outbox.repeat.expire(now_ms) {
            self.outbox.rewind();
            silences = silences.max(self.outbox.repeat.silences());
        }
        if self.claims.repeat.expire(now_ms) {
            self.claims.rewind();
        }
        if self.turns.repeat.expire(now_ms) {
            self.turns.rewind();
        }
        if self.seating.repeat.expire(now_ms) {
            self.seating.rewind();
        }
        silences
    }

    fn repeats(&mut self) -> [&mut RetryTimer; 6] {
        let Self { feed, prefetch: Prefetch { repeat, .. }, outbox, claims, turns, .. } = self;
        let seating = &mut self.seating.repeat;
        [
            &mut feed.repeat,
            repeat,
            &mut outbox.repeat,
            &mut claims.repeat,
            &mut turns.repeat,
            seating,
        ]
    }

    fn roster(&self) -> Option<&Roster> {
        self.standing.roster()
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
    ) -> bool {
        self.outbox.revise(id, payload, is_paused, cx)
    }

    pub(crate) fn date_changes(&mut self, cx: &mut Scope) {
        self.outbox.date_changes(cx);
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

    pub(in crate::group) fn ask_for_successor(&mut self, cx: &mut Scope) {
        let asked = self.position_of(false, cx);
        self.intents.ask_for_successor(asked, cx);
    }
}
