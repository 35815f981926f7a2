//! Fetching a group's commits ahead of its messages.
//!
//! A message can be decrypted only after every earlier commit has been applied. The relays keep
//! commits after the rest of the log has expired, and a device that meets a Gap fetches them a page at
//! a time, [saves](super::saved_commits) and [applies](crate::group::dispatch) them. A device with a long
//! backlog fetches them first too, for the lookahead.

mod ahead;

use hawser_protocol::limits::RANGE_BYTES;
use hawser_protocol::wire::{Range, ReadRange, Reason, Record, Refusal, Stamp};

use super::feed::Feed;
use super::lookahead::{LaterSeat, Lookahead};
use super::saved_commits::SavedCommits;
use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;
use crate::store::LoadError;

/// The size of a connection's first page. Each later one is twice as large, as in TCP's slow start,
/// so that a few seconds on a slow link save something and a fast link needs few round trips.
const FIRST_PAGE_BYTES: u32 = 32 << 10;
/// A page is at most the device's credit, or this share of it in a stranger's group.
const QUOTA_DIVISOR: u64 = 32;
/// After this many requests in a row have been put off or ignored, backlogs no longer wait.
const FAILURES: u32 = 4;

#[derive(Default)]
pub(in crate::group) struct Prefetch {
    saved: SavedCommits,
    /// While saved commits are being applied in place of expired records: the first that is kept.
    replays_until: Option<u64>,
    /// Whether the relay has given all that it has, since the Gap that began that.
    is_exhausted: bool,
    lookahead: Option<Box<Lookahead>>,
    later_seat: Option<Box<LaterSeat>>,
    /// Whether each seat is to have a lookahead, until the device has caught up.
    wants_lookahead: bool,
    is_fetching: bool,
    /// Whether the relay has answered on this connection, which it does only if it has the saved commits.
    is_answered: bool,
    /// How many requests in a row have had to be repeated.
    failures: u32,
    /// The first epoch of the request that is unanswered.
    asked: Option<u64>,
    /// How many answers in a row have said that there are more commits.
    full_pages: u32,
    /// Nothing more is asked for until the log's head is beyond this.
    finished_head: u64,
    pub(in crate::group) repeat: RetryTimer,
}

impl Prefetch {
    /// Begins to fetch, if the backlog may hold commits that are not saved. Returns whether it has.
    pub(in crate::group) fn begin(&mut self, epoch: u64, feed: &Feed) -> bool {
        // With pages, it asks in any case, as that is how a rollback of their commits shows.
        let begins = !self.is_fetching && self.is_needed(epoch, feed);
        self.is_fetching |= begins;
        begins
    }

    /// Asks for no further page, unless one is needed now. Returns whether it has stopped.
    pub(in crate::group) fn stop(&mut self) -> bool {
        let stops = self.replays_until.is_none() && self.lookahead_epoch().is_none();
        self.is_fetching &= !stops;
        stops
    }

    /// The records before this one have expired.
    pub(in crate::group) fn replay_until(&mut self, first_kept: u64) {
        self.is_exhausted &= self.replays_until.replace(first_kept) == Some(first_kept);
    }

    /// Has the next page fetched, unless the relay has no more. Returns whether it will be.
    pub(in crate::group) fn fetch_more(&mut self) -> bool {
        self.is_fetching |= !self.is_exhausted;
        !self.is_exhausted
    }

    pub(in crate::group) fn look_ahead(&mut self, lookahead: Lookahead) {
        (self.lookahead, self.finished_head) = (Some(lookahead.into()), 0);
    }

    pub(in crate::group) fn end_lookahead(&mut self) {
        (self.lookahead, self.later_seat, self.wants_lookahead) = (None, None, false);
    }

    pub(in crate::group) fn later_seat_deadline(&self) -> Option<u64> {
        self.later_seat.as_ref()?.repeat.deadline()
    }

