//! Time for a slow phone to send the path of a large tree.
//!
//! A change of policy needs its author's own commit, whose path has 80 bytes for each unmerged leaf. No
//! smaller batch can shrink that. Anybody can feign a slow link, so the whole group has one allowance.

use std::ops::Range;
use std::time::{Duration, Instant};

/// A stretched lease has time for a path of so many encryptions on any link.
const SHORT_PATH: usize = 256;
/// Each further one takes this long at 128 kbit/s.
const PER_ENCRYPTION: Duration = Duration::from_millis(5);
const LONGEST: Duration = Duration::from_secs(30);
/// After such a lease, there is no other for so many times as long as it can have held the group up.
const REST: u32 = 3;

#[derive(Default)]
pub(super) struct UploadTime {
    /// If the present lease is such a one: when it would have made others wait, and what has been added.
    present: Option<(Range<Instant>, Duration)>,
    next: Option<Instant>,
}

impl UploadTime {
    /// Must precede every lease.
    pub(super) fn end(&mut self, now: Instant) {
        if let Some((Range { start, end }, extra)) = self.present.take() {
            let end = now.min(end + extra);
            self.next = Some(end + REST * end.saturating_duration_since(start));
        }
    }

    /// When the time that has been added to the present lease begins.
    pub(super) fn added_from(&self) -> Option<Instant> {
        self.present.as_ref().map(|(span, _)| span.end)
    }

    /// What to add to a lease that would make others wait during this span.
    pub(super) fn grant(&mut self, path: usize, span: Range<Instant>, now: Instant) -> Duration {
        if path <= SHORT_PATH || self.next.is_some_and(|next| now < next) {
            return Duration::ZERO;
        }
        let extra = LONGEST.min(PER_ENCRYPTION * (path - SHORT_PATH) as u32);
        self.present = Some((span, extra));
        extra
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_many_feign_a_slow_link_they_hold_a_group_for_a_quarter_of_the_time() {
        let (mut time, began, mut held) = (UploadTime::default(), Instant::now(), Duration::ZERO);
        let (mut now, usual) = (began, Duration::from_secs(1));
        while now < began + Duration::from_secs(3600) {
            time.end(now);
            let extra = time.grant(8000, now..now + usual, now);
            (now, held) = (now + usual + extra, held + extra);
        }
        assert!((840..=900).contains(&held.as_secs()), "{held:?}");
    }
}
