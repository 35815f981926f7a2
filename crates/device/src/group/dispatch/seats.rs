//! Gaining a seat, losing it, and getting back into one whose keys were lost.

use std::sync::Arc;

use hawser_protocol::limits::CURRENT_EPOCH;
use hawser_protocol::restart::Fact;
use hawser_protocol::wire::last_known::Roll;
use hawser_protocol::wire::{
    Ask, CommitBody, Enter, Entry, Head, LabelTexts, LastKnown, Message, Reason, Record, Seat,
    Stamp,
};
use hawser_protocol::{AccountId, Denial, GroupId};

use super::consent::marked_request;
use crate::base::error::CommandError;
use crate::base::event::{Failure, GapCause, GroupEvent, RelayMisbehaviour, Via};
use crate::base::peer::Peer;
use crate::base::restart::{RestartState, Suspicion, restarted};
use crate::context::Scope;
use crate::directory::shelf::{KeyOrigin, Shelf};
use crate::group::changes::claims::Claims;
use crate::group::changes::legacy::Legacy;
use crate::group::changes::name::Name;
use crate::group::membership::Standing;
use crate::group::membership::member::Member;
use crate::group::membership::restart::{LastRoll, Named, Restart};
use crate::group::membership::unseating::Unseating;
use crate::group::membership::welcome::{lacks_leaf, open_welcome, unopened};
use crate::group::recovery::EpochRecovery;
use crate::group::{Group, Membership, NO_EPOCH};
use crate::store::Part;
use crate::trust::roster::{Roster, Verdict};

impl Group {
    /// A group whose first keys the device was not sent. If `creating`, the relay lacks it.
    pub(crate) fn found(
        texts: &LabelTexts,
        keys: hawser_mls::Group,
        roster: Roster,
        creating: bool,
        cx: &mut Scope,
    ) -> Self {
        let mut name = Name::default();
        name.learn(texts, cx.group, &roster);
        let mut member = Member::new(keys, roster, cx.device.log_ms(), KeyOrigin::default(), cx);
        member.metadata.creating = creating;
        // Nobody can have missed the first epoch.
        member.keys.take_epoch_secret();

        let members = member.roster.public().member_count();
        let supplies = cx.device.config.is_supplier(cx.device.id, members);
        let recovery = EpochRecovery::supplying_since(supplies.then(|| member.roster.epoch() + 1));
        if !creating {
            member.announce(0, cx.device.log_ms(), Via::Founding, cx);
        }
        cx.touch(Part::Header);
        let standing = Standing::new(Membership::Member(Box::new(member)));
        let mut group = Self { name, standing, recovery, ..Self::default() };
        group.feed.note_read(cx.device.log_ms());
        group
    }

    pub(crate) fn handle_head(&mut self, head: &Head, cx: &mut Scope) {
        if self.roster().is_some() {
            self.feed.handle_head(head);
            if head.wants_committer && self.consent.request().is_none() {
                self.turns.summon();
            }
            if head.has_seats_due && self.consent.request().is_none() {
                self.seating.begin();
            }
            self.intents.note_head(head, cx);
        }
    }

    pub(crate) fn handle_seat(&mut self, seat: &Seat, log_ms: u64) {
        if seat.record == 0 && self.roster().is_some() {
            // The group exists now, which it may not have when it was followed.
            if !self.feed.has_head() {
                self.feed.restart();
            }
        } else if seat.record >= self.feed.cursor() {
            let is_new = self.seats.note_offer(seat, self.standing.roster().is_some(), log_ms);
            // Only a Head that comes after this offer is sure to cover the removal before it.
            if is_new && self.standing.skipped().is_some() && self.feed.has_head() {
                self.feed.restart();
            }
        }
    }