    /// Whether commits for the lookahead may still come.
    pub(in crate::group) fn is_looking_ahead(&self, feed: &Feed) -> bool {
        self.lookahead_epoch().is_some_and(|it| !feed.has_head() || self.is_needed(it, feed))
    }

    pub(in crate::group) fn is_needed(&self, epoch: u64, feed: &Feed) -> bool {
        let needs_proof = !self.is_proved() && feed.head() > Some(feed.cursor());
        feed.head() > Some(self.finished_head) && (feed.may_hold_commit_after(epoch) || needs_proof)
    }

    /// Whether the saved commits are known to be in this relay's log. A rollback may have lost them.
    pub(in crate::group) fn is_proved(&self) -> bool {
        self.is_answered || self.saved.last_page().is_none()
    }

    /// Whether backlogs should wait, so that messages take none of the link from commits.
    pub(in crate::group) fn goes_first(&self) -> bool {
        self.is_fetching && self.failures < FAILURES
    }

    pub(in crate::group) fn is_fetching(&self) -> bool {
        self.is_fetching
    }

    /// Asks for the next page if one is needed. A group that `has_quota` gets small pages, as it is
    /// paused only after it has exceeded that.
    pub(in crate::group) fn advance(
        &mut self,
        epoch: u64,
        has_quota: bool,
        feed: &Feed,
        cx: &mut Scope,
    ) {
        self.is_fetching &= !feed.is_caught_up() || self.replays_until.is_some();
        if self.is_fetching && self.asked.is_none() {
            let credit = cx.device.config.credit_bytes / if has_quota { QUOTA_DIVISOR } else { 1 };
            let first_bytes = cx.device.first_step_bytes(FIRST_PAGE_BYTES) as usize;
            let bytes = (first_bytes << self.full_pages.min(8)).min(RANGE_BYTES);
            let max_bytes = credit.min(cx.device.link.page_bytes).clamp(1, bytes as u64) as u32;
            let mut request = ReadRange { max_bytes, ..self.next_request(epoch, feed, cx) };
            // It may need commits that were saved before it began. A request for those proves nothing.
            let ahead = self.lookahead_epoch().filter(|_| self.is_proved());
            if let Some(first) = ahead.map(|it| it + 1).filter(|it| *it < request.first) {
                request =
                    ReadRange { first, cursor: feed.cursor(), stamp: Stamp::default(), ..request };
            }
            self.asked = Some(request.first);
            cx.device.request(request, &mut self.repeat);
        }
    }

    fn lookahead_epoch(&self) -> Option<u64> {
        self.lookahead.as_ref()?.epoch()
    }

    fn next_request(&self, epoch: u64, feed: &Feed, cx: &Scope) -> ReadRange {
        let (epoch, cursor, stamp) = match self.saved.last_page() {
            Some(page) if page.last_epoch > epoch => (page.last_epoch, page.cursor, page.stamp),
            _ => (epoch, feed.cursor(), Stamp::default()),
        };
        let (first, last) = (epoch.saturating_add(1), u64::MAX);
        ReadRange { group: cx.group, cursor, stamp, commits: true, first, last, max_bytes: 0 }
    }

    pub(in crate::group) fn handle_range(
        &mut self,
        range: Range,
        epoch: u64,
        feed: &Feed,
        cx: &mut Scope,
    ) {
        let Range { commits, first, mut records, more, .. } = range;
        if self.asked.take_if(|asked| commits && *asked == first).is_none() {
            return;
        }
        self.repeat.reset();
        (self.failures, self.is_answered) = (0, true);
        // The feed may have brought some of them meanwhile.
        let (next, is_empty) = (self.next_request(epoch, feed, cx), records.is_empty());
        records.drain(..next.first.saturating_sub(first).min(records.len() as u64) as usize);
        let is_taken =
            records.is_empty() || self.saved.append(records, next.first, next.cursor, cx);
        if more && is_taken && !is_empty {
            self.full_pages += 1;
        } else if self.lookahead_epoch().is_none_or(|it| it + 1 >= first) {
            self.finish(feed);
        }
    }

