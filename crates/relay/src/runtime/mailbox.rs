//! Batches between threads, with one wake-up however many batches are waiting.

use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use rustix::event::{PollFd, PollFlags};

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

/// The token of the wake-ups in a poll from [`with_poll`].
pub(super) const WAKER: Token = Token(usize::MAX);

/// A poll for a collector's sockets, and the mailbox that wakes it.
pub(super) fn with_poll<T>() -> io::Result<(Poll, Mailbox<T>)> {
    let poll = Poll::new()?;
    let waker = mio::Waker::new(poll.registry(), WAKER)?;
    // If this fails, the mail waits for the collector's next tick.
    Ok((poll, Mailbox::new(move || drop(waker.wake()))))
}

/// Waits for sockets, mail or the deadline. With no deadline it only looks.
pub(super) fn wait<T>(
    poll: &mut Poll,
    events: &mut Events,
    mailbox: &Mailbox<T>,
    deadline: Option<Instant>,
) -> io::Result<()> {
    let deadline = deadline.filter(|_| mailbox.may_sleep());
    match poll.poll(events, Some(deadline.map_or(Duration::ZERO, |at| at - Instant::now()))) {
        Err(error) if error.kind() != io::ErrorKind::Interrupted => Err(error),
        _ => Ok(()),
    }
}

/// How a collector that has no sockets waits for its mail.
pub(super) struct Sleeper(Poll, Events);

impl Sleeper {
    pub(super) fn new<T>() -> io::Result<(Self, Mailbox<T>)> {
        with_poll().map(|(poll, mailbox)| (Self(poll, Events::with_capacity(1)), mailbox))
    }

    /// `Poll` would round the wait up to whole milliseconds. An interruption just ends it early.
    pub(super) fn sleep(&mut self, most: Duration) -> io::Result<()> {
        let woken = PollFd::new(self.0.registry(), PollFlags::IN);
        match rustix::event::poll(&mut [woken], most.try_into().ok().as_ref()) {
            Ok(1..) => self.0.poll(&mut self.1, Some(Duration::ZERO)),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mail_that_is_not_worth_a_wake_up_keeps_its_order_and_keeps_the_collector_awake() {
        let (sender, wake_ups) = std::sync::mpsc::channel();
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
