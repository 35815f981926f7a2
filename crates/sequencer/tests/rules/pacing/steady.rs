//! Removals that come too slowly to count as a stream.

use std::collections::VecDeque;

use super::{SENDER, STEP};
use crate::dock::Dock;

/// Bug JB1. There is a removal every second, and the sender needs 1.2 s to be heard.
#[test]
fn one_removal_a_second_does_not_starve_a_slow_sender() {
    let (mut dock, mut in_flight) = (Dock::open(16), VecDeque::new());
    let second = 1000 / STEP.as_millis() as usize;
    for now in 0..10 * second {
        if now % second == 0 {
            dock.ask_to_remove(0, 2 + now / second);
        }
        if let Some(turn) = dock.turns().pop() {
            dock.take(turn);
            in_flight.push_back((now + second * 6 / 5, dock.phones[SENDER].post(1)));
        }
        if let Some((_, post)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            dock.node.request(dock.id(SENDER), post);
        }
        dock.node.wait(STEP);
    }
    assert!(!dock.messages().is_empty(), "no message was taken in 10 s");
}
