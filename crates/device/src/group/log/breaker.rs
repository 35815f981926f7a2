//! A circuit breaker for one group, so that its trouble costs the device nothing else.
//!
//! When what the relay serves cannot be used, the breaker *opens*: the device stops following the
//! group, and tries again after an exponential backoff. Refusals and silence only need reporting,
//! as each request already backs off, and the record that ends them comes by the log.

use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use crate::base::event::{GroupEvent, Trouble};
use crate::context::Scope;
use crate::store::Part;

/// The wait after each failure in a row. The first few are quick, as one relay may be at fault.
const BACKOFF_S: [u64; 8] = [1, 2, 4, 30, 60, 240, 900, 3600];
/// From this many failures on, the user is told, and another relay is tried.
const PERSISTENT: usize = 3;

/// Failures to get past one place in the log. They are saved, so a restart does not repeat them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::group) struct Failures {
    trouble: Trouble,
    cursor: u64,
    count: usize,
    /// When to try again, by the device's own clock. `None` during that attempt.
    retry_ms: Option<u64>,
}

#[derive(Debug, Default)]
pub(in crate::group) struct Breaker {
    failures: Option<Box<Failures>>,
    /// Why the group's requests are getting nowhere, though its log can be read.
    stuck: Option<Box<Trouble>>,
    /// See [`Trouble::Damaged`]. It stays open until the device is next loaded.
    is_damaged: bool,
    /// Whether the group waits for its turn in an [`Isolation`](crate::connection::isolation::Isolation).
    is_suspected: bool,
    reported: bool,
    /// Whether another relay should be tried, and has not been yet.
    wants_other_relay: bool,
}

impl Breaker {
    pub(in crate::group) fn is_open(&self) -> bool {
        self.is_damaged || self.deadline().is_some()
    }

    pub(in crate::group) fn deadline(&self) -> Option<u64> {
        self.failures.as_ref()?.retry_ms
    }

    /// Whether the group has failed so often that nobody should wait for it.
    pub(in crate::group) fn is_persistent(&self) -> bool {
        self.is_damaged
            || self.failures.as_ref().is_some_and(|failures| failures.count >= PERSISTENT)
    }

    /// Whether the last failure here broke a connection.
    pub(in crate::group) fn broke_connection(&self) -> bool {
        self.failures.as_ref().is_some_and(|failures| failures.trouble == Trouble::Undeliverable)
    }

    pub(in crate::group) fn trouble(&self) -> Option<&Trouble> {
        if self.is_damaged {
            return Some(&Trouble::Damaged);
        }
        let failed = self.failures.as_ref().filter(|_| self.is_persistent());
        failed.map(|failures| &failures.trouble).or(self.stuck.as_deref())
    }

    /// Opens the breaker. Returns whether this is the first failure of its kind at this cursor.
    pub(in crate::group) fn trip(&mut self, trouble: Trouble, cursor: u64, cx: &mut Scope) -> bool {
        let earlier = self.failures.take().filter(|failures| failures.cursor == cursor);
        let count = earlier.as_ref().map_or(0, |failures| failures.count);
        let is_new = earlier.is_none_or(|it| discriminant(&it.trouble) != discriminant(&trouble));
        let wait_ms = cx.device.rng.around(1000 * BACKOFF_S[count.min(BACKOFF_S.len() - 1)]);
        let retry_ms = Some(cx.device.now_ms + wait_ms);
        self.failures = Some(Box::new(Failures { trouble, cursor, count: count + 1, retry_ms }));
        // After a broken connection the device is on another relay already.
        self.wants_other_relay = self.is_persistent() && !self.broke_connection();
        cx.touch(Part::Header);
        is_new
    }

    /// Allows another attempt now.
    pub(in crate::group) fn half_open(&mut self) {
        self.failures.iter_mut().for_each(|failures| failures.retry_ms = None);
    }

    /// Allows another attempt if it is time, or if the clock has been set back.
    pub(in crate::group) fn expire(&mut self, now_ms: u64) {
        let longest_ms = 2000 * BACKOFF_S[BACKOFF_S.len() - 1];
        if self
            .deadline()
            .is_some_and(|due_ms| !(now_ms + 1..now_ms + longest_ms).contains(&due_ms))
        {
            self.half_open();
        }
    }

    pub(in crate::group) fn note_stuck(&mut self, trouble: Trouble) {
        self.stuck = Some(Box::new(trouble));
    }

    pub(in crate::group) fn take_need_for_other_relay(&mut self) -> bool {
        std::mem::take(&mut self.wants_other_relay)
    }

    /// Forgets trouble that has passed, and tells the user of any change. The group is `idle` if it
    /// needs nothing from the relay.
    pub(in crate::group) fn review(&mut self, cursor: u64, idle: bool, cx: &mut Scope) {
        let has_passed =
            |it: &mut Box<Failures>| it.cursor != cursor || (idle && it.retry_ms.is_none());
        if self.failures.take_if(has_passed).is_some() {
            cx.touch(Part::Header);
        }
        self.stuck.take_if(|_| idle);
        let trouble = self.trouble().cloned();
        if std::mem::replace(&mut self.reported, trouble.is_some()) != trouble.is_some() {
            cx.event(trouble.map_or(GroupEvent::Recovered, GroupEvent::Troubled));
        }
    }

    pub(in crate::group) fn resume(failures: Option<Box<Failures>>) -> Self {
        Self { failures, ..Self::default() }
    }

    pub(in crate::group) fn save(&self) -> Option<Box<Failures>> {
        self.failures.clone()
    }

    pub(in crate::group) fn damaged() -> Self {
        Self { is_damaged: true, ..Self::default() }
    }

    pub(in crate::group) fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// Whether the group is not to be followed for now.
    pub(in crate::group) fn pauses(&self) -> bool {
        self.is_open() || self.is_suspected
    }

    pub(in crate::group) fn set_suspected(&mut self, is_suspected: bool) {
        self.is_suspected = is_suspected;
    }

    pub(in crate::group) fn forget_failures(&mut self, cx: &mut Scope) {
        self.failures.take().inspect(|_| cx.touch(Part::Header));
    }

    /// Forgets all that has happened in the group.
    pub(in crate::group) fn reset(&mut self) {
        *self = Self { is_suspected: self.is_suspected, ..Self::default() };
    }
}
