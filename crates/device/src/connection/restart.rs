//! A new session on the link that the device has. A Challenge there begins one.

use super::search::Search;
use super::{Connection, LinkId};

impl Connection {
    /// The relay that has accepted the device, if this is the link to it.
    pub(crate) fn relay_on(&self, link: LinkId) -> Option<usize> {
        self.relay().filter(|_| self.is_current(link))
    }

    /// The current link starts afresh, as an edge has its devices do when it changes relay.
    pub(crate) fn challenged_again(&mut self, now_ms: u64) {
        let (link, round_trip_ms) = (self.current.take(), self.unloaded_round_trip_ms());
        self.close_all();
        (self.current, self.challenged_ms) = (link, now_ms);
        self.search.iter_mut().for_each(Search::found_alive);
        // As after a handshake, which takes three round trips.
        self.keepalive.restart(3 * round_trip_ms, now_ms);
    }
}
