//! A fixed set of seeds, and the proof that the simulator can fail and can replay.

use std::ops::Range;
use std::process::Command;

use hawser_sim::{Coverage, Plant, Promise, Totals, Variant, sweep};

fn run_all(seeds: Range<u64>, variant: Variant) -> Totals {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    sweep(seeds, variant, threads, |_, _| {})
}

/// Any change to a core changes what each seed does, so this searches for one that breaks the promise.
fn assert_caught(plant: Plant, promise: Promise) {
    let broken = (0..1000).step_by(25).any(|from| {
        let Totals { failures, .. } =
            run_all(from..from + 25, Variant { plant: Some(plant), ..Variant::default() });
        failures.values().any(|it| it.promise == promise)
    });
    assert!(broken, "the checks missed {plant:?}");
}

#[test]
fn every_promise_holds_under_every_fault() {
    let paths = [
        "archive: fetches from a keeper",
        "archive: fetches that had to be decoded",
        "device: files fetched",
        "device: seats lost",
        "fault: a disk is lost the moment that another node is ready",
        "fault: a monotonic clock leaps back",
        "fault: a monotonic clock leaps forward",
        "fault: a node is lost for good",
        "fault: a phone dies just after a write",
        "fault: Blackout",
        "fault: Rollback",
        "fault: Wipe",
        "log: trims",
        "recovery: a damaged fragment is found",
        "recovery: a new leader overwrites entries",
        "recovery: a node becomes Removed",
        "recovery: a segment is coded afresh",
        "recovery: a segment is repaired",
        "recovery: a snapshot comes from a peer",
        "recovery: the dead are declared, to release a cold start",
        "relay: a reader falls behind",
        "run: records found expired at the end",
    ];
    // The rarest paths are taken in one seed of forty, so 200 seeds may not be enough to cover them.
    let rarest =
        ["recovery: an addition is handed to another member", "device: files found expired"];
    let mut coverage = Coverage::default();
    for seeds in [0..200, 200..300, 300..400, 400..500] {
        let Totals { failures, coverage: more, .. } = run_all(seeds, Variant::default());
        assert!(failures.is_empty(), "`hawser-sim replay SEED` tells the story: {failures:#?}");
        coverage.merge(more);
        for path in paths {
            assert!(coverage.hits(path) >= 5, "too little of `{path}`:\n{coverage}");
        }
        if rarest.iter().all(|path| coverage.hits(path) >= 5) {
            break;
        }
    }
    for path in rarest {
        assert!(coverage.hits(path) >= 5, "too little of `{path}`:\n{coverage}");
    }
    // Users confirm whatever they are asked to, which would hide a device that always asks.
    let asked = |what| coverage.hits(&format!("recovery: a user has to confirm {what}"));
    let asked = asked("being added again") + asked("a rejoin");
    assert!(asked * 25 <= coverage.hits("device: joins"), "users are asked too often:\n{coverage}");
}

#[test]
fn every_promise_holds_while_a_crowd_folds_and_repairs() {
    let Totals { failures, coverage, .. } =
        run_all(0..72, Variant { crowd: true, ..Variant::default() });
    assert!(failures.is_empty(), "`hawser-sim replay SEED --crowd` tells the story: {failures:#?}");
    for path in ["device: commits that fold", "device: commits that repair the tree"] {
        assert!(coverage.hits(path) >= 5, "too little of `{path}`:\n{coverage}");
    }
}

#[test]
fn every_promise_holds_while_disks_fill_and_empty() {
    let variant = Variant { small_disks: true, ..Variant::default() };
    let Totals { failures, coverage, .. } = run_all(0..64, variant);
    let replay = "hawser-sim replay SEED --small-disks";
    assert!(failures.is_empty(), "`{replay}` tells the story: {failures:#?}");
    for path in [
        "space: a log is found waiting for room",
        "space: the cluster comes to NoFiles",
        "space: the cluster comes to NoMessages",
        "space: the cluster comes to NoCommits",
    ] {
        assert!(coverage.hits(path) >= 5, "too little of `{path}`:\n{coverage}");
    }
}

#[test]
fn people_are_seated_and_woken_and_leave_only_when_they_ask() {
    let Totals { failures, coverage, .. } =
        run_all(0..48, Variant { people: true, ..Variant::default() });
    assert!(
        failures.is_empty(),
        "`hawser-sim replay SEED --people` tells the story: {failures:#?}"
    );
    let deeds = ["Block", "Unblock", "Decline", "Link", "Recover", "Hire", "Enrol"];
    let outcomes = [
        "an admin is off-boarded with a successor",
        "pushes that were due",
        "an addition is refused",
        "only blocked people ask to add somebody",
    ];
    for path in deeds.iter().chain(&outcomes) {
        assert!(
            coverage.hits(&format!("people: {path}")) >= 5,
            "too little of `{path}`:\n{coverage}"
        );
    }
}

