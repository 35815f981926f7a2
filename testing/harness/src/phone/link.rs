//! One real connection to a relay, by QUIC or by WebSocket over TLS, without blocking.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_net::quic;
use hawser_protocol::wire::{Federation, Relay};
use hawser_protocol::{ALPN, PATH, limits};
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use tungstenite::handshake::{HandshakeError, MidHandshake};
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{ClientHandshake, Message, WebSocket};

use super::socket::{Socket, Thirst};
use crate::tls;

type Stream = StreamOwned<ClientConnection, Socket>;
type Progress = Result<WebSocket<Stream>, HandshakeError<ClientHandshake<Stream>>>;

/// The relays, as phones dial them.
pub(crate) struct Directory {
    tls: Arc<ClientConfig>,
    quic: quic::Dialer,
    /// Where those that the run began with are, by name.
    addresses: BTreeMap<String, SocketAddr>,
}

impl Directory {
    pub(crate) fn new(federation: &Federation) -> anyhow::Result<Self> {
        let tls = tls::trusting(&federation.tls_root)?;
        let addresses = federation.relays.iter().map(|it| Ok((it.name.clone(), resolve(it)?)));
        let mut for_quic = ClientConfig::clone(&tls);
        for_quic.alpn_protocols = vec![ALPN.into()];
        let quic = quic::Dialer::new(for_quic)?;
        Ok(Self { tls, quic, addresses: addresses.collect::<io::Result<_>>()? })
    }

    fn address(&self, relay: &Relay) -> io::Result<SocketAddr> {
        self.addresses.get(&relay.name).map_or_else(|| resolve(relay), |known| Ok(*known))
    }
}

fn resolve(relay: &Relay) -> io::Result<SocketAddr> {
    let first = relay.address.to_socket_addrs()?.next();
    first.ok_or_else(|| io::Error::other(format!("{} has no address", relay.name)))
}

/// A UDP socket takes a whole port of its source address, where TCP shares one among destinations.
/// So each relay on loopback is dialled from an address of its own, named after its port.
fn dial_quic(dialer: &quic::Dialer, relay: SocketAddr, name: &str) -> io::Result<quic::Client> {
    let dialled = match relay.ip() {
        IpAddr::V4(ip) if ip.is_loopback() => {
            let [high, low] = relay.port().to_be_bytes();
            dialer.dial_from(Ipv4Addr::new(127, 1, high, low).into(), relay, name)
        }
        _ => dialer.dial(relay, name),
    };
    dialled.map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => io::Error::other(
            "the phones have taken every UDP port: widen net.ipv4.ip_local_port_range",
        ),
        _ => error,
    })
}

/// The connection is over.
pub(crate) struct Broken;

/// Dropping it resets the connection, with no farewell.
pub(crate) enum Link {
    /// Not dialled yet, or broken.
    Down,
    Opening(Box<MidHandshake<ClientHandshake<Stream>>>),
    Open(Box<WebSocket<Stream>>),
    /// And whether any frame has come.
    Quic(Box<quic::Client>, bool),
}

impl Link {
    /// Fails if this machine has run out of something. A relay that refuses is just [`Link::Down`].
    pub(crate) fn dial(
        directory: &Directory,
        relay: &Relay,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let name = ServerName::try_from(relay.name.clone()).map_err(io::Error::other)?;
        let mut socket = match TcpStream::connect(directory.address(relay)?) {
            Err(error) if is_passing(&error) => return Ok(Self::Down),
            socket => socket?,
        };
        socket.set_nodelay(true)?;
        rustix::net::sockopt::set_socket_linger(&socket, Some(Duration::ZERO))?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let tls = ClientConnection::new(directory.tls.clone(), name.clone());
        let stream = StreamOwned::new(tls.map_err(io::Error::other)?, Socket::new(socket));
        let config = WebSocketConfig::default()
            .read_buffer_size(2048)
            .write_buffer_size(0)
            .max_frame_size(Some(limits::FRAME_BYTES * 2))
            .max_message_size(Some(limits::FRAME_BYTES * 2));
        let url = format!("wss://{}{PATH}", name.to_str());
        let opened = tungstenite::client::client_with_config(url, stream, Some(config));
        Ok(Self::after(opened.map(|(socket, _)| socket)))
    }

