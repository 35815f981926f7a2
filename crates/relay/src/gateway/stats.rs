//! A gateway's figures.

/// Counters run from the gateway's start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stats {
    /// Gauge: connections, greeted or not.
    pub sessions: u64,
    /// Gauge: sessions waiting for their turn at history.
    pub backlogged: u64,
    /// Gauge: bytes of history kept for sharing.
    pub cached_bytes: u64,
    /// Counter: Hellos accepted.
    pub greetings: u64,
    /// Counter: requests received.
    pub requests: u64,
    /// Counter: those of them that were Pings.
    pub pings: u64,
    /// Counter: requests refused for coming too fast, or for overload.
    pub throttled: u64,
    /// Counters: requests told to come back later, by reason.
    pub refusals: crate::Refusals,
    /// Counter: connections that the gateway ended.
    pub dismissals: u64,
    /// Those of them that were idle, and gave way as every node was full.
    pub evictions: u64,
    /// Counter: devices advised to move to another relay.
    pub referrals: u64,
    /// Counter: records queued as they were published.
    pub live_deliveries: u64,
    /// Counter: records queued from history.
    pub history_deliveries: u64,
    /// Counter: times that a subscription could not take a live record.
    pub fell_behind: u64,
    /// Counter: reads of history asked of the node.
    pub reads: u64,
}
