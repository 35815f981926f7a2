//! The one path by which records reach a device, live or from history.
//!
//! A subscription is a cursor, and a record is queued only if it is the one that the cursor names.
//! So nothing is skipped or repeated, whichever way the record came. A subscription that cannot
//! take a live record just falls behind, and is served from history when it can.

use std::num::NonZeroU32;
use std::time::Instant;

use bytes::Bytes;
use foldhash::HashMap;
use hawser_protocol::limits::LEAST_RECORD_BYTES;
use hawser_protocol::wire::{Follow, Gap, Head, Reason, Subject};
use hawser_protocol::{About, GroupId};

use super::followed::FollowedGroups;
use super::pages::Pages;
use super::reads::{Demand, Reads};
use super::searches::Searches;
use super::session::{Progress, SHORT_READS, Session, Subscription, find};
use super::stats::Stats;
use crate::link::{Access, PAGE_BYTES, Place, Position, Publication};

/// A backlog of up to this many records is short. That is about one write of history.
const SHORT_RECORDS: u64 = 192;

/// A group that some session here follows.
#[derive(Debug)]
struct Channel {
    /// The first record not yet published.
    head: u64,
    /// The sessions whose subscriptions have been located.
    followers: Vec<Follower>,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Follower {
    pub(super) slot: u32,
    /// Where its subscription was last found among the session's. That spares a search of cold memory.
    pub(super) hint: u32,
}

impl Follower {
    fn subscription<'a>(
        &mut self,
        session: &'a mut Session,
        group: GroupId,
    ) -> &'a mut Subscription {
        if session.subscriptions.get(self.hint as usize).is_none_or(|it| it.group != group) {
            self.hint = session.find(group).expect("it is a follower") as u32;
        }
        &mut session.subscriptions[self.hint as usize]
    }
}

#[derive(Debug)]
pub(super) struct Feed {
    channels: HashMap<GroupId, Channel>,
    /// The keys of `channels`.
    pub(super) followed: FollowedGroups,
    pub(super) pages: Pages,
    pub(super) reads: Reads,
    pub(super) searches: Searches,
    /// The searches that are for a member to seat somebody.
    pub(super) seats_due: Searches,
    /// Backlogs wait long for their turns. Each then has one page at a time, as any more would leave
    /// the caches before it came to them.
    pub(super) is_crowded: bool,
}

/// What a live record did to a subscription.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Continues,
    /// It was the last of the seat.
    Ended,
    /// This node has reached the cursor, which should now be located again.
    Reached {
        next: u64,
        alias: u16,
    },
}

impl Feed {
    pub(super) fn new(cache_bytes: usize) -> Self {
        Self {
            searches: Searches::default(),
            seats_due: Searches::default(),
            is_crowded: false,
            channels: HashMap::default(),
            followed: FollowedGroups::new(),
            pages: Pages::new(cache_bytes),
            reads: Reads::default(),
        }
    }

    pub(super) fn followers(&self, group: GroupId) -> &[Follower] {
        self.channels.get(&group).map_or(&[], |channel| &channel.followers)
    }

    /// Starts a subscription that awaits its [`Position`], in place of any other to that group.
    pub(super) fn subscribe(&mut self, session: &mut Session, cursor: Follow) {
        let Follow { group, next, backlog_bytes, .. } = cursor;
        let backlog_limit = NonZeroU32::new(backlog_bytes);
        self.unsubscribe(session, group);
        let (Ok(index) | Err(index)) = session.find(group);
        let subscription = Subscription {
            group,
            next,
            end: u64::MAX,
            progress: Progress::Locating,
            is_mid_page: false,
            alias: cursor.alias.try_into().unwrap_or(0),
            backlog_limit,
        };
        session.subscriptions.insert(index, subscription);
    }

