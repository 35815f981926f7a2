//! Logs that run out of room.

use super::*;

fn set_full(world: &mut World, nodes: &[NodeId], full: bool) {
    nodes.iter().for_each(|id| world.hardware.disk(*id).capacity_bytes = full.then_some(0));
}

#[test]
fn a_leader_whose_disk_fills_is_replaced_as_quickly_as_a_lost_one() {
    assert!(worst_stall("full disk", |world, id| set_full(world, &[id], true)) < ms(1500));
}

#[test]
fn a_minority_of_full_disks_stops_nothing_and_catches_up_when_there_is_room() {
    let (mut world, full) = (World::serving(1, 5, 5), ids(0..2));
    set_full(&mut world, &full, true);
    // Longer than a write may otherwise take.
    world.run(secs(70));
    assert!(world.longest_stall() < secs(2));
    for &id in &full {
        let cluster = world.cluster(id);
        assert!(cluster.is_disk_full() && !cluster.serving() && cluster.failure().is_none());
    }
    set_full(&mut world, &full, false);
    world.drain(&ids(0..5), secs(10));
}

/// Had they exited, only a cold start could follow, and that would wait for the dead node.
#[test]
fn a_majority_of_full_disks_resumes_without_a_cold_start() {
    let (mut world, full) = (World::serving(1, 5, 5), ids(0..4));
    world.cut_power(NodeId(4));
    set_full(&mut world, &full, true);
    world.run(secs(70));
    set_full(&mut world, &full, false);
    world.drain(&full, secs(10));
}
