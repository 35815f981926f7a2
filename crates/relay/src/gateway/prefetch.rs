//! Lets a transport load several sessions into the processor's cache before it serves them.

use hawser_net::prefetch;

use super::{Gateway, Lane};

impl Gateway {
    /// The slots that [`poll_session`](Self::poll_session) will look at next, in order.
    pub fn upcoming(&self, lane: Lane) -> impl Iterator<Item = usize> + Clone {
        self.lanes.iter(lane)
    }

    /// Prefetches these slots' sessions, and then the first thing that each has to send.
    pub fn prefetch(&self, slots: impl Iterator<Item = usize> + Clone) {
        let sessions = slots.filter_map(|slot| self.sessions.slot(slot));
        sessions.clone().for_each(prefetch);
        sessions.flatten().for_each(|session| session.outbox.prefetch());
    }
}
