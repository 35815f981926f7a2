//! What history costs in disk, and what bounds the log.

use std::fs;
use std::ops::Range;
use std::time::Instant;

use hawser_protocol::wire::{Ping, Reason, notice::Kind};
use rand::seq::SliceRandom;

use crate::disks::await_status;
use crate::fleet::{FORGETFUL, Fleet, eventually};
use crate::phone::{GROUP, Phone, texts};

fn has_stored_all(fleet: &Fleet, node: usize) -> bool {
    ["archive_unsettled_shards", "archive_unstored_bytes"].map(|it| fleet.metric(node, it))
        == [0; 2]
}

/// Waits until these nodes have all of the group in the archive, and next to none in the log.
pub(crate) fn await_archived(fleet: &Fleet, nodes: Range<usize>) {
    for node in nodes {
        eventually("history to leave the log", || {
            let shard = fleet.shard(node, GROUP);
            let kept = (shard["applied"].as_u64()? + 1) - shard["first_index"].as_u64()?;
            (kept < 20 && has_stored_all(fleet, node)).then_some(())
        });
    }
}

/// Stores a history, reads it from a random bare majority, and returns the disk that a byte took.
fn store_and_lose_a_minority(nodes: usize, messages: usize) -> f64 {
    let tables = FORGETFUL.replace("snapshot_kib = 1", "snapshot_kib = 1024");
    let mut fleet = Fleet::init_in(nodes, 3, &tables).launched();
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    ben.line.socket.close(None).unwrap();
    let said = texts("line", messages, 1000);
    said.chunks(500).for_each(|some| ana.say(some));
    for node in 0..nodes {
        let done = |name| fleet.metric(node, name) == 0;
        let names =
            ["archive_unstored_bytes", "archive_lacking_fragments", "archive_unsettled_shards"];
        eventually("the archive", || names.into_iter().all(done).then_some(()));
    }
    let ciphertext = messages * ana.seal(&said[0]).ciphertext.len();
    let disk: u64 = (0..nodes).map(|node| fleet.disk_bytes(node, "archive")).sum();

    let mut order: Vec<_> = (0..nodes).collect();
    order.shuffle(&mut rand::rng());
    let (lost, left) = order.split_at((nodes - 1) / 2);
    lost.iter().for_each(|node| _ = fleet.end(*node, "KILL"));
    let began = Instant::now();
    ben.reconnect(&fleet, left[0]);
    assert!(ben.hear(messages) == said, "after losing {lost:?}");
    assert!(fleet.metric(left[0], "archive_waited_reads_total") > 0);
    let (cost, took) = (disk as f64 / ciphertext as f64, began.elapsed());
    println!(
        "{ciphertext} bytes at {cost:.2} a byte, read from {} nodes in {took:.1?}",
        left.len()
    );
    ben.say(&["and it still takes writes"]);
    cost
}

#[test]
fn five_nodes_of_nine_yield_all_history() {
    assert!(store_and_lose_a_minority(9, 10_000) < 3.5);
}

#[test]
fn two_nodes_of_five_may_be_lost_the_moment_that_two_emptied_ones_are_ready() {
    let mut fleet = Fleet::start(5, &format!("{FORGETFUL}seal_kib = 64\nrepair_mib_per_s = 1"));
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    ben.line.socket.close(None).unwrap();
    let said = texts("line", 30, 50_000);
    said.chunks(2).for_each(|some| ana.say(some));
    await_archived(&fleet, 0..5);

    for node in [0, 1] {
        fleet.end(node, "KILL");
        fs::remove_dir_all(fleet.path(node, "data")).unwrap();
        fleet.launch(node);
    }
    [0, 1].into_iter().for_each(|node| fleet.await_ready(node));
    [2, 3].into_iter().for_each(|node| _ = fleet.end(node, "KILL"));
    ben.reconnect(&fleet, 0);
    assert!(ben.hear(said.len()) == said);
}

