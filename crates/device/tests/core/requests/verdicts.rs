//! Nothing is called done without the relay's word, and nothing waits for what it has put off.

use hawser_device::{GroupEvent, Intent, Outcome};
use hawser_protocol::wire::{Policy, Reason, Request, request::Kind};

use crate::world::World;

#[test]
fn declining_offline_ends_a_leave_as_unknown_and_a_creation_as_failed() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(1);
    let leave = world.request_change(1, group, Intent::Leave);
    let (device, now_ms) = (&mut world.phones[1].device, world.now_ms);
    let made = device.create_group("Yard", Policy::open(), now_ms).unwrap();
    [group, made].into_iter().for_each(|it| device.decline(it, now_ms).unwrap());
    world.run(1000);
    let phone = &world.phones[1];
    assert_eq!(phone.outcome(group, leave), Some(&Outcome::Unknown));
    assert!(phone.events(made).any(|it| matches!(it, GroupEvent::NotCreated(_))));
    assert!(phone.device.queued_declines().any(|it| it == group));
}

#[test]
fn a_restock_that_waits_for_room_does_not_keep_a_device_from_settling() {
    let (mut world, _) = World::with_group(2);
    world.intercept = Box::new(|request: &mut Request| {
        let is_stock = matches!(request.kind, Some(Kind::Stock(_)));
        is_stock.then(|| vec![request.about().refuse(Reason::Full.because("no room"))])
    });
    world.go_offline(1);
    world.skip_days(21);
    let before = world.requests.len();
    world.go_online(1);
    world.run(10_000);
    let is_stock =
        |(phone, it): &(usize, Request)| *phone == 1 && matches!(it.kind, Some(Kind::Stock(_)));
    assert!(world.requests[before..].iter().any(is_stock));
    assert!(world.phones[1].device.is_settled());
}
