//! Removals and leaves that go to the relay before the device has read its backlog.
//!
//! A Removal may be signed in any epoch of its targets' seats, so the members that the device knows
//! are named at once. A SeatQuery goes with it. The answer names the targets that joined within the
//! backlog, each with a certificate or, if she has no device, a grant. A second Removal is signed for
//! those. Both are repeated until an answer lists no target. The intent itself still ends only by the log.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::limits::ASK_REMOVALS;
use hawser_protocol::wire::{
    Ask, Grant, HeldSeat, Message, Reason, Removal, SeatList, SeatQuery, VacantPlace,
};
use hawser_protocol::{DeviceId, handle};

use super::{IntentKind, Intents, Pending};
use crate::base::event::{MessageId, Peer, Person};
use crate::base::handle_set::HandleSet;
use crate::base::intent::{IntentId, Outcome};
use crate::context::Scope;
use crate::group::changes::targets::sign_removal;
use crate::store::Part;
use crate::trust::roster::Roster;

/// The wait before a query is repeated. It doubles with each repeat.
const FIRST_WAIT_MS: u64 = 250;
const MOST_DOUBLINGS: u32 = 5;
/// A long backlog waits for so many queries about a leave, which take about 24 s.
const AWAITED_QUERIES: u32 = 7;
/// The most batches of intents in an Ask. Each has a Removal for each of two epochs.
const BATCHES: usize = ASK_REMOVALS / 2;

/// A group's SeatQueries. None of this is saved.
#[derive(Debug, Default)]
pub(in crate::group) struct SeatQueries {
    last_id: u64,
    /// How far the log reaches, by the last Head and the seats that have been listed since.
    pub(in crate::group) known_end: u64,
    /// For some epochs, the earliest record by which the relay has shown each to have begun. That
    /// dates a vacant place, of which it knows only the epoch.
    begun_by: BTreeMap<u64, u64>,
    repeats: u32,
    repeat_ms: Option<u64>,
    /// The latest answer, if it has yet to be acted on.
    answer: Option<Answer>,
    /// The people that the user has asked about, each with the first query that covers them, and
    /// whether they have a seat.
    people: BTreeMap<String, (u64, Option<bool>)>,
}

#[derive(Debug)]
struct Answer {
    epoch: u64,
    /// Each member or absentee, with a record since which both it and this device have been there.
    seats: Vec<(Peer, u64)>,
}

/// How far one intent has come ahead of the log. None of this is saved.
#[derive(Debug, Default)]
pub(super) struct Early {
    first_query: Option<u64>,
    /// Whether the relay has listed any of its targets.
    pub(super) had_targets: bool,
    /// Set once the relay lists none of its targets: whether it may ever have listed any.
    confirmed: Option<bool>,
    /// Whether an answer has shown that only the log can tell how it ends.
    needs_log: bool,
}

impl Early {
    pub(super) fn is_confirmed(&self) -> bool {
        self.confirmed.is_some()
    }
}

impl SeatQueries {
    pub(in crate::group) fn deadline(&self) -> Option<u64> {
        self.repeat_ms
    }

    /// Has whatever is unconfirmed sent again at once.
    pub(in crate::group) fn rewind(&mut self) {
        (self.repeats, self.repeat_ms) = (0, None);
    }

    pub(in crate::group) fn look_for(&mut self, people: Vec<String>) {
        self.people = people.into_iter().map(|it| (it, (self.last_id + 1, None))).collect();
        self.rewind();
    }

    pub(in crate::group) fn has_found(&self, person: &str) -> Option<bool> {
        self.people.get(person)?.1
    }

    /// An answer identifies only so many newcomers. The next query leaves out those who were found,
    /// so its answer says nothing of them.
    fn note_people(&mut self, id: u64, seated: &HandleSet, is_whole: bool) {
        let mut has_progressed = false;
        for (person, (first_query, found)) in &mut self.people {
            if found.is_none() && *first_query <= id && (is_whole || seated.contains(person)) {
                *found = Some(seated.contains(person));
                has_progressed = true;
            }
        }
        if has_progressed {
            self.rewind();
        }
    }

