//! Following one group's log on the current connection.

use hawser_protocol::wire::{Follow, Head, Record, Refusal, Retention, Stamp, Unfollow};
use serde::{Deserialize, Serialize};

use crate::base::event::{GroupEvent, RelayMisbehaviour};
use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;
use crate::store::Part;

#[derive(Debug, Default)]
pub(in crate::group) struct Feed {
    /// The next record to process.
    cursor: u64,
    /// Of the last record that was processed. It is saved with the cursor.
    last: Stamp,
    /// Whether the last relay to answer had lost that record. This is saved too, so that the user
    /// is told only once.
    rolled_back: bool,
    /// Whether it said so on this connection.
    refused: bool,
    /// Whether the relay has been given the cursor.
    following: bool,
    /// It is not given it before this time on this connection, unless the user is waiting.
    follow_from_ms: u64,
    /// When it was given it, by the device's own clock.
    followed_ms: u64,
    /// Whether the log is set aside while delayed messages are fetched again.
    has_turned_back: bool,
    /// The next old record that the relay should send, once it has been asked for those.
    again: Option<u64>,
    /// How far the log reached at that moment.
    head: Option<u64>,
    /// Where the backlog began, and how far it was last reported to be done.
    backlog: Option<(u64, Option<u64>)>,
    /// The group's epoch at the head, if the relay has said.
    head_epoch: Option<u64>,
    /// Whether the relay has stopped sending records, as the backlog is long.
    is_suspended: bool,
    /// Whether the relay is no longer to do so, as commits have had their turn.
    takes_whole_backlog: bool,
    /// Of the last record that had been read when anything was [sent ahead](super::sent_ahead). A
    /// rollback must show if it has lost that.
    sent_ahead_stamp: Stamp,
    /// The time of the last record that was read. It outlasts a seat.
    read_ms: u64,
    /// A time, by the device's own clock, from before which it has read every record. So does this.
    current_ms: u64,
    pub(in crate::group) repeat: RetryTimer,
}

/// What is saved of it.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::group) struct Position {
    cursor: u64,
    last: Stamp,
    rolled_back: bool,
    read_ms: u64,
    current_ms: u64,
}

impl Feed {
    pub(in crate::group) fn load(
        Position { cursor, last, rolled_back, read_ms, current_ms }: Position,
    ) -> Self {
        Self { cursor, last, rolled_back, read_ms, current_ms, ..Self::default() }
    }

    pub(in crate::group) fn save(&self) -> Position {
        let Self { cursor, last, rolled_back, read_ms, current_ms, .. } = *self;
        Position { cursor, last, rolled_back, read_ms, current_ms }
    }

    pub(in crate::group) fn cursor(&self) -> u64 {
        self.cursor
    }

    pub(in crate::group) fn last(&self) -> Stamp {
        self.last
    }

    pub(in crate::group) fn read_ms(&self) -> u64 {
        self.read_ms
    }

    pub(in crate::group) fn current_ms(&self) -> u64 {
        self.current_ms
    }

    pub(in crate::group) fn is_rolled_back(&self) -> bool {
        self.rolled_back
    }

    pub(in crate::group) fn has_turned_back(&self) -> bool {
        self.has_turned_back
    }

    /// Begins to follow afresh, from another place in the log.
    pub(in crate::group) fn restart_at(&mut self, cursor: u64) {
        *self =
            Self { cursor, read_ms: self.read_ms, current_ms: self.current_ms, ..Self::default() };
    }

    /// The device has entered at the record with this stamp.
    pub(in crate::group) fn note_entry(&mut self, stamp: Stamp) {
        (self.read_ms, self.last) = (stamp.time_ms, stamp);
    }

    /// Nothing from before this time is left to read.
    pub(in crate::group) fn note_read(&mut self, time_ms: u64) {
        self.read_ms = time_ms;
    }

    /// Has the relay send no more, and puts the cursor past this record.
    pub(in crate::group) fn abandon(&mut self, record: u64, cx: &mut Scope) {
        self.unfollow(cx);
        self.cursor = self.cursor.max(record.saturating_add(1));
    }

    /// The seat has ended. The stamp stays, as it shows whether the relays lose that end.
    pub(in crate::group) fn close(&mut self, cx: &mut Scope) {
        self.finish(cx);
        let last = if self.rolled_back { Stamp::default() } else { self.last };
        self.restart_at(self.cursor);
        self.last = last;
    }

    /// The device has all that the log held when it began to follow.
    pub(in crate::group) fn note_caught_up(&mut self, cx: &mut Scope) {
        // It is compared with days, so it need not be saved for every connection.
        const SAVE_MS: u64 = 60 * 60 * 1000;
        let previous_ms = std::mem::replace(&mut self.current_ms, self.followed_ms);
        if previous_ms / SAVE_MS != self.current_ms / SAVE_MS {
            cx.touch(Part::Header);
        }
    }

