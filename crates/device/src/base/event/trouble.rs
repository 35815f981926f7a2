//! Why a device is making no progress in one group.

use serde::{Deserialize, Serialize};

/// What is holding up one group. The device's connection and its other groups carry on, nothing
/// that is queued is lost, and the device tries again by itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Trouble {
    /// A record or tree cannot be decoded or applied. The group is set aside.
    #[error("the relay sent something that cannot be used ({0})")]
    Unusable(String),
    /// A record or tree breaks the connection that carries it. The group is set aside.
    #[error("the relay sent something that cannot be received")]
    Undeliverable,
    /// The relay has refused for good, or for about a minute.
    #[error("the relay keeps refusing ({0})")]
    Refused(String),
    /// The relay is there, but ignores this group's requests.
    #[error("the relay does not answer")]
    Unanswered,
    /// What the device saved of the group cannot be loaded. The group is set aside and takes no
    /// commands, and what was saved is left as it is, for a version that can load it.
    #[error("what this device saved of it is damaged")]
    Damaged,
    /// See [`RelayMisbehaviour::RolledBack`](crate::RelayMisbehaviour::RolledBack).
    #[error(
        "the relays have lost part of it, so nothing can be sent or read here unless they get that back or it is restarted"
    )]
    RolledBack,
}
