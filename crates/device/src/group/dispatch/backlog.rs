//! Reading on past records that have expired.
//!
//! If only messages have expired, the device's keys still open all that is kept. So it skips to the
//! first record that is kept, and reads. The next commit shows whether one is missing, or the current
//! epoch's Entry does if there is none. Until then the device signs nothing, since its roster may be
//! stale. Either way it rejoins before it sends, as it has lost count of its own messages.
//!
//! The relays keep commits for far longer than the log. The device [fetches](crate::group::log::prefetch) and
//! applies those of the expired part first, so it skips only the records between them.

use hawser_protocol::limits::CURRENT_EPOCH;
use hawser_protocol::wire::{Entry, Gap, Range, Reason, Record, Refusal};

use crate::base::consent::Consent;
use crate::base::event::{GapCause, GroupEvent, RelayMisbehaviour};
use crate::context::{Context, Scope};
use crate::directory::shelf::Shelf;
use crate::group::{Group, Membership};
use crate::store::Part;
use crate::trust::roster::Roster;

impl Group {
    /// Asks for the next page of a long backlog's commits, if one is needed.
    pub(in crate::group) fn fetch_commits(&mut self, cx: &mut Scope) {
        self.begin_lookahead();
        self.prefetch.advance_later_seat(cx);
        if let Some(epoch) = self.roster().map(Roster::epoch) {
            let has_quota = matches!(self.consent, Consent::Pending(_));
            self.prefetch.advance(epoch, has_quota, &self.feed, cx);
        }
    }

    /// Sends what it takes to be reading the log.
    pub(in crate::group) fn follow(&mut self, cx: &mut Scope) {
        if self.prefetch.replays_until().is_some() {
            // The only answer would be the same Gap.
            return self.feed.repeat.reset();
        }
        if self.feed.put_off_ms(cx.device.now_ms).is_some() && !self.has_operations() {
            return;
        }
        self.feed.fetch_again(self.recovery.first_due(), cx);
        self.feed.advance(cx);
    }

    /// Has it leave the connection to other groups until this time.
    pub(crate) fn follow_from(&mut self, time_ms: u64) {
        self.feed.put_off_until(time_ms);
    }

    /// When it last had all that the log held, by the device's own clock.
    pub(crate) fn caught_up_ms(&self) -> u64 {
        self.feed.current_ms()
    }

    /// Begins to fetch the backlog's commits, if any are missing. Returns whether it has.
    pub(crate) fn begin_prefetch(&mut self) -> bool {
        let epoch = self.roster().map(Roster::epoch).filter(|_| !self.is_paused());
        epoch.is_some_and(|epoch| self.prefetch.begin(epoch, &self.feed))
    }

    /// Fetches no more commits, unless something needs them now. Returns whether it has stopped.
    pub(crate) fn stop_prefetch(&mut self) -> bool {
        self.prefetch.stop()
    }

    /// Whether commits are being fetched, and backlogs should wait for them.
    pub(crate) fn is_prefetching(&self) -> bool {
        self.roster().is_some()
            && !self.is_paused()
            && !self.feed.is_caught_up()
            && self.prefetch.goes_first()
    }

    pub(crate) fn lacks_commits(&self) -> bool {
        self.roster().is_some_and(|it| self.prefetch.is_needed(it.epoch(), &self.feed))
    }

    pub(crate) fn may_have_backlog(&self) -> bool {
        !self.is_caught_up() && !self.is_paused() && !self.feed.is_refused()
    }

    pub(crate) fn is_far_behind(&self) -> bool {
        self.feed.is_far_behind()
    }

    /// How many records it is known to lack.
    pub(crate) fn lacks(&self) -> u64 {
        self.feed.known_end() - self.feed.cursor()
    }

    /// Whether it has more to read, or a message or a removal that the relay has yet to confirm.
    pub(crate) fn is_user_waiting(&self) -> bool {
        self.may_have_backlog() || self.outbox.first().is_some() || self.has_unconfirmed_removal()
    }

    pub(crate) fn has_message_behind_backlog(&self) -> bool {
        self.outbox.first().is_some() && self.feed.is_far_behind()
    }

