//! Changes of keys and Lookups take no more round trips than they must. All times are virtual.

use std::time::Duration;

use hawser_sim::changes::{Churn, Command};

const QUIET: Churn = Churn {
    nodes: 9,
    seconds: 6,
    messages: 50,
    changes: 0,
    lookups: 0,
    barriers: 0,
    joiners: 0,
    enrolling: false,
    adders: 1,
    seed: 1,
};

#[test]
fn a_join_takes_a_claim_and_a_commit_and_a_removal_only_a_commit() {
    let timings = Churn { changes: 12, ..QUIET }.run();
    assert_eq!(timings.lost, 0);
    assert!(timings.percentile(Command::Join, 50) < Duration::from_millis(450), "{timings}");
    assert!(timings.percentile(Command::Removal, 100) < Duration::from_millis(400), "{timings}");
}

#[test]
fn a_lookup_by_handle_waits_for_one_leader() {
    let timings = Churn { lookups: 10, ..QUIET }.run();
    assert_eq!(timings.lost, 0);
    assert!(timings.percentile(Command::Lookup, 100) < Duration::from_millis(350), "{timings}");
}
