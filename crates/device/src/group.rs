//! A device's part in one group.
//!
//! Notices and commands only change state. [`Group::advance`] then compares that state with what
//! the relay has been told, and sends the difference. So a retry, a reconnection and a restart
//! are all the same thing: forgetting what was told.

mod changes;
mod checks;
mod consent;
mod delayed_message;
mod direct;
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

use std::collections::{BTreeMap, BTreeSet};

use hawser_mls::Write;
use hawser_protocol::wire::{Follow, Reason};
use hawser_protocol::{Denial, DeviceId};

use crate::base::consent::{Consent, Past};
use crate::base::error::CommandError;
use crate::base::event::{GroupEvent, MessageId};
use crate::base::intent::{Intent, IntentId};
use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;
use crate::trust::roster::Roster;
pub(crate) use changes::asked::Asked;
use changes::claims::Claims;
use changes::intents::{Grounds, Intents};
use changes::name::Name;
pub(crate) use changes::name::founding_texts;
use changes::pending_commits::PendingCommits;
use checks::senders::Senders;
use log::breaker::Breaker;
use log::feed::Feed;
use log::prefetch::Prefetch;
pub(crate) use log::read_ahead::ReadAhead;
use log::reseat::Evidence;
use log::sent_ahead::SentAhead;
use membership::Membership;
use membership::member::Member;
use membership::unverified_rejoin::Known;
use recovery::delayed::Delayed;
use recovery::escrow::Escrow;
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
    past: Past,
    membership: Membership,
    /// While it is watching, the keys that it can still read with. It encrypts nothing with them.
    reader: Option<Box<Member>>,
    /// Set from skipping records that have expired until it is known whether a commit was among
    /// them. If one was, the log is taken up again at this record.
    skipped: Option<u64>,
    feed: Feed,
    pub(crate) prefetch: Prefetch,
    sent_ahead: SentAhead,
    /// The time of the last record that was read.
    read_ms: u64,
    /// A time, by the device's own clock, from before which it has read every record.
    current_ms: u64,
    /// Seats that the relay has offered: the record that begins each, and its epoch.
    seats: BTreeMap<u64, u64>,
    /// The first of those began no earlier than this, by the log's time.
    pub(crate) offered_ms: u64,
    /// Whether the last offer said that the device has a seat now.
    is_offer_present: bool,
    /// Its seat ended in a backlog, and no relay has yet said whether it has been given another.
    may_have_next_seat: bool,
    /// Whether the Create or Enter that is needed has been sent on this connection.
    join_sent: bool,
    /// Whether the people who are being added are to be looked up again, on a new connection.
    looks_again: bool,
    /// Devices that the log says are to be removed.
    departing: BTreeSet<DeviceId>,
    /// Whether they have outlasted a commit. The relay may then not count them, as when an earlier
    /// release took an old Removal for a departure, and the device waits for a commit that nobody is going to make.
    doubts_departure: bool,
    /// Whether a member is among the devices whose revocation this one has asked for.
    revoking: bool,
    /// From a break in the log until the tree that follows it is believed.
    unverified_rejoin: Option<Box<Known>>,
    /// From being added until the nodes have attested the adder, or else every member.
    provenance: Option<Box<membership::provenance::Provenance>>,
    recheck: checks::recheck::Recheck,
    /// Whether the current tree will not do for rejoining, so the earliest that is kept is wanted.
    wants_oldest_tree: bool,
    /// Why it may reseat the others, until it sees a reseat that leaves it with keys.
    evidence: Option<Evidence>,
    /// Who began the current epoch, and so made the GroupInfo that a rejoin would use.
    committer: Option<DeviceId>,
    breaker: Breaker,
    /// Whether it waits for its turn in an [`Isolation`](crate::connection::isolation::Isolation).
    suspected: bool,
    senders: Senders,
    ousted: Option<checks::ousted::Ousted>,
    escrow: Escrow,
    delayed: Delayed,
    /// When either of those next has something to do.
    epoch_recovery_ms: Option<u64>,
    gap_notes: recovery::gap_notes::GapNotes,
    outbox: Outbox,
    intents: Intents,
    claims: Claims,
    turns: Turns,
    seating: membership::seating::Seating,
    pending_commits: PendingCommits,
    /// Deletions for the keys of a seat that has ended, until the next batch.
    erased: Vec<Write>,
}

