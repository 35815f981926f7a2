//! Collectors write nothing that its leader could not have. Bugs A24 and N44.
//!
//! [`WideArea`] checks every write. Each patch in the crate's `mutants` fails one of these tests.

use super::*;
use crate::wide_area::{Layout, NINE, WideArea};

const TEN: Layout = Layout { regions: &[4, 4, 2], ..NINE };
const LEADER: NodeId = NodeId(0);

fn cut_off(world: &mut WideArea, side: &[NodeId]) {
    for other in world.layout.nodes().filter(|it| !side.contains(it)) {
        for &id in side {
            world.hardware.cut(id, other);
            world.hardware.cut(other, id);
        }
    }
}

/// The others see the leader's connections close, so they elect another while it still leads.
fn depose(world: &mut WideArea, side: &[NodeId]) {
    cut_off(world, side);
    world.run(ms(100));
    for (id, cluster) in world.clusters.iter_mut().filter(|(id, _)| !side.contains(id)) {
        cluster.handle_link(world.hardware.clock(*id), LEADER, Lane::Log, LinkState::Down);
    }
    let end = world.hardware.now() + secs(5);
    while world.leader() == LEADER {
        assert!(world.hardware.now() < end, "no successor was elected");
        world.run(ms(5));
    }
}

fn assert_recovers(world: &mut WideArea) {
    world.hardware.heal();
    world.entry_bytes = 100;
    world.run(secs(3));
    let commits = world.commits();
    world.run(secs(1));
    assert!(world.commits() > commits);
}

/// The leader keeps the largest minority, with a collector in it. Once it has a successor, some links
/// come back one way, though none that would tell it or the collector of the new term.
#[test]
fn no_disk_gets_what_a_deposed_leader_proposes() {
    let mut stale_proposals = 0;
    for seed in 0..48 {
        let (layout, rng) = ([NINE, TEN][seed as usize % 2], &mut fastrand::Rng::with_seed(seed));
        let mut world = WideArea::serving(seed, layout, 1);
        assert_eq!(world.leader(), LEADER);
        world.entry_bytes = [100, 9000][rng.usize(..2)];
        let (collector, mut others) = (NodeId(layout.regions[0]), ids(1..2 * layout.regions[0]));
        others.retain(|it| *it != collector);
        rng.shuffle(&mut others);
        let side = [LEADER, collector, others[0], others[1]];
        for id in [LEADER, collector] {
            world.hardware.freeze(id, ms([0, 0, 800, 1500][rng.usize(..4)]));
        }
        depose(&mut world, &side);
        if seed % 4 > 1 {
            world.hardware.heal();
            for other in layout.nodes().filter(|it| !side.contains(it)) {
                let told = side.iter().filter(|it| **it != collector || other == world.leader());
                Vec::from_iter(told).into_iter().for_each(|id| world.hardware.cut(other, *id));
                side[1..].iter().for_each(|id| world.hardware.cut(*id, other));
            }
        }
        world.run(secs(2));
        assert_recovers(&mut world);
        assert_eq!(world.halted, []);
        stale_proposals += world.stale_proposals;
    }
    assert!(stale_proposals > 500, "only {stale_proposals} proposals were at risk");
}

/// Three voters, and two nodes that have caught up and are held back from voting.
fn growing(seed: u64, layout: Layout, first: [u16; 3]) -> WideArea {
    let (first, added): (Vec<_>, Vec<_>) =
        layout.nodes().map(|id| layout.node(id)).partition(|it| first.contains(&it.id.0));
    let mut world = WideArea::new(seed, layout, 1);
    world.config.nodes = first;
    world = world.founded();
    world.holds_changes = true;
    for node in added {
        world.config.nodes.push(node.clone());
        world.start(node.id);
        world.config.nodes.pop();
        world.clusters.get_mut(&LEADER).unwrap().change_nodes(Change::Add(node)).unwrap();
    }
    world.run(secs(3));
    world
}

/// One old voter hears only its collector while both steps are made. If it logged them without learning
/// that the first was committed, the two distant nodes would be a majority of the voters that it goes by.
#[test]
fn a_follower_that_hears_only_its_collector_is_not_elected_by_former_voters() {
    let shard = |world: &WideArea, id| world.clusters[&NodeId(id)].status().shards.remove(0);
    for seed in 0..4 {
        let mut world = growing(seed, Layout { regions: &[3, 2], ..NINE }, [0, 3, 4]);
        world.holds_changes = false;
        world.run(ms(25 * seed));
        world.hardware.cut(LEADER, NodeId(4));
        // The change is over once the leader commits what neither distant node has.
        let deadline = world.hardware.now() + secs(2);
        while [3, 4].iter().any(|id| shard(&world, *id).last_index >= shard(&world, 0).applied) {
            assert!(world.hardware.now() < deadline, "the voters never changed");
            world.run(ms(1));
        }
        cut_off(&mut world, &ids(3..5));
        world.run(secs(2));
        let commits = world.commits();
        world.run(secs(3));
        assert!(world.commits() > commits);
        assert_eq!(world.leader(), LEADER, "seed {seed}: each side has had a leader");
        assert_recovers(&mut world);
    }
}

