//! The time by this machine's own clock.

use std::time::SystemTime;

pub(super) fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
