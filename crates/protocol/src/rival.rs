//! Rival designs, kept just long enough to be measured. `HAWSER_RIVAL` lists those in force:
//! `racing`, `strict_turns` and `no_window`. Relays and devices must be given the same list.

use std::sync::LazyLock;

/// Whether the rival of this name is in force.
pub fn rival(name: &str) -> bool {
    static CHOSEN: LazyLock<String> =
        LazyLock::new(|| std::env::var("HAWSER_RIVAL").unwrap_or_default());
    CHOSEN.split(',').any(|chosen| chosen == name)
}
