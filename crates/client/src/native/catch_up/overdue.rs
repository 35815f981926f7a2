//! The backlogs that a program reads before it ends, whichever group it came for.
//!
//! Nothing runs between programs, so a backlog that each of them left would expire unread.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use hawser_device::{Device, GroupView, Status};

use super::{is_caught_up, progress};

/// Younger records may be left to the next connection.
const OVERDUE_MS: u64 = 60 * 60 * 1000;
/// Older ones are read for so long. Then the relays are asked to hold the rest, as far as they can.
const READING_MS: u64 = 2000;
/// How long catching up may stand still before it is left to the next connection too.
const STALL: Duration = Duration::from_secs(5);

/// The device's progress, and when that last moved. It outlasts handovers to other processes.
#[derive(Clone, Default)]
pub(in crate::native) struct OverdueWait(Arc<Mutex<Option<(u64, Instant)>>>);

impl OverdueWait {
    pub(in crate::native) fn begin(self, device: &mut Device, now_ms: u64) -> Self {
        if overdue_groups(device).next().is_some() {
            device.leave_backlogs_at(now_ms + READING_MS, now_ms);
        }
        self
    }

    pub(in crate::native) fn is_over(&self, device: &Device) -> bool {
        let (mut last, now) =
            (self.0.lock().unwrap_or_else(PoisonError::into_inner), progress(device));
        last.take_if(|(before, _)| *before != now);
        let (_, moved) = last.get_or_insert_with(|| (now, Instant::now()));
        moved.elapsed() > STALL
            || !(device.awaits_offers()
                || device.awaits_hold()
                || overdue_groups(device).next().is_some())
    }
}

pub(in crate::native) fn overdue_groups(device: &Device) -> impl Iterator<Item = GroupView<'_>> {
    let is_old = |it: &GroupView| {
        it.status() == Status::Joining
            || (device.unread_age_ms(it.id()) > Some(OVERDUE_MS)
                && !device.may_leave_backlog(it.id()))
    };
    device.groups().filter(is_old).filter(|it| !is_caught_up(device, *it))
}
