//! Power cuts, and disks that come back old, empty or foreign.

use super::*;

#[test]
fn a_cold_start_waits_for_a_missing_node_until_it_is_declared_dead() {
    let mut world = World::serving(12, 5, 2);
    ids(0..5).into_iter().for_each(|id| world.cut_power(id));
    ids(1..5).into_iter().for_each(|id| world.start(id));
    world.run(secs(20));
    assert_eq!(world.leader(0), None);
    let waiting = Some(ColdStart::Missing(vec![NodeId(0)]));
    assert_eq!(world.cluster(NodeId(4)).status().cold_start, waiting);
    world.cluster(NodeId(4)).change_nodes(Change::DeclareDead(NodeId(0))).unwrap();
    world.drain(&ids(1..5), secs(3));
    world.run(secs(1));
    assert_eq!(world.cluster(NodeId(1)).standing(NodeId(0)), Some(NodeState::Dead));
}

#[test]
fn a_power_cut_to_all_loses_nothing_though_a_minority_of_disks_go_back() {
    let mut world = World::serving(13, 5, 2);
    let old = world.hardware.disk(NodeId(0)).backup();
    world.partition(&ids(3..5), true, true);
    world.run(secs(3));
    ids(0..5).into_iter().for_each(|id| world.cut_power(id));
    world.hardware.heal();
    world.hardware.disk(NodeId(0)).restore(old);
    world.hardware.disk(NodeId(1)).restore(Backup::default());
    ids(0..5).into_iter().for_each(|id| world.start(id));
    world.drain(&ids(0..5), secs(3));
}

#[test]
fn emptied_nodes_neither_found_a_cluster_nor_resume_one_as_a_majority() {
    let mut world = World::serving(14, 3, 1);
    world.partition(&ids(2..3), true, true);
    for id in ids(0..2) {
        world.cut_power(id);
        world.hardware.disk(id).restore(Backup::default());
        world.start(id);
    }
    world.run(secs(20));
    assert_eq!(world.cluster(NodeId(0)).status().cold_start, Some(ColdStart::Missing(ids(2..3))));
    world.hardware.heal();
    world.run(secs(20));
    assert_eq!(world.leader(0), None);
    for id in ids(0..3) {
        assert_eq!(world.cluster(id).status().cold_start, Some(ColdStart::Emptied(ids(0..2))));
    }
}

#[test]
fn a_node_cut_off_at_the_founding_does_not_count_as_emptied() {
    let mut world = World::new(21, 3, 1);
    ids(0..3).into_iter().for_each(|id| world.start(id));
    world.run_until("node 0 is elected", secs(3), |it| {
        it.processes[&NodeId(0)].cluster.leader(ShardId(0)).is_some()
    });
    world.cut_power(NodeId(2));
    world.run(secs(2));
    ids(0..2).into_iter().for_each(|id| world.cut_power(id));
    world.hardware.disk(NodeId(1)).restore(Backup::default());
    ids(0..3).into_iter().for_each(|id| world.start(id));
    world.drain(&ids(0..3), secs(3));
}

/// Only nodes 0 and 1 hold the latest entries. Node 0 is down, and node 1's disk goes back.
fn tempt_a_stale_node_to_lead(reuses_ids: bool) {
    let mut world = World::serving(19, 3, 1);
    world.reuses_ids = reuses_ids;
    let old = world.hardware.disk(NodeId(1)).backup();
    world.run(secs(1));
    world.partition(&ids(2..3), true, true);
    world.run(secs(2));
    ids(0..2).into_iter().for_each(|id| world.cut_power(id));
    world.hardware.disk(NodeId(1)).restore(old);
    world.start(NodeId(1));
    world.hardware.heal();
    world.run(secs(20));
    assert_eq!(world.leader(0), None);
    world.start(NodeId(0));
    world.drain(&ids(0..3), secs(3));
}

#[test]
fn a_rolled_back_node_does_not_vote() {
    tempt_a_stale_node_to_lead(false);
}

#[test]
#[should_panic = "broken promise"]
fn the_checker_catches_a_vote_under_an_old_id() {
    tempt_a_stale_node_to_lead(true);
}

