//! A phone's `[[link]]`: a first-come queue each way, which all its connections share, and its outages.
//!
//! The queues have no bound, and nothing is lost but in an outage. So a relay never finds the socket
//! full, and only the protocol's own flow control keeps a large download from delaying a message.

use std::time::{Duration, Instant};

use hawser_client::LinkId;

use super::link::Link;

/// TLS and WebSocket add this to a frame, and IP and TCP that to each packet of so much.
const FRAME_OVERHEAD_BYTES: usize = 26;
const PACKET_OVERHEAD_BYTES: usize = 52;
const PACKET_BYTES: usize = 1448;
/// About what a handshake sends each way.
const HANDSHAKE_BYTES: usize = 2000;
/// A driver reports that part of a frame has moved at least this often.
const ACTIVITY_BYTES: usize = 16 << 10;

#[derive(Clone, Copy)]
pub(super) enum Way {
    Down,
    Up,
}

/// A frame's time on the link.
pub(super) struct Passage {
    start: Instant,
    pub(super) end: Instant,
    pub(super) wire_bytes: usize,
}

impl Passage {
    /// When the phone sees that part of it has moved.
    pub(super) fn activity(&self) -> impl Iterator<Item = Instant> {
        let parts = self.wire_bytes.div_ceil(ACTIVITY_BYTES) as u32;
        (1..parts).map(move |part| self.start + (self.end - self.start) * part / parts)
    }
}

pub(super) struct PoorLink {
    /// Its index among the workload's links.
    pub(super) class: usize,
    /// By [`Way`].
    bytes_per_s: [f64; 2],
    /// When the link will have carried all that each connection has queued, by [`Way`].
    busy_until: Vec<(LinkId, [Instant; 2])>,
    pub(super) is_silent: bool,
    /// Connections that an outage has cut. They stay open and unread, as the relay is not told.
    pub(super) cut: Vec<Link>,
}

impl PoorLink {
    pub(super) fn new(class: usize, link: &hawser_workload::Link) -> Self {
        let bytes_per_s = [link.down_kbit_s, link.up_kbit_s].map(|kbit_s| kbit_s * 125.0);
        Self { class, bytes_per_s, busy_until: Vec::new(), is_silent: false, cut: Vec::new() }
    }

    /// Queues a frame that reaches the link `at`.
    pub(super) fn carry(&mut self, id: LinkId, way: Way, bytes: usize, at: Instant) -> Passage {
        let (way, bytes) = (way as usize, bytes + FRAME_OVERHEAD_BYTES);
        let wire_bytes = bytes + bytes.div_ceil(PACKET_BYTES) * PACKET_OVERHEAD_BYTES;
        let start = self.busy_until.iter().map(|(_, until)| until[way]).fold(at, Instant::max);
        let end = start + Duration::from_secs_f64(wire_bytes as f64 / self.bytes_per_s[way]);
        let place = self.busy_until.iter().position(|(other, _)| *other == id);
        let place = place.unwrap_or_else(|| {
            self.busy_until.push((id, [at; 2]));
            self.busy_until.len() - 1
        });
        self.busy_until[place].1[way] = end;
        Passage { start, end, wire_bytes }
    }

    /// Queues a new connection's handshake, and returns its second half.
    pub(super) fn shake_hands(&mut self, id: LinkId, at: Instant) -> Passage {
        let sent = self.carry(id, Way::Up, HANDSHAKE_BYTES, at).end;
        self.carry(id, Way::Down, HANDSHAKE_BYTES, sent)
    }

    /// Drops what is queued for connections that have ended.
    pub(super) fn retain(&mut self, is_open: impl Fn(LinkId) -> bool) {
        self.busy_until.retain(|(id, _)| is_open(*id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_share_each_way_until_they_end() {
        let (bytes_per_s, busy_until, cut) = ([1000.0, 500.0], Vec::new(), Vec::new());
        let mut link = PoorLink { class: 0, bytes_per_s, busy_until, is_silent: false, cut };
        let now = Instant::now();
        let seconds = |link: &mut PoorLink, id, way| {
            (link.carry(LinkId(id), way, 922, now).end - now).as_secs_f64()
        };
        let ends = [(1, Way::Down), (2, Way::Down), (2, Way::Up)];
        assert_eq!(ends.map(|(id, way)| seconds(&mut link, id, way)), [1.0, 2.0, 2.0]);
        link.retain(|id| id == LinkId(1));
        assert_eq!(seconds(&mut link, 3, Way::Down), 2.0);
    }
}
