//! One real WebSocket-over-TLS connection to a relay, without blocking.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use hawser_protocol::wire::{Federation, Relay};
use hawser_protocol::{PATH, limits};
use mio::net::TcpStream;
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
    /// Where those that the run began with are, by name.
    addresses: BTreeMap<String, SocketAddr>,
}

impl Directory {
    pub(crate) fn new(federation: &Federation) -> anyhow::Result<Self> {
        let tls = tls::trusting(&federation.tls_root)?;
        let addresses = federation.relays.iter().map(|it| Ok((it.name.clone(), resolve(it)?)));
        Ok(Self { tls, addresses: addresses.collect::<io::Result<_>>()? })
    }

    fn address(&self, relay: &Relay) -> io::Result<SocketAddr> {
        self.addresses.get(&relay.name).map_or_else(|| resolve(relay), |known| Ok(*known))
    }
}

fn resolve(relay: &Relay) -> io::Result<SocketAddr> {
    let first = relay.address.to_socket_addrs()?.next();
    first.ok_or_else(|| io::Error::other(format!("{} has no address", relay.name)))
}

/// The connection is over.
pub(crate) struct Broken;

/// Dropping it resets the connection, with no farewell.
pub(crate) enum Link {
    /// Not dialled yet, or broken.
    Down,
    Opening(Box<MidHandshake<ClientHandshake<Stream>>>),
    Open(Box<WebSocket<Stream>>),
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
            Err(error) if is_the_networks_fault(&error) => return Ok(Self::Down),
            // When relays falter, every phone races several dials. One that is lost is tried again.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::MFILE) => {
                static WARN: Once = Once::new();
                WARN.call_once(|| eprintln!("Out of descriptors: some of the phones' dials fail."));
                return Ok(Self::Down);
            }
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
        matches!(self, Self::Opening(it) if it.get_ref().get_ref().sock.has_read)
    }

    /// Queues whatever the socket has no room for. A failure shows at the next [`Link::pump`].
    pub(crate) fn send(&mut self, frame: Bytes) {
        if let Self::Open(socket) = self {
            let _ = socket.send(Message::Binary(frame));
        }
    }
}

fn unless_blocked(result: tungstenite::Result<()>) -> Result<(), Broken> {
    match result {
        Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(()),
        result => result.map_err(|_| Broken),
    }
}

fn is_the_networks_fault(error: &io::Error) -> bool {
    use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable};
    matches!(error.kind(), ConnectionRefused | HostUnreachable | NetworkUnreachable)
}
