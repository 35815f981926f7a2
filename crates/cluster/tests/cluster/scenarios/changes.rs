//! Adding and removing nodes.

use super::*;

#[test]
fn growing_from_three_to_nine_and_back_stalls_writes_for_under_a_second() {
    let mut world = World::serving(10, 3, 3);
    for id in 3..9 {
        world.start(NodeId(id));
        world.cluster(NodeId(id % 3)).change_nodes(Change::Add(node(id))).unwrap();
    }
    world.run_until("nine serve", secs(10), World::all_serve);
    world.run(secs(1));
    assert_eq!(world.cluster(NodeId(8)).status().spare_nodes, 4);

    world.cluster(NodeId(8)).change_nodes(Change::Drain(NodeId(0))).unwrap();
    world.run(secs(3));
    assert!(!world.cluster(NodeId(0)).serving() && world.leader(0) != Some(NodeId(0)));
    for id in ids(0..6) {
        world.cluster(NodeId(7)).change_nodes(Change::Remove(id)).unwrap();
    }
    world.run_until("six have no votes", secs(10), |world| {
        world.processes[&NodeId(7)].cluster.status().nodes[..6].iter().all(|it| it.votes == 0)
    });
    ids(0..6).into_iter().for_each(|id| world.stop(id));
    world.run(secs(2));
    let stall = world.longest_stall();
    assert!(stall < secs(1), "{stall:?}");
    world.drain(&ids(6..9), secs(1));
}

#[test]
fn votes_change_only_when_the_application_completes_the_changes() {
    let mut world = World::serving(13, 3, 2);
    world.holds_changes = true;
    world.start(NodeId(3));
    world.cluster(NodeId(1)).change_nodes(Change::Add(node(3))).unwrap();
    world.cluster(NodeId(1)).change_nodes(Change::Remove(NodeId(0))).unwrap();
    let ends = |world: &mut World| {
        let nodes = world.cluster(NodeId(2)).status().nodes;
        [0, 3].map(|node| (nodes[node].standing, nodes[node].votes))
    };
    world.run(secs(10));
    assert_eq!(ends(&mut world), [(NodeState::Leaving, 2), (NodeState::Joining, 0)]);
    assert!(world.cluster(NodeId(3)).status().shards.iter().all(|shard| shard.applied > 0));

    // A cold start gives the joiner no vote either.
    ids(0..4).into_iter().for_each(|id| world.cut_power(id));
    ids(0..4).into_iter().for_each(|id| world.start(id));
    world.run(secs(10));
    assert_eq!(ends(&mut world), [(NodeState::Leaving, 2), (NodeState::Joining, 0)]);

    world.holds_changes = false;
    world.run(secs(3));
    assert_eq!(ends(&mut world), [(NodeState::Removed, 0), (NodeState::Active, 2)]);
    world.stop(NodeId(0));
    world.drain(&ids(1..4), secs(1));
}

#[test]
fn drained_and_leaving_nodes_serve_only_while_no_active_node_does() {
    let mut world = World::serving(13, 3, 3);
    world.holds_changes = true;
    for change in [Change::Drain(NodeId(0)), Change::Remove(NodeId(1))] {
        world.cluster(NodeId(2)).change_nodes(change).unwrap();
    }
    let serving = |world: &World| [0, 1].map(|id| world.processes[&NodeId(id)].cluster.serving());
    world.run(secs(5));
    assert_eq!(serving(&world), [false; 2]);

    // One that restarts does not serve even for a moment.
    world.kill(NodeId(0));
    world.start(NodeId(0));
    for _ in 0..500 {
        world.run(ms(10));
        assert_eq!(serving(&world), [false; 2]);
    }

    world.cut_power(NodeId(2));
    world.run(secs(5));
    assert_eq!(serving(&world), [true; 2]);
    // Neither wants to lead, so they must not take each other for heirs.
    let elections = world.elections;
    world.run(secs(20));
    assert_eq!((world.elections, serving(&world)), (elections, [true; 2]));

    world.start(NodeId(2));
    world.run(secs(10));
    assert_eq!(serving(&world), [false; 2]);
    assert!((0..3).all(|shard| world.leader(shard) == Some(NodeId(2))));
}

#[test]
fn a_node_shown_without_votes_is_not_waited_for_after_a_power_cut() {
    let mut world = World::serving(23, 2, 1);
    world.hardware.disk(NodeId(0)).latency = ms(100);
    world.cluster(NodeId(0)).change_nodes(Change::Remove(NodeId(1))).unwrap();
    let end = world.hardware.now() + secs(10);
    while world.cluster(NodeId(0)).status().nodes[1].votes > 0 {
        assert!(world.step(end));
    }
    ids(0..2).into_iter().for_each(|id| world.cut_power(id));
    world.start(NodeId(0));
    world.drain(&ids(0..1), secs(5));
}