    pub(super) fn unsubscribe(&mut self, session: &mut Session, group: GroupId) {
        let Ok(index) = session.find(group) else { return };
        let subscription = session.subscriptions.remove(index);
        match subscription.progress {
            Progress::Locating => return,
            Progress::Ahead | Progress::Live | Progress::AwaitingSlot => {}
            Progress::Chunking => {
                session
                    .outbox
                    .chunker
                    .abandon(group)
                    .into_iter()
                    .for_each(|it| session.push_notice(it));
                session.note_free_slot();
            }
            Progress::Behind => session.behind.retain(|other| *other != group),
            Progress::Reading => {
                session.reading -= 1;
                session.awaits_page = false;
                self.reads.forget((group, subscription.next), session.id);
            }
        }
        let followers = &mut self.channels.get_mut(&group).expect("it is followed").followers;
        let place = followers.iter().position(|it| it.slot as usize == session.id.slot());
        followers.swap_remove(place.expect("a located subscription is a follower"));
        if followers.is_empty() {
            self.channels.remove(&group);
            self.followed.remove(group);
        }
    }

    pub(super) fn unsubscribe_all(&mut self, session: &mut Session) {
        session.behind.clear();
        while let Some(last) = session.subscriptions.last() {
            self.unsubscribe(session, last.group);
        }
        session.subscriptions.shrink_to_fit();
    }

    /// Takes the node's word on where a cursor stands, and tells the device.
    ///
    /// A member's groups are all followed. A cursor that is ahead of this node shows no membership,
    /// and anyone can make up any number, so a session with over `limit` subscriptions keeps none.
    pub(super) fn locate(
        &mut self,
        session: &mut Session,
        position: Position,
        limit: usize,
        now: Instant,
    ) {
        let Position { cursor, head, epoch, sequence, access } = position;
        let (group, next) = (cursor.group, cursor.next);
        let asked = |it: &&mut Subscription| it.progress == Progress::Locating && it.next == next;
        let about = About { subject: Subject::Follow, group, number: 0 };
        let rollback =
            || about.refuse(Reason::RolledBack.because("the log has lost records that were read"));
        // A device that has been removed follows nothing, but the log may have lost its removal.
        if access == Access::RolledBack && session.find(group).is_err() {
            return session.push_notice(rollback());
        }
        let Some(subscription) = session.subscription(group).filter(asked) else { return };
        // Anyone can work out a direct conversation's id, and must not learn how long its log is.
        let is_hidden = access == Access::None && group.is_direct();
        (subscription.progress, subscription.end) = match access {
            Access::RolledBack => {
                session.push_notice(rollback());
                return self.unsubscribe(session, group);
            }
            // Seats may begin or end before this node reaches the cursor, so ask again then.
            _ if next > head && !is_hidden => (Progress::Ahead, u64::MAX),
            // Its creator follows a group before it exists.
            Access::None if head == 0 && !is_hidden => (Progress::Ahead, u64::MAX),
            Access::Open if next == head => (Progress::Live, u64::MAX),
            Access::Open => (Progress::Behind, u64::MAX),
            Access::Until(end) if next < end => (Progress::Behind, end),
            Access::Until(end) => {
                session.push_notice(Head { group, next: end, ..Head::default() });
                return self.unsubscribe(session, group);
            }
            Access::None => {
                let denial = Reason::NotAMember.because("no seat of this device holds that record");
                session.push_notice(about.refuse(denial));
                return self.unsubscribe(session, group);
            }
        };
        subscription.backlog_limit.take_if(|_| subscription.progress != Progress::Behind);
        let Subscription { progress, end, backlog_limit, .. } = *subscription;
        if progress == Progress::Ahead && session.subscriptions.len() > limit {
            let denial = Reason::Unavailable.because("this node has yet to reach that record");
            session.push_notice(about.refuse(denial));
            let index = session.find(group).expect("it has just been located");
            session.subscriptions.remove(index);
            return;
        }
        let missed = head.min(end).saturating_sub(next);
        let suspended = session.would_exceed(backlog_limit, missed * LEAST_RECORD_BYTES);
        let epoch = (access == Access::Open && missed > 0).then_some(epoch);
        let sequence = epoch.and(sequence);
        let wants_committer = access == Access::Open && self.searches.is_under_way(group, now);
        session.push_notice(Head {
            group,
            next: next + missed,
            suspended,
            epoch,
            sequence,
            wants_committer,
            has_seats_due: access == Access::Open && self.seats_due.is_under_way(group, now),
        });
        if suspended {
            let index = session.find(group).expect("it has just been located");
            session.subscriptions.remove(index);
            return;
        }
        if progress == Progress::Behind {
            session.behind.push_back(group);
        }
        let channel = self.channels.entry(group).or_insert(Channel { head, followers: Vec::new() });
        if channel.followers.is_empty() {
            self.followed.insert(group);
        }
        let hint = session.find(group).expect("it has just been located") as u32;
        channel.followers.push(Follower { slot: session.id.slot() as u32, hint });
        session.opened.note(group, missed);
        session.candidate.note_backlog(group, missed);
        self.measure_backlog(session);
    }

