//! How near a group's unread records are to expiring.

use crate::context::Context;
use crate::group::{Group, Membership};

impl Group {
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
