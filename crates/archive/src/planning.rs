//! How much redundancy history has, and how much disk that takes.

pub(crate) mod budget;
pub(crate) mod forecast;
pub(crate) mod redundancy;