#[test]
fn changes_that_make_no_sense_are_refused() {
    let mut world = World::serving(11, 1, 1);
    let mut refusal = |change| world.cluster(NodeId(0)).change_nodes(change).unwrap_err();
    assert_eq!(refusal(Change::Remove(NodeId(0))), ChangeError::Last(NodeId(0)));
    assert_eq!(refusal(Change::Drain(NodeId(5))), ChangeError::Unknown(NodeId(5)));
    assert_eq!(
        refusal(Change::Add(Node { id: NodeId(5), ..node(0) })),
        ChangeError::Taken(NodeId(0))
    );
    let namesake = Node { uid: 77, ..node(0) };
    assert_eq!(refusal(Change::Add(namesake.clone())), ChangeError::Taken(NodeId(0)));
    assert_eq!(refusal(Change::Move(namesake)), ChangeError::Taken(NodeId(0)));
    assert_eq!(refusal(Change::Move(node(5))), ChangeError::Unknown(NodeId(5)));
}

/// The node that is to ask for the votes of the others may have that last entry, and not know it as
/// committed.
#[test]
fn a_removed_node_is_not_waited_for_once_any_other_knows_that_it_has_gone() {
    for latency_ms in [1, 10, 30, 100, 200] {
        for slow in ids(0..3) {
            let mut world = World::serving(24, 4, 3);
            world.hardware.disk(slow).latency = ms(latency_ms);
            world.cluster(NodeId(0)).change_nodes(Change::Remove(NodeId(3))).unwrap();
            let end = world.hardware.now() + secs(20);
            while ids(0..3).iter().all(|id| world.cluster(*id).status().nodes[3].votes > 0) {
                assert!(world.step(end));
            }
            ids(0..4).into_iter().for_each(|id| world.cut_power(id));
            ids(0..3).into_iter().for_each(|id| world.start(id));
            world.drain(&ids(0..3), secs(15));
        }
    }
}

/// The leaver shares a region with the last shard's leader, whose disk is slow, so it may hold that
/// shard's best log. An emptied node hears that it is removed, and has no log that gives it a vote.
#[test]
fn a_removed_node_with_the_best_log_can_summon_an_emptied_one() {
    for later_ms in [0, 50, 100, 200] {
        let mut world = World::serving(25, 5, 2);
        world.hardware.disk(NodeId(1)).latency = ms(200);
        world.cluster(NodeId(0)).change_nodes(Change::Remove(NodeId(4))).unwrap();
        world.run_until("it is removed", secs(10), |world| {
            world.processes[&NodeId(0)].cluster.standing(NodeId(4)) == Some(NodeState::Removed)
        });
        world.run(ms(later_ms));
        ids(0..5).into_iter().for_each(|id| world.cut_power(id));
        world.hardware.disk(NodeId(2)).restore(Backup::default());
        ids(0..5).into_iter().for_each(|id| world.start(id));
        world.drain(&ids(0..4), secs(15));
    }
}

/// With three nodes at home in a region, shard 3 is node 3's under one setting and node 0's under
/// the other. So each of the two would rather that the other led it, or founded it.
#[test]
fn nodes_that_disagree_on_how_many_lead_found_a_cluster_and_keep_its_leaders() {
    let mut world = World::new(12, 9, 4);
    for id in ids(0..9) {
        world.config.nodes_per_leader = if id == NodeId(3) { 3 } else { 1 }.try_into().unwrap();
        world.start(id);
    }
    world.run(secs(10));
    let elections = world.elections;
    world.run(secs(30));
    assert!(world.all_serve());
    assert_eq!(world.elections, elections);
}

/// Calls off by the list that this node has, and counts the changes that were waiting on it.
fn call_off(cluster: &mut Cluster) -> usize {
    cluster.call_off(cluster.status().list_version).len()
}

/// The leader has the removal, but its answers are lost. The operator calls off until that is recorded.
#[test]
fn a_withdrawn_change_that_is_recorded_all_the_same_is_undone() {
    let mut world = World::serving(26, 3, 1);
    world.holds_changes = true;
    world.partition(&[NodeId(0)], false, true);
    world.cluster(NodeId(0)).change_nodes(Change::Remove(NodeId(2))).unwrap();
    world.run(secs(5));
    assert_eq!(world.cluster(NodeId(1)).standing(NodeId(2)), Some(NodeState::Leaving));
    assert_eq!(call_off(world.cluster(NodeId(0))), 1);
    world.hardware.heal();
    world.run(secs(5));
    assert_eq!(world.cluster(NodeId(0)).status().called_off_in, 0, "it named an old version");
    call_off(world.cluster(NodeId(0)));
    world.run(secs(5));
    assert_eq!(world.cluster(NodeId(1)).standing(NodeId(2)), Some(NodeState::Active));
}

