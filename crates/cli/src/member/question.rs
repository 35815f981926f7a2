//! Asking the person at the terminal before going ahead.

use std::io::stdin;

use anyhow::Result;

/// Anything but a yes is a no.
pub(super) fn agrees(question: &str) -> Result<bool> {
    eprint!("{question} [y/N] ");
    let answer = stdin().lines().next().transpose()?.unwrap_or_default().to_lowercase();
    Ok(matches!(answer.trim(), "y" | "yes"))
}
