//! Admission control for the groups that others add a device to.
//!
//! Each group holds its own [`Consent`]. The inbox decides it, and shares the [`Quota`](crate::Quota) out among
//! the requests, person by person.

mod overdue;
mod retention_lease;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::limits::{OFFERS_FROM_STRANGERS, OFFERS_PER_STRANGER};
use hawser_protocol::{AccountId, GroupId};

use self::retention_lease::RetentionLease;
use self::waiting::Waiting;
use crate::base::consent::{Consent, Limit};
use crate::base::event::GroupEvent;
use crate::base::peer::Peer;
use crate::context::Context;
use crate::group::Group;

/// So many times as many requests are joined for people who have [waited](waiting).
const AFTER_WAITING: usize = 8;
/// The relay is asked for the offers that it held back at most this often.
const ASKING_MS: u64 = 1000;
/// A request for offers that the device is waiting for is repeated this much later still. That doubles with
/// each repeat, as a thin uplink takes long over many cursors, and a repeat only adds to them.
const ANSWER_MS: u64 = 4000;
/// The same for a Hello's. Every device of a crowd awaits those, and must not add to a late relay's load.
const HELLO_ANSWER_MS: u64 = 30_000;
/// [`ASKING_MS`] doubles up to this many times while a declined seat does not end.
const MOST_DOUBLINGS: u32 = 9;
/// And [`ANSWER_MS`] this many.
const MOST_REPEAT_DOUBLINGS: u32 = 6;
/// A device checks at most this often on one connection whether any Welcome is waiting.
const CHECKING_MS: u64 = 10 * 60 * 1000;

type Groups = BTreeMap<GroupId, Box<Group>>;

#[derive(Debug, Default)]
pub(crate) struct Inbox {
    /// The groups whose consent is pending.
    requests: BTreeSet<GroupId>,
    /// Whether one of them has changed since the last review.
    changed: bool,
    /// The request whose tree is being fetched. A tree's size is not known beforehand, so fetching
    /// one at a time is what keeps the total within a frame of the quota.
    entering: Option<GroupId>,
    /// The groups that were classified by rosters that may be out of date.
    pub(crate) provisional: BTreeSet<GroupId>,
    /// Those that were classified by an edge's offer, which no Entry has borne out yet.
    pub(crate) hearsay: BTreeSet<GroupId>,
    pub(crate) waiting: Waiting,
    pub(crate) hold: RetentionLease,
    /// When the next person or request will have waited long enough.
    pub(crate) review_ms: Option<u64>,
    pub(crate) backlog: Backlog,
}

/// Offers that the relay held back, or that the device had no room to keep. They are asked for
/// again only once some others have been dealt with, so a flood is not downloaded over and over.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    exists: bool,
    has_room: bool,
    /// Whether the device has joined a group since it last asked.
    has_joined: bool,
    /// The id of the latest request for offers, while the device is waiting for its answer.
    awaited: Option<u64>,
    /// Whether that request is the Hello.
    is_hello_awaited: bool,
    /// How often a request has been repeated on this connection.
    repeats: u32,
    not_before_ms: u64,
    /// The id of the latest request for offers, if that checks whether any Welcome is waiting. It
    /// is the log's time at which it was sent.
    check: Option<u64>,
    next_check_ms: u64,
    /// When to ask again because a declined seat has not ended, and how often that has been so.
    declined_ms: Option<u64>,
    doublings: u32,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    groups: usize,
    bytes: usize,
}

/// Counts the requests that do something at once, by person and in all.
#[derive(Default)]
struct Slots(BTreeMap<AccountId, usize>, usize);

impl Slots {
    /// Takes one, unless that would exceed [`AFTER_WAITING`] times the limit.
    fn take(&mut self, person: AccountId, limit: Limit) -> bool {
        let own = self.0.entry(person).or_default();
        let is_free = !limit.is_reached(*own / AFTER_WAITING, self.1 / AFTER_WAITING);
        (*own, self.1) = (*own + usize::from(is_free), self.1 + usize::from(is_free));
        is_free
    }
}

