//! `hawser edge` as an operator meets it: made by one command, linked, watched and stopped.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};

use serde_json::Value;

use crate::fleet::{Fleet, HAWSER, eventually};
use crate::member::Member;

/// An edge of the first region, at the addresses that the node numbered `place` would have.
pub(crate) struct Edge<'a> {
    fleet: &'a Fleet,
    place: usize,
    process: Child,
    log: PathBuf,
}

impl<'a> Edge<'a> {
    /// Certifies it, starts it, and waits until it is ready.
    pub(crate) fn start(fleet: &'a Fleet, name: &str, place: usize) -> Self {
        fleet.admin(&["certify-edge", &format!("{name},r0,{}", fleet.address(place))]);
        let edge = Self::launch(fleet, name, place);
        fleet.await_ready(place);
        edge
    }

    /// Starts one that has been certified.
    pub(crate) fn launch(fleet: &'a Fleet, name: &str, place: usize) -> Self {
        let config = fleet.dir.path().join(format!("edges/{name}/edge.toml"));
        let log = config.with_file_name("log.txt");
        let mut command = Command::new(HAWSER);
        command.args(["edge", "--config"]).arg(config).stderr(File::create(&log).unwrap());
        Self { fleet, place, process: command.spawn().unwrap(), log }
    }

    pub(crate) fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }

    pub(crate) fn metric(&self, name: &str) -> u64 {
        self.fleet.metric(self.place, name)
    }

    /// The number of the node that it is linked to.
    pub(crate) fn relay(&self) -> Option<usize> {
        self.fleet.status(self.place)["relay"].as_str()?[1..].parse().ok()
    }

    pub(crate) fn signal(&self, signal: &str) {
        let kill = format!("kill -{signal} {}", self.process.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }

    pub(crate) fn end(&mut self, signal: &str) -> ExitStatus {
        self.signal(signal);
        self.exit()
    }

    pub(crate) fn exit(&mut self) -> ExitStatus {
        eventually("the edge to exit", || self.process.try_wait().unwrap())
    }
}

impl Drop for Edge<'_> {
    fn drop(&mut self) {
        drop((self.process.kill(), self.process.wait()));
        if std::thread::panicking() {
            eprintln!("--- edge\n{}", self.log());
        }
    }
}

#[test]
fn a_new_edge_takes_a_device_keeps_it_when_its_relay_hangs_and_hands_it_back_on_sigterm() {
    let fleet = Fleet::init_in(3, 1, "").launched();
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Tides", "ben"]);
    ben.ok(&["accept", "Tides"]);
    let files = || ["relay.toml", "federation.toml"].map(|it| fs::read(fleet.path(0, it)).unwrap());
    let (before, mut edge) = (files(), Edge::start(&fleet, "quay", 9));
    assert_eq!(files(), before);

    let follower = ben.spawn(&["read", "Tides", "--follow"]);
    let hears = |words: &str| {
        ana.ok(&["send", "Tides", words]);
        assert_eq!(follower.next_messages(1), [format!("ana: {words}")]);
    };
    eventually("the device to move to the edge", || {
        (edge.metric("greetings_total") > 0).then_some(())
    });
    eventually("a delivery by the edge", || {
        hears("high water");
        (edge.metric("live_deliveries_total") > 0).then_some(())
    });
    let relay = edge.relay().unwrap();
    assert_eq!(fleet.metric(relay, "edges"), 1);
    let status: Value = serde_json::from_str(&fleet.admin(&["status", "--json"])).unwrap();
    assert_eq!(status["edges"]["quay"]["relay"], format!("n{relay}"));

    fleet.signal(relay, "STOP");
    eventually("another relay", || edge.relay().filter(|it| *it != relay));
    hears("slack water");
    fleet.signal(relay, "CONT");

    assert!(edge.end("TERM").success());
    hears("low water");
    let is_listed = |line: &str| line.starts_with("quay") && line.ends_with("not linked");
    eventually("the status to show it", || {
        fleet.admin(&["status"]).lines().any(is_listed).then_some(())
    });
}

#[test]
fn unsound_edges_are_refused_and_nothing_is_made() {
    let fleet = Fleet::init(1, "");
    for (spec, saying) in [
        ("quay,atlantis,127.0.0.1", "is not one of r0"),
        ("Quay,r0,127.0.0.1", "in lower case"),
        ("../quay,r0,127.0.0.1", "the form of a DNS name"),
        ("n0,r0,127.0.0.1", "named n0 already"),
        ("pier,r0,127.0.0.1", "named pier already"),
    ] {
        fleet.admin_refuses(&["certify-edge", "pier,r0,127.0.0.1", spec], saying);
    }
    assert!(!fleet.dir.path().join("edges").exists());
    fleet.admin_refuses(&["certify", "quay.edge.invalid,r0,127.0.0.1"], "no node may have");
}
