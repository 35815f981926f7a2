//! A relay's end: one thread's share of a UDP port, and all the connections on it.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use quinn_proto::{DatagramEvent, Endpoint, EndpointEvent};
use quinn_udp::RecvMeta;

use super::acks::{Ack, LONGEST_DELAY, Probe, WriteRate};
use super::config::{self, FROM_DEVICE_BYTES, FROM_RELAY_BYTES, MOST_TRANSMITS};
use super::congestion;
use super::live_ids::{self, Claim};
use super::resets::{ResetTable, Resets, Row};
use super::socket::{self, SendQueue, Socket};
use super::stream::Stream;
use super::timers::Timers;
use super::waiting::QUEUED;

/// What it asks of the kernel, for each direction. That holds about 10,000 small packets.
const BUFFER_BYTES: usize = 4 << 20;
/// What a connection may hold beyond its congestion window. More would only hide that it is slow.
const UNSENT_BYTES: u64 = 64 << 10;
/// What may go out with the handshake. It is enough for a Challenge or a refusal.
const EARLY_BYTES: u64 = 1 << 10;
/// The most batches that one call receives, so that a flood leaves time for other work.
const BATCHES: usize = 32;
/// How soon to try again if the kernel has had no room.
const FULL_WAIT: Duration = Duration::from_millis(1);

/// Names a connection, from [`Listener::accept`] until [`Listener::close`].
#[derive(Debug)]
pub struct Key(usize);

/// A handshake that has proved its address, and has cost no signature yet.
/// It must be [accepted](Listener::accept) or [refused](Listener::refuse).
pub struct Incoming(Box<quinn_proto::Incoming>);

impl Incoming {
    /// Where it is from.
    pub fn address(&self) -> SocketAddr {
        self.0.remote_address()
    }
}

/// What a [`Listener`] has to report. A connection is named by the token that it was accepted with.
pub enum Event {
    /// Somebody is dialling.
    Incoming(Incoming),
    /// A read may find bytes, or the connection's end.
    Readable(usize),
    /// The connection is no longer [blocked](Listener::is_blocked).
    Writable(usize),
}

/// A [`Listener`]'s figures.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counts {
    /// Connections that are open.
    pub connections: u64,
    /// All the datagrams that it has sent.
    pub sent: u64,
    /// All that it has received.
    pub received: u64,
    /// How many times a prompt acknowledgement was overdue.
    pub probes: u64,
    /// How many times a connection has found one or more of its packets lost.
    pub losses: u64,
}

/// Several listeners may share a port. The kernel then divides the devices by their addresses.
///
/// # Calling contract
///
/// Call [`receive`](Self::receive) when the socket is readable and at the
/// [`deadline`](Self::deadline), and then take its [events](Self::poll_event).
/// Call [`flush`](Self::flush) before waiting, as packets are sent in batches.
pub struct Listener {
    address: SocketAddr,
    socket: Socket,
    resets: Resets,
    congestion: Arc<congestion::Factory>,
    peers: Peers,
    /// When the socket needs attention that no poll will ask for.
    receive_at: Option<Instant>,
    flush_at: Option<Instant>,
}

struct Peers {
    endpoint: Endpoint,
    /// By the endpoint's handle.
    all: Vec<Option<Box<Peer>>>,
    timers: Timers,
    queue: SendQueue,
    events: VecDeque<Event>,
    counts: Counts,
    silence_limit: Option<Duration>,
}

struct Peer {
    token: usize,
    stream: Stream,
    rate: WriteRate,
    probe: Option<Probe>,
    /// When it is given up, if it says nothing more. A write sets this, and any packet clears it.
    answer_by: Option<Instant>,
    ids: Claim,
    _reset: Option<Row>,
}