impl Inbox {
    /// The consent for a group that this device has added ours to. If it is another of the user's own,
    /// only her answers say whether she has accepted the group.
    pub(crate) fn classify(id: GroupId, adder: Peer, groups: &Groups, cx: &Context) -> Consent {
        let Some(quota) = cx.config.unaccepted else { return Consent::Given };
        let others = || groups.iter().filter(|(other, _)| **other != id).map(|(_, group)| group);
        if adder.account == cx.identity.account() {
            return Consent::Implied(Box::new(adder));
        }
        let is_inviter = cx.identity.certificate().grant.inviter == Some(adder.account);
        if is_inviter
            || others().any(|group| group.consent.is_given() && group.has_place(adder.account))
        {
            let adders = others().filter(|group| !group.is_over()).filter_map(|group| match &group
                .consent
            {
                Consent::Implied(adder) if adder.account != cx.identity.account() => {
                    Some(adder.account)
                }
                _ => None,
            });
            let (own, all) = adders
                .fold((0, 0), |(own, all), it| (own + usize::from(it == adder.account), all + 1));
            // A roster may put somebody in any number of its clerk's groups.
            if !quota.from_contacts.is_reached(if is_inviter { 0 } else { own }, all) {
                return Consent::Implied(Box::new(adder));
            }
        }
        Consent::pending(adder, None)
    }

    /// Whether the device may take over another of its predecessor's groups unasked.
    pub(crate) fn may_inherit(groups: &Groups, cx: &Context) -> bool {
        let is_implied = |it: &Group| !it.is_over() && matches!(it.consent, Consent::Implied(_));
        let implied = groups.values().filter(|it| is_implied(it));
        cx.config.unaccepted.is_some_and(|quota| implied.count() < quota.from_contacts.total)
    }

    pub(crate) fn requests(&self) -> impl Iterator<Item = GroupId> {
        self.requests.iter().copied()
    }

    /// Must follow every change to a group.
    pub(crate) fn note(&mut self, id: GroupId, consent: &Consent) {
        if matches!(consent, Consent::Pending(_)) {
            self.requests.insert(id);
            self.changed = true;
        } else if self.requests.remove(&id) {
            (self.changed, self.backlog.has_room) = (true, true);
        }
    }

    /// Decides which requests may fetch, if any has changed. Returns those that it started, stopped
    /// or told the user of.
    pub(crate) fn review(&mut self, groups: &mut Groups, cx: &mut Context) -> Vec<GroupId> {
        if !std::mem::take(&mut self.changed) {
            return Vec::new();
        }
        self.forget_surplus(groups);
        // Without a quota, these are requests that were saved while the device had one.
        let quota = cx.config.unaccepted.unwrap_or_default();
        let (mut by_person, mut total) = self.usage(groups);
        // Places that were had by waiting keep out nobody else's first requests.
        let mut prompt = by_person.values().map(|it| it.groups.min(quota.requests.each)).sum();
        (self.review_ms, self.hold.is_wanted) = (None, false);
        let is_entering =
            |id: &GroupId| self.requests.contains(id) && groups[id].is_fetching_tree();
        self.entering = self.entering.filter(is_entering);
        let mut changed = Vec::new();
        let (mut following, mut catching_up) = (Slots::default(), Slots::default());
        for id in &self.requests {
            let Some(group) = groups.get_mut(id) else { continue };
            let (needs_tree, age_ms) = (group.is_fetching_tree(), group.request_age_ms(cx));
            let Consent::Pending(pending) = &mut group.consent else { continue };
            let own = by_person.entry(pending.adder.account).or_default();
            let mut paused = quota.bytes.is_reached(own.bytes, total.bytes);
            if !paused && pending.bytes.is_none() && quota.requests.is_reached(own.groups, prompt) {
                let left_ms = self.waiting.left_ms(pending.adder.account, age_ms, cx);
                let due_ms = left_ms.filter(|it| *it > 0).map(|it| cx.now_ms + it);
                self.review_ms = self.review_ms.into_iter().chain(due_ms).min();
                paused = left_ms != Some(0)
                    || quota
                        .requests
                        .is_reached(own.groups / AFTER_WAITING, total.groups / AFTER_WAITING);
            }
            // Requests that were joined when overdue can be more than may be followed.
            let person = pending.adder.account;
            paused = paused || (pending.bytes.is_some() && !following.take(person, quota.requests));
            let is_delayed = paused && cx.connected;
            let left_ms = is_delayed.then(|| overdue::left_ms(group, cx)).flatten();
            self.hold.is_wanted |= paused && !group.is_over();
            let due_ms = left_ms.filter(|it| *it > 0).map(|it| cx.now_ms + it);
            self.review_ms = self.review_ms.into_iter().chain(due_ms).min();
            let Consent::Pending(pending) = &mut group.consent else { continue };
            pending.is_overdue = left_ms == Some(0);
            let may_run =
                !paused || (pending.is_overdue && catching_up.take(person, quota.requests));
            let running = may_run && (!needs_tree || *self.entering.get_or_insert(*id) == *id);
            if running && pending.bytes.is_none() {
                pending.bytes = Some(0);
                prompt += usize::from(own.groups < quota.requests.each);
                (own.groups, total.groups) = (own.groups + 1, total.groups + 1);
            }
            if !may_run {
                self.entering.take_if(|entering| entering == id);
            }
            if std::mem::replace(&mut pending.running, running) != running {
                changed.push(*id);
            }
            // One that only waits for its turn to fetch a tree may yet find the quota spent.
            let is_decided = paused || pending.bytes.is_some();
            if is_decided && pending.paused.replace(paused) != Some(paused) {
                changed.push(*id);
                let request = group.consent.request().map(GroupEvent::Requested);
                request.into_iter().for_each(|event| cx.scope(*id).event(event));
            }
        }
        changed
    }