    /// Whether, by its own clock, it had read everything too lately for a record to have expired unread.
    pub(in crate::group) fn was_current(&self, cx: &Scope) -> bool {
        let (now_ms, retention) = (cx.device.now_ms, &cx.device.retention.presented);
        // A time far in the future shows that the clock has been wrong.
        is_recent(now_ms, now_ms.saturating_sub(now_ms.abs_diff(self.current_ms)), retention)
    }

    /// Whether no record can have expired unread. Only the relay's own time can show that. But that
    /// may lag, so the device's may excuse a Gap.
    pub(in crate::group) fn rules_out_gap(&self, cx: &Scope) -> bool {
        is_recent(cx.device.log_ms(), self.read_ms, &cx.device.retention.presented)
            && self.was_current(cx)
    }

    /// Has it leave the connection to other groups until this time, unless the user is waiting.
    pub(in crate::group) fn put_off_until(&mut self, time_ms: u64) {
        self.follow_from_ms = time_ms;
    }

    pub(in crate::group) fn put_off_ms(&self, now_ms: u64) -> Option<u64> {
        Some(self.follow_from_ms).filter(|it| *it > now_ms)
    }

    pub(in crate::group) fn note_sent_ahead(&mut self, stamp: Stamp) {
        self.sent_ahead_stamp = stamp;
    }

    /// Takes a record while old ones are being fetched again. Returns whether it is the next of those.
    pub(in crate::group) fn pass_again(&mut self, record: u64) -> bool {
        self.has_turned_back = true;
        let is_next = self.again == Some(record);
        if is_next {
            self.again = record.checked_add(1);
            self.repeat.reset();
        }
        is_next
    }

    pub(in crate::group) fn is_fetching_before(&self, record: u64) -> bool {
        self.again.is_some_and(|next| next < record)
    }

    /// Whether the device has all that the log held when it began to follow.
    pub(in crate::group) fn is_caught_up(&self) -> bool {
        self.head.is_some_and(|head| head <= self.cursor)
            && !self.has_turned_back
            && !self.is_suspended
    }

    /// Whether the backlog may take a busy relay more than a turn or two to send.
    pub(in crate::group) fn is_far_behind(&self) -> bool {
        self.known_end() - self.cursor > 32
    }

    /// How far the log is known to reach.
    pub(in crate::group) fn known_end(&self) -> u64 {
        self.cursor.max(self.head.unwrap_or(0))
    }

    pub(in crate::group) fn has_head(&self) -> bool {
        self.head.is_some()
    }

    /// The same, but this also holds while a suspended backlog is being followed again.
    pub(in crate::group) fn has_had_head(&self) -> bool {
        self.has_head() || self.takes_whole_backlog
    }

    pub(in crate::group) fn head(&self) -> Option<u64> {
        self.head
    }

    /// Moves the cursor past a record.
    pub(in crate::group) fn pass(&mut self, record: &Record) {
        self.cursor += 1;
        self.read_ms = record.time_ms;
        self.last = Stamp { time_ms: record.time_ms, tag: record.time_tag };
    }

    /// Whether the backlog may hold a commit after this epoch.
    pub(in crate::group) fn may_hold_commit_after(&self, epoch: u64) -> bool {
        self.head > Some(self.cursor) && self.head_epoch.is_none_or(|it| it > epoch)
    }

    pub(in crate::group) fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// Asks for the whole backlog, however long it is. Progress is still counted from where it began.
    pub(in crate::group) fn resume(&mut self) {
        let backlog = self.backlog;
        self.restart();
        (self.takes_whole_backlog, self.backlog) = (true, backlog);
    }

    /// Starts afresh on a new connection.
    pub(in crate::group) fn reconnect(&mut self) {
        self.restart();
        (self.takes_whole_backlog, self.follow_from_ms) = (false, 0);
    }

    /// Forgets all that the relay has said, so that it is asked again.
    pub(in crate::group) fn restart(&mut self) {
        (self.following, self.refused, self.head, self.backlog) = (false, false, None, None);
        (self.has_turned_back, self.again) = (false, None);
        self.is_suspended = false;
    }

    /// Has the relay send records from this one on, which is before the cursor, or else goes back
    /// to the cursor. It must first have answered for that, which is how a rollback shows.
    pub(in crate::group) fn fetch_again(&mut self, first: Option<u64>, cx: &mut Scope) {
        match first {
            None if self.has_turned_back => self.restart(),
            Some(next) if self.has_head() && self.again.is_none_or(|again| again > next) => {
                self.turn_back(next, cx);
            }
            _ => {}
        }
    }

