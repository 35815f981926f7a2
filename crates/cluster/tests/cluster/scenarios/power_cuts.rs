//! Cold starts that need no operator, and the cap under which that is safe.

use hawser_cluster::ENDLESS_WAIT;

use super::expiry::{LIFETIME, add, found_with, promise_after_a_lifetime};
use super::*;

/// A relay's default settings, on loopback if the lifetime is zero.
fn found(nodes: u16, lifetime: Duration) -> World {
    found_with(nodes, |timing| timing.list_lifetime = lifetime)
}

fn power_cut(world: &mut World, nodes: &[NodeId], length: Duration) {
    nodes.iter().for_each(|id| world.cut_power(*id));
    world.run(length);
    nodes.iter().for_each(|id| world.start(*id));
}

fn waits_for_operator(world: &mut World) -> bool {
    world.run(secs(10));
    world.cluster(NodeId(0)).status().cold_start == Some(ColdStart::Expired)
}

fn delay(world: &mut World) -> Duration {
    world.run(secs(5));
    world.cluster(NodeId(0)).status().completion_delay
}

#[test]
fn a_power_cut_ends_by_itself_within_five_seconds_of_the_last_start() {
    for (nodes, lifetime) in [(1, Duration::ZERO), (2, LIFETIME), (3, LIFETIME), (9, LIFETIME)] {
        let (mut world, all) = (found(nodes, lifetime), ids(0..nodes));
        for _ in 0..2 {
            let length = if lifetime.is_zero() { 3 * LIFETIME } else { LIFETIME / 2 };
            power_cut(&mut world, &all, length);
            world.run_until("all serve", secs(5), World::all_serve);
            world.drain(&all, secs(5));
        }
    }
}

#[test]
fn it_still_waits_for_every_node_and_outlasts_an_old_and_an_empty_disk() {
    let (mut world, all) = (found(5, LIFETIME), ids(0..5));
    let backup = world.hardware.disk(NodeId(0)).backup();
    world.run(2 * LIFETIME);
    all.iter().for_each(|id| world.cut_power(*id));
    world.hardware.disk(NodeId(0)).restore(backup);
    world.hardware.disk(NodeId(1)).restore(Backup::default());
    ids(0..4).into_iter().for_each(|id| world.start(id));
    world.run(secs(10));
    assert_eq!(world.cluster(NodeId(2)).status().cold_start, Some(ColdStart::Missing(ids(4..5))));
    world.start(NodeId(4));
    world.drain(&all, secs(10));
}

#[test]
fn one_clock_by_which_the_list_has_expired_leaves_it_to_the_operator() {
    let mut world = found(3, LIFETIME);
    world.clock_offsets = [(NodeId(2), LIFETIME)].into();
    power_cut(&mut world, &ids(0..3), secs(1));
    assert!(waits_for_operator(&mut world));
}

#[test]
fn a_clock_from_before_the_list_holds_a_cold_start_up_only_until_it_is_put_right() {
    let mut world = World::new(41, 3, 1);
    world.config.timing.list_lifetime = LIFETIME;
    let right = ids(0..3).into_iter().map(|id| (id, 10 * LIFETIME));
    world.clock_offsets = right.clone().collect();
    ids(0..3).into_iter().for_each(|id| world.start(id));
    world.drain(&ids(0..3), secs(5));
    world.clock_offsets.clear();
    power_cut(&mut world, &ids(0..3), secs(1));
    assert!(waits_for_operator(&mut world));
    world.clock_offsets = right.collect();
    world.drain(&ids(0..3), secs(5));
}

#[test]
fn a_power_cut_during_a_replacement_ends_by_itself() {
    let mut world = found(3, LIFETIME);
    world.holds_changes = true;
    add(&mut world, 3..4);
    world.cluster(NodeId(0)).change_nodes(Change::Remove(NodeId(2))).unwrap();
    world.run(2 * LIFETIME);
    power_cut(&mut world, &ids(0..4), secs(1));
    world.holds_changes = false;
    world.drain(&[0, 1, 3].map(NodeId), secs(10));
}

/// Bug CS3.
#[test]
fn a_cluster_outgrows_its_cap_only_on_a_promise_however_long_it_waits() {
    let mut world = found(3, LIFETIME);
    add(&mut world, 3..4);
    world.drain(&ids(0..4), secs(5));
    // This is within the cap of four nodes, but not within that of the three.
    add(&mut world, 4..5);
    promise_after_a_lifetime(&mut world, NodeId(0), NodeId(4));
    world.drain(&ids(0..5), secs(5));
    power_cut(&mut world, &ids(0..5), secs(1));
    world.drain(&ids(0..5), secs(10));
}

