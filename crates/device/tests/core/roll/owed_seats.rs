//! Each of a person's devices gets the seats that it is owed, and nobody's leaving costs it one.

use hawser_device::{Intent, Outcome, Status};
use hawser_protocol::wire::{Policy, Request, notice, request};

use super::changing_phones::{is_revoked, link, revoke, share};
use crate::doubts::absence;
use crate::recovery::numbered;
use crate::roll::{add, closed_group, invite, is_in, lose, remove, replace, switch_on};
use crate::world::{DAY_MS, World, account};

/// Bug G5.
#[test]
fn a_new_group_has_its_founders_other_devices_but_none_that_she_has_not_been_told_of() {
    let (mut world, _) = World::with_group(2);
    let tablet = link(&mut world, 0);
    let unannounced = link(&mut world, tablet);
    let group =
        world.phones[0].device.create_shared_group("", Policy::open(), world.now_ms).unwrap();
    world.run(5000);
    assert_eq!([tablet, unannounced].map(|it| is_in(&world, it, group)), [true, false]);
}

/// Bug G18.
#[test]
fn sharing_covers_an_unconfirmed_group_once_it_is_confirmed() {
    let (mut world, group) = absence(|_, _| ());
    let tablet = link(&mut world, 1);
    share(&mut world, 1, tablet);
    assert_eq!(world.view(1, group).status(), Status::Unconfirmed);
    assert_eq!(world.phones[1].device.shared_with(world.id(tablet)).unwrap().len(), 1);
    world.grant(0, group, Intent::Rotate);
    world.run(10_000);
    assert!(is_in(&world, tablet, group));
}

/// A phone is away for each of these numbers of days, and connects between them.
fn is_added_after(term_days: u64, absences: &[u64]) -> bool {
    let (mut world, group) = World::with_group(2);
    world.term_ms = term_days * DAY_MS;
    let away = world.enrol("away");
    for days in absences {
        world.go_online(away);
        world.settle();
        world.go_offline(away);
        // The others connect in time to renew.
        [days / 2, days - days / 2]
            .into_iter()
            .for_each(|days| world.skip_days_losing_commits(days));
    }
    let outcome = world.grant(0, group, add("away"));
    world.go_online(away);
    world.settle();
    matches!(outcome, Outcome::Done { .. }) && is_in(&world, away, group)
}

/// Bug Y4.
#[test]
fn a_device_that_has_been_off_for_over_a_year_can_be_added() {
    assert!(is_added_after(900, &[370]));
}

/// Bug K15.
#[test]
fn a_member_who_stays_only_until_it_is_settled_seats_a_new_phone() {
    let (mut world, group) = closed_group();
    lose(&mut world, 3);
    (0..3).for_each(|it| world.go_offline(it));
    let new = replace(&mut world, "p3", 1);
    world.run(2 * 60 * 60 * 1000);
    world.relay.wanting_committers.push(group);
    world.go_online(1);
    world.settle();
    world.go_offline(1);
    world.run(5000);
    assert!(is_in(&world, new, group));
}

/// Bug LC3. A node that has not noticed the end of the member's last link answers the leader first.
#[test]
fn a_members_dead_session_does_not_keep_its_live_one_from_seating_a_new_phone() {
    let (mut world, group) = closed_group();
    lose(&mut world, 3);
    [0, 2].into_iter().for_each(|it| world.go_offline(it));
    world.relay.dead_sessions = vec![world.id(1); 2];
    let new = replace(&mut world, "p3", 1);
    world.run(20_000);
    assert!(is_in(&world, new, group));
}

/// Bug GA1.
#[test]
fn a_device_enters_its_seats_and_shares_them_before_it_revokes_itself() {
    let (mut world, group) = closed_group();
    (0..4).for_each(|it| world.go_offline(it));
    let code = numbered(&mut world, "p0", 1024, true);
    let phone = switch_on(&mut world, code);
    let tablet = link(&mut world, phone);
    share(&mut world, phone, tablet);
    world.go_offline(phone);
    world.go_online(1);
    world.run(20_000);
    revoke(&mut world, phone, phone);
    world.go_online(phone);
    world.run(20_000);
    assert!(is_revoked(&world, phone) && is_in(&world, tablet, group));
    assert_eq!(world.view(tablet, group).admins(), ["p0"]);
}

