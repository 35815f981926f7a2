//! The time that the driver gives its device.

use std::time::{Duration, Instant, SystemTime};

/// Starts at the wall clock's time and never goes back. On Linux it counts a suspension.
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

    #[test]
    fn time_that_only_the_boot_clock_has_counted_passes() {
        // As if the machine had been suspended ever since it booted.
        let (slept, clock) = (uptime(), BootClock { uptime: Duration::ZERO, ..BootClock::start() });
        assert!(slept > clock.began.elapsed());
        assert!(u128::from(clock.now_ms()) >= (clock.wall + slept).as_millis());
    }
}
