//! A decline is one Removal of all a person's devices, and erases only where it is made.

use hawser_device::{GroupEvent, Intent, Status};
use hawser_protocol::GroupId;
use hawser_protocol::limits::OFFERS_PER_STRANGER;
use hawser_protocol::wire::{Policy, notice};

use super::blocking::{PEST, add_victim, create, lists};
use super::{FRIEND, QUOTA, VICTIM, accept, add_to_new, decline, is_paused, requests, scene};
use crate::world::{World, account};

/// The pest has asked the victim, who has a laptop, into a group.
fn request_on_two_devices() -> (World, GroupId, usize) {
    let (mut world, _) = scene(1);
    let laptop = world.enrol_sibling(VICTIM);
    let group = create(&mut world, PEST, Policy::open());
    add_victim(&mut world, PEST, group);
    (world, group, laptop)
}

#[test]
fn her_other_device_is_removed_and_keeps_the_request_until_she_clears_it() {
    for is_queued in [false, true] {
        let (mut world, group, laptop) = request_on_two_devices();
        world.go_offline(laptop);
        if is_queued {
            world.go_offline(VICTIM);
        }
        decline(&mut world, group);
        if is_queued {
            world.crash(VICTIM);
            world.go_online(VICTIM);
        }
        world.run(10_000);
        assert_eq!(world.view(PEST, group).member_count(), 1);
        assert!(!lists(&world, VICTIM, group) && !world.phones[VICTIM].device.is_declining(group));
        world.go_online(laptop);
        world.settle();
        assert_eq!(world.view(laptop, group).status(), Status::Removed);
        assert!(world.view(laptop, group).request().is_some());
        assert!(
            !world.phones[laptop].events(group).any(|it| matches!(it, GroupEvent::Declined { .. }))
        );
        world.phones[laptop].device.decline(group, world.now_ms).unwrap();
        assert!(!lists(&world, laptop, group) && !world.phones[laptop].device.is_declining(group));
    }
}

#[test]
fn an_unopened_request_is_declined_for_all_her_devices_although_one_has_no_seat() {
    let (mut world, _) = scene(1);
    let [laptop, _tablet] = [(); 2].map(|()| world.enrol_sibling(VICTIM));
    add_to_new(&mut world, PEST, QUOTA.requests.each);
    let group = create(&mut world, PEST, Policy::open());
    world.grant(PEST, group, Intent::Add(vec![world.id(VICTIM), world.id(laptop)]));
    assert_eq!(world.view(VICTIM, group).status(), Status::Joining);
    decline(&mut world, group);
    world.run(10_000);
    assert_eq!(world.view(PEST, group).member_count(), 1);
}

#[test]
fn a_queued_decline_covers_a_device_that_was_seated_later_than_this_one() {
    let (mut world, _) = scene(1);
    let laptop = world.enrol_sibling(VICTIM);
    let group = add_to_new(&mut world, PEST, 1)[0];
    world.grant(PEST, group, Intent::Add(vec![world.id(laptop)]));
    world.go_offline(VICTIM);
    decline(&mut world, group);
    world.crash(VICTIM);
    world.go_online(VICTIM);
    world.run(10_000);
    assert_eq!(world.view(PEST, group).member_count(), 1);
}

#[test]
fn a_decline_covers_a_device_that_was_seated_after_the_last_epoch_that_it_knew() {
    for is_adder_online in [true, false] {
        let (mut world, _) = scene(1);
        let group = add_to_new(&mut world, PEST, 1)[0];
        world.go_offline(VICTIM);
        decline(&mut world, group);
        let laptop = world.enrol_sibling(VICTIM);
        world.grant(PEST, group, Intent::Add(vec![world.id(laptop)]));
        if !is_adder_online {
            world.go_offline(PEST);
        }
        world.go_online(VICTIM);
        world.run(10_000);
        world.go_online(PEST);
        world.run(10_000);
        assert_eq!(world.view(PEST, group).member_count(), 1);
        assert_eq!(world.view(laptop, group).status(), Status::Removed);
    }
}

#[test]
fn a_decline_undoes_no_acceptance_that_the_device_has_yet_to_hear_of() {
    for is_offline in [true, false] {
        let (mut world, group, laptop) = request_on_two_devices();
        world.tamper = Box::new(move |phone, notice| match notice.kind {
            Some(notice::Kind::BlockList(_)) if phone == VICTIM => Vec::new(),
            _ => vec![notice],
        });
        if is_offline {
            world.go_offline(VICTIM);
        }
        accept(&mut world, laptop, group);
        world.tamper = Box::new(|_, notice| vec![notice]);
        assert!(world.view(VICTIM, group).request().is_some());
        decline(&mut world, group);
        if is_offline {
            world.go_online(VICTIM);
        }
        world.run(10_000);
        let is_seated = |it| world.view(PEST, group).member(world.id(it)).is_some();
        assert_eq!([VICTIM, laptop].map(is_seated), [false, true]);
    }
}

