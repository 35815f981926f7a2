//! Bugs planted on purpose, to show that the checker can fail.
//!
//! They exist only with the `planted-bugs` feature, and `HAWSER_PLANT` then names the one to wake.
//! One more, `skipped_sync`, is in `hawser-cluster`, and `next_release` wakes [no bug](crate::stand_in).
//! `seats_after_restart` plays the captured relay of bug KA10.

#[cfg(all(feature = "planted-bugs", not(debug_assertions)))]
compile_error!(
    "the `planted-bugs` feature breaks promises on purpose, and is for debug builds only"
);

/// Whether the bug of this name is awake.
#[cfg(feature = "planted-bugs")]
pub fn planted(bug: &str) -> bool {
    use std::sync::LazyLock;
    // HAWSER_PLANT shows that the checker catches a bug. It is unset because each breaks a promise.
    // Set it only to test the checker (docs/load.md). journal/decisions/starve-the-tests.md has a
    // case in which a planted bug was caught only in part.
    static CHOSEN: LazyLock<String> =
        LazyLock::new(|| std::env::var("HAWSER_PLANT").unwrap_or_default());
    *CHOSEN == bug
}

/// Whether the bug of this name is awake: never, in this build.
#[cfg(not(feature = "planted-bugs"))]
#[inline(always)]
pub const fn planted(_bug: &str) -> bool {
    false
}
