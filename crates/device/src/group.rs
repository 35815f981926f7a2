//! A device's part in one group.
//!
//! Notices and commands only change state. [`Group::advance`] then compares that state with what
//! the relay has been told, and sends the difference. So a retry, a reconnection and a restart
//! are all the same thing: forgetting what was told.

mod changes;
mod checks;
mod delayed_message;
mod delivery;
mod dispatch;
mod draft;
mod log;
mod membership;
mod recovery;
mod saved;
mod send;
mod turns;
mod view;

use hawser_protocol::GroupId;
use hawser_protocol::wire::{Follow, Refusal};

use self::changes::legacy::Inheritance;
use self::membership::continuation::Continuation;
use crate::base::consent::Consent;
use crate::base::event::{RelayMisbehaviour, Trouble};
use crate::base::intent::Intent;
use crate::base::retry_timer::RetryTimer;
use crate::context::{Context, Scope};
use crate::trust::roster::Roster;
pub(crate) use changes::asked::Asked;
use changes::claims::Claims;
use changes::intents::Intents;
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
pub(crate) use membership::continuation::Origin;
pub(crate) use membership::restart::Named;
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
        self.rewind_all_but_intents();
        self.intents.rewind();
    }

    fn rewind_all_but_intents(&mut self) {
        if !self.feed.has_head() {
            self.feed.restart();
        }
        self.seats.rewind();
        self.seats.restart.iter_mut().for_each(|it| it.rewind());
        self.recovery.rewind();
        self.prefetch.rewind();
        self.outbox.reroute();
        self.claims.rewind();
        self.turns.rewind();
        self.seating.rewind();
    }

    /// Whether it is a paused request that the user is leaving. It reads up to the leave only much later,
    /// so it goes by the relay's word for that.
    pub(in crate::group) fn is_leaving_unread(&self) -> bool {
        self.consent.blocks() && self.intents.has_leave()
    }

    /// Whether the relay has taken the device's cursor, and so has not lost the group.
    pub(crate) fn is_found_live(&self) -> bool {
        self.feed.has_head()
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
        if let Some(roster) = self.standing.roster() {
            self.seats.suspects.review(roster, cx);
            self.checks.follow_log(cx);
        }
        self.fail_held(cx);
        self.removals.review_revocations(self.standing.roster(), cx);
        self.advance_restart(cx);
        if self.is_paused() {
            self.pause(cx);
            if self.is_leaving_unread() && cx.device.connected {
                self.send_removals_early(cx);
            }
        } else if cx.device.connected {
            self.make_requests(cx);
        }
        cx.device.link.flights.set(cx.group, self.outbox.flight_weight());
        let is_caught_up = self.is_caught_up();
        self.recovering().expire(is_caught_up, cx);
        self.checks.gap.advance(cx);
        let idle = cx.device.connected && self.is_idle();
        self.breaker.review(self.feed.cursor(), idle, cx);
    }

    fn make_requests(&mut self, cx: &mut Scope) {
        self.fetch_commits(cx);
        // No record would ever confirm a leave from a log that has been rolled back.
        if self.feed.is_refused() && self.roster().is_some() && self.intents.has_leave() {
            self.restart().may_have_left = self.intents.may_be_sent();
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
        self.checks.gap.note_caught_up(self.feed.current_ms(), cx);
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
            self.advance_unadded(cx);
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

    /// Fills a group that this device has just founded in a frozen one's place.
    pub(crate) fn inherit(&mut self, heir: &Inheritance, cx: &mut Scope) {
        let devices = Vec::from_iter(heir.seated.iter().map(|it| it.device));
        let people = Vec::from_iter(heir.reserved.iter().chain(&heir.vacated).cloned());
        // It is all one intent, so that it is one commit.
        if !devices.is_empty() {
            drop(self.request_change(Intent::Add(devices), cx));
            self.intents.add_to_first(people, cx);
        } else if !people.is_empty() {
            drop(self.request_change(Intent::AddPeople(people), cx));
        }
        heir.seated.iter().for_each(|it| self.intents.learn_owner(it.device, &it.person, cx));
        self.seats.continuation.expect(heir.others.clone(), &heir.vacated, cx);
    }

    /// Goes on with that. It must come between the review of the intents and any commit.
    fn advance_unadded(&mut self, cx: &mut Scope) {
        let is_first = self.roster().is_some_and(|it| it.epoch() == 0);
        let Some(unadded) = self.seats.continuation.unadded.as_mut().filter(|it| it.is_pending)
        else {
            return;
        };
        if !is_first {
            if self.intents.is_empty() {
                self.seats.continuation.finish(cx);
            }
            return;
        }
        let mut people = self.intents.owners_in_first(self.claims.denied());
        people.retain(|it| unadded.try_by_name(it, cx));
        if !people.is_empty() {
            self.intents.add_to_first(people, cx);
            self.review_intents(cx);
        } else if self.intents.is_empty() {
            // Members take the first commit for the restart's own, so no later addition may be in it.
            drop(self.request_change(Intent::Rotate, cx));
            self.seats.continuation.finish(cx);
            self.review_intents(cx);
        }
    }

    fn is_completing_restart(&self) -> bool {
        self.seats.continuation.is_pending() && !self.doubt.is_open()
    }

    pub(crate) fn continuation(&mut self) -> &mut Continuation {
        &mut self.seats.continuation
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
        if self.awaits_other_device() {
            return !self.awaits_direct_seat() && !self.intents.is_empty();
        }
        let queued = self.outbox.first().is_some() || !self.intents.is_empty();
        let can_go = !self.is_unconfirmed() || self.intents.has_removal();
        (queued && can_go && !self.feed.is_refused())
            || matches!(self.standing.membership(), Membership::Member(member) if member.metadata.creating)
    }

    /// Whether there is nothing to wait for: the group is idle, or has been set aside.
    pub(crate) fn is_settled(&self) -> bool {
        let is_set_aside = (self.consent.blocks() && !self.awaits_leave())
            || (self.breaker.is_open() && self.breaker.is_persistent());
        (self.is_idle() || is_set_aside) && self.recovery.wanted_page().is_none()
    }

    /// Whether nothing is needed from the relay.
    fn is_idle(&self) -> bool {
        !(self.has_operations() || self.recovery.is_asking() || self.feed.has_turned_back())
            && self.seats.restart.as_ref().is_none_or(|it| !it.is_asking())
            && !self.checks.gap.is_open()
            && match *self.standing.membership() {
                Membership::Member(_) | Membership::Watching(_) if self.feed.is_refused() => true,
                Membership::Member(_) if self.awaits_direct_seat() => true,
                Membership::Member(_) if self.is_completing_restart() => false,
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
        let gaps_ms = [self.recovery.retry_ms(now_ms), self.checks.gap.deadline(now_ms), follow_ms];
        let member_ms = gaps_ms.into_iter().flatten().chain(member_ms).min();
        let query_ms = self.intents.queries().deadline().filter(|time_ms| *time_ms > now_ms);
        let seat_ms = self.prefetch.later_seat_deadline();
        let restart_ms = self.seats.restart.as_ref().and_then(|it| it.repeat.deadline());
        let others = [member_ms, query_ms, seat_ms, restart_ms, self.breaker.deadline()];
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
        if let Some(restart) = &mut self.seats.restart
            && restart.repeat.expire(now_ms)
        {
            restart.rewind();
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

    /// A paused group keeps its cursor, its keys and all that is queued, so it loses nothing that the
    /// relay still has when it resumes. To the other members the device is simply offline.
    pub(crate) fn is_paused(&self) -> bool {
        self.breaker.pauses() || self.consent.blocks()
    }

    /// Stops the group's records, and every request that would be repeated.
    fn pause(&mut self, cx: &mut Scope) {
        self.feed.unfollow(cx);
        let restart = self.seats.restart.take();
        match self.is_leaving_unread() {
            true => self.rewind_all_but_intents(),
            false => self.rewind(),
        }
        self.seats.restart = restart;
        self.repeats().into_iter().for_each(RetryTimer::reset);
    }

    /// Pauses the group while the device looks for the one that breaks its connection, or ends that.
    pub(crate) fn set_suspected(&mut self, suspected: bool) {
        self.breaker.set_suspected(suspected);
    }

    pub(crate) fn broke_connection(&self) -> bool {
        self.breaker.broke_connection()
    }

    pub(crate) fn set_aside(&mut self, trouble: Trouble, cx: &mut Scope) {
        self.breaker.trip(trouble, self.feed.cursor(), cx);
    }

    /// What the relay served at the cursor is invalid. It will be asked for again, in the end from
    /// another relay, but the alarm is raised only once.
    fn reject(&mut self, record: u64, misbehaviour: RelayMisbehaviour, cx: &mut Scope) {
        if self.breaker.trip(Trouble::Unusable(misbehaviour.to_string()), self.feed.cursor(), cx) {
            cx.alarm(record, misbehaviour);
        }
    }

    /// Tries a group that was set aside again at once.
    pub(crate) fn retry(&mut self) {
        self.breaker.half_open();
    }

    fn note_refusal(&mut self, refusal: &Refusal) {
        if self.repeats().iter().any(|repeat| repeat.is_persistent()) {
            self.breaker.note_stuck(Trouble::Refused(refusal.detail.clone()));
        }
    }

    /// Whether what is queued has to wait for hours, as behind a daily quota.
    fn is_put_off(&self) -> bool {
        self.is_over_quota() || self.seating.is_put_off() || self.outbox.is_blocked()
    }

    fn is_over_quota(&self) -> bool {
        self.outbox.repeat.is_barred_for_long() || self.turns.repeat.is_barred_for_long()
    }

    /// Whether something is queued that can be expected to go soon.
    pub(crate) fn has_prompt_work(&self) -> bool {
        let is_suspended = self.intents.is_put_off();
        let is_waiting = self.is_put_off() || self.is_waiting_for_room();
        let can_go = match is_suspended {
            true => !is_waiting && self.outbox.first().is_some(),
            false => !is_waiting && self.breaker.trouble().is_none(),
        };
        let is_removing =
            self.intents.has_removal() && (is_suspended || self.breaker.trouble().is_none());
        self.has_operations() && (can_go || is_removing)
    }

    pub(crate) fn note_unanswered(&mut self) {
        self.breaker.note_stuck(Trouble::Unanswered);
    }

    pub(crate) fn take_need_for_other_relay(&mut self) -> bool {
        self.breaker.take_need_for_other_relay()
    }

    pub(crate) fn view<'a>(&'a self, id: GroupId, device: &'a Context) -> GroupView<'a> {
        GroupView::new(id, self, device)
    }

    /// Whether nothing is sent until the user has answered a question.
    fn is_unconfirmed(&self) -> bool {
        self.doubt.is_unconfirmed() || self.has_suspects()
    }

    /// Whether the user is asked about them. A removal that is under way may settle the matter, and
    /// messages wait either way.
    fn has_suspects(&self) -> bool {
        !self.seats.suspects.is_empty() && self.intents.first_removal().is_none()
    }

    fn status(&self) -> Status {
        match self.standing.membership() {
            _ if self.is_unconfirmed() => Status::Unconfirmed,
            Membership::Member(member) if member.metadata.creating => Status::Creating,
            Membership::Member(_) => Status::Member,
            Membership::Watching(_) | Membership::Lost { .. } => Status::Rejoining,
            Membership::Removed if !self.seats.has_offer() => Status::Removed,
            Membership::Removed | Membership::Invited => Status::Joining,
        }
    }
}
