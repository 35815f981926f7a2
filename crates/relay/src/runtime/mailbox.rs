//! Batches between threads, with one wake-up however many batches are waiting.

use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use crate::consensus::Merge;

/// Many threads post, and one collects. Each poster's order is kept.
pub(super) struct Mailbox<T> {
    state: Mutex<State<T>>,
    wake: Box<dyn Fn() + Send + Sync>,
}

struct State<T> {
    items: Vec<T>,
    /// The collector has been woken, or has said that it will look without.
    alerted: bool,
    /// There is something to collect, here or in a [`Slot`].
    has_news: bool,
}

impl<T> Mailbox<T> {
    pub(super) fn new(wake: impl Fn() + Send + Sync + 'static) -> Self {
        let state = State { items: Vec::new(), alerted: true, has_news: false };
        Self { state: Mutex::new(state), wake: Box::new(wake) }
    }

    pub(super) fn post(&self, batch: impl IntoIterator<Item = T>) {
        self.post_with(|items| {
            items.extend(batch);
            true
        });
    }

    /// Lets `add` add to what waits, and say whether that is worth a wake-up. It sees all that the
    /// collector did before going to sleep, and a collector that is awake looks again anyway.
    pub(super) fn post_with(&self, add: impl FnOnce(&mut Vec<T>) -> bool) {
        let mut state = self.lock();
        state.has_news = true;
        if add(&mut state.items) && !std::mem::replace(&mut state.alerted, true) {
            drop(state);
            (self.wake)();
        }
    }

    /// Has the collector look at its [`Slot`].
    pub(super) fn wake(&self) {
        self.post([]);
    }

    /// Asks to be woken by the next post. Returns `false` if there is no need to wait for one.
    pub(super) fn may_sleep(&self) -> bool {
        let mut state = self.lock();
        state.alerted = state.has_news;
        !state.alerted
    }

    /// Moves all that waits into an empty `batch`. No wake-up follows until [`Self::may_sleep`].
    pub(super) fn collect(&self, batch: &mut Vec<T>) {
        let mut state = self.lock();
        (state.alerted, state.has_news) = (true, false);
        std::mem::swap(&mut state.items, batch);
    }

    fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Where one thread leaves batches for another, which takes them after collecting its mail.
pub(super) struct Slot<T>(Mutex<Option<T>>);

impl<T: Merge> Slot<T> {
    pub(super) fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// Returns whether the other thread should be [woken](Mailbox::wake).
    #[must_use]
    pub(super) fn put(&self, batch: T) -> bool {
        batch.leave_in(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }

    pub(super) fn take(&self) -> Option<T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

/// How a collector that has no sockets waits for its mail.
pub(super) struct Sleeper(mpsc::Receiver<()>);

impl Sleeper {
    pub(super) fn new<T>() -> (Self, Mailbox<T>) {
        let (waker, woken) = mpsc::sync_channel(1);
        (Self(woken), Mailbox::new(move || _ = waker.try_send(())))
    }

    pub(super) fn sleep(&self, most: Duration) {
        let _ = self.0.recv_timeout(most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mail_that_is_not_worth_a_wake_up_keeps_its_order_and_keeps_the_collector_awake() {
        let (sender, wake_ups) = mpsc::channel();
        let (mailbox, mut mail) = (Mailbox::new(move || sender.send(()).unwrap()), Vec::new());
        let post_quietly = |item| {
            mailbox.post_with(|items| {
                items.push(item);
                false
            });
        };
        assert!(mailbox.may_sleep());
        post_quietly(1);
        assert_eq!(wake_ups.try_iter().count(), 0);
        mailbox.post([2]);
        assert_eq!(wake_ups.try_iter().count(), 1);
        mailbox.collect(&mut mail);
        assert_eq!(mail, [1, 2]);

        // What it has just collected may make this one matter.
        post_quietly(3);
        assert!(!mailbox.may_sleep());
    }
}
