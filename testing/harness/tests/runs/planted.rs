//! Each planted bug breaks the promise that it should, in a run that passes without it.

use crate::outcome::{Outcome, load, workload};

fn run(bug: &str) -> Outcome {
    let workload = workload("testing/harness/tests/planted.toml");
    // With no syncs, the power cut empties every log. The relays must go on for the loss to show.
    let founding = "--relay-toml=[cluster]\nmay_found = true";
    Outcome::of(load().arg("run").arg(workload).arg(founding).env("HAWSER_PLANT", bug))
}

#[track_caller]
fn breaks(bug: &str, promises: &[&str]) {
    let run = run(bug).exited_with(1);
    let report = run.report();
    let broken = report["violations"].as_array().unwrap();
    for promise in promises {
        assert!(broken.iter().any(|violation| violation["promise"] == *promise), "{}", run.said());
    }
}

#[test]
fn with_no_bug_every_promise_survives_a_total_power_cut() {
    run("").exited_with(0);
}

#[test]
fn a_fork_is_caught() {
    breaks("fork", &["P3"]);
}

#[test]
fn a_loss_is_caught() {
    breaks("loss", &["P9"]);
}

#[test]
fn a_duplicate_is_caught() {
    breaks("duplicate", &["P10"]);
}

#[test]
fn a_reordering_is_caught() {
    breaks("reordering", &["P10"]);
}

#[test]
fn a_stale_message_let_past_a_removal_is_caught_and_read_by_the_attacker() {
    breaks("stale_message", &["P6", "P7"]);
}

#[test]
fn a_skipped_sync_is_caught() {
    breaks("skipped_sync", &["P1"]);
}

#[test]
fn a_leaked_plaintext_is_caught() {
    breaks("leak", &["P8"]);
}