    /// Sends the Create, Enter and Follow that it takes to be reading the log.
    pub(in crate::group) fn seek_seat(&mut self, cx: &mut Scope) {
        let (group, cursor) = (cx.group, self.feed.cursor());
        self.seats.forget_offers_before(cursor);
        self.notice_expired_commit(cx);
        if let Membership::Lost { epoch } = *self.standing.membership()
            && self.seats.has_offer()
        {
            // A new seat shows that the old one ended, somewhere in what has expired.
            self.intents.carry_leaves();
            self.unseat(epoch + 1, Unseating::Forgotten, cx);
        }
        let enter = match (self.standing.membership(), self.seats.first_offer()) {
            (Membership::Member(member), _) if member.metadata.creating => {
                // A large tree uses up the device's share of a relay, which then refuses what is behind it.
                self.feed.send_cursor(cx);
                if self.seats.ask() {
                    cx.device.output.request(member.creation(group).into());
                }
                // Only the group's first record stops the timer. A Head answers the Follow alone.
                return cx.device.arm(&mut self.feed.repeat);
            }
            // No commit has come since the records that were skipped, so the Entry must tell.
            (Membership::Watching(_), _) if self.needs_current_epoch() => {
                Enter { group, epoch: CURRENT_EPOCH, rejoin: true }
            }
            (Membership::Member(_) | Membership::Watching(_), _) => return self.follow(cx),
            (Membership::Lost { .. }, _) => {
                Enter { group, epoch: self.wanted_epoch(), rejoin: true }
            }
            (_, Some((_, epoch))) => Enter { group, epoch, rejoin: false },
            // The device may have been added again. If not, the group's leader refuses any Ask.
            (Membership::Removed, None) if self.asks_for_next_seat() => {
                if self.seats.ask() {
                    cx.device.request(Ask { group, ..Ask::default() }, &mut self.feed.repeat);
                }
                return;
            }
            // A restart has forgotten the offer. If none comes again, a refusal ends the
            // operations.
            (_, None) if self.has_operations() => Enter { group, epoch: NO_EPOCH, rejoin: false },
            (_, None) => return self.feed.fetch_from_ended_seat(self.recovery.first_due(), cx),
        };
        if self.seats.ask() {
            cx.device.request(enter, &mut self.feed.repeat);
        }
    }

    /// What a device that is lost asks to enter. It goes back as far as it can to look for a
    /// witness, or for pending messages that another copy of it may have sent.
    pub(in crate::group) fn wanted_epoch(&self) -> u64 {
        match *self.standing.membership() {
            Membership::Lost { epoch }
                if self.seats.wants_oldest_tree() || self.outbox.is_copied() =>
            {
                epoch.max(1)
            }
            _ => CURRENT_EPOCH,
        }
    }

    /// Returns who added the device, if this begins a membership. `imported` is the Entry's roster,
    /// if the caller has it.
    pub(crate) fn handle_entry(
        &mut self,
        entry: &Entry,
        shelf: &mut Shelf,
        cx: &mut Scope,
    ) -> Option<Peer> {
        self.prefetch.handle_entry(entry, shelf, cx);
        let checked = self.compare_epochs(entry, cx);
        let lost = matches!(*self.standing.membership(), Membership::Lost { epoch } if epoch <= entry.epoch)
            && entry.asked == self.wanted_epoch();
        if !(lost || self.is_offered(entry)) {
            return None;
        }
        let roster = match checked.map_or_else(|| cx.import(entry), Ok) {
            Ok(roster) => roster,
            Err(denial) => {
                self.reject(entry.record, RelayMisbehaviour::BadEntry(denial), cx);
                return None;
            }
        };
        if self.doubt.since().is_some_and(|known| entry.epoch < known + u64::from(!lost)) {
            let denial = Reason::Invalid.because("it is older than what this device has seen");
            self.reject(entry.record, RelayMisbehaviour::BadEntry(denial), cx);
            return None;
        }
        self.doubt.weigh_entry(entry, &roster, cx);
        if lost && self.doubt.is_open() && entry.asked == CURRENT_EPOCH {
            self.seats.want_oldest_tree(true);
            self.restart_at(self.feed.cursor());
            return None;
        }
        self.restart_at(self.feed.cursor().max(entry.record.saturating_add(1)));
        self.sent_ahead.end_before(self.feed.cursor(), &mut self.outbox, cx);
        self.feed.note_entry(Stamp { time_ms: entry.time_ms, tag: entry.time_tag });
        self.name.learn(&LabelTexts::default(), cx.group, &roster);
        let signer = roster.signer_of(&entry.group_info);
        self.blame.note_committer(signer.as_ref().map(|signer| signer.device));
        if lost {
            if let Membership::Lost { epoch } = *self.standing.membership()
                && epoch != entry.epoch
            {
                self.intents.note_unread(epoch, &roster, entry.record, cx);
            }
            self.stand(Membership::blind(roster), cx);
            return None;
        }
        self.outbox.renumber(0, cx);
        self.intents.note_seat(entry.record, self.seats.past().ended.is_none(), cx);
        let since = roster.roll().place(cx.device.identity.account()).map_or(0, |it| it.since);
        self.senders.seat(cx.device.id, entry.epoch, since, cx);
        let opened = open_welcome(&entry.welcome, &roster, entry.time_ms, false, shelf, cx);
        let info = opened.as_ref().map(|(_, info)| info);
        self.checks.begin_seat(info, signer.as_ref().map(|it| it.device), &roster, cx);
        let adder = roster.peer(entry.adder).or_else(|| signer.clone());
        let adder =
            adder.filter(|it| since == entry.epoch && it.account != cx.device.identity.account());
        let Some((member, info)) = opened else {
            // A first Welcome is not signed, so it names nobody.
            let cause = match unopened(entry.time_ms, &roster, shelf, cx) {
                GapCause::Unreadable if lacks_leaf(&roster, shelf, cx) => GapCause::Restored,
                cause => cause,
            };
            self.watch(roster, entry.record, cause, Vec::new(), cx);
            self.note_epoch(entry.time_ms, None, shelf, cx);
            return adder.or(signer);
        };
        member.announce(entry.record, entry.time_ms, Via::Welcome(adder.clone()), cx);
        self.name = Name::default();
        self.name.learn_from_welcome(&info.extensions, cx.group, &roster);
        self.stand(Membership::Member(Box::new(member)), cx);
        self.note_epoch(entry.time_ms, None, shelf, cx);
        self.recovery.inherit(&info, &roster, cx);
        let is_own = signer.as_ref().is_some_and(|it| it.account == cx.device.identity.account());
        marked_request(&info.extensions).filter(|_| is_own).or(adder).or(signer)
    }

