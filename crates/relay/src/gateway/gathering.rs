//! Letting messages gather for a device that nobody is looking at, so that they take fewer packets.
//!
//! They are in its outbox as any others are, and only its turn in a lane is put off. So whatever else
//! it is sent, such as a commit or its own message, takes them along at once.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::Gateway;
use crate::link::SessionId;

/// This leaves the write some of the second that devices are promised.
const LONGEST: Duration = Duration::from_millis(900);

/// The sessions that have begun to gather, each with when it must end, soonest first.
#[derive(Debug, Default)]
pub(super) struct Gatherings(VecDeque<(Instant, SessionId)>);

impl Gatherings {
    /// Returns when it ends.
    pub(super) fn begin(&mut self, now: Instant, id: SessionId) -> Instant {
        self.0.push_back((now + LONGEST, id));
        now + LONGEST
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        self.0.front().map(|(ends, _)| *ends)
    }
}

impl Gateway {
    pub(super) fn end_gatherings(&mut self, now: Instant) {
        while let Some((ends, id)) = self.gatherings.0.pop_front_if(|(ends, _)| *ends <= now) {
            if let Some(session) = self.sessions.get(id)
                && session.gathers_until.take_if(|until| *until == ends).is_some()
            {
                session.schedule(&mut self.lanes);
            }
        }
    }
}