    /// The relay says that the log was in this epoch before record `next`.
    pub(super) fn note_epoch(&mut self, epoch: u64, next: u64) {
        /// Forgetting an epoch only dates its places later.
        const KEPT: usize = 64;
        if self.begun_by.len() >= KEPT {
            self.begun_by.pop_first();
        }
        self.begun_by.entry(epoch).or_insert(next.saturating_sub(1));
    }

    /// A record that is no earlier than the one which began a place.
    fn date(&self, place: &VacantPlace) -> Option<u64> {
        self.begun_by.range(place.since..).next().map(|(_, record)| *record)
    }

    fn unanswered(&self) -> impl Iterator<Item = &String> {
        self.people.iter().filter(|(_, (_, found))| found.is_none()).map(|(person, _)| person)
    }
}

impl Intents {
    /// Sends the removals and leaves of a device that is behind, and whose roster is this.
    pub(in crate::group) fn send_early(
        &mut self,
        roster: &Roster,
        first_pending_message: Option<MessageId>,
        is_summoned: bool,
        cx: &mut Scope,
    ) {
        /// With more members than this, the backlog is not likely to leave this one alone.
        const FEW: usize = 4;
        let ready = (0..self.pending.len()).filter(|at| self.is_ready(*at, first_pending_message));
        // Whether a leave ends the group for others shows only at the end of the backlog.
        let may_strand = (is_summoned || roster.absentees().next().is_some())
            && roster.public().member_count() <= FEW;
        let ready = Vec::from_iter(
            ready.filter(|at| !(may_strand && matches!(self.pending[*at].aim, IntentKind::Leave))),
        );
        let queries = &mut self.queries;
        if ready.iter().any(|at| self.pending[*at].early.first_query.is_none()) {
            queries.rewind();
        }
        if (ready.is_empty() && queries.unanswered().next().is_none())
            || queries.repeat_ms.is_some_and(|it| cx.device.now_ms < it)
        {
            return;
        }
        queries.last_id += 1;
        let wait_ms = FIRST_WAIT_MS << queries.repeats.min(MOST_DOUBLINGS);
        queries.repeat_ms = Some(cx.device.now_ms + cx.device.link.busy_ms + wait_ms);
        queries.repeats += 1;
        let mut partitions = BTreeSet::from_iter(queries.unanswered().map(|it| partition(it)));
        for at in &ready {
            let intent = &mut self.pending[*at];
            intent.early.first_query.get_or_insert(queries.last_id);
            partitions.extend(intent.partitions(cx.device.id));
        }
        let (id, answer) = (queries.last_id, queries.answer.take());
        let absent = roster.absentees().filter(|it| partitions.contains(&it.account.partition()));
        let known = Vec::from_iter(roster.peers_in(&partitions).chain(absent).map(|it| (it, None)));
        let mut removals = self.sign(&ready, &known, roster.epoch(), cx);
        if let Some(Answer { epoch, seats }) = answer.filter(|it| it.epoch > roster.epoch()) {
            let listed = Vec::from_iter(seats.into_iter().map(|(it, record)| (it, Some(record))));
            removals.extend(self.sign(&ready, &listed, epoch, cx));
        }
        let query = Some(SeatQuery::new(id, roster.epoch(), &partitions).into());
        cx.device.output.request(Ask { group: cx.group, removals, query, ..Ask::default() }.into());
    }

    /// The relay has forbidden an Ask. If that can only be for one removal, and the policy before the
    /// backlog forbids it too, it need not wait for the backlog to be refused.
    pub(in crate::group) fn refuse_early(&mut self, roster: &Roster, cx: &mut Scope) {
        let (me, policy) = (cx.device.identity.account(), roster.policy().sparing_admins());
        let mut sent = self.pending.iter().enumerate().filter(|(_, it)| it.may_be_sent);
        if let (Some((at, intent)), None) = (sent.next(), sent.next())
            && let IntentKind::Remove(leavers) = &intent.aim
            && intent.early.had_targets
            && intent.early.confirmed.is_none()
            && !policy.may_remove_others(me)
            && roster.peers().any(|it| leavers.is_about(&it) && !policy.may_remove(me, it.account))
        {
            self.end(at, Outcome::Refused(Reason::Forbidden.because(policy.removal_rule())), cx);
        }
    }

