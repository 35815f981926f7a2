//! Who may answer at an address that a device knows.

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;

use hawser_protocol::VERSION;
use hawser_protocol::wire::{Challenge, Message, Reason, Refusal, RelayFrame, Subject};
use hawser_relay::federation::Directory;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use crate::fleet::Fleet;
use crate::member::Member;

/// A node's certificate and key.
fn pair(fleet: &Fleet, node: usize) -> [PathBuf; 2] {
    ["node.crt", "node.key"].map(|name| fleet.path(node, name))
}

#[test]
fn a_device_finds_the_cluster_through_a_new_relay_at_an_address_that_it_knew() {
    let mut fleet = Fleet::start(1, "");
    let [ada, sleeper] = ["ada", "sleeper"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "sleeper"]);
    sleeper.ok(&["accept", "Quay"]);
    fleet.spare();
    fleet.admin(&["add", "n1"]);
    ada.ok(&["send", "Quay", "one"]);
    fleet.admin(&["remove", "n0"]);
    fleet.end(0, "KILL");
    ada.ok(&["send", "Quay", "two"]);
    sleeper.fails(&["people", "--timeout=1s"], 5, "no relay answered");

    // The heir also has a certificate for browsers, from another authority.
    let public = Fleet::init(1, "");
    let [certificate, key] = pair(&public, 0);
    fleet.spare_at(0);
    fleet.end(2, "KILL");
    let mut config = fs::File::options().append(true).open(fleet.path(2, "relay.toml")).unwrap();
    writeln!(config, "[web]\ncertificate = {certificate:?}\nkey = {key:?}").unwrap();
    fleet.launch(2);
    crate::fleet::eventually("the heir", || fleet.get(0, "/healthz"));
    fleet.admin(&["add", "n2"]);
    sleeper.ok(&["send", "Quay", "back"]);
    sleeper.expect("Quay", &["ada: one", "ada: two", "sleeper: back"]);
}

#[test]
fn a_device_whose_relays_are_all_lost_finds_the_cluster_at_the_fallback_address() {
    let mut fleet = Fleet::start(1, "");
    let mut directory = Directory::open(fleet.dir.path()).unwrap();
    directory.set_fallback_address(fleet.address(2)).unwrap();
    let sleeper = Member::enrol(&fleet, "sleeper", 0);
    (0..2).for_each(|_| fleet.spare());
    fleet.admin(&["add", "n1", "n2"]);
    fleet.end(0, "KILL");
    sleeper.ok(&["people"]);
}

#[test]
fn init_saves_a_sound_fallback_address_and_makes_nothing_for_another() {
    let fleet = Fleet::init(1, "");
    let init = |address| {
        let is_made =
            fleet.hawser(&["init", "other", "--fallback-address", address]).status.success();
        let saved = Directory::open(&fleet.dir.path().join("other")).ok();
        assert_eq!(is_made, saved.is_some());
        saved.map(|it| it.federation.fallback_address.unwrap())
    };
    assert_eq!(["", "chat.example:x", "https://chat.example"].map(init), [None, None, None]);
    assert_eq!(init("chat.example").as_deref(), Some("chat.example:7400"));
}

/// Bug M9, for a federation with no fallback address.
#[test]
fn a_device_that_was_offline_while_the_cluster_grew_outlasts_the_loss_of_a_minority() {
    let mut fleet = Fleet::start(1, "");
    let sleeper = Member::enrol(&fleet, "sleeper", 0);
    (0..2).for_each(|_| fleet.spare());
    fleet.admin(&["add", "n1", "n2"]);
    fleet.end(0, "KILL");
    sleeper.fails(&["people", "--timeout=1s"], 5, "HAWSER_RELAY");
    let through = |address: &str, timeout: &[&str]| {
        let mut people = sleeper.command(&[&["people"], timeout].concat());
        people.env("HAWSER_RELAY", address).output().unwrap().status.code()
    };
    assert_eq!(through("https://chat.example", &[]), Some(3));
    let foreign = Fleet::start(1, "");
    assert_eq!(through(&foreign.address(0), &["--timeout=1s"]), Some(5));
    assert_eq!(through(&fleet.address(2), &[]), Some(0));
    sleeper.ok(&["people"]);
}

/// Bug M9. The only relay that the sleeper knows is running, and knows where the other is.
#[test]
fn a_device_that_knows_only_drained_relays_finds_the_one_that_was_added() {
    let mut fleet = Fleet::start(1, "");
    let [sleeper, ada] = ["sleeper", "ada"].map(|name| Member::enrol(&fleet, name, 0));
    fleet.spare();
    fleet.admin(&["add", "n1"]);
    ada.ok(&["people"]);
    fleet.admin(&["drain", "n0"]);
    ada.ok(&["people"]);
    sleeper.ok(&["people", "--timeout=10s"]);
    fleet.admin(&["remove", "n0"]);
    fleet.end(0, "KILL");
    sleeper.ok(&["people"]);
}