    fn usage(&self, groups: &Groups) -> (BTreeMap<AccountId, Usage>, Usage) {
        let (mut by_person, mut total) = (BTreeMap::<_, Usage>::new(), Usage::default());
        for id in &self.requests {
            if let Consent::Pending(pending) = &groups[id].consent
                && let Some(bytes) = pending.bytes
            {
                for usage in [by_person.entry(pending.adder.account).or_default(), &mut total] {
                    (usage.groups, usage.bytes) = (usage.groups + 1, usage.bytes + bytes);
                }
            }
        }
        (by_person, total)
    }

    /// Keeps no more unopened requests than a relay would offer at once, dropping the newest of
    /// whoever has made the most. The relay still has them.
    fn forget_surplus(&mut self, groups: &mut Groups) {
        let mut unopened: BTreeMap<AccountId, BTreeSet<(u64, GroupId)>> = BTreeMap::new();
        for id in self.requests.iter().filter(|id| groups[*id].is_only_offered()) {
            if let Consent::Pending(pending) = &groups[id].consent {
                unopened
                    .entry(pending.adder.account)
                    .or_default()
                    .insert((groups[id].offered_ms(), *id));
            }
        }
        let ranked = unopened.into_values().flat_map(|ids| ids.into_iter().enumerate());
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_unstable();
        let kept = ranked.partition_point(|(rank, _)| *rank < OFFERS_PER_STRANGER);
        for (_, (_, id)) in ranked.drain(kept.min(OFFERS_FROM_STRANGERS)..) {
            groups.remove(&id);
            self.requests.remove(&id);
            self.provisional.remove(&id);
            self.hearsay.remove(&id);
            self.backlog.exists = true;
        }
    }
}

impl Backlog {
    pub(crate) fn note_exists(&mut self) {
        self.exists = true;
    }

    /// An offer has been dealt with, so the relay would not make it again.
    pub(crate) fn note_room(&mut self) {
        self.has_room = true;
    }

    /// An offer has been taken up.
    pub(crate) fn note_joined(&mut self) {
        (self.has_joined, self.has_room) = (true, true);
    }

    /// Whether the relay may have more seats that the device would take. It waits for those only while
    /// it goes on joining groups, which the quota bounds, so no flood keeps it waiting.
    pub(crate) fn is_awaited(&self) -> bool {
        (self.exists && self.has_joined) || self.awaited.is_some()
    }

