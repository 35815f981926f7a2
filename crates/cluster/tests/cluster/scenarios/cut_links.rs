//! Leaders that keep a majority, and lose some of their links.

use super::*;

/// Cuts each of these nodes from the others of them and from its own region. The rest keep all
/// their links to each other, so they must come to serve, and go on doing so.
fn the_rest_serve_without(leaders: std::ops::Range<u16>) {
    let mut world = World::serving(40, 9, 3);
    for one in leaders.clone() {
        assert_eq!(world.leader(one.into()), Some(NodeId(one)));
        for other in (0..9).filter(|it| *it != one && (leaders.contains(it) || it % 3 == one)) {
            world.hardware.cut(NodeId(one), NodeId(other));
            world.hardware.cut(NodeId(other), NodeId(one));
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
