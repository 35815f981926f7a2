//! The usual runs, with edges in front of the relays.

use std::ops::Range;

use hawser_sim::{Plant, Totals, Variant, sweep};

fn run_all(seeds: Range<u64>, variant: Variant) -> Totals {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    sweep(seeds, Variant { edges: true, ..variant }, threads, |_, _| {})
}

#[test]
fn every_promise_holds_while_edges_and_their_relays_fail() {
    let Totals { failures, coverage, .. } = run_all(0..100, Variant::default());
    assert!(failures.is_empty(), "`hawser-sim replay SEED --edges` tells the story: {failures:#?}");
    for path in [
        "edge: live deliveries",
        "edge: deliveries from history",
        "edge: takes its devices to a new relay",
        "edge: is drained, and starts again",
        "fault: EdgeCut",
        "fault: EdgeKill",
        "fault: EdgeLinkSlow",
        "fault: EdgePause",
    ] {
        assert!(coverage.hits(path) >= 5, "too little of `{path}`:\n{coverage}");
    }
}

#[test]
fn people_and_attackers_fare_on_edges_as_on_relays() {
    let plain = Variant::default();
    for variant in [Variant { people: true, ..plain }, Variant { hostile: true, ..plain }] {
        let Totals { failures, .. } = run_all(0..16, variant);
        assert!(failures.is_empty(), "with {variant:?}: {failures:#?}");
    }
}

#[test]
fn an_edge_that_misses_messages_or_skips_the_greeting_is_caught() {
    for plant in [Plant::EdgeMissesMessages, Plant::EdgeKeepsSessions] {
        let variant = Variant { plant: Some(plant), ..Variant::default() };
        let fails = |from| !run_all(from..from + 10, variant).failures.is_empty();
        assert!((0..300).step_by(10).any(fails), "the checks missed {plant:?}");
    }
}
