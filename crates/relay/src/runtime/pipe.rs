//! The link between an edge and a relay: frames, each after its length, over mutual TLS.

use std::io::{self, ErrorKind, Read, Write};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::Connection;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::edge::FRAME_BYTES;

/// What an edge offers on a relay's administrative port, to ask for a link.
pub(super) const ALPN: &[u8] = b"hawser-edge";
/// A frame's length, and its kind.
const HEAD_BYTES: usize = 5;
const CORE: u8 = 0;
const CONTROL: u8 = 1;
/// Only control frames can pile up to this.
const MOST_UNSENT_BYTES: usize = 1 << 20;
/// The most that is read at once, so that one link does not hold up the others.
const TURN_BYTES: usize = 1 << 20;
/// Unsent bytes that the kernel may hold. More would keep a live record behind history.
const UNSENT_BYTES: u32 = 128 << 10;

pub(crate) enum Frame<C> {
    /// For the uplink or the feeder.
    Core(BytesMut),
    Control(C),
}

/// A connection whose handshake is over.
pub(super) struct Pipe {
    socket: TcpStream,
    tls: Connection,
    unsent: BytesMut,
    received: BytesMut,
    /// Whether the socket may have more to read.
    pub(super) is_readable: bool,
}

impl Pipe {
    pub(super) fn new(socket: std::net::TcpStream, tls: Connection) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        let (socket, (unsent, received)) = (TcpStream::from_std(socket), Default::default());
        Ok(Self { socket, tls, unsent, received, is_readable: true })
    }

    pub(super) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Queues a control frame for the next [`Self::flush`].
    pub(super) fn say(&mut self, control: &impl Serialize) {
        self.queue(CONTROL, &serde_json::to_vec(control).expect("it is plain data"));
    }

    fn queue(&mut self, kind: u8, frame: &[u8]) {
        self.unsent.put_u32(frame.len() as u32);
        self.unsent.put_u8(kind);
        self.unsent.put_slice(frame);
    }

    /// Writes as much as the socket takes. It takes the core's frames only as there is room for
    /// them, so that the core decides what goes first.
    pub(super) fn flush(&mut self, mut next: impl FnMut() -> Option<Bytes>) -> io::Result<()> {
        loop {
            while self.unsent.len() < FRAME_BYTES / 2
                && let Some(frame) = next()
            {
                self.queue(CORE, &frame);
            }
            if self.unsent.len() > MOST_UNSENT_BYTES {
                return Err(io::Error::other("it is not reading"));
            }
            let taken = self.tls.writer().write(&self.unsent)?;
            self.unsent.advance(taken);
            if !self.tls.wants_write() {
                return Ok(());
            }
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
    }

    /// Reads a turn's worth, and adds the frames that are whole. They count even if it then fails.
    pub(super) fn receive<C: DeserializeOwned>(
        &mut self,
        frames: &mut Vec<Frame<C>>,
    ) -> io::Result<()> {
        let mut turn = 0;
        loop {
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            let held = self.received.len();
            self.received.resize(held + state.plaintext_bytes_to_read(), 0);
            self.tls.reader().read_exact(&mut self.received[held..])?;
            while let Some(frame) = next_frame(&mut self.received)? {
                frames.push(frame);
            }
            if !self.is_readable || turn >= TURN_BYTES {
                return Ok(());
            }
            match self.tls.read_tls(&mut self.socket) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(bytes) => turn += bytes,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }
}

/// Takes a frame from the front of what has been received, if it is whole.
pub(crate) fn next_frame<C: DeserializeOwned>(
    received: &mut BytesMut,
) -> io::Result<Option<Frame<C>>> {
    let Some(&[length @ .., kind]) = received.first_chunk::<HEAD_BYTES>() else {
        return Ok(None);
    };
    let length = u32::from_be_bytes(length) as usize;
    if length > FRAME_BYTES {
        return Err(io::Error::other("a frame is too large"));
    } else if received.len() < HEAD_BYTES + length {
        return Ok(None);
    }
    let frame = received.split_to(HEAD_BYTES + length).split_off(HEAD_BYTES);
    Ok(Some(match kind {
        CORE => Frame::Core(frame),
        _ => Frame::Control(serde_json::from_slice(&frame)?),
    }))
}
