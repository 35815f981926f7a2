//! A minority is lost, after other nodes have been cut off and have come back.

use hawser_archive::DiskSpace;
use hawser_cluster::{Change, ChangeError, NodeId, NodeState, Timing};
use hawser_relay::Layout;

use super::*;
use crate::world::{End, Server, peer};

const VOLUME_BYTES: u64 = 256 << 20;

/// Five nodes, and a group of one phone with 2 MB of history. Segments are small, none stays in
/// memory, and repair is as slow for its size as it is after a real outage.
fn five_nodes() -> (World, GroupId) {
    five_nodes_with_backlog(64 << 20)
}

fn five_nodes_with_backlog(backlog_bytes: usize) -> (World, GroupId) {
    let mut dice = Dice::new(1);
    let drawn = Shape::draw(&mut dice, Variant::default());
    let archive = hawser_archive::Config {
        seal_bytes: 32 << 10,
        recent_bytes: 0,
        keeper_bytes: 0,
        repair_bytes_per_s: 16 << 10,
        ..Default::default()
    };
    let shape = Shape {
        nodes: 5,
        phones: 1,
        layout: Layout { regions: 1, shards_per_region: 1 },
        timing: Timing::default(),
        snapshot_bytes: 1,
        uncommitted_bytes: 4 << 20,
        backlog_bytes,
        credit_bytes: 1 << 20,
        volume_bytes: Some(VOLUME_BYTES),
        archive,
        ..drawn
    };
    let mut world = World::new(shape, dice);
    run_for(&mut world, 10_000);
    let group = world.with_device(0, |phone, now_ms| {
        phone.device.create_group("dock", Policy::open(), now_ms).unwrap()
    });
    (0..50).for_each(|count| talk(&mut world, group, format!("before {count}")));
    run_for(&mut world, 30_000);
    (world, group)
}

/// Cuts off nodes 3 and 4, for long enough that they are presumed lost.
fn cut_off_two(world: &mut World) {
    for (one, other) in [0, 1, 2, 5, 6].into_iter().flat_map(|one| [(one, 3), (one, 4)]) {
        world.hardware.cut(NodeId(one), NodeId(other));
        world.hardware.cut(NodeId(other), NodeId(one));
    }
    run_for(world, 70_000);
}

fn talk_meanwhile(world: &mut World, group: GroupId) {
    let head = world.ledger.head(group);
    (0..4).for_each(|count| talk(world, group, format!("meanwhile {count}")));
    run_for(world, 20_000);
    assert!(world.ledger.head(group) > head, "no message was acknowledged");
}

/// Ends the partition. Once all five nodes are ready, destroys nodes 0 and 1, and reads the group's
/// history from the three that are left.
fn heal_and_lose_two_others(world: &mut World, group: GroupId) -> Verdict {
    world.hardware.heal();
    let is_ready = |it: &Server| it.node().is_some_and(|node| node.is_ready());
    for tenths in 0.. {
        assert!(tenths < 3000, "the nodes that were cut off never become ready");
        run_for(world, 100);
        if world.servers[..5].iter().all(is_ready) {
            break;
        }
    }
    (0..2).for_each(|server| world.stop(server, End::PowerCut));
    run_for(world, 10_000);
    read_back(world, 4, group)
}

#[test]
fn history_outlasts_a_minority_once_nodes_that_were_cut_off_on_tight_disks_are_ready() {
    let run = |free_bytes| {
        let (mut world, group) = five_nodes();
        (0..5).for_each(|server| world.leave_free(server, free_bytes));
        cut_off_two(&mut world);
        talk_meanwhile(&mut world, group);
        heal_and_lose_two_others(&mut world, group)
    };
    assert_eq!(run(None), Ok(()), "the control");
    // History has over four fifths of its space, and messages are still taken.
    assert_eq!(run(Some(DiskSpace::default_reserve(VOLUME_BYTES) + (240 << 10))), Ok(()));
}

#[test]
fn history_outlasts_a_minority_once_the_replacement_of_nodes_that_were_cut_off_is_called_off() {
    let run = |replaces: bool| {
        let (mut world, group) = five_nodes();
        let world = &mut world;
        let order = |world: &mut World, changes: [Change; 2]| {
            for change in changes.into_iter().filter(|_| replaces) {
                world.with_consensus(0, |node| node.cluster_mut().change_nodes(change).unwrap());
                run_for(world, 1000);
            }
        };
        let add =
            |world: &World, ids: [usize; 2]| ids.map(|id| Change::Add(peer(&world.shape, id)));
        let remove = |ids: [u16; 2]| ids.map(|id| Change::Remove(NodeId(id)));
        cut_off_two(world);

        // `hawser admin replace node3 node5 node4 node6`, on disks with plenty of room.
        (5..7).for_each(|server| world.start(server));
        order(world, add(world, [5, 6]));
        order(world, remove([3, 4]));
        talk_meanwhile(world, group);

        // `hawser admin call-off`, which says that the new nodes may be switched off.
        order(world, add(world, [3, 4]));
        order(world, remove([5, 6]));
        let members = world.servers[0].cluster().unwrap().members().map(|it| it.id.0);
        assert!(members.eq(0..5), "it was too late to call it off");
        (5..7).for_each(|server| world.stop(server, End::Killed));
        heal_and_lose_two_others(world, group)
    };
    assert_eq!(run(false), Ok(()), "the control");
    assert_eq!(run(true), Ok(()));
}

