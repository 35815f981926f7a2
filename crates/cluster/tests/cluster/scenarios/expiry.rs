//! Lists of nodes that expire, and cold starts that wait for an operator.

use super::*;

pub(super) const LIFETIME: Duration = secs(30);

/// A relay's default settings.
fn three_nodes() -> World {
    found_with(3, |timing| timing.list_lifetime = LIFETIME)
}

/// A cluster with no cap, in which every cold start waits for the operator.
fn uncapped() -> World {
    found_with(3, |timing| (timing.list_lifetime, timing.planned_nodes) = (LIFETIME, 40))
}

pub(super) fn found_with(nodes: u16, set: impl FnOnce(&mut hawser_cluster::Timing)) -> World {
    let mut world = World::new(41, nodes, 2);
    world.config.timing.trusts_disks = false;
    set(&mut world.config.timing);
    ids(0..nodes).into_iter().for_each(|id| world.start(id));
    world.drain(&ids(0..nodes), secs(5));
    world.config.may_found = false;
    world
}

pub(super) fn add(world: &mut World, nodes: std::ops::Range<u16>) {
    for id in nodes {
        world.config.nodes.push(node(id));
        world.start(NodeId(id));
        world.cluster(NodeId(0)).change_nodes(Change::Add(node(id))).unwrap();
    }
}

/// Waits out the lists that had the cap, and then gives the promise that is still needed.
pub(super) fn promise_after_a_lifetime(world: &mut World, asked: NodeId, joiner: NodeId) {
    world.run(LIFETIME + secs(5));
    assert_eq!(world.cluster(asked).standing(joiner), Some(NodeState::Joining));
    assert_eq!(world.cluster(asked).status().completion_delay, hawser_cluster::ENDLESS_WAIT);
    world.cluster(asked).change_nodes(Change::SkipWait(joiner)).unwrap();
}

fn power_cut(world: &mut World, length: Duration) {
    ids(0..3).into_iter().for_each(|id| world.cut_power(id));
    world.run(length);
    ids(0..3).into_iter().for_each(|id| world.start(id));
}

/// Sees that these nodes wait for an operator, and gives them the word.
fn resume(world: &mut World, nodes: std::ops::Range<u16>) {
    world.run(secs(3));
    for id in ids(nodes) {
        assert_eq!(world.cluster(id).status().cold_start, Some(ColdStart::Expired));
        world.cluster(id).resume();
    }
}

/// Bug R3. They have the same disks and hear the same as after a power cut at the time of the backup.
#[test]
fn restored_founders_that_no_other_node_can_reach_do_not_fork_the_cluster() {
    let mut world = three_nodes();
    let founders = world.config.nodes.clone();
    let backups: Vec<_> = ids(0..3).iter().map(|id| world.hardware.disk(*id).backup()).collect();
    add(&mut world, 3..7);
    promise_after_a_lifetime(&mut world, NodeId(0), NodeId(6));
    world.drain(&ids(0..7), secs(5));

    world.config.nodes = founders;
    for (id, backup) in ids(0..3).into_iter().zip(backups) {
        world.cut_power(id);
        world.hardware.disk(id).restore(backup);
    }
    world.partition(&ids(0..3), true, true);
    ids(0..3).into_iter().for_each(|id| world.start(id));
    world.run(secs(10));
    assert_eq!(world.cluster(NodeId(0)).status().cold_start, Some(ColdStart::Expired));
    world.hardware.heal();
    world.drain(&ids(0..7), secs(10));
}

#[test]
fn a_cold_start_is_dated_truly_however_old_the_list_or_wrong_one_clock() {
    let mut world = uncapped();
    world.load = None;
    world.run(2 * LIFETIME);
    assert_eq!(world.cluster(NodeId(0)).last_cold_start(ShardId(1)), Duration::ZERO);
    for fast in ids(0..3) {
        world.clock_offsets = [(fast, secs(86_400))].into();
        let before = world.cluster(fast).wall_time();
        power_cut(&mut world, LIFETIME / 2);
        resume(&mut world, 0..3);
        world.drain(&ids(0..3), secs(7));
        let cluster = world.cluster(fast);
        let resumed = cluster.last_cold_start(ShardId(1));
        assert!((before + LIFETIME / 2..cluster.wall_time()).contains(&resumed));
    }
}

#[test]
fn each_long_power_cut_waits_for_an_operator() {
    let mut world = three_nodes();
    for _ in 0..2 {
        power_cut(&mut world, LIFETIME);
        world.run(secs(10));
        assert_eq!(world.cluster(NodeId(1)).status().cold_start, Some(ColdStart::Expired));
        ids(0..3).into_iter().for_each(|id| world.cluster(id).resume());
        world.drain(&ids(0..3), secs(10));
    }
}

