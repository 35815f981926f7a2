//! Thirty days, on real processes whose clocks are moved.

use std::time::SystemTime;

use hawser_protocol::Shortening;
use hawser_protocol::wire::Retention;
use hawser_relay::admin::{Operator, Order};
use hawser_relay::federation::{Directory, load_authority};
use serde_json::Value;

use crate::fleet::{FORGETFUL, Fleet, eventually};
use crate::member::{Member, said};

fn fleet() -> Fleet {
    Fleet::init(3, FORGETFUL).with_movable_clock().launched()
}

fn archived(fleet: &Fleet) -> u64 {
    for node in 0..3 {
        eventually("the archive", || {
            (fleet.metric(node, "archive_unstored_bytes") == 0).then_some(())
        });
    }
    (0..3).map(|node| fleet.disk_bytes(node, "archive")).sum()
}

/// One of the indexes in a node's status, for each shard.
fn indexes(fleet: &Fleet, node: usize, name: &str) -> Vec<Option<u64>> {
    let shards = fleet.status(node)["shards"].take();
    shards.as_array().unwrap().iter().map(|shard| shard[name].as_u64()).collect()
}

/// Moves the clocks, and waits until every shard has swept out what has expired by then.
pub(crate) fn skip_to(fleet: &Fleet, days: f64) {
    let applied = || indexes(fleet, 0, "applied");
    archived(fleet);
    // An entry in flight across the leap would look like a long stop, after which the last records
    // are rightly kept for longer. A sweep follows a change of retention within a second.
    let before = eventually("the logs to rest", || {
        let before = applied();
        std::thread::sleep(std::time::Duration::from_millis(1200));
        (applied() == before).then_some(before)
    });
    fleet.skip_to(days);
    // Any entry advances a log, so that alone does not show that the nodes have followed the leap.
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let due_ms = now_ms + (days * 86_400e3) as u64;
    for node in 0..3 {
        eventually("the time", || {
            (fleet.status(node)["time_ms"].as_u64()? >= due_ms).then_some(())
        });
    }
    eventually("sweeps", || {
        applied().iter().zip(&before).all(|(now, then)| now > then).then_some(())
    });
    archived(fleet);
}

/// Leaves nothing in any node's memory.
pub(crate) fn restart(fleet: &mut Fleet) {
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    (0..3).for_each(|node| fleet.launch(node));
    (0..3).for_each(|node| fleet.await_resumed(node));
}

#[test]
fn after_29_9_days_everything_arrives_with_the_keys_to_read_it() {
    let mut fleet = fleet();
    let [ada, bram, chidi] = ["ada", "bram", "chidi"].map(|name| Member::enrol(&fleet, name, 0));
    // The tree that the Welcome rests on is older than the Welcome, and so older than thirty days.
    ada.ok(&["create", "Quay", "bram"]);
    bram.sees("Quay", "devices", 2);
    skip_to(&fleet, 0.4);
    ada.ok(&["send", "Quay", "first"]);
    ada.ok(&["add", "Quay", "chidi"]);
    let mut expected = vec!["ada: first".to_owned()];
    for day in [0.4, 10.0, 20.0, 29.0] {
        if day > 1.0 {
            skip_to(&fleet, day);
        }
        ada.ok(&["send", "Quay", &format!("day {day}")]);
        ada.ok(&["rotate", "Quay"]);
        expected.push(format!("ada: day {day}"));
    }
    skip_to(&fleet, 0.4 + 29.9);
    restart(&mut fleet);
    bram.expect("Quay", &expected);
    chidi.expect("Quay", &expected[1..]);
}

#[test]
fn past_the_window_space_is_freed_and_a_device_is_told_what_it_missed_and_rejoins() {
    let mut fleet = fleet();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    ada.ok(&["send", "Quay", "seen"]);
    bram.expect("Quay", &["ada: seen"]);
    (0..10).for_each(|_| drop(ada.ok(&["send", "Quay", &"x".repeat(100_000)])));
    ada.ok(&["rotate", "Quay"]);
    let full = archived(&fleet);
    let is_message = |entry: &&Value| entry["kind"] == "message";
    let first_missed =
        ada.timeline("Quay").iter().filter(is_message).nth(1).unwrap()["record"].clone();

    skip_to(&fleet, 31.0);
    let freed = eventually("space", || Some(archived(&fleet)).filter(|now| *now < full / 4));
    println!("the archives went from {full} bytes to {freed}");
    restart(&mut fleet);

    bram.ok(&["send", &bram.id("Quay"), "back"]);
    ada.ok(&["send", "Quay", "welcome"]);
    let timeline = eventually("the answer", || {
        Some(bram.ok(&["read", "Quay", "--all"])).filter(|all| said(all).len() >= 3)
    });
    assert_eq!(said(&timeline), ["ada: seen", "bram: back", "ada: welcome"]);
    let gap = timeline.iter().position(|entry| entry["kind"] == "gap").unwrap();
    assert_eq!(
        (&timeline[gap]["record"], &timeline[gap + 1]["kind"], &timeline[gap + 2]["kind"]),
        (&first_missed, &"commit".into(), &"rejoined".into())
    );
    assert_eq!(
        timeline[gap + 2]["record"],
        first_missed.as_u64().unwrap() + 11,
        "ten messages and a commit"
    );
    assert_eq!(said(&ada.timeline("Quay"))[11..], ["bram: back", "ada: welcome"]);
}

