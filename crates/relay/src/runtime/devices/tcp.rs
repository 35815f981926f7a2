//! One device's TCP socket, and the TLS and WebSocket on it.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsFd;

use bytes::Bytes;
use hawser_sequencer::Now;
use mio::net::TcpStream;
use rustls::ServerConnection;

use super::channel::Channel;
use super::site::Site;
use super::upgrade::{self, Verdict};
use super::websocket::{self, Framing, Received};
use crate::flow::TcpProgress;
use crate::gateway::Gateway;
use crate::link::SessionId;
use crate::runtime::kernel;

/// How much of a file is sealed at a time, and so the most that a slow reader makes us hold.
const SLICE_BYTES: usize = 16 << 10;

/// The first byte of every TLS handshake record, and so of both a ClientHello and its answer.
pub(super) const TLS_HANDSHAKE: u8 = 22;

enum Stage {
    /// It has not been admitted, so nothing has been read.
    Waiting,
    /// Nothing has come yet.
    Silent,
    /// The TLS handshake, and then this much of an HTTP request.
    Upgrading(Vec<u8>),
    Open(websocket::Reader),
    /// The device's bytes can no longer be understood, but it is still to be told so.
    Deaf,
    /// It asked for a file, of which this much is still to be sealed.
    Serving(Bytes),
    /// All has been said. Closing now could lose the end of it, so wait for the device to.
    Ending,
}

/// Any error means that the connection is over.
pub(super) struct Tcp {
    id: SessionId,
    /// The first byte of its TLS has been written already.
    sent_early: bool,
    socket: TcpStream,
    channel: Channel,
    stage: Stage,
    framing: Framing,
}

impl Tcp {
    pub(super) fn new(id: SessionId, socket: TcpStream, mut tls: ServerConnection) -> Self {
        // The server bounds this itself: it adds nothing until all that came before has gone.
        tls.set_buffer_limit(None);
        let (channel, stage) = (Channel::Tls(tls), Stage::Waiting);
        Self { sent_early: false, id, socket, channel, stage, framing: Framing::Whole }
    }