#[test]
fn only_a_majority_of_new_nodes_waits_and_the_operator_can_skip_that() {
    let mut world = uncapped();
    add(&mut world, 3..6);
    world.drain(&ids(0..6), secs(5));
    add(&mut world, 6..7);
    world.run(secs(5));
    let status = world.cluster(NodeId(0)).status();
    assert_eq!(status.nodes[6].standing, NodeState::Joining);
    assert!(status.completion_delay > secs(10));
    world.cluster(NodeId(0)).change_nodes(Change::SkipWait(NodeId(6))).unwrap();
    world.drain(&ids(0..7), secs(5));
}

/// Bug N214. A node serves before its list's first renewal is durable.
#[test]
fn a_list_expires_however_soon_after_its_founding_the_cluster_stopped() {
    for nodes in [ids(0..1), ids(0..3)] {
        let mut world = World::new(41, nodes.len() as u16, 1);
        world.config.timing.list_lifetime = LIFETIME;
        for &id in &nodes {
            world.hardware.disk(id).sync_time = secs(1) / 4;
            world.start(id);
        }
        while !nodes.iter().any(|id| world.cluster(*id).serving()) {
            world.run(secs(1) / 1000);
        }
        nodes.iter().for_each(|id| world.cut_power(*id));
        world.run(LIFETIME);
        nodes.iter().for_each(|id| world.start(*id));
        world.run(secs(10));
        assert_eq!(world.cluster(NodeId(0)).status().cold_start, Some(ColdStart::Expired));
        nodes.iter().for_each(|id| world.cluster(*id).resume());
        world.drain(&nodes, secs(30));
    }
}

/// Bug R3, if the wait is skipped. Their list is as new as if their clocks had been put back.
#[test]
fn restored_founders_wait_for_an_operator_even_if_their_list_has_not_expired() {
    let mut world = uncapped();
    let founders = world.config.nodes.clone();
    let backups: Vec<_> = ids(0..3).iter().map(|id| world.hardware.disk(*id).backup()).collect();
    add(&mut world, 3..7);
    for id in ids(3..7) {
        world.run(secs(1));
        world.cluster(NodeId(0)).change_nodes(Change::SkipWait(id)).unwrap();
    }
    world.drain(&ids(0..7), secs(10));

    world.config.nodes = founders;
    for (id, backup) in ids(0..3).into_iter().zip(backups) {
        world.cut_power(id);
        world.hardware.disk(id).restore(backup);
    }
    world.partition(&ids(0..3), true, true);
    ids(0..3).into_iter().for_each(|id| world.start(id));
    world.run(secs(10));
    assert!(world.elapsed() < LIFETIME);
    assert_eq!(world.cluster(NodeId(0)).status().cold_start, Some(ColdStart::Expired));
    world.hardware.heal();
    world.drain(&ids(0..7), secs(10));
}

/// Bug GC2. Node 0 has run throughout, has had an operator's word, and has the best of the three logs.
#[test]
fn a_node_that_was_cut_off_while_the_list_grew_does_not_start_cold_with_restored_ones() {
    cut_off_one_and_restore_two(uncapped(), Duration::ZERO);
    cut_off_one_and_restore_two(three_nodes(), LIFETIME);
}

fn cut_off_one_and_restore_two(mut world: World, wait: Duration) {
    power_cut(&mut world, secs(1) + wait);
    resume(&mut world, 0..3);
    world.drain(&ids(0..3), secs(10));
    let founders = world.config.nodes.clone();
    let backups: Vec<_> = ids(1..3).iter().map(|id| world.hardware.disk(*id).backup()).collect();
    world.run(secs(1));
    add(&mut world, 3..5);
    world.partition(&ids(0..1), true, true);
    for id in 3..5 {
        world.cluster(NodeId(1)).change_nodes(Change::Add(node(id))).unwrap();
    }
    if !wait.is_zero() {
        promise_after_a_lifetime(&mut world, NodeId(1), NodeId(4));
    }
    world.drain(&ids(1..5), secs(10));

    world.config.nodes = founders;
    for (id, backup) in ids(1..3).into_iter().zip(backups) {
        world.cut_power(id);
        world.hardware.disk(id).restore(backup);
        world.start(id);
    }
    world.hardware.heal();
    world.partition(&ids(0..3), true, true);
    world.run(secs(10));
    assert_eq!(world.cluster(NodeId(0)).status().cold_start, Some(ColdStart::Expired));
    world.hardware.heal();
    world.drain(&ids(0..5), secs(10));
}

