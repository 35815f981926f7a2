//! Removals on full disks, behind other intents that have to wait for room.

use hawser_archive::DiskSpace;

use super::*;

/// Phone 0's user asks for `earlier` while the disks are full, and then for the removal of
/// `person1`. Returns whether that person is still in the group ten minutes later.
fn outstays_removal(earlier: Option<Intent>) -> bool {
    let (mut world, group) = small_cluster(0);
    let world = &mut world;
    // This leaves a device of `person0` that can be added.
    let [spare, dismissed] = [1, 2].map(|phone| world.phones[phone].device.id());
    request_change(world, group, Intent::Remove(vec![spare]));
    let free_bytes = DiskSpace::default_reserve(CAPACITY_BYTES) * 7 / 8;
    (0..world.shape.nodes).for_each(|server| world.leave_free(server, Some(free_bytes)));
    run_for(world, 2000);
    assert_eq!(level(world), SpaceLevel::NoMessages);

    earlier.into_iter().for_each(|earlier| request_change(world, group, earlier));
    request_change(world, group, Intent::RemovePeople(vec!["person1".into()]));
    run_for(world, 600_000);
    assert_eq!(level(world), SpaceLevel::NoMessages);
    world.phones[0].device.group(group).unwrap().member(dismissed).is_some()
}

#[test]
fn a_removal_on_full_disks_does_not_wait_for_the_addition_of_somebody_else() {
    assert!(!outstays_removal(None), "the control");
    let addition = Intent::AddPeople(vec!["person0".into()]);
    assert!(!outstays_removal(Some(addition)), "the removal has waited for ten minutes");
}

/// Bug N49. The leader looks for a committer only once a minute by then.
#[test]
fn on_full_disks_a_member_that_connects_briefly_commits_a_leave_that_nobody_was_there_for() {
    let (mut world, group) = small_cluster(0);
    let world = &mut world;
    run_for(world, 5000);
    let free_bytes = DiskSpace::default_reserve(CAPACITY_BYTES) * 7 / 8;
    (0..world.shape.nodes).for_each(|server| world.leave_free(server, Some(free_bytes)));
    (1..4).for_each(|phone| world.set_online(phone, false));
    request_change(world, group, Intent::Leave);
    run_for(world, 620_000);
    assert_eq!(level(world), SpaceLevel::NoMessages);
    world.set_online(3, true);
    run_for(world, 3000);
    let members = world.phones[3].device.group(group).unwrap().members().len();
    assert_eq!(members, 3, "the leave is still waiting");
}
