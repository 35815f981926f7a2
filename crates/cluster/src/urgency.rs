//! How soon a read is wanted.

/// What a [read](crate::Cluster::begin_read) may cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// It takes frames of its own, and a round.
    Prompt,
    /// It rides on frames that leave anyway, and on a round that others share. Each of its three steps
    /// may wait for a heartbeat.
    Lazy,
}
