//! A server on real sockets, turned by hand while its clock stands still.

use std::io::ErrorKind;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use hawser_mls::SigningKey;
use hawser_protocol::wire::{
    Commit, DeviceFrame, Federation, Follow, Hello, Message, Ping, Ready, RelayFrame, Request,
    notice::Kind, request,
};
use hawser_protocol::{AccountId, Authority, GroupId, Identity, PATH, Terms, VERSION};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::server::ResolvesServerCertUsingSni;
use tungstenite::handshake::HandshakeError;
use tungstenite::{Error, WebSocket};

use super::super::tcp::TLS_HANDSHAKE;
use super::*;
use crate::config::Web;
use crate::gateway::{Limits, Settings};
use crate::link::{Access, Content, Page, Position, Update};
use crate::runtime::handshake_limiter::HandshakeLimiter;
use crate::runtime::shared::NodeMail;

const GROUP: GroupId = GroupId::from_bytes([1; 16]);

struct Bench {
    server: Server,
    shared: Shared,
    now: Now,
    authority: Authority,
    /// How many Commits have reached the node.
    commits: usize,
    /// Only so that a failure ends.
    timeout: Instant,
}

impl Bench {
    fn new() -> Self {
        let (authority, now) = (Authority::new(SigningKey::from_seed(&[7; 32])), now());
        let (trust, limits) = (authority.trust(), Limits::default());
        let settings = Settings { index: 0, node: "one".into(), trust, connections: 1000, limits };
        let mut gateway = Gateway::new(now, settings, [0; 32]);
        gateway.handle_update(now, Update::Version(VERSION));
        gateway.handle_update(now, Update::Serving(true));
        let tls = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(ResolvesServerCertUsingSni::new()));
        let site = Site::load(&Web { plain: true, ..Web::default() }).unwrap();
        let (poll, mailbox) = mailbox::with_poll().unwrap();
        let mailbox = (mailbox, gateway.followed_groups());
        let udp = Listener::bind(([127, 0, 0, 1], 0).into(), tls.clone(), b"secret").unwrap();
        let places = Places::new(&Limits::default()).into();
        let server = Server::new(0, gateway, poll, tls.into(), site.into(), udp, places).unwrap();
        let shared = Shared::new(Mailbox::new(|| ()), Mailbox::new(|| ()), vec![mailbox]);
        let timeout = now.instant + Duration::from_secs(600);
        Self { server, shared, now, authority, commits: 0, timeout }
    }

    /// One round, and the answers of a node whose only group has one record.
    fn turn(&mut self) {
        assert!(Instant::now() < self.timeout, "the device is still waiting");
        let (mut events, mut mail) = (Events::with_capacity(64), Vec::new());
        self.server.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        self.server.round(self.now, &events, &self.shared);
        self.shared.node.collect(&mut mail);
        mail.retain(|mail| !matches!(mail, NodeMail::Command(Command::Offers(..), ..)));
        let is_commit = |it: &Request| matches!(it.kind, Some(request::Kind::Commit(_)));
        let commit = |mail: &mut _| matches!(mail, NodeMail::Command(Command::Request(_, it), ..) if is_commit(it));
        self.commits += mail.extract_if(.., commit).count();
        let answers = mail.into_iter().map(|mail| match mail {
            NodeMail::Command(Command::Request(caller, _), ..) => {
                Update::Notify(caller, Box::new(Ready::default().into()))
            }
            NodeMail::Command(Command::Locate { caller, cursors, .. }, ..) => {
                let position = Position {
                    cursor: cursors[0],
                    head: 1,
                    epoch: 0,
                    sequence: None,
                    access: Access::Open,
                };
                Update::Position(caller.session, position)
            }
            _ => {
                let content = Content::Records(vec![Default::default()]);
                Update::Page(0, Page { group: GROUP, from: 0, content })
            }
        });
        self.shared.gateways[0].mailbox.post(answers.map(GatewayMail::Update));
    }

    fn read(&mut self, socket: &mut WebSocket<TcpStream>) -> Kind {
        loop {
            self.turn();
            match socket.read() {
                Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => {}
                frame => {
                    let frame = RelayFrame::decode(frame.unwrap().into_data()).unwrap();
                    return frame.notices.into_iter().next().unwrap().kind.unwrap();
                }
            }
        }
    }

    /// Writes all these bytes, unless the connection is closed first.
    fn write(&mut self, socket: &mut WebSocket<TcpStream>, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            match socket.get_mut().write(bytes) {
                Ok(len) => bytes = &bytes[len..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.turn(),
                Err(_) => return,
            }
        }
    }

    /// A new connection, on which these bytes have been sent.
    fn dial(&mut self, first: &[u8]) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (far, address) = listener.accept().unwrap();
        for socket in [&near, &far] {
            socket.set_nonblocking(true).and(socket.set_nodelay(true)).unwrap();
        }
        self.server.open(
            self.now,
            far,
            HandshakeLimiter::new(2).enter(address.ip(), 2, drop).unwrap(),
        );
        near.write_all(first).unwrap();
        near
    }

    /// Takes a new device as far as the Head of its group.
    fn greet(&mut self, person: &str, seed: u8, next: u64) -> WebSocket<TcpStream> {
        let near = self.dial(&[]);
        let mut opening = tungstenite::client(format!("ws://one{PATH}"), near);
        while let Err(HandshakeError::Interrupted(rest)) = opening {
            self.turn();
            opening = rest.handshake();
        }
        let mut socket = opening.unwrap().0;

        let Kind::Challenge(challenge) = self.read(&mut socket) else { panic!("no Challenge") };
        let federation =
            Federation { authority_key: self.authority.public_key(), ..Default::default() };
        let terms = Terms::new(AccountId::from_seed(person, &[]), person, 0);
        let invitation = self.authority.invite(federation, terms, &mut rand::rng()).unwrap();
        let who = Identity::enrol(&invitation, SigningKey::from_seed(&[seed; 32])).unwrap();
        let hello = Hello {
            version: VERSION,
            certificate: who.encoded().clone(),
            proof: who.prove(&challenge),
            cursors: vec![Follow { group: GROUP, next, ..Follow::default() }],
            credit: 1 << 20,
            ..Hello::default()
        };
        socket.send(DeviceFrame { requests: vec![hello.into()] }.encode_to_vec().into()).unwrap();
        assert!(matches!(self.read(&mut socket), Kind::Ready(_)));
        assert!(matches!(self.read(&mut socket), Kind::Head(_)));
        socket
    }
}

