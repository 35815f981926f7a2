//! Gaining a seat, losing it, and getting back into one whose keys were lost.

use std::sync::Arc;

use hawser_mls::{GroupInfo, TreeSource, Welcome};
use hawser_protocol::Denial;
use hawser_protocol::limits::CURRENT_EPOCH;

use hawser_protocol::wire::{Ask, Enter, Entry, Head, LabelTexts, Reason, Record, Seat};

use crate::base::event::{Failure, GapCause, GroupEvent, RelayMisbehaviour, Via};
use crate::base::peer::Peer;
use crate::context::Scope;
use crate::directory::shelf::{KeyOrigin, Shelf};
use crate::group::changes::name::Name;
use crate::group::consent::marked_request;
use crate::group::membership::provenance::Provenance;
use crate::group::membership::unseating::Unseating;
use crate::group::membership::unverified_rejoin::Known;
use crate::group::recovery::escrow::Escrow;
use crate::group::{Asked, Group, Member, Membership, NO_EPOCH};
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
        let mut escrow = Escrow::default();
        let members = member.roster.public().member_count();
        let supplies = cx.device.config.is_supplier(cx.device.id, members);
        escrow.since = supplies.then(|| member.roster.epoch() + 1);
        if !creating {
            member.announce(0, cx.device.log_ms(), Via::Founding, cx);
        }
        cx.touch(Part::Header);
        let (membership, read_ms) = (Membership::Member(Box::new(member)), cx.device.log_ms());
        Self { name, membership, read_ms, escrow, ..Self::default() }
    }

    /// Where in the log an intent stands that is made now.
    pub(in crate::group) fn position_of(&self, takes_access: bool, cx: &Scope) -> Asked {
        let offered = self.seats.last_key_value().map_or(0, |(record, _)| record.saturating_add(1));
        let position = self.feed.known_end().max(offered).max(self.intents.queries.known_end);
        let mut asked = Asked::on_present_links(position, cx.device);
        if self.is_paused() || (!takes_access && cx.device.connected && self.feed.has_head()) {
            asked.fix();
        }
        asked
    }

    pub(crate) fn handle_head(&mut self, head: &Head, cx: &mut Scope) {
        if self.roster().is_some() {
            self.feed.handle_head(head);
            if head.wants_committer && self.consent.request().is_none() {
                self.turns.summons.get_or_insert_default();
            }
            if head.has_seats_due && self.consent.request().is_none() {
                self.seating.begin();
            }
            self.intents.note_head(head.next, cx);
        }
    }

    pub(crate) fn handle_seat(&mut self, seat: &Seat, log_ms: u64) {
        if seat.record == 0 && self.roster().is_some() {
            // The group exists now, which it may not have when it was followed.
            if !self.feed.has_head() {
                self.feed.restart();
            }
        } else if seat.record >= self.feed.cursor {
            let first = self.seats.first_key_value().is_none_or(|(first, _)| seat.record < *first);
            self.join_sent &= !first || self.roster().is_some();
            (self.may_have_next_seat, self.is_offer_present) = (false, !seat.ended);
            let is_new = self.seats.insert(seat.record, seat.epoch).is_none();
            if is_new && first {
                self.offered_ms = seat.earliest_ms.unwrap_or(log_ms);
            }
            // Only a Head that comes after this offer is sure to cover the removal before it.
            if is_new && self.skipped.is_some() && self.feed.has_head() {
                self.feed.restart();
            }
        }
    }

    /// Sends the Create, Enter and Follow that it takes to be reading the log.
    pub(in crate::group) fn seek_seat(&mut self, cx: &mut Scope) {
        let (group, cursor) = (cx.group, self.feed.cursor);
        self.seats.retain(|record, _| *record >= cursor);
        self.notice_expired_commit(cx);
        if let (Membership::Lost { epoch }, false) = (&self.membership, self.seats.is_empty()) {
            // A new seat shows that the old one ended, somewhere in what has expired.
            self.intents.carry_leaves();
            self.unseat(epoch + 1, Unseating::Forgotten, cx);
        }
        let enter = match (&self.membership, self.seats.first_key_value()) {
            (Membership::Member(member), _) if member.metadata.creating => {
                if !std::mem::replace(&mut self.join_sent, true) {
                    cx.device.output.request(member.creation(group).into());
                }
                // Only the group's first record stops the timer. A Head answers the Follow alone.
                self.feed.send_cursor(cx);
                return cx.device.arm(&mut self.feed.repeat);
            }
            // No commit has come since the records that were skipped, so the Entry must tell.
            (Membership::Watching { .. }, _) if self.needs_current_epoch() => {
                Enter { group, epoch: CURRENT_EPOCH, rejoin: true }
            }
            (Membership::Member(_) | Membership::Watching { .. }, _) => return self.follow(cx),
            (Membership::Lost { .. }, _) => {
                Enter { group, epoch: self.wanted_epoch(), rejoin: true }
            }
            (_, Some((_, &epoch))) => Enter { group, epoch, rejoin: false },
            // The device may have been added again. If not, the group's leader refuses any Ask.
            (Membership::Removed, None) if self.asks_for_next_seat() => {
                if !std::mem::replace(&mut self.join_sent, true) {
                    cx.device.request(Ask { group, ..Ask::default() }, &mut self.feed.repeat);
                }
                return;
            }
            // A restart has forgotten the offer. If none comes again, a refusal ends the
            // operations.
            (_, None) if self.has_operations() => Enter { group, epoch: NO_EPOCH, rejoin: false },
            (_, None) => return self.feed.fetch_from_ended_seat(self.delayed.first_due(), cx),
        };
        if !std::mem::replace(&mut self.join_sent, true) {
            cx.device.request(enter, &mut self.feed.repeat);
        }
    }

    /// What a device that is lost asks to enter. It goes back as far as it can to look for a
    /// witness, or for pending messages that another copy of it may have sent.
    pub(in crate::group) fn wanted_epoch(&self) -> u64 {
        match self.membership {
            Membership::Lost { epoch } if self.wants_oldest_tree || self.outbox.is_copied() => {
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
        self.prefetch.later_seat.iter_mut().for_each(|it| it.handle_entry(entry, shelf, cx));
        let checked = self.compare_epochs(entry, cx);
        let lost = matches!(self.membership, Membership::Lost { epoch } if epoch <= entry.epoch)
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
        let is_old = |known: &Known| entry.epoch < known.epoch() + u64::from(!lost);
        if self.unverified_rejoin.as_deref().is_some_and(is_old) {
            let denial = Reason::Invalid.because("it is older than what this device has seen");
            self.reject(entry.record, RelayMisbehaviour::BadEntry(denial), cx);
            return None;
        }
        self.believe_if(|known| known.accepts(entry, &roster), cx);
        if lost && self.unverified_rejoin.is_some() && entry.asked == CURRENT_EPOCH {
            self.wants_oldest_tree = true;
            self.restart_at(self.feed.cursor);
            return None;
        }
        self.restart_at(self.feed.cursor.max(entry.record.saturating_add(1)));
        self.sent_ahead.end_before(self.feed.cursor, &mut self.outbox, cx);
        (self.read_ms, self.feed.last.time_ms) = (entry.time_ms, entry.time_ms);
        self.name.learn(&LabelTexts::default(), cx.group, &roster);
        let signer = roster.signer_of(&entry.group_info);
        self.committer = signer.as_ref().map(|signer| signer.device);
        if lost {
            if let Membership::Lost { epoch } = self.membership
                && epoch != entry.epoch
            {
                self.intents.note_unread(epoch, &roster, entry.record, cx);
            }
            self.stand(Membership::Watching { roster, blind: true, unreadable: false }, cx);
            return None;
        }
        self.outbox.renumber(0, cx);
        self.intents.note_seat(entry.record, self.past.ended.is_none(), cx);
        let since = roster.roll().place(cx.device.identity.account()).map_or(0, |it| it.since);
        self.senders.seat(cx.device.id, entry.epoch, since, cx);
        let opened = open_welcome(&entry.welcome, &roster, entry.time_ms, false, shelf, cx);
        self.provenance.iter().for_each(|it| it.end(cx));
        self.provenance = Some(Provenance::new(opened.as_ref().map(|(_, info)| info), &roster));
        cx.touch(Part::Provenance);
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
        self.escrow.inherit(&info, &roster, cx);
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
        let unreadable = cause == GapCause::Unreadable && !self.must_rejoin();
        if cause == GapCause::Unreadable {
            self.delayed.cut_off(roster.epoch(), cx);
        }
        self.stand(Membership::Watching { roster, blind: self.is_blind(), unreadable }, cx);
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
            let key_origin = KeyOrigin { copied: self.pending_commits.copied, last_resort: false };
            let member = Member::new(keys, roster, record.time_ms, key_origin, cx);
            self.intents.note_new_key(verdict.next.epoch(), cx);
            let via = Via::Rejoining(Arc::clone(&verdict.change));
            member.announce(record.number, record.time_ms, via, cx);
            return self.stand(Membership::Member(Box::new(member)), cx);
        }
        if self.has_current_keys()
            && let Some(reader) = &mut self.reader
        {
            if let Err(cause) = reader.follow(record, verdict, &self.pending_commits) {
                return self.fall_behind(record, verdict, cause, cx);
            }
            let via = Via::Commit(Arc::clone(&verdict.change));
            reader.announce(record.number, record.time_ms, via, cx);
        }
        let (blind, unreadable) = (self.is_blind(), !self.must_rejoin());
        self.stand(Membership::Watching { roster, blind, unreadable }, cx);
    }

    /// The seat has ended. The cursor stays, so that the relay does not offer it again.
    pub(in crate::group) fn unseat(&mut self, epoch: u64, how: Unseating, cx: &mut Scope) {
        let has_commit = matches!(how, Unseating::Commit(..));
        let sent = if self.is_blind() { Failure::Unknown } else { Failure::Moot };
        // Without a commit, nobody is left to answer it.
        if has_commit {
            self.keep_gaps(cx)
        } else {
            self.end_epoch_recovery(cx)
        }
        self.note_removal(epoch, how, cx);
        if has_commit || !self.seats.is_empty() {
            self.close_for_next_seat(epoch, has_commit, &sent, cx);
        } else {
            self.close(epoch, &sent, cx);
        }
    }

    /// Ends everything that was waiting, and wipes the keys.
    pub(in crate::group) fn close(&mut self, epoch: u64, sent: &Failure, cx: &mut Scope) {
        self.outbox.fail_all(sent, &Failure::Moot, cx);
        self.doubts_departure = false;
        self.intents.end_all(epoch, *sent == Failure::Unknown, cx);
        self.pending_commits.clear(cx);
        self.departing.clear();
        // Another device may yet make a direct conversation under this id, with no link to these keys.
        if self.direct_founder().is_none() {
            self.remember(cx);
        }
        self.stand(Membership::Removed, cx);
        self.recheck.end(cx);
        self.intents.succession.take().inspect(|_| cx.touch(Part::Succession));
        self.feed.finish(cx);
        // The stamp shows whether the relays lose the end of this seat.
        let last = if self.feed.rolled_back { <_>::default() } else { self.feed.last };
        self.restart_at(self.feed.cursor);
        self.feed.last = last;
    }

    /// The device has ended, so all that was waiting ends too. It will never read whether a message was logged.
    pub(crate) fn abandon_work(&mut self, ending: &Denial, cx: &mut Scope) {
        self.sent_ahead.end_before(u64::MAX, &mut self.outbox, cx);
        self.outbox.fail_all(&Failure::Unknown, &Failure::Unknown, cx);
        self.sent_ahead.forget_ended(&self.outbox, cx);
        self.intents.abandon(ending, cx);
    }

    pub(in crate::group) fn is_blind(&self) -> bool {
        matches!(
            self.membership,
            Membership::Lost { .. } | Membership::Watching { blind: true, .. }
        )
    }

    /// Whether it has lost count of its messages, or may have a twin, so that new keys from
    /// another member would not let it send.
    pub(in crate::group) fn must_rejoin(&self) -> bool {
        matches!(self.membership, Membership::Watching { unreadable: false, .. })
    }

    pub(in crate::group) fn restart_at(&mut self, cursor: u64) {
        self.feed = crate::group::Feed::at(cursor);
        self.join_sent = false;
    }

    /// Wipes the keys that were kept only for reading.
    pub(in crate::group) fn drop_reader(&mut self) {
        self.erased.extend(self.reader.take().into_iter().flat_map(|reader| reader.keys.erase()));
    }

    /// Drops all that belonged to the old standing, but for keys that it can still read with.
    pub(in crate::group) fn stand(&mut self, membership: Membership, cx: &mut Scope) {
        if let Membership::Member(member) = std::mem::replace(&mut self.membership, membership) {
            self.reader = Some(member);
        }
        if !matches!(self.membership, Membership::Watching { .. }) {
            self.drop_reader();
            self.skipped = None;
        }
        if self.roster().is_none() {
            match self.membership {
                Membership::Removed => self.keep_gaps(cx),
                _ => self.end_epoch_recovery(cx),
            }
            self.senders.clear(cx);
            self.ousted.take().inspect(|_| cx.touch(Part::Ousted));
            self.prefetch.clear(cx);
        }
        self.claims = crate::group::Claims::default();
        self.turns.next_epoch();
        self.outbox.rewind();
        self.outbox.repeat.reset();
        cx.touch(Part::Header);
        cx.touch(Part::Watched);
    }
}

