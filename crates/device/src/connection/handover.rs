//! How often a device changes relay for the sake of a group that is getting nowhere.
//!
//! One relay may be at fault, so the first change is prompt. If the group is at fault no relay will
//! do better, and each change costs every other group a round trip, so they back off exponentially.

const SHORTEST_MS: u64 = 5000;
const LONGEST_MS: u64 = 10 * 60 * 1000;

#[derive(Debug, Default)]
pub(super) struct Handovers {
    /// No change is made before this time.
    next_ms: u64,
    wait_ms: u64,
}

impl Handovers {
    /// Whether a change may be made now, in which case it is counted.
    pub(super) fn allow(&mut self, now_ms: u64) -> bool {
        let Some(quiet_ms) = now_ms.checked_sub(self.next_ms) else { return false };
        let doubled_ms = if quiet_ms > LONGEST_MS { 0 } else { 2 * self.wait_ms };
        self.wait_ms = doubled_ms.clamp(SHORTEST_MS, LONGEST_MS);
        self.next_ms = now_ms + self.wait_ms;
        true
    }
}