    /// The device may not send from this record on, so it will rejoin. It keeps its keys for as
    /// long as there can be messages to read with them.
    pub(in crate::group) fn watch(
        &mut self,
        roster: Roster,
        from: u64,
        cause: GapCause,
        authors: Vec<Peer>,
        cx: &mut Scope,
    ) {
        let unreadable = cause == GapCause::Unreadable && !self.standing.must_rejoin();
        if cause == GapCause::Unreadable {
            self.recovery.cut_off(roster.epoch(), cx);
        }
        self.stand(Membership::watching(roster, self.standing.is_blind(), unreadable), cx);
        cx.event(GroupEvent::Gap { from, cause, authors });
    }

    /// Follows a commit, with the keys if it has them, unless it is the one by which it rejoins.
    pub(in crate::group) fn watch_commit(
        &mut self,
        record: &Record,
        verdict: &Verdict,
        cx: &mut Scope,
    ) {
        let (roster, key) = (verdict.next.clone(), cx.device.identity.key());
        let join = |own| hawser_mls::Group::join_by_commit(&verdict.commit, own, key.clone()).ok();
        if let Some(keys) = self.pending_commits.held().commits.iter().find_map(join) {
            let key_origin =
                KeyOrigin { copied: self.pending_commits.is_copied(), last_resort: false };
            let member = Member::new(keys, roster, record.time_ms, key_origin, cx);
            self.intents.note_new_key(verdict.next.epoch(), cx);
            let via = Via::Rejoining(Arc::clone(&verdict.change));
            member.announce(record.number, record.time_ms, via, cx);
            return self.stand(Membership::Member(Box::new(member)), cx);
        }
        if self.standing.has_current_keys()
            && let Some(reader) = self.standing.read_keys_mut()
            && let Err(cause) = reader.follow(record, verdict, &self.pending_commits, cx)
        {
            return self.fall_behind(record, verdict, cause, cx);
        }
        let (blind, unreadable) = (self.standing.is_blind(), !self.standing.must_rejoin());
        self.stand(Membership::watching(roster, blind, unreadable), cx);
    }

    /// The seat has ended. The cursor stays, so that the relay does not offer it again.
    pub(in crate::group) fn unseat(&mut self, epoch: u64, how: Unseating, cx: &mut Scope) {
        let has_commit = matches!(how, Unseating::Commit(..));
        let sent = if self.standing.is_blind() { Failure::Unknown } else { Failure::Moot };
        // Without a commit, nobody is left to answer it.
        if has_commit {
            self.recovering().keep_gaps(cx)
        } else {
            self.recovering().end(cx)
        }
        self.note_removal(epoch, how, cx);
        if has_commit || self.seats.has_offer() {
            self.close_for_next_seat(epoch, has_commit, &sent, cx);
        } else {
            self.close(epoch, &sent, cx);
        }
    }

