//! `run`, `history` and `follower`.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::outcome::{Outcome, load, workload};

#[test]
fn smoke_keeps_every_promise() {
    let run = Outcome::of(load().arg("run").arg(workload("workloads/smoke.toml"))).exited_with(0);
    assert_eq!(run.figure("/owed_at_end") + run.figure("/relay/unplanned_exits"), 0.0);
    assert!(run.figure("/sends/acknowledged") > 300.0 && run.figure("/deliveries/catch_up") > 0.0);
    assert!(run.figure("/clients/independent_share") >= 0.01);
    assert_eq!(run.report()["faults"][0]["nodes"].as_array().unwrap().len(), 1);

    let history = load().arg("history").arg(run.dir.path()).output().unwrap().stdout;
    let lines = serde_json::Deserializer::from_slice(&history).into_iter::<Value>();
    let events: BTreeSet<_> = lines.map(|line| line.unwrap()["event"].to_string()).collect();
    let expected = ["ack", "decrypt", "epoch", "removed", "send"].map(|name| format!("{name:?}"));
    assert!(events.is_superset(&expected.into()), "{events:?}");
}

#[test]
fn the_report_says_how_far_the_logs_bytes_travelled() {
    let mut command = load();
    command.arg("run").arg(workload("workloads/replication.toml")).args(["--scale", "40"]);
    let small = ["duration_s=3", "warmup_s=0", "cluster.nodes=[2,1,1]", "fault=[]"];
    let run = Outcome::of(command.args(small.into_iter().flat_map(|it| ["--set", it])));
    let run = run.exited_with(0);
    let by_node = |key| (0..4).map(|n| run.figure(&format!("/relay/{key}/{n}"))).sum::<f64>();
    let [log, wide_area] = ["log", "wide_area"].map(|it| run.figure(&format!("/relay/{it}_bytes")));
    // A message has 2,300 bytes on average, and a majority needs a second region.
    assert!(0.0 < log && log < 5000.0 * run.figure("/sends/planned"), "{log}");
    assert!(log < wide_area && wide_area < by_node("peer_bytes_by_node"), "{wide_area}");
    assert!(run.figure("/relay/wide_area_frames") < by_node("peer_frames_by_node"));
}

#[test]
fn the_followers_benchmark_sees_every_record_applied() {
    let options = "--groups 250 --rate 2000 --seconds 1 --backlog 2000 --follower-cores 0-1023";
    let run = Outcome::of(load().arg("follower").args(options.split(' '))).exited_with(0);
    let figures = std::fs::read(run.dir.path().join("follower.json")).unwrap();
    let figures: Value = serde_json::from_slice(&figures).unwrap();
    for pointer in ["/steady/cpu_us_per_record_by_thread/node", "/backlog/records_per_s"] {
        assert!(figures.pointer(pointer).and_then(Value::as_f64) > Some(0.0), "{figures}");
    }
}

#[test]
fn an_unknown_key_is_named_and_nothing_runs() {
    let mut command = load();
    command.arg("run").arg(workload("workloads/smoke.toml")).args(["--set", "traffic.speed=3"]);
    assert!(Outcome::of(&mut command).exited_with(2).said().contains("traffic.speed"));
}

#[test]
fn no_leap_of_a_minority_of_clocks_expires_anything() {
    let clocks = workload("workloads/clocks.toml");
    let run = Outcome::of(load().arg("run").arg(clocks)).exited_with(0);
    assert_eq!(run.figure("/owed_at_end") + run.figure("/relay/unplanned_exits"), 0.0);
    assert!(run.figure("/deliveries/catch_up") > 0.0);
    let report = run.report();
    let faults = report["faults"].as_array().unwrap().iter();
    let struck = faults.filter(|fault| !fault["nodes"].as_array().unwrap().is_empty());
    let kinds: BTreeSet<_> = struck.map(|fault| fault["kind"].as_str().unwrap()).collect();
    let all = ["monotonic_back", "monotonic_forward", "wall_clock_back", "wrong_clock"];
    assert_eq!(kinds, all.into());
}

#[test]
fn every_kind_of_fault_strikes_and_breaks_no_promise() {
    let ordeal = workload("testing/harness/tests/ordeal.toml");
    let report = Outcome::of(load().arg("run").arg(ordeal)).exited_with(0).report();
    let faults = report["faults"].as_array().unwrap().iter();
    let struck = faults.filter(|fault| !fault["nodes"].as_array().unwrap().is_empty());
    let kinds: BTreeSet<_> = struck.map(|fault| fault["kind"].as_str().unwrap()).collect();
    let all = "kill partition pause power_loss restore slow_disk slow_network slow_processor wipe";
    assert_eq!(kinds, all.split(' ').collect());
    for promise in ["P6", "P8", "P11"] {
        assert!(
            report["promises"][promise]["checked_against"].is_string(),
            "{promise} was not tried"
        );
    }
}

#[test]
fn a_member_that_keeps_rejoining_breaks_no_promise_and_is_removed() {
    let mut command = load();
    command.arg("run").arg(workload("workloads/siege.toml")).args(["--attack", "rejoins"]);
    let small = ["duration_s=6", "warmup_s=0", "drain_s=30", "cluster.nodes=[1,1,1]"];
    command.args(["--scale", "60"]).args(small.into_iter().flat_map(|it| ["--set", it]));
    let run = Outcome::of(&mut command).exited_with(0);
    assert!(run.figure("/attacker/commits") > 0.0 && run.figure("/attacker/removal_ms") > 0.0);
    assert!(run.figure("/wait_ms/federation/n") > 0.0);
}

/// Bug ST2.
#[test]
fn a_workload_whose_group_begins_or_grows_too_large_is_refused() {
    for (size, largest) in [(40_000, "40020"), (32_760, "32780")] {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("large.toml");
        let text = format!(
            "seed = 1\nduration_s = 10\n[cluster]\nnodes = [1, 1, 1]\n[population]\ndevices = 41000\ngroups = 0\n\
             [traffic]\nrate = 0\n[[group]]\nname = 'hall'\nsize = {size}\n\
             [[event]]\nat_s = 1\nkind = 'join'\ngroup = 'hall'\ncount = 20\n"
        );
        std::fs::write(&path, text).unwrap();
        let said = Outcome::of(load().arg("run").arg(path)).exited_with(2).said();
        assert!(said.contains(&format!("would have {largest} devices")), "{said}");
    }
}
