//! How many of a group's pending messages may be in flight.
//!
//! This is a congestion window. Each record widens it by one, and a relay's word that it is busy
//! narrows it. While the leader has some of them [queued](hawser_protocol::wire::Queued), it is shut.
//! A relay may be too busy to say either, so it is also narrow for as long as a record is overdue.

use std::ops::Range;

/// Enough for 2,000 a second from the farthest region, with room to catch up after a failover.
pub(in crate::group) const FLIGHT_PENDING_MESSAGES: usize = 896;
/// The most in flight before any record has come.
const FIRST_PENDING_MESSAGES: usize = 256;
/// The most in flight just after a relay has said that it is overloaded.
const CAUTIOUS_PENDING_MESSAGES: usize = 16;
/// A wait in its queue halves a flight, down to this. Fewer would cost the relay a read and a write for each.
const QUEUED_PENDING_MESSAGES: usize = 8;
/// And to this at most. With fewer, a few busy senders would leave the log idle while they grew back.
/// With more, a flood would delay others for longer.
const HALVED_PENDING_MESSAGES: usize = 32;
/// A record is overdue after this long, which is twice what a send to the farthest region takes.
const OVERDUE_MS: u64 = 600;

#[derive(Debug)]
pub(in crate::group) struct Flight {
    size: usize,
    queued: Option<InQueue>,
    /// One message in flight, and when it was first posted.
    timed: Option<(u64, u64)>,
}

#[derive(Debug, Clone, Copy)]
struct InQueue {
    /// The last message that the leader holds.
    sequence: u64,
    /// Before this, nothing is repeated.
    until_ms: u64,
}

impl Default for Flight {
    fn default() -> Self {
        Self { size: FIRST_PENDING_MESSAGES, queued: None, timed: None }
    }
}

impl Flight {
    /// How many of the messages with these numbers may now be in flight. The relay has said that it
    /// may hold a record for `busy_ms`, which fewer messages from this device would not shorten.
    pub(in crate::group) fn size(
        &mut self,
        unlogged: Range<u64>,
        now_ms: u64,
        busy_ms: u64,
    ) -> usize {
        self.timed.take_if(|(sequence, _)| !unlogged.contains(sequence));
        match self.timed {
            _ if self.queued.is_some() => 0,
            Some((_, at_ms)) if at_ms + OVERDUE_MS + busy_ms < now_ms => {
                self.size.min(QUEUED_PENDING_MESSAGES)
            }
            _ => self.size,
        }
    }

    pub(in crate::group) fn note_posted(&mut self, sequence: u64, now_ms: u64) {
        self.timed.get_or_insert((sequence, now_ms));
    }

    /// Until when the leader's silence means nothing, if it has messages queued.
    pub(in crate::group) fn queued_until_ms(&self) -> Option<u64> {
        self.queued.map(|it| it.until_ms)
    }

    /// The leader holds the messages up to `sequence`, which are so many.
    pub(in crate::group) fn note_queued(&mut self, sequence: u64, count: usize, until_ms: u64) {
        if self.queued.replace(InQueue { sequence, until_ms }).is_none() {
            self.size =
                (count / 2).clamp(QUEUED_PENDING_MESSAGES.min(2 * count), HALVED_PENDING_MESSAGES);
        }
    }

    /// Takes a record of this device's. Returns whether it was the last that the leader held, which
    /// may have dropped those after it.
    pub(in crate::group) fn note_record(&mut self, sequence: u64) -> bool {
        if self.queued.is_none() {
            self.size = FLIGHT_PENDING_MESSAGES.min(self.size + 1);
        }
        self.queued.take_if(|it| it.sequence <= sequence).is_some()
    }

    /// If the leader has refused a message that it held, the record that ends the pause will not come.
    pub(in crate::group) fn note_refusal(&mut self, sequence: u64) {
        self.queued.take_if(|it| sequence <= it.sequence);
    }

    /// A relay is overloaded, and has refused so many earlier tries.
    pub(in crate::group) fn note_overload(&mut self, tries: u8) {
        let halvings = u32::from(tries).min(CAUTIOUS_PENDING_MESSAGES.ilog2());
        self.size = self.size.min(CAUTIOUS_PENDING_MESSAGES >> halvings);
        self.timed = None;
    }

    /// Allows one message, which is enough to find out when a relay takes them again.
    pub(in crate::group) fn probe(&mut self) {
        self.size = 1;
    }

    /// What is in flight was lost, so its wait shows no overload.
    pub(in crate::group) fn forget_timing(&mut self) {
        self.timed = None;
    }

    /// What the leader held may be lost, or stale.
    pub(in crate::group) fn forget_queue(&mut self) {
        self.queued = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_refusal_of_a_queued_message_ends_the_pause_and_that_of_a_later_one_does_not() {
        let mut flight = Flight::default();
        flight.note_queued(7, 4, 3000);
        flight.note_refusal(8);
        assert_eq!(flight.queued_until_ms(), Some(3000));
        flight.note_refusal(7);
        assert_eq!(flight.queued_until_ms(), None);
    }

    #[test]
    fn a_wait_in_the_leaders_queue_halves_a_large_flight() {
        let sizes = [1, 10, 40, 200].map(|count| {
            let mut flight = Flight::default();
            flight.note_queued(count as u64, count, 3000);
            assert!(flight.note_record(count as u64));
            flight.size(300..900, 0, 0)
        });
        assert_eq!(sizes, [2, QUEUED_PENDING_MESSAGES, 20, HALVED_PENDING_MESSAGES]);
    }

    #[test]
    fn a_record_is_overdue_only_after_the_time_for_which_its_relay_may_hold_it() {
        let mut flight = Flight::default();
        flight.note_posted(1, 0);
        assert_eq!(flight.size(1..100, 2000, 0), QUEUED_PENDING_MESSAGES);
        assert_eq!(flight.size(1..100, 2000, 2048), FIRST_PENDING_MESSAGES);
        assert_eq!(flight.size(1..100, 3000, 2048), QUEUED_PENDING_MESSAGES);
    }
}
