//! Calling off an order that a leader logged as it lost its majority.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use hawser_relay::admin::{Operator, Order};
use hawser_relay::federation::{Directory, Member};

use crate::fleet::{Fleet, HAWSER, eventually};

/// Starts `call-off`, and returns once it has told the nodes that are up.
fn begin_call_off(fleet: &Fleet) -> Child {
    let mut command = Command::new(HAWSER);
    command.args(["admin", "call-off"]).env("HAWSER_FEDERATION", fleet.dir.path());
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(child.stderr.as_mut().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().starts_with("Waiting")));
    child
}

/// Promise D103. Shard 0's leader is given the order just as the only other node dies.
fn is_withdrawn(mut fleet: Fleet, order: impl FnOnce(Member) -> Order) {
    let entry = |fleet: &Fleet| {
        let node = fleet.status(0)["nodes"][1].take();
        let saved = Directory::open(fleet.dir.path()).unwrap().federation.nodes.remove(1);
        (node["standing"].clone(), node["entry"].clone(), saved)
    };
    let (before, directory) = (entry(&fleet), Directory::open(fleet.dir.path()).unwrap());
    let (operator, nodes) = (Operator::load(&directory).unwrap(), &directory.federation.nodes);
    let leader = usize::from(fleet.status(0)["shards"][0]["leader"] == "n1");
    fleet.end(1 - leader, "KILL");
    assert!(!operator.order::<bool>(&nodes[leader], &order(nodes[1].clone())).unwrap());

    // Like any command, it can be interrupted and repeated.
    let mut first = begin_call_off(&fleet);
    first.kill().and_then(|()| first.wait()).unwrap();
    let mut second = begin_call_off(&fleet);
    fleet.launch(1 - leader);
    eventually("the command to end", || second.try_wait().unwrap());
    let output = second.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    fleet.admin(&["wait"]);
    assert_eq!(entry(&fleet), before);
}

/// Bug K20. The drain is on record, and a node that has not heard so is given it again.
#[test]
fn a_drain_that_was_on_record_before_the_call_off_began_is_left_as_it_is() {
    let mut fleet = Fleet::start(3, "");
    fleet.admin(&["wait"]);
    fleet.end(2, "KILL");
    fleet.admin(&["drain", "n1"]);
    (0..2).for_each(|node| fleet.signal(node, "STOP"));
    fleet.launch(2);
    assert_eq!(fleet.status(2)["nodes"][1]["standing"], "active");
    let directory = Directory::open(fleet.dir.path()).unwrap();
    let (operator, nodes) = (Operator::load(&directory).unwrap(), &directory.federation.nodes);
    assert!(!operator.order::<bool>(&nodes[2], &Order::Drain(nodes[1].uid)).unwrap());

    let mut command = begin_call_off(&fleet);
    (0..2).for_each(|node| fleet.signal(node, "CONT"));
    eventually("the command to end", || command.try_wait().unwrap());
    let output = command.wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("too late for n1"), "{output:?}");
    assert_eq!(fleet.status(0)["nodes"][1]["standing"], "draining");
}

#[test]
fn a_move_that_a_leader_has_logged_is_withdrawn() {
    let fleet = Fleet::start(2, "");
    let address = fleet.address(7);
    is_withdrawn(fleet, |node| Order::Move(Member { address, ..node }));
}

#[test]
fn a_drain_that_a_leader_has_logged_is_withdrawn() {
    is_withdrawn(Fleet::start(2, ""), |node| Order::Drain(node.uid));
}

#[test]
fn the_end_of_a_drain_that_a_leader_has_logged_is_withdrawn() {
    let fleet = Fleet::start(2, "");
    fleet.admin(&["drain", "n1"]);
    is_withdrawn(fleet, Order::Add);
}
