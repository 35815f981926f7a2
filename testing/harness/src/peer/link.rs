//! One real TLS connection to a NATS server, without blocking.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::{ClientConfig, ClientConnection};

/// Dropping it resets the connection, with no farewell.
pub(super) struct Link {
    socket: TcpStream,
    tls: ClientConnection,
}

impl Link {
    pub(super) fn dial(
        server: SocketAddr,
        tls: Arc<ClientConfig>,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut socket = TcpStream::connect(server)?;
        socket.set_nodelay(true)?;
        rustix::net::sockopt::set_socket_linger(&socket, Some(Duration::ZERO))?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let mut tls = ClientConnection::new(tls, server.ip().into()).map_err(io::Error::other)?;
        tls.set_buffer_limit(None);
        Ok(Self { socket, tls })
    }

    /// Queues whatever the socket has no room for.
    pub(super) fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.tls.writer().write_all(bytes)?;
        self.flush()
    }

    /// Returns what has arrived, and writes what it can. After an error the connection is over.
    pub(super) fn pump(&mut self) -> io::Result<Vec<u8>> {
        let mut arrived = Vec::new();
        loop {
            match self.tls.read_tls(&mut self.socket) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            let had = arrived.len();
            arrived.resize(had + state.plaintext_bytes_to_read(), 0);
            self.tls.reader().read_exact(&mut arrived[had..])?;
        }
        self.flush().map(|()| arrived)
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                written => written?,
            };
        }
        Ok(())
    }
}
