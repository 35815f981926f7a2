//! A listener and a client on real sockets, turned by hand, with a path between that loses packets.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_net::quic::*;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

/// Only so that a failure ends.
const TIMEOUT: Duration = Duration::from_secs(120);

fn tls() -> (ServerConfig, Dialer) {
    let made = rcgen::generate_simple_self_signed(["relay".into()]).unwrap();
    let (provider, mut roots) = (Arc::new(default_provider()), RootCertStore::empty());
    roots.add(made.cert.der().clone()).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let server = ServerConfig::builder_with_provider(provider.clone());
    let server = server.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let client = ClientConfig::builder_with_provider(provider);
    let client = client.with_safe_default_protocol_versions().unwrap();
    let dialer = Dialer::new(client.with_root_certificates(roots).with_no_client_auth()).unwrap();
    (server.with_single_cert(vec![made.cert.into()], key).unwrap(), dialer)
}

struct Pair {
    listener: Listener,
    key: Option<Key>,
    table: Arc<ResetTable>,
    path: UdpSocket,
    /// Whether to lose the next packet, given whether it is the relay's.
    loses: Box<dyn FnMut(bool) -> bool>,
    client: Client,
    /// What the device has received, and the relay.
    down: Vec<Bytes>,
    up: Vec<u8>,
    reorder: Reorder,
    /// Whether the relay has found the connection ended.
    has_ended: bool,
    failure: Option<io::Error>,
}

impl Pair {
    fn new() -> Self {
        let mut pair = Self::accepted();
        pair.deliver(b"challenge", Ack::Prompt);
        pair.settle();
        pair
    }

    /// The relay has not sent its first flight yet.
    fn accepted() -> Self {
        let mut pair = Self::dialling(tls());
        pair.until(|it| it.key.is_some());
        pair
    }

    fn dialling((server, dialer): (ServerConfig, Dialer)) -> Self {
        let any = "127.0.0.1:0".parse().unwrap();
        let mut listener = Listener::bind(any, server, b"secret").unwrap();
        let table = ResetTable::new(tempfile::tempfile().unwrap());
        listener.set_reset_table(Some(table.clone()));
        let path = UdpSocket::bind(any).unwrap();
        path.set_nonblocking(true).unwrap();
        let client = dialer.dial(path.local_addr().unwrap(), "relay").unwrap();
        let ((key, down, up, reorder, has_ended, failure), loses) =
            (Default::default(), Box::new(|_| false));
        Self { listener, key, table, path, loses, client, down, up, reorder, has_ended, failure }
    }

    fn turn(&mut self) {
        self.listener.receive();
        while let Some(event) = self.listener.poll_event() {
            match (event, &self.key) {
                (Event::Incoming(it), _) => self.key = self.listener.accept(it, 0).ok(),
                (_, Some(key)) => {
                    let put =
                        |at, piece: &[u8]| self.reorder.put(at, piece, |it| self.up.extend(it));
                    self.has_ended |= self.listener.read(key, usize::MAX, put).is_err();
                }
                (_, None) => {}
            }
        }
        self.listener.flush();
        let (relay, mut packet) = (self.listener.address(), [0; 1500]);
        while let Ok((len, from)) = self.path.recv_from(&mut packet) {
            let to = if from == relay { self.client.socket().local_addr().unwrap() } else { relay };
            if !(self.loses)(from == relay) {
                self.path.send_to(&packet[..len], to).unwrap();
            }
        }
        if let Err(error) = self.client.receive(1 << 20, |frame| self.down.push(frame)) {
            self.failure = Some(error);
        }
    }

    #[track_caller]
    fn until(&mut self, is_done: impl Fn(&mut Self) -> bool) {
        let began = Instant::now();
        while !is_done(self) {
            assert!(began.elapsed() < TIMEOUT && self.failure.is_none(), "{:?}", self.failure);
            self.turn();
            std::thread::sleep(Duration::from_micros(100));
        }
    }

    fn settle(&mut self) {
        self.until(|it| it.client.deadline().is_none() && it.listener.deadline().is_none());
    }

    fn write(&mut self, frame: &[u8], ack: Ack) {
        let mut chunk = Vec::new();
        put_chunk(&mut chunk, ack, |out| {
            out.extend(frame);
            Some(true)
        });
        self.listener.write(self.key.as_ref().unwrap(), &chunk, ack);
    }