#[test]
fn a_call_off_voids_every_order_that_waits_whether_or_not_its_node_is_told() {
    let moved = Change::Move(Node { address: "elsewhere".into(), ..node(1) });
    let [add, end_drain] = [3, 2].map(|id| Change::Add(node(id)));
    for change in [moved, Change::Drain(NodeId(1)), Change::Remove(NodeId(1)), add, end_drain] {
        for told in ids(0..2) {
            let mut world = World::serving(26, 3, 1);
            world.cluster(NodeId(0)).change_nodes(Change::Drain(NodeId(2))).unwrap();
            world.run(secs(5));
            let list = |world: &mut World| {
                let nodes = world.cluster(NodeId(1)).status().nodes.into_iter();
                Vec::from_iter(nodes.map(|it| (it.node, it.standing)))
            };
            let ask = |world: &mut World| {
                world.cluster(NodeId(0)).request_changes(2, vec![change.clone()])
            };
            let before = list(&mut world);
            world.partition(&[NodeId(0)], true, true);
            assert_eq!(ask(&mut world), Ok(false));
            world.run(secs(5));
            assert_eq!(call_off(world.cluster(told)), usize::from(told == NodeId(0)));
            world.run(secs(5));
            world.hardware.heal();
            world.run(secs(5));
            assert_eq!(list(&mut world), before, "{change:?}");
            assert!(matches!(ask(&mut world), Err(ChangeError::Conflict(_))), "{change:?}");
        }
    }
}

#[test]
fn a_replacement_is_recorded_whole_or_not_at_all_and_not_again_after_a_call_off() {
    let mut world = World::serving(26, 3, 1);
    world.holds_changes = true;
    let ask = |world: &mut World, since, changes: &[Change]| {
        _ = world.cluster(NodeId(1)).request_changes(since, changes.into());
        world.run(secs(2));
        let cluster = world.cluster(NodeId(1));
        (cluster.request_changes(since, changes.into()), cluster.status().list_version)
    };
    let replace = [Change::Add(node(3)), Change::Remove(NodeId(2))];
    let conflict = Err(ChangeError::Conflict(NodeId(3)));
    assert_eq!(ask(&mut world, 1, &[Change::Move(node(3))]), (Ok(true), 2));
    assert_eq!(ask(&mut world, 1, &replace), (conflict, 2));
    // A change of another node is no conflict.
    assert_eq!(ask(&mut world, 1, &[Change::Drain(NodeId(0))]), (Ok(true), 3));
    assert_eq!(ask(&mut world, 2, &replace), (Ok(true), 4));
    call_off(world.cluster(NodeId(2)));
    assert_eq!(ask(&mut world, 2, &replace), (conflict, 5));
}

/// Node 4 is given an order just as it is cut off. The operator goes on through node 0, and node 4
/// then returns. This gives the list's entry for the order's node, before that return and after it.
fn return_with_an_old_order(
    id: u16,
    give: impl FnOnce(&mut Cluster),
    later: &[Change],
    holds_last: bool,
) -> [(NodeState, String); 2] {
    let mut world = World::serving(27, 5, 1);
    world.start(NodeId(5));
    world.partition(&[NodeId(4)], true, true);
    give(world.cluster(NodeId(4)));
    for (nth, change) in (1..).zip(later) {
        world.holds_changes = holds_last && nth == later.len();
        world.cluster(NodeId(0)).change_nodes(change.clone()).unwrap();
        world.run(secs(10));
    }
    [(); 2].map(|()| {
        let entry = world.cluster(NodeId(0)).status().nodes.remove(id.into());
        world.hardware.heal();
        world.run(secs(10));
        (entry.standing, entry.node.address)
    })
}

#[test]
fn an_order_that_waited_on_a_cut_off_node_does_not_undo_a_later_one() {
    let moved = |address: &str| Change::Move(Node { address: address.into(), ..node(1) });
    for (id, [first, last], standing, address) in [
        (5, [Change::Add(node(5)), Change::Remove(NodeId(5))], NodeState::Removed, ""),
        (1, [Change::Remove(NodeId(1)), Change::Add(node(1))], NodeState::Active, ""),
        (1, [Change::Drain(NodeId(1)), Change::Add(node(1))], NodeState::Active, ""),
        (1, [moved("old"), moved("new")], NodeState::Active, "new"),
    ] {
        let give = |cluster: &mut Cluster| cluster.change_nodes(first.clone()).unwrap();
        let entries = return_with_an_old_order(id, give, &[first.clone(), last], false);
        assert_eq!(entries, [(); 2].map(|()| (standing, address.into())), "after {first:?}");
    }
}

