//! When a device posts GapNotes, and asks the relays for those that they keep for it.
//!
//! A removed device is sent no record, so it polls: on each connection, and then less and less often.
//! A member looks once on each connection, for what an earlier copy of it has deposited.

use hawser_protocol::wire::{GapAnswer, GapNote, PostGapNote, ReadGapAnswer};

use super::delayed::Delayed;
use crate::context::Scope;

/// The first wait before something is sent again. It doubles so many times, to about an hour.
const FIRST_MS: u64 = 1000;
const DOUBLINGS: u32 = 12;
/// A read that the relay has not answered is repeated after this long.
const SILENCE_MS: u64 = 4000;

/// None of this outlasts the connection.
#[derive(Default)]
pub(in crate::group) struct GapNotes {
    /// For the next [`ReadGapAnswer`].
    next: u64,
    is_reading: bool,
    read: Backoff,
    deposit: Backoff,
}

#[derive(Default)]
struct Backoff {
    due_ms: u64,
    tries: u32,
}

impl Backoff {
    fn wait(&mut self, cx: &Scope) {
        self.due_ms = cx.device.now_ms + (FIRST_MS << self.tries);
        self.tries = DOUBLINGS.min(self.tries + 1);
    }
}

impl GapNotes {
    /// Sends what is due.
    pub(in crate::group) fn advance(&mut self, delayed: &Delayed, cx: &mut Scope) {
        let now_ms = cx.device.now_ms;
        if !delayed.awaits_anchored() {
            (self.next, self.is_reading, self.read) = <_>::default();
        } else if self.read.due_ms <= now_ms {
            (self.is_reading, self.read.due_ms) =
                (true, now_ms + SILENCE_MS + cx.device.link.busy_ms);
            cx.device.output.request(ReadGapAnswer { group: cx.group, next: self.next }.into());
        }
        if self.deposit.due_ms <= now_ms
            && let Some(note) = delayed.next_deposit(cx)
        {
            self.deposit.wait(cx);
            post(note, cx);
        }
    }

    /// Returns the answer that this holds, if it can be of use.
    pub(in crate::group) fn take(
        &mut self,
        answer: GapAnswer,
        delayed: &Delayed,
        cx: &mut Scope,
    ) -> Option<GapNote> {
        if !std::mem::take(&mut self.is_reading) || !delayed.awaits_anchored() {
            return None;
        }
        self.next = answer.next;
        match (&answer.note, delayed.anchored_round()) {
            (Some(_), _) => self.read = Backoff::default(),
            (None, None) => self.read.due_ms = u64::MAX,
            (None, Some(round)) => {
                self.read.wait(cx);
                if round != answer.round {
                    delayed.anchored_want(cx).into_iter().for_each(|note| post(note, cx));
                    // One more read keeps a brief connection open until the relay has the request.
                    if self.read.tries == 1 {
                        self.read.due_ms = 0;
                    }
                }
            }
        }
        answer.note
    }

    pub(in crate::group) fn note_refused_read(&mut self, cx: &Scope) {
        self.is_reading = false;
        self.read.wait(cx);
    }

    pub(in crate::group) fn note_deposited(&mut self) {
        self.deposit = Backoff::default();
    }

    /// Whether the relay owes it a reply.
    pub(in crate::group) fn is_reading(&self) -> bool {
        self.is_reading
    }

    pub(in crate::group) fn deadline(&self, now_ms: u64) -> Option<u64> {
        let times = [self.read.due_ms, self.deposit.due_ms].into_iter();
        times.filter(|it| (now_ms + 1..u64::MAX).contains(it)).min()
    }
}

pub(in crate::group) fn post(note: GapNote, cx: &mut Scope) {
    cx.device.output.request(PostGapNote { group: cx.group, note: Some(note) }.into());
}
