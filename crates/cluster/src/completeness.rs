//! The application's say in when a restarted node gets its vote back.

/// Whether a node has what its application keeps on it besides the logs.
///
/// Until it is complete, a node follows the logs but does not serve, and is given no vote. The one
/// exception is a cold start, when nobody can be known to be complete as no log can be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completeness {
    /// The application cannot tell yet.
    Unknown,
    /// It lacks something. Even a cold start does without its vote, if it can.
    Lacking,
    /// It lacks nothing.
    Complete,
}