    /// Returns whether the relays have lost saved commits, whose epochs others may have taken.
    pub(in crate::group) fn handle_refusal(
        &mut self,
        refusal: &Refusal,
        feed: &Feed,
        cx: &mut Scope,
    ) -> bool {
        if self.asked != Some(refusal.number) {
            return false;
        }
        if !refusal.reason().is_final() {
            cx.device.put_off(refusal, &mut self.repeat);
            return false;
        }
        self.repeat.reset();
        self.rewind();
        let is_lost = refusal.reason() == Reason::RolledBack && self.saved.last_page().is_some();
        if !is_lost {
            self.finish(feed);
        }
        is_lost
    }

    fn finish(&mut self, feed: &Feed) {
        (self.full_pages, self.finished_head) = (0, feed.head().unwrap_or(0));
        (self.is_fetching, self.is_exhausted) = (false, true);
    }

    /// Starts afresh on a new connection.
    pub(in crate::group) fn reconnect(&mut self) {
        (self.is_fetching, self.is_answered, self.failures) = (false, false, 0);
        self.replays_until = None;
    }

    /// Forgets what the relay has been asked and has said, so that it is asked again.
    pub(in crate::group) fn rewind(&mut self) {
        (self.asked, self.full_pages, self.finished_head) = (None, 0, 0);
        self.later_seat.iter_mut().for_each(|it| it.is_asked = false);
    }

    /// The membership has ended, or the device has lost its place in the log.
    pub(in crate::group) fn clear(&mut self, cx: &mut Scope) {
        let fresh = Self { wants_lookahead: self.wants_lookahead, ..Self::default() };
        std::mem::replace(self, fresh).saved.clear(cx);
    }

    /// Forgets a request that has waited too long.
    pub(in crate::group) fn expire(&mut self, now_ms: u64) {
        self.later_seat.iter_mut().for_each(|it| it.is_asked &= !it.repeat.expire(now_ms));
        if self.repeat.expire(now_ms) {
            self.asked = None;
            self.failures += 1;
        }
    }

    pub(in crate::group) fn saved(&self) -> &SavedCommits {
        &self.saved
    }

    pub(in crate::group) fn load_index(&mut self, value: &[u8]) -> Result<(), LoadError> {
        self.saved.load_index(value)
    }

    pub(in crate::group) fn save_page(&mut self, first_epoch: u64) -> Option<Vec<u8>> {
        self.saved.save_page(first_epoch)
    }

    pub(in crate::group) fn load_page(&mut self, first_epoch: u64, value: &[u8]) {
        self.saved.load_page(first_epoch, value);
    }

    /// The page of saved commits that a replay is waiting for.
    pub(in crate::group) fn wanted_page(&self) -> Option<u64> {
        self.replays_until.and_then(|_| self.saved.missing_page())
    }

    pub(in crate::group) fn forget_through(&mut self, epoch: u64, cx: &mut Scope) {
        self.saved.forget_through(epoch, cx);
    }

    pub(in crate::group) fn forget_saved(&mut self, cx: &mut Scope) {
        self.saved.clear(cx);
    }

    pub(in crate::group) fn replays_until(&self) -> Option<u64> {
        self.replays_until
    }

    pub(in crate::group) fn end_replay(&mut self) -> Option<u64> {
        self.replays_until.take()
    }

    /// The saved commits after this epoch and before this record, as far as one page has them. It is
    /// empty if there are no more, and `None` if a page must first be fetched or read from the store.
    pub(in crate::group) fn next_commits(
        &mut self,
        epoch: u64,
        first_kept: u64,
        feed: &Feed,
        cx: &mut Scope,
    ) -> Option<Vec<Record>> {
        self.saved.forget_through(epoch, cx);
        let mut commits = self.saved.first_page_after(epoch)?;
        if commits.is_empty() && feed.cursor() < first_kept && self.fetch_more() {
            return None;
        }
        commits.retain(|commit| commit.number < first_kept);
        Some(commits)
    }
}