/// It can store no fragment, so its rebuild stands still.
#[test]
fn an_emptied_node_votes_and_serves_all_history_before_it_is_ready() {
    let mut fleet = Fleet::start(3, &format!("{FORGETFUL}seal_kib = 64"));
    let [mut ana, mut ben] = Phone::crew(&fleet, [1, 0]);
    ben.line.socket.close(None).unwrap();
    let said = texts("line", 30, 50_000);
    said.chunks(2).for_each(|some| ana.say(some));
    await_archived(&fleet, 0..3);

    fleet.end(0, "KILL");
    fs::remove_dir_all(fleet.path(0, "data")).unwrap();
    (1..3).for_each(|node| fleet.signal(node, "STOP"));
    fleet.launch(0);
    eventually("it to start", || fleet.get(0, "/healthz"));
    fs::remove_dir(fleet.path(0, "data/archive/incoming")).unwrap();
    (1..3).for_each(|node| fleet.signal(node, "CONT"));
    eventually("it to serve", || (fleet.status(0)["serving"] == true).then_some(()));
    fleet.end(2, "KILL");
    ana.reconnect(&fleet, 1);
    ana.say(&["this needs its vote"]);
    ben.reconnect(&fleet, 0);
    assert!(ben.hear(said.len() + 1)[..said.len()] == said);
    assert_eq!(fleet.get(0, "/readyz").unwrap().0, 503);
    assert_eq!(fleet.hawser(&["admin", "wait", "--timeout=1s"]).status.code(), Some(5));
}

#[test]
#[ignore = "it needs a large machine"]
fn twenty_one_nodes_of_forty_yield_all_history_at_under_three_bytes_a_byte() {
    assert!(store_and_lose_a_minority(40, 200_000) <= 3.0);
}

#[test]
fn a_stalled_archive_stops_the_log_from_growing_and_loses_nothing() {
    let fleet = Fleet::start(3, &format!("{FORGETFUL}seal_kib = 128\nbacklog_mib = 1"));
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    let incoming = |node| fleet.path(node, "data/archive/incoming");
    for node in [1, 2] {
        eventually("a broken disk", || fs::remove_dir(incoming(node)).ok());
    }
    let said = texts("line", 60, 50_000);
    ana.say(&said[..10]);
    let is_refused = |notice: &Kind| match notice {
        Kind::Record(_) => Some(false),
        Kind::Refusal(it) if it.reason() == Reason::Overloaded => Some(true),
        _ => None,
    };
    // What is not yet committed is not counted, so go no faster than the log.
    let mut refused = false;
    for (sent, text) in said.iter().enumerate().skip(10) {
        ana.post(&[text]);
        refused = refused || ana.ask(Ping {}, is_refused);
        assert!(sent >= 18 || !refused, "refused with the backlog under its limit");
    }
    assert!(refused);
    eventually("another refusal", || ana.ask(Ping {}, is_refused).then_some(()));
    let leader = fleet.leader(0, GROUP);
    assert!(fleet.metric(leader, "backlog_refusals_total") > 0);
    assert!(fleet.metric(leader, "archive_unstored_bytes") < 2 << 20);
    assert!(fleet.metric(1, "archive_disk_faults_total") > 0);
    await_status(&fleet, "Writes   STOPPED: archiving has stalled");

    [1, 2].into_iter().for_each(|node| fs::create_dir(incoming(node)).unwrap());
    ana.say(&[""; 0]);
    assert!(ben.hear(said.len()) == said);
    await_status(&fleet, "Writes   go on if 1 more");
}

#[test]
fn the_log_and_the_caches_stay_within_their_sizes_under_sustained_load() {
    const MIB: u64 = 1 << 20;
    let limits = "[limits]\npage_cache_mib = 2\nrequest_kib_per_s = 999999";
    let archive = "[archive]\nseal_kib = 2048\nrecent_mib = 8\ncache_mib = 4\nbacklog_mib = 16";
    let fleet = Fleet::start(
        1,
        &format!("{limits}\n[cluster]\nsnapshot_kib = 2048\ntrim_delay_s = 0\n{archive}"),
    );
    let [mut ana] = Phone::crew(&fleet, [0]);
    let (batch, mut most_resident) = (texts("line", 20, 100_000), 0);
    for _ in 0..200 {
        ana.say(&batch);
        assert!(fleet.metric(0, "archive_cache_bytes") <= 12 * MIB);
        assert!(fleet.metric(0, "archive_unstored_bytes") <= 20 * MIB);
        most_resident = most_resident.max(fleet.metric(0, "resident_bytes"));
    }
    println!("400 MB passed through {} MiB of memory", most_resident / MIB);
    assert!(most_resident < 200 * MIB);
    eventually("the log's files to go", || (fleet.disk_bytes(0, "log") < 100 * MIB).then_some(()));
    assert!(fleet.disk_bytes(0, "archive") > 390_000_000);
}
