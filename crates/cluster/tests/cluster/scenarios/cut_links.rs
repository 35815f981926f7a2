//! Leaders that keep a majority, and lose some of their links.

use super::*;

fn cut(world: &mut World, one: u16, other: u16) {
    world.hardware.cut(NodeId(one), NodeId(other));
    world.hardware.cut(NodeId(other), NodeId(one));
}

/// Cuts each of these nodes from the others of them and from its own region. The rest keep all
/// their links to each other, so they must come to serve, and go on doing so.
fn the_rest_serve_without(leaders: std::ops::Range<u16>) {
    let mut world = World::serving(40, 9, 3);
    for one in leaders.clone() {
        assert_eq!(world.leader(one.into()), Some(NodeId(one)));
        for other in (0..9).filter(|it| *it != one && (leaders.contains(it) || it % 3 == one)) {
            cut(&mut world, one, other);
        }
    }
    world.run(secs(20));
    for second in 20..90 {
        let all_serve = ids(leaders.end..9).into_iter().all(|id| world.cluster(id).serving());
        assert!(all_serve, "after {second} s");
        world.run(secs(1));
    }
    world.hardware.heal();
    let at_home = |world: &World| (0..3).all(|it| world.leader(it.into()) == Some(NodeId(it)));
    world.run_until("leaders are home", secs(30), |world| world.all_serve() && at_home(world));
}

#[test]
fn leaders_that_together_leave_out_every_node_give_way() {
    the_rest_serve_without(0..3);
}

#[test]
fn leaders_that_gave_way_get_nothing_back_until_their_links_heal() {
    the_rest_serve_without(0..2);
}

#[test]
fn a_leader_that_leaves_out_others_gives_way_although_it_serves() {
    the_rest_serve_without(0..1);
}

/// Bug N380. Nodes 1, 2 and 4 have only one link fewer than most of their peers.
#[test]
fn most_nodes_serve_although_six_of_fifteen_are_cut_from_their_regions() {
    let mut world = World::serving(40, 15, 6);
    for one in [0, 1, 2, 3, 4, 6] {
        (0..15)
            .filter(|it| *it != one && it % 3 == one % 3)
            .for_each(|it| cut(&mut world, one, it));
    }
    world.run(secs(22));
    for second in 22..90 {
        let serving = ids(0..15).into_iter().filter(|id| world.cluster(*id).serving());
        assert!(serving.count() > 7, "after {second} s");
        world.run(secs(1));
    }
}

#[test]
fn leaders_give_way_within_seconds_if_no_node_serves() {
    let mut world = World::serving(40, 9, 3);
    for one in 0..3 {
        for other in (0..9).filter(|it| *it != one && (*it < 3 || it % 3 == one)) {
            cut(&mut world, one, other);
        }
    }
    world.run(secs(7));
    assert!(ids(3..9).into_iter().all(|id| world.cluster(id).serving()));
}

/// Bug N380. No node is better connected than another.
#[test]
fn some_node_serves_although_each_has_lost_half_of_its_links() {
    let mut world = World::serving(40, 9, 3);
    for one in 0..9 {
        [1, 3].into_iter().for_each(|step| cut(&mut world, one, (one + step) % 9));
    }
    world.run(secs(40));
    assert!(ids(0..9).into_iter().any(|id| world.cluster(id).serving()), "bug N380");
    for second in 40..100 {
        let serving = ids(0..9).into_iter().filter(|id| world.cluster(*id).serving());
        assert_eq!(serving.count(), 5, "after {second} s");
        world.run(secs(1));
    }
    world.hardware.heal();
    let at_home = |world: &World| (0..3).all(|it| world.leader(it.into()) == Some(NodeId(it)));
    world.run_until("leaders are home", secs(30), |world| world.all_serve() && at_home(world));
}

/// Bug N380.
#[test]
fn a_leader_that_leaves_out_others_gives_way_within_five_seconds() {
    for seed in 40..60 {
        let mut world = World::serving(seed, 9, 3);
        [3, 6].into_iter().for_each(|other| cut(&mut world, 0, other));
        world.run(secs(5));
        assert!(ids(1..9).into_iter().all(|id| world.cluster(id).serving()), "seed {seed}");
    }
}

/// Bug N380.
#[test]
fn some_node_serves_within_five_seconds_although_each_has_lost_half_of_its_links() {
    let mut world = World::serving(40, 9, 3);
    for one in 0..9 {
        [1, 3].into_iter().for_each(|step| cut(&mut world, one, (one + step) % 9));
    }
    world.run(secs(3));
    let serves = |world: &World| world.processes.values().any(|it| it.cluster.serving());
    let took = secs(3) + world.run_until("a node serves", secs(40), serves);
    assert!(took <= secs(5), "bug N380: {took:?}");
}

/// Bug S18.
#[test]
fn one_lost_link_between_leaders_moves_their_shards_once_and_never_looks_like_a_lost_quorum() {
    for nodes in [3, 5] {
        let mut world = World::serving(40, nodes, 3);
        let terms = |world: &mut World| {
            Vec::from_iter(world.cluster(NodeId(0)).status().shards.iter().map(|it| it.term))
        };
        cut(&mut world, 1, 2);
        for second in 0..30 {
            world.run(secs(1));
            let status = world.cluster(NodeId(0)).status();
            let is_led = status.shards.iter().all(|it| it.leader.is_some());
            assert!(status.spare_nodes >= 0 || !is_led, "after {second} s");
        }
        let settled = terms(&mut world);
        world.run(secs(90));
        assert!(world.all_serve());
        assert_eq!(terms(&mut world), settled);
    }
}