#[test]
fn each_node_that_has_restarted_needs_the_word_itself_and_only_once_it_waits() {
    let mut world = uncapped();
    for _ in 0..2 {
        ids(0..2).into_iter().for_each(|id| world.cut_power(id));
        world.start(NodeId(1));
        world.run(secs(3));
        world.cluster(NodeId(1)).resume();
        world.start(NodeId(0));
        [2..3, 0..1, 1..2].into_iter().for_each(|nodes| resume(&mut world, nodes));
        world.drain(&ids(0..3), secs(10));

        power_cut(&mut world, secs(1));
        resume(&mut world, 0..3);
        world.drain(&ids(0..3), secs(10));
    }
}

#[test]
fn a_node_that_has_caught_up_since_it_restarted_needs_no_word() {
    let mut world = uncapped();
    world.cut_power(NodeId(0));
    world.start(NodeId(0));
    world.drain(&ids(0..3), secs(10));
    for id in ids(1..3) {
        world.cut_power(id);
    }
    ids(1..3).into_iter().for_each(|id| world.start(id));
    resume(&mut world, 1..3);
    world.drain(&ids(0..3), secs(10));
}

/// Bug FD2. Nodes 3 and 4 lose power first, so neither has the best log.
#[test]
fn two_nodes_that_cannot_reach_each_other_take_the_word_too() {
    let mut world = uncapped();
    add(&mut world, 3..5);
    world.drain(&ids(0..5), secs(10));
    ids(3..5).into_iter().for_each(|id| world.cut_power(id));
    world.run(secs(5));
    power_cut(&mut world, secs(1));
    world.hardware.cut(NodeId(3), NodeId(4));
    world.hardware.cut(NodeId(4), NodeId(3));
    ids(3..5).into_iter().for_each(|id| world.start(id));
    world.run(secs(10));
    resume(&mut world, 0..5);
    world.run(secs(10));
    assert!(ids(0..3).into_iter().all(|id| world.cluster(id).serving()));
    world.hardware.heal();
    world.drain(&ids(0..5), secs(10));
}

/// All five nodes lose power, and come back with the link between nodes 0 and 4 cut.
fn resume_without_a_link(before: impl FnOnce(&mut World)) {
    let mut world = uncapped();
    add(&mut world, 3..5);
    world.drain(&ids(0..5), secs(10));
    world.run(secs(5));
    assert_eq!(world.leader(0), Some(NodeId(0)));
    before(&mut world);
    world.run(ms(500));
    ids(0..5).into_iter().for_each(|id| world.cut_power(id));
    world.hardware.heal();
    [(0, 4), (4, 0)].into_iter().for_each(|(a, b)| world.hardware.cut(NodeId(a), NodeId(b)));
    ids(0..5).into_iter().for_each(|id| world.start(id));
    world.run(secs(10));
    ids(0..5).into_iter().for_each(|id| world.cluster(id).resume());
    world.drain(&ids(1..4), secs(20));
    world.hardware.heal();
    world.drain(&ids(0..5), secs(10));
}

/// Bug ED4.
#[test]
fn a_cold_start_ends_although_the_best_placed_node_has_lost_a_link() {
    resume_without_a_link(|world| world.load = None);
}

/// Bug ED4.
#[test]
fn a_cold_start_ends_although_the_only_node_with_the_best_log_has_lost_a_link() {
    resume_without_a_link(|world| world.partition(&ids(0..1), true, false));
}

/// Bug HE9. Each end of the link leads a shard in which the other cannot get its vote back.
#[test]
fn a_cluster_that_has_resumed_without_a_link_between_two_leaders_does_not_look_stopped() {
    let mut world = uncapped();
    world.load = None;
    world.run(secs(5));
    [(0, 1), (1, 0)].into_iter().for_each(|(a, b)| world.hardware.cut(NodeId(a), NodeId(b)));
    power_cut(&mut world, secs(1));
    world.run(secs(5));
    resume(&mut world, 0..3);
    world.drain(&ids(2..3), secs(20));
    world.run(secs(2));
    assert_eq!([0, 1].map(|shard| world.leader(shard)), [0, 1].map(|id| Some(NodeId(id))));
    assert_eq!(world.cluster(NodeId(2)).status().spare_nodes, 0);
}

/// Bug HE9. The two whole disks are a majority, but not one that could commit anything.
#[test]
fn a_cold_start_ends_although_only_an_emptied_node_links_the_others() {
    let mut world = uncapped();
    [(0, 1), (1, 0)].into_iter().for_each(|(a, b)| world.hardware.cut(NodeId(a), NodeId(b)));
    ids(0..3).into_iter().for_each(|id| world.cut_power(id));
    world.hardware.disk(NodeId(2)).restore(Backup::default());
    ids(0..3).into_iter().for_each(|id| world.start(id));
    world.run(secs(8));
    ids(0..3).into_iter().for_each(|id| world.cluster(id).resume());
    world.drain(&ids(2..3), secs(3));
}