    fn deliver(&mut self, frame: &[u8], ack: Ack) {
        self.down.clear();
        self.write(frame, ack);
        self.until(|it| it.down.last().is_some_and(|last| last == frame));
    }

    fn is_blocked(&mut self) -> bool {
        self.listener.is_blocked(self.key.as_ref().unwrap())
    }

    fn lose_the_relays_next(&mut self) {
        let mut is_next = true;
        self.loses = Box::new(move |is_relays| is_relays && std::mem::take(&mut is_next));
    }
}

#[test]
fn much_data_crosses_a_lossy_path_both_ways_and_a_full_connection_blocks() {
    let (mut pair, mut count) = (Pair::new(), 0u32);
    pair.down.clear();
    pair.loses = Box::new(move |_| {
        count += 1;
        count.is_multiple_of(23)
    });
    let upload = Vec::from_iter((0..300_000u32).map(|at| (at % 251) as u8));
    pair.client.send(&upload);
    let (frames, mut blocks) = (Vec::from_iter((0..60).map(|it| vec![it; 16_000])), 0);
    for frame in &frames {
        pair.write(frame, Ack::Prompt);
        blocks += usize::from(pair.is_blocked());
        pair.until(|it| !it.is_blocked());
    }
    let uploaded = |it: &Pair| Reassembler::default().read(&mut &it.up[..], 1 << 20).unwrap();
    pair.until(|it| it.down.len() == frames.len() && uploaded(it).is_some());
    assert!(blocks > 0 && pair.down == frames && uploaded(&pair) == Some(upload));
}

#[test]
fn a_device_delays_its_acknowledgements_only_when_it_is_allowed_to() {
    let mut pair = Pair::new();
    // Each end updates its keys within its first 1,000 packets, and delays nothing just after that.
    (0..2100u16).for_each(|it| pair.deliver(&it.to_be_bytes(), Ack::Prompt));
    pair.settle();
    let [delayed, prompt] = [Ack::Delayed, Ack::Prompt].map(|ack| {
        let (began, before) = (Instant::now(), pair.listener.counts().received);
        (0..200).for_each(|it| pair.deliver(&[it; 300], ack));
        (pair.listener.counts().received - before, began.elapsed().as_secs())
    });
    assert!(delayed.0 <= 20 + delayed.1 && prompt.0 >= 90, "{delayed:?} {prompt:?}");
}

#[test]
fn a_gap_is_acknowledged_at_once_and_losses_leave_room_for_delayed_packets() {
    let mut pair = Pair::new();
    for round in 0..20 {
        pair.lose_the_relays_next();
        pair.write(b"lost", Ack::Delayed);
        pair.write(b"next", Ack::Delayed);
        let (began, heard) = (Instant::now(), pair.client.heard());
        pair.until(|it| it.client.heard() != heard);
        let is_held = pair.client.deadline() >= Some(began + Duration::from_secs(1));
        assert!(!is_held || began.elapsed() > Duration::from_millis(100));
        pair.deliver(&[round], Ack::Prompt);
        assert_eq!(pair.down, [&b"lost"[..], b"next", &[round]]);
    }
    assert!(pair.listener.counts().losses >= 20);
    pair.settle();
    pair.loses = Box::new(|is_relays| !is_relays);
    let before = pair.listener.counts().sent;
    (0..15).for_each(|it| pair.write(&[it; 300], Ack::Delayed));
    assert!(pair.listener.counts().sent >= before + 15);
}

/// Bug N430. The lost probe leaves a gap in the packets' numbers, but none in the stream.
#[test]
fn a_burst_that_is_too_large_to_delay_is_acknowledged_even_after_a_gap() {
    let mut pair = Pair::new();
    let probes = pair.listener.counts().probes;
    pair.deliver(b"first", Ack::Prompt);
    pair.loses = Box::new(|_| true);
    pair.until(|it| it.listener.counts().probes > probes && it.client.deadline().is_none());
    pair.turn();
    pair.loses = Box::new(|_| false);
    let began = Instant::now();
    (0..7).for_each(|it| pair.write(&[it; 1100], Ack::Delayed));
    pair.until(|it| it.down.len() == 8);
    let is_held = pair.client.deadline() >= Some(began + Duration::from_secs(1));
    assert!(!is_held || began.elapsed() > Duration::from_millis(100));
}

