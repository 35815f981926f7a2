//! Orders that wait: each is carried out whole, or not at all.

use super::*;

fn order(world: &mut World, to: u16, changes: &[Change]) -> Result<bool, ChangeError> {
    let cluster = world.cluster(NodeId(to));
    cluster.request_changes(cluster.status().list_version, changes.into())
}

/// Five nodes lose power, and only so many start again.
fn cold_start_of(started: u16) -> World {
    let mut world = World::serving(7, 5, 2);
    ids(0..5).into_iter().for_each(|id| world.cut_power(id));
    ids(0..started).into_iter().for_each(|id| world.start(id));
    world.run(secs(4));
    world
}

/// Bug S22.
#[test]
fn the_rest_of_a_replacement_is_void_once_its_new_node_has_been_used_for_another() {
    let mut world = World::serving(7, 5, 1);
    let replacing = |old| [Change::Add(node(5)), Change::Remove(NodeId(old))];
    world.partition(&[NodeId(4)], true, true);
    assert_eq!(order(&mut world, 4, &replacing(0)), Ok(false));
    assert_eq!(order(&mut world, 2, &replacing(1)), Ok(false));
    world.run(secs(3));
    world.hardware.heal();
    world.run(secs(5));
    let standings = [0, 1].map(|id| world.cluster(NodeId(2)).standing(NodeId(id)));
    assert_eq!(standings[0], Some(NodeState::Active));
    assert_ne!(standings[1], Some(NodeState::Active));
}

/// Bug S3.
#[test]
fn no_later_change_of_a_node_withdraws_its_death() {
    let mut world = cold_start_of(4);
    let changes = [Change::DeclareDead(NodeId(4)), Change::SkipWait(NodeId(4))];
    assert_eq!(order(&mut world, 0, &changes), Ok(false));
    world.drain(&ids(0..4), secs(20));
}

/// Bug S19.
#[test]
fn a_call_off_withdraws_a_death_that_no_cold_start_has_gone_by() {
    let mut world = cold_start_of(3);
    assert_eq!(order(&mut world, 0, &[Change::DeclareDead(NodeId(3))]), Ok(false));
    world.run(secs(4));
    let cluster = world.cluster(NodeId(0));
    assert_eq!(cluster.declared_dead(), [NodeId(3)]);
    assert_eq!(cluster.call_off(cluster.status().list_version).len(), 1);
    world.run(secs(1));
    ids(3..5).into_iter().for_each(|id| world.start(id));
    world.drain(&ids(0..5), secs(20));
    assert_eq!(world.cluster(NodeId(0)).standing(NodeId(3)), Some(NodeState::Active));
}

#[test]
fn a_death_stands_once_a_cold_start_has_gone_by_it() {
    let mut world = cold_start_of(4);
    assert_eq!(order(&mut world, 0, &[Change::DeclareDead(NodeId(4))]), Ok(false));
    let end = world.hardware.now() + secs(20);
    while world.cluster(NodeId(0)).shards().all(|it| world.cluster(NodeId(0)).leader(it).is_none())
    {
        assert!(world.step(end));
    }
    let cluster = world.cluster(NodeId(0));
    assert_eq!(cluster.declared_dead(), [NodeId(4)]);
    assert_eq!(cluster.call_off(cluster.status().list_version), []);
    world.run(secs(5));
    assert_eq!(world.cluster(NodeId(0)).standing(NodeId(4)), Some(NodeState::Dead));
}
