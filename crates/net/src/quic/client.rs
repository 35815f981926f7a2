//! A device's end: one connection, on a socket of its own.
//!
//! The socket is connected, so the kernel reports a closed port as it does for TCP, and the relay's
//! packets need no connection ID.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use quinn_proto::{
    ClientConfig, ConnectionError, DatagramEvent, Endpoint, EndpointConfig,
    RandomConnectionIdGenerator, TransportErrorCode,
};
use rustls::pki_types::CertificateDer;

use super::acks::{Ack, Held};
use super::config::{self, FROM_RELAY_BYTES, MOST_TRANSMITS, PACKET_BYTES};
use super::framing::{self, Reassembler};
use super::goodput::Goodput;
use super::socket::Socket;
use super::stream::Stream;
use super::waiting::{Clock, QUEUED};

/// What all of a device's connections share.
#[derive(Clone)]
pub struct Dialer {
    endpoint: Arc<EndpointConfig>,
    client: ClientConfig,
}

impl Dialer {
    /// Fails if `tls` lacks the cipher suite with which QUIC begins.
    pub fn new(tls: rustls::ClientConfig) -> io::Result<Self> {
        let mut endpoint = EndpointConfig::default();
        endpoint.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0)));
        Ok(Self { endpoint: endpoint.into(), client: config::client(tls)? })
    }

    /// Sends the first packet of a handshake with the server of this name.
    pub fn dial(&self, address: SocketAddr, name: &str) -> io::Result<Client> {
        let any: IpAddr = match address {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        self.dial_from(any, address, name)
    }

    /// The same from one of this machine's addresses. Each connection takes one of its ports.
    pub fn dial_from(&self, source: IpAddr, address: SocketAddr, name: &str) -> io::Result<Client> {
        let udp = UdpSocket::bind((source, 0))?;
        udp.connect(address)?;
        let (socket, now) = (Socket::new(udp, FROM_RELAY_BYTES as usize)?, Instant::now());
        let mut endpoint = Endpoint::new(self.endpoint.clone(), None, false, None);
        let connected = endpoint.connect(now, self.client.clone(), address, name);
        let stream = Stream::new(connected.map_err(io::Error::other)?);
        let (clock, reassembler, held, heard, progress, failure) = Default::default();
        let state = State {
            endpoint,
            stream,
            clock,
            reassembler,
            held,
            heard,
            progress,
            failure,
            owes_ack: false,
            goodput: Goodput::default(),
        };
        let mut client = Client { socket, state };
        client.transmit(now);
        Ok(client)
    }
}

/// One connection to a relay. Dropping it tells the relay.
///
/// Call [`receive`](Self::receive) whenever the socket is readable or has an error, and at the
/// [`deadline`](Self::deadline), which any call may move.
pub struct Client {
    socket: Socket,
    state: State,
}

struct State {
    endpoint: Endpoint,
    stream: Stream,
    clock: Clock,
    reassembler: Reassembler,
    /// While this is set, the connection is not asked for packets, as it would only acknowledge.
    held: Option<Held>,
    heard: Option<Instant>,
    progress: u64,
    goodput: Goodput,
    /// A packet has come that must not wait, so no later one in its batch may begin a delay.
    owes_ack: bool,
    failure: Option<io::Error>,
}

impl Client {
    /// Hands over the frames in one batch of packets, each of at most `limit` bytes, and does
    /// whatever is due. Returns whether more packets may be waiting. An error is final.
    pub fn receive(&mut self, limit: usize, mut arrived: impl FnMut(Bytes)) -> io::Result<bool> {
        let state = &mut self.state;
        let take = |_: &_, packet| state.handle_packet(packet, limit, &mut arrived);
        let has_more = self.socket.receive(take).unwrap_or_else(|error| {
            // The kernel reports an error ahead of earlier packets, which may hold a refusal.
            state.failure.replace(error).is_none()
        });
        let now = self.state.clock.now();
        // Data that only now has room to go shows that earlier data has arrived.
        self.state.progress += u64::from(self.transmit(now) > PACKET_BYTES / 2);
        self.state.owes_ack = false;
        if has_more {
            return Ok(true);
        }
        if self.deadline().is_some_and(|at| Some(at) <= self.state.clock.reaches(now)) {
            self.state.held = None;
            self.state.stream.connection.handle_timeout(now);
            self.state.stream.handle_events(&mut self.state.endpoint);
            self.transmit(now);
        }
        self.state.failure.take().map_or(Ok(false), Err)
    }

    /// Sends a frame, and queues whatever must wait. A failure shows at the deadline.
    pub fn send(&mut self, frame: &[u8]) {
        self.state.held = None;
        self.state.stream.write(framing::chunks(frame).into());
        self.transmit(self.state.clock.now());
    }

    /// When [`receive`](Self::receive) is next due, even if nothing arrives.
    pub fn deadline(&mut self) -> Option<Instant> {
        match self.state.held {
            _ if self.state.failure.is_some() => Some(Instant::now()),
            Some(held) => self.state.clock.reaches(held.until),
            None => self.state.clock.reaches(self.state.stream.connection.poll_timeout()?),
        }
    }

    /// When a packet last came from the relay's address, if one has.
    pub fn heard(&self) -> Option<Instant> {
        self.state.heard
    }

    /// A count that grows when the relay first answers, when more of its stream arrives, and when
    /// it takes more of a long upload. A bare acknowledgement does not show that it is serving.
    pub fn progress(&self) -> u64 {
        self.state.progress
    }

