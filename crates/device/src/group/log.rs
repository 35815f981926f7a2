//! Where a device is in a group's log, what it fetches ahead, and when it stops reading.

pub(super) mod breaker;
pub(super) mod feed;
pub(super) mod lookahead;
pub(super) mod prefetch;
pub(super) mod read_ahead;
pub(super) mod reseat;
pub(super) mod saved_commits;
pub(super) mod sent_ahead;