    /// Takes a Credit's list of [open groups](super::opened), whose reads may have begun already.
    pub(super) fn open(&mut self, session: &mut Session, groups: &[GroupId]) {
        let Session { opened, subscriptions, .. } = session;
        let located = |group| {
            let subscription = &subscriptions[find(subscriptions, group).ok()?];
            (subscription.progress != Progress::Locating).then_some(subscription)
        };
        opened.set(groups, |group| located(group).map(|it| self.lacks(it)));
        for read in
            opened.groups().filter_map(located).filter(|it| it.progress == Progress::Reading)
        {
            self.reads.hasten((read.group, read.next));
        }
    }

    /// How many records a subscription that has been located has yet to be sent.
    fn lacks(&self, subscription: &Subscription) -> u64 {
        self.channels[&subscription.group]
            .head
            .min(subscription.end)
            .saturating_sub(subscription.next)
    }

    /// Moves a group's head past a record, and returns the followers to [`offer`] it to.
    pub(super) fn publish(&mut self, publication: &Publication) -> &mut [Follower] {
        let Some(channel) = self.channels.get_mut(&publication.group) else { return &mut [] };
        channel.head = publication.number + 1;
        &mut channel.followers
    }

    /// Queues some chunks for a session, and restarts the subscriptions that were waiting for them.
    pub(super) fn queue_chunks(&mut self, session: &mut Session) {
        while let Some(ended) = session.push_chunk() {
            let Some(group) = ended else { continue };
            session.subscription(group).expect("its download ends with it").progress =
                Progress::Live;
            session.note_free_slot();
            self.settle(session, group, true);
        }
    }

    /// Queues cached history for a session, and asks for what is not cached.
    pub(super) fn refill(&mut self, session: &mut Session, stats: &mut Stats) {
        while let Some(group) = session.next_behind() {
            let turn = session.behind.iter().position(|it| *it == group);
            session.behind.remove(turn.expect("all that are behind are listed"));
            let subscription = session.subscription(group).expect("only what is followed lags");
            let place = (group, subscription.next);
            if let Some(records) = self.pages.get(place) {
                let fits = queue(session, place, &records, self.channels[&group].head, stats);
                self.settle(session, group, fits);
            } else {
                subscription.progress = Progress::Reading;
                let has_lost_page = std::mem::take(&mut subscription.is_mid_page);
                let records = self.lacks(subscription);
                let is_open = session.opened.note_read(group);
                session.reading += 1;
                session.awaits_page = self.is_crowded;
                session.short_reads =
                    if has_lost_page { SHORT_READS } else { session.short_reads.saturating_sub(1) };
                let most = if self.is_crowded && !is_open { PAGE_BYTES as u64 } else { u64::MAX };
                let credit_bytes = most.min(session.credit_bytes());
                let demand = match session.short_reads {
                    0 => Demand { records, credit_bytes, is_open },
                    _ => Demand { is_open, ..Demand::LEAST },
                };
                self.reads.want(place, session.id, demand);
            }
        }
    }

    /// Gives a session the records that it was waiting for. It takes some at once, so that it gets
    /// on however soon the page is evicted.
    pub(super) fn supply(
        &mut self,
        session: &mut Session,
        place: Place,
        records: &[Bytes],
        stats: &mut Stats,
    ) {
        session.reading -= 1;
        session.awaits_page = false;
        let fits = queue(session, place, records, self.channels[&place.0].head, stats);
        self.settle(session, place.0, fits);
    }