    /// Ends everything that was waiting, and wipes the keys.
    pub(in crate::group) fn close(&mut self, epoch: u64, sent: &Failure, cx: &mut Scope) {
        self.keep_last_roll(None, cx);
        self.seats.suspects.set(Vec::new(), cx);
        self.outbox.fail_all(sent, &Failure::Moot, cx);

        self.intents.end_all(epoch, *sent == Failure::Unknown, cx);
        self.pending_commits.clear(cx);
        self.removals.end(cx);
        // Another device may yet make a direct conversation under this id, with no link to these keys.
        if self.direct_founder().is_none() {
            self.doubt.remember(self.standing.roster(), &self.senders, cx);
        }
        self.stand(Membership::Removed, cx);
        self.checks.end_seat(cx);
        self.intents.forget_succession(cx);
        self.feed.close(cx);
        self.seats.rewind();
    }

    /// The device has ended, so all that was waiting ends too. It will never read whether a message was logged.
    pub(crate) fn abandon_work(&mut self, ending: &Denial, cx: &mut Scope) {
        self.sent_ahead.end_before(u64::MAX, &mut self.outbox, cx);
        if self.is_frozen() {
            let why = "the relays have lost part of the group, so it was frozen";
            self.fail_frozen_messages(Reason::RolledBack.because(why), cx);
        }
        self.outbox.fail_all(&Failure::Unknown, &Failure::Unknown, cx);
        self.sent_ahead.forget_ended(&self.outbox, cx);
        self.intents.abandon(ending, cx);
    }

    pub(in crate::group) fn restart_at(&mut self, cursor: u64) {
        self.feed.restart_at(cursor);
        self.seats.rewind();
    }

    /// Drops all that belonged to the old standing, but for keys that it can still read with.
    pub(in crate::group) fn stand(&mut self, membership: Membership, cx: &mut Scope) {
        self.standing.change(membership);
        if self.roster().is_none() {
            match *self.standing.membership() {
                Membership::Removed => self.recovering().keep_gaps(cx),
                _ => self.recovering().end(cx),
            }
            self.senders.clear(cx);
            self.checks.leave_log(cx);
            self.prefetch.clear(cx);
        } else {
            self.forget_last_roll(cx);
        }
        self.claims = Claims::default();
        self.turns.next_epoch();
        self.outbox.rewind();
        self.outbox.repeat.reset();
        cx.touch(Part::Header);
        cx.touch(Part::Watched);
    }

    /// [Closes](Self::close) the seat, but for the messages and intents that can go on in another.
    /// A device learns of a removal and of a later addition one after the other. So whatever it is sure not to
    /// have done stays queued, until it enters the next seat or the group's leader says that there is none.
    /// `is_read` says whether the cursor is at the commit that ends it.
    pub(in crate::group) fn close_for_next_seat(
        &mut self,
        epoch: u64,
        is_read: bool,
        sent: &Failure,
        cx: &mut Scope,
    ) {
        self.intents.carry(is_read.then_some(self.feed.cursor()), cx);
        self.intents.fail_removals_of_seat();
        self.fail_held(cx);
        let unsent = self.outbox.take_unsent(sent, cx);
        self.seats.expect_next(is_read && !self.feed.is_caught_up());
        self.close(epoch, sent, cx);
        self.outbox.requeue(unsent, cx);
    }

    /// Whether the leader is to be asked if the device has a seat.
    pub(in crate::group) fn asks_for_next_seat(&self) -> bool {
        self.seats.may_have_next() || self.has_operations()
    }

    /// The leader says that the device has no seat.
    pub(in crate::group) fn handle_no_seat(&mut self, cx: &mut Scope) {
        // Another copy of the device may have done what is queued, in a seat that is forgotten by now.
        let is_blind = cx.device.may_have_expired(self.feed.read_ms());
        let sent = if is_blind { Failure::Unknown } else { Failure::Moot };
        self.outbox.fail_all(&sent, &Failure::Moot, cx);
        self.intents.end_leaves(cx);
        self.intents.end_all(self.seats.past().ended.unwrap_or(0), is_blind, cx);
        self.seats.note_none();
    }