/// Bug JA3.
#[test]
fn the_last_device_seats_a_recovered_phone_before_it_leaves() {
    let (mut world, group) = World::with_group(2);
    (0..2).for_each(|it| world.go_offline(it));
    let code = numbered(&mut world, "p0", 1024, true);
    let new = switch_on(&mut world, code);
    world.relay.wanting_committers.push(group);
    let leave = world.request_change(1, group, Intent::Leave);
    world.go_online(1);
    world.run(20_000);
    assert!(matches!(world.phones[1].outcome(group, leave), Some(Outcome::Done { .. })));
    assert!(is_in(&world, new, group));
}

/// Bug JA3.
#[test]
fn the_last_device_does_not_leave_while_its_owner_keeps_a_place_for_somebody() {
    let mut world = World::new(1);
    let group = world.form_group(1, Policy { admins: vec![account("p0")], ..Policy::default() });
    let invitation = invite(&mut world, "zoe", 1);
    world.grant(0, group, add("zoe"));
    let outcome = world.grant(0, group, Intent::Leave);
    assert!(matches!(outcome, Outcome::Refused(it) if it.detail.contains("zoe")));
    let zoe = switch_on(&mut world, invitation);
    assert!(matches!(world.grant(0, group, Intent::Leave), Outcome::Done { .. }));
    assert!(is_in(&world, zoe, group));

    invite(&mut world, "nia", 1);
    [add("nia"), remove("nia")].into_iter().for_each(|it| _ = world.grant(zoe, group, it));
    assert!(matches!(world.grant(zoe, group, Intent::Leave), Outcome::Done { .. }));
}

/// Bug K14. Nothing tells the thief's leave from its owner's, which no new phone may undo.
#[test]
#[should_panic(expected = "the thief has cost her the group")]
fn a_recovery_brings_back_a_group_that_the_thief_has_left() {
    let (mut world, group) = closed_group();
    world.grant(1, group, Intent::Leave);
    let code = numbered(&mut world, "p1", 1024, true);
    let new = switch_on(&mut world, code);
    assert!(is_in(&world, new, group), "the thief has cost her the group");
}

/// Bug J9. Seating a device spends every earlier invitation, which is what keeps a cancelled one out.
#[test]
fn two_invitations_devices_both_join_whichever_is_used_first() {
    let (mut world, group) = closed_group();
    let [earlier, later] = [1, 2].map(|serial| invite(&mut world, "p1", serial));
    let [first, second] = [later, earlier].map(|it| switch_on(&mut world, it));
    assert!(is_in(&world, first, group));
    assert!(is_in(&world, second, group), "the earlier invitation's device is left out");
}

/// Bug J9. She has no device in the group, so an admin's adds that one.
#[test]
fn an_earlier_invitations_device_joins_although_the_later_ones_is_lost() {
    let (mut world, group) = closed_group();
    let [earlier, later] = [1, 2].map(|serial| invite(&mut world, "p1", serial));
    let first = switch_on(&mut world, later);
    [1, first].into_iter().for_each(|it| lose(&mut world, it));
    let second = switch_on(&mut world, earlier);
    assert!(is_in(&world, second, group), "the earlier invitation's device is left out");
}

/// Bug XR16.
#[test]
fn a_device_that_was_listed_first_joins_although_a_later_one_is_seated_before_it_has_stocked() {
    let (mut world, group) = closed_group();
    let [earlier, later] = [1, 2].map(|serial| invite(&mut world, "p1", serial));
    let is_stock = |it: &Request| matches!(it.kind, Some(request::Kind::Stock(_)));
    let dropping = Box::new(move |it: &mut Request| is_stock(it).then(Vec::new));
    let passing = std::mem::replace(&mut world.intercept, dropping);
    let tablet = switch_on(&mut world, earlier);
    world.go_offline(tablet);
    world.intercept = passing;
    let laptop = switch_on(&mut world, later);
    assert!(is_in(&world, laptop, group));
    world.go_online(tablet);
    world.run(20_000);
    assert!(is_in(&world, tablet, group), "the device that stocked late is left out");
}

/// Bug GD2.
#[test]
fn it_does_so_too_if_the_later_one_is_only_switched_off() {
    let (mut world, group) = closed_group();
    let [earlier, later] = [1, 2].map(|serial| invite(&mut world, "p1", serial));
    let first = switch_on(&mut world, later);
    lose(&mut world, 1);
    world.go_offline(first);
    let second = switch_on(&mut world, earlier);
    assert!(is_in(&world, second, group), "the earlier invitation's device is left out");
}

/// Bug Y4. The second phone renews on day 366, too soon after it has restocked to do so again for age.
#[test]
fn a_device_can_be_added_for_as_long_as_it_is_valid() {
    assert!(is_added_after(730, &[729]));
    assert!(is_added_after(730, &[360, 6, 729]));
}

