//! At a light load one node leads all of a region's shards: what that saves, and when it ends.

use std::collections::BTreeSet;

use super::*;
use crate::wide_area::{FORTY, Layout, WideArea};

/// Four nodes of each region would lead.
const THIRTY: Layout = Layout { regions: &[10; 3], ..FORTY };
const SHARDS: usize = 12;

/// Who leads, by the last node's word.
fn leaders(world: &WideArea) -> BTreeSet<u16> {
    let cluster = world.clusters.values().next_back().unwrap();
    cluster.shards().map(|shard| cluster.leader(shard).unwrap().0).collect()
}

fn gather(world: &mut WideArea) {
    world.clusters.values_mut().for_each(|it| it.set_light(true));
    world.run(secs(5));
}

fn gathered(seed: u64) -> WideArea {
    let mut world = WideArea::serving(seed, THIRTY, SHARDS);
    gather(&mut world);
    assert_eq!(leaders(&world), [0, 10, 20].into());
    world
}

fn assert_prompt(world: &mut WideArea) {
    let figures = world.measure(secs(1));
    assert!(figures.excess[1] < ms(15), "{figures:?}");
    assert!(world.clusters.values().all(Cluster::serving));
}

#[test]
fn gathering_halves_the_frames_and_any_one_node_can_end_it() {
    let mut world = WideArea::serving(1, THIRTY, SHARDS);
    let (spread, spread_leaders) = (world.measure(secs(1)), leaders(&world));
    gather(&mut world);
    let gathered = world.measure(secs(1));
    assert!(2.0 * gathered.costs[0] < spread.costs[0], "{gathered:?} against {spread:?}");
    assert!(gathered.excess[2] < ms(10), "{gathered:?}");

    world.clusters.get_mut(&NodeId(17)).unwrap().set_light(false);
    world.run(secs(3));
    assert_eq!((leaders(&world), spread_leaders.len()), (spread_leaders, SHARDS));
    assert_prompt(&mut world);
}

#[test]
fn few_nodes_do_not_gather_nor_do_those_that_are_all_told_to_lead() {
    for (regions, nodes_per_leader) in [(&[4; 3], 3), (&[5; 3], 1)] {
        let mut world = WideArea::new(1, Layout { regions, ..FORTY }, 6);
        world.config.nodes_per_leader = nodes_per_leader.try_into().unwrap();
        let mut world = world.founded();
        gather(&mut world);
        assert_eq!(leaders(&world).len(), 6);
    }
}

#[test]
fn a_sole_leaders_shards_fail_over_together_and_come_back() {
    let mut world = gathered(1);
    world.kill(NodeId(10));
    world.run(secs(2));
    assert_eq!(leaders(&world), [0, 11, 20].into());
    assert_prompt(&mut world);
    world.start(NodeId(10));
    gather(&mut world);
    assert_eq!(leaders(&world), [0, 10, 20].into());
}

/// Every node's link falls to four fifths of what a sole leader has been sending, and nobody sends less.
fn assert_thin_links_cost_no_more_than_if_spread(seed: u64, entry_bytes: usize, p99: Duration) {
    let mut world = gathered(seed);
    world.entry_bytes = entry_bytes;
    let sent = |world: &WideArea| world.clusters[&NodeId(0)].peer_traffic().all.bytes;
    let before = sent(&world);
    world.run(secs(1));
    let per_megabyte = secs(1_000_000) / (sent(&world) - before) as u32 * 5 / 4;
    let [figures, spread] = [world, WideArea::serving(seed, THIRTY, SHARDS)].map(|mut world| {
        world.entry_bytes = entry_bytes;
        for id in THIRTY.nodes() {
            *world.hardware.interface(id) =
                Some(sim::Interface::new(Duration::ZERO, per_megabyte, 1500));
        }
        for _ in 0..40 {
            world.run(ms(100));
            assert!(world.longest_excess() < secs(1), "{:?}", world.longest_excess());
            assert!(world.clusters.values().all(Cluster::serving));
        }
        assert_eq!(leaders(&world).len(), SHARDS);
        world.measure(secs(2))
    });
    assert!(spread.excess[1] < p99, "{spread:?}");
    let limit = spread.excess[1] * 5 / 4 + ms(10);
    assert!(figures.excess[1] < limit, "{figures:?} against {spread:?}");
}

/// Forwarders relieve the link at once, but only until it has not been full for a while.
#[test]
fn a_link_that_is_too_thin_for_a_sole_leaders_entries_spreads_the_shards() {
    assert_thin_links_cost_no_more_than_if_spread(1, 600, ms(15));
}

#[test]
fn so_does_one_that_is_too_thin_for_entries_that_no_forwarder_would_take() {
    assert_thin_links_cost_no_more_than_if_spread(2, 40, ms(300));
}