/// The collector's disk holds it back among three voters, of which it and the leader are a majority.
#[test]
fn a_collector_counts_by_its_leaders_voters() {
    let (mut world, collector) =
        (growing(1, Layout { regions: &[2, 3], ..NINE }, [0, 2, 3]), NodeId(2));
    world.hardware.disk(collector).sync_time = secs(4);
    world.run(ms(100));
    (world.hardware.disk(collector).sync_time, world.holds_changes) = (Duration::ZERO, false);
    world.run(secs(2));
    let nodes = world.clusters[&LEADER].status().nodes;
    assert_eq!(Vec::from_iter(nodes.iter().map(|it| it.votes)), [1; 5], "{nodes:?}");
    depose(&mut world, &[LEADER, collector]);
    world.run(secs(3));
    assert!(world.stale_proposals > 0);
}

#[test]
fn no_entry_is_applied_on_the_strength_of_confirmations() {
    let mut world = WideArea::serving(1, NINE, 3);
    NINE.nodes().for_each(|id| world.hardware.disk(id).sync_time = ms(30));
    assert_recovers(&mut world);
}

#[test]
fn a_handover_that_fails_gives_no_index_twice() {
    let mut world = WideArea::serving(1, NINE, 1);
    ids(1..3).into_iter().for_each(|id| world.hardware.freeze(id, secs(1)));
    world.clusters.get_mut(&LEADER).unwrap().hand_over();
    world.run(ms(900));
    assert_eq!(world.leader(), LEADER);
    assert_recovers(&mut world);
    assert_eq!(world.halted, []);
}

/// The leader proposes one entry, and `meanwhile` happens. Then a node is put back with its memory to
/// just before that, and the leader proposes another.
fn put_back(layout: Layout, id: NodeId, meanwhile: impl Fn(&mut WideArea)) -> WideArea {
    let [mut world, mut snapshot] = WideArea::twins(1, layout);
    assert_eq!(world.hardware.digest(), snapshot.hardware.digest());
    meanwhile(&mut world);
    world.hardware.disk(id).restore(snapshot.hardware.disk(id).backup());
    world.clusters.extend(snapshot.clusters.remove_entry(&id));
    world.hardware.heal();
    world.is_fenced = true;
    world.propose(LEADER);
    world.run(secs(2));
    assert_recovers(&mut world);
    world
}

/// The collector has the first entry's witnesses, and is offered the second.
#[test]
fn witnesses_of_a_forgotten_entry_clear_no_other() {
    for runs_on in [40, 60, 100, 150] {
        let world = put_back(TEN, LEADER, |world| {
            world.hardware.cut(LEADER, NodeId(4));
            world.propose(LEADER);
            world.run(ms(runs_on));
        });
        assert_eq!(world.halted, [LEADER]);
    }
}

/// The original has had the voters' answers, and the copy gets their acknowledgements.
#[test]
fn acknowledgements_of_a_forgotten_entry_clear_no_other() {
    for runs_on in [80, 90] {
        put_back(TEN, LEADER, |world| {
            ids(4..8).into_iter().for_each(|id| world.hardware.disk(id).sync_time = ms(30));
            world.propose(LEADER);
            world.run(ms(runs_on));
        });
    }
}

#[test]
fn a_collector_that_is_put_back_with_its_memory_forks_nothing() {
    for runs_on in [30, 36, 60, 100, 150] {
        put_back(TEN, NodeId(4), |world| {
            world.hardware.cut(NodeId(4), LEADER);
            world.propose(LEADER);
            world.run(ms(runs_on));
        });
    }
}

/// On an odd list nobody has promised an entry that needed no quorum. Every peer restarts with its
/// votes, so none has seen the frames that the copy repeats.
#[test]
fn a_voter_confirms_nothing_that_its_own_log_contradicts() {
    let world = put_back(NINE, LEADER, |world| {
        world.is_fenced = false;
        world.propose(LEADER);
        world.run(ms(60));
        for id in ids(1..9) {
            world.kill(id);
            world.start(id);
        }
    });
    assert_eq!(world.halted, [LEADER]);
}

/// One neighbour gets the first entry, passes it ahead to the others, and loses power. They have promised
/// nothing, so the second is logged at the same index. It goes ahead by the same way, and never comes.
#[test]
fn a_forgotten_entry_that_went_ahead_is_not_cleared_by_the_word_for_another() {
    for forwarder in ids(1..4) {
        put_back(TEN, LEADER, |world| {
            let others = TEN.nodes().filter(|it| *it != forwarder);
            others.for_each(|id| world.hardware.cut(LEADER, id));
            world.hardware.cut(forwarder, LEADER);
            world.entry_bytes = 9000;
            world.propose(LEADER);
            world.run(ms(30));
            world.kill(forwarder);
            world.hardware.cut_power(forwarder);
        });
    }
}
