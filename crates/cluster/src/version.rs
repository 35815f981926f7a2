//! What nodes tell each other of [versions](crate::Cluster::version).

/// The version of a cluster whose list names none, as it was made before there were rolling upgrades.
pub const FIRST_VERSION: u32 = 6;

/// What a node says of versions on each new connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Greeting {
    /// The highest that its program supports.
    pub(crate) newest: u32,
    /// The cluster's, or zero if it has no list yet.
    pub(crate) known: u32,
}
