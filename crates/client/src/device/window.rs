//! The receive window: how many bytes the relay may send ahead of what the device has saved.
//!
//! Every answer waits behind the records that are on their way. So a device that may be far behind
//! begins with a small window, and keeps it small until it has fetched its backlogs' commits. The
//! window then grows as in TCP's slow start, and opens fully once the device has caught up.

use crate::config::Config;

const INITIAL_BYTES: u64 = 32 << 10;
/// A device that had read everything this lately is current. Groups save that time to the hour.
const CURRENT_MS: u64 = 2 * 60 * 60 * 1000;

#[derive(Default)]
pub(super) struct ReceiveWindow {
    size_bytes: u64,
    /// Bytes received and not yet given back as credit.
    debt_bytes: u64,
    /// When a frame on this connection last left the device with nothing to wait for.
    settled_ms: Option<u64>,
}

impl ReceiveWindow {
    /// Begins a connection, and returns its first credit. The groups that it follows have been read
    /// up to `current_ms`.
    pub(super) fn restart(&mut self, current_ms: u64, now_ms: u64, config: &Config) -> u64 {
        let current_ms = current_ms.max(self.settled_ms.take().unwrap_or(0));
        let may_prefetch = config.persistent && now_ms.abs_diff(current_ms) > CURRENT_MS;
        let most = if may_prefetch { INITIAL_BYTES } else { u64::MAX };
        (self.size_bytes, self.debt_bytes) = (config.credit_bytes.min(most), 0);
        self.size_bytes
    }

    pub(super) fn charge(&mut self, bytes: usize) {
        self.debt_bytes += bytes as u64;
    }

    pub(super) fn note_settled(&mut self, now_ms: u64) {
        self.settled_ms = Some(now_ms);
    }

    /// The credit that is due, if any.
    pub(super) fn take_credit(
        &mut self,
        config: &Config,
        is_settled: bool,
        is_prefetching: impl FnOnce() -> bool,
    ) -> Option<u64> {
        let withheld = config.credit_bytes.saturating_sub(self.size_bytes);
        let growth = if withheld > 0 && is_settled {
            withheld
        } else if self.debt_bytes <= self.size_bytes / 4 {
            return None;
        } else if withheld == 0 || is_prefetching() {
            0
        } else {
            withheld.min(self.debt_bytes)
        };
        self.size_bytes += growth;
        Some(std::mem::take(&mut self.debt_bytes).saturating_add(growth))
    }
}
