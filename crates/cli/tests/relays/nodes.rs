//! Changing the list of nodes, with history that is only in the archive.

use hawser_protocol::wire::notice::Kind;
use hawser_relay::admin::{Operator, Order};
use hawser_relay::federation::Directory;

use crate::disks::await_status;
use crate::fleet::{FORGETFUL, Fleet, eventually};
use crate::history::await_archived;
use crate::member::Member;
use crate::phone::{GROUP, Phone, texts};

/// A cluster of three, and a member who has read none of its history. Moving that takes seconds.
fn three_with_a_past() -> (Fleet, Phone, Vec<String>) {
    let fleet = Fleet::start(3, &format!("{FORGETFUL}seal_kib = 256\nrepair_mib_per_s = 1"));
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    ben.line.socket.close(None).unwrap();
    let said = texts("past", 200, 40_000);
    said.chunks(5).for_each(|some| ana.say(some));
    await_archived(&fleet, 0..3);
    (fleet, ben, said)
}

#[test]
fn history_outlasts_the_first_three_nodes_from_the_moment_that_there_are_nine() {
    let (mut fleet, mut ben, said) = three_with_a_past();
    (3..9).for_each(|_| fleet.spare());
    fleet.admin(&["add", "n3", "n4", "n5", "n6", "n7", "n8"]);
    (0..4).for_each(|node| _ = fleet.end(node, "KILL"));
    ben.reconnect(&fleet, 8);
    assert!(ben.hear(said.len()) == said);
    ben.say(&["and it still takes writes"]);
}

#[test]
fn history_outlasts_a_minority_of_those_that_stay_from_the_moment_that_the_rest_are_removed() {
    let (mut fleet, mut ben, said) = three_with_a_past();
    (3..6).for_each(|_| fleet.spare());
    // Added and removed in one step, so that none of the new three has held anything before.
    fleet.admin(&["replace", "n0", "n3"]);
    fleet.end(0, "KILL");
    fleet.admin(&["add", "n4", "n5"]);
    fleet.admin(&["remove", "n1", "n2"]);
    (1..4).for_each(|node| _ = fleet.end(node, "KILL"));
    ben.reconnect(&fleet, 5);
    assert!(ben.hear(said.len()) == said);
    ben.say(&["and it still takes writes"]);
}

#[test]
fn every_disk_can_be_changed_in_turn_by_an_operator_who_waits() {
    let (mut fleet, mut ben, said) = three_with_a_past();
    for node in 0..3 {
        fleet.end(node, "KILL");
        std::fs::remove_dir_all(fleet.path(node, "data")).unwrap();
        fleet.launch(node);
        fleet.admin(&["wait"]);
    }
    fleet.end(0, "KILL");
    ben.reconnect(&fleet, 2);
    assert!(ben.hear(said.len()) == said);
}

#[test]
fn a_node_that_has_failed_is_replaced_and_one_that_is_drained_comes_back() {
    let mut fleet = Fleet::start(3, "");
    let [mut ana, mut ben] = Phone::crew(&fleet, [1, 1]);
    fleet.admin(&["drain", "n0"]);
    assert!(fleet.get(0, "/readyz").unwrap().1.contains("drained") && fleet.leader(1, GROUP) != 0);
    fleet.admin_refuses(&["drain", "n1", "n2"], "no node would be left");
    fleet.admin(&["add", "n0"]);
    eventually("leadership to return", || (fleet.leader(1, GROUP) == 0).then_some(()));

    fleet.spare();
    fleet.end(3, "KILL");
    fleet.end(2, "KILL");
    fleet.admin_refuses(&["replace", "n2", "n3"], "start n3 first");
    fleet.launch(3);
    eventually("n3", || fleet.get(3, "/healthz"));
    fleet.admin(&["replace", "n2", "n3"]);
    fleet.end(0, "KILL");
    ana.say(&["two of three"]);
    assert_eq!(ben.hear(1), ["two of three"]);
}

#[test]
fn a_replacement_that_would_leave_no_node_to_take_devices_is_refused_before_it_begins() {
    let mut fleet = Fleet::start(3, "");
    (3..6).for_each(|_| fleet.spare());
    let refuses = |fleet: &Fleet, pairs: &[&str]| {
        for mode in [&["--dry-run"][..], &[]] {
            fleet.admin_refuses(&[&["replace"], pairs, mode].concat(), "no node would be left");
        }
        assert_eq!(fleet.status(0)["nodes"].as_array().unwrap().len(), 3);
    };
    let two = ["n0", "n3", "n1", "n4"];
    refuses(&fleet, &[&two[..], &["n2", "n5"]].concat());
    fleet.admin(&["drain", "n2"]);
    refuses(&fleet, &two);
    fleet.admin(&["add", "n2"]);
    fleet.end(2, "KILL");
    let is_down = |asked| fleet.status(asked)["nodes"][2]["live"] == false;
    eventually("the loss to be noticed", || (0..2).all(is_down).then_some(()));
    refuses(&fleet, &two);

    fleet.launch(2);
    fleet.admin(&["wait"]);
    fleet.await_ready(2);
    fleet.admin(&[&["replace"], &two[..]].concat());
    fleet.await_ready(3);
    fleet.admin(&["replace", "n2", "n5"]);
}

