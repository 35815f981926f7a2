//! What a device queues after a removal that it has yet to read goes on in its next seat, if it has one.

use std::cell::RefCell;
use std::rc::Rc;

use hawser_device::{Device, Failure, GroupEvent, Intent, Outcome};
use hawser_protocol::GroupId;
use hawser_protocol::wire::notice;

use super::{add, ask_live, come_back, is_done, is_in, remove, scene};
use crate::world::{Crash, World};

fn removed(is_added_again: bool) -> (World, GroupId) {
    let (mut world, group) = scene();
    world.go_offline(1);
    world.grant(0, group, remove("p1"));
    if is_added_again {
        world.grant(0, group, add("p1"));
    }
    (world, group)
}

fn failures(world: &World, group: GroupId) -> Vec<Failure> {
    Vec::from_iter(world.phones[1].events(group).filter_map(|event| match event {
        GroupEvent::Failed { failure, .. } => Some(failure.clone()),
        _ => None,
    }))
}

#[test]
fn messages_go_out_once_in_the_next_seat_or_fail_without_one_whenever_the_device_is_killed() {
    let run = |is_added_again, crash_at: Option<(usize, Crash)>| {
        let (mut world, group) = removed(is_added_again);
        ["one", "two"].into_iter().for_each(|text| _ = world.send(1, group, text));
        let rotation = world.request_change(1, group, Intent::Rotate);
        let before = world.phones[1].writes;
        world.phones[1].crash_at = crash_at.map(|(write, how)| (before + write, how));
        assert_eq!(is_done(&come_back(&mut world, group, rotation)), is_added_again);
        let sent = if is_added_again { 2 } else { 0 };
        assert_eq!(world.phones[0].heard(group), ["one", "two"][..sent]);
        assert_eq!(failures(&world, group), vec![Failure::Moot; 2 - sent]);
        world.phones[1].writes - before
    };
    for is_added_again in [false, true] {
        for write in 0..run(is_added_again, None) {
            run(is_added_again, Some((write, Crash::Before)));
            run(is_added_again, Some((write, Crash::After)));
        }
    }
}

#[test]
fn a_message_can_be_queued_between_the_end_of_a_seat_and_the_offer_of_the_next() {
    let (mut world, group) = removed(true);
    world.tamper = Box::new(|_, notice| match notice.kind {
        Some(notice::Kind::Seat(_)) => Vec::new(),
        _ => vec![notice],
    });
    world.go_online(1);
    world.run(1000);
    world.send(1, group, "between");
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.settle();
    assert_eq!(world.phones[0].heard(group), ["between"]);
}

#[test]
fn a_message_fails_with_the_removal_that_it_waited_for_although_there_is_a_next_seat() {
    let (mut world, group) = removed(true);
    world.send(1, group, "before");
    let removal = world.request_change(1, group, remove("p3"));
    world.send(1, group, "secret");
    assert!(matches!(come_back(&mut world, group, removal), Outcome::Refused(_)));
    assert_eq!(world.phones[3].heard(group), ["before"]);
}

#[test]
fn an_addition_goes_on_in_the_next_seat_only_if_it_was_asked_for_with_a_relay_in_reach() {
    for is_live in [false, true] {
        let (mut world, group) = removed(true);
        let addition = match is_live {
            true => ask_live(&mut world, group, add("p4")),
            false => world.request_change(1, group, add("p4")),
        };
        assert_eq!(is_done(&come_back(&mut world, group, addition)), is_live);
        assert_eq!(is_in(&world, group, 4), is_live);
    }
}

/// Bug DC1.
#[test]
fn an_addition_goes_on_in_the_next_seat_if_it_was_asked_for_between_the_head_and_the_removal() {
    let (mut world, group) = removed(true);
    let held = Rc::new(RefCell::new(Vec::new()));
    let holder = Rc::clone(&held);
    world.tamper = Box::new(move |phone, notice| match notice.kind {
        Some(notice::Kind::Record(_)) if phone == 1 => {
            holder.borrow_mut().push(notice);
            Vec::new()
        }
        _ => vec![notice],
    });
    world.go_online(1);
    world.run(500);
    let addition = world.request_change(1, group, add("p4"));
    world.tamper = Box::new(move |phone, notice| match phone {
        1 => [held.take(), vec![notice]].concat(),
        _ => vec![notice],
    });
    world.settle();
    assert!(is_done(world.phones[1].outcome(group, addition).unwrap()));
    assert!(is_in(&world, group, 4));
}

/// Lead KL10. A queued leave refuses messages until the device knows that it is moot, and a command that is
/// refused so catches up first.
#[test]
fn a_device_whose_queued_leave_is_moot_takes_a_message_as_soon_as_it_has_caught_up() {
    for lag_ms in [0, 300] {
        let (mut world, group) = removed(true);
        world.request_change(1, group, Intent::Leave);
        world.lag_ms = lag_ms;
        world.go_online(1);
        let is_caught_up =
            |it: &Device| it.relay().is_some() && !it.awaits_offers() && it.is_group_settled(group);
        while !is_caught_up(&world.phones[1].device) {
            world.run(1);
        }
        world.send(1, group, "back");
        world.settle();
        assert_eq!(world.phones[0].heard(group), ["back"]);
    }
}
