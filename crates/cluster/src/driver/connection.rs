//! Length-prefixed frames over TLS over a non-blocking socket.

use std::io::{self, BufRead, ErrorKind, IoSlice, Write};

use bytes::{Buf, Bytes, BytesMut};
use mio::net::TcpStream;

use crate::lane::MAX_FRAME_BYTES;

/// How much one connection may read before the others get their turn.
const READ_BUDGET_BYTES: usize = 1 << 20;
/// Unsent bytes that the kernel may hold. Nothing can overtake those, not even a heartbeat.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 512 << 10;

pub(super) struct Connection {
    socket: TcpStream,
    tls: rustls::Connection,
    /// Decrypted, and not yet a whole frame.
    received: BytesMut,
    has_news: bool,
}

impl Connection {
    pub(super) fn new(socket: TcpStream, mut tls: rustls::Connection) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        // BBR, which some hosts default to, keeps longer queues in front of heartbeats. A kernel that
        // lacks CUBIC or forbids the change keeps its own.
        #[cfg(target_os = "linux")]
        drop(socket2::SockRef::from(&socket).set_tcp_congestion(b"cubic"));
        // No frame is sent until the last has left, which bounds the buffer.
        tls.set_buffer_limit(None);
        Ok(Self { socket, tls, received: BytesMut::new(), has_news: false })
    }

    pub(super) fn tls(&self) -> &rustls::Connection {
        &self.tls
    }

    pub(super) fn socket(&mut self) -> &mut TcpStream {
        &mut self.socket
    }

    /// Whether the other machine has answered at all.
    pub(super) fn is_connected(&self) -> bool {
        self.socket.peer_addr().is_ok()
    }

    pub(super) fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        let length = (frame.len() as u32).to_le_bytes();
        let parts = [IoSlice::new(&length), IoSlice::new(frame)];
        let taken = self.tls.writer().write_vectored(&parts)?;
        assert_eq!(taken, length.len() + frame.len(), "the buffer has no limit");
        self.flush()
    }

    /// Sends several frames in as few TLS records and writes as will hold them.
    pub(super) fn send_all(&mut self, frames: &[Bytes]) -> io::Result<()> {
        let lengths = Vec::from_iter(frames.iter().map(|it| (it.len() as u32).to_le_bytes()));
        let parts = lengths.iter().zip(frames).flat_map(|(length, frame)| [&length[..], frame]);
        let parts = Vec::from_iter(parts.map(IoSlice::new));
        let taken = self.tls.writer().write_vectored(&parts)?;
        assert_eq!(
            taken,
            parts.iter().map(|it| it.len()).sum::<usize>(),
            "the buffer has no limit"
        );
        self.flush()
    }

    /// Writes what the socket will take.
    pub(super) fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if must_wait(&error) => break,
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn is_busy(&self) -> bool {
        self.tls.wants_write()
    }

    /// Reads from the socket by way of `buffer`, and says whether there may be more.
    pub(super) fn read(&mut self, buffer: &mut [u8]) -> io::Result<bool> {
        let mut total = 0;
        while total < READ_BUDGET_BYTES {
            let count = match io::Read::read(&mut self.socket, buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) if must_wait(&error) => return Ok(false),
                Err(error) => return Err(error),
            };
            self.decrypt(&buffer[..count])?;
            // A short read has emptied the socket, and new data will raise a new event.
            if count < buffer.len() {
                return Ok(false);
            }
            total += count;
        }
        Ok(true)
    }

    /// Whether the peer has sent anything since the last call, if only part of a frame.
    pub(super) fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    fn decrypt(&mut self, mut input: &[u8]) -> io::Result<()> {
        while !input.is_empty() {
            if self.tls.read_tls(&mut input)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            if let Err(error) = self.tls.process_new_packets() {
                // Try to tell the peer why.
                let _ = self.flush();
                return Err(io::Error::new(ErrorKind::InvalidData, error));
            }
            let mut reader = self.tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let count = plain.len();
                self.received.extend_from_slice(plain);
                reader.consume(count);
                self.has_news = true;
            }
        }
        Ok(())
    }

    pub(super) fn next_frame(&mut self) -> io::Result<Option<Bytes>> {
        let Some(length) = self.received.first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::new(ErrorKind::InvalidData, "the frame is too large"));
        }
        if self.received.len() < 4 + length {
            return Ok(None);
        }
        // A copy, so that an entry kept in a cache holds on to no more than its own frame.
        let frame = Bytes::copy_from_slice(&self.received[4..4 + length]);
        self.received.advance(4 + length);
        Ok(Some(frame))
    }
}

fn must_wait(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected)
}
