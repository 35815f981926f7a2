//! What a member keeps in order to catch a dead credential, a greedy sender or a lying relay.

pub(super) mod ousted;
pub(super) mod recheck;
pub(super) mod revoked;
pub(super) mod senders;
pub(super) mod skips;
pub(super) mod unlisted;