/// The membership and the GroupInfo that a Welcome holds for one of the device's packages.
pub(in crate::group) fn open_welcome(
    welcome: &[u8],
    roster: &Roster,
    time_ms: u64,
    reseats: bool,
    shelf: &mut Shelf,
    cx: &mut Scope,
) -> Option<(Member, GroupInfo)> {
    let (number, keys, info) = join(welcome, roster, shelf, cx)?;
    let key_origin =
        if reseats { shelf.lend(number) } else { shelf.spend(number, time_ms, cx.device) };
    let member = Member::new(keys, roster.clone(), time_ms, key_origin, cx);
    Some((member, info))
}

/// The package that opens a Welcome, with the keys and the GroupInfo. It changes nothing.
pub(in crate::group) fn join(
    welcome: &[u8],
    roster: &Roster,
    shelf: &Shelf,
    cx: &Scope,
) -> Option<(u64, hawser_mls::Group, GroupInfo)> {
    let welcome = Welcome::from_bytes(welcome).ok()?;
    let (key, tree) = (cx.device.identity.key(), TreeSource::Shared(roster.public()));
    shelf.secrets().find_map(|(number, package)| {
        let joined =
            hawser_mls::Group::join(&welcome, package, key.clone(), tree, &[], &cx.device.trust);
        joined.ok().map(|(keys, info)| (number, keys, info))
    })
}

/// Whether nothing that is sealed to the device's leaf can be opened here. Its key package bears the
/// device's signature, so either another copy made that, or its secret has been erased.
fn lacks_leaf(roster: &Roster, shelf: &Shelf, cx: &Scope) -> bool {
    roster.member(cx.device.id).is_some_and(|it| shelf.leaf_secret(it.encryption_key()).is_none())
}

/// Why a Welcome of this time would not open. One that is past retention can outlast its key
/// package's secret, and then the committer is not to blame. This node's time may lag behind the one
/// by which the secret was erased.
pub(in crate::group) fn unopened(
    time_ms: u64,
    roster: &Roster,
    shelf: &Shelf,
    cx: &Scope,
) -> GapCause {
    let is_old = cx.device.may_have_expired(time_ms) || time_ms < shelf.ledger.expired_ms;
    if is_old && lacks_leaf(roster, shelf, cx) { GapCause::Expired } else { GapCause::Unreadable }
}
