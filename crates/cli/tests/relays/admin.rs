//! `hawser admin`: who may use it, and all that it does but change the list of nodes.

use std::fs;

use hawser_relay::admin::{Operator, Order, Status};
use hawser_relay::federation::Directory;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde_json::Value;

use crate::fleet::{Fleet, eventually};
use crate::line::Line;
use crate::member::{Member, text};
use crate::phone::Phone;

fn json(fleet: &Fleet, args: &[&str]) -> Value {
    serde_json::from_str(&fleet.admin(&[args, &["--json"]].concat())).unwrap()
}

/// Orders node 1 drained, as the holder of the files `STEM.crt` and `STEM.key`.
fn drain_as(
    fleet: &Fleet,
    stem: Option<std::path::PathBuf>,
    path: &str,
) -> std::io::Result<String> {
    use std::io::{Read, Write};
    let mut roots = RootCertStore::empty();
    roots.add(fleet.federation.root()).unwrap();
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config =
        config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let config = match stem {
        None => config.with_no_client_auth(),
        Some(stem) => {
            let chain = vec![CertificateDer::from_pem_file(stem.with_extension("crt")).unwrap()];
            let key = PrivateKeyDer::from_pem_file(stem.with_extension("key")).unwrap();
            config.with_client_auth_cert(chain, key).unwrap()
        }
    };
    let tls = ClientConnection::new(config.into(), "n0".try_into().unwrap()).unwrap();
    let socket = std::net::TcpStream::connect(&fleet.federation.nodes[0].admin_address)?;
    let (mut stream, mut answer) = (StreamOwned::new(tls, socket), String::new());
    let order = serde_json::to_string(&Order::Drain(fleet.federation.nodes[1].uid)).unwrap();
    write!(stream, "POST {path} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{order}", order.len())?;
    stream.read_to_string(&mut answer).map(|_| answer)
}

#[test]
fn only_the_operators_certificate_gives_orders() {
    let (fleet, other) = (Fleet::start(3, ""), Fleet::init(1, ""));
    let operator = |fleet: &Fleet| Some(fleet.dir.path().join("operator/operator"));
    assert_eq!(fleet.get(0, "/v1/order").unwrap().0, 403);
    assert!(drain_as(&fleet, None, "/v1/order").is_err());
    assert!(drain_as(&fleet, operator(&other), "/v1/order").is_err());
    assert!(drain_as(&fleet, Some(fleet.path(2, "node")), "/v1/order").unwrap().contains(" 403 "));
    assert!(
        drain_as(&fleet, operator(&fleet), "/v2/order")
            .unwrap()
            .contains("only of the version /v1")
    );
    fleet.admin_refuses(&["certify", "operator.invalid,r0,localhost"], "`name` of another");
    assert_eq!(fleet.status(0)["nodes"][1]["standing"], "active");

    assert!(drain_as(&fleet, operator(&fleet), "/v1/order").unwrap().contains(" 200 "));
    eventually("the drain", || {
        (fleet.status(0)["nodes"][1]["standing"] == "draining").then_some(())
    });

    // Nor does the operator speak to a node that is not the one it meant.
    let directory = Directory::open(fleet.dir.path()).unwrap();
    let mut impostor = fleet.federation.nodes[0].clone();
    impostor.name = "n2".into();
    assert!(
        Operator::load(&directory).unwrap().order::<Status>(&impostor, &Order::Status).is_err()
    );
}

