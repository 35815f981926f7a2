//! Signs, in node heartbeats, that a machine has been resumed from a snapshot with its memory.
//!
//! Such a machine has its replica ids, but not all that was promised under them. It halts at either
//! sign, and its next process draws new ids. See journal/bugs/n44-a-relay-resumed-with-its-memory.md.

use std::time::{Duration, Instant};

use crate::restart_marker::Tenure;

/// Sound monotonic clocks differ by less than this, and one part in a hundred of the time measured.
const SLACK: Duration = Duration::from_secs(1);

/// What one peer's earlier heartbeats have shown.
#[derive(Default)]
pub(crate) struct RewindCheck {
    /// The furthest that it has told of, to this process or to one whose ids this has kept.
    pub(crate) tenure: Tenure,
    /// A time by this node's clock, and how long the peer had been awake at some moment after it.
    awake: Option<(Instant, Duration)>,
}

impl RewindCheck {
    /// Whether the peer has forgotten writes that it has told of, and kept its ids all the same.
    pub(crate) fn has_peer_forgotten(&mut self, tenure: Tenure) -> bool {
        let has_forgotten = tenure.id == self.tenure.id && tenure.writes < self.tenure.writes;
        if !has_forgotten {
            self.tenure = tenure;
        }
        has_forgotten
    }

    /// Whether the peer has run for longer than this machine's clock allows. The heartbeat was made
    /// after `echoed`. No delay, pause or leap of the peer's clock can look like this.
    pub(crate) fn has_own_clock_stood(
        &mut self,
        awake: Duration,
        echoed: Option<Instant>,
        now: Instant,
    ) -> bool {
        let has_stood =
            self.awake.is_some_and(|(at, before)| awake > before + (now - at) * 101 / 100 + SLACK);
        self.awake = echoed.map(|at| (at, awake)).or(self.awake);
        has_stood
    }

    /// Another of the peer's processes is speaking.
    pub(crate) fn forget_clock(&mut self) {
        self.awake = None;
    }
}
