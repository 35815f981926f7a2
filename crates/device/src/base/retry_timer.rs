//! When to repeat a request that has had no effect.

use hawser_protocol::wire::{Reason, Refusal, Subject};

use crate::base::rng::DeviceRng;

/// The first wait for an answer. A relay that knows of a loss says Retry, so this is a last resort.
const SILENCE_MS: u64 = 1200;
/// The first wait after a "not now".
const REFUSED_MS: u64 = 60;
const LONGEST_MS: u64 = 10_000;
/// Refusals are cheap and end abruptly, as when a leader is elected, so they back off less, until
/// there have been so many that this one is not about to end.
const LONGEST_REFUSED_MS: u64 = 500;
const BRISK_TRIES: u8 = 32;
/// After this many tries, which take about a minute, a refusal postpones the repeat that the silence
/// timer would have made.
const PERSISTENT_TRIES: u8 = 64;
/// Disks may stay full for hours, so the wait that the relay asks for doubles this many times.
const FULL_DOUBLINGS: u8 = 4;
/// A relay has no room for a ranged read while a crowd's are under way, and cannot say for how long.
const READ_DOUBLINGS: u8 = 5;
/// A refusal costs a leader about what a message does. So the wait for a message that it keeps refusing
/// doubles from the third refusal on, up to this. Any longer, and it would add much to the longest sends.
const LONGEST_OVERLOAD_MS: u64 = 2000;

/// No limit on a rate asks for so long a wait, but a daily quota does.
const LONG_WAIT_MS: u64 = 30_000;

/// A timer that backs off until there is progress.
#[derive(Debug, Default)]
pub(crate) struct RetryTimer {
    due_ms: Option<u64>,
    cause: Cause,
    /// How often it has run out since there was progress, and since the relay last refused.
    tries: u8,
    silences: u8,
    /// Whether the last answer was that the relays' disks are full.
    full: bool,
    /// Whether it asked for a long wait for any other reason.
    is_long: bool,
}

/// What set the timer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Cause {
    #[default]
    Silence,
    Refusal,
    /// The relay named the time, and nothing brings it forward.
    Overload,
}

impl RetryTimer {
    pub(crate) fn deadline(&self) -> Option<u64> {
        self.due_ms
    }

    /// Whether the relay has asked for nothing more of this kind until the deadline.
    pub(crate) fn is_barred(&self) -> bool {
        self.cause == Cause::Overload
    }

    /// Whether that is for so long that neither a leave nor a revocation should wait for it.
    pub(crate) fn is_barred_for_long(&self) -> bool {
        self.is_barred() && self.is_long
    }

    /// Whether the request is waiting for room on the relays' disks.
    pub(crate) fn is_waiting_for_room(&self) -> bool {
        self.full
    }

    /// How many repeats there have been since the last progress.
    pub(crate) fn tries(&self) -> u8 {
        self.tries
    }

    /// Whether the request has got nowhere for about a minute.
    pub(crate) fn is_persistent(&self) -> bool {
        self.tries >= PERSISTENT_TRIES
    }

    /// How many repeats in a row the relay has ignored.
    pub(crate) fn silences(&self) -> u8 {
        self.silences
    }

    /// A request has gone out. An earlier one's time keeps running.
    pub(crate) fn arm(&mut self, rng: &mut DeviceRng, now_ms: u64) {
        let wait_ms = (SILENCE_MS << self.silences.min(8)).min(LONGEST_MS);
        self.due_ms.get_or_insert_with(|| now_ms + rng.around(wait_ms));
    }

