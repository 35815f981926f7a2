//! The two ends together, on a virtual clock.
