//! A person's new devices get her groups, and her old one leaves nothing undone.

use hawser_device::{Failure, GroupEvent, Intent, Outcome};
use hawser_protocol::wire::{Reason, request::Kind};

use crate::roll::{add, closed_group, invite, is_in, lose, remove, replace, switch_on};
use crate::world::{DAY_MS, World};

pub(super) fn revoke(world: &mut World, phone: usize, target: usize) {
    let (target, now_ms) = (world.id(target), world.now_ms);
    world.phones[phone].device.revoke(target, now_ms);
    world.pump(phone);
}

pub(super) fn share(world: &mut World, phone: usize, other: usize) {
    let (other, now_ms) = (world.id(other), world.now_ms);
    world.phones[phone].device.share_with(other, now_ms).unwrap();
    world.pump(phone);
    world.run(3000);
}

pub(super) fn link(world: &mut World, phone: usize) -> usize {
    let linked = world.enrol_sibling(phone);
    world.run(3000);
    linked
}

/// Links devices until one's id is lower than the phone's, or higher.
fn link_with_id(world: &mut World, phone: usize, is_lower: bool) -> usize {
    loop {
        let linked = link(world, phone);
        if (world.id(linked) < world.id(phone)) == is_lower {
            return linked;
        }
    }
}

pub(super) fn is_revoked(world: &World, phone: usize) -> bool {
    world.phones[phone].device.check_valid().is_err()
}

#[test]
fn a_device_revokes_itself_only_after_its_queued_removal_and_message() {
    let (mut world, group) = closed_group();
    world.go_offline(0);
    let removal = world.request_change(0, group, remove("p3"));
    world.send(0, group, "handover");
    revoke(&mut world, 0, 0);
    world.run(1000);
    world.crash(0);
    world.go_online(0);
    world.run(20_000);
    assert!(matches!(world.phones[0].outcome(group, removal), Some(Outcome::Done { .. })));
    assert_eq!(world.phones[1].heard(group), ["handover"]);
    assert!(is_revoked(&world, 0) && !is_in(&world, 3, group));
}

#[test]
fn a_device_revokes_itself_only_after_the_lost_one() {
    let (mut world, _) = closed_group();
    let lost = link_with_id(&mut world, 1, false);
    world.go_offline(1);
    [lost, 1].into_iter().for_each(|target| revoke(&mut world, 1, target));
    world.go_online(1);
    world.run(20_000);
    assert!(is_revoked(&world, 1) && is_revoked(&world, lost));
}

#[test]
fn what_was_queued_on_a_device_that_another_revokes_is_reported_as_failed() {
    let (mut world, group) = closed_group();
    lose(&mut world, 0);
    let removal = world.request_change(0, group, remove("p3"));
    world.send(0, group, "too late");
    world.go_online(0);
    world.run(10_000);
    let outcome = world.phones[0].outcome(group, removal);
    assert!(matches!(outcome, Some(Outcome::Refused(it)) if it.reason == Reason::Revoked));
    let is_failure = |it: &_| matches!(it, GroupEvent::Failed { failure: Failure::Unknown, .. });
    assert!(world.phones[0].first_shown(is_failure).is_some());
}

#[test]
fn an_old_phone_seats_the_new_one_before_it_revokes_itself() {
    let (mut world, group) = closed_group();
    (0..4).for_each(|it| world.go_offline(it));
    let new = replace(&mut world, "p0", 1);
    revoke(&mut world, 0, 0);
    world.go_online(0);
    world.run(20_000);
    assert!(is_revoked(&world, 0) && is_in(&world, new, group));
    assert_eq!(world.view(new, group).admins(), ["p0"]);
    assert!(world.view(new, group).member(world.id(0)).is_none());
}

#[test]
fn a_device_does_not_revoke_itself_while_that_would_cost_its_owners_other_device_a_group() {
    let (mut world, group) = closed_group();
    let tablet = link(&mut world, 0);
    revoke(&mut world, 0, 0);
    world.run(20_000);
    let device = &world.phones[0].device;
    assert!(device.own_revocation_obstacle().is_some() && device.is_settled());
    assert!(!is_revoked(&world, 0) && !is_in(&world, tablet, group));
    share(&mut world, 0, tablet);
    world.run(20_000);
    assert!(is_revoked(&world, 0));
    assert_eq!(world.view(tablet, group).admins(), ["p0"]);
}

