//! One dial, and the connection that it becomes.

use super::route::Target;

/// How long a dial is given, and one whose relay has shown that it is running.
const DIAL_MS: u64 = 15_000;
const ANSWERED_DIAL_MS: u64 = 120_000;

/// Names one attempt to connect, and the connection that it becomes. Never reused by a device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u32);

#[derive(Debug)]
pub(super) struct Link {
    pub(super) id: LinkId,
    pub(super) to: Target,
    pub(super) dialled_ms: u64,
    /// When the relay first sent any of its handshake, and a jitter in thousandths.
    pub(super) answered: Option<(u64, u64)>,
    /// Whether another relay named this one.
    pub(super) is_referred: bool,
    /// If the device has no need to move, how long the handshake may take for that to be a gain.
    pub(super) patience_ms: Option<u64>,
}

impl Link {
    /// A device that has begun to search needs whatever relay it can get.
    pub(super) fn dial_expires_ms(&self, is_searching: bool) -> u64 {
        let most_ms = if self.answered.is_some() { ANSWERED_DIAL_MS } else { DIAL_MS };
        self.dialled_ms + self.patience_ms.filter(|_| !is_searching).unwrap_or(most_ms).min(most_ms)
    }
}
