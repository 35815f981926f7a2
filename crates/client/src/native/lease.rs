//! How long a process that waits for the relays may keep the device from another.
//!
//! A handover drops the connection, and any download that is not yet whole. So each spell is long
//! enough to get something done on whatever link there is, and two askers cannot starve each other.

use std::time::Duration;

/// The least that a spell lasts. It doubles with each one that gets nothing done.
const SHORTEST: Duration = Duration::from_secs(2);
const LONGEST: Duration = Duration::from_secs(8);
/// A spell that has got nothing done yet goes on, up to a limit, while bytes come at this interval.
const FLOWING: Duration = Duration::from_millis(500);
const FLOWING_LIMIT: Duration = Duration::from_secs(60);
/// How long a download may stand still.
const DOWNLOAD_STALL: Duration = Duration::from_secs(15);

/// Its times count from the start of the spell.
pub(super) struct Lease {
    term: Duration,
    connected: Option<Duration>,
    bytes_moved: Option<Duration>,
    /// The downloads under way, the bytes that they have brought, and when either last changed.
    downloads: (usize, u64),
    downloads_moved: Duration,
    /// Whether one of them has just ended, which is the moment to let go.
    has_ended_download: bool,
    has_progressed: bool,
}

impl Default for Lease {
    fn default() -> Self {
        Self {
            term: SHORTEST,
            connected: None,
            bytes_moved: None,
            downloads: (0, 0),
            downloads_moved: Duration::ZERO,
            has_ended_download: false,
            has_progressed: false,
        }
    }
}

impl Lease {
    /// For this process's next spell, given whether this one has left it waiting.
    pub(super) fn next(&self, is_waiting: bool) -> Self {
        let is_in_vain = is_waiting && !self.has_progressed;
        Self {
            term: if is_in_vain { LONGEST.min(2 * self.term) } else { SHORTEST },
            ..<_>::default()
        }
    }

    pub(super) fn note_bytes(&mut self, now: Duration) {
        self.bytes_moved = Some(now);
    }

    /// Something has been done that the next holder need not do again.
    pub(super) fn note_progress(&mut self) {
        self.has_progressed = true;
    }

    /// Takes the bytes that each download has brought, or `None` if there is no relay.
    pub(super) fn note_downloads(&mut self, downloads: Option<Vec<u64>>, now: Duration) {
        self.connected = self.connected.or(downloads.is_some().then_some(now));
        let downloads = downloads.map_or((0, 0), |it| (it.len(), it.iter().sum()));
        self.has_ended_download = downloads.0 < self.downloads.0;
        if std::mem::replace(&mut self.downloads, downloads) != downloads {
            self.downloads_moved = now;
        }
    }

    pub(super) fn is_over(&self, now: Duration) -> bool {
        let is_downloading = self.downloads.0 > 0
            && !self.has_ended_download
            && now < self.downloads_moved + DOWNLOAD_STALL;
        let is_flowing = !self.has_progressed
            && now < FLOWING_LIMIT
            && self.bytes_moved.is_some_and(|it| now < it + FLOWING);
        // The time that it took to connect is the measure of the link's round trips.
        let end = self.connected.map_or(self.term, |it| it + self.term.max(LONGEST.min(2 * it)));
        now > end && !is_downloading && !is_flowing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Bug V3.
    #[test]
    fn spells_grow_until_a_slow_handshake_fits_and_then_leave_time_for_an_answer() {
        let first = Lease::default();
        assert!(first.is_over(3 * SECOND) && first.next(false).is_over(3 * SECOND));
        let mut second = first.next(true);
        assert!(!second.is_over(3 * SECOND));
        second.note_downloads(Some(Vec::new()), 3 * SECOND);
        assert!(!second.is_over(9 * SECOND) && second.is_over(10 * SECOND));
    }

    /// Bugs V3 and N630.
    #[test]
    fn a_download_keeps_the_device_until_it_ends_or_stands_still() {
        let mut lease = Lease::default();
        for second in 0..100 {
            lease.note_downloads(Some(vec![second.into(), 0]), second * SECOND);
            assert!(!lease.is_over(second * SECOND));
        }
        assert!(lease.is_over(115 * SECOND));
        lease.note_downloads(Some(vec![0]), 100 * SECOND);
        assert!(lease.is_over(100 * SECOND));
    }
}