    /// The relay has said "not now".
    pub(crate) fn refused(&mut self, refusal: &Refusal, rng: &mut DeviceRng, now_ms: u64) {
        let Some(due_ms) = self.due_ms.filter(|_| !self.is_barred()) else { return };
        let full = refusal.reason() == Reason::Full;
        let doublings = self.tries.min(match refusal.subject() {
            _ if full => FULL_DOUBLINGS,
            Subject::ReadRange => READ_DOUBLINGS,
            _ => 0,
        });
        let asked_ms = u64::from(refusal.retry_after_ms) << doublings;
        let asked_ms = match (refusal.subject(), refusal.reason()) {
            (Subject::Post, Reason::Overloaded) => {
                asked_ms.max(LONGEST_OVERLOAD_MS.min(asked_ms << (self.tries.clamp(1, 9) - 1)))
            }
            _ => asked_ms,
        };
        let (cause, due_ms) = if asked_ms > 0 {
            (Cause::Overload, now_ms + asked_ms + rng.below(asked_ms / 2))
        } else {
            let longest_ms = if self.tries < BRISK_TRIES { LONGEST_REFUSED_MS } else { LONGEST_MS };
            let wait_ms = (REFUSED_MS << self.tries.min(8)).min(longest_ms);
            let latest_ms = if self.is_persistent() { u64::MAX } else { due_ms };
            (Cause::Refusal, latest_ms.min(now_ms + rng.around(wait_ms)))
        };
        *self = Self {
            due_ms: Some(due_ms),
            cause,
            tries: self.tries,
            silences: 0,
            full,
            is_long: !full && asked_ms >= LONG_WAIT_MS,
        };
    }

    /// Whether it is time to repeat. If so the timer stops, to be armed by the repeat.
    pub(crate) fn expire(&mut self, now_ms: u64) -> bool {
        let expired = self.due_ms.take_if(|due_ms| *due_ms <= now_ms).is_some();
        if expired {
            self.cause = Cause::Silence;
            self.tries = self.tries.saturating_add(1);
            self.silences = self.silences.saturating_add(1);
        }
        expired
    }

    /// One of several requests has been answered. A refusal travels faster than an answer that
    /// waits for the log, so it may be about a later one, and the time that it set stands.
    pub(crate) fn progress(&mut self) {
        self.due_ms.take_if(|_| self.cause == Cause::Silence);
        (self.tries, self.silences) = (0, 0);
        self.full &= self.is_barred();
    }

    /// The relay has explained its silence so far.
    pub(crate) fn excuse(&mut self) {
        self.silences = 0;
    }

    /// The answer may be behind, or in, something that is still arriving.
    pub(crate) fn postpone(&mut self, now_ms: u64) {
        if self.cause == Cause::Silence {
            self.due_ms = self.due_ms.map(|due_ms| due_ms.max(now_ms + 2 * SILENCE_MS));
            self.silences = 0;
        }
    }

    /// There is no more to wait for.
    pub(crate) fn reset(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long ten tries take that are each told to wait 250 ms.
    fn ten_tries_ms(subject: Subject) -> u64 {
        let (subject, reason) = (subject.into(), Reason::Overloaded.into());
        let refusal = Refusal { subject, reason, retry_after_ms: 250, ..Refusal::default() };
        let (mut timer, mut rng, mut now_ms) = (RetryTimer::default(), DeviceRng::new([0; 32]), 0);
        for _ in 0..10 {
            timer.arm(&mut rng, now_ms);
            timer.refused(&refusal, &mut rng, now_ms);
            now_ms = timer.deadline().unwrap();
            assert!(timer.expire(now_ms));
        }
        now_ms
    }

    /// Bug XP1.
    #[test]
    fn a_ranged_read_that_keeps_being_refused_backs_off() {
        let time_ms = ten_tries_ms(Subject::ReadRange);
        assert!((45_000..75_000).contains(&time_ms), "{time_ms} ms");
    }

    /// Bug XP34.
    #[test]
    fn a_message_that_keeps_being_refused_backs_off_to_a_few_seconds() {
        let time_ms = ten_tries_ms(Subject::Post);
        assert!((14_000..21_000).contains(&time_ms), "{time_ms} ms");
    }
}
