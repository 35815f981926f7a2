//! Operators whose folders are out of date, and orders that they abandon.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use hawser_relay::admin::{Operator, Order};
use hawser_relay::federation::{Directory, Member};

use crate::disks::await_status;
use crate::fleet::{Fleet, UNCAPPED, eventually};

/// A second operator's folder, which has these of the first's files.
fn copy(fleet: &Fleet, more: &[&str]) -> PathBuf {
    let folder = fleet.dir.path().join("copy");
    fs::create_dir(&folder).unwrap();
    let mut command = Command::new("cp");
    command.args(["-r", "authority", "operator", "federation.toml"]).args(more).arg(&folder);
    assert!(command.current_dir(&fleet.dir).status().unwrap().success());
    folder
}

fn admin_in(fleet: &Fleet, folder: &Path, args: &[&str]) -> Output {
    let options = ["admin", "--timeout=60s", "--federation", folder.to_str().unwrap()];
    fleet.hawser(&[&options, args].concat())
}

#[track_caller]
fn succeeds(output: Output) {
    assert!(output.status.success(), "{output:?}");
}

fn cut_power_and_start(fleet: &mut Fleet, nodes: usize, started: usize) {
    (0..nodes).for_each(|node| fleet.signal(node, "STOP"));
    (0..nodes).for_each(|node| _ = fleet.end(node, "KILL"));
    (0..started).for_each(|node| fleet.launch(node));
    for node in 0..started {
        let awaited = || fleet.status(node)["awaited"].as_array().unwrap().len();
        eventually("a cold start", || (awaited() == nodes - started).then_some(()));
    }
}

/// Bug S2.
#[test]
fn a_folder_with_a_clashing_spare_can_end_an_outage() {
    let mut fleet = Fleet::start(2, "");
    let folder = copy(&fleet, &["push.key"]);
    succeeds(admin_in(&fleet, &folder, &["certify", &format!("spare,r0,{}", fleet.address(8))]));
    let other = folder.with_extension("2");
    assert!(Command::new("cp").arg("-r").args([&folder, &other]).status().unwrap().success());
    fleet.spare();
    fleet.admin(&["add", "n2"]);
    fleet.admin(&["wait"]);
    fleet.end(1, "KILL");
    fleet.end(0, "KILL");
    fleet.end(2, "KILL");
    [0, 2].into_iter().for_each(|node| fleet.launch(node));
    await_status(&fleet, "hawser admin declare-dead n1\n");
    succeeds(admin_in(&fleet, &other, &["forget", "spare"]));
    assert!(!other.join("nodes/spare").exists(), "bug S20: its keys are deleted too");
    succeeds(admin_in(&fleet, &folder, &["declare-dead", "n1", "--skip-wait"]));
}

#[test]
fn a_folder_with_a_clashing_spare_gives_its_word_to_the_member_that_it_lacks() {
    let mut fleet = Fleet::start(2, UNCAPPED);
    let folder = copy(&fleet, &["push.key"]);
    succeeds(admin_in(&fleet, &folder, &["certify", &format!("spare,r0,{}", fleet.address(8))]));
    fleet.spare();
    fleet.admin(&["add", "n2"]);
    fleet.admin(&["wait"]);
    cut_power_and_start(&mut fleet, 3, 3);
    succeeds(admin_in(&fleet, &folder, &["resume", "--keep-invitations", "--not-members=spare"]));
    fleet.admin(&["wait"]);
}

/// Bug S19.
#[test]
fn a_death_that_waits_is_shown_and_can_be_called_off() {
    let mut fleet = Fleet::start(5, "");
    fleet.admin(&["wait"]);
    cut_power_and_start(&mut fleet, 5, 3);
    let given = fleet.hawser(&["admin", "declare-dead", "n3", "--accept-loss", "--timeout=1s"]);
    assert_eq!(given.status.code(), Some(5), "{given:?}");
    let warnings = String::from_utf8(fleet.hawser(&["admin", "status"]).stderr).unwrap();
    assert!(warnings.contains("n3 has been declared dead"), "{warnings}");
    assert_eq!(fleet.hawser(&["admin", "call-off", "--timeout=1s"]).status.code(), Some(5));
    (3..5).for_each(|node| fleet.launch(node));
    fleet.admin(&["wait"]);
    assert_eq!(fleet.status(0)["nodes"][3]["standing"], "active");
}

