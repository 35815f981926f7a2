//! `population.push`: offline devices are woken through the stand-in push service.

use crate::outcome::{Outcome, load, workload};

#[test]
fn offline_devices_get_their_pushes() {
    let mut command = load();
    command.arg("run").arg(workload("workloads/push.toml"));
    command.args(["--scale", "20", "--set", "warmup_s=0", "--set", "duration_s=12"]);
    command.args(["--set=traffic.rate=400", "--set=churn.remove=300", "--set=drain_s=40"]);
    let outcome = Outcome::of(&mut command).exited_with(0);
    assert!(outcome.figure("/push/sent") > 20.0);
    assert!(outcome.figure("/push/wait_ms/n") > 20.0);
    assert!(outcome.figure("/push/removed") > 0.0);
    assert_eq!(outcome.figure("/push/missed"), 0.0);
}
