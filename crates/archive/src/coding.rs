//! The erasure code.

pub(crate) mod erasure;
pub(crate) mod locator;