fn server_config([certificate, key]: [PathBuf; 2]) -> Arc<ServerConfig> {
    let chain = vec![CertificateDer::from_pem_file(certificate).unwrap()];
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(chain, PrivateKeyDer::from_pem_file(key).unwrap());
    Arc::new(config.unwrap())
}

/// Whether a device that dials n0 gives its proof to whoever has these credentials, and says that
/// it is `node`.
fn is_given_a_proof(fleet: &Fleet, credentials: [PathBuf; 2], node: &str) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let person = format!("p{}", listener.local_addr().unwrap().port());
    let mut invitation = fleet.invite(&[&person]);
    invitation.federation.relays.truncate(1);
    invitation.federation.relays[0].address = listener.local_addr().unwrap().to_string();
    let _device =
        Member::at(fleet, &person).spawn(&["enrol", &invitation.to_code(), "--region=r0"]);

    let config = server_config(credentials);
    let challenge = Challenge { version: VERSION, node: node.into(), nonce: vec![7; 32].into() };
    let frame = RelayFrame { notices: vec![challenge.into()] }.encode_to_vec();
    // A device's first connection may only time the relays.
    listener.incoming().take(4).any(|tcp| {
        let tls = StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), tcp.unwrap());
        tungstenite::accept(tls).is_ok_and(|mut socket| {
            socket.send(frame.clone().into()).is_ok()
                && socket.read().is_ok_and(|it| it.is_binary())
        })
    })
}

#[test]
fn a_proof_is_given_only_to_the_relay_that_it_is_good_at() {
    let (fleet, foreign) = (Fleet::start(2, ""), Fleet::init(1, ""));
    let operator =
        ["crt", "key"].map(|it| fleet.dir.path().join(format!("operator/operator.{it}")));
    assert!(is_given_a_proof(&fleet, pair(&fleet, 1), "n1"));
    assert!(!is_given_a_proof(&fleet, pair(&fleet, 1), "n0"));
    assert!(!is_given_a_proof(&fleet, pair(&fleet, 0), "n1"));
    assert!(!is_given_a_proof(&fleet, pair(&foreign, 0), "n0"));
    assert!(!is_given_a_proof(&fleet, operator, "operator.invalid"));
}

/// After `prepare`, only the fallback address answers, as a relay of another release does.
fn before_another_version<T>(prepare: impl FnOnce(&Fleet) -> T) -> (Fleet, T) {
    let mut fleet = Fleet::start(1, "");
    let mut directory = Directory::open(fleet.dir.path()).unwrap();
    directory.set_fallback_address(fleet.address(1)).unwrap();
    let prepared = prepare(&fleet);
    fleet.end(0, "KILL");

    let listener = TcpListener::bind(fleet.address(1)).unwrap();
    let config = server_config(pair(&fleet, 0));
    let challenge =
        Challenge { version: VERSION + 1, node: "n0".into(), nonce: vec![7; 32].into() };
    let mut refusal = Refusal::default();
    refusal.set_reason(Reason::UnsupportedVersion);
    refusal.set_subject(Subject::Hello);
    let notices = [challenge.into(), refusal.into()];
    let frames = notices.map(|notice| RelayFrame { notices: vec![notice] }.encode_to_vec());
    std::thread::spawn(move || {
        for tcp in listener.incoming() {
            let tls =
                StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), tcp.unwrap());
            let Ok(mut socket) = tungstenite::accept(tls) else { continue };
            for frame in &frames {
                _ = socket.send(frame.clone().into());
                _ = socket.read();
            }
        }
    });
    (fleet, prepared)
}

/// Bug B13.
#[test]
fn repeating_enrol_at_a_relay_of_another_version_keeps_the_device() {
    let (_fleet, (ada, code)) = before_another_version(|fleet| {
        let (ada, code) = (Member::at(fleet, "ada"), fleet.invite(&["ada"]).to_code());
        ada.ok(&["enrol", &code]);
        (ada, code)
    });
    ada.fails(&["enrol", &code], 3, "version");
    assert!(ada.home.join("device.db").exists());
}

/// Bug N213.
#[test]
fn a_message_that_meets_a_relay_of_another_version_is_reported_as_queued() {
    let (_fleet, ada) = before_another_version(|fleet| {
        let ada = Member::enrol(fleet, "ada", 0);
        ada.ok(&["create", "Quay"]);
        ada
    });
    ada.fails(&["send", "Quay", "meanwhile"], 4, "have the same version. Do not repeat it");
}