#[test]
fn a_storm_of_handshakes_on_a_full_link_takes_nothing_from_catching_up() {
    let mut bench = Bench::new();
    bench.shared.backpressure.set_write_limit(Some(1000.0));
    bench.turn();
    // That earns one token for each class, and the clock then stops.
    bench.now.instant += Duration::from_millis(5);
    let mut behind = bench.greet("ana", 0, 0);
    let _storm: Vec<_> = (0..20).map(|_| bench.dial(&[TLS_HANDSHAKE])).collect();
    assert!(matches!(bench.read(&mut behind), Kind::Record(_)));
    assert_eq!(bench.server.figures.admitted, 1);
    assert!(!bench.server.budget.allows(Class::History), "the limit was in force");
}

#[test]
fn a_queued_dial_is_sent_one_byte_and_later_the_rest_of_the_same_stream() {
    let mut bench = Bench::new();
    bench.shared.backpressure.set_write_limit(Some(1000.0));
    let config = rustls::ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth();
    let mut tls = rustls::ClientConnection::new(config.into(), "one".try_into().unwrap()).unwrap();
    let mut hello = Vec::new();
    tls.write_tls(&mut hello).unwrap();
    let (abandoned, mut kept) = (bench.dial(&hello), bench.dial(&hello));
    let mut receive = |bench: &mut Bench, buffer: &mut [u8]| loop {
        bench.turn();
        if let Ok(len) = kept.read(buffer) {
            return buffer[..len].to_vec();
        }
    };
    assert_eq!(receive(&mut bench, &mut [0; 64]), [TLS_HANDSHAKE]);
    drop(abandoned);
    while bench.server.figures.abandoned == 0 {
        bench.turn();
    }
    assert_eq!(bench.server.budget.spent(), 0);

    // This server has no certificate, so its answer is an alert: version, length, level and kind.
    bench.now.instant += Duration::from_millis(5);
    assert_eq!(receive(&mut bench, &mut [0; 64])[..5], [3, 3, 0, 2, 2]);
    assert_eq!(bench.server.figures.admitted, 1);
}

/// The header of a binary WebSocket frame of this length, with a mask that changes nothing.
fn header(len: usize) -> Vec<u8> {
    [&[0x82, 0xff][..], &(len as u64).to_be_bytes(), &[0; 4]].concat()
}

/// A refusal for a frame's size lingers for 20 s, and the clock stands still.
#[test]
fn one_device_cannot_hold_every_connection_of_a_relay() {
    let (mut bench, mut hoard) = (Bench::new(), Vec::new());
    for _ in 0..100 {
        let mut socket = bench.greet("eve", 1, 1);
        bench.write(&mut socket, &header(FRAME_BYTES + 1));
        assert!(matches!(bench.read(&mut socket), Kind::Refusal(_)));
        hoard.push(socket);
    }
    let held = bench.server.slots.iter().flatten().count();
    assert_eq!(held, Limits::default().connections_per_device);
}

