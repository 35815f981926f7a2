//! Nodes whose logs have caught up, but whose application has not.

use super::*;

fn restart(world: &mut World, id: NodeId, completeness: Completeness) {
    world.stop(id);
    world.start(id);
    world.cluster(id).set_completeness(completeness);
}

fn votes(world: &mut World, id: NodeId) -> bool {
    world.cluster(id).status().shards.iter().any(|shard| shard.voter)
}

fn assert_writes(world: &mut World) {
    world.longest_stall();
    world.run(secs(3));
    world.longest_stall();
    world.run(secs(1));
    assert!(world.longest_stall() < ms(700));
}

#[test]
fn a_node_follows_the_logs_but_neither_votes_nor_serves_until_it_is_complete() {
    let (mut world, late) = (World::serving(31, 5, 2), NodeId(1));
    restart(&mut world, late, Completeness::Unknown);
    world.run(secs(5));
    world.stop(NodeId(0));
    assert_writes(&mut world);
    assert!(!votes(&mut world, late) && !world.cluster(late).serving());
    let status = world.cluster(NodeId(2)).status();
    assert!(status.spare_nodes == 0 && !status.nodes[1].current);
    let followed = world.processes[&late].replicas[0].index;
    assert!(followed + 50 > world.histories[0].tip().0);

    world.cluster(late).set_completeness(Completeness::Complete);
    world.drain(&ids(1..5), secs(2));
}

#[test]
fn a_cold_start_gives_no_vote_to_a_node_that_is_emptied_or_knows_that_it_lacks_something() {
    let mut world = World::serving(32, 5, 1);
    ids(0..5).into_iter().for_each(|id| world.cut_power(id));
    world.hardware.disk(NodeId(3)).restore(Backup::default());
    ids(0..4).into_iter().for_each(|id| restart(&mut world, id, Completeness::Unknown));
    restart(&mut world, NodeId(4), Completeness::Lacking);
    assert_writes(&mut world);
    let voters = ids(0..5).into_iter().filter(|id| votes(&mut world, *id));
    assert_eq!(Vec::from_iter(voters), ids(0..3));
    assert!(ids(0..5).into_iter().all(|id| !world.cluster(id).serving()));

    ids(0..5).into_iter().for_each(|id| world.cluster(id).set_completeness(Completeness::Complete));
    world.drain(&ids(0..5), secs(2));
}

/// Only a leader can make good what they lack, so without these votes they would lack it for ever.
#[test]
fn a_cold_start_gives_every_node_its_vote_if_a_majority_lack_something() {
    let mut world = World::serving(33, 3, 1);
    ids(0..3).into_iter().for_each(|id| world.cut_power(id));
    ids(0..3).into_iter().for_each(|id| restart(&mut world, id, Completeness::Lacking));
    assert_writes(&mut world);
    assert!(ids(0..3).into_iter().all(|id| votes(&mut world, id) && !world.cluster(id).serving()));
}

#[test]
fn an_emptied_node_whose_log_has_caught_up_does_not_hold_up_a_cold_start() {
    let mut world = World::serving(34, 3, 1);
    world.cut_power(NodeId(1));
    world.hardware.disk(NodeId(1)).restore(Backup::default());
    restart(&mut world, NodeId(1), Completeness::Lacking);
    world.run(secs(3));
    world.cut_power(NodeId(0));
    world.run(secs(5));
    assert_eq!(world.cluster(NodeId(2)).status().cold_start, Some(ColdStart::Missing(ids(0..1))));
    world.cluster(NodeId(2)).change_nodes(Change::DeclareDead(NodeId(0))).unwrap();
    assert_writes(&mut world);
}
