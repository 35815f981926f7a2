//! Spreading the work of starting over the machine's cores.

use std::num::NonZero;
use std::panic::resume_unwind;
use std::thread;

/// Maps `items`, in order.
pub(super) fn map<T: Sync, U: Send>(items: &[T], work: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let (shares, work) = (items.chunks(items.len().div_ceil(cores).max(1)), &work);
    thread::scope(|scope| {
        let threads = shares.map(|it| scope.spawn(move || Vec::from_iter(it.iter().map(work))));
        let threads = Vec::from_iter(threads).into_iter();
        threads.flat_map(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic))).collect()
    })
}
