//! Neither a quota nor a suspension holds up a removal, a leave, a revocation or reading.

use hawser_device::{Intent, Outcome, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Policy;

use crate::recovery::numbered;
use crate::roll::{add, is_in, lose, remove, switch_on};
use crate::world::World;

/// Has p0 use her day's quota, and leaves a message of hers queued behind that.
fn spend_quota(world: &mut World, group: GroupId) {
    world.relay.host.sequencer.set_quota(200 << 10);
    while world.view(0, group).unsent().count() == 0 {
        world.send(0, group, &"x".repeat(100_000));
        world.run(3000);
    }
}

/// The same in a group of her own.
fn spend_quota_elsewhere(world: &mut World, _: GroupId) {
    let other = world.phones[0].device.create_group("", Policy::open(), world.now_ms).unwrap();
    spend_quota(world, other);
}

fn suspend(world: &mut World, group: GroupId) {
    let (device, host) = (world.id(0), &mut world.relay.host);
    host.sequencer.suspend(host.now, group, device, u64::MAX).unwrap();
    world.run(1000);
}

fn outcome_soon(world: &mut World, group: GroupId, intent: Intent) -> Option<Outcome> {
    let intent = world.request_change(0, group, intent);
    world.run(10_000);
    world.phones[0].outcome(group, intent).cloned()
}

/// Bug JA1.
#[test]
fn a_person_who_is_over_her_quota_commits_her_own_removal_of_another() {
    let (mut world, group) = World::with_group(3);
    spend_quota(&mut world, group);
    (1..3).for_each(|it| world.go_offline(it));
    assert!(matches!(outcome_soon(&mut world, group, remove("p2")), Some(Outcome::Done { .. })));
    assert_eq!(outcome_soon(&mut world, group, Intent::Rotate), None);
}

/// Bug JA2.
#[test]
fn a_device_rejoins_and_reads_although_its_owner_is_suspended_or_over_her_quota() {
    for bar in [suspend, spend_quota_elsewhere] {
        let (mut world, group) = World::with_group(3);
        let backup = world.phones[0].disk.clone();
        world.grant(0, group, Intent::Rotate);
        bar(&mut world, group);
        let mut rejoins = 0;
        for _ in 0..5 {
            world.restore(0, backup.clone());
            world.run(10_000);
            world.send(1, group, "meanwhile");
            world.run(3000);
            rejoins += usize::from(world.view(0, group).status() == Status::Member);
        }
        assert_eq!((rejoins, world.phones[0].heard(group).len()), (3, 3));
    }
}

/// Bug JA4.
#[test]
fn a_recovered_phone_is_seated_although_the_lost_one_has_used_the_quota() {
    let (mut world, group) = World::with_group(2);
    spend_quota(&mut world, group);
    let code = numbered(&mut world, "p0", 1024, true);
    let new = switch_on(&mut world, code);
    assert!(is_in(&world, new, group));
}

/// Bug GA3.
#[test]
fn a_leave_and_a_devices_own_revocation_go_ahead_of_a_message_that_the_quota_holds() {
    for revokes in [false, true] {
        let (mut world, group) = World::with_group(3);
        spend_quota(&mut world, group);
        let (me, now_ms) = (world.id(0), world.now_ms);
        match revokes {
            true => world.phones[0].device.revoke(me, now_ms),
            false => _ = world.request_change(0, group, Intent::Leave),
        }
        world.run(10_000);
        assert!(world.view(1, group).member(me).is_none());
        assert_eq!(world.view(0, group).unsent().count(), 0);
    }
}

/// Bug SA5.
#[test]
fn a_suspended_person_sends_and_leaves_although_a_change_of_hers_is_waiting() {
    let (mut world, group) = World::with_group(3);
    let newcomer = world.enrol("newcomer");
    suspend(&mut world, group);
    assert_eq!(outcome_soon(&mut world, group, add("newcomer")), None);
    assert!(world.view(0, group).trouble().unwrap().to_string().contains("suspended"));
    world.phones[0].device.rename(group, "pier", world.now_ms).unwrap();
    world.send(0, group, "goodbye");
    assert!(matches!(outcome_soon(&mut world, group, Intent::Leave), Some(Outcome::Done { .. })));
    assert_eq!(world.phones[1].heard(group), ["goodbye"]);
    assert!(!is_in(&world, newcomer, group));
}

/// Bug G16.
#[test]
fn a_suspended_person_removes_nobody_who_has_no_device() {
    let (mut world, group) = World::with_group(3);
    lose(&mut world, 2);
    suspend(&mut world, group);
    assert!(matches!(outcome_soon(&mut world, group, remove("p2")), Some(Outcome::Refused(_))));
    assert_eq!(world.view(1, group).awaited().len(), 1);
}

/// Bug XL8.
#[test]
fn a_message_says_that_it_waits_for_the_quota() {
    let (mut world, group) = World::with_group(2);
    spend_quota(&mut world, group);
    assert_eq!(world.view(0, group).next_wait().map(|it| it.name()), Some("quota"));
}

/// Bug KA4.
#[test]
fn a_suspended_persons_message_that_waits_for_a_seating_holds_up_no_leave_and_goes_once_she_may_commit()
 {
    for leaves in [false, true] {
        let (mut world, group) = World::with_group(3);
        let (device, host) = (world.id(0), &mut world.relay.host);
        host.sequencer.suspend(host.now, group, device, host.now.wall_ms + 60_000).unwrap();
        [1, 2].into_iter().for_each(|it| world.go_offline(it));
        let new = crate::roll::replace(&mut world, "p1", 1);
        world.send(0, group, "gate 4");
        world.run(10_000);
        assert_eq!(world.view(0, group).next_wait().map(|it| it.name()), Some("seating"));
        if leaves {
            world.request_change(0, group, Intent::Leave);
            world.run(10_000);
            assert!(world.view(0, group).is_departing(device));
        } else {
            world.run(90_000);
            assert_eq!(world.phones[new].heard(group), ["gate 4"]);
        }
    }
}
