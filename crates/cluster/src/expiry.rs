//! Dating the list of nodes, so that an image of it cannot start by itself for ever.
//!
//! There are three rules, with one [lifetime](crate::Timing::list_lifetime):
//!
//! 1. Shard 0's leader keeps logging the agreed time in the list of nodes.
//! 2. A list starts cold unaided only within a lifetime of that, and only if it has a [cap](crate::cap).
//! 3. No change is completed beyond an earlier cap without the operator's promise, nor while nodes
//!    listed for less than a lifetime would be a majority.
//!
//! An image that could fork today's cluster is therefore a lifetime old, and waits for an operator.

use std::ops::Range;
use std::time::Duration;

use crate::config::Timing;
use crate::node_list::NodeList;

/// How often in each lifetime the list is renewed.
const RENEWALS: u32 = 100;

/// The wait of a change that outgrows a cap, or where lists never expire. Only [`Change::SkipWait`](crate::Change) ends it.
pub const ENDLESS_WAIT: Duration = Duration::MAX;

/// Whether, by one node's clock, its list may start cold with no operator.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Freshness {
    /// It has a cap, and has not expired.
    Fresh,
    /// The clock is behind the node's own logs, so it abstains.
    Unknown,
    Stale,
}

impl Freshness {
    /// It takes a majority. One clock by which the list has expired forbids it, since restored
    /// machines may have had theirs put back too.
    pub(crate) fn allows_unaided_start(
        mut all: impl ExactSizeIterator<Item = Self> + Clone,
    ) -> bool {
        let fresh = all.clone().filter(|it| *it == Self::Fresh).count();
        2 * fresh > all.len() && all.all(|it| it != Self::Stale)
    }
}

#[derive(Default)]
pub(crate) struct ListExpiry {
    /// Zero if lists never expire.
    lifetime: Duration,
    planned_nodes: usize,
    suspects_disks: bool,
    /// The last agreed time and this machine's own, since the Unix epoch. Zero until known.
    agreed: Duration,
    own: Duration,
    /// See [`Cluster::set_time_limit`](crate::Cluster::set_time_limit).
    pub(crate) limit: Option<Duration>,
    /// See [`Cluster::set_clock_behind`](crate::Cluster::set_clock_behind).
    pub(crate) is_clock_behind: bool,
    /// By the logs that this node started with. It stands in until a committed list has a date.
    pub(crate) founded_at: Duration,
}

impl ListExpiry {
    pub(crate) fn new(timing: &Timing) -> Self {
        Self {
            lifetime: timing.list_lifetime,
            planned_nodes: timing.planned_nodes.into(),
            suspects_disks: timing.suspects_disks(),
            limit: Some(Duration::MAX),
            ..Self::default()
        }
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

    /// The latest that the time may be, for whatever is safer late than early.
    pub(crate) fn latest(&self) -> Duration {
        self.agreed.max(self.own)
    }

    /// Gives a list that is about to be proposed the cap that suits it, and says if that is news.
    pub(crate) fn review_cap(&self, node_list: &mut NodeList) -> bool {
        // Until now no image could start unaided, so every one that can will know these nodes.
        if !self.is_on() && node_list.cap.lowest().is_none() {
            node_list.listed_at.clear();
        }
        let size = node_list.next_size().max(self.planned_nodes);
        let cap = node_list.cap.reviewed(node_list.voters().count(), size);
        std::mem::replace(&mut node_list.cap, cap) != cap
    }

    /// This node's word on whether a list may start cold with no operator.
    pub(crate) fn freshness(&self, node_list: &NodeList) -> Freshness {
        let is_behind = |term: &Range<_>| {
            self.is_clock_behind || self.own + self.lifetime / RENEWALS < term.start
        };
        match self.term(node_list) {
            _ if node_list.cap.own.is_none() => Freshness::Stale,
            Some(term) if self.latest() >= term.end => Freshness::Stale,
            Some(term) if is_behind(&term) => Freshness::Unknown,
            None if self.is_on() && node_list.version > 0 => Freshness::Stale,
            _ => Freshness::Fresh,
        }
    }

    /// How much longer a list of this date may start unaided.
    fn left(&self, date: Duration, now: Duration) -> Duration {
        if self.is_on() { (date + self.lifetime).saturating_sub(now) } else { ENDLESS_WAIT }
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

    /// How much longer this list's changes must wait, until no image could fork the next one.
    pub(crate) fn completion_delay(&self, node_list: &NodeList) -> Duration {
        // Where nothing expires, only images that could start unaided are worth a wait.
        let is_due = self.is_on() || self.suspects_disks && node_list.cap.lowest().is_some();
        let Some(next) = node_list.completed().filter(|_| is_due) else { return Duration::ZERO };
        let left = |date: Option<Duration>| {
            date.map_or(Duration::ZERO, |date| self.left(date, next.renewed_at))
        };
        let ages = next.voters().map(|node| next.listed_at.get(&node).copied());
        let mut delays = Vec::from_iter(ages.map(left));
        delays.sort_unstable();
        let new_majority = delays.get(delays.len().saturating_sub(1) / 2).copied();
        match next.cap.earlier.is_some_and(|most| delays.len() > most) {
            true => ENDLESS_WAIT,
            false => new_majority.unwrap_or_default(),
        }
    }
}
