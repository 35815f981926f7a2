//! Whom the user has let in: requests that wait for an answer, and blocks.

pub(crate) mod blocks;
pub(crate) mod inbox;
