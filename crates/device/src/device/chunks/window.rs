//! How many bytes of trees and large commits the relay may have on their way.
//!
//! Other groups' messages wait behind those. So the window is what the link has lately delivered in a
//! round trip and a half, and [`QUEUE_MS`] more.
//!
//! The round trip is that of the handshake, or of a ping between downloads. If it has since grown much,
//! the link is idle for most of each one, and the time from a credit to its chunk then measures it.

use std::collections::VecDeque;

const QUEUE_MS: u64 = 200;
const FIRST_BYTES: u64 = 64 << 10;
/// The least window, and the least credit that is given at once. It is one chunk.
const LEAST_BYTES: u64 = 8 << 10;
/// A round trip that seems longer has probably waited for something else.
const LONGEST_ROUND_TRIP_MS: u64 = 1500;

#[derive(Default)]
pub(super) struct ChunkWindow {
    /// The Hello's credit.
    pub(super) first_bytes: u32,
    size_bytes: u64,
    most_bytes: u64,
    round_trip_ms: u64,
    /// When each credit was given during a download, with the total before it.
    grants: VecDeque<(u64, u64)>,
    received_bytes: u64,
    received_ms: u64,
    /// When a chunk last came over an idle link, and how long after its credit.
    starved: Option<(u64, u64)>,
    /// The credit that has been given, less what has come.
    open_bytes: u64,
    /// When the present measurement began, and what has come since.
    sample: Option<(u64, u64)>,
    /// Whether the relay may have run out of bytes to send since then.
    has_paused: bool,
    is_downloading: bool,
}

impl ChunkWindow {
    pub(super) fn new(most_bytes: u64, round_trip_ms: u64) -> Self {
        let most_bytes = most_bytes.clamp(1, (u32::MAX / 2).into());
        let size_bytes = FIRST_BYTES.min(most_bytes);
        Self {
            first_bytes: size_bytes as u32,
            size_bytes,
            most_bytes,
            round_trip_ms,
            open_bytes: size_bytes,
            ..Self::default()
        }
    }

    /// Some bytes have come, which `are_last` if they end a tree or a record.
    pub(super) fn charge(&mut self, bytes: usize, are_last: bool, now_ms: u64) {
        self.open_bytes = self.open_bytes.saturating_sub(bytes as u64);
        self.measure_round_trip(bytes, now_ms);
        let horizon_ms = self.round_trip_ms.min(LONGEST_ROUND_TRIP_MS) * 3 / 2 + QUEUE_MS;
        // The first bytes only start the clock, as they say nothing of how long they took.
        let (since_ms, sample_bytes) =
            self.sample.map_or((now_ms, 0), |(since_ms, sum)| (since_ms, sum + bytes as u64));
        let (elapsed_ms, least_ms) = (now_ms - since_ms, horizon_ms / 2);
        let measured_bytes = sample_bytes * horizon_ms / elapsed_ms.max(least_ms);
        self.sample = Some((since_ms, sample_bytes));
        if elapsed_ms >= horizon_ms {
            self.size_bytes /= if self.has_paused { 1 } else { 2 };
            (self.sample, self.has_paused) = (Some((now_ms, 0)), false);
        }
        self.size_bytes = self.size_bytes.max(measured_bytes).max(LEAST_BYTES).min(self.most_bytes);
        self.has_paused |= are_last;
        self.is_downloading = !are_last;
        if are_last {
            self.grants = VecDeque::new();
        }
    }

    /// The credit that is due, if any.
    pub(super) fn take_credit(&mut self) -> Option<u32> {
        let least_bytes = (self.size_bytes / 8).max(LEAST_BYTES).min(self.size_bytes);
        let due = self.size_bytes.checked_sub(self.open_bytes).filter(|it| *it >= least_bytes)?;
        let grant = (self.received_ms, self.received_bytes + self.open_bytes);
        self.grants.extend(self.is_downloading.then_some(grant));
        self.open_bytes += due;
        Some(due as u32)
    }

    /// A ping has been answered in this time.
    pub(super) fn note_ping(&mut self, round_trip_ms: u64) {
        if !self.is_downloading {
            self.round_trip_ms = round_trip_ms;
        }
    }

