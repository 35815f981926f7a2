//! Requests that find no place are joined before their messages expire, within a wider bound.

use super::{QUOTA, VICTIM, add_to_new, is_paused, requests, scene};
use crate::world::DAY_MS;

/// Bug K17.
#[test]
fn a_strangers_first_request_is_read_after_a_day_though_others_have_used_the_quota() {
    let (mut world, _) = scene(4);
    (2..5).for_each(|stranger| _ = add_to_new(&mut world, stranger, QUOTA.requests.each));
    let group = add_to_new(&mut world, 5, 1)[0];
    world.send(5, group, "shift at six");
    world.settle();
    assert!(is_paused(&world, group));
    world.go_offline(VICTIM);
    world.crash(VICTIM);
    world.skip_days(1);
    world.go_online(VICTIM);
    world.settle();
    assert_eq!(world.phones[VICTIM].heard(group), ["shift at six"]);
}

#[test]
fn waiting_gets_a_stranger_only_so_many_places_and_keeps_out_no_other() {
    let (mut world, _) = scene(2);
    add_to_new(&mut world, 2, 10 * QUOTA.requests.each);
    assert_eq!(requests(&world).1, QUOTA.requests.each);
    // The device stays connected, so only its own timer can tell it.
    world.run(DAY_MS + 60_000);
    assert_eq!(requests(&world).1, 8 * QUOTA.requests.each);
    world.skip_days(3);
    let other = add_to_new(&mut world, 3, 1)[0];
    assert!(!is_paused(&world, other));
    assert_eq!(requests(&world).1, 8 * QUOTA.requests.each + 1);
}

/// Bug XS10.
#[test]
fn a_stranger_who_has_once_waited_gets_no_more_places_for_new_requests_until_they_have() {
    let (mut world, _) = scene(1);
    add_to_new(&mut world, 2, QUOTA.requests.each + 1);
    world.run(DAY_MS + 60_000);
    add_to_new(&mut world, 2, 4);
    assert_eq!(requests(&world).1, QUOTA.requests.each + 1);
    world.run(DAY_MS + 60_000);
    assert_eq!(requests(&world).1, QUOTA.requests.each + 5);
}
