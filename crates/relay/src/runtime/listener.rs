//! A listening socket that survives running out of descriptors.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use socket2::Socket;

use super::error::RelayError;

/// How long a thread may take to notice that the relay has stopped.
const TIMEOUT: Duration = Duration::from_millis(100);

pub(super) struct Listener {
    socket: Socket,
    failing: bool,
}

impl Listener {
    /// Listens where the config's `listen.{key}` says.
    pub(super) fn bind(key: &'static str, address: SocketAddr) -> Result<Self, RelayError> {
        let bind = || -> io::Result<Socket> {
            let socket = Socket::from(hawser_net::listen(address)?);
            socket.set_read_timeout(Some(TIMEOUT))?;
            Ok(socket)
        };
        let socket = bind().map_err(|error| RelayError::Listen(key, address, error))?;
        Ok(Self { socket, failing: false })
    }

    /// Ends each connection whose data goes unacknowledged for so long, where the system can.
    pub(super) fn set_silence_limit(&self, limit: Duration) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        self.socket.set_tcp_user_timeout(Some(limit.min(Duration::from_hours(1))))?;
        Ok(())
    }

    /// The next connection, if one comes soon.
    pub(super) fn accept(&mut self) -> Option<TcpStream> {
        use ErrorKind::{ConnectionAborted, Interrupted, WouldBlock};
        match self.socket.accept() {
            Ok((socket, _)) => {
                self.failing = false;
                return Some(socket.into());
            }
            Err(error) if matches!(error.kind(), WouldBlock | Interrupted | ConnectionAborted) => {}
            Err(error) => {
                if !std::mem::replace(&mut self.failing, true) {
                    tracing::warn!(%error, "cannot accept connections for now");
                }
                std::thread::sleep(TIMEOUT);
            }
        }
        None
    }
}