    /// Whether all that it has sent has been acknowledged.
    pub fn is_acknowledged(&mut self) -> bool {
        self.state.held.is_some() || self.state.stream.connection.poll_timeout().is_none()
    }

    /// Whether its path has dropped packets while carrying little, although there was more to carry.
    pub fn is_throttled(&self) -> bool {
        self.state.goodput.is_throttled
    }

    /// Has a queued handshake send again, which will show if its relay has gone.
    pub fn end_waiting(&mut self) {
        self.state.clock.set_stopped(false);
    }

    /// Its socket, only to wait on.
    pub fn socket(&self) -> &UdpSocket {
        &self.socket.udp
    }

    /// The smoothed round trip.
    pub fn round_trip(&self) -> Duration {
        self.state.stream.connection.rtt()
    }

    /// The relay's own certificate. It has been verified if any frame has come.
    pub fn certificate(&self) -> Option<CertificateDer<'static>> {
        let chain = self.state.stream.connection.crypto_session().peer_identity()?;
        chain.downcast::<Vec<CertificateDer>>().ok()?.into_iter().next()
    }

    /// Tells the relay that the connection is over, in one packet that is not sent again.
    pub fn close(&mut self) {
        // A relay keeps nothing of a handshake before its Retry has been answered.
        if self.state.heard.is_none() {
            return;
        }
        let now = self.state.clock.now();
        self.state.held = None;
        self.state.stream.connection.close(now, 0u8.into(), Bytes::new());
        self.transmit(now);
    }

    /// Returns the size of the largest packet.
    fn transmit(&mut self, now: Instant) -> usize {
        let mut largest = 0;
        let (State { stream, held, heard, failure, .. }, mut packet) =
            (&mut self.state, Vec::new());
        // Whatever is left goes when these have been acknowledged.
        for _ in 0..MOST_TRANSMITS {
            if held.is_some() || stream.connection.poll_transmit(now, 1, &mut packet).is_none() {
                break;
            }
            // The relay answers any first packet with a Retry, and keeps none of them.
            let is_useful = heard.is_some() || largest == 0;
            // A packet that the kernel has no room for counts as lost on the way.
            if is_useful
                && let Err(error) = self.socket.udp.send(&packet)
                && error.kind() != io::ErrorKind::WouldBlock
                && rustix::io::Errno::from_io_error(&error) != Some(rustix::io::Errno::NOBUFS)
            {
                failure.get_or_insert(error);
            }
            largest = largest.max(packet.len());
            packet.clear();
        }
        largest
    }
}

impl State {
    fn handle_packet(&mut self, packet: BytesMut, limit: usize, arrived: &mut impl FnMut(Bytes)) {
        let connection = &mut self.stream.connection;
        self.clock
            .set_stopped(*packet == QUEUED && self.heard.is_some() && connection.is_handshaking());
        let now = self.clock.now();
        // Only a connection that has no timer, and so nothing in flight, can be left alone.
        let held =
            self.held.or_else(|| connection.poll_timeout().is_none().then(|| Held::new(now)));
        let (from, len) = (connection.remote_address(), packet.len());
        let event = self.endpoint.handle(now, from, None, None, packet, &mut Vec::new());
        let Some(DatagramEvent::ConnectionEvent(_, event)) = event else { return };
        let lost = connection.stats().path.lost_packets;
        connection.handle_event(event);
        let lost = connection.stats().path.lost_packets - lost;
        let is_first = self.heard.replace(Instant::now()).is_none();
        let has_advanced =
            self.stream.handle_events(&mut self.endpoint) && self.read(limit, arrived);
        self.progress += u64::from(is_first || has_advanced);
        // Any other packet follows a gap, or is a probe.
        let follows_gap = !has_advanced && len > PACKET_BYTES / 2;
        if !self.stream.connection.is_handshaking() {
            let is_sending =
                held.is_none() && !has_advanced && self.stream.connection.poll_timeout().is_some();
            let is_busy = follows_gap || is_sending || self.reassembler.held_bytes() > 0;
            self.goodput.note_packet(now, lost + u64::from(follows_gap), is_busy);
        }
        let may_wait = has_advanced && self.reassembler.ack() == Ack::Delayed;
        self.held = held.filter(|_| may_wait && !self.owes_ack).and_then(|held| held.and(now, len));
        self.owes_ack = self.held.is_none();
    }

    /// Returns whether there was anything to read.
    fn read(&mut self, limit: usize, arrived: &mut impl FnMut(Bytes)) -> bool {
        let outcome = self.stream.read(usize::MAX, |_, mut input| {
            while !input.is_empty() {
                match self.reassembler.read(&mut input, limit) {
                    Ok(frame) => frame.into_iter().for_each(|it| arrived(it.into())),
                    Err(error) => return self.failure = Some(io::Error::other(error)),
                }
            }
        });
        outcome.map_err(|error| _ = self.failure.get_or_insert(error)).is_ok_and(|len| len > 0)
    }
}

/// Whether a dial failed because the relay turned it away.
pub fn is_refusal(error: &(dyn std::error::Error + 'static)) -> bool {
    let cause = error.downcast_ref::<io::Error>().and_then(|it| it.get_ref()?.downcast_ref());
    matches!(cause, Some(ConnectionError::ConnectionClosed(close))
        if close.error_code == TransportErrorCode::CONNECTION_REFUSED)
}

impl Drop for Client {
    fn drop(&mut self) {
        self.close();
    }
}
