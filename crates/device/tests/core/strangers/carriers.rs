//! An addition that another member commits is still its asker's.

use hawser_device::{Intent, Limit, Quota};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Policy;

use super::blocking::{PEST, block, create, has_ever_shown};
use super::{FRIEND, VICTIM, accept, scene};
use crate::additions::ask_and_vanish;
use crate::world::{World, account};

/// The pest's group, which this other phone has accepted.
fn shared_with(world: &mut World, carrier: usize) -> GroupId {
    let group = create(world, PEST, Policy::open());
    world.grant(PEST, group, Intent::Add(vec![world.id(carrier)]));
    world.settle();
    accept(world, carrier, group);
    group
}

#[test]
fn a_request_is_its_askers_whether_a_contact_or_a_stranger_carried_it() {
    for carrier in [FRIEND, PEST + 1] {
        let (mut world, _) = scene(2);
        let group = shared_with(&mut world, carrier);
        ask_and_vanish(&mut world, PEST, group, VICTIM);
        world.run(10_000);
        let adder = world.view(VICTIM, group).request().map(|it| it.adder.device);
        assert_eq!(adder, Some(world.id(PEST)));

        world.phones[VICTIM].device.decline_from(account("stranger0"), world.now_ms).unwrap();
        world.run(10_000);
        assert!(world.view(carrier, group).member(world.id(VICTIM)).is_none());
    }
}

/// Lead KL5.
#[test]
fn an_addition_that_waits_for_a_carrier_stops_at_a_later_block() {
    for is_blocked in [false, true] {
        let (mut world, _) = scene(2);
        let group = shared_with(&mut world, PEST + 1);
        world.go_offline(PEST + 1);
        ask_and_vanish(&mut world, PEST, group, VICTIM);
        world.run(5000);
        if is_blocked {
            block(&mut world, VICTIM, "stranger0");
        }
        world.run(5000);
        world.go_online(PEST + 1);
        world.run(60_000);
        assert_eq!(has_ever_shown(&world, VICTIM, group), !is_blocked);
    }
}

/// Bug KA34.
#[test]
fn declining_from_a_person_spares_an_unopened_request_that_he_only_carried() {
    let (mut world, _) = scene(2);
    let requests = Limit { each: 0, total: 0 };
    world.phones[VICTIM].config.unaccepted = Some(Quota { requests, ..Quota::default() });
    world.crash(VICTIM);
    let group = shared_with(&mut world, PEST + 1);
    ask_and_vanish(&mut world, PEST, group, VICTIM);
    world.run(10_000);
    assert!(world.view(PEST + 1, group).is_staying(world.id(VICTIM)));
    world.phones[VICTIM].device.decline_from(account("stranger1"), world.now_ms).unwrap();
    world.run(10_000);
    let is_in = world.view(PEST + 1, group).is_staying(world.id(VICTIM));
    assert!(is_in, "another's request is declined");

    // It is offered again after a restart, and is then its asker's too.
    world.crash(VICTIM);
    world.run(10_000);
    world.phones[VICTIM].device.decline_from(account("stranger0"), world.now_ms).unwrap();
    world.run(10_000);
    assert!(world.view(PEST + 1, group).member(world.id(VICTIM)).is_none());
}
