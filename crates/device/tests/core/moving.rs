//! What shortens a device's move from a silent relay, and what it must not cost.

use hawser_device::Event;
use hawser_protocol::wire::Busy;

use crate::connection::{pair, strike_region, wait_ms, worst_wait_ms};
use crate::world::Health;

#[test]
fn a_standby_is_ready_by_the_time_that_a_silent_node_is_given_up() {
    let worst_ms = worst_wait_ms(|world, node| world.set_health(node, Health::Silent));
    assert!((900..=1000).contains(&worst_ms));
}

#[test]
fn pongs_that_are_late_but_in_time_cost_one_dial_and_no_move() {
    let (mut world, group) = pair(1, 0);
    let node = world.phones[0].device.relay().unwrap();
    world.set_health(node, Health::Busy(400));
    world.relay.host.stalled = true;
    world.send(0, group, "hello");
    world.run(15_000);
    assert_eq!((world.phones[0].dials, world.sockets(0)), (2, 1));
    assert!(!world.phones[0].shown.iter().any(|(_, event)| *event == Event::Disconnected));
    world.relay.host.stalled = false;
    world.verify(group);
}

#[test]
fn a_device_that_loses_its_refuge_does_not_try_its_silent_region_first() {
    for seed in 0..20 {
        let (mut world, group) = pair(seed, 0);
        strike_region(&mut world, 0, Health::Silent);
        wait_ms(&mut world, group);
        let refuge = world.phones[0].device.relay().unwrap();
        // A dial to its own region would now win.
        [Health::Dead, Health::Up].into_iter().for_each(|it| strike_region(&mut world, 0, it));
        world.set_health(refuge, Health::Silent);
        let dials = world.phones[0].dials;
        world.send(0, group, "again");
        world.run(2000);
        // A second relay is dialled if the first is slow to answer.
        assert!(world.phones[0].dials <= dials + 2, "seed {seed}");
        let relay = world.phones[0].device.relay().unwrap();
        assert!(relay >= 3 && relay != refuge, "seed {seed}");
    }
}

/// Bug N590. Every relay with a write limit announces this much.
#[test]
fn a_silent_node_that_had_said_it_was_busy_is_left_within_twice_that_time() {
    let worst_ms = worst_wait_ms(|world, node| {
        world.tell(0, Busy { delay_ms: 1024 });
        world.run(100);
        world.set_health(node, Health::Silent);
    });
    assert!(worst_ms <= 2 * 1024 + 300);
}

/// Bug N590. One relay of forty took ten seconds to greet, and the others kept sending it devices.
#[test]
fn a_device_keeps_a_good_link_if_the_relay_that_it_is_referred_to_is_slow_to_greet() {
    let (mut world, group) = pair(1, 0);
    let first = world.phones[0].device.relay().unwrap();
    world.set_health((first + 1) % 3, Health::Busy(4000));
    world.refer(0, (first + 1) % 3);
    world.run(4500);
    assert!(wait_ms(&mut world, group) <= 40);
    assert_eq!((world.phones[0].device.relay(), world.sockets(0)), (Some(first), 1));
}

/// Bug N590.
#[test]
fn a_device_stays_abroad_while_its_own_region_is_slow_to_greet_and_returns_afterwards() {
    let (mut world, group) = pair(1, 0);
    strike_region(&mut world, 0, Health::Dead);
    wait_ms(&mut world, group);
    strike_region(&mut world, 0, Health::Busy(4000));
    let refuge = world.phones[0].device.relay();
    for _ in 0..100 {
        world.run(1000);
        assert_eq!(world.phones[0].device.relay(), refuge);
    }
    strike_region(&mut world, 0, Health::Up);
    world.run(60_000);
    assert!(world.phones[0].device.relay() < Some(3));
}
