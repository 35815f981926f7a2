//! A machine's link of limited capacity, which its connections share fairly, in and out alike.
//!
//! When it is full it delays the heavy connections and not the light ones, as a small VM's link does.
//! The discipline is self-clocked fair queueing (Golestani, 1994).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::{Hardware, Kind, Machine};
use crate::cluster::{Cluster, Frame};
use crate::ids::NodeId;
use crate::lane::{Lane, LinkState};

/// A connection takes no more while this much is unread, as with TCP's buffers and window.
const WINDOW_BYTES: usize = 1 << 20;

/// A frame on its way through.
pub(super) struct Packet {
    pub(super) peer: NodeId,
    pub(super) lane: Lane,
    pub(super) is_outgoing: bool,
    pub(super) bytes: Bytes,
}

/// The link's capacity and queues.
#[derive(Default)]
pub struct FairLink {
    /// What it carries, in and out together. This may be changed at any time.
    pub bytes_per_s: u32,
    /// By virtual finishing time, and then by arrival.
    queue: BTreeMap<(usize, u64), Packet>,
    arrivals: u64,
    last_finish: BTreeMap<(NodeId, bool), usize>,
    virtual_time: usize,
    carrying: Option<Packet>,
    unread: BTreeMap<(NodeId, Lane), usize>,
}

impl FairLink {
    /// An idle link.
    pub fn new(bytes_per_s: u32) -> Self {
        Self { bytes_per_s, ..Self::default() }
    }

    pub(super) fn push(&mut self, packet: Packet) {
        let finish = self.last_finish.entry((packet.peer, packet.is_outgoing)).or_default();
        *finish = self.virtual_time.max(*finish) + packet.bytes.len();
        self.arrivals += 1;
        self.queue.insert((*finish, self.arrivals), packet);
    }

    /// Begins to carry the next packet if the link is idle, and says how long that takes.
    pub(super) fn start(&mut self) -> Option<Duration> {
        let next = self.queue.first_entry().filter(|_| self.carrying.is_none())?;
        self.virtual_time = next.key().0;
        let packet = self.carrying.insert(next.remove());
        Some(Duration::from_secs(packet.bytes.len() as u64) / self.bytes_per_s)
    }

    pub(super) fn finish(&mut self) -> Option<Packet> {
        self.carrying.take()
    }

    /// Counts bytes that were sent, or with a negative number read, and says if the window is full.
    pub(super) fn count_unread(&mut self, peer: NodeId, lane: Lane, bytes: isize) -> bool {
        let unread = self.unread.entry((peer, lane)).or_default();
        *unread = unread.saturating_add_signed(bytes);
        *unread >= WINDOW_BYTES
    }
}

impl Hardware {
    /// A node's link, in place of pipes and an interface. It boots with none.
    pub fn fair_link(&mut self, node: NodeId) -> &mut Option<FairLink> {
        &mut self.machine(node).fair_link
    }

    /// Takes a frame from a node that has such a link.
    pub(super) fn send_fairly(&mut self, cluster: &mut Cluster, Frame { to, lane, bytes }: Frame) {
        let (node, len) = (cluster.id(), bytes.len() as isize);
        if self.fair_link(node).as_mut().is_some_and(|it| it.count_unread(to, lane, len)) {
            cluster.handle_link(self.clock(node), to, lane, LinkState::Busy);
            self.machine(node).held.insert((to, lane));
        }
        self.carry(node, Some(Packet { peer: to, lane, is_outgoing: true, bytes }));
    }

    /// Queues a packet, if there is one, and keeps the link busy.
    pub(super) fn carry(&mut self, node: NodeId, packet: Option<Packet>) {
        let Some(link) = self.fair_link(node) else { return };
        packet.into_iter().for_each(|packet| link.push(packet));
        if let Some(time) = link.start() {
            self.schedule(self.now + time, node, Kind::Carried);
        }
    }

    pub(super) fn finish_carrying(&mut self, node: NodeId) {
        match self.fair_link(node).as_mut().and_then(FairLink::finish) {
            Some(Packet { peer, lane, is_outgoing: true, bytes }) => {
                self.transmit(node, Frame { to: peer, lane, bytes }, self.now);
            }
            Some(it) => self.schedule(self.now, node, Kind::Frame(it.peer, it.lane, it.bytes)),
            None => {}
        }
        self.carry(node, None);
    }

    /// Opens the sender's window by what `to` has read.
    pub(super) fn note_read(&mut self, from: NodeId, to: NodeId, lane: Lane, bytes: isize) {
        let Machine { fair_link: Some(link), held, .. } = self.machine(from) else { return };
        if !link.count_unread(to, lane, -bytes) && held.remove(&(to, lane)) {
            self.schedule(self.now, from, Kind::Drained(to, lane));
        }
    }

    /// Ends the connections by such links to a node that has just booted.
    pub(super) fn reset_connections(&mut self, to: NodeId) {
        let senders = self.machines.iter().filter(|(_, it)| it.fair_link.is_some());
        for from in Vec::from_iter(senders.map(|(node, _)| *node)) {
            self.schedule(self.now, from, Kind::Link(to, LinkState::Down));
            Lane::ALL.into_iter().for_each(|lane| self.note_read(from, to, lane, isize::MAX));
        }
    }
}
