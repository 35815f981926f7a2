//! `[[link]]`: some devices have slow connections, which come and go.

use crate::outcome::{Outcome, load, workload};

#[test]
fn devices_on_poor_links_lose_nothing_and_are_measured_apart() {
    let mut command = load();
    command.arg("run").arg(workload("workloads/weak-signal.toml"));
    command.args(["--scale", "20", "--set=warmup_s=0", "--set=duration_s=8", "--set=drain_s=90"]);
    command.args(["--set=event.0.at_s=0", "--set=event.0.over_s=2", "--set=event.0.count=900"]);
    command.args(["--set=population.online=1", "--set=link.edge.outage_every_s=10"]);
    command.arg("--set=link.edge.outage_s=1");
    let outcome = Outcome::of(&mut command).exited_with(0);
    assert!(outcome.figure("/links/3g/excess_ms/unnamed/n") > 0.0);
    assert!(outcome.figure("/links/edge/down_bytes") > 100_000.0);
    // The link takes over 0.9 s to carry a tree of 175 members.
    assert!(outcome.figure("/links/3g/entry_wait_ms/p50") > 900.0);
}