impl Group {
    pub(crate) fn send(
        &mut self,
        content: Content,
        cx: &mut Scope,
    ) -> Result<MessageId, CommandError> {
        self.check_may_write(self.outbox.is_full(), cx)?;
        let id = self.outbox.push(content, self.intents.last_id, cx);
        self.date_newest(cx);
        if let Some(hold) = self.hold(id, cx.group, cx.device) {
            cx.event(GroupEvent::Held { id, hold });
        }
        Ok(id)
    }

    /// The messages that were held for a removal that has failed must not go.
    fn fail_held(&mut self, cx: &mut Scope) {
        if let Some((intent, denial)) = self.intents.failed_removal.take() {
            self.outbox.withdraw_if(|pending| intent <= pending.after, &denial, cx);
        }
    }

    pub(crate) fn dismiss_failed_removal(&mut self, cx: &mut Scope) {
        if std::mem::take(&mut self.intents.is_failure_untold) {
            cx.touch(crate::store::Part::Header);
        }
    }

    fn is_leaving(&self, me: DeviceId) -> bool {
        self.departing.contains(&me) || self.intents.has_leave()
    }

    /// Has a blank take the place of a queued message.
    pub(crate) fn withdraw(&mut self, id: MessageId, denial: Denial, cx: &mut Scope) {
        self.outbox.withdraw(id, denial, cx);
    }

    /// Whether another copy of the device may have sent a message, in records that this one has not read.
    pub(crate) fn may_be_sent_by_copy(&self, id: MessageId) -> bool {
        let has_read_all = matches!(self.membership, Membership::Member(_)) && self.is_caught_up();
        self.outbox.is_shared(id) && !has_read_all
    }

    /// Whether a message is queued, and this copy of the device has made no ciphertext of it.
    pub(crate) fn is_unposted(&self, id: MessageId) -> bool {
        self.outbox.pending(id).is_some_and(|pending| pending.fingerprints.is_empty())
    }

    /// Whether a message is queued, and has not been refused or withdrawn.
    pub(crate) fn means_to_send(&self, id: MessageId) -> bool {
        self.outbox.pending(id).is_some_and(|pending| pending.refused.is_none())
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
            Intent::Remove(_) | Intent::RemovePeople(_) => self.departing.contains(&cx.device.id),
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
        Ok(self.intents.push(aim, asked, self.outbox.counters.last_id, cx))
    }

    pub(crate) fn rename(&mut self, edit: &str, cx: &mut Scope) -> Result<IntentId, CommandError> {
        if self.roster().is_some_and(|it| !it.may_rename(cx.device.id)) {
            return Err(Reason::Forbidden.because("only admins may rename the group").into());
        }
        self.check_may_write(self.intents.is_full(), cx)?;
        let asked = self.position_of(false, cx);
        Ok(self.intents.push_rename(edit, asked, self.outbox.counters.last_id, cx))
    }

    fn check_may_write(&self, full: bool, cx: &Scope) -> Result<(), CommandError> {
        self.check_open(full)?;
        if self.is_leaving(cx.device.id) {
            return Err(CommandError::Leaving);
        }
        if self.is_deserted() {
            return Err(CommandError::NotAMember);
        }
        if self.intents.is_failure_untold { Err(CommandError::RemovalFailed) } else { Ok(()) }
    }

    fn check_open(&self, full: bool) -> Result<(), CommandError> {
        if self.status() == Status::Removed && !self.may_have_next_seat {
            return Err(CommandError::NotAMember);
        }
        if full { Err(CommandError::OutboxFull) } else { Ok(()) }
    }

    /// Starts afresh on a new connection. Returns the cursor to follow, if the Hello has room.
    pub(crate) fn greet(&mut self, has_room: bool, cx: &Scope) -> Option<Follow> {
        self.feed.reconnect();
        self.prefetch.reconnect();
        self.feed.sent_ahead_stamp = self.sent_ahead.stamp();
        self.seating.end();
        self.intents.note_follow();
        (self.looks_again, self.turns.has_offered) = (true, false);
        self.rewind();
        self.repeats().into_iter().for_each(RetryTimer::reset);
        self.breaker.expire(cx.device.now_ms);
        match &self.membership {
            _ if self.is_paused() || !has_room => None,
            Membership::Member(member) if member.metadata.creating => None,
            Membership::Member(_) | Membership::Watching { .. } => Some(self.feed.follow(cx)),
            Membership::Invited | Membership::Lost { .. } | Membership::Removed => None,
        }
    }