    pub(super) fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Waiting)
    }

    pub(super) fn admit(&mut self) {
        self.stage = Stage::Silent;
    }

    /// Sends the first byte of the ServerHello ahead of the rest. That costs one packet and no
    /// cryptography, and shows the device that this process is running, which TCP's handshake does not.
    pub(super) fn show_life(&mut self) {
        let mut first = [0];
        if self.socket.peek(&mut first).is_ok() && first == [TLS_HANDSHAKE] {
            self.sent_early = self.socket.write(&first).is_ok();
        }
    }

    /// Memory held for a frame that is not whole yet.
    pub(super) fn held_bytes(&self) -> usize {
        if let Stage::Open(reader) = &self.stage { reader.held_bytes() } else { 0 }
    }

    /// Stops listening to the device, and frees what it had sent.
    pub(super) fn deafen(&mut self) {
        if matches!(self.stage, Stage::Open(_)) {
            self.stage = Stage::Deaf;
        }
    }

    /// Whether the last flush left something unwritten.
    pub(super) fn is_blocked(&self) -> bool {
        self.channel.wants_write()
    }

    pub(super) fn progress(&self) -> Option<TcpProgress> {
        kernel::tcp_progress(self.socket.as_fd())
    }

    /// Whether fragments may be added now.
    pub(super) fn is_writable(&self) -> bool {
        matches!(self.stage, Stage::Open(_) | Stage::Deaf) && !self.channel.wants_write()
    }

    /// Reads once, and gives the gateway any whole frames. Returns whether there may be more.
    pub(super) fn read(
        &mut self,
        now: Now,
        gateway: &mut Gateway,
        site: &Site,
        buffer: &mut [u8],
        hung_up: bool,
    ) -> io::Result<bool> {
        let len = match self.socket.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(len) => len,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(true),
            Err(error) => return Err(error),
        };
        let mut sealed = &buffer[..len];
        if matches!(self.stage, Stage::Silent) {
            self.stage = Stage::Upgrading(Vec::new());
            // No TLS record begins as GET does.
            if site.plain && sealed[0] == b'G' {
                self.channel = Channel::plain();
            }
        }
        while !sealed.is_empty() && matches!(self.stage, Stage::Upgrading(_) | Stage::Open(_)) {
            if let Err(error) = self.channel.open(&mut sealed) {
                // The alert that says why.
                self.flush()?;
                return Err(error);
            }
            self.take_plaintext(now, gateway, site)?;
        }
        Ok(len == buffer.len() || hung_up)
    }

    fn take_plaintext(&mut self, now: Now, gateway: &mut Gateway, site: &Site) -> io::Result<()> {
        let (mut reply, mut ending) = (Vec::new(), false);
        let backed_up = self.channel.wants_write();
        while let mut chunk @ [_, ..] = self.channel.plaintext() {
            let len = chunk.len();
            if let Stage::Upgrading(head) = &mut self.stage {
                let had = head.len();
                head.extend_from_slice(chunk);
                match upgrade::judge(head, site) {
                    Verdict::Incomplete => {}
                    Verdict::Upgrade(response, end, framing) => {
                        self.framing = framing;
                        (reply, chunk) = (response.into(), &chunk[end - had..]);
                        self.stage = Stage::Open(websocket::Reader::default());
                    }
                    Verdict::Serve(response, body) => {
                        (reply, self.stage) = (response.into(), Stage::Serving(body));
                    }
                    Verdict::Respond(response) => {
                        (reply, ending, self.stage) = (response.into(), true, Stage::Ending);
                    }
                }
            }
            while let Stage::Open(reader) = &mut self.stage {
                match reader.read(&mut chunk, gateway.frame_limit(self.id)) {
                    Ok(None) => break,
                    Ok(Some(Received::Message(frame))) => {
                        gateway.handle_frame(now, self.id, &frame)
                    }
                    Ok(Some(Received::Ping(_))) if backed_up => {}
                    Ok(Some(Received::Ping(payload))) => reply.extend(websocket::pong(&payload)),
                    Ok(Some(Received::Close)) => {
                        reply.extend(websocket::CLOSE);
                        (ending, self.stage) = (true, Stage::Ending);
                    }
                    Err(denial) => {
                        gateway.refuse(now, self.id, denial);
                        self.stage = Stage::Deaf;
                    }
                }
            }
            self.channel.consume(len);
        }
        if !reply.is_empty() {
            self.channel.seal(&reply)?;
        }
        if ending {
            self.channel.send_close_notify();
        }
        Ok(())
    }

    /// Seals up to `count` of the session's fragments, and returns their size.
    pub(super) fn fill(
        &mut self,
        gateway: &mut Gateway,
        count: usize,
        buffer: &mut Vec<u8>,
    ) -> io::Result<usize> {
        let mut bytes = 0;
        for _ in 0..count {
            let fill = |out: &mut Vec<u8>| gateway.poll_fragment(self.id, out);
            let Some(fragment) = websocket::fragment(buffer, self.framing, fill) else { break };
            self.channel.seal(fragment)?;
            bytes += fragment.len();
        }
        Ok(bytes)
    }

    /// Writes as much as the socket will take.
    pub(super) fn flush(&mut self) -> io::Result<()> {
        while self.channel.wants_write() {
            match self.channel.write_to(&mut Sender(&self.socket, &mut self.sent_early)) {
                Ok(_) if !self.channel.wants_write() && matches!(self.stage, Stage::Ending) => {
                    self.socket.shutdown(Shutdown::Write)?;
                }
                Ok(_) => self.serve_more()?,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Seals the next of a file, once all before it has gone.
    fn serve_more(&mut self) -> io::Result<()> {
        if let Stage::Serving(rest) = &mut self.stage
            && !self.channel.wants_write()
        {
            self.channel.seal(&rest.split_to(rest.len().min(SLICE_BYTES)))?;
            if rest.is_empty() {
                self.stage = Stage::Ending;
                self.channel.send_close_notify();
            }
        }
        Ok(())
    }

    /// Says goodbye, after a refusal.
    pub(super) fn end(&mut self) -> io::Result<()> {
        self.stage = Stage::Ending;
        self.channel.seal(&websocket::CLOSE)?;
        self.channel.send_close_notify();
        self.flush()
    }
}

/// Writes a lone TLS record with `send`, which unlike `writev` goes straight to the socket.
/// It skips one byte if that was sent early.
struct Sender<'a>(&'a TcpStream, &'a mut bool);

impl Write for Sender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if std::mem::take(self.1) { Ok(1) } else { self.0.write(bytes) }
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        match records {
            [record] => self.write(record),
            [first, ..] if *self.1 => self.write(first),
            _ => self.0.write_vectored(records),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
