//! Facts that the device has verified: who is in a group, and whose credentials are alive.

pub(crate) mod attested;
pub(crate) mod checked;
pub(crate) mod lists;
pub(crate) mod retention;
pub(crate) mod revocations;
pub(crate) mod roster;
pub(crate) mod verification_cache;
