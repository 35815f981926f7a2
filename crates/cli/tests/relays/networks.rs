//! What may stand between a relay and its callers: silent addresses, proxies and balancers.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, SocketAddrV4, TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use crate::fleet::{Fleet, eventually};
use crate::member::{Member, said};

const HOST: &str = "relay.hawser.test";
/// `ada:p@ss`, as a URL and as HTTP's basic authentication have it.
const CREDENTIALS: [&str; 2] = ["ada:p%40ss", "Proxy-Authorization: Basic YWRhOnBAc3M="];

/// Reads a caller's request, and returns the relay's port that it is to be joined to.
type Handshake = fn(&mut TcpStream) -> io::Result<u16>;
type Carry = fn(&mut TcpStream, &mut TcpStream) -> io::Result<u64>;

/// Relays, not yet launched, that everybody knows by [`HOST`].
fn named(count: usize) -> Fleet {
    named_with(count, "")
}

pub(crate) fn named_with(count: usize, settings: &str) -> Fleet {
    let mut fleet = Fleet::init(count, settings);
    let copies = (0..count).map(|node| fleet.path(node, "federation.toml"));
    for path in copies.chain([fleet.dir.path().join("federation.toml")]) {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace(&ip(&fleet).to_string(), HOST)).unwrap();
    }
    let library = fleet.dir.path().join("resolver.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/relays/resolver.c");
    let flags = ["-shared", "-fPIC", source, "-ldl", "-o"];
    assert!(Command::new("cc").args(flags).arg(&library).status().unwrap().success());
    fleet.environment = vec![
        ("LD_PRELOAD", library),
        ("ADDRESSES", ip(&fleet).to_string().into()),
        ("HAWSER_FEDERATION", fleet.dir.path().into()),
    ];
    fleet
}

fn ip(fleet: &Fleet) -> Ipv4Addr {
    *fleet.address(0).parse::<SocketAddrV4>().unwrap().ip()
}

fn enrol(fleet: &Fleet) -> Member {
    enrol_as(fleet, "ada")
}

/// The invitation too must be made with the stand-in resolver.
pub(crate) fn enrol_as(fleet: &Fleet, name: &str) -> Member {
    let member = Member::at(fleet, name);
    let invited = member.plain(&["invite", name]).output().unwrap();
    assert!(invited.status.success(), "{invited:?}");
    member.ok(&["enrol", str::from_utf8(&invited.stdout).unwrap().trim()]);
    member
}

/// A command's exit code and standard error.
fn run(member: &Member, args: &[&str], environment: &[(&str, &str)]) -> (i32, String) {
    let output = member.plain(args).envs(environment.to_vec()).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
}

/// What a command says as it gives up. On a busy machine it may do so before any dial has failed.
#[track_caller]
fn gives_up(
    member: &Member,
    args: &[&str],
    environment: &[(&str, &str)],
    why: &str,
) -> (i32, String) {
    let environment = [environment, &[("HAWSER_TIMEOUT", "500ms")]].concat();
    eventually(why, || Some(run(member, args, &environment)).filter(|it| it.1.contains(why)))
}

/// Starts a proxy or balancer in front of a fleet. Returns its address, and the ports asked of it.
fn front(fleet: &Fleet, port: u16, handshake: Handshake) -> (SocketAddr, Receiver<u16>) {
    front_with(fleet, port, handshake, io::copy)
}

/// The same, with a link that will `carry` each direction's bytes.
fn front_with(
    fleet: &Fleet,
    port: u16,
    handshake: Handshake,
    carry: Carry,
) -> (SocketAddr, Receiver<u16>) {
    let (ip, (asked, ports)) = (ip(fleet), mpsc::channel());
    let listener = TcpListener::bind((ip, port)).unwrap();
    let address = listener.local_addr().unwrap();
    let join = move |mut near: TcpStream| -> io::Result<()> {
        let port = handshake(&mut near)?;
        _ = asked.send(port);
        let far = TcpStream::connect((ip, port))?;
        for (mut from, mut to) in [(near.try_clone()?, far.try_clone()?), (far, near)] {
            thread::spawn(move || (carry(&mut from, &mut to), to.shutdown(Shutdown::Write)));
        }
        Ok(())
    };
    thread::spawn(move || listener.incoming().for_each(|near| drop(near.and_then(&join))));
    (address, ports)
}

