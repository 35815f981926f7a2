//! QUIC between real relays and devices, and networks that will not carry it.

use std::io::Write;
use std::net::{Shutdown, TcpListener, TcpStream, UdpSocket};
use std::{fs, io, thread};

use hawser_net::quic::{Client, Dialer, is_refusal};
use hawser_protocol::wire::{DeviceFrame, Message, Reason, RelayFrame, notice::Kind};
use hawser_protocol::{ALPN, Identity};

use crate::fleet::{Fleet, eventually};
use crate::line::{Line, hello, tls};
use crate::member::Member;
use crate::phone::identity;

fn dial(fleet: &Fleet) -> Client {
    let mut tls = tls(fleet);
    tls.alpn_protocols = vec![ALPN.into()];
    let name = &fleet.federation.nodes[0].name;
    Dialer::new(tls).unwrap().dial(fleet.address(0).parse().unwrap(), name).unwrap()
}

/// The first notice of the next frame, or else why there will be none.
fn next(client: &mut Client) -> io::Result<Kind> {
    eventually("a frame or the end", || {
        let mut first = None;
        let outcome = client.receive(1 << 20, |frame| _ = first.get_or_insert(frame));
        let notice = |frame| RelayFrame::decode(frame).unwrap().notices.remove(0).kind.map(Ok);
        first.and_then(notice).or(outcome.err().map(Err))
    })
}

fn greeted(fleet: &Fleet, person: &str) -> Client {
    greeted_as(fleet, &identity(&fleet.invite(&[person])))
}

fn greeted_as(fleet: &Fleet, who: &Identity) -> Client {
    let mut client = dial(fleet);
    let Ok(Kind::Challenge(challenge)) = next(&mut client) else { panic!("no Challenge") };
    client.send(&DeviceFrame { requests: vec![hello(who, &challenge).into()] }.encode_to_vec());
    assert!(matches!(next(&mut client), Ok(Kind::Ready(_))));
    client
}

/// What a firewall passes. A packet with a short header is one that follows the handshake.
#[derive(Clone, Copy)]
struct Firewall {
    /// Otherwise a connection is accepted, and then hears nothing.
    passes_tcp: bool,
    /// Each flow's packets from the relay stop once so many with a short header have passed.
    short_down: usize,
    passes_short_up: bool,
    /// So many UDP flows are treated thus, and later ones pass whole.
    flows: usize,
}

const OPEN: Firewall =
    Firewall { passes_tcp: true, short_down: usize::MAX, passes_short_up: true, flows: usize::MAX };

/// One relay behind a firewall.
fn behind(firewall: Firewall) -> Fleet {
    let fleet = Fleet::init(1, "");
    let (public, config) = (fleet.address(0), fleet.path(0, "relay.toml"));
    let (tcp, udp) = (TcpListener::bind(&public).unwrap(), UdpSocket::bind(&public).unwrap());
    let mut private = udp.local_addr().unwrap();
    private.set_port(6999);
    let text = fs::read_to_string(&config).unwrap();
    fs::write(config, text.replace(&public, &private.to_string())).unwrap();
    let join = move |near: TcpStream| -> io::Result<()> {
        if !firewall.passes_tcp {
            thread::spawn(move || io::copy(&mut &near, &mut io::sink()));
            return Ok(());
        }
        let far = TcpStream::connect(private)?;
        for (mut from, mut to) in [(near.try_clone()?, far.try_clone()?), (far, near)] {
            thread::spawn(move || {
                // QUIC is to win the race wherever its handshake gets through.
                thread::sleep(std::time::Duration::from_millis(300));
                (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write))
            });
        }
        Ok(())
    };
    thread::spawn(move || tcp.incoming().for_each(|near| drop(near.and_then(&join))));
    thread::spawn(move || {
        let (mut flows, mut packet) = (std::collections::HashMap::new(), [0; 1500]);
        while let Ok((len, device)) = udp.recv_from(&mut packet) {
            let rules = if flows.len() < firewall.flows { firewall } else { OPEN };
            let (far, rules) = flows.entry(device).or_insert_with(|| {
                let far = UdpSocket::bind((private.ip(), 0)).unwrap();
                let (from, to) = (far.try_clone().unwrap(), udp.try_clone().unwrap());
                thread::spawn(move || {
                    let (mut left, mut packet) = (rules.short_down, [0; 1500]);
                    while left > 0
                        && let Ok(len) = from.recv(&mut packet)
                    {
                        left -= usize::from(packet[0] < 0x80);
                        _ = to.send_to(&packet[..len], device);
                    }
                });
                (far, rules)
            });
            if rules.passes_short_up || packet[0] >= 0x80 {
                _ = far.send_to(&packet[..len], private);
            }
        }
    });
    fleet.launched()
}

#[test]
fn the_command_line_uses_quic_and_leaves_no_connection_behind() {
    let fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    ada.ok(&["create", "quay"]);
    // Gateways publish their counts only now and then, so each is awaited while it cannot change.
    let await_connections = |count: u64| {
        eventually("the count", || (fleet.metric(0, "connections") == count).then_some(()));
    };
    // On a busy machine the relay may be too slow for QUIC's head start.
    eventually("a command to use QUIC", || {
        await_connections(0);
        let mut sender = ada.spawn(&["send", "quay"]);
        writeln!(sender.child.stdin.as_mut().unwrap(), "hello").unwrap();
        await_connections(1);
        let is_quic = fleet.metric(0, "quic_connections") == 1;
        sender.succeeds();
        is_quic.then_some(())
    });
    eventually("no connection", || (fleet.metric(0, "quic_connections") == 0).then_some(()));
}

