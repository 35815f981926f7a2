//! A pool's queue, which wakes only as many of its threads as the jobs keep busy.
//!
//! Reading a cached page takes less time than waking a thread. So one thread is woken at a time, and
//! each that leaves jobs behind wakes the next. Slow jobs still get every thread. None spins.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

/// Dropping it ends every [`Jobs`], once the queue is empty.
pub(super) struct JobQueue<T>(Arc<Inner<T>>);

/// One thread's end of a [`JobQueue`]. It waits for each job.
pub(super) struct Jobs<T>(Arc<Inner<T>>);

struct Inner<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
}

struct State<T> {
    jobs: VecDeque<T>,
    idle_threads: usize,
    /// One of those has been woken, and has yet to run.
    is_waking: bool,
    is_closed: bool,
}

impl<T> JobQueue<T> {
    pub(super) fn new() -> Self {
        let state =
            State { jobs: VecDeque::new(), idle_threads: 0, is_waking: false, is_closed: false };
        Self(Inner { state: state.into(), changed: Condvar::new() }.into())
    }

    pub(super) fn jobs(&self) -> Jobs<T> {
        Jobs(self.0.clone())
    }

    pub(super) fn push(&self, job: T) {
        let mut state = self.0.lock();
        state.jobs.push_back(job);
        self.0.wake_one(state);
    }
}

impl<T> Drop for JobQueue<T> {
    fn drop(&mut self) {
        self.0.lock().is_closed = true;
        self.0.changed.notify_all();
    }
}

impl<T> Iterator for Jobs<T> {
    type Item = T;

    fn next(&mut self) -> Option<T> {
        let mut state = self.0.lock();
        while state.jobs.is_empty() && !state.is_closed {
            state.idle_threads += 1;
            state = self.0.changed.wait(state).unwrap_or_else(PoisonError::into_inner);
            state.idle_threads -= 1;
            state.is_waking = false;
        }
        let job = state.jobs.pop_front();
        self.0.wake_one(state);
        job
    }
}

impl<T> Inner<T> {
    fn wake_one(&self, mut state: MutexGuard<'_, State<T>>) {
        if !state.jobs.is_empty() && state.idle_threads > 0 && !state.is_waking {
            state.is_waking = true;
            drop(state);
            self.changed.notify_one();
        }
    }

    fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};
    use std::time::Duration;

    use super::*;

    /// No job ends until every thread has one, as when a disk hangs.
    #[test]
    fn no_job_waits_behind_a_stuck_one_while_a_thread_is_idle() {
        const THREADS: usize = 8;
        let (queue, barrier) = (JobQueue::new(), Arc::new(Barrier::new(THREADS)));
        let (sender, done) = mpsc::channel();
        let threads = [(); THREADS].map(|()| {
            let (jobs, barrier, sender) = (queue.jobs(), barrier.clone(), sender.clone());
            std::thread::spawn(move || {
                for job in jobs {
                    barrier.wait();
                    sender.send(job).unwrap();
                }
            })
        });
        for _ in 0..20 {
            (0..THREADS).for_each(|job| queue.push(job));
            let mut jobs =
                [(); THREADS].map(|()| done.recv_timeout(Duration::from_secs(120)).unwrap());
            jobs.sort_unstable();
            assert!(jobs.into_iter().eq(0..THREADS));
        }
        drop(queue);
        threads.into_iter().for_each(|thread| thread.join().unwrap());
    }
}