    /// The same, for a device that has no seat, and so follows nothing else.
    pub(in crate::group) fn fetch_from_ended_seat(&mut self, first: Option<u64>, cx: &mut Scope) {
        let Some(next) = first else {
            self.fetch_again(None, cx);
            return self.repeat.reset();
        };
        if self.again.is_none_or(|again| again > next) {
            self.turn_back(next, cx);
        }
        cx.device.arm(&mut self.repeat);
    }

    fn turn_back(&mut self, next: u64, cx: &mut Scope) {
        (self.has_turned_back, self.again, self.head) = (true, Some(next), None);
        (self.is_suspended, self.backlog) = (false, None);
        cx.device.output.request(Follow { group: cx.group, next, ..Follow::default() }.into());
    }

    /// The cursor, for a request that is about to be sent.
    pub(in crate::group) fn follow(&mut self, cx: &Scope) -> Follow {
        (self.following, self.followed_ms) = (true, cx.device.now_ms);
        let config = &cx.device.config;
        let is_limited = config.persistent && !self.takes_whole_backlog;
        let limit = cx.device.first_step_bytes(config.prefetch_after_bytes).max(1);
        let backlog_bytes = if is_limited { limit } else { 0 };
        let last = std::cmp::max_by_key(self.sent_ahead_stamp, self.last, |it| it.time_ms);
        Follow { group: cx.group, next: self.cursor, last, backlog_bytes, ..Follow::default() }
    }

    /// Sends the cursor if the relay lacks it.
    pub(in crate::group) fn send_cursor(&mut self, cx: &mut Scope) {
        if !self.following {
            let follow = self.follow(cx);
            cx.device.output.request(follow.into());
        }
    }

    /// Sends the cursor if the relay lacks it, and runs the repeat timer until that is answered.
    pub(in crate::group) fn advance(&mut self, cx: &mut Scope) {
        self.send_cursor(cx);
        if !self.refused && self.head.is_none() {
            cx.device.arm(&mut self.repeat);
        } else {
            self.repeat.reset();
        }
    }

    /// The relay has put off a Follow. A Head that came before may be for an earlier one, which has
    /// ended since, so the cursor must be sent again all the same.
    pub(in crate::group) fn put_off(&mut self, refusal: &Refusal, cx: &mut Scope) {
        if self.following && self.head.take().is_some() {
            cx.device.arm(&mut self.repeat);
        }
        cx.device.put_off(refusal, &mut self.repeat);
    }

    /// The relay says that the log has lost the last record. It is asked again on the next connection.
    pub(in crate::group) fn handle_rollback(&mut self, cx: &mut Scope) {
        (self.refused, self.head, self.backlog) = (true, None, None);
        if !std::mem::replace(&mut self.rolled_back, true) {
            cx.alarm(self.cursor, RelayMisbehaviour::RolledBack);
        }
    }

    /// Whether nothing more will come on this connection, because the log has been rolled back.
    pub(in crate::group) fn is_refused(&self) -> bool {
        self.refused
    }

    /// Has the relay send no more records.
    pub(in crate::group) fn unfollow(&mut self, cx: &mut Scope) {
        if self.following && cx.device.connected {
            cx.device.output.request(Unfollow { group: cx.group }.into());
        }
        self.finish(cx);
        self.reconnect();
    }

    pub(in crate::group) fn handle_head(&mut self, head: &Head) {
        if self.following && self.head.is_none() {
            (self.rolled_back, self.refused) = (false, false);
            (self.head, self.head_epoch) = (Some(head.next), head.epoch);
            self.backlog = Some((self.backlog.map_or(self.cursor, |(start, _)| start), None));
        }
        self.is_suspended |= self.following && head.suspended;
    }

    /// Reports how much of the backlog is done, if that has changed.
    pub(in crate::group) fn report(&mut self, cx: &mut Scope) {
        let (Some(head), Some((start, reported))) = (self.head, self.backlog) else { return };
        let total = head.saturating_sub(start);
        let done = self.cursor.saturating_sub(start).min(total);
        if reported != Some(done) {
            cx.event(GroupEvent::Progress { done, total });
        }
        self.backlog = (done < total).then_some((start, Some(done)));
    }

    /// Reports that no more of the backlog is to come.
    pub(in crate::group) fn finish(&mut self, cx: &mut Scope) {
        if let (Some(head), Some((start, _))) = (self.head, self.backlog.take()) {
            let total = head.saturating_sub(start);
            cx.event(GroupEvent::Progress { done: total, total });
        }
    }
}

fn is_recent(now_ms: u64, time_ms: u64, retention: &Retention) -> bool {
    now_ms.saturating_sub(time_ms) < retention.kept_ms(now_ms) / 2
}