    pub(crate) fn look_ahead(&mut self, is_connected: bool) {
        if !is_connected {
            // The last connection's Head says nothing of the backlog.
            self.feed.restart();
        }
        if self.roster().is_some() && self.may_have_backlog() {
            self.prefetch.want_lookahead();
        }
        self.begin_lookahead();
    }

    pub(crate) fn is_looking_ahead(&self) -> bool {
        (self.prefetch.is_in_later_seat() || self.prefetch.is_looking_ahead(&self.feed))
            && self.may_have_backlog()
    }

    /// Whether no commit that the relay has told of can still change the latest name.
    pub(in crate::group) fn has_latest_name(&self) -> bool {
        if let Some(has_followed) = self.prefetch.has_followed_later_seat() {
            return has_followed;
        }
        let is_ahead = self.prefetch.is_lookahead_keyed() == Some(true);
        let has_commits = |it: &Roster| self.feed.may_hold_commit_after(it.epoch());
        self.feed.has_head()
            && !self.seats.has_offer()
            && self.standing.skipped().is_none()
            && self
                .roster()
                .is_some_and(|it| !has_commits(it) || (is_ahead && !self.is_looking_ahead()))
    }

    pub(crate) fn is_feed_suspended(&self) -> bool {
        self.feed.is_suspended()
    }

    pub(crate) fn resume_feed(&mut self) {
        self.feed.resume();
    }

    pub(crate) fn handle_range(&mut self, range: Range, shelf: &mut Shelf, cx: &mut Scope) {
        if let Some(epoch) = self.roster().map(Roster::epoch).filter(|_| range.commits) {
            if self.prefetch.handle_later_range(&range, shelf, cx) {
                return;
            }
            self.prefetch.show_lookahead(&range.records, &self.pending_commits, shelf, cx);
            self.prefetch.handle_range(range, epoch, &self.feed, cx);
            self.replay(shelf, cx);
        }
    }

    pub(in crate::group) fn commits_refused(&mut self, refusal: &Refusal, cx: &mut Scope) {
        if self.prefetch.handle_refusal(refusal, &self.feed, cx) {
            self.prefetch.forget_saved(cx);
        } else if refusal.reason() == Reason::NotAMember {
            // The seat may have been forgotten since the Gap, which the answer to a Follow settles.
            self.prefetch.end_replay().into_iter().for_each(|_| self.feed.restart());
        } else if !self.prefetch.is_fetching() && self.prefetch.saved().last_page().is_none() {
            self.end_replay(cx);
        }
    }

    pub(crate) fn handle_gap(&mut self, gap: &Gap, shelf: &mut Shelf, cx: &mut Scope) {
        if self.feed.is_fetching_before(gap.first_kept) {
            self.give_up_left(gap.first_kept, cx);
        } else if gap.first_kept > self.feed.cursor() {
            self.lose(gap.first_kept, cx);
            self.replay(shelf, cx);
        }
    }

    /// The records before this one have expired unread.
    pub(in crate::group) fn lose(&mut self, first_kept: u64, cx: &mut Scope) {
        if self.roster().is_none() {
            return;
        }
        let from = self.feed.cursor();
        if self.feed.rules_out_gap(cx) {
            return self.reject(from, RelayMisbehaviour::EarlyGap, cx);
        }
        if self.feed.was_current(cx) {
            self.checks.gap.doubt(from, self.feed.read_ms(), self.feed.current_ms(), cx);
        }
        if first_kept > from && self.standing.reader().is_none_or(|it| !it.is_creating()) {
            self.prefetch.replay_until(first_kept);
            self.feed.fetch_again(None, cx);
        } else {
            self.report_gap(cx);
            self.stand_lost(self.roster().map_or(0, Roster::epoch), first_kept, cx);
        }
    }

    /// Applies the commits among the expired records, and goes on to the first record that is kept.
    /// It stops at a page that must be fetched or read from the store, and is then called again.
    pub(crate) fn replay(&mut self, shelf: &mut Shelf, cx: &mut Scope) {
        while let Some(first_kept) = self.prefetch.replays_until()
            && let Some(epoch) = self.roster().map(Roster::epoch)
        {
            let Some(commits) = self.prefetch.next_commits(epoch, first_kept, &self.feed, cx)
            else {
                return;
            };
            if commits.is_empty() {
                self.end_replay(cx);
            } else if !commits.iter().all(|commit| self.replay_commit(commit, shelf, cx)) {
                self.prefetch.forget_saved(cx);
                // The commits are asked for again after the next Gap, which another relay may send.
                self.prefetch.end_replay();
                self.feed.restart();
            }
        }
    }

