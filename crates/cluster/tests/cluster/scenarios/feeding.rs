//! Nodes that are slow or have been away: what feeding them costs, and whom they delay.

use std::num::NonZeroU8;
use std::sync::LazyLock;

use super::*;
use crate::capped_links::{CappedLinks, Outcome, REGIONS};

const KEPT_UP: Duration = ms(700);

fn all_serve(links: &CappedLinks) -> bool {
    links.clusters.values().all(Cluster::serving)
}

#[test]
fn nodes_on_thin_links_delay_nobody_else_and_catch_up_from_their_neighbours() {
    let (mut links, outcome) = thin_links(1, [(9, 0.7), (22, 1.5), (36, 1.3)]);
    assert!(thin_p99(&outcome) < KEPT_UP, "the thin links fell behind");
    links.set_capacity(9, 3.0);
    links.run(secs(3));
    let later = links.take_outcome();
    assert!(all_serve(&links) && links.clusters[&9].status().shards.iter().all(|it| it.lag < 10));
    for (crossings, copies) in [outcome, later].map(|it| (it.crossings(), it.copies())) {
        assert!(crossings < 2.4 && copies < 1.08, "{crossings} crossings, {copies} copies");
    }
}

/// How many of eight seeds leave the thin links behind.
static BEHIND_WITH_A_TENTH_TO_SPARE: LazyLock<usize> = LazyLock::new(|| {
    let p99 = |seed| thin_p99(&thin_links(seed, [(9, 0.7), (22, 1.3), (36, 1.1)]).1);
    (1..=8).filter(|seed| p99(*seed) >= KEPT_UP).count()
});

/// Bug K27.
#[test]
#[should_panic(expected = "the thin links fell behind")]
fn a_node_keeps_up_on_a_link_with_a_tenth_to_spare() {
    assert_eq!(*BEHIND_WITH_A_TENTH_TO_SPARE, 0, "the thin links fell behind");
}

#[test]
fn it_does_on_at_least_three_seeds_of_eight() {
    assert!(*BEHIND_WITH_A_TENTH_TO_SPARE <= 5, "{} fell behind", *BEHIND_WITH_A_TENTH_TO_SPARE);
}

/// These links carry the log only if their nodes neither forward it nor get any of it twice.
fn thin_p99(outcome: &Outcome) -> Duration {
    outcome.waits(|id| [22, 36].contains(&id))[1]
}

/// Checks that they delay nobody else.
fn thin_links(seed: u64, thin: [(u16, f64); 3]) -> (CappedLinks, Outcome) {
    let mut links = CappedLinks::new(seed, 6, 3.0);
    let is_healthy = |id| thin.iter().all(|it| it.0 != id);
    thin.into_iter().for_each(|(id, capacity)| links.set_capacity(id, capacity));
    links.run(secs(3));
    links.take_outcome();
    links.run(secs(4));
    let outcome = links.take_outcome();
    let waits = outcome.waits(is_healthy);
    assert!(waits[1] < ms(350), "{waits:?}");
    (links, outcome)
}

#[test]
fn a_node_that_was_paused_takes_nothing_more_across_the_wide_area() {
    let mut links = CappedLinks::new(1, 3, 4.0);
    links.hardware.freeze(NodeId(22), secs(4));
    links.run(secs(4));
    links.take_outcome();
    links.run(secs(3));
    let crossings = links.take_outcome().crossings();
    assert!(crossings < 2.5 && all_serve(&links), "{crossings} crossings");
}

#[test]
fn what_a_region_has_missed_crosses_about_once_and_delays_nobody_else() {
    let mut links = CappedLinks::new(1, 6, 4.0);
    links.run(secs(1));
    let usual = links.take_outcome().crossings();
    check_a_regions_return(links, usual);
}

/// Bug K27.
#[test]
#[should_panic(expected = "crossings")]
fn it_does_so_even_if_all_beyond_the_ideal_is_put_down_to_its_return() {
    (1..=8).for_each(|seed| check_a_regions_return(CappedLinks::new(seed, 6, 4.0), 2.0));
}

fn check_a_regions_return(mut links: CappedLinks, usual: f64) {
    REGIONS[2].clone().for_each(|id| links.cut_power(id));
    links.run(secs(4));
    links.take_outcome();
    REGIONS[2].clone().for_each(|id| links.start(id));
    let took = links.run_until(secs(12), all_serve);
    assert!(all_serve(&links));
    let outcome = links.take_outcome();
    let crossings = (outcome.crossings() - usual) * took.as_secs_f64() / 4.0;
    let waits = outcome.waits(|id| !REGIONS[2].contains(&id));
    assert!(crossings < 1.6 && waits[1] < ms(250), "{crossings} crossings, {waits:?}");
}

