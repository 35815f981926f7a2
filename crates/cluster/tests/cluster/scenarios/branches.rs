//! Disks from a period that a restore of every node has lost.

use super::*;
use crate::history::History;

/// Every disk of a cluster at one moment, and what it had acknowledged.
struct Image(Vec<Backup>, Vec<History>);

/// Stops the nodes, so that the disks have all that was acknowledged.
fn take_image(world: &mut World, nodes: &[NodeId]) -> Image {
    let load = world.load.take();
    world.run(secs(1));
    world.load = load;
    nodes.iter().for_each(|id| world.stop(*id));
    let disks = nodes.iter().map(|id| world.hardware.disk(*id).backup()).collect();
    Image(disks, world.histories.clone())
}

fn resume(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|id| world.start(*id));
    world.drain(nodes, secs(15));
}

fn roll_back(world: &mut World, nodes: &[NodeId], image: &Image) {
    for id in nodes {
        world.cut_power(*id);
        world.hardware.disk(*id).restore(image.0[usize::from(id.0)].clone());
    }
    world.histories.clone_from(&image.1);
}

/// What it replays from that disk is no part of the history that is checked.
fn start_astray(world: &mut World, id: NodeId) {
    world.start(id);
    world.processes.get_mut(&id).unwrap().replicas.clear();
}

/// A cluster that has been put back to Monday and has gone on, and its image of Tuesday.
fn lose_tuesday(seed: u64, nodes: u16) -> (World, Image) {
    let (mut world, all) = (World::serving(seed, nodes, 3), ids(0..nodes));
    let monday = take_image(&mut world, &all);
    resume(&mut world, &all);
    let tuesday = take_image(&mut world, &all);
    roll_back(&mut world, &all, &monday);
    resume(&mut world, &all);
    world.run(secs(2));
    (world, tuesday)
}

/// Bug SA1.
#[test]
fn a_disk_from_a_lost_period_is_set_aside_whether_or_not_the_others_have_a_leader() {
    for (seed, is_cold) in (0..6).zip([false, true].into_iter().cycle()) {
        let (mut world, Image(mut disks, _)) = lose_tuesday(seed, 3);
        ids(if is_cold { 0..3 } else { 2..3 }).into_iter().for_each(|id| world.cut_power(id));
        world.hardware.disk(NodeId(2)).restore(disks.remove(2));
        start_astray(&mut world, NodeId(2));
        ids(0..2).into_iter().for_each(|id| world.start(id));
        world.run_until("it is set aside", secs(5), |it| it.diverged == ids(2..3));
        world.drain(&ids(0..3), secs(15));
    }
}

/// Bug SA2.
#[test]
fn newer_disks_that_are_put_back_on_a_majority_prevail_over_later_terms() {
    let (mut world, tuesday) = lose_tuesday(7, 3);
    for _ in 0..2 {
        take_image(&mut world, &ids(0..3));
        resume(&mut world, &ids(0..3));
    }
    world.cut_power(NodeId(2));
    roll_back(&mut world, &ids(0..2), &tuesday);
    start_astray(&mut world, NodeId(2));
    ids(0..2).into_iter().for_each(|id| world.start(id));
    world.run_until("it is set aside", secs(5), |it| it.diverged == ids(2..3));
    world.drain(&ids(0..3), secs(15));
}

#[test]
fn two_branches_of_which_neither_has_a_majority_wait_for_the_operator() {
    let (mut world, Image(mut disks, _)) = lose_tuesday(8, 2);
    take_image(&mut world, &ids(0..2));
    world.hardware.disk(NodeId(1)).restore(disks.remove(1));
    world.start(NodeId(0));
    start_astray(&mut world, NodeId(1));
    world.run(secs(10));
    assert_eq!(world.cluster(NodeId(0)).status().cold_start, Some(ColdStart::Diverged(ids(1..2))));
    assert_eq!(world.diverged, []);
}

/// Bug SA4.
#[test]
fn a_node_that_joined_in_a_lost_period_brings_neither_its_log_nor_its_list() {
    let (mut world, founders) = (World::serving(9, 3, 3), ids(0..3));
    let monday = take_image(&mut world, &founders);
    resume(&mut world, &founders);
    world.start(NodeId(3));
    for change in [Change::Add(node(3)), Change::Remove(NodeId(2))] {
        world.cluster(NodeId(0)).change_nodes(change).unwrap();
        world.run(secs(5));
    }
    assert_eq!(world.cluster(NodeId(3)).standing(NodeId(2)), Some(NodeState::Removed));
    take_image(&mut world, &ids(0..4));
    roll_back(&mut world, &founders, &monday);
    resume(&mut world, &founders);

    // It introduces its list to nodes that have yet to find a leader.
    take_image(&mut world, &founders);
    start_astray(&mut world, NodeId(3));
    resume(&mut world, &founders);
    world.cluster(NodeId(0)).change_nodes(Change::Add(node(3))).unwrap();
    world.run_until("it is set aside", secs(5), |it| it.diverged == ids(3..4));
    world.drain(&ids(0..4), secs(15));
}

