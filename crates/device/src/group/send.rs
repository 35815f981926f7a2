//! What a message holds, how it waits in the outbox, and the rule that lets it be encrypted.

pub(super) mod alert;
pub(super) mod content;
pub(super) mod flight;
pub(super) mod outbox;
pub(super) mod permit;
pub(super) mod revision;
pub(super) mod want;