    /// No more commits can be had from before the first record that is kept.
    fn end_replay(&mut self, cx: &mut Scope) {
        if let Some(first_kept) = self.prefetch.end_replay() {
            self.skip_to(first_kept, cx);
            self.feed.restart();
        }
    }

    /// Returns whether the commit began the next epoch.
    fn replay_commit(&mut self, commit: &Record, shelf: &mut Shelf, cx: &mut Scope) -> bool {
        let epoch = self.roster().map(Roster::epoch);
        self.skip_to(commit.number, cx);
        self.handle_record(commit, shelf, cx);
        // It is put off while earlier messages are to be fetched again, but those have expired too.
        if self.feed.cursor() == commit.number && self.recovery.first_due().is_some() {
            self.give_up_left(u64::MAX, cx);
            self.handle_record(commit, shelf, cx);
        }
        self.roster().map(Roster::epoch) > epoch
    }

    /// Takes a page of saved commits from the store, or the news that it is not there.
    pub(in crate::group) fn take_commit_page(
        &mut self,
        first_epoch: u64,
        page: Option<&[u8]>,
        shelf: &mut Shelf,
        cx: &mut Scope,
    ) {
        match page {
            Some(page) => self.prefetch.load_page(first_epoch, page),
            None => self.prefetch.forget_saved(cx),
        }
        self.replay(shelf, cx);
    }

    fn report_gap(&mut self, cx: &mut Scope) {
        if self.standing.skipped().is_none() {
            let is_early =
                cx.device.retention.is_cut_short(self.feed.current_ms(), cx.device.now_ms);
            let cause = if is_early { GapCause::ExpiredEarly } else { GapCause::Expired };
            cx.event(GroupEvent::Gap { from: self.feed.cursor(), cause, authors: Vec::new() });
        }
    }

    /// Moves the cursor over expired records, if any lie before this one, and keeps the keys.
    fn skip_to(&mut self, next: u64, cx: &mut Scope) {
        let records = next.saturating_sub(self.feed.cursor());
        let Some(roster) = self.roster().filter(|_| records > 0).cloned() else { return };
        self.report_gap(cx);
        self.standing.reader().into_iter().for_each(|it| it.note_skipped(records));
        self.senders.lose_count(cx);
        self.recovery.note_skipped(roster.epoch(), cx);
        self.stand(Membership::blind(roster), cx);
        self.standing.skip_to(next);
        self.restart_at(next);
        self.sent_ahead.end_before(next, &mut self.outbox, cx);
    }

    /// A commit was among the records that were skipped, so the keys open nothing more.
    pub(in crate::group) fn break_off(&mut self, cx: &mut Scope) {
        if let Some((epoch, cursor)) = self.roster().map(Roster::epoch).zip(self.standing.skipped())
        {
            self.feed.unfollow(cx);
            self.stand_lost(epoch, cursor, cx);
        }
    }

    /// Whether it has read all that is kept, and still cannot tell if it has skipped a commit.
    pub(in crate::group) fn needs_current_epoch(&self) -> bool {
        self.standing.skipped().is_some() && self.feed.is_caught_up()
    }

    /// Breaks off once all is read, if a commit is known to have been skipped. A removal was, if a
    /// later seat is on offer and the records that are kept hold none.
    pub(in crate::group) fn notice_expired_commit(&mut self, cx: &mut Scope) {
        if self.needs_current_epoch()
            && (self.standing.is_reading_ahead() || self.seats.has_offer())
        {
            self.break_off(cx);
        }
    }

