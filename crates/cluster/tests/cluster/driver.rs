//! The real driver: files, sockets and certificates.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_cluster::*;

use crate::rack::{Authority, Rack};

fn log_file(rack: &Rack, node: usize) -> PathBuf {
    let files = fs::read_dir(rack.dir(node).join("log/entries")).unwrap();
    let files = files.map(|file| file.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|it| it == "raftlog")).max().unwrap()
}

/// Flips a bit in the first place that a file holds `text`.
fn rot(path: PathBuf, text: &[u8]) {
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.windows(text.len()).position(|window| window == text).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn one_node_alone_keeps_its_entries_across_restarts() {
    let mut rack = Rack::serving(1);
    rack.write("before the snapshot");
    rack.trim();
    rack.write("after it");
    for round in 0..2 {
        rack.stop(0);
        rack.start(0);
        rack.write(format!("restart {round}"));
        rack.settle();
    }
}

#[test]
fn each_node_in_turn_restarts_and_then_all_at_once() {
    let mut rack = Rack::serving(3);
    for node in 0..3 {
        rack.stop(node);
        rack.write(format!("without {node}"));
        rack.start(node);
        rack.settle();
    }
    (0..3).for_each(|node| rack.stop(node));
    (0..3).for_each(|node| rack.start(node));
    rack.write("after the power cut");
    rack.settle();
}

#[test]
fn dials_that_are_never_answered_are_made_again_and_founding_follows() {
    let mut rack = Rack::new(3);
    let (mute, mut held) = (TcpListener::bind(rack.address(2)).unwrap(), Vec::new());
    mute.set_nonblocking(true).unwrap();
    (0..2).for_each(|node| rack.start(node));
    // Each of two nodes dials two lanes.
    rack.run_until("all four have been dialled again", |_| {
        held.extend(mute.accept());
        held.len() >= 8
    });
    drop(mute);
    rack.start(2);
    rack.write("founded");
    rack.settle();
}

#[test]
fn a_peers_snapshot_replaces_an_old_log_and_survives_a_restart() {
    let mut rack = Rack::serving(3);
    rack.write("seen by all");
    rack.settle();
    rack.stop(2);
    rack.write(vec![b'x'; 3 << 20]);
    rack.trim();
    rack.write("after the snapshot");
    for _ in 0..2 {
        rack.start(2);
        rack.settle();
        assert_eq!(rack.node(2).restores, 2);
        rack.stop(2);
    }
    assert!(!rack.dir(2).join("damaged").exists());
}

#[test]
fn the_direct_lane_passes_the_cluster_by_and_is_dialled_again_after_a_restart() {
    let mut rack = Rack::serving(3);
    let mut near = rack.node(0).driver.open_direct_lane().unwrap();
    let answers = |answers| hawser_cluster::Datagrams { answers, requests: Vec::new() };
    for round in 0..2 {
        let mut far = rack.node(1).driver.open_direct_lane().unwrap();
        let datagram = Bytes::from(vec![round; 1 << 20]);
        rack.run_until("a datagram has been echoed", |_| {
            near.sender().send(answers(vec![(NodeId(1), datagram.clone())]));
            // This also ends the wait of its turn.
            far.sender().send(answers(vec![(NodeId(2), "not connected".into())]));
            let received = far.turn().unwrap();
            far.sender().send(answers(received));
            near.turn().unwrap().contains(&(NodeId(1), datagram.clone()))
        });
        assert!(rack.node(1).received.is_empty());
        rack.stop(1);
        rack.start(1);
    }
}

#[test]
fn the_largest_entries_and_datagrams_arrive() {
    let mut rack = Rack::serving(3);
    rack.write(vec![7; 16 << 20]);
    rack.settle();
    let sent: Vec<Bytes> = vec!["small".into(), vec![8; 5 << 20].into(), "last".into()];
    for bytes in &sent {
        rack.node(0).cluster.send(NodeId(1), Lane::Bulk, bytes.clone()).unwrap();
    }
    rack.run_until("the datagrams arrive", |rack| rack.node(1).received == sent);
}

#[test]
fn a_torn_tail_is_cut_off_and_the_log_kept() {
    let mut rack = Rack::serving(1);
    rack.write("kept");
    rack.stop(0);
    let mut file = fs::File::options().append(true).open(log_file(&rack, 0)).unwrap();
    file.write_all(&[0x5a; 100]).unwrap();
    rack.start(0);
    rack.settle();
    assert!(!rack.dir(0).join("damaged").exists());
}

#[test]
fn a_log_with_a_rotten_entry_record_or_snapshot_is_set_aside() {
    let mut rack = Rack::serving(3);
    rack.write("in the snapshot");
    rack.trim();
    rack.write("in the log");
    rack.write("and more");
    rack.settle();
    for node in 0..3 {
        rack.stop(node);
        let snapshot = fs::read_dir(rack.dir(node).join("log/snapshots")).unwrap().next();
        match node {
            0 => rot(log_file(&rack, node), b"in the log"),
            1 => rot(log_file(&rack, node), b"state"),
            _ => rot(snapshot.unwrap().unwrap().path(), b"in the snapshot"),
        }
        rack.start(node);
        assert!(rack.dir(node).join("damaged").exists(), "node {node}");
        rack.settle();
    }
}

/// Bug YA1.
#[test]
fn a_damaged_log_does_not_replace_one_that_was_set_aside_before() {
    let mut rack = Rack::serving(3);
    let places = ["damaged", "damaged/log", "damaged/log-2"];
    for place in places {
        rack.write(place);
        rack.write("and more");
        rack.settle();
        rack.stop(0);
        fs::write(rack.dir(0).join("log/identity"), place).unwrap();
        rack.start(0);
        rack.settle();
    }
    let kept = places.map(|it| fs::read_to_string(rack.dir(0).join(it).join("identity")).unwrap());
    assert_eq!(kept, places);
}

/// Bug SC7.
#[test]
fn damage_to_a_log_does_not_delete_a_history_that_was_set_aside() {
    let mut rack = Rack::serving(3);
    rack.write("in the log");
    rack.write("and more");
    rack.settle();
    rack.stop(0);
    let kept = rack.dir(0).join("damaged/diverged-1/archive");
    fs::create_dir_all(&kept).unwrap();
    rot(log_file(&rack, 0), b"in the log");
    rack.start(0);
    assert!(kept.exists());
    assert!(rack.dir(0).join("damaged/log/entries").exists());
    rack.settle();
}

#[test]
fn a_lone_node_with_a_damaged_log_does_not_found_a_new_cluster() {
    let mut rack = Rack::serving(1);
    rack.write("precious");
    rack.write("more");
    rack.stop(0);
    rot(log_file(&rack, 0), b"precious");
    rack.start(0);
    let until = Instant::now() + Duration::from_secs(1);
    rack.run_until("a second has passed", |_| Instant::now() > until);
    assert_eq!(rack.node(0).cluster.status().cold_start, Some(ColdStart::Unfounded));
}

#[test]
fn another_nodes_directory_is_refused_and_left_alone() {
    let mut rack = Rack::new(2);
    rack.start(0);
    rack.stop(0);
    fs::rename(rack.dir(0), rack.dir(1)).unwrap();
    let error = rack.start_with(1, rack.authority.issue("relay-1", true)).unwrap_err();
    assert!(error.to_string().contains("it is for format 9, node 0 (uid "), "{error}");
    assert!(!rack.dir(1).join("damaged").exists());
}

#[test]
fn a_directory_of_format_6_is_opened_and_marked_so_that_its_release_refuses_it() {
    let mut rack = Rack::new(2);
    rack.start(0);
    rack.stop(0);
    let path = rack.dir(0).join("log/identity");
    let text = fs::read_to_string(&path).unwrap();
    let line = format!("format 6,{}", text.lines().next().unwrap().split_once(',').unwrap().1);
    fs::write(&path, format!("{line}\n{:08x}\n", crc32fast::hash(line.as_bytes()))).unwrap();
    // An earlier attempt was killed.
    fs::write(path.with_extension("new"), "form").unwrap();
    rack.start(0);
    assert_eq!(fs::read_to_string(&path).unwrap(), text);
}

/// In that format the keys of the writes that replaced entries were reused, so a sound log could look damaged.
#[test]
fn a_directory_of_format_5_is_refused_and_not_set_aside() {
    let mut rack = Rack::new(2);
    rack.start(0);
    rack.stop(0);
    let path = rack.dir(0).join("log/identity");
    let text = fs::read_to_string(&path).unwrap();
    let line = format!("format 5,{}", text.lines().next().unwrap().split_once(',').unwrap().1);
    fs::write(&path, format!("{line}\n{:08x}\n", crc32fast::hash(line.as_bytes()))).unwrap();
    let error = rack.start_with(0, rack.authority.issue("relay-0", true)).unwrap_err();
    assert!(error.to_string().contains("it is for format 5, "), "{error}");
    assert!(!rack.dir(0).join("damaged").exists());
}

#[test]
fn a_disk_that_refuses_a_write_takes_its_node_out() {
    let mut rack = Rack::serving(3);
    rack.write("first");
    rack.settle();
    fs::remove_dir_all(rack.dir(0).join("log/snapshots")).unwrap();
    let mut node = rack.nodes[0].take().unwrap();
    node.cluster.save_snapshot(ShardId(0), node.applied[0], "first".into());
    let mut outcome = Ok(());
    rack.run_until("the node fails", |_| {
        outcome = node.turn();
        outcome.is_err()
    });
    assert!(matches!(outcome, Err(DriverError::Disk(DiskError::Failed(_)))));
    assert!(!node.cluster.serving());
    rack.write("second");
    rack.settle();
}

/// Opening a pipe that nobody reads hangs, as a sync on a dying disk may.
#[test]
fn a_node_whose_disk_has_failed_ends_without_waiting_for_a_hung_write() {
    let mut rack = Rack::serving(1);
    rack.write("first");
    let draft = rack.dir(0).join("log/snapshots/draft");
    rustix::fs::mkfifoat(rustix::fs::CWD, draft, 0o600.into()).unwrap();
    let mut node = rack.nodes[0].take().unwrap();
    node.cluster.save_snapshot(ShardId(0), node.applied[0], "first".into());
    node.turn().unwrap();
    let failure = Done::Failed(DiskError::Failed("a write has taken a minute".into()));
    node.cluster.handle_done(Instant::now(), failure);
    assert!(node.turn().is_err());

    let ending = std::thread::spawn(move || drop(node.driver));
    rack.run_until("the driver has ended", |_| ending.is_finished());
}

#[test]
fn a_log_that_cannot_grow_takes_its_node_out() {
    let mut rack = Rack::serving(1);
    rack.write("first");
    // The open file still takes writes, but the next one cannot be made.
    fs::remove_dir_all(rack.dir(0).join("log/entries")).unwrap();
    let (mut node, mut outcome) = (rack.nodes[0].take().unwrap(), Ok(()));
    rack.run_until("the node fails", |_| {
        if node.cluster.uncommitted_bytes(ShardId(0)) == 0 {
            let _ = node.cluster.propose(ShardId(0), vec![1; 8 << 20].into());
        }
        outcome = node.turn();
        outcome.is_err()
    });
    assert!(matches!(outcome, Err(DriverError::Disk(DiskError::Failed(_)))));
    assert_eq!(node.cluster.propose(ShardId(0), "more".into()), Err(ProposeError::NotLeading));
}

#[test]
fn a_peer_that_is_two_releases_ahead_gets_no_link() {
    let mut rack = Rack::serving(3);
    let is_cut_off =
        |rack: &mut Rack| [0, 2].iter().all(|node| !rack.node(*node).cluster.is_live(NodeId(1)));
    rack.stop(1);
    rack.run_until("it is missed", is_cut_off);
    rack.newest_version += 2;
    rack.start(1);
    let until = Instant::now() + Duration::from_millis(1200);
    rack.run_until("it has had its chance", |rack| {
        assert!(is_cut_off(rack));
        Instant::now() > until
    });
    rack.stop(1);
    rack.newest_version -= 1;
    rack.start(1);
    rack.settle();
}

/// Node 1 both dials and is dialled, so this covers both ends of a connection.
#[test]
fn only_the_named_nodes_own_certificate_gets_in() {
    let mut rack = Rack::serving(3);
    let mut foreign = Authority::new().issue("relay-1", true);
    foreign.authorities = rack.authority.issue("any", true).authorities;
    let device = rack.authority.issue("relay-1", false);
    let other_node = rack.authority.issue("relay-0", true);
    for tls in [foreign, device, other_node] {
        rack.stop(1);
        rack.run_until("it is missed", |rack| {
            [0, 2].iter().all(|node| !rack.node(*node).cluster.is_live(NodeId(1)))
        });
        rack.start_with(1, tls).unwrap();
        TcpStream::connect(rack.address(2)).unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        let until = Instant::now() + Duration::from_millis(1200);
        rack.run_until("it has had its chance", |rack| {
            assert!([0, 2].iter().all(|node| !rack.node(*node).cluster.is_live(NodeId(1))));
            Instant::now() > until
        });
    }
    rack.stop(1);
    rack.start(1);
    rack.settle();
}

/// A thief starts a removed node from an old disk, and has it add a node 3 under another name of
/// the same certificate. Node 0 then starts without a leader, as node 1 is still down.
#[test]
fn a_removed_nodes_certificate_introduces_no_list_under_another_id() {
    let mut rack = Rack::new(4);
    let accomplice = rack.config.nodes.pop().unwrap();
    (0..3).for_each(|node| rack.start(node));
    rack.settle();
    let change = |rack: &mut Rack, at: usize, change, id, standing| {
        rack.node(at).cluster.change_nodes(change).unwrap();
        rack.run_until("the change is made", |rack| {
            rack.nodes.iter_mut().flatten().for_each(|node| node.cluster.complete_changes());
            rack.node(at).cluster.standing(NodeId(id)) == Some(standing)
        });
    };
    rack.stop(2);
    change(&mut rack, 0, Change::Remove(NodeId(2)), 2, NodeState::Removed);
    rack.write("after the removal");
    rack.write("and after that is known to be committed");
    rack.settle();
    (0..2).for_each(|node| rack.stop(node));

    rack.start(2);
    rack.node(2).cluster.change_nodes(Change::DeclareDead(NodeId(1))).unwrap();
    change(&mut rack, 2, Change::DeclareDead(NodeId(0)), 0, NodeState::Dead);
    rack.config.nodes.push(accomplice.clone());
    rack.start_with(3, rack.authority.issue_for(&["relay-2", "relay-3"], true)).unwrap();
    change(&mut rack, 2, Change::Add(accomplice), 3, NodeState::Active);
    change(&mut rack, 2, Change::Remove(NodeId(2)), 2, NodeState::Removed);
    rack.run_until("it is alone", |rack| rack.node(3).cluster.status().nodes[2].votes == 0);
    rack.stop(2);

    let accomplice = rack.config.nodes.pop().unwrap();
    rack.start(0);
    let is_believed =
        |rack: &mut Rack| rack.node(0).cluster.standing(NodeId(0)) == Some(NodeState::Dead);
    let until = Instant::now() + Duration::from_secs(4);
    rack.run_until("it has had its chance", |_| Instant::now() > until);
    assert!(!is_believed(&mut rack));

    // Only the certificate stood in the way.
    rack.config.nodes.push(accomplice);
    rack.stop(3);
    rack.start(3);
    rack.run_until("a certificate that was never a member's is believed", is_believed);
}

/// Passes on one direction of a connection. Once that has carried a megabyte, both directions drop
/// everything and report nothing, as a firewall does that has forgotten a connection.
fn forward(mut from: TcpStream, mut to: TcpStream, is_dead: Arc<AtomicBool>) {
    std::thread::spawn(move || {
        let (mut buffer, mut total) = ([0; 16 << 10], 0);
        while let Ok(count @ 1..) = from.read(&mut buffer) {
            total += count;
            if !is_dead.fetch_or(total > 1 << 20, Relaxed) {
                _ = to.write_all(&buffer[..count]);
            }
        }
        if !is_dead.load(Relaxed) {
            _ = to.shutdown(std::net::Shutdown::Both);
        }
    });
}

#[test]
fn a_bulk_lane_that_dies_silently_beside_a_sound_log_lane_is_dialled_again() {
    let (mut rack, firewall) = (Rack::new(2), TcpListener::bind("127.0.0.1:0").unwrap());
    firewall.set_nonblocking(true).unwrap();
    rack.dial.insert("relay-1".into(), firewall.local_addr().unwrap().to_string());
    (0..2).for_each(|node| rack.start(node));
    let mut deaths = Vec::new();
    rack.run_until("a datagram has arrived since the bulk lane died", |rack| {
        while let Ok((near, _)) = firewall.accept() {
            let (far, is_dead) = (TcpStream::connect(rack.address(1)).unwrap(), Arc::default());
            forward(near.try_clone().unwrap(), far.try_clone().unwrap(), Arc::clone(&is_dead));
            forward(far, near, Arc::clone(&is_dead));
            deaths.push(is_dead);
        }
        let (has_died, sender) = (deaths.iter().any(|it| it.load(Relaxed)), rack.node(1));
        if sender.cluster.serving() && sender.cluster.queued_bytes(NodeId(0), Lane::Bulk) == 0 {
            let bytes = if has_died { "after".into() } else { vec![0; 64 << 10].into() };
            _ = sender.cluster.send(NodeId(0), Lane::Bulk, bytes);
        }
        rack.node(0).received.last().is_some_and(|it| it == "after")
    });
}
