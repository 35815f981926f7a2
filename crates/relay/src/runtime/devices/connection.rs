//! One device's connection, over either transport.

use std::io;

use hawser_net::quic::Listener;
use hawser_sequencer::Now;

use super::quic::{Quic, Write};
use super::site::Site;
use super::tcp::Tcp;
use crate::flow::TcpProgress;
use crate::gateway::Gateway;
use crate::link::SessionId;

/// The most fragments in one write.
const FRAGMENTS: usize = 4;

pub(super) enum Transport {
    Tcp(Box<Tcp>),
    Quic(Quic),
}

/// Any error means that the connection is over.
pub(super) struct Connection {
    pub(super) id: SessionId,
    /// The gateway has lent out the session, and is waiting to have it back.
    pub(super) lent: bool,
    /// It is in one of the server's queues for reading.
    pub(super) unread: bool,
    /// The device has closed its side, which a read must still find.
    pub(super) hung_up: bool,
    transport: Transport,
}

impl Connection {
    pub(super) fn new(id: SessionId, transport: Transport) -> Self {
        Self { id, lent: false, unread: false, hung_up: false, transport }
    }

    pub(super) fn is_quic(&self) -> bool {
        matches!(self.transport, Transport::Quic(_))
    }

    /// Whether its handshake has yet to be admitted.
    pub(super) fn is_waiting(&self) -> bool {
        match &self.transport {
            Transport::Tcp(tcp) => tcp.is_waiting(),
            Transport::Quic(quic) => quic.is_waiting(),
        }
    }

    pub(super) fn admit(&mut self, udp: &mut Listener) {
        match &mut self.transport {
            Transport::Tcp(tcp) => tcp.admit(),
            Transport::Quic(quic) => quic.admit(udp, self.id),
        }
    }

    /// Shows a device that must wait that this process is running.
    pub(super) fn show_life(&mut self, udp: &mut Listener) {
        match &mut self.transport {
            Transport::Tcp(tcp) => tcp.show_life(),
            Transport::Quic(quic) => quic.postpone(udp),
        }
    }

    /// Its device has proved itself.
    pub(super) fn greeted(&self, udp: &mut Listener) {
        if let Transport::Quic(quic) = &self.transport {
            quic.greeted(udp);
        }
    }

    /// Memory held for a frame that is not whole yet.
    pub(super) fn held_bytes(&self) -> usize {
        match &self.transport {
            Transport::Tcp(tcp) => tcp.held_bytes(),
            Transport::Quic(quic) => quic.held_bytes(),
        }
    }

    /// Stops listening to the device, and frees what it had sent.
    pub(super) fn deafen(&mut self) {
        match &mut self.transport {
            Transport::Tcp(tcp) => tcp.deafen(),
            Transport::Quic(quic) => quic.deafen(),
        }
    }

    /// Whether the last flush left something unwritten.
    pub(super) fn is_blocked(&self) -> bool {
        match &self.transport {
            Transport::Tcp(tcp) => tcp.is_blocked(),
            Transport::Quic(quic) => quic.is_blocked(),
        }
    }

    /// `None` over QUIC, whose devices put off their acknowledgements for too long to show a queue.
    pub(super) fn tcp_progress(&self) -> Option<TcpProgress> {
        match &self.transport {
            Transport::Tcp(tcp) => tcp.progress(),
            Transport::Quic(_) => None,
        }
    }

    /// Whether fragments may be added now.
    pub(super) fn is_writable(&self) -> bool {
        match &self.transport {
            Transport::Tcp(tcp) => tcp.is_writable(),
            Transport::Quic(quic) => quic.is_writable(),
        }
    }

    /// Reads at most a buffer's worth, and gives the gateway any whole frames.
    /// Returns whether there may be more.
    pub(super) fn read(
        &mut self,
        now: Now,
        udp: &mut Listener,
        gateway: &mut Gateway,
        site: &Site,
        buffer: &mut [u8],
    ) -> io::Result<bool> {
        match &mut self.transport {
            Transport::Tcp(tcp) => tcp.read(now, gateway, site, buffer, self.hung_up),
            Transport::Quic(quic) => quic.read(now, udp, gateway, self.id, buffer.len()),
        }
    }

    /// Takes a few of the session's fragments, and returns their size.
    pub(super) fn fill(
        &mut self,
        udp: &mut Listener,
        gateway: &mut Gateway,
        write: Write,
        buffer: &mut Vec<u8>,
    ) -> io::Result<usize> {
        match &mut self.transport {
            Transport::Tcp(tcp) => tcp.fill(gateway, FRAGMENTS, buffer),
            Transport::Quic(quic) => {
                let next = |out: &mut Vec<u8>| gateway.poll_fragment(self.id, out);
                Ok(quic.fill(udp, write, FRAGMENTS, buffer, next))
            }
        }
    }

    /// Writes as much as the transport will take.
    pub(super) fn flush(&mut self, udp: &mut Listener) -> io::Result<()> {
        match &mut self.transport {
            Transport::Tcp(tcp) => return tcp.flush(),
            Transport::Quic(quic) => quic.flush(udp),
        }
        Ok(())
    }

    /// Says goodbye, after a refusal.
    pub(super) fn end(&mut self, udp: &mut Listener) -> io::Result<()> {
        match &mut self.transport {
            Transport::Tcp(tcp) => return tcp.end(),
            Transport::Quic(quic) => quic.end(udp),
        }
        Ok(())
    }

    pub(super) fn close(self, udp: &mut Listener) {
        if let Transport::Quic(quic) = self.transport {
            quic.close(udp);
        }
    }
}