    pub(in crate::group) fn has_unconfirmed_removal(&self) -> bool {
        self.pending.iter().any(|it| it.aim.takes_access() && it.early.confirmed.is_none())
    }

    /// Whether an intent is an unconfirmed removal or leave, with nothing to wait for but the
    /// backlog.
    fn is_ready(&self, at: usize, first_pending_message: Option<MessageId>) -> bool {
        let intent = &self.pending[at];
        intent.aim.takes_access()
            && intent.early.confirmed.is_none()
            && !intent.must_wait(
                &self.pending[..at],
                &self.pending[at + 1..],
                first_pending_message,
            )
    }

    /// Signs for those of these members that the intents name. One that the relay has listed comes
    /// with its seat's record, and is spared if that is later than the intent.
    fn sign(
        &mut self,
        ready: &[usize],
        members: &[(Peer, Option<u64>)],
        epoch: u64,
        cx: &mut Scope,
    ) -> Vec<Removal> {
        // A relay refuses a whole Removal if one target is forbidden, so intents share as few as
        // can be.
        let batches = ready.chunks(ready.len().div_ceil(BATCHES).max(1));
        batches.filter_map(|batch| self.sign_batch(batch, members, epoch, cx)).collect()
    }

    fn sign_batch(
        &mut self,
        batch: &[usize],
        members: &[(Peer, Option<u64>)],
        epoch: u64,
        cx: &mut Scope,
    ) -> Option<Removal> {
        let (mut devices, mut owners) = (BTreeSet::new(), BTreeSet::new());
        for at in batch {
            let intent = &mut self.pending[*at];
            for (peer, record) in members {
                if intent.names(peer, cx.device.id)
                    && record.is_none_or(|it| !intent.asked.precedes(it))
                {
                    devices.extend((!peer.is_absent()).then_some(peer.device));
                    if matches!(&intent.aim, IntentKind::Remove(it) if it.people().contains(&peer.person))
                    {
                        owners.insert(peer.account);
                    }
                    intent.may_be_sent = true;
                    cx.touch(Part::Intent(intent.id));
                }
            }
        }
        sign_removal(&devices, &owners, epoch, cx)
    }

    /// Moves live intents past the seats that an answer lists. The answer to a repeated query may
    /// list a seat that was given after the intent's own Removal, so it moves none that has one.
    pub(in crate::group) fn note_listed_seats(&mut self, list: &SeatList, cx: &mut Scope) {
        self.queries.note_epoch(list.epoch, list.next);
        let places = list.vacancies.iter().filter_map(|it| self.queries.date(it));
        let records = list.seats.iter().map(|it| it.record).chain(places).chain(list.asker_record);
        let end = records.max().map_or(0, |newest| newest.saturating_add(1));
        self.queries.known_end = self.queries.known_end.max(end);
        for intent in &mut self.pending {
            let is_before_removal =
                |first| first == list.id || (first < list.id && !intent.may_be_sent);
            if intent.early.first_query.is_some_and(is_before_removal) {
                intent.asked.advance(end, cx.device);
                cx.touch(Part::Intent(intent.id));
            }
        }
    }

