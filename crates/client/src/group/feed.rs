//! Following one group's log on the current connection.

use hawser_protocol::wire::{Follow, Message, Record, Stamp, Unfollow};

use crate::context::Scope;
use crate::event::{GroupEvent, RelayMisbehaviour};
use crate::retry_timer::RetryTimer;

/// About the size of a short message's record.
const TYPICAL_RECORD_BYTES: u64 = 512;

#[derive(Debug, Default)]
pub(super) struct Feed {
    /// The next record to process.
    pub(super) cursor: u64,
    /// Of the last record that was processed. It is saved with the cursor.
    pub(super) last: Stamp,
    /// Whether the last relay to answer had lost that record. This is saved too, so that the user
    /// is told only once.
    pub(super) rolled_back: bool,
    /// Whether it said so on this connection.
    refused: bool,
    /// Whether the relay has been given the cursor.
    following: bool,
    /// When that was, by the device's own clock.
    pub(super) followed_ms: u64,
    /// Whether the log is set aside while delayed messages are fetched again.
    pub(super) has_turned_back: bool,
    /// The next old record that the relay should send, once it has been asked for those.
    pub(super) again: Option<u64>,
    /// How far the log reached at that moment.
    head: Option<u64>,
    /// Where the backlog began, and how far it was last reported to be done.
    backlog: Option<(u64, Option<u64>)>,
    /// The size of the backlog's records that have been read.
    read_bytes: u64,
    /// Whether the relay has been told to send no records while commits are fetched.
    is_suspended: bool,
    pub(super) repeat: RetryTimer,
}

impl Feed {
    pub(super) fn at(cursor: u64) -> Self {
        Self { cursor, ..Self::default() }
    }

    /// Whether the device has all that the log held when it began to follow.
    pub(super) fn is_caught_up(&self) -> bool {
        self.head.is_some_and(|head| head <= self.cursor) && !self.has_turned_back
    }

    /// How far the log is known to reach.
    pub(super) fn known_end(&self) -> u64 {
        self.cursor.max(self.head.unwrap_or(0))
    }

    pub(super) fn has_head(&self) -> bool {
        self.head.is_some()
    }

    pub(super) fn head(&self) -> Option<u64> {
        self.head
    }

    /// Moves the cursor past a record.
    pub(super) fn pass(&mut self, record: &Record) {
        self.cursor += 1;
        self.last = Stamp { time_ms: record.time_ms, tag: record.time_tag };
        if self.head > Some(self.cursor) {
            self.read_bytes += record.encoded_len() as u64;
        }
    }

    /// An estimate of the size of the whole backlog, or zero unless one is being read.
    pub(super) fn backlog_bytes(&self) -> u64 {
        let head = self.head.filter(|head| *head > self.cursor && !self.has_turned_back);
        let unread = head.map(|head| (head - self.cursor).saturating_mul(TYPICAL_RECORD_BYTES));
        unread.map_or(0, |unread| unread.saturating_add(self.read_bytes))
    }

    /// Has the relay stop sending records, or start again. Those on their way are still taken.
    pub(super) fn set_suspended(&mut self, is_suspended: bool, cx: &mut Scope) {
        match (std::mem::replace(&mut self.is_suspended, is_suspended), is_suspended) {
            (false, true) => cx.device.output.request(Unfollow { group: cx.group }.into()),
            (true, false) => self.restart(),
            _ => {}
        }
    }

    /// Forgets all that the relay has said, so that it is asked again.
    pub(super) fn restart(&mut self) {
        (self.following, self.refused, self.head, self.backlog) = (false, false, None, None);
        (self.has_turned_back, self.again) = (false, None);
        (self.read_bytes, self.is_suspended) = (0, false);
    }

    /// Has the relay send records from this one on, which is before the cursor, or else goes back
    /// to the cursor. It must first have answered for that, which is how a rollback shows.
    pub(super) fn fetch_again(&mut self, first: Option<u64>, cx: &mut Scope) {
        match first {
            None if self.has_turned_back => self.restart(),
            Some(next) if self.has_head() && self.again.is_none_or(|again| again > next) => {
                (self.has_turned_back, self.again, self.head) = (true, Some(next), None);
                self.is_suspended = false;
                let follow = Follow { group: cx.group, next, last: Stamp::default() };
                cx.device.output.request(follow.into());
            }
            _ => {}
        }
    }

    /// The cursor, for a request that is about to be sent.
    pub(super) fn follow(&mut self, cx: &Scope) -> Follow {
        (self.following, self.followed_ms) = (true, cx.device.now_ms);
        Follow { group: cx.group, next: self.cursor, last: self.last }
    }

    /// Sends the cursor if the relay lacks it.
    pub(super) fn send_cursor(&mut self, cx: &mut Scope) {
        if !self.following {
            let follow = self.follow(cx);
            cx.device.output.request(follow.into());
        }
    }

    /// Sends the cursor if the relay lacks it, and runs the repeat timer until that is answered.
    pub(super) fn advance(&mut self, cx: &mut Scope) {
        self.send_cursor(cx);
        if !self.refused && self.head.is_none() {
            cx.device.arm(&mut self.repeat);
        } else {
            self.repeat.reset();
        }
    }

    /// The relay says that the log has lost the last record. It is asked again on the next connection.
    pub(super) fn handle_rollback(&mut self, cx: &mut Scope) {
        (self.refused, self.head, self.backlog) = (true, None, None);
        if !std::mem::replace(&mut self.rolled_back, true) {
            cx.alarm(self.cursor, RelayMisbehaviour::RolledBack);
        }
    }

    /// Whether nothing more will come on this connection, because the log has been rolled back.
    pub(super) fn is_refused(&self) -> bool {
        self.refused
    }

    /// Has the relay send no more records.
    pub(super) fn unfollow(&mut self, cx: &mut Scope) {
        if self.following && cx.device.connected {
            cx.device.output.request(Unfollow { group: cx.group }.into());
        }
        self.finish(cx);
        self.restart();
    }

    pub(super) fn handle_head(&mut self, next: u64) {
        if self.following && self.head.is_none() {
            (self.rolled_back, self.refused) = (false, false);
            self.head = Some(next);
            self.backlog = Some((self.cursor, None));
        }
    }

    /// Reports how much of the backlog is done, if that has changed.
    pub(super) fn report(&mut self, cx: &mut Scope) {
        let (Some(head), Some((start, reported))) = (self.head, self.backlog) else { return };
        let total = head.saturating_sub(start);
        let done = self.cursor.saturating_sub(start).min(total);
        if reported != Some(done) {
            cx.event(GroupEvent::Progress { done, total });
        }
        self.backlog = (done < total).then_some((start, Some(done)));
    }

    /// Reports that no more of the backlog is to come.
    pub(super) fn finish(&mut self, cx: &mut Scope) {
        if let (Some(head), Some((start, _))) = (self.head, self.backlog.take()) {
            let total = head.saturating_sub(start);
            cx.event(GroupEvent::Progress { done: total, total });
        }
    }
}