#[test]
fn status_says_what_may_be_lost_and_how_to_release_a_cold_start() {
    let mut fleet = Fleet::start(3, "");
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    let says = |fleet: &Fleet, words: &[&str]| {
        let all = |text: &String| words.iter().all(|word| text.contains(word));
        let output = eventually(words[0], || {
            Some(fleet.hawser(&["admin", "status"]))
                .filter(|it| all(&String::from_utf8_lossy(&it.stdout).into()))
        });
        let text = String::from_utf8(output.stdout).unwrap();
        assert_eq!(
            output.status.code(),
            Some(if text.contains("STOPPED") { 9 } else { 0 }),
            "{text}"
        );
        text
    };
    println!(
        "{}",
        says(&fleet, &["3 of 3 have a leader, 3 in their home", "go on if 1 more", "and outlasts"])
    );
    fleet.admin_refuses(&["declare-dead", "n2"], "n2 is running");
    ana.say(&["before"]);
    fleet.end(2, "KILL");
    says(&fleet, &["will stop if one more", "DOWN"]);
    fleet.admin_refuses(&["remove", "n1"], "a majority of the nodes that stay");

    [0, 1].into_iter().for_each(|node| _ = fleet.end(node, "KILL"));
    fleet.admin_refuses(&["status"], "no relay answered");
    fleet.launch(0);
    eventually("n0", || fleet.get(0, "/healthz"));
    says(&fleet, &["held up: waiting for n1, n2"]);
    fleet.admin_refuses(&["declare-dead", "n2"], "--accept-loss");
    fleet.launch(1);
    println!("{}", says(&fleet, &["STOPPED", "best log", "hawser admin declare-dead n2"]));
    fleet.admin(&["declare-dead", "n2"]);
    ana.reconnect(&fleet, 0);
    ben.reconnect(&fleet, 1);
    ana.say(&["after"]);
    assert_eq!(ben.hear(2), ["before", "after"]);
    fleet.launch(2);
    eventually("n2", || fleet.get(2, "/healthz"));
    fleet.admin_refuses(&["add", "n2"], "declared dead");
}

#[test]
fn a_group_is_inspected_and_a_revoked_device_is_put_out_of_it() {
    let fleet = Fleet::start(3, "");
    let [ada, bram, chidi] = ["ada", "bram", "chidi"].map(|name| Member::enrol(&fleet, name, 0));
    let group = ada.ok(&["create", "Quay", "bram", "chidi"]).remove(0)["group"].take();
    ada.ok(&["send", "Quay", "before"]);
    bram.expect("Quay", &["ada: before"]);
    let report = json(&fleet, &["group", text(&group)]);
    assert_eq!(report["epoch"], ada.ok(&["show", "Quay"])[0]["epoch"]);
    assert_eq!((&report["tree"]["members"], &report["tree"]["depth"]), (&3.into(), &2.into()));
    fleet.admin_refuses(&["group", &"7".repeat(32)], "no group");

    let device = json(&fleet, &["person", "bram"])["devices"][0].take();
    assert_eq!((&device["groups"][0], &device["revoked"]), (&group, &false.into()));
    assert_eq!(json(&fleet, &["revoke", text(&device["device"])])["revoked"], true);
    // It cannot learn whether a message that it has queued got in just ahead, so must not call that
    // refused. Once it has heard of its revocation, it queues nothing.
    let first = bram.command(&["send", &bram.id("Quay"), "still here?"]).output().unwrap();
    assert!(String::from_utf8_lossy(&first.stderr).contains("revoked"), "{first:?}");
    bram.fails(&["send", &bram.id("Quay"), "and now?"], 3, "revoked");
    let status = bram.command(&["status"]).output().unwrap().stdout;
    let queued = serde_json::from_slice::<Value>(&status).unwrap()["queued"].as_u64().unwrap();
    assert!(matches!((first.status.code(), queued), (Some(8 | 3), 0)), "{first:?}");
    ada.ok(&["send", "Quay", "after"]);
    chidi.expect("Quay", &["ada: before", "ada: after"]);
    assert_eq!(json(&fleet, &["group", text(&group)])["tree"]["members"], 2);
    assert_eq!(json(&fleet, &["device", text(&device["device"])])["groups"][0], Value::Null);
}

#[test]
fn certificates_are_renewed_without_closing_a_connection() {
    let mut fleet = Fleet::init(3, "").with_movable_clock();
    fleet.admin(&["renew", "--valid-for=2days", "n0", "n1", "n2"]);
    fleet = fleet.launched();
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    let expiry = |node| fleet.metric(node, "certificate_expiry_timestamp_seconds");
    let shown = || {
        Line::dial(&fleet, 0).unwrap().socket.get_ref().conn.peer_certificates().unwrap()[0].clone()
    };
    let (old_expiry, old) = (expiry(0), shown());

    fs::write(fleet.path(0, "node.crt"), "half a file").unwrap();
    fleet.signal(0, "HUP");
    let log = || fs::read_to_string(fleet.path(0, "log.txt")).ok();
    eventually("a complaint", || log().filter(|it| it.contains("keeping the old certificate")));
    assert_eq!(shown(), old);

    fleet.admin(&["renew", "--valid-for=100days"]);
    for node in 0..3 {
        fleet.signal(node, "HUP");
        eventually("the renewal", || (expiry(node) >= old_expiry + 98 * 86_400).then_some(()));
    }
    assert_eq!(shown(), CertificateDer::from_pem_file(fleet.path(0, "node.crt")).unwrap());
    ana.say(&["renewed"]);
    assert_eq!(ben.hear(1), ["renewed"]);

    // The old ones have expired, so this node gets back in only if its peers show their new ones.
    fleet.skip_to(3.0);
    fleet.end(2, "KILL");
    fleet.launch(2);
    fleet.await_ready(2);
    assert!(fleet.admin(&["status"]).contains("days"));
}

