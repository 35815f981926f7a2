//! Answering reads: from memory, from the region's cache, or from fragments.

pub(crate) mod ahead;
pub(crate) mod fetch;
mod home;
pub(crate) mod keeper;
pub(crate) mod plan;
pub(crate) mod prepared;
pub(crate) mod publication;
pub(crate) mod reads;
pub(crate) mod refill;
mod search;
pub(crate) mod walk;
