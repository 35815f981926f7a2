//! Large entries reach a region through one of its nodes: what that saves, and whom a fault delays.

use std::sync::LazyLock;

use super::*;
use crate::relay_load::{Fault, Figures, Load, Relays};

/// The cluster and the log's bytes of `workloads/replication.toml`, in fewer entries.
const FORTY: Load = Load {
    regions: [14, 13, 13],
    nodes_per_leader: 3,
    pulse: ms(40),
    messages_per_s: 1500,
    message_bytes: 2600,
};

fn warmed_up(load: Load) -> Relays {
    let mut relays = Relays::new(1, load);
    relays.run(ms(400), Fault::None);
    relays
}

static WITH_ONE_PAUSED: LazyLock<Figures> =
    LazyLock::new(|| warmed_up(Load { pulse: ms(10), ..FORTY }).run(secs(3), Fault::Paused(&[22])));

#[test]
fn forty_nodes_share_the_sending_and_a_paused_one_hardly_delays_the_others() {
    let figures = &*WITH_ONE_PAUSED;
    assert!(figures.crossings < 3.5 && figures.busiest_over_mean < 1.5, "{figures:?}");
    let ([_, p99, _], [.., most]) = (figures.logged_excess, figures.excess);
    assert!(p99 < ms(10), "{figures:?}");
    // What it held when it stopped is fetched from its leader, at most 150 ms away.
    assert!(most > ms(50) && most < ms(250), "{figures:?}");
}

/// Bug K27.
#[test]
#[should_panic(expected = "a pause delayed confirmations")]
fn nor_does_it_delay_them_before_an_entry_is_logged() {
    let figures = &*WITH_ONE_PAUSED;
    assert!(figures.excess[1] < ms(10), "a pause delayed confirmations: {figures:?}");
}

#[test]
fn five_slow_nodes_of_forty_hardly_delay_the_others() {
    let (mut relays, fault) = (warmed_up(FORTY), Fault::Slow(&[2, 9, 12, 22, 36]));
    relays.run(secs(1), fault);
    let figures = relays.run(secs(2), fault);
    assert!(figures.crossings < 4.5 && figures.excess[1] < ms(20), "{figures:?}");
}

#[test]
fn jitter_on_every_node_does_not_make_them_ask_for_payloads_twice() {
    let load = Load { regions: [6; 3], message_bytes: 4000, messages_per_s: 5000, ..FORTY };
    let mut relays = Relays::new(1, load);
    relays.run(secs(1), Fault::Jittery);
    let figures = relays.run(secs(1), Fault::Jittery);
    assert!(figures.crossings < 4.5 && figures.copies < 1.2, "{figures:?}");
}

#[test]
fn a_region_of_any_size_takes_a_large_entry_once() {
    let load = Load { regions: [7, 2, 1], message_bytes: 20_000, messages_per_s: 500, ..FORTY };
    let figures = warmed_up(load).run(secs(1), Fault::None);
    assert!(figures.crossings < 2.3 && figures.excess[1] < ms(10), "{figures:?}");
}

#[test]
fn small_entries_go_straight_to_every_node() {
    let load = Load { regions: [3; 3], message_bytes: 400, pulse: ms(5), ..FORTY };
    let figures = warmed_up(load).run(secs(1), Fault::None);
    assert!(figures.crossings > 6.0, "{figures:?}");
}

const SMALL_MESSAGES: Load =
    Load { regions: [5; 3], message_bytes: 400, messages_per_s: 30_000, ..FORTY };

/// Bug K27.
#[test]
#[should_panic(expected = "too many packets")]
fn sharing_frames_halves_a_large_clusters_packets() {
    let figures = warmed_up(SMALL_MESSAGES).run(ms(400), Fault::None);
    assert!(figures.packets_per_s[0] < 2000.0, "too many packets: {figures:?}");
}

#[test]
fn a_large_clusters_datagrams_share_frames() {
    let figures = warmed_up(SMALL_MESSAGES).run(ms(400), Fault::None);
    // Each node sends 2,000 a second, and the mean node receives as many. Alone they would be 4,000.
    assert!(figures.packets_per_s[0] < 2500.0 && figures.interface_busy[0] < 0.1, "{figures:?}");
}