#[test]
fn the_last_active_node_can_be_replaced_while_drained_ones_stand_in_for_it() {
    let mut fleet = Fleet::start(3, "");
    fleet.spare();
    fleet.admin(&["drain", "n0", "n1"]);
    fleet.end(2, "KILL");
    (0..2).for_each(|node| fleet.await_ready(node));
    fleet.admin(&["replace", "n2", "n3"]);
}

#[test]
fn drained_nodes_take_devices_until_an_active_one_is_back() {
    let mut fleet = Fleet::start(3, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    fleet.admin(&["drain", "n0", "n1"]);
    ada.ok(&["create", "Quay", "bram"]);
    fleet.end(2, "KILL");
    (0..2).for_each(|node| fleet.await_ready(node));
    ada.ok(&["send", "Quay", "one"]);
    bram.expect("Quay", &["ada: one"]);
    // It would wait for as long as n2 is down.
    fleet.admin_refuses(&["drain", "n0"], "no node would be left");

    fleet.launch(2);
    fleet.admin(&["wait"]);
    fleet.admin(&["drain", "n0", "n1"]);
    eventually("n0 to be drained", || {
        fleet.get(0, "/readyz").filter(|it| it.1.contains("drained"))
    });
}

#[test]
fn a_device_learns_of_new_relays_and_outlives_all_that_it_was_invited_to() {
    let mut fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    let watching = bram.spawn(&["read", "Quay", "--follow"]);
    fleet.spare();
    assert_eq!(fleet.invite(&["early"]).federation.relays.len(), 1);
    fleet.admin(&["add", "n1"]);
    ada.ok(&["send", "Quay", "one"]);
    fleet.admin(&["remove", "n0"]);
    fleet.end(0, "KILL");
    ada.ok(&["send", "Quay", "two"]);
    assert_eq!(watching.next_messages(2), ["ada: one", "ada: two"]);
    assert_eq!(fleet.invite(&["late"]).federation.relays[0].name, "n1");
}

#[test]
fn devices_are_told_of_a_joining_relay_as_a_last_resort() {
    let mut fleet = Fleet::start(1, "");
    let [mut ana] = Phone::crew(&fleet, [0]);
    fleet.spare();
    fleet.admin(&["add", "n1"]);
    let first = std::iter::from_fn(|| ana.line.wait()).find_map(|notice| match notice {
        Kind::Relays(list) => Some(list.relays),
        _ => None,
    });
    let mut known = fleet.invite(&["late"]).federation;
    known.relays.clear();
    known.learn_relays(&first.unwrap());
    let known = known.relays.iter().map(|relay| (relay.name.as_str(), relay.retired));
    assert_eq!(Vec::from_iter(known), [("n0", false), ("n1", true)]);
}

#[test]
fn a_relay_that_is_stopping_names_the_others_before_it_turns_its_devices_away() {
    let mut fleet = Fleet::start(3, "");
    let [mut ana] = Phone::crew(&fleet, [1]);
    fleet.admin(&["drain", "n2"]);
    assert!(fleet.end(1, "TERM").success());
    let lists = std::iter::from_fn(|| ana.line.wait()).filter_map(|notice| match notice {
        Kind::Relays(list) => Some(Vec::from_iter(list.relays.into_iter().map(|it| it.name))),
        _ => None,
    });
    assert_eq!(Vec::from_iter(lists), [vec!["n0", "n1"], vec!["n0"]]);
}

/// Bug N166. The new nodes are down, so nothing can be archived while they are joining.
#[test]
fn status_fails_until_a_change_that_the_cluster_called_off_is_acknowledged() {
    let fleet = Fleet::start(1, "[archive]\nseal_kib = 64\nbacklog_mib = 1");
    let [mut ana, _] = Phone::crew(&fleet, [0, 0]);
    fleet.admin(&[
        "certify",
        &format!("n1,r0,{}", fleet.address(1)),
        &format!("n2,r0,{}", fleet.address(2)),
    ]);
    let directory = Directory::open(fleet.dir.path()).unwrap();
    let nodes = &directory.federation.nodes;
    let add = Order::Since(1, nodes[1..].iter().cloned().map(Order::Add).collect());
    Operator::load(&directory).unwrap().order::<bool>(&nodes[0], &add).unwrap();
    await_status(&fleet, "files wait");

    // The backlog is then over half full, and the call-off waits only for its 30 s.
    ana.say(&texts("meanwhile", 20, 40_000));
    await_status(&fleet, "Writes   will stop if one more node is lost");
    fleet.admin_refuses(&["status"], "CALLED OFF the addition or removal of n1, n2");
    assert!(fleet.admin(&["acknowledge-call-off"]).contains("n1, n2"));
    fleet.admin(&["status"]);
}