/// Bug S8. The folder never hears that the addition was completed.
#[test]
fn members_that_the_folder_does_not_list_yet_are_asked_if_no_other_answers() {
    let mut fleet = Fleet::start(1, "");
    (0..2).for_each(|_| fleet.spare());
    let folder = copy(&fleet, &[]);
    fleet.admin(&["add", "n1", "n2"]);
    fleet.admin(&["wait"]);
    fleet.end(0, "KILL");
    eventually("an answer", || {
        admin_in(&fleet, &folder, &["status"]).status.success().then_some(())
    });
}

/// Bug S16.
#[test]
fn a_folder_takes_up_a_move_although_the_old_admin_address_answers() {
    let fleet = Fleet::start(1, "");
    let directory = Directory::open(fleet.dir.path()).unwrap();
    let node = directory.federation.nodes[0].clone();
    let order = Order::Move(Member { address: fleet.address(7), ..node.clone() });
    let operator = Operator::load(&directory).unwrap();
    eventually("the move", || operator.order::<bool>(&node, &order).unwrap().then_some(()));
    assert_eq!(fleet.invite(&["ada"]).federation.relays[0].address, fleet.address(7));
}

/// Bugs B15 and S17.
#[test]
fn a_folder_without_the_push_key_makes_no_other_and_warns_of_a_node_without_one() {
    let fleet = Fleet::start(1, "");
    let (folder, node) = (copy(&fleet, &[]), format!("n1,r0,{}", fleet.address(1)));
    for (args, is_done) in [(&["enable-push"][..], false), (&["certify", &node], true)] {
        let output = admin_in(&fleet, &folder, args);
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(
            output.status.success() == is_done && said.contains("lacks the push.key"),
            "{said}"
        );
    }
    assert!(!folder.join("push.key").exists());
    fs::copy(fleet.path(0, "push.key"), folder.join("push.key")).unwrap();
    succeeds(admin_in(&fleet, &folder, &["enable-push"]));
}

/// Bug S6.
#[test]
fn an_emptied_node_dials_the_addresses_that_it_had_learned() {
    let mut fleet = Fleet::start(3, "");
    let old = fs::read(fleet.path(0, "federation.toml")).unwrap();
    for (node, place) in [(1, 6), (2, 7)] {
        fleet.admin(&["move", &format!("n{node},{}", fleet.address(place))]);
        fleet.end(node, "TERM");
        fleet.relocate(node, place);
        fleet.launch(node);
        fleet.admin(&["wait"]);
    }
    let learned = || fs::read_to_string(fleet.path(0, "learned/nodes.toml")).unwrap();
    eventually("the list to be saved", || learned().contains(&fleet.address(7)).then_some(()));
    fleet.end(0, "KILL");
    fs::remove_dir_all(fleet.path(0, "data")).unwrap();
    fs::write(fleet.path(0, "federation.toml"), old).unwrap();
    fleet.launch(0);
    fleet.await_ready(0);
}

/// Bug S20.
#[test]
fn an_ipv6_address_needs_brackets_and_an_unwritable_folder_fails_no_change() {
    let fleet = Fleet::start(2, "");
    fleet.admin_refuses(&["certify", "n2,r0,2001:db8::1"], "in brackets");
    // Each write begins with a draft of this name.
    fs::create_dir(fleet.dir.path().join("federation.toml.new")).unwrap();
    assert!(fleet.admin(&["drain", "n1"]).contains("n1 is drained"));
}