/// Node 0 leads, and the others of region 1 are 4, 7 and 10.
fn forwarding_world() -> World {
    let mut world = World::serving(300, 12, 1);
    (world.padding, world.snapshots) = (10_000, 0.0);
    world.run(secs(1));
    world
}

/// Checks that every node applies each entry within `lag` of the first, for two seconds.
fn assert_all_keep_within(world: &mut World, lag: Duration) {
    let end = world.elapsed() + secs(2);
    while world.elapsed() < end {
        let (tip, _) = world.histories[0].tip();
        world.run(lag);
        assert!(world.histories[0].tip().0 > tip);
        for (id, process) in &world.processes {
            assert!(process.replicas[0].index >= tip, "node {id} is behind");
        }
    }
}

#[test]
fn a_node_that_is_cut_from_its_neighbours_gets_its_payloads_from_the_leader() {
    let mut world = forwarding_world();
    for other in [4, 7, 10].map(NodeId) {
        world.hardware.cut(NodeId(1), other);
        world.hardware.cut(other, NodeId(1));
    }
    assert_all_keep_within(&mut world, ms(300));
    assert_all_keep_within(&mut world, ms(150));
    assert!(world.all_serve());
}

#[test]
fn a_forwarder_that_dies_loses_its_region_nothing() {
    for fault in [World::kill, World::cut_power] {
        let mut world = forwarding_world();
        fault(&mut world, NodeId(4));
        assert_all_keep_within(&mut world, ms(200));
    }
}

#[test]
fn a_late_payload_holds_up_neither_a_confirmation_nor_earlier_commits() {
    let mut world = forwarding_world();
    // From now on each payload is lost, and has to be asked for twice.
    for from in ids(1..12) {
        ids(1..12).into_iter().for_each(|to| world.hardware.cut(from, to));
    }
    let mut rounds = Vec::new();
    for _ in 0..12 {
        let (tip, _) = world.histories[0].tip();
        rounds.push(world.cluster(NodeId(0)).confirm_leadership(ShardId(0)));
        world.react(NodeId(0));
        world.run(ms(50));
        let mut due = rounds.iter().rev().skip(1);
        assert!(due.all(|round| world.cluster(NodeId(0)).is_confirmed(ShardId(0), *round)));
        let level = world.processes.values().filter(|it| it.replicas[0].index >= tip).count();
        assert!(level >= 7, "some of the majority that had entry {tip} have not applied it");
    }
}

#[test]
fn a_payload_that_is_slow_on_a_thin_link_costs_little_more_than_sending_it_to_each() {
    let mut world = forwarding_world();
    world.load = None;
    world.hardware.narrow(ids(1..12).into_iter().map(|to| (NodeId(0), to)), 4 << 20);
    world.run(secs(1));
    let process = world.processes.get_mut(&NodeId(0)).unwrap();
    let sent_before = process.cluster.peer_traffic().all.bytes;
    let index = process.replicas[0].propose(&mut process.cluster, ShardId(0), 0, 1 << 20).unwrap();
    world.react(NodeId(0));
    world.run(secs(8));
    assert!(world.processes.values().all(|it| it.replicas[0].index == index));
    let copies = (world.cluster(NodeId(0)).peer_traffic().all.bytes - sent_before) >> 20;
    assert!(copies <= 11 + 3, "the leader sent {copies} copies");
}

#[test]
fn a_node_that_wakes_to_appends_without_their_payloads_soon_catches_up() {
    let mut world = forwarding_world();
    [4, 7, 10].into_iter().for_each(|from| world.hardware.cut(NodeId(from), NodeId(1)));
    world.hardware.freeze(NodeId(1), secs(4));
    world.run(secs(3));
    world.hardware.heal();
    world.run(secs(1));
    let (tip, _) = world.histories[0].tip();
    world
        .run_until("it is level", ms(1500), |it| it.processes[&NodeId(1)].replicas[0].index >= tip);
}
