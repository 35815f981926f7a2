//! The receive window: how many bytes the relay may send ahead of what the device has saved.
//!
//! Every answer waits behind the records that are on their way, and a removal may need an answer.
//! So the window is what the device has lately taken in [`HORIZON_MS`], as in TCP's receive-buffer
//! autotuning. With no backlog it is at least [`LIVE_BYTES`], for bursts of live records.

use hawser_protocol::GroupId;
use hawser_protocol::wire::Credit;

/// About the longest that an answer waits. Only one window arrives in a round trip, so on a longer
/// link the horizon is two of those, or the window would shrink each time.
const HORIZON_MS: u64 = 750;
const LONGEST_HORIZON_MS: u64 = 10_000;
const INITIAL_BYTES: u64 = 32 << 10;
/// Credit cannot be taken back, so an answer may wait behind all of this: 2 s at 256 kbit/s.
const LIVE_BYTES: u64 = 64 << 10;
const LEAST_BYTES: u64 = 2 << 10;

/// What a device's backlogs ask of its window.
#[derive(Clone, Copy)]
pub(super) enum Backlog {
    Plain,
    /// A message waits for one.
    Awaited,
    /// Pages of commits are being fetched. They need no credit, so records leave room for them.
    BehindCommits,
}

#[derive(Default)]
pub(super) struct ReceiveWindow {
    /// Its size, as the link has been measured.
    size_bytes: u64,
    /// This connection's totals: the credit given, the part of it that has left, and what has come.
    granted_bytes: u64,
    sent_bytes: u64,
    received_bytes: u64,
    /// When a frame last came, or credit left for a relay that had none. `None` at first.
    active_ms: Option<u64>,
    sample_bytes: u64,
    sample_ms: u64,
    /// As the relay was last told.
    open: Vec<GroupId>,
    is_unwatched: bool,
}

impl ReceiveWindow {
    /// A new connection's. It is as small as can be if a removal is waiting, as the link may be slow.
    pub(super) fn new(full_bytes: u64, has_removal: bool) -> Self {
        let size_bytes = full_bytes.min(if has_removal { LEAST_BYTES } else { INITIAL_BYTES });
        Self { size_bytes, granted_bytes: size_bytes, sent_bytes: size_bytes, ..Self::default() }
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// A frame has come.
    pub(super) fn charge(&mut self, bytes: usize, round_trip_ms: u64, now_ms: u64) {
        let horizon_ms = (2 * round_trip_ms).clamp(HORIZON_MS, LONGEST_HORIZON_MS);
        let least_sample_ms = horizon_ms / 2;
        self.received_bytes += bytes as u64;
        self.sample_bytes += bytes as u64;
        self.sample_ms += now_ms - self.active_ms.replace(now_ms).unwrap_or(now_ms);
        let measured_bytes = self.sample_bytes * horizon_ms / self.sample_ms.max(least_sample_ms);
        if self.sample_ms >= least_sample_ms {
            // One sample can only halve it, as the relay may just have paused to read its disk.
            self.size_bytes /= 2;
            (self.sample_bytes, self.sample_ms) = (0, 0);
        }
        self.size_bytes = self.size_bytes.max(measured_bytes).max(LEAST_BYTES);
    }

    /// The credit that is due, if any.
    pub(super) fn take_credit(&mut self, full_bytes: u64, backlog: Option<Backlog>) -> Option<u64> {
        let size_bytes = match backlog {
            // A device that ran out of credit would miss its turns at a busy relay.
            Some(Backlog::Awaited) => full_bytes.min(2 * self.size_bytes),
            Some(Backlog::Plain) => full_bytes.min(self.size_bytes),
            Some(Backlog::BehindCommits) if self.size_bytes < full_bytes => self.size_bytes / 8,
            Some(Backlog::BehindCommits) => full_bytes,
            None => full_bytes.min(self.size_bytes.max(LIVE_BYTES)),
        };
        let limit = self.received_bytes.saturating_add(size_bytes);
        let bytes = limit.checked_sub(self.granted_bytes).filter(|it| *it > size_bytes / 4)?;
        self.granted_bytes += bytes;
        Some(bytes)
    }

    /// Whether the relay was last told that this group is open.
    pub(super) fn has_listed(&self, group: GroupId) -> bool {
        self.open.contains(&group)
    }

    /// What to tell the relay, if there is credit to give or anything else in a Credit has changed.
    pub(super) fn announce(
        &mut self,
        bytes: Option<u64>,
        open: Vec<GroupId>,
        is_unwatched: bool,
    ) -> Option<Credit> {
        let is_news = self.is_unwatched != is_unwatched || self.open != open;
        let bytes = bytes.or(is_news.then_some(0))?;
        (self.open, self.is_unwatched) = (open.clone(), is_unwatched);
        Some(Credit { bytes, open, is_unwatched })
    }

    /// Credit leaves once the disk is done. A wait for that says nothing of the link's speed.
    pub(super) fn note_sent(&mut self, bytes: u64, now_ms: u64) {
        if self.received_bytes >= self.sent_bytes {
            self.active_ms = Some(now_ms);
        }
        self.sent_bytes = self.sent_bytes.saturating_add(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL_BYTES: u64 = 1 << 20;

    #[test]
    fn it_opens_for_live_records_once_there_is_no_backlog_and_not_before() {
        for full_bytes in [LIVE_BYTES * 3 / 4, FULL_BYTES] {
            let mut window = ReceiveWindow::new(full_bytes, false);
            let grants =
                [Some(Backlog::Plain), None, None].map(|it| window.take_credit(full_bytes, it));
            assert_eq!(grants, [None, Some(full_bytes.min(LIVE_BYTES) - INITIAL_BYTES), None]);
        }
    }

    /// Bug I6. The link has room for anything, and each window arrives a round trip after the last.
    #[test]
    fn it_opens_however_long_the_round_trip_is() {
        for round_trip_ms in [100, 800, 3000] {
            let mut window = ReceiveWindow::new(FULL_BYTES, false);
            for round in 0..10 {
                let bytes = window.size_bytes().min(FULL_BYTES) as usize;
                window.charge(bytes, round_trip_ms, round * round_trip_ms);
            }
            assert!(window.size_bytes() >= FULL_BYTES, "at {round_trip_ms} ms");
        }
    }
}