/// Adding a node that has been removed also sets its addresses. Either way the move voids the addition.
#[test]
fn an_addition_that_waited_on_a_cut_off_node_does_not_undo_a_later_move() {
    for is_removed in [false, true] {
        let mut world = World::serving(27, 5, 1);
        let out = if is_removed { Change::Remove } else { Change::Drain };
        world.cluster(NodeId(0)).change_nodes(out(NodeId(1))).unwrap();
        world.run(secs(10));
        world.partition(&[NodeId(4)], true, true);
        world.cluster(NodeId(4)).change_nodes(Change::Add(node(1))).unwrap();
        let moved = Change::Move(Node { address: "new".into(), ..node(1) });
        world.cluster(NodeId(0)).change_nodes(moved).unwrap();
        world.run(secs(10));
        world.hardware.heal();
        world.run(secs(10));
        let entry = world.cluster(NodeId(0)).status().nodes.remove(1);
        let standing = if is_removed { NodeState::Removed } else { NodeState::Draining };
        assert_eq!((entry.node.address.as_str(), entry.standing), ("new", standing));
    }
}

/// Node 4 hears of each version but is not heard, so it learns of the move before the removal ends.
#[test]
fn an_addition_that_waited_does_not_undo_a_move_that_was_made_while_the_node_was_leaving() {
    let mut world = World::serving(27, 5, 1);
    world.holds_changes = true;
    world.cluster(NodeId(0)).change_nodes(Change::Remove(NodeId(1))).unwrap();
    world.run(secs(10));
    world.partition(&[NodeId(4)], true, false);
    world.cluster(NodeId(4)).change_nodes(Change::Add(node(1))).unwrap();
    let moved = Change::Move(Node { address: "new".into(), ..node(1) });
    world.cluster(NodeId(0)).change_nodes(moved).unwrap();
    world.run(secs(10));
    world.holds_changes = false;
    world.run(secs(10));
    let entry = world.cluster(NodeId(0)).status().nodes.remove(1);
    assert_eq!((entry.node.address.as_str(), entry.standing), ("new", NodeState::Removed));
    world.hardware.heal();
    world.run(secs(10));
    let entry = world.cluster(NodeId(0)).status().nodes.remove(1);
    assert_eq!(entry.node.address, "new", "the old addition undid the move");
}

#[test]
fn a_move_that_waited_on_a_cut_off_node_does_not_undo_the_addresses_of_a_later_addition() {
    let mut world = World::serving(27, 5, 1);
    world.partition(&[NodeId(4)], true, true);
    let moved = Change::Move(Node { address: "wrong".into(), ..node(5) });
    let since = world.cluster(NodeId(4)).status().list_version;
    world.cluster(NodeId(4)).request_changes(since, vec![moved]).unwrap();
    world.cluster(NodeId(0)).change_nodes(Change::Add(node(5))).unwrap();
    world.run(secs(10));
    world.hardware.heal();
    world.run(secs(10));
    assert_eq!(world.cluster(NodeId(0)).status().nodes.remove(5).node, node(5));
}

/// The list shows the operator's last word already, and has even had it confirmed before.
#[test]
fn an_order_that_changes_nothing_cancels_its_opposite_on_a_cut_off_node_and_is_recorded_once() {
    let moved = |address: &str| Change::Move(Node { address: address.into(), ..node(1) });
    let (add, drain, remove) =
        (Change::Add(node(1)), Change::Drain(NodeId(1)), Change::Remove(NodeId(1)));
    for (wanted, waiting) in [
        (add.clone(), drain.clone()),
        (add.clone(), remove.clone()),
        (drain, add.clone()),
        (remove, add),
        (moved("new"), moved("old")),
    ] {
        let mut world = World::serving(27, 5, 1);
        for _ in 0..2 {
            world.cluster(NodeId(0)).change_nodes(wanted.clone()).unwrap();
            world.run(secs(10));
        }
        let list = |world: &mut World| {
            let mut status = world.cluster(NodeId(0)).status();
            let entry = status.nodes.remove(1);
            (status.list_version, entry.node, entry.standing)
        };
        let (since, entry, standing) = list(&mut world);
        world.partition(&[NodeId(4)], true, true);
        world.cluster(NodeId(4)).change_nodes(waiting.clone()).unwrap();
        for id in [0, 2, 0].map(NodeId) {
            world.cluster(id).request_changes(since, vec![wanted.clone()]).unwrap();
            world.run(secs(5));
        }
        world.hardware.heal();
        world.run(secs(10));
        assert_eq!(list(&mut world), (since + 1, entry, standing), "{waiting:?}");
    }
}