/// Every disk of a cluster that is running.
fn take_live_image(world: &mut World, nodes: &[NodeId]) -> Image {
    let disks = nodes.iter().map(|id| world.hardware.disk(*id).backup()).collect();
    Image(disks, world.histories.clone())
}

/// As [`lose_tuesday`], where all that Tuesday has more is so many entries in shard 0.
fn lose_entries(nodes: u16, entries: u64) -> (World, Image) {
    let (mut world, all) = (World::serving(10, nodes, 3), ids(0..nodes));
    world.load = None;
    world.run(secs(3));
    let monday = take_live_image(&mut world, &all);
    for unique in 0..entries {
        let (leader, before) = (world.leader(0).unwrap(), world.histories[0].len());
        let process = world.processes.get_mut(&leader).unwrap();
        process.replicas[0].propose(&mut process.cluster, ShardId(0), unique, 0).unwrap();
        world.react(leader);
        world.run_until("it is acknowledged", secs(1), |it| it.histories[0].len() > before);
        world.run(ms(100));
    }
    let tuesday = take_live_image(&mut world, &all);
    roll_back(&mut world, &all, &monday);
    resume(&mut world, &all);
    take_image(&mut world, &all);
    (world, tuesday)
}

/// Bug SC2.
#[test]
fn newer_disks_on_a_majority_prevail_though_they_never_saved_their_commit() {
    let (mut world, tuesday) = lose_entries(3, 1);
    roll_back(&mut world, &ids(0..2), &tuesday);
    start_astray(&mut world, NodeId(2));
    ids(0..2).into_iter().for_each(|id| world.start(id));
    world.run_until("it is set aside", secs(5), |it| it.diverged == ids(2..3));
    world.drain(&ids(0..3), secs(15));
}

/// Bug SC8.
#[test]
fn a_shard_that_was_idle_waits_with_the_others_for_a_history_to_be_chosen() {
    let (mut world, tuesday) = lose_entries(4, 3);
    roll_back(&mut world, &ids(0..2), &tuesday);
    ids(0..4).into_iter().for_each(|id| start_astray(&mut world, id));
    world.run(secs(10));
    for id in ids(0..4) {
        assert!(world.cluster(id).status().shards.iter().all(|it| it.leader.is_none()));
    }
    assert_eq!(world.diverged, []);
}

/// Bug SC4.
#[test]
fn three_branches_on_three_nodes_wait_for_the_operator() {
    let (mut world, all) = (World::serving(11, 3, 3), ids(0..3));
    let monday = take_image(&mut world, &all);
    let disks = Vec::from_iter((0..3).map(|node| {
        roll_back(&mut world, &all, &monday);
        resume(&mut world, &all);
        take_image(&mut world, &all).0.remove(node)
    }));
    roll_back(&mut world, &all, &Image(disks, monday.1));
    all.iter().for_each(|id| start_astray(&mut world, *id));
    world.run(secs(10));
    assert_eq!(world.diverged, []);
    assert_eq!(world.cluster(NodeId(0)).status().cold_start, Some(ColdStart::Diverged(ids(1..3))));
}

/// Bug SC5.
#[test]
fn founders_from_a_lost_period_are_outvoted_by_a_list_that_has_grown_since() {
    for is_cold in [false, true] {
        let (mut world, Image(disks, _)) = lose_tuesday(12, 3);
        for id in 3..5 {
            world.start(NodeId(id));
            world.cluster(NodeId(0)).change_nodes(Change::Add(node(id))).unwrap();
            world.run(secs(5));
        }
        world.config.nodes.extend([node(3), node(4)]);
        let today = take_image(&mut world, &ids(if is_cold { 0..5 } else { 0..2 }));
        world.load = None;
        roll_back(&mut world, &ids(0..2), &Image(disks, today.1));
        ids(0..2).into_iter().for_each(|id| start_astray(&mut world, id));
        ids(2..5).into_iter().for_each(|id| world.start(id));
        world.run_until("both are set aside", secs(10), |it| it.diverged.len() == 2);
        world.drain(&ids(0..5), secs(15));
        world.diverged.sort();
        assert_eq!(world.diverged, ids(0..2));
    }
}
