//! Commands that a device turns down on the spot.

use hawser_protocol::Denial;

/// Why a command had no effect.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    /// The device has never heard of the group.
    #[error("this device knows no such group")]
    UnknownGroup,
    /// The device has left the group, or been removed.
    #[error("this device is no longer in the group")]
    NotAMember,
    /// The device has asked to leave the group, so this would never be done.
    #[error("this device is leaving the group")]
    Leaving,
    /// A removal has failed for which [nobody was waiting](crate::Config::awaits_intents), such as
    /// one that was queued before the device was loaded. No message is taken until the user [has
    /// been told](crate::Device::dismiss_failed_removal).
    #[error("this was not sent, as a removal that you had asked for has failed")]
    RemovalFailed,
    /// A message or name is too long.
    #[error("this is too long; the most is {limit} bytes")]
    TooLarge {
        /// The most that is allowed.
        limit: usize,
    },
    /// Too many messages or intents are waiting for the relay.
    #[error("too much is waiting to be sent to this group; try again once some has gone")]
    OutboxFull,
    /// The group is a request that has paused, so no change to it could be seen through.
    #[error("accept or decline this group first")]
    Unaccepted,
    /// The confirmation is not for the group as it now stands.
    #[error("that is not the number to confirm; look at who is in the group again")]
    OtherRejoin,
    /// The command makes no sense, or breaks a rule that no change in the group could lift.
    #[error(transparent)]
    Invalid(#[from] Denial),
}
