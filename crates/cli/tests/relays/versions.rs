//! Upgrading relays one at a time, to a stand-in for the next release.
#![cfg(feature = "planted-bugs")]

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use hawser_protocol::VERSION;
use hawser_protocol::wire::{Hello, Reason};

use crate::fleet::{Fleet, eventually};
use crate::line::{Line, hello};
use crate::phone::{Phone, texts};

const THIS: &str = ":";
const NEXT: &str = "export HAWSER_PLANT=next_version";
const OUTDATED: &str = "upgraded to version 2, and this release supports only version 1";

fn restart(fleet: &mut Fleet, node: usize, release: &str) {
    fleet.end(node, "KILL");
    fleet.launch_after(node, release);
    (0..3).for_each(|node| fleet.await_ready(node));
}

fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let read = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => [(path, bytes)].into(),
        Err(_) => files(&path),
    };
    paths.flat_map(read).collect()
}

#[test]
fn relays_are_upgraded_in_turn_and_can_be_rolled_back_until_the_upgrade_is_finished() {
    let mut fleet = Fleet::start(3, "[cluster]\nsnapshot_kib = 4\ntrim_delay_s = 0");
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    let mut said = Vec::new();
    let mut talk = |fleet: &Fleet, node| {
        let more = texts(&format!("from {}", said.len()), 20, 500);
        ana.reconnect(fleet, node);
        ana.say(&more);
        said.extend(more);
    };
    assert!(fleet.admin(&["finish-upgrade"]).contains("at version 1, the newest"));

    for node in [0, 1] {
        restart(&mut fleet, node, NEXT);
        talk(&fleet, node);
    }
    fleet.admin_refuses(&["finish-upgrade"], "cannot go to version 2: first upgrade n2");
    fleet.end(2, "KILL");
    talk(&fleet, 0);
    fleet.admin_refuses(&["finish-upgrade"], "first start or remove n2");
    fleet.launch_after(2, NEXT);
    fleet.await_ready(2);
    for release in [THIS, NEXT] {
        restart(&mut fleet, 0, release);
        talk(&fleet, 0);
    }
    let metrics = ["cluster_version", "newest_cluster_version"];
    assert_eq!(metrics.map(|name| fleet.metric(1, name)), [1, 2]);
    fleet.admin(&["wait"]);
    assert!(fleet.admin(&["status"]).contains("Version  is 1, and every node supports 2."));

    assert!(fleet.admin(&["finish-upgrade"]).contains("now at version 2"));
    assert!(fleet.admin(&["status"]).contains("Version  is 2."));
    talk(&fleet, 1);
    let data = fleet.path(1, "data");
    eventually("the marker", || {
        files(&data).into_keys().find(|it| it.ends_with("cluster-version-2"))
    });
    fleet.end(1, "KILL");
    let before = files(&data);
    for flags in [&["--check"][..], &[]] {
        let output = fleet.hawser(&[&["relay", "--config=nodes/n1/relay.toml"], flags].concat());
        let is_explained = String::from_utf8_lossy(&output.stderr).contains(OUTDATED);
        assert!(output.status.code() == Some(1) && is_explained, "{output:?}");
    }
    assert!(files(&data) == before);

    fs::remove_dir_all(&data).unwrap();
    fleet.launch_after(1, THIS);
    assert_eq!(eventually("the outdated relay to exit", || fleet.exit(1)).code(), Some(1));
    assert!(fleet.log(1).contains(OUTDATED));
    fleet.launch_after(1, NEXT);
    fleet.await_ready(1);
    assert_eq!(metrics.map(|name| fleet.metric(1, name)), [2, 2]);
    talk(&fleet, 1);
    ben.reconnect(&fleet, 1);
    assert!(ben.hear(said.len()) == said);

    fleet.spare();
    fleet.admin_refuses(&["add", "n3"], "which the release on n3 does not support");
}

#[test]
fn a_relay_takes_a_device_only_if_their_versions_overlap_and_both_say_why_not() {
    let mut fleet = Fleet::init(1, "");
    fleet.launch_after(0, NEXT);
    fleet.await_ready(0);
    let ana = Phone::enrol(&fleet, 0, "ana");
    let greet = |oldest_version, version| {
        Line::dial(&fleet, 0).unwrap().greet_with(|challenge| {
            assert_eq!((challenge.oldest_version, challenge.version), (VERSION, VERSION + 1));
            Hello { oldest_version, version, ..hello(&ana.identity, challenge) }
        })
    };
    assert!(greet(VERSION - 1, VERSION).is_ok() && greet(VERSION + 1, VERSION + 2).is_ok());
    for version in [VERSION - 1, VERSION + 2] {
        assert_eq!(greet(0, version).unwrap_err(), Reason::UnsupportedVersion);
    }
    eventually("the count", || (fleet.metric(0, "version_refusals_total") == 2).then_some(()));
    eventually("a warning", || fleet.log(0).find("no version of the protocol in common"));
}