    fn measure_round_trip(&mut self, bytes: usize, now_ms: u64) {
        self.received_bytes += bytes as u64;
        let idle_ms = now_ms - std::mem::replace(&mut self.received_ms, now_ms);
        while let Some((at_ms, _)) = self.grants.pop_front_if(|(_, it)| *it < self.received_bytes) {
            let delay_ms = now_ms - at_ms;
            // A lost packet leaves the link idle too, but not in one round trip after another.
            if 2 * idle_ms > delay_ms
                && let Some((last_ms, last_delay_ms)) = self.starved.replace((now_ms, delay_ms))
                && (1..delay_ms * 3 / 2).contains(&(now_ms - last_ms))
            {
                self.round_trip_ms = delay_ms.min(last_delay_ms);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long 4 MB take, and the longest that a message would wait behind them after `from_ms`.
    fn play(
        [handshake_ms, round_trip_ms]: [u64; 2],
        kbit_s: impl Fn(u64) -> u64,
        from_ms: u64,
    ) -> (u64, u64) {
        let mut window = ChunkWindow::new(1 << 20, handshake_ms);
        let (mut credit, mut unsent) = (u64::from(window.first_bytes), 4_000_000);
        let (mut chunks, mut grants) = (VecDeque::new(), VecDeque::new());
        let (mut now_ms, mut busy_until_us, mut longest_ms) = (0, 0, 0);
        while unsent > 0 || !chunks.is_empty() {
            while let Some((_, bytes)) = grants.pop_front_if(|(at_ms, _)| *at_ms <= now_ms) {
                credit += u64::from(bytes);
            }
            while let bytes @ 1.. = credit.min(unsent).min(8 << 10) {
                (credit, unsent) = (credit - bytes, unsent - bytes);
                busy_until_us = busy_until_us.max(now_ms * 1000) + bytes * 8000 / kbit_s(now_ms);
                chunks.push_back((busy_until_us / 1000 + round_trip_ms / 2, bytes as usize));
            }
            while let Some((_, bytes)) = chunks.pop_front_if(|(at_ms, _)| *at_ms <= now_ms) {
                window.charge(bytes, false, now_ms);
                grants.extend(window.take_credit().map(|it| (now_ms + round_trip_ms / 2, it)));
            }
            if now_ms >= from_ms {
                longest_ms = longest_ms.max((busy_until_us / 1000).saturating_sub(now_ms));
            }
            now_ms += 1;
        }
        (now_ms, longest_ms)
    }

    #[test]
    fn it_fills_a_link_of_any_speed_and_keeps_its_queue_short() {
        for (round_trip_ms, kbit_s) in [(400, 400), (200, 750), (800, 2000), (40, 50_000)] {
            let (took_ms, wait_ms) = play([round_trip_ms; 2], |_| kbit_s, 2000);
            let least_ms = 32_000_000 / kbit_s;
            assert!(took_ms < least_ms * 21 / 20 + 5 * round_trip_ms, "{took_ms} ms at {kbit_s}");
            assert!(wait_ms < 400 + round_trip_ms, "a wait of {wait_ms} ms at {kbit_s}");
        }
    }

    #[test]
    fn it_fills_a_link_that_has_become_poor_since_the_handshake() {
        for (round_trip_ms, kbit_s) in [(400, 400), (200, 750), (800, 2000), (300, 1000)] {
            for handshake_ms in [0, 40, 100, 150] {
                let (took_ms, wait_ms) = play([handshake_ms, round_trip_ms], |_| kbit_s, 2000);
                let case = format!("{handshake_ms} and {round_trip_ms} ms: {took_ms}, {wait_ms}");
                assert!(took_ms < 32_000_000 / kbit_s * 11 / 10 + 15 * round_trip_ms, "{case}");
                assert!(wait_ms < 500 + round_trip_ms, "{case}");
            }
        }
    }

    #[test]
    fn it_shrinks_when_the_link_slows() {
        let (_, wait_ms) = play([200; 2], |now_ms| if now_ms < 2000 { 5000 } else { 750 }, 8000);
        assert!(wait_ms < 600, "{wait_ms}");
    }
}