    /// Learns from the current epoch's Entry whether a commit was skipped. If one was, returns the
    /// Entry's roster.
    pub(in crate::group) fn compare_epochs(
        &mut self,
        entry: &Entry,
        cx: &mut Scope,
    ) -> Option<Roster> {
        // A commit that is still to be read will tell, and messages may come before it.
        let tells = self.standing.skipped().is_some()
            && entry.asked == CURRENT_EPOCH
            && entry.record < self.feed.cursor();
        let roster = self.roster().filter(|_| tells && !self.standing.is_reading_ahead())?;
        if roster.is_of(entry) {
            self.standing.end_skip();
            self.seats.rewind();
            cx.touch(Part::Header);
            return None;
        }
        let stale = Reason::Invalid.because("it is older than what this device has seen");
        let checked = if entry.epoch < roster.epoch() { Err(stale) } else { cx.import(entry) };
        let later = checked
            .map_err(|it| self.reject(entry.record, RelayMisbehaviour::BadEntry(it), cx))
            .ok()?;
        self.break_off(cx);
        Some(later)
    }

    /// The Welcome into this epoch has expired, but the seat may still be there.
    pub(in crate::group) fn welcome_expired(&mut self, epoch: u64, cx: &mut Scope) {
        if let Some(from) = self.seats.take_offer(epoch) {
            self.outbox.renumber(0, cx);
            self.intents.note_seat(from, self.seats.past().ended.is_none(), cx);
            self.senders.seat(cx.device.id, epoch, 0, cx);
            self.stand_lost(epoch, from.saturating_add(1), cx);
            cx.event(GroupEvent::Gap { from, cause: GapCause::Expired, authors: Vec::new() });
        }
    }

    pub(in crate::group) fn stand_lost(&mut self, epoch: u64, cursor: u64, cx: &mut Scope) {
        self.intents.suspend(cx);
        self.doubt.remember(self.standing.roster(), &self.senders, cx);
        self.seats.want_oldest_tree(false);
        // Otherwise it could take a Removal from before its seat for its own departure.
        let seated = self.senders.seated(cx.device.id);
        self.stand(Membership::Lost { epoch }, cx);
        self.senders.seat(cx.device.id, seated, 0, cx);
        self.pending_commits.clear(cx);
        self.removals.forget_devices();
        self.restart_at(cursor);
    }

    fn begin_lookahead(&mut self) {
        let offer = self.seats.last_offer().filter(|_| self.consent.request().is_none());
        self.prefetch.begin_lookahead(self.standing.member(), &self.name, offer);
    }

    /// The greatest age that an unread record may have, or `None` if the device has nothing to read.
    pub(crate) fn unread_age_ms(&self, cx: &Context) -> Option<u64> {
        let is_outside = self.standing.is_outside();
        if is_outside || self.feed.is_rolled_back() || (cx.connected && self.is_caught_up()) {
            return None;
        }
        let since_read_ms = cx.log_ms().saturating_sub(self.feed.read_ms());
        // The device's own clock may be wrong, so it counts only until a relay has shown a backlog.
        let has_backlog = cx.connected && self.feed.has_had_head();
        let since_current_ms =
            cx.now_ms.checked_sub(self.feed.current_ms()).filter(|_| !has_backlog);
        Some(since_read_ms.min(since_current_ms.unwrap_or(u64::MAX)))
    }

    /// The same for a request, which may also have later memberships to enter. One that is overdue
    /// and lacks keys is as old as can be, as it can get them only at the end of its log.
    pub(crate) fn request_age_ms(&self, cx: &Context) -> Option<u64> {
        match *self.standing.membership() {
            Membership::Invited | Membership::Removed if self.has_seats() => {
                Some(cx.log_ms().saturating_sub(self.feed.read_ms().max(self.seats.offered_ms())))
            }
            Membership::Watching(_) if self.consent.is_overdue() && !self.is_idle() => {
                Some(u64::MAX)
            }
            _ => self.unread_age_ms(cx),
        }
    }

    /// A time before which the device has read or saved every commit. It is `u64::MAX` if it has
    /// all that the relay has told of.
    pub(crate) fn commits_kept_until_ms(&self) -> u64 {
        match self.prefetch.saved().last_page() {
            Some(page) if !self.feed.may_hold_commit_after(page.last_epoch) => u64::MAX,
            Some(page) => page.stamp.time_ms.max(self.feed.read_ms()),
            None => self.feed.read_ms(),
        }
    }
}