impl Listener {
    /// Listens as [`listen`](crate::listen) does. A later process that has the same `secret` can
    /// reset this one's connections, and finish the dials that this one has answered.
    pub fn bind(address: SocketAddr, tls: rustls::ServerConfig, secret: &[u8]) -> io::Result<Self> {
        let (udp, (resets, config)) = (socket::bind_shared(address)?, Resets::new(secret));
        let congestion = Arc::<congestion::Factory>::default();
        let server = config::server(tls, secret, congestion.clone())?;
        let endpoint = Endpoint::new(config.into(), Some(server.into()), false, None);
        let (all, timers, queue, events, counts, silence_limit) = Default::default();
        Ok(Self {
            address: udp.local_addr()?,
            resets,
            congestion,
            socket: Socket::new(udp, BUFFER_BYTES)?,
            peers: Peers { endpoint, all, timers, queue, events, counts, silence_limit },
            receive_at: None,
            flush_at: None,
        })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Lists its connections in this table from now on.
    pub fn set_reset_table(&mut self, table: Option<Arc<ResetTable>>) {
        self.resets.table = table;
    }

    /// Ends each connection that answers nothing for so long after a write, as TCP would.
    pub fn set_silence_limit(&mut self, limit: Duration) {
        self.peers.silence_limit = Some(limit);
    }

    /// Takes in a bounded number of packets, and does whatever is due.
    pub fn receive(&mut self) {
        let (Self { socket, peers, .. }, now) = (&mut *self, Instant::now());
        let mut batch = || socket.receive(|meta, it| peers.handle_packet(socket, now, meta, it));
        let has_more = (0..BATCHES).all(|_| batch().unwrap_or(true));
        // All are taken first, so that one which is set again waits for the next call.
        for index in Vec::from_iter(std::iter::from_fn(|| peers.timers.pop(now))) {
            peers.handle_timeout(socket, now, index);
        }
        self.receive_at = has_more.then_some(now);
    }

    /// The next thing that has happened.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.peers.events.pop_front()
    }

    /// Sends the packets that are waiting for their batch to fill.
    pub fn flush(&mut self) {
        self.flush_at = (!self.peers.queue.flush(&self.socket)).then(|| Instant::now() + FULL_WAIT);
    }

    /// When it next has something to do, even if nothing arrives.
    pub fn deadline(&self) -> Option<Instant> {
        [self.receive_at, self.flush_at, self.peers.timers.next()].into_iter().flatten().min()
    }

    /// Answers a handshake. What is written at once goes out with the answer.
    pub fn accept(&mut self, incoming: Incoming, token: usize) -> io::Result<Key> {
        let (peers, now, mut accepted) = (&mut self.peers, Instant::now(), None);
        let mut ids = self.resets.begin_claim();
        peers.queue.push(&self.socket, |_, out| {
            let outcome = peers.endpoint.accept(*incoming.0, now, out, None);
            outcome.map(|it| accepted = Some(it)).err()?.response
        });
        let mut stream = Stream::new(accepted.ok_or(io::ErrorKind::InvalidData)?);
        let local =
            (stream.connection.local_ip().unwrap_or(self.address.ip()), self.address.port());
        let _reset = self.resets.add_row(local.into(), stream.connection.remote_address());
        ids.extend();
        if ids.during(|| stream.handle_events(&mut peers.endpoint)) {
            peers.events.push_back(Event::Readable(token));
        }
        let index = stream.handle.0;
        if peers.all.len() <= index {
            peers.all.resize_with(index + 1, || None);
        }
        let peer = Peer {
            token,
            stream,
            rate: WriteRate::new(now),
            probe: None,
            answer_by: None,
            ids,
            _reset,
        };
        peers.all[index] = Some(peer.into());
        peers.timers.set(now, index, now);
        Ok(Key(index))
    }

    /// Tells a device that its handshake must wait, so that it sends nothing meanwhile.
    pub fn postpone(&mut self, Incoming(incoming): &Incoming) {
        let (destination, src_ip) = (incoming.remote_address(), incoming.local_ip());
        self.peers.queue.push(&self.socket, |_, out| {
            out.extend(QUEUED);
            let size = out.len();
            Some(quinn_proto::Transmit { destination, src_ip, size, ecn: None, segment_size: None })
        });
    }