/// All of a region but node 26 are starved of their links for 5 s, and three are thin for good.
/// Each calls itself late while it is behind, as a relay does.
#[test]
fn a_region_that_has_fallen_behind_catches_up_without_overloading_its_one_current_node() {
    let (mut links, region) = (CappedLinks::new(1, 12, 4.0), 14..26);
    region.clone().for_each(|id| links.set_capacity(id, 0.2));
    links.run(secs(5));
    for id in region.clone() {
        links.set_capacity(id, if [14, 19, 23].contains(&id) { 2.0 } else { 4.0 });
    }
    links.set_capacity(26, 3.0);
    links.take_outcome();
    let serving = |it: &CappedLinks| it.clusters.values().filter(|it| it.serving()).count();
    let has_recovered = (1..=20).any(|second| {
        for cluster in links.clusters.range_mut(region.clone()).map(|it| it.1) {
            cluster.set_late(!cluster.serving());
        }
        links.run(secs(1));
        println!("after {second} s, {} serve", serving(&links));
        serving(&links) >= 37
    });
    let crossings = links.take_outcome().crossings();
    assert!(has_recovered && crossings < 6.0, "{} serve, {crossings} crossings", serving(&links));
}

#[test]
fn a_snapshot_that_a_whole_region_needs_crosses_about_once() {
    const SNAPSHOT_BYTES: usize = 8 << 20;
    let (mut world, region) = (World::new(301, 12, 1), [2, 5, 8, 11].map(NodeId));
    (world.snapshots, world.config.timing.trim_delay) = (0.0, Duration::ZERO);
    ids(0..12).into_iter().for_each(|id| world.start(id));
    world.run(secs(2));
    region.into_iter().for_each(|id| world.stop(id));
    world.run(secs(1));
    for process in world.processes.values_mut() {
        let replica = &process.replicas[0];
        process.cluster.save_snapshot(ShardId(0), replica.index, replica.snapshot(SNAPSHOT_BYTES));
    }
    world.run(secs(1));
    let crossed = |world: &World| -> u64 {
        world.processes.values().map(|it| it.cluster.peer_traffic().wide_area.bytes).sum()
    };
    let before = crossed(&world);
    region.into_iter().for_each(|id| world.start(id));
    world.run_until("all serve", secs(5), World::all_serve);
    assert!(region.into_iter().all(|id| world.hardware.disk(id).tally.installs == 1));
    let crossings = (crossed(&world) - before) as f64 / SNAPSHOT_BYTES as f64;
    assert!(crossings < 1.2, "{crossings} crossings");
}

#[test]
fn a_leader_keeps_its_log_a_while_longer_for_a_node_that_is_restarting() {
    let mut world = World::serving(302, 3, 1);
    world.cut_power(NodeId(2));
    world.run(secs(25));
    assert!(world.hardware.disk(NodeId(1)).tally.trims > 0);
    world.start(NodeId(2));
    world.run_until("all serve", secs(3), World::all_serve);
    assert_eq!(world.hardware.disk(NodeId(2)).tally.installs, 0);
}

/// Nodes 0 to 5 lead three shards each, and the other twelve none.
fn few_leaders() -> World {
    let mut world = World::new(303, 18, 18);
    (world.config.nodes_per_leader, world.load) = (NonZeroU8::new(3).unwrap(), Some(ms(200)));
    ids(0..18).into_iter().for_each(|id| world.start(id));
    world.run_until("leaders are home", secs(10), |it| shards_led(it)[..6] == [3; 6]);
    world
}

fn shards_led(world: &World) -> Vec<usize> {
    let led = |id| (0..18).filter(|shard| world.leader(*shard) == Some(id)).count();
    ids(0..18).into_iter().map(led).collect()
}

