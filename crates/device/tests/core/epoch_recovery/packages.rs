//! A member that adds a device by a key package that has been used only delays its messages.

use hawser_device::{GroupEvent, Intent};
use hawser_protocol::wire::{Request, request};

use super::{come_back, say};
use crate::insiders::{add_to_new_group, hand_out};
use crate::world::World;

#[test]
fn a_newcomer_that_is_added_by_a_package_whose_secret_is_gone_misses_nothing() {
    let mut world = World::new(1);
    ["p0", "p1"].into_iter().for_each(|person| _ = world.enrol(person));
    world.settle();
    let first = |(by, request): &(usize, Request)| match &request.kind {
        Some(request::Kind::Stock(it)) if *by == 1 => it.one_time.first().cloned(),
        _ => None,
    };
    let package = world.requests.iter().find_map(first).unwrap();
    add_to_new_group(&mut world, 0, 1);
    world.run(3 * 3_600_000);
    world.go_offline(1);
    world.crash(1);
    hand_out(&mut world, package);
    let group = add_to_new_group(&mut world, 0, 1);
    say(&mut world, 0, group, "welcome");
    come_back(&mut world, [1]);
    assert!(world.phones[1].events(group).any(|it| matches!(it, GroupEvent::Gap { .. })));
    assert_eq!(world.phones[1].heard(group), ["welcome"], "nothing could be sealed to it");
}

#[test]
fn nor_does_one_that_has_been_made_to_use_thousands_of_packages_since() {
    let (mut world, churned) = World::with_group(2);
    let first = |(by, request): &(usize, Request)| match &request.kind {
        Some(request::Kind::Stock(it)) if *by == 1 => it.one_time.first().cloned(),
        _ => None,
    };
    let package = world.requests.iter().find_map(first).unwrap();
    // The leaf keys of 3,800 later packages, which a few people could have made it use within days.
    let mut disk = world.phones[1].disk.clone();
    let leaf = postcard::to_stdvec(&(&[0u8; 32][..], &[0u8; 32][..], u64::MAX)).unwrap();
    let key = |number: u64| postcard::to_stdvec(&(10u8, (1 << 32) + number)).unwrap();
    disk.extend((0..3800).map(|number| (key(number), leaf.clone())));
    world.restore(1, disk);
    come_back(&mut world, [1]);
    for round in 1..=600 {
        world.grant(0, churned, Intent::Remove(vec![world.id(1)]));
        world.grant(0, churned, Intent::Add(vec![world.id(1)]));
        if round % 200 == 0 {
            world.skip_days(1);
        }
    }
    world.go_offline(1);
    hand_out(&mut world, package);
    let group = add_to_new_group(&mut world, 0, 1);
    say(&mut world, 0, group, "welcome");
    come_back(&mut world, [1]);
    assert!(world.phones[1].events(group).any(|it| matches!(it, GroupEvent::Gap { .. })));
    assert_eq!(world.phones[1].heard(group), ["welcome"], "its leaf key had been pushed out");
}