    /// Tells a session that the records that it was waiting for are gone.
    pub(super) fn expire(&mut self, session: &mut Session, group: GroupId, first_kept: u64) {
        self.unsubscribe(session, group);
        session.push_notice(Gap { group, first_kept });
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        self.reads.handle_timeout(now);
        self.pages.evict(now);
    }

    /// Decides what comes next for a subscription that has just taken some history.
    fn settle(&mut self, session: &mut Session, group: GroupId, fits: bool) {
        let index = session.find(group).expect("it has just been served");
        let subscription = &mut session.subscriptions[index];
        session.opened.note(group, self.lacks(subscription));
        if matches!(subscription.progress, Progress::Chunking | Progress::AwaitingSlot) {
            return;
        }
        subscription.progress = Progress::Live;
        if !fits {
            let next = self.channels[&group].head.min(subscription.end);
            session.push_notice(Head { group, next, suspended: true, ..Head::default() });
            self.unsubscribe(session, group);
        } else if subscription.next == subscription.end {
            self.unsubscribe(session, group);
        } else if subscription.next < self.channels[&group].head {
            subscription.progress = Progress::Behind;
            match self.is_crowded && subscription.is_mid_page {
                true => session.behind.push_front(group),
                false => session.behind.push_back(group),
            }
        } else {
            subscription.backlog_limit = None;
        }
        self.measure_backlog(session);
    }

    /// It looks at no more groups than a short backlog has records.
    fn measure_backlog(&self, session: &mut Session) {
        let mut missed = 0;
        session.lacks_little = session.behind.iter().all(|group| {
            let index = session.find(*group).expect("only what is followed lags");
            missed += self.lacks(&session.subscriptions[index]).max(1);
            missed <= SHORT_RECORDS
        });
    }
}

/// Offers a live record to a session that follows its group.
pub(super) fn offer(
    session: &mut Session,
    follower: &mut Follower,
    publication: &Publication,
    gather: impl FnOnce() -> Instant,
    stats: &mut Stats,
) -> Outcome {
    let takes_live = session.takes_live();
    let subscription = follower.subscription(session, publication.group);
    match subscription.progress {
        Progress::Live if takes_live && subscription.next == publication.number => {
            if session.divert(publication.group, &publication.record) {
                return Outcome::Continues;
            }
            let subscription = follower.subscription(session, publication.group);
            subscription.next += 1;
            let (ended, alias) = (subscription.next == subscription.end, subscription.alias);
            session.push_live(&publication.record, alias, gather);
            stats.live_deliveries += 1;
            return if ended { Outcome::Ended } else { Outcome::Continues };
        }
        Progress::Live => {
            subscription.progress = Progress::Behind;
            session.behind.push_back(publication.group);
            stats.fell_behind += 1;
        }
        Progress::Ahead if subscription.next <= publication.number + 1 => {
            return Outcome::Reached { next: subscription.next, alias: subscription.alias };
        }
        Progress::Ahead | Progress::Locating | Progress::Behind | Progress::Reading => {}
        Progress::Chunking | Progress::AwaitingSlot => {}
    }
    Outcome::Continues
}

/// Queues as many of the records from `place` on as the session may have and can take. None is
/// past the head: a removal might lie there that has not been published yet. Returns false if
/// it stopped at the subscription's limit.
fn queue(
    session: &mut Session,
    place: Place,
    records: &[Bytes],
    head: u64,
    stats: &mut Stats,
) -> bool {
    let index = session.find(place.0).expect("only what is followed is served");
    let Subscription { next, end, backlog_limit, alias, .. } = session.subscriptions[index];
    assert_eq!(next, place.1, "history must begin at the cursor");
    for (_, record) in (next..head.min(end)).zip(records) {
        if !session.takes_history() {
            break;
        }
        if session.would_exceed(backlog_limit, record.len() as u64) {
            return false;
        }
        session.backlog_bytes += backlog_limit.map_or(0, |_| record.len() as u64);
        if session.divert(place.0, record) {
            break;
        }
        session.push_history(record, alias);
        session.subscriptions[index].next += 1;
        stats.history_deliveries += 1;
    }
    let subscription = &mut session.subscriptions[index];
    subscription.is_mid_page = subscription.next < head.min(next + records.len() as u64);
    true
}
