//! When a node that has been emptied gets its vote back.

use super::*;

fn start_empty(world: &mut World, id: NodeId) {
    world.cut_power(id);
    world.hardware.disk(id).restore(Backup::default());
    world.start(id);
}

fn votes(world: &World, id: NodeId) -> bool {
    world.processes[&id].cluster.status().shards.iter().any(|shard| shard.voter)
}

#[test]
fn a_cold_start_gives_an_emptied_node_no_vote_until_its_log_has_caught_up() {
    let mut world = World::serving(32, 5, 1);
    ids(0..5).into_iter().for_each(|id| world.cut_power(id));
    start_empty(&mut world, NodeId(3));
    ids(0..5).into_iter().for_each(|id| world.start(id));
    let others = [0, 1, 2, 4].map(NodeId);
    world.run_until("the others vote", secs(5), |it| others.iter().all(|id| votes(it, *id)));
    assert!(!votes(&world, NodeId(3)));
    world.drain(&ids(0..5), secs(3));
}

#[test]
fn an_emptied_node_whose_log_has_caught_up_does_not_hold_up_a_cold_start() {
    let mut world = World::serving(34, 3, 1);
    start_empty(&mut world, NodeId(1));
    world.run(secs(3));
    ids(0..2).into_iter().for_each(|id| world.cut_power(id));
    world.start(NodeId(1));
    world.run(secs(5));
    assert_eq!(world.cluster(NodeId(2)).status().cold_start, Some(ColdStart::Missing(ids(0..1))));
    world.cluster(NodeId(2)).change_nodes(Change::DeclareDead(NodeId(0))).unwrap();
    world.drain(&ids(1..3), secs(4));
}
