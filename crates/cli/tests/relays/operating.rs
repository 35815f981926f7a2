//! What an operator sees.

use std::fs;
use std::net::TcpStream;

use hawser_protocol::wire::Reason;

use crate::fleet::{Fleet, eventually};
use crate::line::Line;
use crate::phone::{GROUP, Phone, identity};

#[test]
fn a_config_is_checked_beside_the_running_relay() {
    let fleet = Fleet::start(1, "");
    let check = || {
        let output = fleet.hawser(&["relay", "--check", "--config=nodes/n0/relay.toml"]);
        (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
    };
    let host = fleet.address(0).replace(":7400", "");
    for (file, old, new, code, complaint) in [
        ("relay.toml", "\n[cluster]", "\n[cluster]\nmay_found = false", 0, ""),
        ("relay.toml", "\n[cluster]", "\n[cluster]", 0, ""),
        (
            "relay.toml",
            "\n[cluster]",
            "\n[cluster]\nmay_found = true",
            0,
            "`cluster.may_found` is on",
        ),
        ("relay.toml", ":7400", ":443", 0, "others will dial"),
        ("relay.toml", "workers = 1", "wrokers = 1", 1, "wrokers"),
        ("relay.toml", ":7401", ":7400", 1, "`listen.peers`"),
        ("relay.toml", &host, "192.0.2.1", 1, "`listen.devices`"),
        ("relay.toml", "\"data\"", "\"node.crt/data\"", 1, "`data_dir`"),
        ("relay.toml", "\"node.key\"", "\"../../operator/operator.key\"", 1, "operator.key"),
        ("federation.toml", "\"r0\"", "\"renamed\"", 1, "the data directory cannot be used"),
        ("relay.toml", "# [web]", "[web]\nroot = \"nowhere\" #", 1, "nowhere"),
    ] {
        let (path, sound) = (fleet.path(0, file), fs::read_to_string(fleet.path(0, file)).unwrap());
        fs::write(&path, sound.replace(old, new)).unwrap();
        let (exit, said) = check();
        let as_expected = said.contains(complaint) && said.is_empty() == complaint.is_empty();
        assert!(exit == code && as_expected, "{new}: {exit} {said}");
        fs::write(&path, sound).unwrap();
    }
    assert_eq!(fleet.get(0, "/readyz").unwrap().0, 200);
}

#[test]
fn a_relay_that_cannot_start_says_why_and_fails() {
    let fleet = Fleet::start(1, "");
    let failure = |args: &[&str]| {
        let output = fleet.hawser(args);
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8(output.stderr).unwrap()
    };
    let relay = ["relay", "--config", "nodes/n0/relay.toml"];
    assert!(failure(&relay).contains("`listen.devices`"));
    let config = fleet.path(0, "relay.toml");
    let sound = fs::read_to_string(&config).unwrap();
    fs::write(&config, sound.replace("workers = 1", "wrokers = 1")).unwrap();
    assert!(failure(&relay).contains("wrokers"));
    fs::write(&config, sound.replace("# may_found", "may_found")).unwrap();
    assert!(failure(&relay).contains("`may_found` needs its table's heading"));
    assert!(failure(&["init", ".", "--name=again"]).contains("already holds a federation"));
    assert!(failure(&["init", "new", "--node=a,b"]).contains("NAME,REGION,HOST"));
    assert!(failure(&["invite", "ana", "--federation=nodes/n0"]).contains("authority.key"));
}

#[test]
fn a_relay_says_what_it_is_waiting_for() {
    let mut fleet = Fleet::init(3, "");
    fleet.launch(0);
    let waiting =
        |(status, why): &(u16, String)| *status == 503 && why.contains("waiting for n1, n2");
    eventually("an explanation", || fleet.get(0, "/readyz").filter(waiting));
    assert_eq!((fleet.status(0)["ready"].as_bool(), fleet.metric(0, "ready")), (Some(false), 0));
    assert_eq!(fleet.get(0, "/elsewhere").unwrap().0, 404);
}

#[test]
fn sigterm_hands_over_leadership_and_devices() {
    let mut fleet = Fleet::start(3, "");
    let leader = fleet.leader(0, GROUP);
    let other = (leader + 1) % 3;
    let [mut ana, mut ben] = Phone::crew(&fleet, [leader, other]);
    assert!(fleet.end(leader, "TERM").success());
    assert_ne!(fleet.leader(other, GROUP), leader);
    assert_eq!(ana.line.dismissal(), Reason::Unavailable);
    ana.reconnect(&fleet, other);
    ana.say(&["moved"]);
    assert_eq!(ben.hear(1), ["moved"]);
}

#[test]
fn a_flood_of_silent_connections_takes_no_descriptor_that_the_relay_needs() {
    let mut fleet = Fleet::init(1, "[archive]\nseal_kib = 1");
    // The relay is slow to start, as on a busy machine.
    fleet.launch_after(0, "ulimit -n 256 && sleep 2");
    fleet.await_ready(0);
    let [mut ana, mut ben] = Phone::crew(&fleet, [0; 2]);
    let address = &fleet.federation.nodes[0].address;
    let flood: Vec<_> = (0..400).map(|_| TcpStream::connect(address).unwrap()).collect();
    let segments = fleet.metric(0, "archive_stored_bytes");
    ana.say(&["x".repeat(5000)]);
    ben.hear(1);
    eventually("a new file", || (fleet.metric(0, "archive_stored_bytes") > segments).then_some(()));
    assert_eq!(fleet.metric(0, "archive_disk_faults_total"), 0);

    let cho = identity(&fleet.invite(&["cho"]));
    eventually("room", || Line::dial(&fleet, 0)?.greet(&cho, Vec::new()).ok());
    assert!(fleet.metric(0, "connections") < 100);
    drop(flood);
}
