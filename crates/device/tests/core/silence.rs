//! Relays that hang with their connections open (bug WF4).

use crate::connection::pair;
use crate::world::Health;

#[test]
fn a_long_silent_relay_is_not_shown_as_serving_and_is_posted_nothing_new() {
    let (mut world, group) = pair(1, 0);
    (0..9).for_each(|node| world.set_health(node, Health::Silent));
    let first = world.send(0, group, "this has left");
    world.run(3000);
    assert!(world.phones[0].device.serving_relay().is_some());
    world.run(7000);
    assert!(world.phones[0].device.serving_relay().is_none());
    let second = world.send(0, group, "this has not");
    world.run(60_000);
    assert_eq!([first, second].map(|id| world.view(0, group).can_cancel(id)), [false, true]);

    (0..9).for_each(|node| world.set_health(node, Health::Up));
    world.run(120_000);
    assert!(world.phones[0].device.serving_relay().is_some());
    assert_eq!(world.view(0, group).unsent().count(), 0);
    world.verify(group);
}
