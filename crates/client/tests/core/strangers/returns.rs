//! A person's devices agree on a group to which she is added more than once.

use hawser_client::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, notice};

use super::blocking::{PEST, add_victim, block, create, has_ever_shown, lists};
use super::unseen::{crew, declined_crew};
use super::{FRIEND, VICTIM, accept, decline, scene};
use crate::recovery::numbered;
use crate::world::World;

/// A stranger who is not blocked.
const ZED: usize = 3;

fn add_and_say(world: &mut World, adder: usize, group: GroupId, text: &str) {
    world.grant(adder, group, Intent::AddPeople(vec!["p1".into()]));
    world.send(adder, group, text);
    world.run(10_000);
}

fn remove_victim(world: &mut World, group: GroupId) {
    world.grant(PEST, group, Intent::RemovePeople(vec!["p1".into()]));
}

fn wake(world: &mut World, phone: usize) {
    world.crash(phone);
    world.go_online(phone);
    world.run(10_000);
}

/// The victim has a laptop, and everybody else is in the pest's group.
fn crew_and_laptop() -> (World, GroupId, usize) {
    let (mut world, real) = scene(2);
    let laptop = world.enrol_sibling(VICTIM);
    world.grant(VICTIM, real, Intent::Add(vec![world.id(laptop)]));
    let group = crew(&mut world);
    world.grant(PEST, group, Intent::Add(vec![world.id(ZED)]));
    accept(&mut world, ZED, group);
    (world, group, laptop)
}

/// Her phone leaves the blocked pest's group while her laptop sleeps, and then sleeps too.
fn half_left() -> (World, GroupId, usize) {
    let (mut world, group, laptop) = crew_and_laptop();
    block(&mut world, VICTIM, "stranger0");
    world.settle();
    world.go_offline(laptop);
    add_and_say(&mut world, PEST, group, "junk");
    world.go_offline(VICTIM);
    (world, group, laptop)
}

fn has_heard(world: &World, phone: usize, group: GroupId, text: &str) -> bool {
    lists(world, phone, group) && world.phones[phone].heard(group).contains(&text.into())
}

/// Bug DD10.
#[test]
fn a_seat_that_a_blocked_person_gave_is_kept_if_another_has_added_her_since() {
    for adder in [FRIEND, ZED] {
        for (is_laptop_first, is_over) in
            [(true, false), (false, false), (true, true), (false, true)]
        {
            let (mut world, group, laptop) = half_left();
            add_and_say(&mut world, adder, group, "news");
            if is_over {
                remove_victim(&mut world, group);
            }
            let phones = if is_laptop_first { [laptop, VICTIM] } else { [VICTIM, laptop] };
            for phone in phones.repeat(2) {
                wake(&mut world, phone);
                let case = format!("{phone} of {phones:?}, by {adder}, over: {is_over}");
                assert!(has_heard(&world, phone, group, "news"), "{case}");
            }
        }
    }
}

/// Bug CD1.
#[test]
fn a_request_that_was_declined_elsewhere_is_kept_if_a_contact_has_added_her_since() {
    for was_removed in [false, true] {
        let (mut world, group, laptop) = crew_and_laptop();
        add_and_say(&mut world, PEST, group, "junk");
        world.go_offline(laptop);
        decline(&mut world, group);
        world.run(10_000);
        world.go_offline(VICTIM);
        if was_removed {
            remove_victim(&mut world, group);
        }
        add_and_say(&mut world, FRIEND, group, "news");
        for phone in [laptop, VICTIM, laptop] {
            wake(&mut world, phone);
            assert!(has_heard(&world, phone, group, "news"), "{phone} {was_removed}");
            assert_eq!(world.view(phone, group).request(), None);
        }
        assert_eq!(world.view(PEST, group).member_count(), 5);
    }
}

#[test]
fn a_seat_that_was_kept_for_a_later_request_is_left_once_that_is_declined() {
    let (mut world, group, laptop) = half_left();
    add_and_say(&mut world, ZED, group, "news");
    [laptop, VICTIM].into_iter().for_each(|it| wake(&mut world, it));
    assert_eq!(world.view(laptop, group).request().unwrap().adder.person, "stranger1");
    decline(&mut world, group);
    world.run(10_000);
    assert!(!lists(&world, laptop, group));
    assert_eq!(world.view(PEST, group).member_count(), 3);
}

#[test]
fn a_seat_is_neither_shown_nor_left_until_the_relays_have_answered() {
    let (mut world, group, laptop) = half_left();
    world.tamper = Box::new(|_, notice| match notice.kind {
        Some(notice::Kind::SeatList(_)) => vec![],
        _ => vec![notice],
    });
    wake(&mut world, laptop);
    assert_eq!(world.view(PEST, group).member_count(), 4);
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.run(30_000);
    assert_eq!(world.view(PEST, group).member_count(), 3);
    assert!(!has_ever_shown(&world, laptop, group));
}

/// Bug DD11. The device that made the block is added again, and is by then her only one in the group.
#[test]
fn a_blocked_person_gains_nothing_by_adding_her_twice() {
    for is_laptop_first in [true, false] {
        let (mut world, group, laptop) = half_left();
        add_and_say(&mut world, PEST, group, "abuse");
        let phones = if is_laptop_first { [laptop, VICTIM] } else { [VICTIM, laptop] };
        phones.into_iter().for_each(|it| wake(&mut world, it));
        assert_eq!(phones.map(|it| has_ever_shown(&world, it, group)), [false; 2]);
        assert_eq!(world.view(PEST, group).member_count(), 3);
    }
}

