//! What a device tells relays that have started cold.

use hawser_protocol::limits::DAY_MS;
use hawser_protocol::wire::{notice, request};

use crate::world::World;

/// Bug CS3. Two images in turn would otherwise each be allowed a day.
#[test]
fn only_relays_whose_operator_has_answered_correct_the_clock_in_a_hello() {
    const LAG_MS: u64 = DAY_MS / 2;
    for (restart_nonce, correction_ms) in [(0, LAG_MS), (7, 0)] {
        let (mut world, _) = World::with_group(1);
        world.tamper = Box::new(move |_, mut notice| {
            if let Some(notice::Kind::Ready(ready)) = &mut notice.kind {
                (ready.time_ms, ready.restart_nonce) = (ready.time_ms - LAG_MS, restart_nonce);
            }
            vec![notice]
        });
        for _ in 0..2 {
            world.go_offline(0);
            world.go_online(0);
            world.run(5000);
        }
        let clock_ms = world.requests.iter().rev().find_map(|(_, it)| match &it.kind {
            Some(request::Kind::Hello(hello)) => Some(hello.clock_ms),
            _ => None,
        });
        assert!(clock_ms.unwrap().abs_diff(world.now_ms - correction_ms) < 10_000);
    }
}
