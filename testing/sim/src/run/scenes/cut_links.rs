//! Scenes in which single links between relays fail, while a majority still has all of its own.

use hawser_relay::Layout;

use super::*;

/// Fifteen relays, and a group of its own for each phone.
fn fifteen(seed: u64) -> (World, Vec<GroupId>) {
    let layout = Layout { regions: 3, shards_per_region: 2 };
    let mut world = started(Shape { layout, ..shape(15, 24) }, seed);
    let groups = Vec::from_iter((0..24).map(|phone| {
        let policy = open_policy(&world, phone);
        Users::new(&mut world).found(&mut world, phone, policy)
    }));
    run_for(&mut world, 5000);
    (world, groups)
}

fn cut(world: &mut World, one: usize, other: usize) {
    let [one, other] = [one, other].map(|it| NodeId(it as u16));
    world.hardware.cut(one, other);
    world.hardware.cut(other, one);
}

/// Every phone sends. Returns how many seconds the last of them waited, up to a minute.
fn longest_send_s(world: &mut World, groups: &[GroupId]) -> usize {
    let saved = |world: &World| {
        let events = (0..groups.len()).flat_map(|phone| seen(world, phone));
        events.filter(|it| matches!(it, GroupEvent::Saved { .. })).count()
    };
    let all = saved(world) + groups.len();
    groups.iter().enumerate().for_each(|(phone, it)| _ = say(world, phone, *it, "hello", 0));
    let is_done = |_: &usize| {
        run_for(world, 1000);
        saved(world) == all
    };
    (1..60).find(is_done).unwrap_or(60)
}

#[test]
fn explore() {
    for kind in [0, 2] {
        let mut line = String::new();
        for seed in 0..12 {
            let (world, groups) = &mut fifteen(seed);
            let mut six = std::collections::BTreeSet::new();
            while six.len() < 6 {
                six.insert(world.dice.between(0, 14));
            }
            for i in six {
                for j in (0..15).filter(|j| *j != i) {
                    if [i % 3 == j % 3, i % 3 != j % 3, world.dice.one_in(3)][kind] {
                        cut(world, i, j);
                    }
                }
            }
            run_for(world, 4000);
            let serving = world
                .servers
                .iter()
                .filter(|it| it.cluster().is_some_and(|it| it.serving()))
                .count();
            let first = longest_send_s(world, groups);
            let later =
                (0..15).map(|_| longest_send_s(world, groups)).take_while(|_| first < 60).max();
            line += &format!(" [{serving} serve: {first}, {}]", later.unwrap_or(0));
        }
        println!("{kind}{line}");
    }
}