#[test]
fn an_order_that_was_withdrawn_on_a_cut_off_node_does_not_call_off_a_later_one() {
    let give = |cluster: &mut Cluster| {
        cluster.change_nodes(Change::Remove(NodeId(1))).unwrap();
        assert_eq!(call_off(cluster), 1);
    };
    let later = [Change::Drain(NodeId(1)), Change::Remove(NodeId(1))];
    let entries = return_with_an_old_order(1, give, &later, true);
    assert_eq!(entries.map(|it| it.0), [NodeState::Leaving; 2]);
}

/// The operator has had second thoughts twice. The last order is recorded in the very version that
/// a leader would have made of the first.
#[test]
fn an_order_that_was_withdrawn_on_one_node_is_not_undone_if_it_is_given_again_on_another() {
    let moved = Change::Move(Node { address: "new".into(), ..node(1) });
    for (change, standing, address) in [
        (moved, NodeState::Active, "new"),
        (Change::Drain(NodeId(1)), NodeState::Draining, ""),
        (Change::Remove(NodeId(1)), NodeState::Leaving, ""),
    ] {
        let give = |cluster: &mut Cluster| {
            cluster.change_nodes(change.clone()).unwrap();
            assert_eq!(call_off(cluster), 1);
        };
        let entries = return_with_an_old_order(1, give, std::slice::from_ref(&change), true);
        assert_eq!(entries, [(); 2].map(|()| (standing, address.into())), "after {change:?}");
    }
}

/// The list shows the drain already, so its repetition changes no node.
#[test]
fn an_order_that_was_recorded_and_withdrawn_is_not_undone_if_it_is_given_again() {
    let mut world = World::serving(26, 3, 1);
    world.partition(&[NodeId(0)], false, true);
    world.cluster(NodeId(0)).change_nodes(Change::Drain(NodeId(2))).unwrap();
    world.run(secs(5));
    assert_eq!(call_off(world.cluster(NodeId(0))), 1);
    world.cluster(NodeId(1)).change_nodes(Change::Drain(NodeId(2))).unwrap();
    let drained = [(); 2].map(|()| {
        world.run(secs(5));
        world.hardware.heal();
        world.cluster(NodeId(1)).standing(NodeId(2)) == Some(NodeState::Draining)
    });
    assert!(drained[0]);
    assert!(drained[1], "the repeated order has been undone");
}

#[test]
fn a_node_that_is_drained_while_it_leaves_stays_drained_when_it_is_kept() {
    let mut world = World::serving(26, 3, 1);
    world.holds_changes = true;
    let standings =
        [Some(Change::Remove(NodeId(2))), Some(Change::Drain(NodeId(2))), None].map(|change| {
            match change {
                Some(change) => world.cluster(NodeId(0)).change_nodes(change).unwrap(),
                None => _ = call_off(world.cluster(NodeId(0))),
            }
            world.run(secs(5));
            world.cluster(NodeId(1)).standing(NodeId(2)).unwrap()
        });
    assert_eq!(standings, [NodeState::Leaving, NodeState::Leaving, NodeState::Draining]);
}

/// Nodes 1 and 2 give way to 3 and 4. Node 0 is then emptied. A relay configures the nodes that it last knew.
#[test]
fn an_emptied_node_whose_first_peers_have_all_gone_rejoins_if_it_is_told_of_the_new_ones() {
    let mut world = World::serving(30, 3, 1);
    world.config.may_found = false;
    for (new, old) in [(3, 1), (4, 2)] {
        world.start(NodeId(new));
        world.cluster(NodeId(0)).change_nodes(Change::Add(node(new))).unwrap();
        world.run_until("it serves", secs(10), World::all_serve);
        world.cluster(NodeId(0)).change_nodes(Change::Remove(NodeId(old))).unwrap();
        world.run(secs(5));
        world.stop(NodeId(old));
    }
    world.cut_power(NodeId(0));
    world.hardware.disk(NodeId(0)).restore(Backup::default());
    world.config.nodes = [0, 3, 4].map(node).into();
    world.start(NodeId(0));
    world.drain(&[0, 3, 4].map(NodeId), secs(60));
}