/// Bug LE4. The old disk names ids that have since been replaced, and only its node hears all.
#[test]
fn one_old_disk_does_not_ask_for_the_operator_while_cut_links_leave_no_leader() {
    let mut world = uncapped();
    add(&mut world, 3..5);
    world.drain(&ids(0..5), secs(10));
    let backup = world.hardware.disk(NodeId(0)).backup();
    for id in ids(1..4) {
        world.stop(id);
        world.start(id);
        world.drain(&ids(0..5), secs(10));
    }
    world.cut_power(NodeId(0));
    world.hardware.disk(NodeId(0)).restore(backup);
    for (a, b) in (1..5).flat_map(|a| (1..5).map(move |b| (a, b))).filter(|(a, b)| a != b) {
        world.hardware.cut(NodeId(a), NodeId(b));
    }
    world.start(NodeId(0));
    for _ in 0..160 {
        world.run(ms(100));
        for id in ids(0..5) {
            assert_ne!(world.cluster(id).status().cold_start, Some(ColdStart::Expired));
        }
    }
    world.hardware.heal();
    world.drain(&ids(0..5), secs(10));
}

/// Bug SD3. The three founders know the other two only as removed.
#[test]
fn a_minority_that_is_restored_from_after_a_call_off_rejoins_once_the_partition_heals() {
    restore_two_from_after_a_call_off(uncapped(), Duration::ZERO, |_| {});
    restore_two_from_after_a_call_off(three_nodes(), LIFETIME, |_| {});
}

/// Bug KA23, which is open.
#[test]
#[should_panic = "the cluster stays stopped"]
fn such_a_minority_rejoins_if_a_cold_start_has_followed_its_backups() {
    restore_two_from_after_a_call_off(three_nodes(), LIFETIME, |world| {
        ids(0..3).into_iter().for_each(|id| world.cut_power(id));
        ids(0..3).into_iter().for_each(|id| world.start(id));
        world.run(secs(5));
        ids(0..3).into_iter().for_each(|id| world.cluster(id).resume());
        world.drain(&ids(0..3), secs(10));
    });
}

fn restore_two_from_after_a_call_off(mut world: World, wait: Duration, later: fn(&mut World)) {
    world.partition(&ids(0..3), true, true);
    world.holds_changes = !wait.is_zero();
    for change in [|id| Change::Add(node(id)), |id| Change::Remove(NodeId(id))] {
        (3..5).for_each(|id| world.cluster(NodeId(0)).change_nodes(change(id)).unwrap());
        world.run(secs(2));
    }
    let backups: Vec<_> = ids(1..3).iter().map(|id| world.hardware.disk(*id).backup()).collect();
    world.run(secs(1));
    later(&mut world);
    world.holds_changes = false;
    world.config.nodes.extend((3..5).map(node));
    ids(3..5).into_iter().for_each(|id| world.start(id));
    world.hardware.heal();
    world.partition(&ids(0..1), true, true);
    (3..5).for_each(|id| world.cluster(NodeId(1)).change_nodes(Change::Add(node(id))).unwrap());
    if !wait.is_zero() {
        promise_after_a_lifetime(&mut world, NodeId(1), NodeId(4));
    }
    world.drain(&ids(1..5), secs(10));

    for (id, backup) in ids(1..3).into_iter().zip(backups) {
        world.cut_power(id);
        world.hardware.disk(id).restore(backup);
        world.start(id);
    }
    world.hardware.heal();
    world.partition(&ids(0..3), true, true);
    world.run(secs(10));
    assert_eq!(world.cluster(NodeId(0)).status().cold_start, Some(ColdStart::Expired));
    world.hardware.heal();
    world.run(secs(20));
    assert!(world.cluster(NodeId(3)).serving(), "the cluster stays stopped");
    world.drain(&ids(0..5), secs(10));
}

/// Bug K4. All three images start, which no minority of today's disks could outvote.
#[test]
fn images_of_founders_that_have_all_been_replaced_do_not_start_by_themselves() {
    let mut world = three_nodes();
    let founders = world.config.nodes.clone();
    let backups: Vec<_> = ids(0..3).iter().map(|id| world.hardware.disk(*id).backup()).collect();
    world.holds_changes = true;
    add(&mut world, 3..6);
    world.run(secs(2));
    for id in ids(0..3) {
        world.cluster(NodeId(0)).change_nodes(Change::Remove(id)).unwrap();
    }
    world.run(secs(2));
    world.holds_changes = false;
    world.drain(&ids(3..6), LIFETIME + secs(10));
    world.config.nodes = founders;
    world.partition(&ids(0..3), true, true);
    for (id, backup) in ids(0..3).into_iter().zip(backups) {
        world.cut_power(id);
        world.hardware.disk(id).restore(backup);
        world.start(id);
    }
    world.run(secs(10));
    assert_eq!(world.cluster(NodeId(0)).status().cold_start, Some(ColdStart::Expired));
}
