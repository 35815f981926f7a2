//! The threads that run the node, its log and its gateways. Any of them runs whichever has work.
//!
//! To wake a thread costs more than most rounds do. So when one task has work for another, the same
//! thread goes on to run that, and wakes a second only before it begins something long. There are
//! as many threads as tasks, so a task with input never waits for one.

#[cfg_attr(not(target_os = "linux"), path = "crew/portable_watch.rs")]
mod watch;

use std::collections::VecDeque;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use self::watch::{Wake, Watch};
use super::error::RelayError;

/// Work that is done in rounds, by one thread at a time. A round may find nothing to do.
pub(super) trait Task: Send {
    /// Readable while the task has input, if it has any but [calls](Hand::call).
    fn input(&self) -> Option<BorrowedFd<'_>>;

    /// Acts on the input that has come, without waiting for more.
    fn round(&mut self, hand: &mut Hand) -> Result<Next, RelayError>;
}

/// When a task wants its next round.
pub(super) enum Next {
    Now,
    /// On input or a call, and by this time if there is one.
    Later(Option<Instant>),
    /// It has ended, and so does the crew.
    Never,
}

pub(super) struct Crew {
    watch: Watch,
    berths: Vec<Mutex<Berth>>,
    /// Tasks that are owed a round by whichever thread the bell wakes.
    shared: Mutex<VecDeque<usize>>,
}

struct Berth {
    /// `None` while a thread has it.
    task: Option<Box<dyn Task>>,
    /// It has been wanted since that thread's round began.
    wanted: bool,
}

/// One thread of the crew, as the task that it runs sees it.
pub(super) struct Hand<'a> {
    crew: &'a Crew,
    /// The tasks that it is to run next.
    errands: VecDeque<usize>,
}

impl Crew {
    /// A task is named by its place in `tasks`. Each is owed a first round.
    pub(super) fn new(tasks: Vec<Box<dyn Task>>) -> io::Result<Self> {
        let watch = Watch::new(tasks.iter().map(|task| task.input()))?;
        let shared = Mutex::new((0..tasks.len()).collect());
        let berths = tasks.into_iter().map(|task| Berth { task: Some(task), wanted: false }.into());
        watch.ring();
        Ok(Self { watch, berths: berths.collect(), shared })
    }

    /// How many threads must [`work`](Self::work).
    pub(super) fn size(&self) -> usize {
        self.berths.len()
    }

    /// Runs tasks until one ends, fails or panics, on this thread or another.
    pub(super) fn work(&self) -> Result<(), RelayError> {
        let mut hand = self.hand();
        loop {
            while let Some(index) = hand.errands.pop_front() {
                if !self.run(index, &mut hand)? {
                    return Ok(());
                }
            }
            match self.watch.wait()? {
                Wake::Task(index) => hand.call(index),
                Wake::Bell => hand.errands.append(&mut lock(&self.shared)),
                Wake::End => return Ok(()),
            }
        }
    }

    /// Dropping it ends the crew.
    pub(super) fn hand(&self) -> Hand<'_> {
        Hand { crew: self, errands: VecDeque::new() }
    }

    /// Gives a task rounds until it is idle, or has the thread that is running it do so. Returns
    /// `false` if it has ended.
    fn run(&self, index: usize, hand: &mut Hand) -> Result<bool, RelayError> {
        let mut berth = lock(&self.berths[index]);
        berth.wanted = berth.task.is_none();
        let Some(mut task) = berth.task.take() else { return Ok(true) };
        drop(berth);
        loop {
            match task.round(hand)? {
                Next::Later(deadline) if deadline.is_none_or(|it| it > Instant::now()) => {
                    let mut berth = lock(&self.berths[index]);
                    if !std::mem::take(&mut berth.wanted) {
                        self.watch.arm(index, deadline)?;
                        berth.task = Some(task);
                        return Ok(true);
                    }
                }
                Next::Later(_) | Next::Now => {}
                Next::Never => return Ok(false),
            }
            hand.share();
        }
    }
}

impl Hand<'_> {
    /// Has a task run after this round, or beside it once that is [shared](Self::share).
    pub(super) fn call(&mut self, task: usize) {
        self.errands.push_back(task);
    }

    /// Leaves the tasks that this thread was to run next to another. Do so before anything long.
    pub(super) fn share(&mut self) {
        if !self.errands.is_empty() {
            lock(&self.crew.shared).append(&mut self.errands);
            self.crew.watch.ring();
        }
    }

    /// Holds the task back until then, so that more input gathers for its next round.
    pub(super) fn rest(&mut self, until: Instant) {
        if until > Instant::now() {
            self.share();
            std::thread::sleep(until.saturating_duration_since(Instant::now()));
        }
    }
}

impl Drop for Hand<'_> {
    fn drop(&mut self) {
        self.crew.watch.end();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests;
