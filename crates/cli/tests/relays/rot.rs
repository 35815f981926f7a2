//! Damage in a log's files, which its engine meets with an error of the disk's, or a panic.

use std::fs;
use std::path::PathBuf;

use crate::fleet::{Fleet, eventually};
use crate::phone::{Phone, texts};

/// The length of a `.raftlog` file's header.
const HEADER_BYTES: usize = 69;

fn log_file(fleet: &Fleet, node: usize, number: u64) -> PathBuf {
    fleet.path(node, &format!("data/log/log/entries/{number:016}.raftlog"))
}

/// Restarts a node on a second file, as if it had filled its first.
fn rotate(fleet: &mut Fleet, node: usize) {
    assert!(fleet.end(node, "TERM").success());
    let first = fs::read(log_file(fleet, node, 1)).unwrap();
    fs::write(log_file(fleet, node, 2), &first[..HEADER_BYTES]).unwrap();
    fleet.launch(node);
    fleet.admin(&["wait"]);
}

/// Where each record begins, and whether it holds entries.
fn records(file: &[u8]) -> Vec<(usize, bool)> {
    let word = |at: usize| u64::from_be_bytes(file[at..at + 8].try_into().unwrap()) as usize;
    let next = |at: &usize| {
        Some(at + (word(*at) >> 8)).filter(|next| *next < file.len() && word(*next) != 0)
    };
    std::iter::successors(Some(HEADER_BYTES), next).map(|at| (at, word(at + 8) > 16)).collect()
}

/// Flips a bit in the first file's last entries, and makes them the end of the file.
fn flip_last_entries(fleet: &Fleet, node: usize) {
    let mut file = fs::read(log_file(fleet, node, 1)).unwrap();
    let records = records(&file);
    let last = records.iter().rposition(|(_, has_entries)| *has_entries).unwrap();
    file.truncate(records.get(last + 1).map_or(file.len(), |(at, _)| *at));
    file[records[last].0 + 20] ^= 4;
    fs::write(log_file(fleet, node, 1), file).unwrap();
}

/// Takes out records from among the last ten that have entries, which leaves a hole in a shard.
fn make_hole(fleet: &Fleet, node: usize) {
    let mut file = fs::read(log_file(fleet, node, 2)).unwrap();
    let starts = Vec::from_iter(records(&file).into_iter().rev().filter(|it| it.1).map(|it| it.0));
    file.drain(starts[8]..starts[4]);
    fs::write(log_file(fleet, node, 2), file).unwrap();
}

fn recovers_from(damage: fn(&Fleet, usize), reason: &str) {
    let mut fleet = Fleet::start(3, "");
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 0]);
    ben.line.socket.close(None).unwrap();
    let said = texts("line", 60, 100);
    ana.say(&said[..50]);
    rotate(&mut fleet, 1);
    // Only n0 and n1 acknowledge these, so each is in a record of its own.
    fleet.end(2, "KILL");
    said[50..].chunks(1).for_each(|line| ana.say(line));
    (0..2).for_each(|node| _ = fleet.end(node, "KILL"));
    damage(&fleet, 1);

    // The damaged node runs, but does not make a majority with the one that is behind.
    (1..3).for_each(|node| fleet.launch(node));
    for node in 1..3 {
        let waits = |(code, why): &(u16, String)| *code == 503 && why.contains("waiting for n0,");
        eventually("a cold start", || fleet.get(node, "/readyz").filter(waits));
    }
    assert!(fleet.log(1).contains(reason), "{}", fleet.log(1));
    assert_eq!([1, 2].map(|node| fleet.metric(node, "damaged_logs")), [1, 0]);

    fleet.launch(0);
    fleet.admin(&["wait"]);
    fleet.end(0, "KILL");
    ben.reconnect(&fleet, 1);
    assert_eq!(ben.hear(said.len()), said);
    ben.say(&["and it votes again"]);
}

#[test]
fn a_node_with_a_flipped_bit_in_an_older_log_file_recovers_from_its_peers() {
    recovers_from(flip_last_entries, "an older file ends in a bad record");
}

#[test]
fn a_node_whose_log_makes_the_engine_panic_recovers_from_its_peers() {
    recovers_from(make_hole, "its records do not fit together");
}