#[test]
fn another_clusters_disk_is_never_mixed_in() {
    let foreign = World::serving(15, 3, 1).hardware.disk(NodeId(2)).backup();
    let mut world = World::serving(16, 3, 1);

    world.cut_power(NodeId(2));
    world.hardware.disk(NodeId(2)).restore(foreign);
    world.start(NodeId(2));
    // What it replays from that disk is no part of this cluster's history.
    world.processes.get_mut(&NodeId(2)).unwrap().replicas.clear();
    world.run(secs(5));
    assert!(!world.cluster(NodeId(2)).status().shards[0].voter);
    ids(0..2).into_iter().for_each(|id| world.stop(id));
    ids(0..2).into_iter().for_each(|id| world.start(id));
    world.run(secs(10));
    assert_eq!(world.cluster(NodeId(0)).status().cold_start, Some(ColdStart::Foreign(ids(2..3))));
}

/// The last change of voters is in the survivors' logs, so they look able to elect a leader.
#[test]
fn a_shard_that_elects_nobody_says_whom_it_waits_for() {
    for delay in (0..600).step_by(20) {
        let mut world = World::serving(21, 5, 1);
        world.cut_power(NodeId(4));
        world.stop(NodeId(1));
        world.start(NodeId(1));
        world.run(ms(delay));
        world.cut_power(NodeId(0));
        world.run(secs(12));
        let status = world.cluster(NodeId(2)).status();
        let waiting = Some(ColdStart::Missing(vec![NodeId(0), NodeId(4)]));
        assert!(status.serving || status.cold_start == waiting, "after {delay} ms: {status:?}");
    }
}

/// Node 2 has only the founding's own entries, so it cannot tell what the others went on to acknowledge.
#[test]
fn an_emptied_majority_is_noticed_by_a_node_that_saw_only_the_founding() {
    let mut world = World::new(21, 3, 1);
    world.load = None;
    ids(0..3).into_iter().for_each(|id| world.start(id));
    world.run(secs(3));
    world.cut_power(NodeId(2));
    world.drain(&ids(0..2), secs(3));
    for id in ids(0..2) {
        world.cut_power(id);
        world.hardware.disk(id).restore(Backup::default());
    }
    world.load = Some(ms(20));
    ids(0..3).into_iter().for_each(|id| world.start(id));
    world.run(secs(10));
    assert_eq!(world.cluster(NodeId(2)).status().cold_start, Some(ColdStart::Emptied(ids(0..2))));
}

/// Bug I3. One of these moments falls between the two steps that give the first node its vote back.
#[test]
fn a_reboot_while_another_vote_is_being_given_back_delays_no_cold_start() {
    for delay in (0..1500).step_by(30) {
        let mut world = World::serving(22, 3, 1);
        world.stop(NodeId(1));
        world.start(NodeId(1));
        world.run(ms(delay));
        world.stop(NodeId(2));
        world.start(NodeId(2));
        world.run(secs(1));
        world.drain(&ids(0..3), secs(4));
    }
}

/// Bug N44. Node 2 has heard node 1 since the snapshot, but lacks what it then acknowledged.
#[test]
fn a_running_process_that_is_put_back_is_stopped_by_any_peer_that_has_heard_it_since() {
    let id = NodeId(1);
    let [mut snapshot, mut world] = [(); 2].map(|()| {
        let mut world = World::serving(23, 3, 1);
        world.load = None;
        world.run(secs(1));
        world
    });
    world.run(secs(5));
    world.partition(&ids(2..3), true, true);
    world.load = Some(ms(20));
    world.run(secs(2));
    world.load = None;
    world.run(secs(1));
    world.cut_power(NodeId(0));
    world.run(secs(1));

    world.hardware.disk(id).restore(snapshot.hardware.disk(id).backup());
    world.processes.extend(snapshot.processes.remove_entry(&id));
    world.hardware.heal();
    world.load = Some(ms(20));
    world.run(secs(30));
    assert!(!world.processes.contains_key(&id) && world.leader(0).is_none());
    ids(0..2).into_iter().for_each(|id| world.start(id));
    world.drain(&ids(0..3), secs(10));
}
