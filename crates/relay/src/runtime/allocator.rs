//! Having pools' threads give their empty pages back to the allocator.
//!
//! mimalloc keeps pages of each size for each thread. By itself it looks for the empty ones only after
//! ten thousand of that thread's slower allocations, which may take a worker days. Meanwhile each comes
//! to hold a page of every size that it has ever used, and a relay has dozens (bug N631).

use std::time::{Duration, Instant};

const COLLECT_EVERY: Duration = Duration::from_secs(1);

/// The same jobs. Before it waits for one, the thread gives back its empty pages if that is due.
pub(super) fn collecting<T>(mut jobs: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    let mut collected = Instant::now();
    std::iter::from_fn(move || {
        if collected.elapsed() >= COLLECT_EVERY {
            mimalloc::collect(false);
            collected = Instant::now();
        }
        jobs.next()
    })
}