    /// Turns a handshake away, in one packet.
    pub fn refuse(&mut self, incoming: Incoming) {
        let Peers { queue, endpoint, .. } = &mut self.peers;
        queue.push(&self.socket, |_, out| Some(endpoint.refuse(*incoming.0, out)));
    }

    /// Lets a device that has proved itself have more in flight than a stranger may.
    pub fn widen(&mut self, key: &Key) {
        self.peers.get(key).stream.connection.set_receive_window(FROM_DEVICE_BYTES.into());
    }

    /// Hands over up to `most` bytes, and returns how many. They come [in any order](super::Reorder),
    /// each piece with its offset. An error is final.
    pub fn read(
        &mut self,
        key: &Key,
        most: usize,
        take: impl FnMut(u64, &[u8]),
    ) -> io::Result<usize> {
        let len = self.peers.get(key).stream.read(most, take)?;
        self.peers.transmit(&self.socket, Instant::now(), key.0);
        Ok(len)
    }

    /// Counts a write of live records, and returns whether the connection has many of those.
    pub fn count_live_write(&mut self, key: &Key, now: Instant) -> bool {
        self.peers.get(key).rate.count(now)
    }

    /// Sends [chunks](super::put_chunk) that ask for this acknowledgement, or queues them.
    pub fn write(&mut self, key: &Key, chunks: &[u8], ack: Ack) {
        let (now, limit) = (Instant::now(), self.peers.silence_limit);
        let Peer { stream, probe, answer_by, .. } = self.peers.get(key);
        if !chunks.is_empty() {
            let delay = if ack == Ack::Delayed { LONGEST_DELAY } else { Duration::ZERO };
            *answer_by = answer_by.or(limit.map(|limit| now + delay + limit));
        }
        fit_send_window(&mut stream.connection);
        stream.write(Bytes::copy_from_slice(chunks));
        *probe = (ack == Ack::Prompt).then(|| Probe::new(now, stream.connection.rtt()));
        self.peers.transmit(&self.socket, now, key.0);
    }

    /// Whether the connection holds all that it should. If so, write no more until it is writable.
    pub fn is_blocked(&mut self, key: &Key) -> bool {
        self.peers.get(key).stream.is_blocked()
    }

    /// Tells the device that nothing follows. The connection must not be blocked.
    pub fn finish(&mut self, key: &Key) {
        self.peers.get(key).stream.finish();
        self.peers.transmit(&self.socket, Instant::now(), key.0);
    }

    /// Forgets a connection, and says so once. Any later packet of its is answered with a reset.
    pub fn close(&mut self, key: Key) {
        let (Peer { stream, .. }, now) = (self.peers.get(&key), Instant::now());
        let handle = stream.handle;
        if !stream.connection.is_closed() {
            stream.connection.close(now, 0u8.into(), Bytes::new());
            self.peers.transmit(&self.socket, now, key.0);
        }
        self.peers.endpoint.handle_event(handle, EndpointEvent::drained());
        self.peers.all[key.0] = None;
    }

    /// Its figures.
    pub fn counts(&self) -> Counts {
        let Peers { endpoint, queue, counts, .. } = &self.peers;
        Counts {
            connections: endpoint.open_connections() as u64,
            sent: queue.total,
            losses: self.congestion.losses.load(Relaxed),
            ..*counts
        }
    }
}

impl Peers {
    fn get(&mut self, key: &Key) -> &mut Peer {
        self.all[key.0].as_mut().expect("only closing, which takes the key, removes a connection")
    }