    /// Enters the epoch of a commit that has given this device a new leaf.
    pub(in crate::group) fn take_new_leaf(
        &mut self,
        record: &Record,
        body: &CommitBody,
        verdict: &Verdict,
        shelf: &mut Shelf,
        cx: &mut Scope,
    ) {
        let roster = verdict.next.clone();
        let Some((member, info)) =
            open_welcome(&body.welcome, &roster, record.time_ms, true, shelf, cx)
        else {
            if self.standing.must_rejoin() && !self.standing.has_current_keys() {
                return self.watch_commit(record, verdict, cx);
            }
            // The relay chose the package, and could have chosen one whose secret is long gone.
            let added = verdict.commit.added().iter();
            let mut own = added.filter(|added| added.member.id() == cx.device.id.into());
            let mut authors = Vec::new();
            if own.any(|own| shelf.secrets().any(|(_, held)| held.reference() == own.key_package)) {
                authors = self.blame.accuse_of_welcome(verdict, cx);
            }
            let cause = unopened(record.time_ms, &roster, shelf, cx);
            return self.watch(roster, record.number, cause, authors, cx);
        };
        member.announce(record.number, record.time_ms, Via::Commit(verdict.change.clone()), cx);
        self.name.learn_from_welcome(&info.extensions, cx.group, &roster);
        if self.standing.must_rejoin() {
            self.stand(Membership::watching(roster, self.standing.is_blind(), false), cx);
            self.standing.replace_read_keys(Some(Box::new(member)));
        } else {
            self.stand(Membership::Member(Box::new(member)), cx);
        }
    }
}

// A group that the relays have lost, until the device has a seat in the one that continues it.
impl Group {
    /// Whether the last relay to answer had lost the group, and the device still has its roster.
    pub(crate) fn is_frozen(&self) -> bool {
        self.feed.is_rolled_back() && self.roster().is_some()
    }

    pub(crate) fn may_restart(&self, person: AccountId) -> bool {
        self.is_frozen()
            && !self.doubt.is_open()
            && self.roster().is_some_and(|it| it.policy().may_restart(person))
    }

    pub(crate) fn want_restart(&mut self, cx: &mut Scope) -> Result<(), CommandError> {
        let (me, epoch) = (cx.device.identity.account(), self.roster().map_or(0, Roster::epoch));
        if !self.is_frozen() {
            return Err(Reason::Invalid.because("only a frozen group can be restarted").into());
        } else if self.doubt.is_open() {
            return Err(Reason::Forbidden.because("the group has yet to be confirmed").into());
        }
        let restart = self.restart();
        restart.wanted.get_or_insert_with(|| cx.group.successor(me, epoch, cx.device.rng.rng()));
        restart.note_answer(None);
        restart.ask(false);
        cx.touch(Part::Restart);
        Ok(())
    }

    /// Has the device say what it last knew.
    pub(crate) fn report_last_known(&mut self, has_roll: bool) {
        self.restart().ask(has_roll);
    }

    pub(in crate::group) fn advance_restart(&mut self, cx: &mut Scope) {
        let answer = self.seats.restart.as_ref().and_then(|it| it.answer.as_ref());
        if answer == Some(&RestartState::WithoutSeat) && self.feed.is_rolled_back() {
            self.fail_frozen_messages(restarted(), cx);
        }
        let Some(restart) = &mut self.seats.restart else { return };
        // A device that leaves gives up its roster, so it cannot wait to be asked for that.
        let is_leaving = self.feed.is_refused() && self.intents.has_leave();
        if is_leaving && self.standing.roster().is_some() {
            restart.ask(true);
        } else if self.feed.is_rolled_back()
            && self.intents.going().any(|it| !restart.told.contains(&it))
            && restart.report.is_none_or(|it| it.is_sent)
        {
            // The user has asked for a removal since.
            restart.ask(restart.report.is_some_and(|it| it.has_roll));
        }
        let due = restart.report.as_mut().filter(|it| cx.device.connected && !it.is_sent);
        let Some(report) = due else { return };
        report.is_sent = true;
        restart.told = self.intents.going().collect();
        let (has_roll, successor) = (report.has_roll, restart.wanted.filter(|_| !is_leaving));
        if let Some(known) = restart.report_of_continued(cx.group, has_roll) {
            return cx.device.request(known, &mut restart.repeat);
        }
        let is_confirmed = restart.confirmed.is_some();
        let last = self.seats.last_roll.as_deref();
        let roll = has_roll.then(|| match self.legacy() {
            Some(legacy) => legacy.roll(cx.device),
            None => last.and_then(|it| Roll::decode(&it.roll[..]).ok()).unwrap_or_default(),
        });
        let epoch = match *self.standing.membership() {
            _ if let Some(last) = last => last.epoch,
            Membership::Lost { epoch } => epoch,
            _ => self.open_epochs().0 * u64::from(!self.is_blank()),
        };
        let own = (is_leaving || self.is_over()).then_some(Fact::Seat(cx.device.id).code());
        let going = self.intents.going().chain(own).collect();
        let (group, roll, asks_first) = (cx.group, roll.map(Box::new), successor.is_some());
        let known = LastKnown { group, epoch, roll, going, successor, asks_first, is_confirmed };
        cx.device.request(known, &mut self.restart().repeat);
    }