#[test]
fn a_list_that_is_outgrowing_its_cap_does_not_start_unaided() {
    let mut world = found(3, LIFETIME);
    add(&mut world, 3..9);
    assert!(delay(&mut world) > LIFETIME / 2);
    power_cut(&mut world, &ids(0..9), secs(1));
    assert!(waits_for_operator(&mut world));
}

/// Bugs R3 and K4 on loopback.
#[test]
fn where_lists_never_expire_only_a_promise_lets_a_cluster_outgrow_its_cap_or_be_replaced() {
    for replaced in [0, 2] {
        let (mut world, last) = (found(3, Duration::ZERO), NodeId(4));
        world.holds_changes = true;
        add(&mut world, 3..5);
        for id in ids(1..1 + replaced) {
            world.cluster(NodeId(0)).change_nodes(Change::Remove(id)).unwrap();
        }
        world.run(secs(2));
        world.holds_changes = false;
        world.run(2 * LIFETIME);
        assert_eq!(delay(&mut world), ENDLESS_WAIT);
        assert_eq!(world.cluster(last).standing(last), Some(NodeState::Joining));
        world.cluster(NodeId(0)).change_nodes(Change::SkipWait(last)).unwrap();
        world.drain(&[NodeId(0), last], secs(10));
    }
}

#[test]
fn a_cluster_that_plans_to_grow_needs_no_wait_and_until_then_needs_the_operator() {
    let mut world = found_with(3, |timing| timing.planned_nodes = 9);
    power_cut(&mut world, &ids(0..3), secs(1));
    assert!(waits_for_operator(&mut world));
    ids(0..3).into_iter().for_each(|id| world.cluster(id).resume());
    world.drain(&ids(0..3), secs(10));
    add(&mut world, 3..9);
    world.drain(&ids(0..9), secs(10));
    power_cut(&mut world, &ids(0..9), secs(1));
    world.drain(&ids(0..9), secs(10));
}

/// Bug N161. The application follows no leap, so only the hold has the true date.
#[test]
fn a_hold_outlasts_its_leader_and_dates_the_cold_start_when_it_ends() {
    let (mut world, all, shard) = (found(3, Duration::ZERO), ids(0..3), ShardId(1));
    assert!(!world.cluster(NodeId(0)).status().has_hold, "a founding is no restore");
    let before = world.cluster(NodeId(0)).wall_time();
    power_cut(&mut world, &all, LIFETIME);
    all.iter().for_each(|id| world.cluster(*id).set_time_limit(Some(before)));
    world.drain(&all, secs(10));
    let leader = world.leader(1).unwrap();
    power_cut(&mut world, &[leader], secs(3));
    world.drain(&all, secs(10));
    let cluster = world.cluster(leader);
    let (hold, now) = (cluster.cold_start_hold(shard), cluster.wall_time());
    assert!((before + LIFETIME..now).contains(&hold) && cluster.last_cold_start(shard) <= before);

    for _ in 0..10 {
        all.iter().for_each(|id| world.cluster(*id).end_hold(now, false));
        world.run(secs(1));
    }
    assert!(all.iter().all(|id| !world.cluster(*id).status().has_hold));
    assert_eq!(world.cluster(leader).last_cold_start(shard), hold);
}

/// Bug KA6. The operator has promised that those images will not run, and their list has expired.
#[test]
#[should_panic = "broken promise"]
fn images_whose_clocks_went_back_with_them_start_no_second_cluster() {
    let mut world = found(3, LIFETIME);
    world.run(secs(1));
    let (founders, imaged_at) = (world.config.nodes.clone(), world.elapsed());
    let images =
        Vec::from_iter(ids(0..3).into_iter().map(|id| (id, world.hardware.disk(id).backup())));
    add(&mut world, 3..7);
    promise_after_a_lifetime(&mut world, NodeId(0), NodeId(6));
    world.drain(&ids(0..7), secs(10));
    world.config.nodes = founders;
    world.partition(&ids(0..3), true, true);
    for (id, image) in images {
        world.cut_power(id);
        world.hardware.disk(id).restore(image);
        world.clock_lags.insert(id, world.elapsed() - imaged_at);
    }
    ids(0..3).into_iter().for_each(|id| world.start(id));
    world.run(secs(10));
}
