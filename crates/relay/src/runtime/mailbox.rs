//! Batches between threads, with one wake-up however many batches are waiting.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// Many threads post, and one collects. Each poster's order is kept.
pub(super) struct Mailbox<T> {
    state: Mutex<State<T>>,
    wake: Box<dyn Fn() + Send + Sync>,
}

struct State<T> {
    items: Vec<T>,
    /// The collector has been woken, or has said that it will look without.
    alerted: bool,
}

impl<T> Mailbox<T> {
    pub(super) fn new(wake: impl Fn() + Send + Sync + 'static) -> Self {
        Self { state: Mutex::new(State { items: Vec::new(), alerted: true }), wake: Box::new(wake) }
    }

    pub(super) fn post(&self, batch: impl IntoIterator<Item = T>) {
        let mut state = self.lock();
        state.items.extend(batch);
        if !std::mem::replace(&mut state.alerted, true) {
            drop(state);
            (self.wake)();
        }
    }

    /// Asks to be woken by the next post. Returns `false` if there is no need to wait for one.
    pub(super) fn may_sleep(&self) -> bool {
        let mut state = self.lock();
        state.alerted = !state.items.is_empty();
        !state.alerted
    }

    /// Moves all that waits into an empty `batch`. No wake-up follows until [`Self::may_sleep`].
    pub(super) fn collect(&self, batch: &mut Vec<T>) {
        let mut state = self.lock();
        state.alerted = true;
        std::mem::swap(&mut state.items, batch);
    }

    fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
