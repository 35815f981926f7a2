//! A connection with one stream, which the relay opens. This much is the same at both ends.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};

use bytes::Bytes;
use quinn_proto::{
    Connection, ConnectionError, ConnectionHandle, Dir, Endpoint, Event, ReadError, Side,
    StreamEvent, StreamId, WriteError,
};

pub(super) struct Stream {
    pub(super) connection: Connection,
    pub(super) handle: ConnectionHandle,
    id: Option<StreamId>,
    /// What flow control has had no room for.
    unsent: VecDeque<Bytes>,
    /// Why nothing will follow what has arrived.
    failure: Option<ConnectionError>,
}

impl Stream {
    pub(super) fn new((handle, connection): (ConnectionHandle, Connection)) -> Self {
        Self { connection, handle, id: None, unsent: VecDeque::new(), failure: None }
    }

    /// Must follow each packet and each timeout. Returns whether there is news for a reader.
    pub(super) fn handle_events(&mut self, endpoint: &mut Endpoint) -> bool {
        while let Some(event) = self.connection.poll_endpoint_events() {
            // The endpoint would give the handle to another connection, while this one has it.
            if !event.is_drained()
                && let Some(answer) = endpoint.handle_event(self.handle, event)
            {
                self.connection.handle_event(answer);
            }
        }
        let mut is_readable = false;
        while let Some(event) = self.connection.poll() {
            match event {
                Event::Stream(StreamEvent::Opened { .. } | StreamEvent::Readable { .. }) => {}
                Event::Stream(StreamEvent::Stopped { .. }) => {
                    self.failure = Some(ConnectionError::Reset);
                }
                Event::ConnectionLost { reason } => self.failure = Some(reason),
                _ => continue,
            }
            is_readable = true;
        }
        self.id = self.id.or_else(|| match self.connection.side() {
            Side::Server => self.connection.streams().open(Dir::Bi),
            Side::Client => self.connection.streams().accept(Dir::Bi),
        });
        while let Some(mut bytes) = self.unsent.pop_front() {
            if !self.offer(&mut bytes) {
                self.unsent.push_front(bytes);
                break;
            }
        }
        is_readable
    }

    /// Loads what a write needs of the library's separate allocations, as far as it shows them.
    pub(super) fn prefetch(&mut self) {
        crate::prefetch(self.connection.congestion_state());
        std::hint::black_box(self.id.map(|id| self.connection.send_stream(id).priority()));
    }

    pub(super) fn is_closed_by_peer(&self) -> bool {
        matches!(self.failure, Some(ConnectionError::ApplicationClosed(_)))
    }

    pub(super) fn is_blocked(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub(super) fn write(&mut self, mut bytes: Bytes) {
        if self.is_blocked() || !self.offer(&mut bytes) {
            self.unsent.push_back(bytes);
        }
    }

    /// Consumes as much as there is room for. Returns whether that was all.
    fn offer(&mut self, bytes: &mut Bytes) -> bool {
        let Some(id) = self.id else { return false };
        while !bytes.is_empty() {
            match self.connection.send_stream(id).write_chunks(std::slice::from_mut(bytes)) {
                Ok(written) if written.bytes > 0 => {}
                Ok(_) | Err(WriteError::Blocked) => return false,
                // The reader is told of it.
                Err(WriteError::Stopped(_) | WriteError::ClosedStream) => break,
            }
        }
        true
    }

    /// Ends this direction. It must not be blocked.
    pub(super) fn finish(&mut self) {
        // If this fails, it has ended already.
        let _ = self.id.map(|id| self.connection.send_stream(id).finish());
    }

    /// Hands over up to `most` bytes in order, and returns how many. The end of the stream or of
    /// the connection is an error, which follows all that came before it.
    pub(super) fn read(&mut self, most: usize, mut take: impl FnMut(&[u8])) -> io::Result<usize> {
        let mut len = 0;
        if let Some(id) = self.id {
            let mut stream = self.connection.recv_stream(id);
            let mut chunks = stream.read(true).map_err(|_| ErrorKind::UnexpectedEof)?;
            while len < most {
                match chunks.next(most - len) {
                    Ok(Some(chunk)) => {
                        len += chunk.bytes.len();
                        take(&chunk.bytes);
                    }
                    Err(ReadError::Blocked) => break,
                    Ok(None) | Err(ReadError::Reset(_)) => {
                        return Err(ErrorKind::UnexpectedEof.into());
                    }
                }
            }
        }
        match &self.failure {
            Some(failure) if len < most => Err(failure.clone().into()),
            _ => Ok(len),
        }
    }
}
