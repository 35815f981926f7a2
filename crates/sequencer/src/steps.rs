//! A count of the items that the node's thread visits, so that tests can bound work without a clock.
//!
//! A step is one group, member, membership or handle visited, or one entry of a device list replayed.
//! Nothing is counted unless the `sim` feature is on.

#[cfg(feature = "sim")]
thread_local!(static STEPS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

#[cfg(feature = "sim")]
pub(crate) fn count(steps: usize) {
    STEPS.set(STEPS.get() + steps);
}

#[cfg(not(feature = "sim"))]
pub(crate) fn count(_: usize) {}

/// How many steps this thread has taken so far.
#[cfg(feature = "sim")]
pub fn steps() -> usize {
    STEPS.get()
}
