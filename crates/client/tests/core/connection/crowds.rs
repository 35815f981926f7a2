//! Finding a relay while the relays are busy or full.

use hawser_client::{Action, Config, Device};
use hawser_protocol::wire::{Reason, Refusal};

use super::*;

/// How many dials a device makes in 30 s if none is ever completed.
fn dials_into_queues(is_urgent: bool, are_answered: bool) -> usize {
    let mut world = World::new(1);
    let invitation = world.invite("ana");
    let config = Config { persistent: false, ..Config::default() };
    let mut device = Device::enrol(&invitation, config, world.seed()).unwrap();
    device.go_online(0);
    if is_urgent {
        device.expect_news(0);
    }
    let mut dials = 0;
    for now_ms in (0..30_000).step_by(50) {
        device.handle_timeout(now_ms);
        while let Some(action) = device.poll_action() {
            let Action::Dial { link, .. } = action else { continue };
            dials += 1;
            if are_answered {
                device.handle_activity(link, now_ms);
            }
        }
    }
    dials
}

#[test]
fn a_dial_that_is_queued_at_a_running_relay_is_rarely_raced() {
    assert!(dials_into_queues(false, true) <= 2 && dials_into_queues(true, true) <= 4);
    assert!(dials_into_queues(false, false) > 8 && dials_into_queues(true, false) > 16);
}

/// A relay whose writes are limited announces this much, however short its delay.
#[test]
fn a_silent_region_that_was_busy_is_left_about_a_second_later_than_any_other() {
    let worst_ms = worst_wait_ms(|world, node| {
        world.tell(0, Busy { delay_ms: 1024 });
        world.run(100);
        strike_region(world, node, Health::Silent);
    });
    assert!(worst_ms <= 3600);
}

#[test]
fn a_silent_region_is_not_dialled_between_the_full_relays_of_the_others() {
    let mut world = World::new(1);
    let config = Config { persistent: false, ..Config::default() };
    let mut device = Device::enrol(&world.invite("ana"), config, world.seed()).unwrap();
    device.go_online(0);
    let mut regions = Vec::new();
    for now_ms in (0..30_000).step_by(50) {
        device.handle_timeout(now_ms);
        while let Some(action) = device.poll_action() {
            let Action::Dial { link, to, .. } = action else { continue };
            regions.push(to.region);
            if to.region != 0 {
                device.handle_closed(link, now_ms);
            }
        }
    }
    assert!(regions[..2] == [0, 0] && !regions[2..8].contains(&0), "{regions:?}");
}

#[test]
fn an_evicted_device_stays_away_for_a_bounded_time_unless_it_has_something_to_send() {
    let (mut world, group) = pair(1, 0);
    let reason = Reason::Unavailable.into();
    let eviction = Refusal { reason, retry_after_ms: u32::MAX, ..Refusal::default() };
    (0..2).for_each(|phone| world.tell(phone, eviction.clone()));
    world.run(45_000);
    assert!(wait_ms(&mut world, group) <= 300);
    assert_eq!([0, 1].map(|phone| world.phones[phone].dials), [2, 1]);
    world.run(66_000);
    assert!(world.phones[1].device.relay().is_some());
}
