//! Real edges under load and faults.

use crate::outcome::{Outcome, load, workload};

#[test]
fn edges_carry_the_devices_and_no_fault_of_theirs_breaks_a_promise() {
    let mut command = load();
    command.arg("run").arg(workload("workloads/edges.toml")).args(["--scale", "8"]);
    let run = Outcome::of(&mut command).exited_with(0);
    assert_eq!(run.figure("/owed_at_end") + run.figure("/edges/unplanned_exits"), 0.0);
    assert!(run.figure("/edges/cpu_s") > 0.0 && run.figure("/edges/peak_rss_mb") > 0.0);
    assert!(run.figure("/decrypted_on/edges") > 0.0);
    for kind in ["live", "history"] {
        assert!(run.figure(&format!("/edge_counters/{kind}_deliveries_total")) > 0.0);
    }
    let report = run.report();
    let faults = report["faults"].as_array().unwrap().iter();
    let struck = Vec::from_iter(faults.map(|fault| fault["edges"].as_array().unwrap().len()));
    assert!(matches!(struck[..], [6, 1, 1, 1 | 2, 0, 0]), "{struck:?}");
}