#[test]
fn a_node_is_not_ready_while_its_certificate_is_expired() {
    let mut fleet = Fleet::init(1, "").with_movable_clock();
    fleet.admin(&["renew", "--valid-for=2days"]);
    fleet = fleet.launched();
    let warnings = String::from_utf8(fleet.hawser(&["admin", "status"]).stderr).unwrap();
    assert!(warnings.contains("the operator's certificate expires in 1 days"), "{warnings}");

    fleet.skip_to(3.0);
    let (code, why) = fleet.get(0, "/readyz").unwrap();
    assert_eq!((code, why.trim()), (503, "its certificate has expired: renew it"));
    assert_eq!(fleet.metric(0, "ready"), 0);
    fleet.admin(&["renew"]);
    fleet.signal(0, "HUP");
    fleet.await_ready(0);
}

#[test]
fn nodes_whose_settings_disagree_say_so() {
    let mut fleet = Fleet::init(3, "");
    let edit = |fleet: &Fleet, file, old, new| {
        let text = fs::read_to_string(fleet.path(2, file)).unwrap();
        assert!(text.contains(old), "{text}");
        fs::write(fleet.path(2, file), text.replace(old, new)).unwrap();
    };
    let warns = |fleet: &Fleet, logged: &str, shown: &str| {
        for node in [0, 2] {
            eventually(logged, || fleet.log(node).contains(logged).then_some(()));
        }
        let warnings = String::from_utf8(fleet.hawser(&["admin", "status"]).stderr).unwrap();
        assert!(warnings.contains(shown), "{warnings}");
    };
    edit(&fleet, "federation.toml", r#"["r0", "r1", "r2"]"#, r#"["r1", "r0", "r2"]"#);
    (0..3).for_each(|node| fleet.launch(node));
    warns(&fleet, "its list of regions differs", "n2 has other `regions`");
    assert!((0..3).all(|node| fleet.get(node, "/readyz").unwrap().0 == 503));

    fleet.end(2, "KILL");
    fs::remove_dir_all(fleet.path(2, "data")).unwrap();
    edit(&fleet, "federation.toml", r#"["r1", "r0", "r2"]"#, r#"["r0", "r1", "r2"]"#);
    edit(&fleet, "relay.toml", "\n[cluster]", "\n[cluster]\nnodes_per_leader = 1");
    fleet.launch(2);
    fleet.admin(&["wait"]);
    warns(&fleet, "`nodes_per_leader` differs", "is 1 on n2; 3 on n0, n1");
}

#[test]
fn files_of_an_unknown_version_are_refused_and_left_alone() {
    let mut fleet = Fleet::start(1, "");
    fleet.end(0, "TERM");
    for (file, old, new, complaint) in [
        (
            "federation.toml",
            "format = 1",
            "format = 9\nnovelty = 1",
            "has format 9, but this release reads only 1",
        ),
        (
            "data/archive/FORMAT",
            "archive 1",
            "archive 9",
            "format version 9, but this release reads only 1",
        ),
    ] {
        let (path, sound) = (fleet.path(0, file), fs::read_to_string(fleet.path(0, file)).unwrap());
        fs::write(&path, sound.replace(old, new)).unwrap();
        let output = fleet.hawser(&["relay", "--config=nodes/n0/relay.toml"]);
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
        assert_eq!(fs::read_to_string(&path).unwrap(), sound.replace(old, new));
        fs::write(&path, sound).unwrap();
    }
    fleet.launched();
}
