//! Deadlines for a `mio` loop, kept to a fraction of a millisecond. `Poll`'s own timeout rounds up
//! to whole milliseconds, which would lengthen every simulated link.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use slab::Slab;

/// The shortest sleep, so that one wake-up serves deadlines that are close together.
const GRAIN: Duration = Duration::from_micros(100);

/// Values of `T` that fall due. The loop drains [`Self::pop`], then calls [`Self::arm`] and polls.
pub(crate) struct Timers<T> {
    /// Deadline, order of setting, and key in `values`.
    heap: BinaryHeap<Reverse<(Instant, u64, usize)>>,
    values: Slab<T>,
    set_so_far: u64,
    alarm: OwnedFd,
    armed_for: Option<Instant>,
}

impl<T> Timers<T> {
    /// `token` wakes the loop when something is due, and needs no handling.
    pub(crate) fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let alarm = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        registry.register(&mut SourceFd(&alarm.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self {
            heap: BinaryHeap::new(),
            values: Slab::new(),
            set_so_far: 0,
            alarm,
            armed_for: None,
        })
    }

    pub(crate) fn set(&mut self, at: Instant, value: T) {
        self.set_so_far += 1;
        self.heap.push(Reverse((at, self.set_so_far, self.values.insert(value))));
    }

    /// The earliest value that is due by `now`, with its deadline. Ties keep their order.
    pub(crate) fn pop(&mut self, now: Instant) -> Option<(Instant, T)> {
        self.heap.peek().filter(|Reverse((at, ..))| *at <= now)?;
        self.heap.pop().map(|Reverse((at, _, key))| (at, self.values.remove(key)))
    }

    /// Makes sure that the next poll ends by the next deadline.
    pub(crate) fn arm(&mut self) -> io::Result<()> {
        let Some(&Reverse((next, ..))) = self.heap.peek() else { return Ok(()) };
        let now = Instant::now();
        if self.armed_for.is_some_and(|armed| now < armed && armed <= next + GRAIN) {
            return Ok(());
        }
        let sleep = if next <= now { Duration::from_nanos(1) } else { GRAIN.max(next - now) };
        let it_value = Timespec::try_from(sleep).map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &once)?;
        self.armed_for = Some(now + sleep);
        Ok(())
    }
}