fn http_proxy(caller: &mut TcpStream) -> io::Result<u16> {
    let lines = BufReader::new(&*caller).lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    if !head.contains(&CREDENTIALS[1].into()) {
        caller.write_all(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")?;
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
    Ok(head[0].strip_prefix(&format!("CONNECT {HOST}:")).unwrap()[..4].parse().unwrap())
}

/// RFC 1928, with the password of RFC 1929.
fn socks_proxy(caller: &mut TcpStream) -> io::Result<u16> {
    let connect = [&[5, 1, 0, 3, HOST.len() as u8], HOST.as_bytes()].concat();
    let steps: [[&[u8]; 2]; 3] =
        [[&[5, 1, 2], &[5, 2]], [b"\x01\x03ada\x04p@ss", &[1, 0]], [&connect, &[]]];
    for [expected, answer] in steps {
        let mut request = vec![0; expected.len()];
        caller.read_exact(&mut request)?;
        assert_eq!(request, expected);
        caller.write_all(answer)?;
    }
    let mut port = [0; 2];
    caller.read_exact(&mut port)?;
    caller.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
    Ok(u16::from_be_bytes(port))
}

/// Passes TLS through to port 7410, if the ClientHello names [`HOST`].
fn balancer(caller: &mut TcpStream) -> io::Result<u16> {
    let (mut bytes, mut acceptor) = ([0; 4096], rustls::server::Acceptor::default());
    let length = caller.peek(&mut bytes)?;
    acceptor.read_tls(&mut &bytes[..length])?;
    let hello = acceptor.accept().ok().flatten();
    let is_ours = hello.is_some_and(|it| it.client_hello().server_name() == Some(HOST));
    is_ours.then_some(7410).ok_or(io::ErrorKind::NotFound.into())
}

#[test]
fn devices_peers_and_the_operator_get_past_a_silent_first_address() {
    let mut fleet = named(2);
    // No fleet has an address in 127.0.0.0/16.
    let silent = Ipv4Addr::from_bits(ip(&fleet).to_bits() & 0xff00_ffff | 0x8000);
    // A listener whose backlog is full drops each SYN.
    let _full = [7400, 7401, 7402, 7410, 7411, 7412].map(|port| {
        let listener = TcpListener::bind((silent, port)).unwrap();
        socket2::SockRef::from(&listener).listen(0).unwrap();
        (listener, TcpStream::connect((silent, port)).unwrap())
    });
    fleet.environment.push(("ADDRESSES", format!("{silent} {}", ip(&fleet)).into()));
    let fleet = fleet.launched();
    let ada = enrol(&fleet);
    ada.ok(&["create", "Quay"]);
    assert_eq!(run(&ada, &["admin", "status"], &[]).0, 0);
}

#[test]
fn devices_and_the_operator_go_through_the_proxy_that_the_environment_names() {
    let fleet = named(1).launched();
    let ada = enrol(&fleet);
    for (variable, scheme, handshake) in [
        ("HTTPS_PROXY", "http://", http_proxy as Handshake),
        ("https_proxy", "", http_proxy),
        ("ALL_PROXY", "socks5h://", socks_proxy),
    ] {
        let (proxy, asked) = front(&fleet, 0, handshake);
        let url = format!("{scheme}{}@{proxy}", CREDENTIALS[0]);
        // Only the proxy can resolve the name, and an empty variable is as good as none.
        let environment = [("ADDRESSES", ""), ("https_proxy", ""), (variable, &url)];
        for (args, port) in [(&["people"][..], 7400), (&["admin", "status"], 7402)] {
            let (code, said) = run(&ada, args, &environment);
            assert!(code == 0 && asked.try_iter().any(|it| it == port), "{url} {args:?}: {said}");
        }
    }
}

#[test]
fn loopback_exempt_hosts_and_peers_are_dialled_directly() {
    let (mut fleet, mut local) = (named(2), Fleet::start(1, ""));
    let (proxy, asked) = front(&fleet, 0, |_| Ok(7400));
    fleet.environment.push(("HTTPS_PROXY", proxy.to_string().into()));
    let mut fleet = fleet.launched();
    fleet.environment.push(("NO_PROXY", "10.0.0.0/8, .hawser.test".into()));
    enrol(&fleet).ok(&["people"]);
    local.environment.push(("HAWSER_FEDERATION", local.dir.path().into()));
    let bram = Member::enrol(&local, "bram", 0);
    for args in [&["people"][..], &["admin", "status"]] {
        assert_eq!(run(&bram, args, &[("HTTPS_PROXY", &proxy.to_string())]).0, 0);
    }
    assert_eq!(asked.try_iter().count(), 0);
}

#[test]
fn a_proxy_that_fails_is_named_without_its_password_and_is_not_bypassed() {
    let fleet = named(1).launched();
    let (ada, (proxy, _)) = (enrol(&fleet), front(&fleet, 0, http_proxy));
    let mute = TcpListener::bind((ip(&fleet), 0)).unwrap();
    let mute = mute.local_addr().unwrap();
    for (url, why) in [
        (format!("http://ada:secret@{proxy}"), "proxy authorization required".into()),
        (format!("http://ada:secret@{mute}"), format!("no answer yet through the proxy {mute}")),
        (format!("https://ada:secret@{proxy}"), "https:// is not supported".into()),
        (format!("http://ada:secret @{proxy}"), "HTTPS_PROXY is not like".into()),
    ] {
        let (code, said) = gives_up(&ada, &["people"], &[("HTTPS_PROXY", &url)], &why);
        assert!(code == 5 && !said.contains("secret"), "{url}: {said}");
    }
}

#[test]
fn a_device_passes_a_balancer_by_name_and_is_not_taken_for_a_browser() {
    let (mut fleet, public) = (named(1), Fleet::init(1, ""));
    let [certificate, key] = ["node.crt", "node.key"].map(|name| public.path(0, name));
    let config = fs::read_to_string(fleet.path(0, "relay.toml")).unwrap().replace(":7400", ":7410");
    let config = format!("{config}[web]\ncertificate = {certificate:?}\nkey = {key:?}\n");
    fs::write(fleet.path(0, "relay.toml"), config).unwrap();
    fleet = fleet.launched();
    front(&fleet, 7400, balancer);
    enrol(&fleet).ok(&["people"]);
}

#[test]
fn every_way_of_giving_up_says_why_the_dial_failed() {
    let mut fleet = Fleet::start(1, "");
    let (ada, bram) = (Member::enrol(&fleet, "ada", 0), Member::at(&fleet, "bram"));
    let code = fleet.invite(&["bram"]).to_code();
    ada.ok(&["create", "Quay"]);
    fleet.end(0, "KILL");
    let mut following = ada.plain(&["read", "--follow", "Quay"]);
    let log = fleet.dir.path().join("follow.txt");
    let mut following = following.stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
    let why = format!("{}: tcp connect error: Connection refused", fleet.address(0));
    let warned = thread::scope(|scope| {
        let said = || fs::read_to_string(&log).ok().filter(|it| it.contains(&why));
        scope.spawn(move || eventually("the follower's warning", said)).join()
    });
    drop((following.kill(), following.wait()));
    assert!(warned.is_ok());
    assert_eq!(gives_up(&bram, &["enrol", &code], &[], &why).0, 5);
    assert_eq!(gives_up(&ada, &["people"], &[], &why).0, 5);
    assert_eq!(gives_up(&ada, &["read", "Quay"], &[], &why).0, 0);
    assert_eq!(gives_up(&ada, &["send", "Quay", "one"], &[], &why).0, 4);
}

#[test]
fn a_refused_certificate_is_put_down_to_the_clock_or_to_another_server() {
    let fleet = Fleet::start(1, "");
    Member::enrol(&fleet, "ada", 0);
    let fleet = fleet.with_movable_clock();
    let ada = Member::at(&fleet, "ada");
    let folder = [("HAWSER_FEDERATION", fleet.dir.path().to_str().unwrap())];
    for (days, why) in [(-730.0, "clock may be slow"), (36_500.0, "clock is fast")] {
        fleet.skip_to(days);
        assert_eq!(gives_up(&ada, &["people"], &[], why).0, 5);
    }
    fleet.skip_to(0.0);

    let (foreign, mut invitation) = (Fleet::start(1, ""), fleet.invite(&["bram"]));
    invitation.federation.relays[0].address = foreign.address(0);
    let (bram, why) = (Member::at(&fleet, "bram"), "another server has this address");
    assert_eq!(gives_up(&bram, &["enrol", &invitation.to_code()], &[], why).0, 5);
    let path = fleet.dir.path().join("federation.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace(&fleet.admin_address(0), &foreign.admin_address(0))).unwrap();
    assert_eq!(gives_up(&bram, &["admin", "status"], &folder, why).0, 5);
}

#[test]
fn a_node_logs_why_it_cannot_reach_a_peer() {
    let mut fleet = named(2);
    for (prelude, why) in [(":", "Connection refused"), ("export ADDRESSES=", "cannot resolve")] {
        fleet.launch_after(0, prelude);
        eventually(why, || fleet.log(0).contains(why).then_some(()));
        fleet.end(0, "KILL");
    }
}

/// Carries at most 2 KiB every 125 ms, which is 128 kbit/s, and delays each piece by as long.
fn thin_link(from: &mut TcpStream, to: &mut TcpStream) -> io::Result<u64> {
    let mut piece = [0; 2048];
    while let length @ 1.. = from.read(&mut piece)? {
        thread::sleep(Duration::from_millis(125));
        to.write_all(&piece[..length])?;
    }
    Ok(0)
}

/// Starts a proxy with that link, and returns its URL.
pub(crate) fn thin_proxy(fleet: &Fleet) -> String {
    format!("http://{}@{}", CREDENTIALS[0], front_with(fleet, 0, http_proxy, thin_link).0)
}

/// What ada reads over a thin link, with no `--timeout`, once ben has done this in their group.
fn read_on_thin_link(act: fn(&Member)) -> Vec<String> {
    let fleet = named(1).launched();
    let (ada, ben) = (enrol(&fleet), enrol_as(&fleet, "ben"));
    ben.ok(&["create", "Quay", "ada"]);
    let group = ada.ok(&["accept", "Quay"]).remove(0);
    act(&ben);
    let mut read = ada.command(&["read", group["group"].as_str().unwrap(), "--all"]);
    read.env_remove("HAWSER_TIMEOUT").env("HTTPS_PROXY", thin_proxy(&fleet));
    let output = read.output().unwrap().stdout;
    said(&Vec::from_iter(output.lines().map(|it| serde_json::from_str(&it.unwrap()).unwrap())))
}

/// Bug V5.
#[test]
fn read_stays_while_a_long_message_is_arriving() {
    let read = read_on_thin_link(|ben| drop(ben.ok(&["send", "Quay", &"x".repeat(110_000)])));
    assert_eq!(read.len(), 1);
}

/// Bug JB3.
#[test]
fn read_stays_for_a_backlog_that_spans_many_seats() {
    let read = read_on_thin_link(|ben| {
        for _ in 0..12 {
            ben.ok(&["remove", "Quay", "ada"]);
            ben.ok(&["add", "Quay", "ada"]);
            ben.ok(&["send", "Quay", "welcome back"]);
        }
    });
    assert_eq!(read.len(), 12);
}