    /// Forgets which requests have been sent, so that the unanswered ones are sent again.
    pub(crate) fn rewind(&mut self) {
        if !self.feed.has_head() {
            self.feed.restart();
        }
        (self.join_sent, self.gap_notes) = <_>::default();
        self.prefetch.rewind();
        self.outbox.reroute();
        self.claims.rewind();
        self.turns.rewind();
        self.seating.rewind();
        self.intents.queries.rewind();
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
            self.ousted.get_or_insert_with(|| checks::ousted::Ousted::begin(cx));
        }
        self.fail_held(cx);
        let is_other = |device: &DeviceId| *device != cx.device.id && self.has_member(*device);
        self.revoking = cx.device.revoking.iter().any(is_other);
        if self.is_paused() {
            self.pause(cx);
        } else if cx.device.connected {
            self.make_requests(cx);
        }
        self.expire_epoch_recovery(cx);
        let idle = cx.device.connected && self.is_idle();
        self.breaker.review(self.feed.cursor, idle, cx);
    }

    fn make_requests(&mut self, cx: &mut Scope) {
        self.fetch_commits(cx);
        // No record would ever confirm a leave from a log that has been rolled back.
        if self.feed.is_refused() && self.roster().is_some() && self.intents.has_leave() {
            self.decline(cx);
        }
        self.seek_seat(cx);
        self.exchange_gap_notes(cx);
        if !self.is_caught_up() {
            return self.send_removals_early(cx);
        }
        self.prefetch.end_lookahead();
        // It is compared with days, so it need not be saved for every connection.
        const SAVE_MS: u64 = 60 * 60 * 1000;
        let previous_ms = std::mem::replace(&mut self.current_ms, self.feed.followed_ms);
        if previous_ms / SAVE_MS != self.current_ms / SAVE_MS {
            cx.touch(crate::store::Part::Header);
        }
        self.ask_user(cx);
        if self.skipped.is_none()
            && self.roster().is_some_and(|it| self.intents.need_fresh_roster(it))
        {
            self.intents.note_follow();
            self.feed.restart();
            return self.feed.advance(cx);
        }
        if self.unverified_rejoin.is_some() {
            self.review_removals(cx);
            return self.stand_aside(cx);
        }
        if let Membership::Watching { roster, .. } = &self.membership {
            let keyed_epoch = roster.epoch() + u64::from(!self.pending_commits.is_empty());
            self.intents.begin_rotations(roster, keyed_epoch, cx);
            self.review_removals(cx);
        }
        if let Membership::Member(member) = &mut self.membership {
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

    /// Begins and ends the removals, which need neither keys nor belief in the tree.
    fn review_removals(&mut self, cx: &mut Scope) {
        let Some(roster) = self.roster().filter(|_| self.skipped.is_none()).cloned() else {
            return;
        };
        let grounds = Grounds {
            roster: &roster,
            departing: &self.departing,
            first_pending_message: self.outbox.first_in_order(),
            keyed_epoch: roster.epoch() + u64::from(!self.pending_commits.is_empty()),
            is_held: true,
            is_put_off: false,
            is_summoned: false,
        };
        self.intents.review_removals(&grounds, cx);
        self.fail_held(cx);
    }

    /// Begins and ends intents, and asks for what the additions among them lack.
    fn review_intents(&mut self, cx: &mut Scope) {
        self.give_up_invalid(cx);
        let Membership::Member(member) = &self.membership else { return };
        let grounds = Grounds {
            roster: &member.roster,
            departing: &self.departing,
            first_pending_message: self
                .outbox
                .first_in_order()
                .filter(|_| !member.roster.lacks_peer()),
            keyed_epoch: member.roster.epoch() + u64::from(!self.pending_commits.is_empty()),
            is_held: self.awaits_revocation() || self.awaits_attestation(),
            is_put_off: self.is_put_off(),
            is_summoned: self.turns.summons.is_some(),
        };
        self.intents.review(&grounds, cx);
        if std::mem::take(&mut self.looks_again) {
            self.intents.look_again(&member.roster, cx);
        }
        self.fail_held(cx);
        let barred = self.intents.additions().flat_map(|entrants| entrants.barred());
        let barred = Vec::from_iter(barred.filter(|device| !self.claims.is_denied(device)));
        if barred.is_empty() {
            return self.claims.advance(&self.intents, cx);
        }
        barred
            .into_iter()
            .for_each(|device| self.give_up(device, changes::intents::overtaken(), cx));
        self.review_intents(cx);
    }

    /// Whether the device is reading the log, and has all that it held on connecting.
    pub(crate) fn is_caught_up(&self) -> bool {
        match &self.membership {
            // This relay lags behind the one through which messages were sent ahead.
            _ if self.sent_ahead.epoch() > self.roster().map(Roster::epoch) => false,
            Membership::Member(member) => !member.metadata.creating && self.feed.is_caught_up(),
            Membership::Watching { .. } => self.skipped.is_none() && self.feed.is_caught_up(),
            Membership::Invited | Membership::Lost { .. } | Membership::Removed => false,
        }
    }

    /// Whether the device has only heard of the group, and has nothing of its own in it.
    pub(crate) fn is_blank(&self) -> bool {
        matches!(self.membership, Membership::Invited) && !self.has_operations()
    }

    /// Whether the user is waiting for something here, and not the other way round.
    pub(crate) fn has_operations(&self) -> bool {
        if self.awaits_other_device() {
            return !self.awaits_direct_seat() && !self.intents.pending.is_empty();
        }
        let queued = self.outbox.first().is_some() || !self.intents.pending.is_empty();
        let can_go = !self.is_unconfirmed() || self.intents.has_removal();
        (queued && can_go && !self.feed.is_refused())
            || matches!(&self.membership, Membership::Member(member) if member.metadata.creating)
    }

    /// Whether there is nothing to wait for: the group is idle, or has been set aside.
    pub(crate) fn is_settled(&self) -> bool {
        let is_set_aside =
            self.consent.blocks() || (self.breaker.is_open() && self.breaker.is_persistent());
        (self.is_idle() || is_set_aside) && self.delayed.wanted_page().is_none()
    }

    /// Whether nothing is needed from the relay.
    fn is_idle(&self) -> bool {
        !(self.has_operations() || self.gap_notes.is_reading() || self.feed.has_turned_back)
            && match self.membership {
                Membership::Member(_) | Membership::Watching { .. } if self.feed.is_refused() => {
                    true
                }
                Membership::Member(_) if self.awaits_direct_seat() => true,
                Membership::Member(_)
                    if self.provenance.as_ref().is_some_and(|it| it.awaits_adder())
                        && self.unverified_rejoin.is_none() =>
                {
                    false
                }
                Membership::Member(_)
                    if self.seating.is_under_way() && self.unverified_rejoin.is_none() =>
                {
                    false
                }
                Membership::Member(_) => self.is_caught_up() && !self.turns.is_asking(),
                Membership::Watching { .. } if self.is_unconfirmed() => {
                    self.is_caught_up() && !self.turns.is_asking()
                }
                Membership::Invited | Membership::Removed => self.seats.is_empty(),
                Membership::Watching { .. } | Membership::Lost { .. } => false,
            }
    }

    /// When [`Self::expire`] next has something to do.
    pub(crate) fn deadline(&mut self, now_ms: u64) -> Option<u64> {
        let member_ms = match &self.membership {
            Membership::Member(member) => {
                let checks = [member.revoked.deadline(), member.unlisted.deadline()];
                let times = [member.rotate_ms, self.epoch_recovery_ms, self.name.deadline()]
                    .into_iter()
                    .chain(checks);
                times.flatten().filter(|time_ms| *time_ms > now_ms).min()
            }
            Membership::Removed => self.epoch_recovery_ms.filter(|time_ms| *time_ms > now_ms),
            _ => None,
        };
        let follow_ms = Some(self.feed.follow_from_ms).filter(|it| *it > now_ms);
        let gaps_ms = [self.gap_notes.deadline(now_ms), follow_ms];
        let member_ms = gaps_ms.into_iter().flatten().chain(member_ms).min();
        let query_ms = self.intents.queries.deadline().filter(|time_ms| *time_ms > now_ms);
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
            self.join_sent = false;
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

    /// The keys to read with, whether or not it may send.
    fn keys_mut(&mut self) -> Option<&mut Member> {
        match &mut self.membership {
            Membership::Member(member) => Some(member),
            _ => self.reader.as_deref_mut(),
        }
    }

    /// Whether it can read the latest epoch that it knows of.
    fn has_current_keys(&self) -> bool {
        let keyed = self.reader.as_ref().map(|reader| reader.roster.epoch());
        match &self.membership {
            Membership::Watching { roster, .. } => keyed == Some(roster.epoch()),
            membership => matches!(membership, Membership::Member(_)),
        }
    }

    fn roster(&self) -> Option<&Roster> {
        match &self.membership {
            Membership::Member(member) => Some(&member.roster),
            Membership::Watching { roster, .. } => Some(roster),
            Membership::Invited | Membership::Lost { .. } | Membership::Removed => None,
        }
    }
}
