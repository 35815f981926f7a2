//! Dating the list of nodes, so that an operator can tell old images from disks that were only off.
//!
//! There are two rules, with one [lifetime](crate::Timing::list_lifetime):
//!
//! 1. Shard 0's leader keeps logging the agreed time in the list of nodes.
//! 2. No change is completed while nodes listed for less than a lifetime would be a majority.
//!
//! An image that does not know a majority of today's voters is therefore a lifetime old.

use std::ops::Range;
use std::time::Duration;

use crate::config::Timing;
use crate::node_list::NodeList;

/// How often in each lifetime the list is renewed.
const RENEWALS: u32 = 100;

#[derive(Default)]
pub(crate) struct ListExpiry {
    /// Zero if lists never expire.
    lifetime: Duration,
    /// The last agreed time and this machine's own, since the Unix epoch. Zero until known.
    agreed: Duration,
    own: Duration,
    /// See [`Cluster::set_time_limit`](crate::Cluster::set_time_limit).
    pub(crate) limit: Option<Duration>,
    /// By the logs that this node started with. It stands in until a committed list has a date.
    pub(crate) founded_at: Duration,
}

impl ListExpiry {
    pub(crate) fn new(timing: &Timing) -> Self {
        Self { lifetime: timing.list_lifetime, limit: Some(Duration::MAX), ..Self::default() }
    }

    pub(crate) fn is_on(&self) -> bool {
        !self.lifetime.is_zero()
    }

    pub(crate) fn set_time(&mut self, agreed: Duration, own: Duration) {
        self.agreed = agreed;
        if !own.is_zero() {
            self.own = own;
        }
    }

    /// Nodes whose majority has been declared dead can agree on no time until they have resumed.
    pub(crate) fn now(&self) -> Duration {
        let time = if self.agreed.is_zero() { self.own } else { self.agreed };
        time.min(self.limit.unwrap_or(Duration::MAX))
    }

    /// Dates a list that shard 0's leader is about to propose, if that is due.
    pub(crate) fn renew(&self, node_list: &mut NodeList) {
        let now = self.agreed.min(self.limit.unwrap_or_default());
        let now = Duration::from_millis(now.as_millis() as u64);
        if self.is_on() && now > node_list.renewed_at + self.lifetime / RENEWALS {
            node_list.renewed_at = now;
        }
    }

    /// From when a committed list was last known to be in force until it expires. None if it was
    /// never dated, as by release 0.1.0.
    pub(crate) fn term(&self, node_list: &NodeList) -> Option<Range<Duration>> {
        let date =
            if node_list.renewed_at.is_zero() { self.founded_at } else { node_list.renewed_at };
        (self.is_on() && !date.is_zero()).then(|| date..date + self.lifetime)
    }

    /// How much longer this list's changes must wait, until new nodes would be no majority.
    pub(crate) fn completion_delay(&self, node_list: &NodeList) -> Duration {
        let Some(next) = node_list.completed() else { return Duration::ZERO };
        let left = |node| match next.listed_at.get(&node) {
            Some(at) => (*at + self.lifetime).saturating_sub(next.renewed_at),
            None => Duration::ZERO,
        };
        let mut delays = Vec::from_iter(next.voters().map(left));
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}
