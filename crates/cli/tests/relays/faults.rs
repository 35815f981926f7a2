//! Relays that die, freeze and lose their disks.

use std::fs;

use hawser_protocol::wire::Reason;

use crate::fleet::{Fleet, eventually};
use crate::line::Line;
use crate::phone::{GROUP, Phone, texts};

/// Seals, snapshots and trims as often as it can.
const HASTY: &str = "[cluster]\nsnapshot_kib = 16\ntrim_delay_s = 0\n\
    [archive]\nseal_kib = 32\nrecent_mib = 0\nkeeper_mib = 0";

#[test]
fn killing_the_leader_in_mid_conversation_loses_repeats_and_reorders_nothing() {
    let mut fleet = Fleet::start(3, "");
    let [mut ana, mut ben] = Phone::crew(&fleet, [1, 2]);
    let said = texts("line", 300, 100);
    for batch in said.chunks(100) {
        let leader = fleet.leader(1, GROUP);
        ana.reconnect(&fleet, (leader + 1) % 3);
        ben.reconnect(&fleet, (leader + 2) % 3);
        ana.post(&batch[..50]);
        fleet.end(leader, "KILL");
        ana.say(&batch[50..]);
        ana.commit(Vec::new());
        fleet.launch(leader);
        fleet.await_ready(leader);
    }
    ben.read_until(|ben| ben.cursor == ana.cursor);
    assert_eq!(ben.heard, said);
    assert_eq!(ana.mls().agreement_hash(), ben.mls().agreement_hash());
}

#[test]
fn a_relay_that_lost_its_disk_serves_all_history_though_the_logs_were_trimmed() {
    let mut fleet = Fleet::start(3, HASTY);
    let [mut ana, mut ben] = Phone::crew(&fleet, [1, 2]);
    let mut cho = Phone::enrol(&fleet, 2, "cho");
    ana.add(&[cho.id()]);
    fleet.end(2, "KILL");
    fs::remove_dir_all(fleet.path(2, "data")).unwrap();

    let mut said = texts("line", 300, 1000);
    said.chunks(10).for_each(|batch| ana.say(batch));
    // Only more log brings on the snapshot that drops the last of those.
    let end = fleet.shard(1, GROUP)["applied"].as_u64().unwrap().max(50);
    let trimmed = |node| fleet.shard(node, GROUP)["first_index"].as_u64() > Some(end);
    eventually("the logs to be trimmed", || {
        let more = texts(&format!("after {}", said.len()), 10, 1000);
        ana.say(&more);
        said.extend(more);
        (trimmed(0) && trimmed(1)).then_some(())
    });
    fleet.launch(2);
    fleet.await_ready(2);
    fleet.end(0, "KILL");

    ben.reconnect(&fleet, 2);
    cho.reconnect(&fleet, 2);
    cho.join();
    assert!(ben.hear(said.len()) == said && cho.hear(said.len()) == said);
    cho.say(&["still working"]);
    assert_eq!(ana.hear(1), ["still working"]);
}

#[test]
fn everything_survives_every_relay_being_killed_and_no_disk_holds_plaintext() {
    let mut fleet = Fleet::start(3, HASTY);
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    let said = texts("the crane is down", 200, 1000);
    said.chunks(10).for_each(|batch| ana.say(batch));
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    (0..3).for_each(|node| fleet.launch(node));
    (0..3).for_each(|node| fleet.await_ready(node));

    ben.reconnect(&fleet, 2);
    assert!(ben.hear(200) == said);
    ben.commit(Vec::new());
    ben.say(&["noted"]);
    ana.reconnect(&fleet, 1);
    assert_eq!(ana.hear(1), ["noted"]);

    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    let (mut paths, mut bytes) = (vec![fleet.dir.path().to_owned()], 0);
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            let content = fs::read(&path).unwrap();
            assert!(!content.windows(9).any(|it| it == b"the crane"), "plaintext in {path:?}");
            bytes += content.len();
        }
    }
    assert!(bytes > 200_000, "the search must have covered the messages");
}

#[test]
fn a_relay_that_is_cut_off_sends_its_devices_away_until_it_is_back_in_touch() {
    let fleet = Fleet::start(3, "");
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    [1, 2].into_iter().for_each(|node| fleet.signal(node, "STOP"));
    ana.post(&["into the void"]);
    assert_eq!(ana.line.dismissal(), Reason::Unavailable);
    assert_eq!(fleet.get(0, "/readyz").unwrap().0, 503);
    assert_eq!(fleet.get(0, "/healthz").unwrap().0, 200);
    assert_eq!(Line::dial(&fleet, 0).unwrap().dismissal(), Reason::Unavailable);

    [1, 2].into_iter().for_each(|node| fleet.signal(node, "CONT"));
    ana.reconnect(&fleet, 0);
    ana.say(&["and out again"]);
    ben.reconnect(&fleet, 1);
    assert_eq!(ben.hear(2), ["into the void", "and out again"]);
}
