//! Threads for the node's jobs: a pool for each class, and one that yields to an overload.

use std::io;
use std::sync::Arc;

use crossbeam_channel::Sender;
use hawser_archive::FileDisk;

use super::allocator::collecting;
use super::shared::{NodeMail, Shared};
use super::threads::Threads;
use crate::node::{Class, Job};

/// The pools' threads return once this is dropped.
pub(super) struct Workers {
    queues: Vec<(Class, Sender<Job>)>,
    /// Shards fill together, and sealing them at full priority halves a saturated node's throughput
    /// for seconds. A thread cannot get its priority back, so this takes a pool of its own.
    yielding: Sender<Job>,
}

impl Workers {
    pub(super) fn start(
        computing: u8,
        disk: &Arc<FileDisk>,
        threads: &mut Threads,
    ) -> io::Result<Self> {
        let mut pool = |name, count, prepare: fn()| {
            let (queue, jobs) = crossbeam_channel::unbounded::<Job>();
            for _ in 0..count {
                let (jobs, disk) = (jobs.clone(), disk.clone());
                threads.spawn(name, move |shared| {
                    prepare();
                    for job in collecting(jobs.iter()).take_while(|_| !shared.is_stopped()) {
                        shared.node.post([NodeMail::Done(Box::new(job.run(&*disk)))]);
                    }
                    Ok(())
                })?;
            }
            io::Result::Ok(queue)
        };
        let queues = vec![
            (Class::Sequencing, pool("sequencing", computing.max(2), || {})?),
            (Class::Checking, pool("checking", computing, || {})?),
            (Class::Reading, pool("reading", 4, || {})?),
            (Class::Storing, pool("storing", 3, || {})?),
        ];
        Ok(Self { queues, yielding: pool("yielding", 3, lower_priority)? })
    }

    pub(super) fn submit(&self, job: Job, shared: &Shared) {
        let (_, own) = self.queues.iter().find(|it| it.0 == job.class()).expect("a pool a class");
        let queue = if job.may_yield() && shared.is_overloaded() { &self.yielding } else { own };
        // A pool is gone only if the relay is stopping.
        drop(queue.send(job));
    }
}

/// Gives this thread a tenth of another's share. Only on Linux does a thread have its own priority.
fn lower_priority() {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(10)
    {
        tracing::warn!(%error, "sealing will not yield to an overload");
    }
}