    /// The same by QUIC. It never falls back, so that a run measures what it says it does.
    pub(crate) fn dial_quic(
        directory: &Directory,
        relay: &Relay,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let client = match dial_quic(&directory.quic, directory.address(relay)?, &relay.name) {
            Err(error) if is_passing(&error) => return Ok(Self::Down),
            client => client?,
        };
        registry.register(
            &mut SourceFd(&client.socket().as_raw_fd()),
            token,
            Interest::READABLE,
        )?;
        Ok(Self::Quic(client.into(), false))
    }

    /// When it must be pumped, even if nothing arrives. Pumping and sending may move that.
    pub(crate) fn deadline(&mut self) -> Option<Instant> {
        if let Self::Quic(client, _) = self { client.deadline() } else { None }
    }

    fn after(progress: Progress) -> Self {
        match progress {
            Ok(socket) => Self::Open(Box::new(socket)),
            Err(HandshakeError::Interrupted(opening)) => Self::Opening(Box::new(opening)),
            Err(HandshakeError::Failure(_)) => Self::Down,
        }
    }

    /// Writes what it can, and hands over the frames that have arrived. Returns whether a sip
    /// may have left some.
    pub(crate) fn pump(
        &mut self,
        thirst: Thirst,
        mut arrived: impl FnMut(Bytes),
    ) -> Result<bool, Broken> {
        *self = match std::mem::replace(self, Self::Down) {
            Self::Opening(opening) => Self::after(opening.handshake().map(|(socket, _)| socket)),
            link => link,
        };
        let socket = match self {
            Self::Down => return Err(Broken),
            Self::Opening(_) => return Ok(false),
            Self::Open(socket) => socket,
            Self::Quic(client, is_open) => {
                let arrived = |frame| {
                    *is_open = true;
                    arrived(frame);
                };
                return client.receive(limits::FRAME_BYTES * 2, arrived).map_err(|_| Broken);
            }
        };
        socket.get_mut().sock.begin(thirst);
        let flushed = unless_blocked(socket.flush());
        loop {
            match socket.read() {
                Ok(Message::Binary(frame)) => arrived(frame),
                Ok(_) => {}
                Err(error) => {
                    unless_blocked(Err(error)).and(flushed)?;
                    return Ok(socket.get_ref().sock.has_more());
                }
            }
        }
    }

    /// Whether the relay has sent some of its handshake, but not all.
    pub(super) fn is_partly_answered(&self) -> bool {
        match self {
            Self::Opening(it) => it.get_ref().get_ref().sock.has_read,
            Self::Quic(client, is_open) => !is_open && client.heard().is_some(),
            Self::Down | Self::Open(_) => false,
        }
    }

    /// Queues whatever the socket has no room for. A failure shows at the next [`Link::pump`].
    pub(crate) fn send(&mut self, frame: Bytes) {
        match self {
            Self::Open(socket) => _ = socket.send(Message::Binary(frame)),
            Self::Quic(client, _) => client.send(&frame),
            Self::Down | Self::Opening(_) => {}
        }
    }
}

fn unless_blocked(result: tungstenite::Result<()>) -> Result<(), Broken> {
    match result {
        Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(()),
        result => result.map_err(|_| Broken),
    }
}

/// Whether a dial that failed so is just lost, and will be tried again.
fn is_passing(error: &io::Error) -> bool {
    use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable};
    // When relays falter, every phone races several dials.
    if Errno::from_io_error(error) == Some(Errno::MFILE) {
        static WARN: Once = Once::new();
        WARN.call_once(|| eprintln!("Out of descriptors: some of the phones' dials fail."));
        return true;
    }
    matches!(error.kind(), ConnectionRefused | HostUnreachable | NetworkUnreachable)
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    /// Bug N437.
    #[test]
    fn a_dial_to_one_relay_on_loopback_takes_no_port_from_dials_to_another() {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let tls = tls.unwrap().with_root_certificates(rustls::RootCertStore::empty());
        let dialer = quic::Dialer::new(tls.with_no_client_auth()).unwrap();
        let relays = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [first, second] = relays.each_ref().map(|relay| {
            let _client = dial_quic(&dialer, relay.local_addr().unwrap(), "relay").unwrap();
            relay.recv_from(&mut [0]).unwrap().1
        });
        assert_ne!(first.ip(), second.ip(), "each source address has its own ports");
    }
}
