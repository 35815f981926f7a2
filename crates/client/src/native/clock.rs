//! The time that the driver gives its device.

use std::time::{Duration, Instant, SystemTime};

use super::wall_clock::wall_ms;

/// Starts at the wall clock's time and never goes back. On Linux it counts a suspension.
#[derive(Debug, Clone, Copy)]
pub(super) struct BootClock {
    wall: Duration,
    began: Instant,
    uptime: Duration,
}

impl BootClock {
    pub(super) fn start() -> Self {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { wall, began: Instant::now(), uptime: uptime() }
    }

    pub(super) fn elapsed(&self) -> Duration {
        self.began.elapsed().max(uptime().saturating_sub(self.uptime))
    }

    pub(super) fn now_ms(&self) -> u64 {
        (self.wall + self.elapsed()).as_millis() as u64
    }

    /// One that is so far ahead of this.
    pub(super) fn shifted(self, ms: i64) -> Self {
        let wall_ms = (self.wall.as_millis() as u64).saturating_add_signed(ms);
        Self { wall: Duration::from_millis(wall_ms), ..self }
    }

    /// How far it is ahead of the wall clock, which may have been set since it started.
    pub(super) fn lead_ms(self) -> i64 {
        self.now_ms().checked_signed_diff(wall_ms()).unwrap_or_default()
    }
}

/// The time since boot, with suspensions, which [`Instant`] leaves out.
#[cfg(target_os = "linux")]
fn uptime() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().unwrap_or_default()
}

/// Elsewhere only [`Instant`] counts.
#[cfg(not(target_os = "linux"))]
fn uptime() -> Duration {
    Duration::ZERO
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Bug Y2.
    #[test]
    fn the_relays_clock_does_not_follow_a_wall_clock_that_is_set() {
        const LEAP: Duration = Duration::from_secs(40 * 86_400);
        let now = BootClock::start();
        // As if the wall clock had been set forward since a relay agreed with it.
        let lead_ms = BootClock { wall: now.wall - LEAP, ..now }.shifted(0).lead_ms();
        assert!(lead_ms.abs_diff(-(LEAP.as_millis() as i64)) < 60_000);
    }

    #[test]
    fn time_that_only_the_boot_clock_has_counted_passes() {
        // As if the machine had been suspended ever since it booted.
        let (slept, clock) = (uptime(), BootClock { uptime: Duration::ZERO, ..BootClock::start() });
        assert!(slept > clock.began.elapsed());
        assert!(u128::from(clock.now_ms()) >= (clock.wall + slept).as_millis());
    }
}
