//! Keeping nodes that are restored from old images from resuming as a second cluster.
//!
//! Such nodes cannot tell a restore from a power cut. Two rules, with one
//! [lifetime](crate::Timing::list_lifetime), keep them from forking the log:
//!
//! 1. Shard 0's leader keeps logging the agreed time in the list of nodes. A cold start on a list
//!    whose last committed time is a lifetime ago waits for an operator.
//! 2. No change is completed while nodes listed for less than a lifetime would be a majority.
//!
//! An image that does not know a majority of today's voters is therefore a lifetime old. That rests on
//! clocks, so unless they may [resume unaided](crate::Timing::resumes_unaided), nodes that have all
//! restarted wait for an operator however new their list is. Nodes that share a machine have no
//! lifetime. An image of that holds them all, so they wait only if their files are copies.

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
    resumes_unaided: bool,
    /// The last agreed time and this machine's own, since the Unix epoch. Zero until known.
    agreed: Duration,
    own: Duration,
    /// By the logs that this node started with. It stands in until a committed list has a date.
    pub(crate) founded_at: Duration,
    /// Whether an operator has let the present list resume. An image must not hold this.
    pub(crate) is_waived: bool,
    /// Whether this node started on a copy of the files that it had written.
    pub(crate) has_copied_files: bool,
}

impl ListExpiry {
    pub(crate) fn new(timing: &Timing) -> Self {
        Self {
            lifetime: timing.list_lifetime,
            resumes_unaided: timing.resumes_unaided,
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
        if self.agreed.is_zero() { self.own } else { self.agreed }
    }

    /// Dates a list that shard 0's leader is about to propose, if that is due.
    pub(crate) fn renew(&self, node_list: &mut NodeList) {
        let now = Duration::from_millis(self.agreed.as_millis() as u64);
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

    /// Whether a cold start on this committed list must wait for an operator.
    pub(crate) fn needs_operator(
        &self,
        node_list: &NodeList,
        may_be_images: bool,
        are_copies: bool,
    ) -> bool {
        let has_expired = self.term(node_list).is_some_and(|term| self.now() >= term.end);
        let is_suspect = may_be_images && (self.is_on() || are_copies);
        !self.is_waived && (has_expired || is_suspect && !self.resumes_unaided)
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
