//! A leader lease, which rests on clocks and so has no part in the log's own safety.
//!
//! Each heartbeat says when it was sent, and its answer repeats that. A follower that answers in
//! this term has voted in no later one, so no successor was elected before the last heartbeat that
//! a quorum has answered. A successor that then waits out [`LEASE`] knows that nothing which came to
//! its predecessors after that was covered by their leases. Elections do not wait for a lease.

use std::time::{Duration, Instant};

use super::Replica;
use crate::context::Context;
use crate::ids::ReplicaId;

/// It must be the same on every node, so it is no setting. It covers a round trip and two heartbeats.
const LEASE: Duration = Duration::from_millis(500);

pub(super) struct Lease {
    elected: Instant,
    /// The same on the context's waking clock, which a leap forward moves only a little.
    elected_awake: Duration,
    /// When the monotonic clock was last seen to have lost time. Earlier heartbeats no longer count.
    voided: Option<Instant>,
}

impl Lease {
    pub(super) fn new(context: &Context) -> Self {
        Self { elected: context.now, elected_awake: context.awake, voided: None }
    }

    /// How long ago the election was, on the waking clock.
    pub(super) fn age(&self, context: &Context) -> Duration {
        context.awake - self.elected_awake
    }

    /// What a heartbeat that is sent now carries.
    pub(super) fn stamp(&self, context: &Context) -> u64 {
        (context.now - self.elected).as_millis() as u64
    }
}

impl Replica {
    pub(crate) fn void_lease(&mut self, now: Instant) {
        if let Some(leadership) = &mut self.leadership {
            leadership.lease.voided = Some(now);
        }
    }

    pub(crate) fn was_leased_at(&self, at: Instant) -> bool {
        self.lease().is_some_and(|lease| {
            let covers = |stamp| {
                let sent = lease.elected + Duration::from_millis(stamp);
                at < sent + LEASE && lease.voided < Some(sent)
            };
            let confirms = |id: ReplicaId| self.follower(id).is_some_and(|it| covers(it.echo));
            covers(0) || self.membership.has_quorum(|id| id == self.id() || confirms(id))
        })
    }

    pub(crate) fn has_outlasted_predecessors(&self, context: &Context) -> bool {
        let leap = context.config.timing.heartbeat * 3 / 2;
        self.lease().is_some_and(|lease| context.awake >= lease.elected_awake + LEASE + leap)
    }
}
