//! Choosing what a fault strikes.

use hawser_cluster::ShardId;

use super::kinds::Fault;
use crate::operator::Operator;
use crate::world::World;

/// Leaders are hit more often than their share.
pub(super) fn victim(world: &mut World, operator: &Operator) -> usize {
    let survivors = operator.survivors();
    let any = survivors[world.dice.between(0, survivors.len() - 1)];
    let shard = ShardId(world.dice.between(1, world.shape.layout.shards().into()) as u16 - 1);
    let leader = world.servers[any].cluster().and_then(|it| it.leader(shard));
    let leader = leader.map(|node| usize::from(node.0)).filter(|it| survivors.contains(it));
    leader.filter(|_| world.dice.one_in(2)).unwrap_or(any)
}

/// A server and some others, up to just over half of all, its own region first half the time.
pub(super) fn crowd(world: &mut World, operator: &Operator, server: usize) -> Vec<usize> {
    let mut crowd = operator.survivors();
    world.dice.shuffle(&mut crowd);
    let (most, home) = (crowd.len() / 2 + 1, world.shape.region(server));
    let (some, regional) = (world.dice.between(1, most), world.dice.one_in(2));
    crowd.sort_by_key(|it| (*it != server, regional && world.shape.region(*it) != home));
    crowd.truncate(world.dice.of([some, some, (most - 1).max(1)]));
    crowd
}

/// The links between a side and the rest: both ways, one way, or only some of them.
pub(super) fn cuts(world: &mut World, fault: Fault, side: &[usize]) -> Vec<(usize, usize)> {
    let (outward, inward) = match fault {
        Fault::Partition => (true, true),
        Fault::OneWayCut => world.dice.of([(true, false), (false, true)]),
        _ => world.dice.of([(true, true), (true, false), (false, true)]),
    };
    let (partial, mut cuts) = (world.dice.one_in(4), Vec::new());
    for &inside in side {
        for outside in (0..world.servers.len()).filter(|server| !side.contains(server)) {
            if !(partial && world.dice.one_in(2)) {
                cuts.extend(outward.then_some((inside, outside)));
                cuts.extend(inward.then_some((outside, inside)));
            }
        }
    }
    cuts
}