#[test]
fn one_persons_unfinished_frames_do_not_keep_out_a_large_commit() {
    // They fill the memory exactly, and each is smaller than the commit.
    const EACH: usize = PARTIAL_BYTES[1] / 256;
    const { assert!(EACH < 1 << 20) };
    let (mut bench, mut hoard) = (Bench::new(), Vec::new());
    let unfinished = [header(FRAME_BYTES), vec![0; EACH]].concat();
    for place in 0..PARTIAL_BYTES[1] / EACH {
        let mut socket = bench.greet("eve", (place / 8) as u8, 1);
        bench.write(&mut socket, &unfinished);
        hoard.push(socket);
    }
    while bench.server.partial_bytes[1] < PARTIAL_BYTES[1] {
        bench.turn();
    }

    let commit = Commit { commit: vec![0; 1 << 20].into(), ..Commit::default() };
    let frame = DeviceFrame { requests: vec![commit.into()] }.encode_to_vec();
    let mut ana = bench.greet("ana", u8::MAX, 1);
    bench.write(&mut ana, &[header(frame.len()), frame].concat());
    while bench.commits == 0 && ana.get_ref().peek(&mut [0]).is_err() {
        bench.turn();
    }
    assert_eq!(bench.commits, 1, "it was refused");
}

#[test]
fn a_connection_that_has_lost_its_place_is_closed() {
    let mut bench = Bench::new();
    let (_oldest, _other) = (bench.dial(&[]), bench.dial(&[]));
    let place = bench.server.slots[0].as_ref().and_then(|it| it.place.as_ref());
    bench.shared.gateways[0].mailbox.post([GatewayMail::Evict(place.unwrap().occupant.clone())]);
    bench.turn();
    assert_eq!(Vec::from_iter(bench.server.slots.iter().map(Option::is_some)), [false, true]);
}

/// Each frame takes milliseconds to go through, and its last byte can be sent at any moment.
#[test]
fn one_persons_connections_take_one_turn_at_a_gateways_thread() {
    const PINGS: usize = 4000;
    let mut bench = Bench::new();
    let frame = |request: Request, count| {
        let frame = DeviceFrame { requests: vec![request; count] }.encode_to_vec();
        [header(frame.len()), frame].concat()
    };
    let mut eve = Vec::from_iter((0..128).map(|place| bench.greet("eve", place / 8, 1)));
    let mut ana = bench.greet("ana", u8::MAX, 1);
    let (long, short) = (frame(Ping {}.into(), PINGS), frame(Ping {}.into(), PINGS / 4));
    let (start, end) = long.split_at(long.len() - 1);
    eve[..64].iter_mut().for_each(|socket| bench.write(socket, start));
    while bench.server.partial_bytes[1] < 64 * (4 * PINGS - 1) {
        bench.turn();
    }

    // Half of them finish a long frame, and half send one that fits in a read. Ana comes last.
    let commit = frame(Commit { commit: vec![0; 10_000].into(), ..<_>::default() }.into(), 1);
    let mut events = Events::with_capacity(64);
    let bytes = [end; 64].into_iter().chain([&short[..]; 64]).chain([&commit[..]]);
    for (slot, (socket, bytes)) in eve.iter_mut().chain([&mut ana]).zip(bytes).enumerate() {
        socket.get_mut().write_all(bytes).unwrap();
        while !bench.server.slots[slot].as_ref().unwrap().connection.unread {
            bench.server.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            events.iter().for_each(|event| bench.server.handle_event(bench.now, event));
        }
    }
    bench.server.read_queued(bench.now, Intake::Live, Duration::MAX);
    while bench.server.gateway.poll_command(bench.now).is_none() {
        assert!(Instant::now() < bench.timeout, "the commit is still waiting");
        bench.server.read_queued(bench.now, Intake::Bulk, Duration::ZERO);
    }
    let pings = bench.server.gateway.stats().pings as usize;
    assert!(pings <= 2 * PINGS, "the commit waited for {pings} Pings");
    while bench.server.gateway.stats().pings < 80 * PINGS as u64 {
        bench.turn();
    }
}

#[test]
fn the_node_sees_a_group_as_followed_until_its_last_follower_has_gone() {
    let mut bench = Bench::new();
    let followed = bench.server.gateway.followed_groups();
    assert!(!followed.may_include(GROUP));
    for (socket, left) in [(bench.greet("ana", 0, 1), 1), (bench.greet("ben", 1, 1), 0)] {
        assert!(followed.may_include(GROUP));
        drop(socket);
        while bench.server.gateway.stats().sessions > left {
            bench.turn();
        }
    }
    assert!(!followed.may_include(GROUP));
}