#[test]
fn a_queued_decline_does_not_end_a_later_addition() {
    let (mut world, group, laptop) = request_on_two_devices();
    world.grant(PEST, group, Intent::Add(vec![world.id(FRIEND)]));
    accept(&mut world, FRIEND, group);
    world.go_offline(VICTIM);
    decline(&mut world, group);
    world.grant(FRIEND, group, Intent::RemovePeople(vec!["p1".into()]));
    add_victim(&mut world, FRIEND, group);
    world.go_online(VICTIM);
    world.run(30_000);
    for phone in [VICTIM, laptop] {
        assert_eq!(world.view(phone, group).status(), Status::Member);
        assert_eq!(world.phones[phone].heard(group), ["hello"; 2]);
    }
}

#[test]
fn an_ended_request_that_is_paused_does_not_delay_a_contacts_addition() {
    let (mut world, _) = scene(1);
    let group = add_to_new(&mut world, PEST, 1)[0];
    world.grant(PEST, group, Intent::Add(vec![world.id(FRIEND)]));
    accept(&mut world, FRIEND, group);
    world.grant(PEST, group, Intent::RemovePeople(vec!["p1".into()]));
    let flood = add_to_new(&mut world, PEST, 1)[0];
    (0..12).for_each(|_| _ = world.send(PEST, flood, &"x".repeat(10_000)));
    world.settle();
    assert!(is_paused(&world, group));
    add_victim(&mut world, FRIEND, group);
    assert_eq!(world.phones[VICTIM].heard(group), ["hello"]);
}

#[test]
fn declining_from_a_person_goes_on_until_no_offer_of_his_is_held_back() {
    let (mut world, _) = scene(2);
    world.go_offline(VICTIM);
    let flood = add_to_new(&mut world, PEST, 4 * OFFERS_PER_STRANGER);
    let other = add_to_new(&mut world, 3, 1)[0];
    world.go_online(VICTIM);
    world.settle();
    assert!(requests(&world).0 < flood.len());
    let pest = account("stranger0");
    world.phones[VICTIM].device.decline_from(pest, world.now_ms).unwrap();
    world.run(4000);
    world.go_offline(VICTIM);
    world.go_online(VICTIM);
    let later = add_to_new(&mut world, PEST, 1)[0];
    let deadline_ms = world.now_ms + 120_000;
    while world.phones[VICTIM].device.is_declining_from(pest) {
        assert!(world.now_ms < deadline_ms);
        world.run(100);
    }
    assert_eq!(world.phones[VICTIM].device.declined_from(pest).len(), flood.len());
    world.settle();
    assert!(flood.iter().all(|it| world.view(PEST, *it).member_count() == 1));
    assert!([other, later].iter().all(|it| world.view(VICTIM, *it).request().is_some()));
}

#[test]
fn a_declined_request_does_not_stay_in_her_list_as_unanswered() {
    let (mut world, _) = scene(1);
    let group = add_to_new(&mut world, PEST, 1)[0];
    let laptop = world.enrol_sibling(VICTIM);
    let real = world.phones[VICTIM].device.groups().find(|it| it.id() != group).unwrap().id();
    world.grant(VICTIM, real, Intent::Add(vec![world.id(laptop)]));
    assert!(world.phones[laptop].device.lacks_a_group());
    decline(&mut world, group);
    world.run(10_000);
    assert!(!world.phones[laptop].device.lacks_a_group());
}

/// The pest's own seat for her is paused, so she cannot read as far as its end.
#[test]
fn declining_from_a_person_spares_anothers_addition_behind_his_paused_request() {
    for (adder, is_joined, sleeps) in
        [FRIEND, PEST + 1].into_iter().flat_map(|it| [0, 1, 2, 3].map(|n| (it, n < 2, n % 2 == 1)))
    {
        let (mut world, _) = scene(2);
        let heavy = add_to_new(&mut world, PEST, 1)[0];
        super::overdue::overfill(&mut world, heavy);
        world.settle();
        if sleeps {
            world.go_offline(VICTIM);
        }
        let group = if is_joined { heavy } else { add_to_new(&mut world, PEST, 1)[0] };
        world.grant(PEST, group, Intent::Add(vec![world.id(adder)]));
        world.grant(PEST, group, Intent::Remove(vec![world.id(VICTIM)]));
        world.settle();
        accept(&mut world, adder, group);
        world.grant(adder, group, Intent::Add(vec![world.id(VICTIM)]));
        world.go_online(VICTIM);
        world.run(10_000);
        world.phones[VICTIM].device.decline_from(account("stranger0"), world.now_ms).unwrap();
        world.run(10_000);
        world.send(adder, group, "shift at six");
        world.run(10_000);
        let case = format!("adder {adder}, joined {is_joined}, sleeps {sleeps}");
        assert!(world.view(adder, group).member(world.id(VICTIM)).is_some(), "{case}");
        if adder != FRIEND {
            accept(&mut world, VICTIM, group);
        }
        assert_eq!(world.phones[VICTIM].heard(group).pop().unwrap(), "shift at six", "{case}");
    }
}