/// Bug N431. The device cannot acknowledge data before it has the keys.
#[test]
fn early_data_leaves_room_to_send_a_lost_server_hello_again() {
    let mut pair = Pair::accepted();
    pair.lose_the_relays_next();
    pair.write(&[1; 16_000], Ack::Prompt);
    pair.deliver(&[2; 16_000], Ack::Prompt);
}

#[test]
fn a_lost_tail_arrives_and_is_probed_for_if_its_acknowledgement_was_to_be_prompt() {
    let mut pair = Pair::new();
    for ack in [Ack::Delayed, Ack::Prompt] {
        let before = pair.listener.counts().probes;
        pair.lose_the_relays_next();
        pair.deliver(b"the last word", ack);
        assert_eq!(pair.listener.counts().probes > before, ack == Ack::Prompt);
    }
}

#[test]
fn what_a_relay_said_is_read_before_its_close() {
    let mut pair = Pair::new();
    pair.write(b"refused", Ack::Prompt);
    pair.listener.close(pair.key.take().unwrap());
    pair.until(|it| it.failure.is_some());
    assert_eq!(pair.down.last().unwrap(), "refused");
    assert_eq!(pair.listener.counts().connections, 0);
}

#[test]
fn a_restarted_relay_resets_its_predecessors_connections() {
    let mut pair = Pair::new();
    pair.key = None;
    pair.listener = Listener::bind(pair.listener.address(), tls().0, b"secret").unwrap();
    pair.lose_the_relays_next();
    pair.client.send(b"ping");
    pair.until(|it| it.failure.is_some());
    assert_eq!(pair.failure.unwrap().kind(), io::ErrorKind::ConnectionReset);
}

/// Bug QR1. The kernel moves a device to another listener whenever one joins or leaves the port.
#[test]
fn a_dial_that_one_listener_has_answered_is_finished_by_another() {
    let (server, dialer) = tls();
    let mut pair = Pair::dialling((server.clone(), dialer));
    pair.until(|it| it.client.heard().is_some());
    assert!(pair.key.is_none());
    pair.listener = Listener::bind(pair.listener.address(), server, b"secret").unwrap();
    pair.until(|it| it.key.is_some());
    pair.deliver(b"challenge", Ack::Prompt);
}

/// Bug O11.
#[test]
fn no_listener_resets_a_connection_that_another_has_open() {
    let mut pair = Pair::new();
    let other = Listener::bind("127.0.0.1:0".parse().unwrap(), tls().0, b"secret").unwrap();
    let (mut own, key) = (std::mem::replace(&mut pair.listener, other), pair.key.take().unwrap());
    pair.client.send(&[0; 100]);
    pair.until(|it| it.listener.counts().received > 1 || it.failure.is_some());
    assert_eq!(pair.listener.counts().sent, 0);
    own.close(key);
    pair.until(|it| it.failure.is_some());
}

#[test]
fn the_table_is_enough_to_reset_a_device_that_says_nothing() {
    let mut pair = Pair::new();
    send_resets(&pair.table.file().unwrap()).unwrap();
    pair.until(|it| it.failure.is_some());
    assert_eq!(pair.failure.unwrap().kind(), io::ErrorKind::ConnectionReset);
}

#[test]
fn a_dial_sends_one_packet_until_it_is_answered_and_none_while_it_is_queued() {
    let ((server, dialer), began) = (tls(), Instant::now());
    let mut listener = Listener::bind("127.0.0.1:0".parse().unwrap(), server, b"secret").unwrap();
    let mut client = dialer.dial(listener.address(), "relay").unwrap();
    while listener.counts().received == 0 {
        listener.receive();
    }
    assert_eq!(listener.counts().received, 1);
    let (mut queue, mut frames) = (Vec::new(), 0);
    while client.deadline().is_some() {
        assert!(began.elapsed() < TIMEOUT);
        listener.receive();
        if let Some(Event::Incoming(incoming)) = listener.poll_event() {
            listener.postpone(&incoming);
            queue.push(incoming);
        }
        listener.flush();
        client.receive(0, drop).unwrap();
    }
    let key = listener.accept(queue.pop().unwrap(), 0).unwrap();
    listener.write(&key, &[0x80, 1, 0], Ack::Prompt);
    while frames == 0 {
        assert!(began.elapsed() < TIMEOUT);
        listener.receive();
        listener.flush();
        client.receive(1, |_| frames += 1).unwrap();
    }
    client.send(b"hello");
    assert!(client.deadline().is_some(), "its timers run again");
}