/// Bug N166. Nodes 0 and 1 are leaving when nodes 3 and 4 die.
#[test]
fn a_change_is_called_off_before_the_loss_of_most_of_the_next_list_stops_writes() {
    let (mut world, group) = five_nodes_with_backlog(1 << 20);
    let world = &mut world;
    let remove = |world: &mut World| {
        let (changes, mut answer) = ([0, 1].map(|id| Change::Remove(NodeId(id))), None);
        world.with_consensus(2, |it| {
            answer = Some(it.cluster_mut().request_changes(1, changes.into()))
        });
        answer.unwrap()
    };
    let first = |world: &World| {
        let node = world.servers[2].cluster().unwrap().status().nodes.remove(0);
        (node.standing, node.change_aborted)
    };
    assert_eq!(remove(world), Ok(false));
    (3..5).for_each(|server| world.stop(server, End::Killed));
    run_for(world, 120_000);
    assert_eq!(first(world), (NodeState::Leaving, false), "an outage alone calls nothing off");

    (0..60).for_each(|count| talk(world, group, format!("meanwhile {count}")));
    run_for(world, 10_000);
    assert_eq!(unsent(world, group), 0, "writes have stopped");
    assert_eq!(first(world), (NodeState::Active, true));
    assert_eq!(remove(world), Err(ChangeError::Aborted(NodeId(0))));
    world.with_consensus(2, |it| {
        it.cluster_mut().change_nodes(Change::Acknowledge(NodeId(0))).unwrap()
    });
    run_for(world, 2000);
    assert_eq!(first(world), (NodeState::Active, false));
    assert_eq!(read_back(world, 2, group), Ok(()));
}

/// Bug N166.
#[test]
fn a_change_that_keeps_a_file_waiting_is_called_off() {
    let (mut world, group) = five_nodes_with_backlog(1 << 20);
    let (world, changes) = (&mut world, [0, 1].map(|id| Change::Remove(NodeId(id))));
    world.with_consensus(2, |it| _ = it.cluster_mut().request_changes(1, changes.into()).unwrap());
    (3..5).for_each(|server| world.stop(server, End::Killed));
    run_for(world, 40_000);
    let standing = |world: &World| world.servers[2].cluster().unwrap().standing(NodeId(0));
    assert_eq!(standing(world), Some(NodeState::Leaving));
    crate::files::attach(world, 0, group, "plan".into());
    run_for(world, 15_000);
    assert_eq!((unsent(world, group), standing(world)), (0, Some(NodeState::Active)));
}

/// Four nodes join three in three regions, and meet a fault. Returns whether a file is then sent in
/// a group of region 1, and whether the change has been called off.
fn attach_during_a_change(fault: impl FnOnce(&mut World)) -> (bool, bool) {
    let mut dice = Dice::new(1);
    let shape = Shape {
        nodes: 3,
        spares: 4,
        phones: 2,
        layout: Layout { regions: 3, shards_per_region: 1 },
        timing: Timing { list_lifetime: std::time::Duration::from_hours(24), ..Timing::default() },
        volume_bytes: Some(VOLUME_BYTES),
        archive: Default::default(),
        ..Shape::draw(&mut dice, Variant::default())
    };
    let world = &mut World::new(shape, dice);
    run_for(world, 30_000);
    let group = world.with_device(1, |phone, now_ms| {
        phone.device.create_group("dock", Policy::open(), now_ms).unwrap()
    });
    (3..7).for_each(|server| world.start(server));
    let changes = Vec::from_iter((3..7).map(|server| Change::Add(peer(&world.shape, server))));
    let since = world.servers[0].cluster().unwrap().status().list_version;
    world.with_consensus(0, |it| _ = it.cluster_mut().request_changes(since, changes).unwrap());
    run_for(world, 20_000);
    fault(world);
    run_for(world, 40_000);
    let is_joining = |world: &World| {
        world.servers[0].cluster().unwrap().standing(NodeId(6)) == Some(NodeState::Joining)
    };
    assert!(is_joining(world), "the fault alone calls nothing off");
    let head = world.ledger.head(group);
    crate::files::attach(world, 1, group, "plan".into());
    run_for(world, 30_000);
    (world.ledger.head(group) > head, !is_joining(world))
}

/// Bug JD1.
#[test]
fn a_change_is_called_off_if_the_new_nodes_cannot_write_their_archives() {
    let fail =
        |end| attach_during_a_change(|it| (3..end).for_each(|node| it.make_unwritable(node)));
    assert_eq!(fail(4), (true, false), "the control");
    assert_eq!(fail(7), (true, true));
}

/// Bug JD2.
#[test]
fn a_change_is_called_off_if_it_blocks_only_another_leader_than_that_of_shard_0() {
    let cut_from = |old| {
        attach_during_a_change(|world| {
            for new in (3..7).map(NodeId) {
                world.hardware.cut(NodeId(old), new);
                world.hardware.cut(new, NodeId(old));
            }
        })
    };
    assert_eq!(cut_from(2), (true, false), "that node does not lead the file's shard");
    assert_eq!(cut_from(1), (true, true));
}
