//! The cluster version, with real handshakes and disks.

use std::fs;
use std::path::Path;
use std::process::Command;

use hawser_cluster::*;

use crate::rack::{Rack, Running};

fn restart(rack: &mut Rack, node: usize, newest: u16) -> Result<(), DriverError> {
    rack.stop(node);
    rack.versions.newest = newest;
    rack.start_with(node, rack.authority.issue(&format!("relay-{node}"), true))
}

fn roll(rack: &mut Rack, nodes: &[usize], newest: u16) {
    for node in nodes {
        restart(rack, *node, newest).unwrap();
        rack.settle();
    }
}

/// A cluster whose founders support up to these versions.
fn founded_by(newest: [u16; 3]) -> Rack {
    let mut rack = Rack::new(3);
    (0..3).for_each(|node| restart(&mut rack, node, newest[node]).unwrap());
    rack.settle();
    rack
}

fn versions(rack: &Rack) -> Vec<u16> {
    rack.nodes.iter().flatten().map(|node| node.cluster.version()).collect()
}

/// Asks every node for version 2, and returns their versions once a later entry is applied.
fn try_to_raise(rack: &mut Rack) -> Vec<u16> {
    let count = rack.written[0].len();
    rack.write(format!("before {count}"));
    rack.nodes.iter_mut().flatten().for_each(|node| node.cluster.raise_version(2));
    rack.write(format!("after {count}"));
    rack.settle();
    versions(rack)
}

fn raise(rack: &mut Rack) {
    rack.run_until("the version has risen", |rack| {
        rack.nodes.iter_mut().flatten().for_each(|node| node.cluster.raise_version(2));
        versions(rack).iter().all(|version| *version == 2)
    });
}

fn assert_stops_as_outdated(rack: &mut Rack, node: usize) {
    let (mut node, mut outcome) = (rack.nodes[node].take().unwrap(), Ok(()));
    rack.run_until("the node stops", |_| {
        outcome = node.turn();
        assert!(!node.cluster.serving());
        outcome.is_err()
    });
    assert!(matches!(outcome, Err(DriverError::Outdated(_))), "{outcome:?}");
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

#[test]
fn a_new_cluster_has_the_newest_version_that_all_its_founders_support() {
    assert_eq!(versions(&founded_by([3, 2, 3])), [2, 2, 2]);
}

#[test]
fn the_version_rises_only_when_asked_and_while_every_member_is_up_and_supports_it() {
    let mut rack = founded_by([2, 2, 1]);
    assert_eq!(try_to_raise(&mut rack), [1, 1, 1]);

    roll(&mut rack, &[2], 2);
    rack.write("all are upgraded");
    rack.stop(2);
    rack.run_until("it is missed", |rack| {
        rack.nodes.iter().flatten().all(|node| !node.cluster.is_live(NodeId(2)))
    });
    assert_eq!(try_to_raise(&mut rack), [1, 1]);

    roll(&mut rack, &[2], 1);
    assert_eq!(try_to_raise(&mut rack), [1, 1, 1]);
    roll(&mut rack, &[2], 2);
    raise(&mut rack);
}

/// Node 0 only dials and node 2 is only dialled, so this covers both ends of a handshake.
#[test]
fn an_outdated_node_stops_whatever_its_disk_and_an_upgraded_one_learns_the_version() {
    let mut rack = founded_by([1, 2, 1]);
    rack.write("old");
    let backup = |rack: &Rack, node| rack.dir(node).with_extension("backup");
    for node in [0, 2] {
        rack.stop(node);
        copy(&rack.dir(node), &backup(&rack, node));
        roll(&mut rack, &[node], 2);
    }
    raise(&mut rack);
    rack.write("new");
    rack.trim();

    for (node, is_restored) in [(0, true), (2, false)] {
        assert!(matches!(restart(&mut rack, node, 1), Err(DriverError::Outdated(_))));
        fs::remove_dir_all(rack.dir(node)).unwrap();
        if is_restored {
            copy(&backup(&rack, node), &rack.dir(node));
        }
        restart(&mut rack, node, 1).unwrap();
        assert_stops_as_outdated(&mut rack, node);
        roll(&mut rack, &[node], 2);
        assert_eq!(versions(&rack), [2, 2, 2]);
    }

    // A cold start, from snapshots and one disk that predates the upgrade.
    (0..3).for_each(|node| rack.stop(node));
    fs::remove_dir_all(rack.dir(2)).unwrap();
    copy(&backup(&rack, 2), &rack.dir(2));
    (0..3).for_each(|node| rack.start(node));
    rack.settle();
    assert_eq!(versions(&rack), [2, 2, 2]);
}

#[test]
fn a_node_that_is_rolled_back_while_the_version_is_being_committed_stops() {
    let mut rack = founded_by([2, 2, 1]);
    roll(&mut rack, &[2], 2);
    let last_index = |node: &mut Running| {
        node.driver.flush(&mut node.cluster);
        node.cluster.status().shards[0].last_index
    };
    let mut proposer = None;
    rack.run_until("the version is proposed", |rack| {
        proposer = rack.nodes.iter_mut().flatten().position(|node| {
            let before = last_index(node);
            node.cluster.raise_version(2);
            last_index(node) > before
        });
        proposer.is_some()
    });
    let follower = (proposer.unwrap() + 1) % 3;
    restart(&mut rack, follower, 1).unwrap();
    assert_stops_as_outdated(&mut rack, follower);
    roll(&mut rack, &[follower], 2);
    assert_eq!(versions(&rack), [2, 2, 2]);
}
