//! An entry that waits for a quorum still takes one wide-area round trip.

use super::*;
use crate::wide_area::{FORTY, Layout, NINE, WideArea};

/// Its nearest region is nodes 3 to 5, and the first of those collects small entries.
const COLLECTOR: NodeId = NodeId(3);

fn assert_one_round_trip(world: &mut WideArea) {
    let figures = world.measure(secs(1));
    assert!(figures.excess[2] < ms(10), "{:?}: {figures:?}", world.layout);
}

#[test]
fn a_fenced_entry_takes_one_round_trip_from_every_home() {
    for layout in [
        NINE,
        FORTY,
        Layout { round_trips: &[190, 300, 250], ..NINE },
        Layout { round_trips: &[70, 70, 70], ..NINE },
        Layout { regions: &[1, 1, 1], ..NINE },
        Layout { regions: &[5, 2, 2], ..NINE },
        Layout { regions: &[2, 2], ..NINE },
        Layout { regions: &[3], ..NINE },
    ] {
        let mut world = WideArea::serving(1, layout, layout.regions.len());
        for entry_bytes in [100, 20_000] {
            world.entry_bytes = entry_bytes;
            assert_one_round_trip(&mut world);
        }
    }
}

/// Shard 0 alone is led, and each region takes a turn at being its home. `--nocapture` shows the figures.
#[test]
fn every_home_has_little_excess_at_round_trips_of_up_to_300_ms() {
    const LAYOUTS: [&[u64]; 7] = [
        &[190, 300, 250],
        &[190, 250, 300],
        &[300, 250, 190],
        &[10, 290, 300],
        &[10, 300, 290],
        &[290, 300, 10],
        &[300, 300, 300],
    ];
    for round_trips in LAYOUTS {
        let mut world = WideArea::serving(1, Layout { round_trips, ..NINE }, 1);
        (world.pulse, world.hardware.weather.jitter) = (ms(5), ms(1));
        world.run(secs(1));
        let figures = world.measure(secs(2));
        println!("{round_trips:?}: {figures:?}");
        assert!(figures.excess[0] < ms(10), "{round_trips:?}: {figures:?}");
    }
}

#[test]
fn every_entry_of_an_even_list_takes_one_round_trip_even_while_the_voters_change() {
    let mut world = WideArea::serving(1, Layout { regions: &[4, 3, 3], ..NINE }, 1);
    world.is_fenced = false;
    assert_one_round_trip(&mut world);
    let (last, swaps) = (NodeId(9), world.hardware.disk(COLLECTOR).tally.swaps);
    world.kill(last);
    world.hardware.stop(last);
    world.start(last);
    world.ignored = Some(last);
    (0..3).for_each(|_| assert_one_round_trip(&mut world));
    assert!(world.hardware.disk(COLLECTOR).tally.swaps > swaps);
}

#[test]
fn entries_that_need_no_quorum_hold_up_none_that_do() {
    let mut world = WideArea::serving(1, NINE, 3);
    for (is_fenced, time_ms) in [(false, 10), (true, 30), (false, 200), (true, 10)].repeat(4) {
        world.is_fenced = is_fenced;
        let figures = world.measure(ms(time_ms));
        assert!(figures.excess[2] < ms(15), "{figures:?}");
    }
}

/// Each of the other two must hear from both, so a commit goes round the triangle.
#[test]
fn a_majority_of_three_regions_takes_the_way_round_them() {
    let round_trips = &[60, 80, 40, 200, 200, 200, 200, 200, 200, 200];
    let mut world = WideArea::serving(1, Layout { regions: &[2; 5], round_trips }, 1);
    let figures = world.measure(secs(1));
    assert!(figures.excess[2] < ms((60 + 80 + 40) / 2 - 80 + 10), "{figures:?}");
}

