//! A connection with one stream, which the relay opens. This much is the same at both ends.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};

use bytes::Bytes;
use quinn_proto::{
    Connection, ConnectionError, ConnectionHandle, Dir, Endpoint, Event, ReadError, Side,
    StreamEvent, StreamId, WriteError,
};

/// The most connection IDs that a peer may retire. Nothing migrates, so a sound one retires one.
///
/// `quinn-proto` queues a new ID for each without limit, even while it can send nothing.
const MOST_RETIRED_IDS: u64 = 128;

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
        let mut is_readable = false;
        while let Some(event) = self.connection.poll_endpoint_events() {
            if self.connection.stats().frame_rx.retire_connection_id > MOST_RETIRED_IDS {
                is_readable |= self.failure.replace(ConnectionError::CidsExhausted).is_none();
                continue;
            }
            // The endpoint would give the handle to another connection, while this one has it.
            if !event.is_drained()
                && let Some(answer) = endpoint.handle_event(self.handle, event)
            {
                self.connection.handle_event(answer);
            }
        }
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

    /// Ends the connection, which a read will report. Returns whether that is news.
    pub(super) fn time_out(&mut self) -> bool {
        self.failure.replace(ConnectionError::TimedOut).is_none()
    }

    /// Hands over up to `most` bytes with their offsets, and returns how many. A device gets them
    /// in order, and a relay as they come. The end of the stream or of the connection is an error,
    /// which follows all that came before it.
    pub(super) fn read(
        &mut self,
        most: usize,
        mut take: impl FnMut(u64, &[u8]),
    ) -> io::Result<usize> {
        let (mut len, is_ordered) = (0, self.connection.side().is_client());
        if let Some(id) = self.id {
            let mut stream = self.connection.recv_stream(id);
            let mut chunks = stream.read(is_ordered).map_err(|_| ErrorKind::UnexpectedEof)?;
            while len < most {
                match chunks.next(most - len) {
                    Ok(Some(chunk)) => {
                        len += chunk.bytes.len();
                        take(chunk.offset, &chunk.bytes);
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

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
    use std::sync::Arc;
    use std::time::Instant;

    use quinn_proto::DatagramEvent;
    use rustls::crypto::aws_lc_rs::default_provider;
    use rustls::pki_types::PrivateKeyDer;

    use super::super::config;
    use super::*;

    const ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));

    /// One end of a connection that has no socket.
    struct End(Endpoint, Option<Stream>);

    impl End {
        fn device_and_relay(now: Instant) -> [Self; 2] {
            let made = rcgen::generate_simple_self_signed(["relay".into()]).unwrap();
            let (provider, mut roots) =
                (Arc::new(default_provider()), rustls::RootCertStore::empty());
            roots.add(made.cert.der().clone()).unwrap();
            let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
            let server = rustls::ServerConfig::builder_with_provider(provider.clone());
            let server =
                server.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
            let server = server.with_single_cert(vec![made.cert.into()], key).unwrap();
            let client = rustls::ClientConfig::builder_with_provider(provider);
            let client = client.with_safe_default_protocol_versions().unwrap();
            let client = config::client(client.with_root_certificates(roots).with_no_client_auth());

            let server = Some(config::server(server, b"secret", Arc::default()).unwrap().into());
            let [mut device, relay] =
                [None, server].map(|it| Endpoint::new(Arc::default(), it, false, None));
            let stream =
                Stream::new(device.connect(now, client.unwrap(), ADDRESS, "relay").unwrap());
            [Self(device, Some(stream)), Self(relay, None)]
        }

        fn stream(&mut self) -> &mut Stream {
            self.1.as_mut().unwrap()
        }

        fn send_to(&mut self, Self(endpoint, stream): &mut Self, now: Instant) {
            let (mut packet, mut reply) = (Vec::new(), Vec::new());
            while self.stream().connection.poll_transmit(now, 1, &mut packet).is_some() {
                let packet = packet.drain(..).collect();
                match endpoint.handle(now, ADDRESS, None, None, packet, &mut reply) {
                    Some(DatagramEvent::NewConnection(it)) => {
                        *stream = endpoint.accept(it, now, &mut reply, None).ok().map(Stream::new);
                    }
                    Some(DatagramEvent::ConnectionEvent(_, event)) => {
                        stream.as_mut().unwrap().connection.handle_event(event);
                    }
                    _ => {}
                }
                stream.as_mut().unwrap().handle_events(endpoint);
            }
        }
    }

    #[test]
    fn a_peer_that_keeps_retiring_connection_ids_is_given_no_more_and_fails() {
        let mut now = Instant::now();
        let [mut device, mut relay] = End::device_and_relay(now);
        for round in 0..1000 {
            now += std::time::Duration::from_millis(50);
            device.send_to(&mut relay, now);
            relay.send_to(&mut device, now);
            assert!(round > 20 || relay.stream().read(1, |_, _| {}).is_ok());
            if !device.stream().connection.is_handshaking() {
                device.stream().connection.local_address_changed();
            }
        }
        let issued = relay.stream().connection.stats().frame_tx.new_connection_id;
        assert!((20..200).contains(&issued), "{issued} were issued");
        assert!(relay.stream().read(1, |_, _| {}).is_err());
    }
}