    /// Takes the answer to a SeatQuery. The device has read up to `cursor`.
    pub(in crate::group) fn handle_seat_list(
        &mut self,
        list: &SeatList,
        roster: &Roster,
        cursor: u64,
        cx: &mut Scope,
    ) {
        let identify = |seat: &HeldSeat| {
            let certified =
                || cx.device.trust.verify(seat.certificate.clone()).ok().map(Peer::from);
            let peer = roster.peer(seat.device).or_else(certified)?;
            (peer.device == seat.device).then_some((peer, seat.record.max(list.asker_record?)))
        };
        let identify_absent = |place: &VacantPlace| {
            let granted = || {
                let grant = Grant::decode(place.grant.clone()).ok()?;
                cx.device.trust.verify_grant(&grant).ok()?;
                Some(Person { account: grant.account, person: grant.handle })
            };
            let person = roster.roll().place(place.account).map(Person::from).or_else(granted)?;
            let record = if place.since > roster.epoch() { self.queries.date(place)? } else { 0 };
            (person.account == place.account)
                .then_some((Peer::absent(person), record.max(list.asker_record?)))
        };
        let absent = list.vacancies.iter().filter_map(identify_absent);
        let seats = Vec::from_iter(list.seats.iter().filter_map(identify).chain(absent));
        // A leader that has been deposed may not know of a seat, and one of version 6 lists no place.
        let listed = list.seats.len() + list.vacancies.len().max(list.has_vacancy.into());
        let is_whole = seats.len() == listed && list.next >= cursor;
        let is_member = list.asker_record.is_some();
        let seated = HandleSet::from_iter(seats.iter().map(|(peer, _)| peer.person.clone()));
        self.queries.note_people(list.id, &seated, is_whole && is_member);
        let mut follows_addition = false;
        for intent in &mut self.pending {
            follows_addition |= intent.begun.is_some() && intent.entrants().is_some();
            let Some(first_query) = intent.early.first_query.filter(|it| *it <= list.id) else {
                continue;
            };
            let is_whole = is_whole && (is_member || matches!(intent.aim, IntentKind::Leave));
            let targets = seats.iter().filter(|(peer, _)| intent.names(peer, cx.device.id));
            match targets.map(|(_, record)| *record).max() {
                Some(newest) => {
                    if newest >= cursor
                        && (first_query == list.id || intent.asked.is_live(cx.device))
                    {
                        self.queries.rewind();
                    }
                    intent.early.had_targets = true;
                    intent.early.needs_log |= intent.asked.precedes(newest);
                }
                None if is_whole && !follows_addition && intent.asked.precedes(list.next) => {
                    intent.early.confirmed.get_or_insert(first_query < list.id);
                }
                None => intent.early.needs_log = true,
            }
            if is_whole {
                intent.asked.fix();
            }
        }
        self.queries.answer = Some(Answer { epoch: list.epoch, seats });
    }

    /// See [`GroupView::confirmed_removal`](crate::GroupView::confirmed_removal).
    pub(in crate::group) fn confirmed_removal(&self, id: IntentId) -> Option<bool> {
        self.pending.iter().find(|it| it.id == id && it.partial_failure.is_none())?.early.confirmed
    }

    /// Whether a leave has gone ahead of the backlog, and the relay can be expected to confirm it.
    pub(in crate::group) fn awaits_leave(&self) -> bool {
        let is_awaited = |Pending { aim, early, .. }: &Pending| {
            matches!(aim, IntentKind::Leave)
                && early.first_query.is_some()
                && !(early.is_confirmed() || early.needs_log)
        };
        self.queries.repeats <= AWAITED_QUERIES && self.pending.iter().any(is_awaited)
    }

    pub(in crate::group) fn is_leave_confirmed(&self) -> bool {
        let mut leaves = self.pending.iter().filter(|it| matches!(it.aim, IntentKind::Leave));
        leaves.any(|it| self.confirmed_removal(it.id).is_some())
    }
}

impl Pending {
    /// Whether it is an intent that this member should go.
    pub(super) fn names(&self, peer: &Peer, me: DeviceId) -> bool {
        match &self.aim {
            IntentKind::Remove(leavers) => peer.device != me && leavers.is_about(peer),
            IntentKind::Leave => peer.device == me,
            _ => false,
        }
    }

    fn partitions(&self, me: DeviceId) -> Vec<u16> {
        let IntentKind::Remove(leavers) = &self.aim else { return vec![me.partition()] };
        let devices = leavers.named_devices().iter().map(|it| it.partition());
        devices.chain(leavers.people().iter().map(|it| partition(it))).collect()
    }
}

fn partition(person: &str) -> u16 {
    handle::partition(&handle::selected_skeleton(person))
}