#[test]
fn a_group_that_is_silent_for_months_still_works() {
    let mut fleet = fleet();
    let [ada, bram, chidi] = ["ada", "bram", "chidi"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    ada.ok(&["send", "Quay", "spring"]);
    bram.expect("Quay", &["ada: spring"]);
    // Each jump is as if the whole cluster had been off for that long.
    for day in [40.0, 100.0] {
        skip_to(&fleet, day);
        restart(&mut fleet);
    }
    bram.ok(&["add", &bram.id("Quay"), "chidi"]);
    chidi.ok(&["send", &chidi.id("Quay"), "summer"]);
    ada.expect("Quay", &["ada: spring", "chidi: summer"]);
}

/// Every node's archive is emptied, which is beyond what the cluster promises to survive.
#[test]
fn a_group_whose_tree_is_lost_from_every_disk_gets_it_from_a_member_and_removes_another() {
    let mut fleet = fleet();
    let [ada, bram, chidi] = ["ada", "bram", "chidi"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram", "chidi"]);
    ada.ok(&["send", "Quay", "before"]);
    [&bram, &chidi].into_iter().for_each(|member| member.expect("Quay", &["ada: before"]));
    let before = [0, 1, 2].map(|node| indexes(&fleet, node, "applied"));
    skip_to(&fleet, 1.0);
    for node in 0..3 {
        eventually("all that was logged before to be trimmed", || {
            let firsts = indexes(&fleet, node, "first_index");
            let mut pairs = before.iter().flat_map(|applied| firsts.iter().zip(applied));
            pairs.all(|(first, applied)| first > applied).then_some(())
        });
    }
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    (0..3).for_each(|node| std::fs::remove_dir_all(fleet.path(node, "data/archive")).unwrap());
    (0..3).for_each(|node| fleet.launch(node));
    (0..3).for_each(|node| fleet.await_ready(node));

    ada.ok(&["remove", "Quay", "chidi"]);
    ada.ok(&["send", "Quay", "after"]);
    bram.expect("Quay", &["ada: before", "ada: after"]);
    bram.sees("Quay", "devices", 2);
    chidi.expect("Quay", &["ada: before"]);
    assert!((0..3).any(|node| fleet.metric(node, "unreadable_trees_total") > 0));
}

#[test]
fn a_longer_period_keeps_messages_and_welcomes_for_devices_that_never_heard_of_it() {
    let mut fleet = fleet();
    let [ada, bram, chidi] = ["ada", "bram", "chidi"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.sees("Quay", "devices", 2);
    fleet.admin_refuses(&["retention", "1"], "from 2 to 365");
    assert_eq!(fleet.admin(&["retention", "200"]), "Messages are kept for 200 days.\n");
    ada.ok(&["add", "Quay", "chidi"]);
    ada.ok(&["send", "Quay", "spring"]);

    // Under thirty days, chidi would by now have dropped the secret that opens her Welcome.
    skip_to(&fleet, 150.0);
    restart(&mut fleet);
    assert!(fleet.admin(&["status"]).contains("Messages are kept for 200 days."));
    [&bram, &chidi].into_iter().for_each(|member| member.expect("Quay", &["ada: spring"]));
}

#[test]
fn a_shorter_period_drops_nothing_early_unless_told_to_and_then_raises_no_alarm() {
    let fleet = fleet();
    let [ada, bram, chidi] = ["ada", "bram", "chidi"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram", "chidi"]);
    [&bram, &chidi].into_iter().for_each(|member| member.sees("Quay", "devices", 3));
    // A device saves how recently it was up to date only along with a record.
    let listening = chidi.spawn(&["read", "Quay", "--follow"]);
    for text in ["one", "two"] {
        ada.ok(&["send", "Quay", text]);
        listening.next_messages(1);
    }
    drop(listening);
    let long = "x".repeat(100_000);
    (0..10).for_each(|_| drop(ada.ok(&["send", "Quay", &long])));
    let full = archived(&fleet);

    let waiting = fleet.admin(&["retention", "3"]);
    assert!(waiting.contains("kept for 30 days, and for 3 days from"), "{waiting}");
    skip_to(&fleet, 10.0);
    assert_eq!(fleet.admin(&["retention", "3"]), waiting, "a repeat does not put it off");
    assert_eq!(said(&bram.timeline("Quay")).len(), 12);

    fleet.admin(&["retention", "3", "--accept-loss"]);
    eventually("space", || (archived(&fleet) < full / 4).then_some(()));
    // Chidi hears only of this change, and must still believe that ten days have expired.
    fleet.admin(&["retention", "30"]);
    chidi.ok(&["send", &chidi.id("Quay"), "back"]);
    let timeline = chidi.ok(&["read", "Quay", "--all"]);
    let has = |kind| timeline.iter().any(|entry| entry["kind"] == kind);
    assert_eq!([has("gap"), has("alarm")], [true, false]);
    assert_eq!(said(&timeline), ["ada: one", "ada: two", "chidi: back"]);
}

/// The shortening was signed first, but reaches the cluster only after the second command has ended.
#[test]
fn a_command_that_changes_no_period_cancels_a_shortening_that_is_on_its_way() {
    let fleet = Fleet::start(3, "");
    let directory = Directory::open(fleet.dir.path()).unwrap();
    let operator = Operator::load(&directory).unwrap();
    let authority = load_authority(&directory.path, &directory.federation).unwrap();
    let now_ms = fleet.status(0)["time_ms"].as_u64().unwrap();
    let shorter = authority.retain(&Retention::default(), 2, Shortening::AcceptLoss, now_ms);
    assert_eq!(fleet.admin(&["retention", "30"]), "Messages are kept for 30 days.\n");

    let days = eventually("the serial to be taken", || {
        operator.order::<()>(&fleet.federation.nodes[0], &Order::Retain(shorter.clone())).ok()?;
        let setting = fleet.status(0)["retention"].take();
        let setting: Retention = serde_json::from_value(setting).unwrap();
        (setting.serial >= shorter.serial).then(|| setting.days_at(now_ms))
    });
    assert_eq!(days, 30);
}