#[test]
fn a_much_slower_leaders_shards_go_to_nodes_that_lead_none_and_return_later_each_time() {
    let mut world = few_leaders();
    let [first, second] = [(); 2].map(|()| {
        world.cluster(NodeId(0)).set_application_lag(ms(300));
        world.run(secs(3));
        let led = shards_led(&world);
        assert_eq!(led[..6], [0, 3, 3, 3, 3, 3]);
        assert_eq!([6, 9, 12, 15].iter().filter(|id| led[**id] == 1).count(), 3, "{led:?}");
        world.cluster(NodeId(0)).set_application_lag(Duration::ZERO);
        world.run_until("they return", secs(35), |it| shards_led(it)[0] == 3)
    });
    assert!(first < secs(10) && second > 3 * first, "{first:?}, {second:?}");
}

/// Bug XP30. A relay refuses what its thread has no time for, so its lag stays short. These are the lags and
/// the waits of a leader that refused 15,000 posts a second, and of the other nodes.
#[test]
fn a_leader_whose_thread_is_saturated_gives_up_a_shard() {
    let mut world = few_leaders();
    ids(1..18).into_iter().for_each(|id| world.cluster(id).set_application_lag(ms(70)));
    world.cluster(NodeId(0)).set_application_lag(ms(150));
    world.cluster(NodeId(0)).set_request_wait(ms(1400));
    world.run(secs(10));
    assert!(shards_led(&world)[0] < 3, "it kept every shard");
}

/// Bug XP30.
#[test]
fn saturated_leaders_share_out_their_shards_only_among_neighbours_that_have_room() {
    let mut world = few_leaders();
    // The whole of the second region is busy, and only the leaders of the others.
    let (elections, busy) = (world.elections, [0, 1, 2, 3, 4, 5, 7, 10, 13, 16].map(NodeId));
    busy.into_iter().for_each(|id| world.cluster(id).set_request_wait(ms(1000)));
    world.run(secs(20));
    let led = shards_led(&world);
    assert_eq!([1, 4, 7, 10, 13, 16].map(|node| led[node]), [3, 3, 0, 0, 0, 0]);
    assert!([0, 2, 3, 5].iter().all(|node| led[*node] == 1), "{led:?}");
    assert!(led[6..].iter().all(|it| *it <= 2), "{led:?}");
    assert_eq!(world.elections - elections, 8, "each shard moves once");
    busy.into_iter().for_each(|id| world.cluster(id).set_request_wait(Duration::ZERO));
    world.run_until("they return", secs(35), |it| shards_led(it)[..6] == [3; 6]);
}

/// Bug SL4.
#[test]
fn a_late_node_keeps_its_shards_but_has_none_back_until_it_has_recovered() {
    let mut world = few_leaders();
    world.cluster(NodeId(0)).set_late(true);
    world.run(secs(5));
    assert_eq!(shards_led(&world)[0], 3);
    world.cluster(NodeId(0)).set_application_lag(ms(300));
    world.run(secs(3));
    world.cluster(NodeId(0)).set_application_lag(Duration::ZERO);
    world.run(secs(30));
    assert_eq!(shards_led(&world)[0], 0);
    world.cluster(NodeId(0)).set_late(false);
    world.run_until("they return", secs(10), |it| shards_led(it)[0] == 3);
}

#[test]
fn no_shard_moves_for_a_short_stall_or_when_every_leader_is_slow() {
    let mut world = few_leaders();
    let elections = world.elections;
    for (nodes, time) in [(0..1, ms(1500)), (0..6, secs(5))] {
        for (lag, time) in [(ms(900), time), (Duration::ZERO, secs(2))] {
            nodes.clone().for_each(|id| world.cluster(NodeId(id)).set_application_lag(lag));
            world.run(time);
        }
    }
    assert_eq!(world.elections, elections);
}

#[test]
fn a_shard_moves_only_once_when_its_region_returns() {
    let mut world = few_leaders();
    let region = [15, 12, 9, 6, 3, 0].map(NodeId);
    region.into_iter().for_each(|id| world.cut_power(id));
    world.run(secs(8));
    let elections = world.elections;
    for id in region {
        world.start(id);
        world.run(ms(300));
    }
    world.run_until("leaders are home", secs(8), |it| shards_led(it)[..6] == [3; 6]);
    assert_eq!(world.elections - elections, 6);
}

#[test]
fn a_leader_that_hears_nobody_for_a_moment_still_sends_each_region_one_copy() {
    let mut links = CappedLinks::new(1, 3, 6.0);
    (1..40).for_each(|id| links.hardware.cut(NodeId(id), NodeId(0)));
    links.run(ms(560));
    let crossings = links.take_outcome().crossings();
    assert!(crossings < 2.5, "{crossings} crossings");
}
