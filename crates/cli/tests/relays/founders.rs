//! The nodes that founded a cluster, when they come back empty or from before it grew.

use std::fs;
use std::process::Command;

use crate::fleet::{Fleet, eventually};

/// One relay is backed up with its configuration, the cluster grows to three, and it is stopped and
/// put back. The other two are a majority, and go on.
fn grow_and_restore_the_founder() -> Fleet {
    let mut fleet = Fleet::start(1, "");
    let [folder, image] = ["nodes/n0", "image"].map(|name| fleet.dir.path().join(name));
    fleet.end(0, "KILL");
    assert!(Command::new("cp").arg("-a").args([&folder, &image]).status().unwrap().success());
    fleet.launch(0);
    fleet.await_ready(0);
    (0..2).for_each(|_| fleet.spare());
    fleet.admin(&["add", "n1", "n2"]);
    fleet.end(0, "KILL");
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(image, folder).unwrap();
    fleet
}

#[test]
fn a_founder_that_is_put_back_with_its_old_configuration_rejoins() {
    let mut fleet = grow_and_restore_the_founder();
    fleet.launch(0);
    fleet.await_ready(0);
    assert_eq!(fleet.status(0)["nodes"].as_array().unwrap().len(), 3);
    fleet.admin(&["wait"]);
}

#[test]
fn status_fails_if_a_founder_was_put_back_out_of_the_others_reach() {
    let mut fleet = grow_and_restore_the_founder();
    let config = fs::read_to_string(fleet.path(0, "relay.toml")).unwrap();
    fs::write(fleet.path(0, "relay.toml"), config.replace(":7401", ":7409")).unwrap();
    fleet.launch(0);
    (0..3).for_each(|node| fleet.await_ready(node));
    fleet.admin_refuses(&["status"], "disagree on the list of nodes");
    fleet.admin_refuses(&["wait"], "disagree on the list of nodes");
}

#[test]
fn founders_whose_disks_are_emptied_do_not_found_a_second_cluster() {
    let mut fleet = Fleet::start(1, "");
    fleet.end(0, "KILL");
    fs::remove_dir_all(fleet.path(0, "data")).unwrap();
    fleet.launch(0);
    let outcome = eventually("the relay to be ready, or to say that it cannot be", || {
        let (status, why) = fleet.get(0, "/readyz")?;
        (status == 200 || why.contains("no node has a log")).then_some(status)
    });
    assert_eq!(outcome, 503);
}
