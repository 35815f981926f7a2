//! A device whose place a full relay gives to another.

use hawser_protocol::wire::{Reason, Refusal};

use crate::connection::{pair, wait_ms};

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
