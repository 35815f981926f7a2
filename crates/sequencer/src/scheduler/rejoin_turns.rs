//! How turns to rejoin share a group's time with each other, and with other turns.

use std::time::{Duration, Instant};

use hawser_protocol::DeviceId;

/// After a rejoin this many other turns go before the next, or as many as begin in this time. A
/// rejoin pauses the group for as long, so each kind gets an equal share.
const BETWEEN_REJOINS: u8 = 8;
const YIELDING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct RejoinTurns {
    /// How many more turns go before those of devices that wait to rejoin, and when the first began.
    turns_left: u8,
    yielding_since: Option<Instant>,
    /// The device that is answering a turn to rejoin, and when its whole lease ends.
    leased: Option<(DeviceId, Instant)>,
}

impl RejoinTurns {
    /// Whether other turns go first.
    pub(super) fn are_yielding(&self, now: Instant) -> bool {
        self.turns_left > 0 && self.yielding_since.is_none_or(|it| now < it + YIELDING)
    }

    /// A turn begins. One that came to nothing before it counts too, or stalling would keep rejoins
    /// waiting for ever.
    pub(super) fn note_turn(&mut self, follows_failure: bool, now: Instant) {
        self.yielding_since.get_or_insert(now);
        self.turns_left = self.turns_left.saturating_sub(follows_failure.into());
    }

    /// A rejoin that was not `invited` has jumped the queue of them, which therefore goes next.
    pub(super) fn note_commit(&mut self, rejoin: bool, invited: bool) {
        if rejoin {
            *self =
                Self { turns_left: if invited { BETWEEN_REJOINS } else { 0 }, ..Self::default() };
        } else {
            (self.turns_left, self.leased) = (self.turns_left.saturating_sub(1), None);
        }
    }

    pub(super) fn lease(&mut self, device: DeviceId, until: Instant) {
        self.leased = Some((device, until));
    }

    /// The device's turn is over, if it had one.
    pub(super) fn end(&mut self, device: DeviceId) {
        self.leased.take_if(|it| it.0 == device);
    }

    /// Until when no other device may rejoin. A removal cuts a slow phone's lease short, but only so
    /// that the removal can be committed.
    pub(super) fn leased_until(&self, now: Instant) -> Option<Instant> {
        self.leased.map(|it| it.1).filter(|until| now < *until)
    }
}
