//! The cluster's tests.

mod driver;
mod rack;