#[test]
fn the_device_that_used_an_invitation_is_seated_and_brings_those_that_it_has_shared_with() {
    let (mut world, group) = closed_group();
    let invitation = invite(&mut world, "nia", 1);
    world.grant(0, group, add("nia"));
    (0..4).for_each(|it| world.go_offline(it));
    let phone = switch_on(&mut world, invitation);
    let (unshared, tablet) = (link_with_id(&mut world, phone, true), link(&mut world, phone));
    share(&mut world, phone, tablet);
    world.crash(phone);
    world.go_online(1);
    world.run(20_000);
    assert_eq!([phone, tablet, unshared].map(|it| is_in(&world, it, group)), [true, true, false]);

    world.grant(tablet, group, Intent::Leave);
    world.crash(phone);
    world.run(20_000);
    assert!(!is_in(&world, tablet, group));
}

#[test]
fn a_device_that_a_recovered_phone_has_linked_does_not_take_its_seat() {
    let (mut world, group) = closed_group();
    lose(&mut world, 3);
    (0..3).for_each(|it| world.go_offline(it));
    let phone = replace(&mut world, "p3", 1);
    link_with_id(&mut world, phone, true);
    world.send(0, group, "welcome back");
    world.go_online(0);
    world.run(20_000);
    assert_eq!(world.phones[phone].heard(group), ["welcome back"]);
}

#[test]
fn a_linked_device_gets_the_seat_if_its_sponsor_is_lost_first() {
    let (mut world, group) = closed_group();
    lose(&mut world, 3);
    (0..3).for_each(|it| world.go_offline(it));
    let phone = replace(&mut world, "p3", 1);
    let tablet = link(&mut world, phone);
    lose(&mut world, phone);
    world.go_online(1);
    world.run(20_000);
    assert!(is_in(&world, tablet, group));
}

#[test]
fn sharing_yields_to_a_removal_that_its_device_slept_through() {
    let (mut world, group) = closed_group();
    (0..4).for_each(|it| world.go_offline(it));
    let phone = replace(&mut world, "p3", 1);
    let tablet = link(&mut world, phone);
    share(&mut world, phone, tablet);
    world.go_offline(phone);
    world.go_online(0);
    world.run(20_000);
    for intent in [Intent::Add, Intent::Remove] {
        world.grant(0, group, intent(vec![world.id(tablet)]));
    }
    world.go_online(phone);
    world.run(20_000);
    assert_eq!([phone, tablet].map(|it| is_in(&world, it, group)), [true, false]);
}

#[test]
fn sharing_waits_for_key_packages_and_reports_no_failure_meanwhile() {
    let (mut world, group) = closed_group();
    let now_ms = world.now_ms;
    let invitation = world.phones[1].device.sponsor(60_000, now_ms);
    world.phones[1].device.share_with_invited(invitation.key(), now_ms);
    world.intercept = Box::new(|it| matches!(it.kind, Some(Kind::Stock(_))).then(Vec::new));
    let tablet = switch_on(&mut world, invitation);
    world.run(60_000);
    world.intercept = Box::new(|_| None);
    world.run(60_000);
    assert!(is_in(&world, tablet, group));
    let is_failure = |it: &_| matches!(it, GroupEvent::Ended { outcome: Outcome::Refused(_), .. });
    assert_eq!(world.phones[1].first_shown(is_failure), None);
}

/// Bug FE4.
#[test]
fn a_member_whose_clock_has_fallen_behind_since_it_connected_seats_a_new_phone() {
    let (mut world, group) = World::with_group(2);
    lose(&mut world, 1);
    world.run(10_000);
    world.now_ms += 14 * DAY_MS;
    world.phones[0].behind_ms = 14 * DAY_MS;
    let phone = replace(&mut world, "p1", 1);
    assert!(is_in(&world, phone, group));
}

/// Bug XD8.
#[test]
fn a_device_shares_its_groups_with_no_device_but_another_of_its_persons() {
    let (mut world, group) = closed_group();
    let stranger = world.enrol("stranger");
    world.settle();
    for other in [stranger, 0] {
        let (other, now_ms) = (world.id(other), world.now_ms);
        assert!(world.phones[0].device.share_with(other, now_ms).is_err());
    }
    world.run(20_000);
    assert!(!is_in(&world, stranger, group));
}