    /// The seat is ending. If the device was an admin's, it keeps the roll that it read last: that of the
    /// commit which has removed it, if there is one.
    pub(in crate::group) fn keep_last_roll(&mut self, next: Option<&Roster>, cx: &mut Scope) {
        let Some(legacy) = self.legacy().filter(|_| self.seats.last_roll.is_none()) else { return };
        let is_admin = legacy.roster.policy().is_admin(cx.device.identity.account());
        if is_admin && !cx.group.is_direct() && !self.doubt.is_open() {
            let legacy = Legacy { roster: next.unwrap_or(legacy.roster), ..legacy };
            let (epoch, roll) = (legacy.roster.epoch(), legacy.roll(cx.device).encode_to_vec());
            self.seats.last_roll = Some(Box::new(LastRoll { epoch, roll }));
            cx.touch(Part::LastRoll);
        }
    }

    pub(in crate::group) fn forget_last_roll(&mut self, cx: &mut Scope) {
        self.seats.last_roll.take().inspect(|_| cx.touch(Part::LastRoll));
    }

    /// Ends the queued removals, as this group is about to give way to one whose people `stay`.
    pub(crate) fn hand_on_removals(&mut self, stays: impl Fn(Fact) -> bool, cx: &mut Scope) {
        self.intents.hand_on_removals(stays, cx);
    }

    /// The device is in the group that continues this one, which keeps only its history.
    pub(crate) fn give_way(&mut self, successor: GroupId, left_out: Vec<String>, cx: &mut Scope) {
        let epoch = self.roster().map_or(0, Roster::epoch).saturating_add(1);
        self.fail_frozen_messages(restarted(), cx);
        self.intents.abandon(&restarted(), cx);
        self.recovering().end(cx);
        self.note_removal(epoch, Unseating::Uncommitted, cx);
        self.close(epoch, &Failure::Unknown, cx);
        self.breaker.reset();
        self.link(successor, left_out, cx);
    }

    /// Makes one conversation of this group, in which the device has no seat, and that one.
    pub(crate) fn link(&mut self, successor: GroupId, left_out: Vec<String>, cx: &mut Scope) {
        // It lacks whatever is done in the new group.
        self.forget_last_roll(cx);
        *self.restart() = Restart { done: Some((successor, left_out)), ..Restart::default() };
        cx.device.conversations.predecessors.link(cx.group, successor);
        cx.event(GroupEvent::RestartChanged(Some(successor)));
        cx.touch(Part::Restart);
    }

    pub(crate) fn legacy(&self) -> Option<Legacy<'_>> {
        let (roster, suspects) = (self.roster()?, self.seats.suspects.members());
        let elders = self.seats.continuation.elders.as_deref().unwrap_or_default();
        let (removals, intents, ousted) = (&self.removals, &self.intents, self.checks.ousted());
        Some(Legacy {
            roster,
            removals,
            intents,
            suspects,
            elders,
            ousted,
            struck: &self.checks.struck,
        })
    }

    /// Whether the user has asked for a restart.
    pub(crate) fn wants_restart(&self) -> bool {
        self.is_frozen()
            && !self.doubt.is_open()
            && self.seats.restart.as_ref().is_some_and(|it| it.wanted.is_some())
    }

    /// What the relays have said of this group, if that is that it continues this one.
    pub(crate) fn word_on(&self, id: GroupId) -> Option<Named> {
        self.seats.restart.as_ref()?.named.filter(|it| it.id == id)
    }

    /// The relays say that an admin has made this group.
    pub(crate) fn clear_founder(&mut self, cx: &mut Scope) {
        let others = self.seats.suspects.members().iter().filter(|it| it.1 != Suspicion::NoAdmin);
        self.seats.suspects.set(others.cloned().collect(), cx);
    }

    pub(crate) fn handle_successor(&mut self, cx: &mut Scope) {
        let is_frozen = self.feed.is_rolled_back();
        self.restart().handle_successor(is_frozen, cx);
    }

    pub(crate) fn restart(&mut self) -> &mut Restart {
        self.seats.restart.get_or_insert_default()
    }
}
