//! No fault of a minority of the relays stalls a send for long.

use hawser_sim::failover::{Choices, Condition, Failure, Outcome, Sequel, Target};

fn play(choices: Choices, seed: u64) -> Outcome {
    let outcome = choices.draw(seed).run();
    assert!(outcome.passed(), "`hawser-sim failover --log debug` tells the story: {outcome}");
    outcome
}

fn choose(nodes: u16, failure: Failure, target: Target, condition: Condition) -> Choices {
    let (nodes, failure, target, condition) =
        (Some(nodes), Some(failure), Some(target), Some(condition));
    Choices { nodes, failure, target, condition, ..Choices::default() }
}

#[test]
fn any_fault_in_any_condition_keeps_within_its_bound() {
    (0..6).for_each(|seed| _ = play(Choices::default(), seed));
}

#[test]
fn a_new_leader_does_not_wait_for_a_slow_disk_before_feeding_its_devices() {
    play(choose(9, Failure::Kill, Target::Leader, Condition::SlowDisks), 0);
}

/// Bug EL1, which the last three seeds showed.
#[test]
fn deaf_nodes_do_not_hurry_an_election_that_needs_a_slow_disk() {
    for seed in [0, 4, 9, 23] {
        play(choose(5, Failure::Deaf, Target::Minority, Condition::SlowDisks), seed);
    }
}

#[test]
fn a_leader_whose_node_thread_has_hung_is_replaced_as_soon_as_one_that_has_paused() {
    let outcome = play(choose(9, Failure::HungNode, Target::Leader, Condition::Healthy), 0);
    assert!(outcome.elected.as_millis() < 1100, "{outcome}");
}

#[test]
fn one_sender_keeps_up_two_thousand_a_second_from_the_farthest_region() {
    let choices = choose(9, Failure::Pause, Target::Leader, Condition::Healthy);
    play(Choices { rate: Some(0), hot_rate: 2000, ..choices }, 0);
}

/// Bug N515.
#[test]
fn a_mute_region_stalls_sends_for_at_most_three_seconds() {
    play(Choices::default(), 295_129_088);
}

/// Bug N515.
#[test]
fn relays_that_have_hung_together_do_not_refer_devices_to_each_other() {
    play(Choices::default(), 295_129_076);
}

/// Bug N515. Two of these seeds missed the bound.
#[test]
fn a_hung_region_keeps_within_its_bound_whatever_the_seed() {
    for seed in 0..20 {
        play(choose(5, Failure::HungNode, Target::Region, Condition::Busy), seed);
    }
}

#[test]
fn a_relay_with_a_hung_thread_stalls_sends_little_longer_than_one_that_has_paused() {
    for failure in [Failure::HungNode, Failure::HungConsensus] {
        (0..2).for_each(|seed| {
            _ = play(choose(9, failure, Target::Leader, Condition::Healthy), seed)
        });
    }
}

/// The region that is nearest to both others loses power, and then something else happens.
fn lopsided(layout: [u16; 3], sequel: Sequel) -> Outcome {
    let choices = choose(0, Failure::PowerCut, Target::Region, Condition::Healthy);
    let (layout, rtt_ms, client_rtt_ms) = (Some(layout), Some([60, 110, 240]), Some(60));
    let (nodes, region, then) = (None, Some(0), Some(sequel));
    Choices { nodes, layout, rtt_ms, client_rtt_ms, region, then, ..choices }.draw(0).run()
}

#[test]
fn a_leader_that_fails_while_the_nearest_region_is_out_keeps_within_the_regions_bound() {
    let outcome = lopsided([5, 4, 4], Sequel::Leader);
    assert!(outcome.passed() && outcome.later_moves > 0, "{outcome}");
}

#[test]
fn neither_a_short_pause_nor_round_trips_that_double_cause_a_second_outage() {
    for sequel in [Sequel::Pause, Sequel::PauseOfAll, Sequel::LongerRoundTrips] {
        // What is left of this even list is a bare majority.
        let outcome = lopsided([4, 3, 3], sequel);
        assert_eq!((outcome.needless_elections, outcome.later_moves), (0, 0), "{outcome}");
        assert!(outcome.stall <= outcome.scene.bound(), "{outcome}");
    }
}