    /// Has the offers asked for now, and awaited.
    pub(crate) fn await_all(&mut self) {
        (self.exists, self.has_room, self.not_before_ms) = (true, true, 0);
        self.awaited.get_or_insert(0);
    }

    /// When to ask for more offers.
    pub(crate) fn deadline(&self) -> Option<u64> {
        let due_ms = (self.exists && self.has_room).then_some(self.not_before_ms);
        let answer_ms = ANSWER_MS << self.repeats.min(MOST_REPEAT_DOUBLINGS);
        let answer_ms = if self.is_hello_awaited { HELLO_ANSWER_MS } else { answer_ms };
        due_ms.or(self.declined_ms).or(self.awaited.map(|_| self.not_before_ms + answer_ms))
    }

    /// The id of the request that is awaited, if there is no other reason to ask.
    pub(crate) fn unanswered(&self) -> Option<u64> {
        let has_reason = (self.exists && self.has_room) || self.declined_ms.is_some();
        self.awaited.filter(|id| *id != 0 && !has_reason && !self.is_hello_awaited)
    }

    /// That request has been sent again.
    pub(crate) fn note_repeated(&mut self, now_ms: u64) {
        (self.not_before_ms, self.repeats) = (now_ms + ASKING_MS, self.repeats + 1);
    }

    /// The user has declined a seat, and only an offer of it shows whether the relay has heard.
    pub(crate) fn note_declined(&mut self, now_ms: u64) {
        (self.declined_ms, self.doublings) = (Some(now_ms + ASKING_MS), 0);
    }

    /// A declined seat has been offered. Until it ends, it takes the place of another.
    pub(crate) fn note_unended(&mut self, now_ms: u64) {
        if self.declined_ms.is_none() {
            self.declined_ms = Some(now_ms + (ASKING_MS << self.doublings));
            self.doublings = MOST_DOUBLINGS.min(self.doublings + 1);
        }
    }

    /// Whether a declined seat has been found to stand on this connection.
    pub(crate) fn has_unended(&self) -> bool {
        self.declined_ms.is_some() || self.doublings > 0
    }

    /// The relay has ended its answer to the request with this id.
    pub(crate) fn note_answered(&mut self, id: u64) {
        self.awaited.take_if(|awaited| *awaited == id);
    }

    /// The relay has been asked with this id, by a Hello or otherwise.
    pub(crate) fn note_asked(&mut self, id: u64, now_ms: u64) {
        (self.awaited, self.is_hello_awaited) = (self.is_awaited().then_some(id), false);
        (self.exists, self.has_room, self.has_joined, self.check) = (false, false, false, None);
        (self.not_before_ms, self.declined_ms) = (now_ms + ASKING_MS, None);
    }

    /// A part of the answer has come, and the next has been asked for.
    pub(crate) fn note_progress(&mut self, now_ms: u64) {
        self.not_before_ms = now_ms + ASKING_MS;
    }

    /// A Hello has asked, on a new connection.
    pub(crate) fn note_greeted(&mut self, now_ms: u64) {
        *self = Self::default();
        self.note_asked(0, now_ms);
    }

    /// The offers that follow the Hello are awaited, as a relay finds many only some time after Ready.
    /// They end with this id. If it is 0 nothing marks their end, so they are asked for again.
    pub(crate) fn handle_ready(&mut self, id: u64) {
        if id == 0 {
            self.await_all();
        } else if self.awaited.is_none() {
            (self.awaited, self.is_hello_awaited) = (Some(id), true);
        }
    }

    /// The earliest time for the next check.
    pub(crate) fn next_check_ms(&self) -> u64 {
        self.next_check_ms
    }

    /// A check has come due. It was sent with this id, or was not worth sending.
    pub(crate) fn note_check(&mut self, id: Option<u64>, now_ms: u64) {
        (self.check, self.next_check_ms) = (id, now_ms + CHECKING_MS);
    }

    /// Whether this ends the answer to the latest check, and no offer was held back or dropped.
    pub(crate) fn is_complete(&self, id: u64) -> bool {
        self.check == Some(id) && !self.exists
    }
}
