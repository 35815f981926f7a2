//! Following one group's log on the current connection.

use hawser_protocol::wire::{Follow, Head, Record, Refusal, Stamp, Unfollow};

use crate::base::event::{GroupEvent, RelayMisbehaviour};
use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;

#[derive(Debug, Default)]
pub(in crate::group) struct Feed {
    /// The next record to process.
    pub(in crate::group) cursor: u64,
    /// Of the last record that was processed. It is saved with the cursor.
    pub(in crate::group) last: Stamp,
    /// Whether the last relay to answer had lost that record. This is saved too, so that the user
    /// is told only once.
    pub(in crate::group) rolled_back: bool,
    /// Whether it said so on this connection.
    refused: bool,
    /// Whether the relay has been given the cursor.
    following: bool,
    /// It is not given it before this time on this connection, unless the user is waiting.
    pub(in crate::group) follow_from_ms: u64,
    /// When it was given it, by the device's own clock.
    pub(in crate::group) followed_ms: u64,
    /// Whether the log is set aside while delayed messages are fetched again.
    pub(in crate::group) has_turned_back: bool,
    /// The next old record that the relay should send, once it has been asked for those.
    pub(in crate::group) again: Option<u64>,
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
    pub(in crate::group) sent_ahead_stamp: Stamp,
    pub(in crate::group) repeat: RetryTimer,
}

impl Feed {
    pub(in crate::group) fn at(cursor: u64) -> Self {
        Self { cursor, ..Self::default() }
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
