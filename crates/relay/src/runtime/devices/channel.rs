//! What lies between a socket and its HTTP: TLS, or on a developer's machine nothing.

use std::collections::VecDeque;
use std::io::{self, BufRead, Write};

use rustls::ServerConnection;

#[expect(clippy::large_enum_variant, reason = "nearly all are the large one")]
pub(super) enum Channel {
    Tls(ServerConnection),
    /// See `web.plain` in the config.
    Plain {
        incoming: VecDeque<u8>,
        outgoing: VecDeque<u8>,
    },
}

impl Channel {
    pub(super) fn plain() -> Self {
        Self::Plain { incoming: VecDeque::new(), outgoing: VecDeque::new() }
    }

    /// Takes some of what the socket has brought. If that fails, there may be an alert to write.
    pub(super) fn open(&mut self, sealed: &mut &[u8]) -> io::Result<()> {
        match self {
            Self::Tls(tls) => match tls.read_tls(sealed)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                _ => _ = tls.process_new_packets().map_err(io::Error::other)?,
            },
            Self::Plain { incoming, .. } => incoming.extend(std::mem::take(sealed)),
        }
        Ok(())
    }

    /// The start of what has been opened and not consumed.
    pub(super) fn plaintext(&mut self) -> &[u8] {
        match self {
            Self::Tls(tls) => tls.reader().into_first_chunk().unwrap_or_default(),
            Self::Plain { incoming, .. } => incoming.as_slices().0,
        }
    }

    pub(super) fn consume(&mut self, len: usize) {
        match self {
            Self::Tls(tls) => tls.reader().consume(len),
            Self::Plain { incoming, .. } => incoming.consume(len),
        }
    }

    pub(super) fn seal(&mut self, plaintext: &[u8]) -> io::Result<()> {
        match self {
            Self::Tls(tls) => tls.writer().write_all(plaintext),
            Self::Plain { outgoing, .. } => outgoing.write_all(plaintext),
        }
    }

    pub(super) fn send_close_notify(&mut self) {
        if let Self::Tls(tls) = self {
            tls.send_close_notify();
        }
    }

    pub(super) fn wants_write(&self) -> bool {
        match self {
            Self::Tls(tls) => tls.wants_write(),
            Self::Plain { outgoing, .. } => !outgoing.is_empty(),
        }
    }

    /// Writes some of what is sealed.
    pub(super) fn write_to(&mut self, socket: &mut impl Write) -> io::Result<usize> {
        match self {
            Self::Tls(tls) => tls.write_tls(socket),
            Self::Plain { outgoing, .. } => {
                socket.write(outgoing.as_slices().0).inspect(|len| outgoing.consume(*len))
            }
        }
    }
}
