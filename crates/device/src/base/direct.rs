//! How a direct conversation stands, in the words that every app uses.

/// How a direct conversation stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DirectState {
    /// Messages go as in any group.
    Open,
    /// The other person has no device in it. Messages wait on this one, as she could never read them.
    AwaitingPeer,
    /// Another device made it, and has yet to add this one. Messages wait for that.
    AwaitingSeat,
    /// One of the two has left. [Opening it again](crate::Device::open_direct) makes a new group.
    Ended,
}

impl DirectState {
    /// The word for it in what programs read.
    pub fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::AwaitingPeer => "awaiting_peer",
            Self::AwaitingSeat => "awaiting_seat",
            Self::Ended => "ended",
        }
    }
}
