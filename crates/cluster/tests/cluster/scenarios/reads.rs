//! Linearizable reads on any node.

use super::*;

const SHARD: ShardId = ShardId(0);

/// The reads that have begun: where, and the last index that any node had applied by then.
#[derive(Default)]
struct Reads(Vec<(NodeId, u64)>);

impl Reads {
    fn begin(&mut self, world: &mut World, node: NodeId, urgency: Urgency) {
        world.cluster(node).begin_read(SHARD, self.0.len() as u64, urgency);
        self.0.push((node, world.histories[0].tip().0));
        world.react(node);
    }

    /// How many have yet to end. None may have missed an entry.
    fn count_open(&self, world: &World) -> usize {
        let seen = |(id, (node, wanted)): (u64, &(NodeId, u64))| {
            let index = world.processes[node].reads.get(&id);
            index
                .inspect(|it| assert!(*it >= wanted, "{node:?} read at {it}, before {wanted}"))
                .copied()
        };
        (0..).zip(&self.0).map(seen).filter(Option::is_none).count()
    }
}

#[test]
fn reads_miss_nothing_and_all_end_while_nodes_are_cut_off_and_paused() {
    for seed in 0..40 {
        let nodes = [3, 4, 5, 9][seed as usize % 4];
        let (mut world, mut reads) = (World::serving(seed, nodes, 1), Reads::default());
        for step in 0..400 {
            let any = NodeId(world.rng.u16(..nodes));
            let victim = world.leader(0).filter(|_| world.rng.bool()).unwrap_or(any);
            match (step % 80, world.rng.u8(..4)) {
                (0, 0) => world.hardware.freeze(victim, secs(2)),
                (0, way) => world.partition(&[victim], way & 1 != 0, way & 2 != 0),
                (50, _) => world.hardware.heal(),
                _ => {}
            }
            let urgency = if world.rng.bool() { Urgency::Prompt } else { Urgency::Lazy };
            if !world.hardware.is_frozen(any) {
                reads.begin(&mut world, any, urgency);
            }
            world.run(ms(30));
        }
        world.load = None;
        world.run(secs(10));
        assert_eq!(reads.count_open(&world), 0, "seed {seed}");
    }
}

/// The others see the leader's connections close, so they elect another while it still leads.
#[test]
fn a_leader_that_has_been_deposed_does_not_read_its_own_log() {
    let mut overlaps = 0;
    for seed in 0..20 {
        let (mut world, region, mut reads) = (World::new(seed, 0, 1), [0, 3, 6], Reads::default());
        world.config.nodes = region.map(node).into();
        region.into_iter().for_each(|id| world.start(NodeId(id)));
        world.run(secs(3) + ms(5 * seed));
        let (old, load) = (world.leader(0).unwrap(), world.load.take());
        world.run(ms(500));
        world.partition(&[old], true, true);
        let now = world.hardware.now();
        for id in region.map(NodeId).into_iter().filter(|id| *id != old) {
            world.cluster(id).handle_link(now, old, Lane::Log, LinkState::Down);
        }
        let before = world.histories[0].len();
        while world.step(now + secs(3)) {
            let has_heir =
                world.processes.iter().any(|(id, it)| *id != old && it.replicas[0].is_leading());
            world.load = load.filter(|_| has_heir);
            if world.histories[0].len() > before && world.processes[&old].replicas[0].is_leading() {
                overlaps += 1;
                reads.begin(&mut world, old, Urgency::Prompt);
            }
        }
        assert_eq!(reads.count_open(&world), reads.0.len(), "seed {seed}");
    }
    assert!(overlaps > 0, "no leader ever outlived its successor's first entry");
}

#[test]
fn reads_write_nothing_and_lazy_ones_take_few_frames() {
    let frames = [None, Some(Urgency::Lazy)].map(|urgency| {
        let (mut world, mut reads) = (World::serving(5, 9, 1), Reads::default());
        world.load = None;
        world.run(secs(2));
        let (sent, tip) = (world.hardware.sent().0, world.histories[0].tip());
        for _ in 0..100 {
            for (node, urgency) in ids(0..9).into_iter().zip(urgency.into_iter().cycle()) {
                reads.begin(&mut world, node, urgency);
            }
            world.run(ms(100));
        }
        world.run(secs(1));
        assert_eq!((reads.count_open(&world), world.histories[0].tip()), (0, tip));
        world.hardware.sent().0 - sent
    });
    // Each of the 900 reads would take two, and its round eight.
    assert!(frames[1] < frames[0] + 1800, "{frames:?}");
}
