//! Full disks, on which silent groups' trees are larger than the reserve.

use hawser_cluster::Timing;
use hawser_protocol::AccountId;
use hawser_relay::Layout;

use super::*;

/// Three nodes, each with a disk of 32 MiB and so a reserve of 8.
fn three_nodes() -> World {
    let mut dice = Dice::new(1);
    let shape = Shape {
        nodes: 3,
        phones: 1,
        layout: Layout { regions: 1, shards_per_region: 1 },
        timing: Timing::default(),
        snapshot_bytes: 256 << 10,
        uncommitted_bytes: 4 << 20,
        backlog_bytes: 1 << 20,
        credit_bytes: 1 << 20,
        volume_bytes: Some(32 << 20),
        archive: hawser_archive::Config { seal_bytes: 256 << 10, ..Default::default() },
        ..Shape::draw(&mut dice, Variant::default())
    };
    let mut world = World::new(shape, dice);
    run_for(&mut world, 10_000);
    world
}

/// One person founds this many groups, each with a tree of 10 KB, and then talks until the disks
/// are full. Returns what the cluster has no room for 40 days later, when all of that talk is due
/// to have expired, and whether it serves.
fn state_after_forty_days(groups: usize) -> (SpaceLevel, bool) {
    let world = &mut three_nodes();
    let admins = Vec::from_iter((0..256).map(|n| AccountId::from_seed(&format!("{n}"), &[])));
    let mut found = |_| {
        let policy = Policy { admins: admins.clone(), ..Policy::open() };
        let group = world.with_device(0, |it, now_ms| it.device.create_group("", policy, now_ms));
        run_for(world, 200);
        group.unwrap()
    };
    let group = (0..groups).map(&mut found).last().unwrap();
    for count in 0.. {
        assert!(count < 2000, "messages are never refused");
        talk(world, group, format!("m{count}"));
        if unsent(world, group) > 100 && level(world) > SpaceLevel::NoFiles {
            break;
        }
    }
    world.set_online(0, false);
    for _ in 0..80 {
        world.skipped_ms += DAY_MS / 2;
        run_for(world, 30_000);
    }
    let node = world.servers[0].node().unwrap();
    (node.space_level(), node.is_serving())
}

#[test]
fn expiry_frees_full_disks_however_many_silent_groups_there_are() {
    assert_eq!(state_after_forty_days(100), (SpaceLevel::Ample, true), "the control");
    assert_eq!(state_after_forty_days(900), (SpaceLevel::Ample, true));
}
