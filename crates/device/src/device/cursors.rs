//! Giving the relay a cursor for every group, however many groups there are.
//!
//! One request names only [so many](crate::Config::cursors_at_once). The groups that a Hello does not
//! follow then do so one by one, at a pace that a relay allows. The relay offers every seat that no
//! cursor covers, and only so many, so a device with more cursors asks for a range of groups at a time.

use std::cmp::Reverse;

use hawser_protocol::GroupId;
use hawser_protocol::wire::{Follow, Offers};

use super::Device;

/// How many groups begin to follow in each second, beyond the first. A relay allows twice as many.
const FOLLOWS_PER_S: usize = 500;
/// A larger group is likely to have members on every edge, and would overload one that had them all.
const SHARING_SEATS: usize = 256;

/// What a Hello says of the device's groups.
#[derive(Default)]
pub(super) struct Cursors {
    pub(super) followed: Vec<Follow>,
    /// How many of those, from the first, the user has accepted.
    pub(super) accepted: u32,
    pub(super) unfollowed: Vec<Follow>,
}

/// The part of a request for offers that was sent last. The next goes once this has been answered.
#[derive(Clone, Copy)]
pub(super) struct OffersPart {
    /// That of the whole request.
    id: u64,
    index: u16,
    first: GroupId,
    /// Where the next begins, if there is one.
    end: Option<GroupId>,
}

impl OffersPart {
    /// Each part has an id of its own, or the answer to a repeat would pass for the next part's. Only
    /// the last has the request's, which is a time and so leaves the top bits free.
    fn sent_id(self) -> u64 {
        self.id | self.end.map_or(0, |_| (u64::from(self.index) + 1) << 48)
    }
}

impl Device {
    /// Restarts every group for a new connection. Accepted groups come first. Of those that must
    /// wait, the longest unread go first, so that brief connections reach all in turn.
    pub(super) fn greet_groups(&mut self) -> Cursors {
        self.inbox.backlog.note_greeted(self.cx.now_ms);
        self.declines.note_greeted();
        self.cx.link.has_old_backlog = self.may_have_old_backlog();
        let most = self.cx.config.cursors_at_once.get();
        let mut groups = Vec::from_iter(&mut self.groups);
        groups.sort_by_key(|(_, group)| !group.consent.is_given());
        let (mut cursors, mut listed, mut waiting) = (Cursors::default(), Vec::new(), Vec::new());
        for (id, group) in groups {
            let cx = self.cx.scope(*id);
            if let Some(cursor) = group.greet(cursors.followed.len() < most / 3, &cx) {
                cursors.accepted += u32::from(group.consent.is_given());
                cursors.followed.push(cursor);
            } else {
                listed.extend(group.covering_cursor(&cx));
                waiting.extend((!group.is_over()).then_some(group));
            }
        }
        let room = most - most / 3;
        waiting.sort_by_key(|group| group.caught_up_ms());
        for (nth, group) in waiting.into_iter().skip(room).enumerate() {
            group.follow_from(self.cx.now_ms + 1000 * (1 + nth / FOLLOWS_PER_S) as u64);
        }
        self.offers_part = None;
        if listed.len() > room {
            self.inbox.backlog.await_all();
        }
        listed.sort_by_key(|(rank, _)| Reverse(*rank));
        cursors.unfollowed = listed.into_iter().take(room).map(|(_, cursor)| cursor).collect();
        cursors
    }

    /// A number for the small group with the most records, whose members would do well to share an edge.
    pub(super) fn affinity(&self, cursors: &[Follow]) -> u32 {
        let seats = |it: &Follow| self.group(it.group).map_or(0, |group| group.member_count());
        let small = cursors.iter().filter(|it| (2..=SHARING_SEATS).contains(&seats(it)));
        let busiest = small.max_by_key(|it| it.next);
        busiest.map_or(0, |it| it.group.affinity())
    }

    /// Asks for the seats that the device has not entered. Unless `id` is 0, an Offered ends them.
    pub(super) fn request_offers(&mut self, id: u64) {
        self.request_offers_from(id, 0, GroupId::default());
        self.inbox.backlog.note_asked(id, self.cx.now_ms);
    }

    /// Sends again what has not been answered. It keeps its id, as the answer may only be late.
    pub(super) fn repeat_offers(&mut self, id: u64) {
        let part = self.offers_part.filter(|it| it.id == id);
        let (index, first) = part.map(|it| (it.index, it.first)).unwrap_or_default();
        self.request_offers_from(id, index, first);
        self.inbox.backlog.note_repeated(self.cx.now_ms);
    }

    /// Takes an Offered. Returns whether it ends only a part of the answer, and if so asks for the next.
    pub(super) fn continue_offers(&mut self, id: u64) -> bool {
        let answered = self.offers_part.take_if(|it| it.sent_id() == id);
        let Some(OffersPart { id, index, end: Some(first), .. }) = answered else { return false };
        self.request_offers_from(id, index.wrapping_add(1), first);
        self.inbox.backlog.note_progress(self.cx.now_ms);
        true
    }

    fn request_offers_from(&mut self, mut id: u64, index: u16, first: GroupId) {
        let (most, log_ms) = (self.cx.config.cursors_at_once.get(), self.cx.log_ms());
        let mut all = self.groups.range(first..).filter_map(|(id, group)| {
            let (_, cursor) = group.covering_cursor(&self.cx.scope(*id))?;
            Some((group.consent.is_given() && !group.is_over(), cursor))
        });
        let mut cursors = Vec::from_iter(all.by_ref().take(most));
        let end = all.next().map(|(_, cursor)| cursor.group);
        if end.is_some() && id == 0 {
            id = log_ms;
        }
        let id = self.offers_part.insert(OffersPart { id, index, first, end }).sent_id();
        cursors.sort_by_key(|(is_accepted, _)| !is_accepted);
        let accepted = cursors.partition_point(|(is_accepted, _)| *is_accepted) as u32;
        let cursors = cursors.into_iter().map(|(_, cursor)| cursor).collect();
        let end = end.unwrap_or_default();
        self.cx.output.request(Offers { cursors, accepted, id, first, end }.into());
    }
}
