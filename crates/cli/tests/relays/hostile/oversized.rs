//! The command line, behind a captured relay that swells one group's records past the frame limit.

use std::io::ErrorKind;
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hawser_protocol::GroupId;
use hawser_protocol::limits::FRAME_BYTES;
use hawser_protocol::wire::{
    DeviceFrame, Message, RelayFrame, Request, notice::Kind, record::Body,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use tungstenite::WebSocket;

use crate::fleet::{Fleet, eventually};
use crate::line::Line;
use crate::member::{Member, text};

const POLL: Option<Duration> = Some(Duration::from_millis(2));

#[derive(Default)]
struct Attack {
    group: OnceLock<GroupId>,
    over: AtomicBool,
}

impl Attack {
    fn alter(&self, frame: &[u8]) -> Vec<u8> {
        let mut frame = RelayFrame::decode(frame).unwrap();
        // The victim must not learn the honest relays' addresses.
        frame.notices.retain(|notice| !matches!(notice.kind, Some(Kind::Relays(_))));
        for notice in &mut frame.notices {
            if let Some(Kind::Record(record)) = &mut notice.kind
                && let Some(Body::Message(message)) = &mut record.body
                && self.group.get() == Some(&record.group)
                && !self.over.load(Ordering::Relaxed)
            {
                message.ciphertext = vec![0; FRAME_BYTES].into();
            }
        }
        frame.encode_to_vec()
    }
}

/// Has the relay send whole Records, which name their groups.
fn without_aliases(frame: &[u8]) -> Vec<u8> {
    let mut frame = DeviceFrame::decode(frame).unwrap();
    frame.requests.iter_mut().flat_map(Request::follows_mut).for_each(|it| it.alias = 0);
    frame.encode_to_vec()
}

/// Passes on at most one binary message. Returns `None` once either side has closed.
fn forward<A: std::io::Read + std::io::Write, B: std::io::Read + std::io::Write>(
    from: &mut WebSocket<A>,
    to: &mut WebSocket<B>,
    alter: impl Fn(&[u8]) -> Vec<u8>,
) -> Option<()> {
    match from.read() {
        Ok(tungstenite::Message::Binary(frame)) => to.send(alter(&frame).into()).ok(),
        Ok(_) => Some(()),
        Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Some(()),
        Err(_) => None,
    }
}

/// Stands in for node 0, with its certificate, on one connection.
fn intercept(fleet: &Fleet, tcp: TcpStream, attack: &Attack) -> Option<()> {
    let certificate = CertificateDer::from_pem_file(fleet.path(0, "node.crt")).unwrap();
    let key = PrivateKeyDer::from_pem_file(fleet.path(0, "node.key")).unwrap();
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = Arc::new(config.with_single_cert(vec![certificate], key).unwrap());
    let mut device =
        tungstenite::accept(StreamOwned::new(ServerConnection::new(config).ok()?, tcp)).ok()?;
    let mut relay = Line::dial(fleet, 0)?.socket;
    device.get_ref().sock.set_read_timeout(POLL).ok()?;
    relay.get_ref().sock.set_read_timeout(POLL).ok()?;
    loop {
        forward(&mut device, &mut relay, without_aliases)?;
        forward(&mut relay, &mut device, |frame| attack.alter(frame))?;
    }
}

#[test]
fn a_record_too_large_to_receive_costs_the_command_line_only_that_group() {
    let (fleet, attack) = (Fleet::start(3, ""), Attack::default());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for tcp in listener.incoming().flatten().take_while(|_| !done.load(Ordering::Relaxed)) {
                scope.spawn(|| intercept(&fleet, tcp, &attack));
            }
        });
        let outcome = scope.spawn(|| play(&fleet, &address.to_string(), &attack)).join();
        done.store(true, Ordering::Relaxed);
        drop(TcpStream::connect(address));
        outcome.unwrap();
    });
}

fn play(fleet: &Fleet, address: &str, attack: &Attack) {
    let (ana, ben) = (Member::enrol(fleet, "ana", 1), Member::at(fleet, "ben"));
    let mut invitation = fleet.invite(&["ben"]);
    invitation.federation.relays.truncate(1);
    invitation.federation.relays[0].address = address.into();
    ben.ok(&["enrol", &invitation.to_code(), "--region=r0"]);
    let bad = ana.ok(&["create", "Bad", "ben"]);
    ana.ok(&["create", "Good", "ben"]);
    ["Bad", "Good"].into_iter().for_each(|group| drop(ben.ok(&["send", &ben.id(group), "here"])));

    attack.group.set(text(&bad[0]["group"]).parse().unwrap()).unwrap();
    ["Bad", "Good"].into_iter().for_each(|group| drop(ana.ok(&["send", group, "news"])));
    ben.expect("Good", &["ben: here", "ana: news"]);
    ben.sees("Bad", "trouble", "the relay sent something that cannot be received");
    ben.ok(&["send", "Good", "still here"]);
    assert!(ben.ok(&["show", "Good"])[0]["trouble"].is_null());

    attack.over.store(true, Ordering::Relaxed);
    eventually("a retry", || ben.ok(&["retry", "Bad"])[0]["trouble"].is_null().then_some(()));
    ben.expect("Bad", &["ben: here", "ana: news"]);
}