/// Bug DD4.
#[test]
fn keeping_a_later_place_shows_no_device_the_ones_that_a_blocked_person_gave() {
    for adders in [&[FRIEND, PEST, PEST][..], &[PEST]] {
        let (mut world, group, laptop) = crew_and_laptop();
        block(&mut world, VICTIM, "stranger0");
        world.settle();
        [VICTIM, laptop].into_iter().for_each(|it| world.go_offline(it));
        for adder in adders {
            add_and_say(&mut world, *adder, group, if *adder == PEST { "junk" } else { "news" });
            remove_victim(&mut world, group);
        }
        add_and_say(&mut world, FRIEND, group, "news");
        let wanted = 1 + adders.iter().filter(|it| **it == FRIEND).count();
        for phone in [VICTIM, laptop] {
            wake(&mut world, phone);
            assert_eq!(world.phones[phone].heard(group), ["news"].repeat(wanted), "{phone}");
        }
    }
}

/// Bug DD3.
#[test]
fn a_queued_message_outlasts_a_seat_that_a_blocked_person_gave() {
    for last in [FRIEND, PEST] {
        let (mut world, group, laptop) = crew_and_laptop();
        add_and_say(&mut world, FRIEND, group, "news");
        block(&mut world, VICTIM, "stranger0");
        world.settle();
        [VICTIM, laptop].into_iter().for_each(|it| world.go_offline(it));
        for adder in [PEST, last] {
            remove_victim(&mut world, group);
            add_and_say(&mut world, adder, group, "more");
        }
        world.send(VICTIM, group, "on my way");
        wake(&mut world, VICTIM);
        world.settle();
        assert_eq!(has_heard(&world, FRIEND, group, "on my way"), last == FRIEND);
        assert!(world.phones[VICTIM].device.is_settled());
    }
}

/// Bug DD7.
#[test]
fn a_new_phone_turns_a_repeat_away_although_she_has_left_a_group_that_it_never_had() {
    let (mut world, _) = scene(2);
    let old = create(&mut world, ZED, Policy::open());
    add_victim(&mut world, ZED, old);
    accept(&mut world, VICTIM, old);
    world.grant(VICTIM, old, Intent::Leave);
    let group = declined_crew(&mut world);
    world.go_offline(VICTIM);
    let code = numbered(&mut world, "p1", 1024, true);
    let new = world.unbox(code);
    world.go_online(new);
    world.run(120_000);
    add_victim(&mut world, PEST, group);
    assert!(!has_ever_shown(&world, new, group));
    add_and_say(&mut world, FRIEND, group, "news");
    assert_eq!(world.phones[new].heard(group), ["news"]);
}

#[test]
fn a_blocked_persons_addition_erases_no_earlier_request_of_anothers() {
    let (mut world, group, laptop) = crew_and_laptop();
    block(&mut world, VICTIM, "stranger0");
    add_and_say(&mut world, ZED, group, "news");
    remove_victim(&mut world, group);
    add_and_say(&mut world, PEST, group, "junk");
    assert_eq!(world.view(PEST, group).member_count(), 3);
    for phone in [VICTIM, laptop] {
        assert!(
            has_heard(&world, phone, group, "news") && !has_heard(&world, phone, group, "junk")
        );
    }
}

/// `S`, `F` and `Z` are additions by the pest, the friend and the other stranger, and `r` is a removal.
/// At `p` and `l` her phone and laptop connect. Unless the pest is blocked, the phone declines him.
fn play(steps: &str, is_blocked: bool) {
    let (mut world, group, laptop) = crew_and_laptop();
    if is_blocked {
        block(&mut world, VICTIM, "stranger0");
    }
    world.settle();
    [VICTIM, laptop].into_iter().for_each(|it| world.go_offline(it));
    let seats = |world: &World| {
        [VICTIM, laptop].map(|it| world.view(PEST, group).member(world.id(it)).is_some())
    };
    let mut owed = Vec::new();
    for (at, step) in steps.chars().chain("lplp".chars()).enumerate() {
        let text = at.to_string();
        match step {
            'S' => add_and_say(&mut world, PEST, group, &text),
            'Z' => add_and_say(&mut world, ZED, group, &text),
            'F' => {
                owed.extend(seats(&world).contains(&false).then(|| text.clone()));
                add_and_say(&mut world, FRIEND, group, &text);
            }
            'r' => remove_victim(&mut world, group),
            _ => {
                let phone = if step == 'p' { VICTIM } else { laptop };
                wake(&mut world, phone);
                let request = world.phones[phone].device.group(group).and_then(|it| it.request());
                if step == 'p'
                    && !is_blocked
                    && request.is_some_and(|it| it.adder.person == "stranger0")
                {
                    decline(&mut world, group);
                    world.run(10_000);
                }
                world.go_offline(phone);
            }
        }
    }
    let (case, [has_phone, has_laptop]) =
        (format!("{steps}, blocked: {is_blocked}"), seats(&world));
    assert_eq!(has_phone, has_laptop, "{case}");
    for phone in [VICTIM, laptop] {
        assert!(owed.iter().all(|it| has_heard(&world, phone, group, it)), "{case}, {phone}");
    }
}

#[test]
fn what_a_contact_writes_on_adding_her_reaches_both_devices_whoever_else_adds_her() {
    for steps in ["SpFrS", "SpSrF", "SpFrZ", "SlFrZ", "SpZrFS", "SlSpFr", "SlpFrS", "SlFrSp"] {
        [true, false].into_iter().for_each(|is_blocked| play(steps, is_blocked));
    }
}
