//! `scripts/operate`: the cluster is grown, restarted and shrunk while the checker watches.

use std::path::Path;
use std::process::Command;

use crate::outcome::{Outcome, load, workload};

#[test]
fn growing_restarting_and_shrinking_under_load_break_no_promise() {
    let out = tempfile::tempdir().unwrap();
    let mut script = Command::new(workload("scripts/operate"));
    script.env("BIN", Path::new(load().get_program()).parent().unwrap()).env("SET_UP_S", "15");
    script.arg(workload("workloads/operations.toml")).arg("--out").arg(out.path());
    let outcome = Outcome::in_dir(out, script.args(["--scale", "25"])).exited_with(0);
    assert!(outcome.figure("/sends/acknowledged") > 2000.0);
    assert_eq!(outcome.figure("/owed_at_end"), 0.0);
}
