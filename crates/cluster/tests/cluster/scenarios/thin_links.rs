//! A region that comes back under more load than the links can carry.

use super::*;

/// What each of three leaders is offered.
const OFFERED_BYTES_PER_S: u32 = 50 * PADDING as u32;
const PADDING: usize = 4000;

fn region(number: u16) -> Vec<NodeId> {
    [0, 3, 6].map(|id| NodeId(id + number)).into()
}

/// The third region loses power for ten seconds, and is then looked at by `check`. A minute after its
/// return the second is lost for good, so that nothing is committed without the third's votes.
fn assert_votes_are_regained(seed: u64, narrow: impl Fn(&mut World), check: impl Fn(&Cluster)) {
    let mut world = World::serving(seed, 9, 3);
    (world.padding, world.snapshots) = (PADDING, 0.002);
    narrow(&mut world);
    world.run(secs(5));
    region(2).into_iter().for_each(|id| world.cut_power(id));
    world.run(secs(10));
    region(2).into_iter().for_each(|id| world.start(id));
    world.run(secs(60));
    region(2).into_iter().for_each(|id| check(world.cluster(id)));

    region(1).into_iter().for_each(|id| world.cut_power(id));
    world.run(secs(2));
    let before = Vec::from_iter(world.histories.iter().map(|it| it.len() + 50));
    world.run_until("writes go on under the load", secs(60), |world| {
        world.histories.iter().zip(&before).all(|(history, before)| history.len() > *before)
    });
    world.padding = 0;
    world.drain(&[region(0), region(2)].concat(), secs(60));
}

fn narrow_the_way_in(world: &mut World, bytes_per_s: u32) {
    let others = [region(0), region(1)].concat().into_iter();
    let routes = others.flat_map(|from| region(2).into_iter().map(move |to| (from, to)));
    world.hardware.narrow(routes, bytes_per_s);
}

#[test]
fn a_region_regains_its_votes_though_its_way_in_is_too_thin_for_the_load() {
    come_back_by_a_thin_way_in(81..82);
}

/// What is left of bug N470.
#[test]
#[should_panic(expected = "writes go on under the load")]
fn a_region_with_a_thin_way_in_regains_its_votes_whatever_the_seed() {
    come_back_by_a_thin_way_in(82..400);
}

fn come_back_by_a_thin_way_in(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        assert_votes_are_regained(
            seed,
            |world| narrow_the_way_in(world, 3 * OFFERED_BYTES_PER_S * 7 / 10),
            |cluster| assert!(!cluster.serving(), "the links are too wide"),
        );
    }
}

/// With this seed an importer takes a snapshot while a distant node still has the entries.
#[test]
fn a_region_does_not_wait_for_entries_that_its_importer_has_skipped() {
    assert_votes_are_regained(
        86,
        |world| narrow_the_way_in(world, 3 * OFFERED_BYTES_PER_S * 7 / 10),
        |_| {},
    );
}

#[test]
fn a_region_regains_its_votes_though_its_way_in_is_too_thin_for_a_copy_to_each_node() {
    assert_votes_are_regained(
        81,
        |world| narrow_the_way_in(world, 9 * OFFERED_BYTES_PER_S * 7 / 10),
        assert_votes,
    );
}

fn narrow_the_ways_out(world: &mut World, bytes_per_s: u32) {
    for from in ids(0..9) {
        let routes = ids(0..9).into_iter().map(|to| (from, to));
        world.hardware.narrow(routes, bytes_per_s);
    }
}

/// Bug N511. No link carries two copies of a shard, so a commit takes about 15 s.
#[test]
fn a_region_regains_its_votes_though_every_leaders_way_out_is_too_thin_for_the_load() {
    assert_votes_are_regained(
        81,
        |world| narrow_the_ways_out(world, 2 * OFFERED_BYTES_PER_S * 7 / 10),
        |cluster| {
            let offered = 75 * u64::from(OFFERED_BYTES_PER_S) / PADDING as u64;
            let is_thin =
                cluster.status().shards.iter().all(|it| it.applied + it.lag < offered / 2);
            assert!(is_thin, "the links are too wide");
            assert_votes(cluster);
        },
    );
}

/// Bug N511.
#[test]
fn a_region_with_thin_ways_out_regains_its_votes_whatever_the_seed() {
    for seed in 82..120 {
        assert_votes_are_regained(
            seed,
            |world| narrow_the_ways_out(world, 2 * OFFERED_BYTES_PER_S * 7 / 10),
            |_| {},
        );
    }
}

#[test]
fn a_region_regains_its_votes_though_every_leaders_way_out_is_too_thin_for_a_copy_to_each_node() {
    assert_votes_are_regained(
        81,
        |world| narrow_the_ways_out(world, 8 * OFFERED_BYTES_PER_S * 7 / 10),
        assert_votes,
    );
}

fn assert_votes(cluster: &Cluster) {
    assert!(cluster.status().shards.iter().all(|shard| shard.voter));
}