#[test]
fn a_listener_on_every_address_answers_from_the_one_that_was_dialled() {
    for any in ["0.0.0.0:0", "[::]:0"] {
        let ((server, dialer), began) = (tls(), Instant::now());
        let mut listener = Listener::bind(any.parse().unwrap(), server, b"secret").unwrap();
        let to = |host| SocketAddr::from(([127, 0, 0, host], listener.address().port()));
        let mut clients = Vec::from([2, 2, 2, 3].map(|it| dialer.dial(to(it), "relay").unwrap()));
        while !clients.is_empty() {
            assert!(began.elapsed() < TIMEOUT);
            listener.receive();
            while let Some(Event::Incoming(incoming)) = listener.poll_event() {
                listener.refuse(incoming);
            }
            listener.flush();
            clients.retain_mut(|it| !it.receive(0, drop).is_err_and(|error| is_refusal(&error)));
        }
    }
}

/// Of every four devices, one hangs up in its handshake and one in its download. All lose packets.
#[test]
fn a_crowd_that_dials_at_once_is_served_and_leaves_nothing_behind() {
    const FRAMES: usize = 8;
    let ((server, dialer), began) = (tls(), Instant::now());
    let mut listener = Listener::bind("127.0.0.1:0".parse().unwrap(), server, b"secret").unwrap();
    let dial = |number| (number % 4, dialer.dial(listener.address(), "relay").unwrap(), 0);
    let (mut clients, mut keys, mut turns) = (Vec::from_iter((0..400).map(dial)), Vec::new(), 0u32);
    let mut download = Vec::new();
    for _ in 0..FRAMES {
        put_chunk(&mut download, Ack::Prompt, |out| {
            out.extend([7; 8000]);
            Some(true)
        });
    }
    while !clients.is_empty() {
        assert!(began.elapsed() < TIMEOUT, "{} are still waiting", clients.len());
        clients.retain_mut(|(kind, client, frames)| {
            listener.receive();
            while let Some(event) = listener.poll_event() {
                if let Event::Incoming(incoming) = event {
                    let key = listener.accept(incoming, 0).unwrap();
                    listener.write(&key, &download, Ack::Prompt);
                    keys.push(key);
                }
            }
            listener.flush();
            turns = turns.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            if turns < u32::MAX / 20 {
                drop(client.socket().recv(&mut [0]));
            }
            client.receive(1 << 20, |_| *frames += 1).unwrap();
            match kind {
                0 => client.heard().is_none(),
                1 => *frames == 0,
                _ => *frames < FRAMES,
            }
        });
    }
    keys.into_iter().for_each(|key| listener.close(key));
    assert!(listener.counts().losses > 0 && listener.counts().connections == 0);
}

/// Bug Z9.
#[test]
fn bytes_that_come_ahead_of_a_gap_are_counted_until_it_is_filled() {
    let mut pair = Pair::new();
    let mut is_first = true;
    pair.loses = Box::new(move |is_relays| is_relays || std::mem::take(&mut is_first));
    let upload = Vec::from_iter((0..8000u32).map(|at| (at % 251) as u8));
    pair.client.send(&upload);
    pair.until(|it| it.reorder.held_bytes() > 5000 || !it.up.is_empty());
    assert!(pair.reorder.held_bytes() > 5000);
    pair.loses = Box::new(|_| false);
    pair.until(|it| it.up.ends_with(&upload));
    assert_eq!(pair.reorder.held_bytes(), 0);
}

/// Bug I7.
#[test]
fn a_connection_that_answers_no_write_ends_however_often_it_is_written_to() {
    let mut pair = Pair::new();
    pair.listener.set_silence_limit(Duration::from_millis(50));
    pair.loses = Box::new(|_| true);
    pair.until(|it| {
        it.write(b"news", Ack::Prompt);
        it.has_ended
    });
}