#[test]
fn each_pair_has_one_direct_conversation_and_loses_nothing_there() {
    let Totals { failures, coverage, .. } =
        run_all(0..32, Variant { people: true, direct: true, ..Variant::default() });
    let replay = "hawser-sim replay SEED --people --direct";
    assert!(failures.is_empty(), "`{replay}` tells the story: {failures:#?}");
    let fates = ["is saved", "fails", "waits"].map(|it| format!("a direct message {it}"));
    let starts = ["two phones start one conversation", "a queue moves to another generation"];
    for path in fates.iter().map(String::as_str).chain(starts) {
        assert!(
            coverage.hits(&format!("people: {path}")) >= 5,
            "too little of `{path}`:\n{coverage}"
        );
    }
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_message_that_passes_a_due_phone_by_is_caught() {
    let mut soak = Command::new(env!("CARGO_BIN_EXE_hawser-sim"));
    soak.env("HAWSER_PLANT", "unseated").args(["soak", "--from=0", "--seeds=24", "--people"]);
    let report = String::from_utf8(soak.output().unwrap().stdout).unwrap();
    assert!(report.contains(" by, in epoch"), "{report}");
}

#[test]
fn honest_members_keep_going_whatever_attackers_send() {
    let run = |seeds| {
        let Totals { failures, coverage, .. } =
            run_all(seeds, Variant { hostile: true, ..Variant::default() });
        let replay = "hawser-sim replay SEED --hostile";
        assert!(failures.is_empty(), "`{replay}` tells the story: {failures:#?}");
        coverage
    };
    let mut coverage = run(0..48);
    for path in [
        "attack: a request is accepted",
        "attack: groups logged",
        "attack: messages logged",
        "attack: other commits logged",
        "attack: rejoins logged",
        "siege: the attacker is removed at the end",
    ] {
        assert!(coverage.hits(path) >= 5, "too little of `{path}`:\n{coverage}");
    }
    // The rarest path is taken in one seed of twenty, so 48 seeds may not be enough to cover it.
    let rarest = "recovery: a message of a missed epoch is read";
    for from in (48..144).step_by(16) {
        if coverage.hits(rarest) < 5 {
            coverage.merge(run(from..from + 16));
        }
    }
    assert!(coverage.hits(rarest) >= 5, "too little of `{rarest}`:\n{coverage}");
}

#[test]
fn a_hostile_seed_replays_exactly() {
    let run = || hawser_sim::run(1, Variant { hostile: true, ..Variant::default() });
    assert_eq!(run(), run());
}

#[test]
fn a_seed_replays_exactly_in_another_process() {
    for seed in 0..6 {
        let mut replay = Command::new(env!("CARGO_BIN_EXE_hawser-sim"));
        let output = replay.args(["replay", &seed.to_string(), "--log", "debug"]).output().unwrap();
        let trace = format!("trace {:016x}", hawser_sim::run(seed, Variant::default()).trace);
        assert!(String::from_utf8_lossy(&output.stdout).contains(&trace), "seed {seed} differs");
    }
}

#[test]
fn every_promise_holds_when_phones_are_put_back_from_backups() {
    let mut soak = Command::new(env!("CARGO_BIN_EXE_hawser-sim"));
    soak.env("HAWSER_HARSH", "churn,people,strict,days,backups");
    let output = soak.args(["soak", "--from", "8301290", "--seeds", "60"]).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains("60 run, 0 failed"), "{report}");
}

#[test]
fn every_promise_holds_when_phones_save_commits_that_then_expire() {
    let mut soak = Command::new(env!("CARGO_BIN_EXE_hawser-sim"));
    soak.args(["soak", "--from=0", "--seeds=40"]).env("HAWSER_HARSH", "behind");
    let output = soak.output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains("40 run, 0 failed"), "{report}");
    assert!(report.contains("recovery: saved commits are read after a gap"), "{report}");
}

#[test]
fn every_promise_holds_when_backlogs_are_suspended_and_connections_stall() {
    let mut soak = Command::new(env!("CARGO_BIN_EXE_hawser-sim"));
    soak.args(["soak", "--from=0", "--seeds=40"])
        .env("HAWSER_HARSH", "stalls,behind,phones,backups,strict");
    let output = soak.output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains("40 run, 0 failed"), "{report}");
    assert!(report.contains("device: a relay suspends a long backlog"), "{report}");
    assert!(report.contains("fault: a connection that brought no record ends"), "{report}");
}

#[test]
fn an_acknowledgement_before_the_sync_is_caught() {
    assert_caught(Plant::AckBeforeSync, Promise::OneLog);
}

#[test]
fn a_vote_under_an_old_id_is_caught() {
    assert_caught(Plant::VoteUnderOldId, Promise::OneLog);
}

#[test]
fn a_node_that_is_ready_before_it_is_repaired_is_caught() {
    assert_caught(Plant::ReadyBeforeRepair, Promise::Kept);
}

/// In the other runs every restart is under new ids.
#[test]
fn every_promise_holds_when_killed_processes_keep_their_votes() {
    let mut soak = Command::new(env!("CARGO_BIN_EXE_hawser-sim"));
    soak.args(["soak", "--from=0", "--seeds=60"]).env("HAWSER_HARSH", "witness");
    let output = soak.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}
