//! What a node counts.

use std::time::Duration;

use hawser_sequencer::PushOutcome;

/// A node's own figures. Counters run from its start.
#[derive(Debug, Clone, Copy, Default)]
pub struct Stats {
    /// Gauge: the sequencer's jobs that have not come back.
    pub sequencing_jobs: u64,
    /// Gauge: messages that wait for room in the logs that this node leads.
    pub queued_posts: u64,
    /// Gauge: the period of the pulse.
    pub pulse_ms: u64,
    /// Gauge: how long after its commit a record has lately left for the last devices here.
    pub delivery_lag_ms: u64,
    /// Gauge: the longest that the cluster's events have lately waited to be acted on.
    pub lag: Duration,
    /// Gauge: the longest that a record has lately waited in a gateway.
    pub gateway_lag: Duration,
    /// The consensus thread's figures.
    pub consensus: crate::consensus::Figures,
    /// Counter: log entries applied.
    pub entries: u64,
    /// Counter: their size.
    pub log_bytes: u64,
    /// Counter: committed entries that broke their group's rules. Any is a bug.
    pub skipped_entries: u64,
    /// Counter: groups' records applied.
    pub records: u64,
    /// Counter: requests sent on to a leader.
    pub forwarded: u64,
    /// Counter: requests turned away for overload.
    pub overloads: u64,
    /// Counter: those of them that were turned away because archiving had stalled.
    pub backlog_refusals: u64,
    /// Counters: requests told to come back later, by reason.
    pub refusals: crate::Refusals,
    /// The stages of a message that the node can time.
    pub latencies: crate::latency::Latencies,
    /// Counter: requests that were told to wait for room on the disks.
    pub full_refusals: u64,
    /// Counter: datagrams that a link did not take.
    pub unsent_datagrams: u64,
    /// Counter: times that the node has fallen out of touch, and kept its devices.
    pub stalls: u64,
    /// Counter: cursors refused because the log lacks the record before them, with proof or without.
    pub lost_cursors: u64,
    /// Counter: times that this leader has had to ask a group's members for its tree.
    pub unreadable_trees: u64,
    /// Counter: snapshots saved.
    pub snapshots: u64,
    /// Counter: failures of the archive's disk.
    pub disk_faults: u64,
    /// Tries at pushes.
    pub pushes: PushStats,
}

/// How many tries at pushes are under way, and a counter for each [`PushOutcome`].
#[derive(Debug, Clone, Copy, Default)]
#[expect(missing_docs, reason = "the outcomes explain the fields")]
pub struct PushStats {
    pub in_flight: u64,
    pub accepted: u64,
    pub rejected: u64,
    pub gone: u64,
    pub unusable: u64,
    pub failed: u64,
}

impl PushStats {
    pub(super) fn count(&mut self, outcome: PushOutcome) {
        self.in_flight -= 1;
        *match outcome {
            PushOutcome::Accepted | PushOutcome::AcceptedFor(_) => &mut self.accepted,
            PushOutcome::Rejected => &mut self.rejected,
            PushOutcome::Gone => &mut self.gone,
            PushOutcome::Unusable | PushOutcome::Forbidden => &mut self.unusable,
            PushOutcome::Failed(_) => &mut self.failed,
        } += 1;
    }
}
