//! Having the relays keep what paused requests, and programs that are ending, have left there.
//!
//! A record may be nearly [overdue](super::overdue) when the device goes, and the device may then stay
//! away for the whole retention period. So it asks for a hold, and renews or ends that once a day.

use hawser_protocol::wire::{self, Refusal};

use crate::base::retry_timer::RetryTimer;
use crate::context::Context;
use crate::group::Group;

/// The hold, as far as this connection has shown it.
#[derive(Debug, Default)]
pub(crate) struct RetentionLease {
    /// When it was logged, or 0 if there is none. `None` if the relay keeps no holds.
    held_ms: Option<u64>,
    /// Whether any request is paused.
    pub(crate) is_wanted: bool,
    /// From when the program would rather end than read its backlogs, and whether it has any then.
    pub(crate) leaves_ms: Option<u64>,
    pub(crate) is_leaving: bool,
    /// Whether the offers have been asked for, among which any unopened request would be.
    has_asked: bool,
    is_sent: bool,
    pub(crate) repeat: RetryTimer,
}

impl RetentionLease {
    pub(crate) fn handle_ready(&mut self, held_ms: Option<u64>) {
        let Self { is_wanted, leaves_ms, is_leaving, .. } = *self;
        *self = Self { held_ms, is_wanted, leaves_ms, is_leaving, ..Self::default() };
    }

    /// How long it is until the hold is to be made, renewed or ended.
    pub(crate) fn left_ms(&self, cx: &Context) -> Option<u64> {
        let held_ms =
            self.held_ms.filter(|_| self.is_wanted || self.is_leaving || self.exists())?;
        let step_ms = cx.retention.presented.hold_step_ms(cx.log_ms());
        Some(held_ms.saturating_add(step_ms).saturating_sub(cx.log_ms()).min(step_ms))
    }

    pub(crate) fn exists(&self) -> bool {
        self.held_ms > Some(0)
    }

    /// Whether the program is ending, and a hold from now would keep all of this group's backlog.
    pub(crate) fn would_cover(&self, group: &Group, cx: &Context) -> bool {
        self.is_leaving && super::overdue::left_ms(group, cx) > Some(0)
    }

    /// Whether the offers have yet to be asked for, which the caller then does.
    pub(crate) fn take_question(&mut self) -> bool {
        !std::mem::replace(&mut self.has_asked, true)
    }

    pub(crate) fn send(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.is_sent, true) {
            cx.request(
                wire::Hold { is_wanted: self.is_wanted || self.is_leaving },
                &mut self.repeat,
            );
        }
    }

    pub(crate) fn rewind(&mut self) {
        self.is_sent = false;
    }

    pub(crate) fn handle_answer(&mut self, hold: wire::Hold, cx: &Context) {
        self.handle_ready(Some(if hold.is_wanted { cx.log_ms() } else { 0 }));
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Context) {
        cx.put_off(refusal, &mut self.repeat);
    }
}