    fn handle_packet(&mut self, socket: &Socket, now: Instant, meta: &RecvMeta, packet: BytesMut) {
        self.counts.received += 1;
        let (mut routed, addressee) = (None, live_ids::addressee(&packet));
        self.queue.push(socket, |_, out| {
            match self.endpoint.handle(now, meta.addr, meta.dst_ip, None, packet, out)? {
                DatagramEvent::ConnectionEvent(handle, event) => routed = Some((handle.0, event)),
                DatagramEvent::NewConnection(it) if it.remote_address_validated() => {
                    self.events.push_back(Event::Incoming(Incoming(it.into())));
                }
                // As with a SYN cookie, a forged address gets no state. The Retry also shows the
                // device that this process is running, however long its handshake must then wait.
                DatagramEvent::NewConnection(it) => return self.endpoint.retry(it, out).ok(),
                DatagramEvent::Response(_) if addressee.is_some_and(live_ids::is_live) => {}
                DatagramEvent::Response(response) => return Some(response),
            }
            None
        });
        let Some((index, event)) = routed else { return };
        let Some(Peer { stream, probe, answer_by, .. }) = self.all[index].as_deref_mut() else {
            return;
        };
        *answer_by = None;
        stream.connection.handle_event(event);
        *probe = probe.map(|it| it.restarted(now, stream.connection.rtt()));
        self.report(index);
        self.transmit(socket, now, index);
    }

    fn handle_timeout(&mut self, socket: &Socket, now: Instant, index: usize) {
        let Some(Peer { stream, probe, answer_by, token, .. }) = self.all[index].as_deref_mut()
        else {
            return;
        };
        if answer_by.take_if(|at| *at <= now).is_some() && stream.time_out() {
            self.events.push_back(Event::Readable(*token));
        }
        if let Some(overdue) = probe.take_if(|it| it.due <= now) {
            self.counts.probes += 1;
            stream.connection.ping();
            *probe = overdue.next(now, stream.connection.rtt());
        }
        if stream.connection.poll_timeout().is_some_and(|at| at <= now) {
            stream.connection.handle_timeout(now);
            self.report(index);
        }
        self.transmit(socket, now, index);
    }

    fn report(&mut self, index: usize) {
        let Some(Peer { stream, token, ids, .. }) = self.all[index].as_deref_mut() else { return };
        let was_blocked = stream.is_blocked();
        if was_blocked {
            fit_send_window(&mut stream.connection);
        }
        if ids.during(|| stream.handle_events(&mut self.endpoint)) {
            self.events.push_back(Event::Readable(*token));
        }
        if was_blocked && !stream.is_blocked() {
            self.events.push_back(Event::Writable(*token));
        }
    }

    /// Queues all the packets that a connection has, and sets its timer.
    fn transmit(&mut self, socket: &Socket, now: Instant, index: usize) {
        let Some(Peer { stream, probe, answer_by, .. }) = self.all[index].as_deref_mut() else {
            return;
        };
        // Its socket has gone, so an answer would only draw an ICMP error.
        if stream.is_closed_by_peer() {
            return;
        }
        let mut next = |most, out: &mut _| stream.connection.poll_transmit(now, most, out);
        let has_more = (0..MOST_TRANSMITS).all(|_| self.queue.push(socket, &mut next));
        match stream.connection.poll_timeout() {
            _ if has_more => self.timers.set(now, index, now),
            Some(at) => {
                let others = probe.map(|it| it.due).into_iter().chain(*answer_by);
                self.timers.set(now, index, others.fold(at, Instant::min));
            }
            // Nothing is in flight.
            None => (*probe, *answer_by) = (None, None),
        }
    }
}

/// A device can acknowledge no data until its handshake is done. If that filled the congestion
/// window, a lost part of the handshake could never be sent again.
fn fit_send_window(connection: &mut quinn_proto::Connection) {
    let most = if connection.is_handshaking() { EARLY_BYTES } else { FROM_RELAY_BYTES.into() };
    connection.set_send_window(most.min(connection.congestion_state().window() + UNSENT_BYTES));
}

impl AsRawFd for Listener {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.udp.as_raw_fd()
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        for index in 0..self.peers.all.len() {
            if self.peers.all[index].is_some() {
                self.close(Key(index));
            }
        }
        self.peers.queue.flush_patiently(&self.socket);
    }
}
