//! Upgrading relays one at a time, to the stand-in for the next release.
#![cfg(feature = "planted-bugs")]

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use hawser_protocol::VERSION;

use crate::fleet::{FORGETFUL, Fleet, eventually};
use crate::member::Member;
use crate::phone::{Phone, texts};

const THIS: &str = ":";
const NEXT: &str = "export HAWSER_PLANT=next_release";
const OUTDATED: &str = "install the later release on this node";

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

/// Waits until `hawser admin status` says this, as a node hears of its peers a moment after it is ready.
fn await_status(fleet: &Fleet, saying: &str) {
    let status = || String::from_utf8(fleet.hawser(&["admin", "status"]).stdout).unwrap();
    eventually(saying, || status().find(saying));
}

#[test]
fn relays_are_upgraded_in_turn_and_can_be_rolled_back_until_the_upgrade_is_finished() {
    let (mut fleet, next) = (Fleet::start(3, FORGETFUL), VERSION + 1);
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    let mut said = Vec::new();
    let mut talk = |fleet: &Fleet, node| {
        let more = texts(&format!("from {}", said.len()), 20, 500);
        ana.reconnect(fleet, node);
        ana.say(&more);
        said.extend(more);
    };
    assert!(fleet.admin(&["finish-upgrade"]).contains("the newest that its nodes support"));

    for node in [0, 1] {
        restart(&mut fleet, node, NEXT);
        talk(&fleet, node);
    }
    await_status(&fleet, &format!("To go to {next}, first upgrade n2."));
    fleet.admin_refuses(&["finish-upgrade"], "n2");
    restart(&mut fleet, 2, NEXT);
    fleet.end(2, "KILL");
    await_status(&fleet, "first start or remove n2");
    fleet.admin_refuses(&["finish-upgrade"], "n2");
    fleet.launch_after(2, NEXT);
    fleet.await_ready(2);
    for release in [THIS, NEXT] {
        restart(&mut fleet, 0, release);
        talk(&fleet, 0);
    }
    let metrics = ["cluster_version", "newest_version"];
    assert_eq!(metrics.map(|name| fleet.metric(1, name)), [VERSION, next].map(u64::from));
    fleet.admin(&["wait"]);
    await_status(&fleet, &format!("every node supports {next}"));

    assert!(fleet.admin(&["finish-upgrade"]).contains(&format!("now at version {next}")));
    await_status(&fleet, &format!("Formats  are those of version {next}.\n"));
    talk(&fleet, 1);
    let data = fleet.path(1, "data");
    for ending in [format!("/version-{next}"), ".next".into()] {
        let is_it = |path: &PathBuf| path.to_string_lossy().ends_with(&ending);
        eventually(&ending, || files(&data).into_keys().find(is_it));
    }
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
    assert_eq!(metrics.map(|name| fleet.metric(1, name)), [u64::from(next); 2]);
    talk(&fleet, 1);
    ben.reconnect(&fleet, 1);
    assert!(ben.hear(said.len()) == said);

    fleet.spare();
    fleet.admin_refuses(&["add", "n3"], "which the release on n3 does not support");
}

#[test]
fn devices_of_both_releases_talk_before_and_after_the_relay_is_upgraded() {
    let mut fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    fleet.environment.push(("HAWSER_PLANT", "next_release".into()));
    let bea = Member::enrol(&fleet, "bea", 0);
    ada.ok(&["create", "dock", "bea"]);
    let (group, mut said) = (ada.id("dock"), Vec::new());
    bea.sees(&group, "name", "dock");
    let mut talk = |when: &str| {
        for (member, name) in [(&ada, "ada"), (&bea, "bea")] {
            member.ok(&["send", &group, when]);
            said.push(format!("{name}: {when}"));
        }
        [&ada, &bea].into_iter().for_each(|member| member.expect(&group, &said));
    };
    talk("before");
    fleet.end(0, "KILL");
    fleet.launch(0);
    fleet.await_ready(0);
    talk("during");
    assert!(fleet.admin(&["finish-upgrade"]).contains("now at version"));
    talk("after");
}

#[test]
fn a_new_cluster_has_the_highest_version_that_all_its_founders_support() {
    for (last, version) in [(THIS, VERSION), (NEXT, VERSION + 1)] {
        let mut fleet = Fleet::init(3, "");
        [NEXT, NEXT, last].iter().enumerate().for_each(|(node, it)| fleet.launch_after(node, it));
        (0..3).for_each(|node| fleet.await_ready(node));
        assert_eq!(fleet.metric(0, "cluster_version"), u64::from(version));
    }
}