#[test]
fn a_collector_that_dies_or_stalls_delays_its_region_only_until_it_is_missed() {
    let faults: [fn(&mut WideArea); 3] = [
        |world| world.kill(COLLECTOR),
        |world| {
            world.kill(COLLECTOR);
            world.hardware.cut_power(COLLECTOR);
        },
        |world| world.hardware.freeze(COLLECTOR, secs(5)),
    ];
    for (fault, entry_bytes) in faults.into_iter().flat_map(|it| [(it, 100), (it, 20_000)]) {
        let mut world = WideArea::serving(1, NINE, 1);
        world.entry_bytes = entry_bytes;
        fault(&mut world);
        let figures = world.measure(secs(1));
        // What it had confirmed, and not passed on, its region must ask the leader for.
        assert!(figures.excess[2] < ms(130), "{entry_bytes} bytes: {figures:?}");
        assert_one_round_trip(&mut world);
    }
}

#[test]
fn a_collector_on_a_slow_link_is_passed_over() {
    let mut world = WideArea::serving(1, NINE, 1);
    let [per_packet, per_megabyte] = [ms(4), Duration::ZERO];
    *world.hardware.interface(COLLECTOR) =
        Some(sim::Interface::new(per_packet, per_megabyte, 1500));
    world.ignored = Some(COLLECTOR);
    world.run(secs(2));
    assert_one_round_trip(&mut world);
}

#[test]
fn the_next_region_stands_in_for_one_that_is_lost_or_syncs_slowly() {
    let near = ids(3..6);
    let mut world = WideArea::serving(1, NINE, 1);
    near.iter().for_each(|id| world.kill(*id));
    world.run(secs(1));
    assert!(world.measure(secs(1)).excess[2] < ms(10 + 10));
    near.iter().for_each(|id| world.start(*id));
    world.run(secs(4));
    assert_one_round_trip(&mut world);
    near.iter().for_each(|id| world.hardware.disk(*id).sync_time = ms(300));
    world.run(secs(5));
    assert!(world.measure(secs(1)).excess[0] < ms(10 + 10));
}

#[test]
fn an_heir_wins_though_a_distant_region_logs_first() {
    for seed in 0..5 {
        let mut world = WideArea::serving(seed, Layout { regions: &[2, 3], ..NINE }, 1);
        let old = world.leader();
        world.clusters.get_mut(&old).unwrap().hand_over();
        world.run(ms(400));
        assert_eq!(world.leader(), NodeId(1 - old.0));
    }
}

/// For a moment every frame is late, which a leader cannot tell from a queue on its own link.
#[test]
fn a_passing_delay_holds_up_no_later_entry() {
    let mut world = WideArea::serving(1, NINE, 3);
    world.pulse = ms(5);
    world.hardware.weather.jitter = ms(30);
    world.run(ms(300));
    world.hardware.weather.jitter = Duration::ZERO;
    world.run(ms(300));
    assert_one_round_trip(&mut world);
}

/// For a moment, what the leader sends is 30 ms late. Returns the median excess of the
/// large entries that follow.
fn excess_after_a_stall(is_throttled: bool) -> Duration {
    let mut world = WideArea::serving(1, NINE, 1);
    let leader = world.leader();
    world.entry_bytes = 20_000;
    world.clusters.get_mut(&leader).unwrap().set_throttled(is_throttled);
    world
        .hardware
        .set_delay(move |from, to| NINE.delay(from, to) + ms(30) * (from == leader).into());
    world.run(ms(300));
    world.hardware.set_delay(|from, to| NINE.delay(from, to));
    world.run(ms(800));
    world.measure(secs(1)).excess[0]
}

#[test]
fn a_link_that_seems_full_costs_a_second_round_trip_only_while_proposals_are_held_back() {
    assert!(excess_after_a_stall(false) < ms(10));
    assert!(excess_after_a_stall(true) > ms(60));
}

/// A quorum needs two of the leader's three neighbours, and any forwarder among them stops just before
/// the leader logs.
#[test]
fn a_large_entry_is_with_the_leaders_neighbours_before_it_is_logged() {
    let mut world = WideArea::serving(1, Layout { regions: &[4, 3, 3], ..NINE }, 1);
    for stopped in ids(1..4).repeat(3) {
        world.entry_bytes = 0;
        world.run(ms(400));
        let commits = world.commits();
        world.entry_bytes = 20_000;
        world.propose(world.leader());
        world.entry_bytes = 0;
        world.run(ms(60));
        world.hardware.freeze(stopped, ms(50));
        world.run(ms(18));
        assert_eq!(world.commits(), commits + 1, "node {stopped} held it up");
    }
}
