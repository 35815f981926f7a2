//! Threads for work that would hold up an event loop.
//!
//! Real phones each have a processor. Ours share a few, so the order in which they get one decides
//! how far the results are distorted: short work goes first, and long work yields to everything.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Instant;
use std::{io, thread};

use slab::Slab;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    order: BinaryHeap<Reverse<(Instant, usize)>>,
    jobs: Slab<Job>,
}

/// Its threads last as long as the process.
pub(crate) struct Pool(Arc<(Mutex<Queue>, Condvar)>);

impl Pool {
    pub(crate) fn start(name: &str, threads: usize, niceness: i32) -> io::Result<Self> {
        let pool = Self(Arc::default());
        for _ in 0..threads {
            let own = Self(pool.0.clone());
            thread::Builder::new().name(name.into()).spawn(move || {
                // On Linux this touches only the calling thread.
                let _ = rustix::process::nice(niceness);
                loop {
                    own.next()();
                }
            })?;
        }
        Ok(pool)
    }

    /// The job is overtaken by those that are `due` earlier.
    pub(super) fn run(&self, due: Instant, job: impl FnOnce() + Send + 'static) {
        let (queue, stirred) = &*self.0;
        let mut queue = queue.lock().expect("a panic ends the process");
        let key = queue.jobs.insert(Box::new(job));
        queue.order.push(Reverse((due, key)));
        drop(queue);
        stirred.notify_one();
    }

    fn next(&self) -> Job {
        let (queue, stirred) = &*self.0;
        let mut queue = queue.lock().expect("a panic ends the process");
        loop {
            if let Some(Reverse((_, key))) = queue.order.pop() {
                return queue.jobs.remove(key);
            }
            queue = stirred.wait(queue).expect("a panic ends the process");
        }
    }
}
