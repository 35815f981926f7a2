//! A server that is short of processor time: it runs for a moment, and then waits for twice as long.

use std::time::{Duration, Instant};

use super::{ServerStep, World};

#[derive(Clone, Copy)]
pub(super) struct Starvation {
    longest_wait: Duration,
    until: Instant,
}

impl World {
    /// Gives a server's process a third of the time, until `until` or the process's end.
    pub(crate) fn starve(&mut self, server: usize, longest_wait: Duration, until: Instant) {
        self.preempt(server, Starvation { longest_wait, until });
    }

    pub(super) fn preempt(&mut self, server: usize, starvation: Starvation) {
        if self.now() < starvation.until {
            let wait = self.dice.up_to(starvation.longest_wait);
            self.freeze(server, wait);
            self.on_server(self.now() + wait * 3 / 2, server, ServerStep::Preempted(starvation));
        }
    }
}