#[test]
fn an_idle_device_sleeps() {
    let mut fleet = Fleet::start(1, "");
    fleet.environment.push(("HAWSER_TRANSPORT", "quic".into()));
    let ada = Member::enrol(&fleet, "ada", 0);
    ada.ok(&["create", "quay"]);
    ada.ok(&["send", "quay", "hello"]);
    let reader = ada.spawn(&["read", "quay", "--follow"]);
    reader.next_messages(1);
    let (stat, mut asleep) = (format!("/proc/{}/stat", reader.child.id()), 0);
    eventually("its runtime's thread to stay asleep", || {
        asleep = if fs::read_to_string(&stat).unwrap().contains(") S ") { asleep + 1 } else { 0 };
        (asleep > 10 && fleet.metric(0, "quic_connections") == 1).then_some(())
    });
}

#[test]
fn a_device_falls_back_where_udp_is_dropped() {
    let fleet = behind(Firewall { short_down: 0, ..OPEN });
    Member::enrol(&fleet, "ada", 0).ok(&["create", "quay"]);
    eventually("a try", || (fleet.metric(0, "quic_received_packets_total") > 0).then_some(()));
}

#[test]
fn a_device_falls_back_where_udp_is_cut_after_the_handshake() {
    let fleet = behind(Firewall { short_down: 1, ..OPEN });
    Member::enrol(&fleet, "ada", 0);
    eventually("a try", || (fleet.metric(0, "quic_received_packets_total") > 0).then_some(()));
}

/// Bug U2. The relay's own packets keep coming.
#[test]
fn a_device_falls_back_where_only_its_own_udp_is_cut() {
    let fleet = behind(Firewall { passes_short_up: false, ..OPEN });
    Member::enrol(&fleet, "ada", 0).ok(&["create", "quay"]);
}

/// Bug U4.
#[test]
fn a_device_goes_back_to_quic_where_tcp_is_dropped() {
    let fleet = behind(Firewall { passes_tcp: false, short_down: 1, flows: 2, ..OPEN });
    Member::enrol(&fleet, "ada", 0).ok(&["create", "quay"]);
}

#[test]
fn a_killed_relays_idle_device_is_told_without_asking() {
    let mut fleet = Fleet::start(1, "");
    let mut client = greeted(&fleet, "ada");
    eventually("quiet", || {
        client.receive(1 << 20, drop).unwrap();
        client.deadline().is_none().then_some(())
    });
    fleet.end(0, "KILL");
    while next(&mut client).is_ok() {}
}

/// Bug N512.
#[test]
fn the_process_that_resets_connections_keeps_no_data_file_from_being_freed() {
    let fleet = Fleet::start(1, "");
    let (data, open) = (fleet.path(0, "data").canonicalize().unwrap(), fleet.childs_files(0));
    assert!(!open.is_empty() && !open.iter().any(|it| it.starts_with(&data)), "{open:?}");
}

#[test]
fn strangers_have_the_same_limits_as_over_tcp() {
    let fleet = Fleet::start(1, "[limits]\nhandshakes = 16\nhandshake_s = 300");
    let mut clients = Vec::from_iter((0..8).map(|_| dial(&fleet)));
    assert!(clients.iter_mut().all(|it| matches!(next(it), Ok(Kind::Challenge(_)))));
    assert!(is_refusal(&next(&mut dial(&fleet)).unwrap_err()));
    assert!(Line::dial(&fleet, 0).is_none(), "both transports share the room");

    clients[0].send(&vec![0; 300 << 10]);
    let refusal = next(&mut clients[0]);
    assert!(matches!(refusal, Ok(Kind::Refusal(it)) if it.reason() == Reason::TooLarge));
    drop(clients);
    eventually("room", || next(&mut dial(&fleet)).ok());
}

#[test]
fn a_relay_is_full_only_when_all_its_gateways_together_are() {
    let fleet = Fleet::init(1, "[limits]\nconnections = 8");
    let config = fleet.path(0, "relay.toml");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(config, text.replace("gateways = 2", "gateways = 8")).unwrap();
    let fleet = fleet.launched();
    let _devices = Vec::from_iter((0..8).map(|it| greeted(&fleet, &format!("docker {it}"))));
    let refusal = next(&mut dial(&fleet));
    assert!(matches!(refusal, Ok(Kind::Refusal(it)) if it.reason() == Reason::Overloaded));
}

/// Bug SL2. With so few descriptors, a relay has 32 for devices.
#[test]
fn connections_over_quic_take_none_of_a_relays_descriptors() {
    let mut fleet = Fleet::init(1, "[limits]\nconnections_per_device = 99");
    fleet.launch_after(0, "ulimit -n 256");
    fleet.await_ready(0);
    let who = identity(&fleet.invite(&["ada"]));
    let _devices = Vec::from_iter((0..80).map(|_| greeted_as(&fleet, &who)));
    Line::dial(&fleet, 0).unwrap().greet(&who, Vec::new()).unwrap();
    assert_eq!(fleet.metric(0, "evictions_total"), 0);
}