/// Bug Y4. No package may last longer than 730 days.
#[test]
fn so_can_one_whose_term_is_longer_than_the_default() {
    assert!(is_added_after(900, &[690]), "the control has failed");
    assert!(is_added_after(900, &[740]), "a valid device cannot be added");
}

/// Bug GD4.
#[test]
fn two_devices_whose_packages_had_expired_are_both_seated() {
    let (mut world, group) = closed_group();
    let laptop = world.enrol("away");
    let devices = [laptop, world.enrol_sibling(laptop)];
    world.settle();
    devices.into_iter().for_each(|it| world.go_offline(it));
    [370, 370].into_iter().for_each(|days| world.skip_days_losing_commits(days));
    world.grant(0, group, add("away"));
    for device in devices {
        world.go_online(device);
        world.run(60_000);
    }
    assert!(is_in(&world, laptop, group));
    assert!(is_in(&world, devices[1], group), "only the first is seated");
}

/// Bug GD4. Once one of them has been removed, the roll cannot tell which.
#[test]
fn so_is_a_third_under_a_new_leader_but_no_relay_brings_back_one_that_was_removed() {
    let (mut world, group) = closed_group();
    let laptop = world.enrol("away");
    let devices = [laptop, world.enrol_sibling(laptop), world.enrol_sibling(laptop)];
    world.settle();
    devices.into_iter().for_each(|it| world.go_offline(it));
    [370, 370].into_iter().for_each(|days| world.skip_days_losing_commits(days));
    world.grant(0, group, add("away"));
    for device in devices {
        world.go_offline(0);
        world.go_online(device);
        world.run(60_000);
        world.relay.fail_over();
        world.go_online(0);
        world.run(60_000);
        assert!(is_in(&world, device, group));
    }
    world.grant(0, group, Intent::Remove(vec![world.id(laptop)]));
    offer_in_every_turn(&mut world, laptop);
    assert!(matches!(world.grant(0, group, Intent::Rotate), Outcome::Done { .. }));
    assert!(!is_in(&world, laptop, group));
}

/// Has the relay say that a phone is owed a seat, by its latest last resort.
fn offer_in_every_turn(world: &mut World, phone: usize) {
    let package = world.requests.iter().rev().find_map(|(by, it)| match &it.kind {
        Some(request::Kind::Stock(it)) if *by == phone && !it.last_resort.is_empty() => {
            Some(it.last_resort.clone())
        }
        _ => None,
    });
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Turn(turn)) = &mut notice.kind {
            turn.seat.push(package.clone().unwrap());
        }
        vec![notice]
    });
}

/// Bug Y4.
#[test]
fn a_device_whose_packages_have_expired_fails_no_addition_and_is_seated_when_it_returns() {
    for has_another in [false, true] {
        let (mut world, group) = closed_group();
        let laptop = world.enrol("away");
        let phone = has_another.then(|| world.enrol_sibling(laptop));
        world.settle();
        world.go_offline(laptop);
        [370, 370].into_iter().for_each(|days| world.skip_days_losing_commits(days));
        assert!(matches!(world.grant(0, group, add("away")), Outcome::Done { .. }));
        assert!(!matches!(world.grant(0, group, add("away")), Outcome::Refused(_)));
        // Members that may not add it are not kept waiting, and a new leader knows what is owed.
        world.go_offline(0);
        world.go_offline(1);
        world.relay.wanting_committers.push(group);
        world.go_online(laptop);
        world.run(60_000);
        world.go_online(1);
        world.settle();
        if let Some(phone) = phone {
            assert_eq!(world.phones[phone].device.groups_without(world.id(laptop)).count(), 1);
        }
        world.relay.fail_over();
        world.go_online(0);
        world.run(60_000);
        assert!(is_in(&world, laptop, group));
    }
}

/// Bug J9. The roll cannot tell that device from one that was never seated.
#[test]
fn a_relay_cannot_bring_back_an_earlier_invitations_device_that_was_removed() {
    for is_admin_new in [false, true] {
        let (mut world, group) = closed_group();
        let [earlier, later] = [1, 2].map(|serial| invite(&mut world, "p1", serial));
        let [first, second] = [later, earlier].map(|it| switch_on(&mut world, it));
        world.grant(0, group, Intent::Remove(vec![world.id(second)]));
        world.crash(0);
        [1, first].into_iter().for_each(|it| lose(&mut world, it));
        let admin = if is_admin_new { replace(&mut world, "p0", 1) } else { 0 };
        offer_in_every_turn(&mut world, second);
        assert!(matches!(world.grant(admin, group, Intent::Rotate), Outcome::Done { .. }));
        assert!(!is_in(&world, second, group));
    }
}
