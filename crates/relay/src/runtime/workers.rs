//! Threads for the node's jobs: a pool for each class.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use hawser_archive::FileDisk;

use super::shared::NodeMail;
use super::threads::Threads;
use crate::node::{Class, Job};

/// Under overload, each segment is followed by a rest of this many times what it took to build.
/// Shards fill together, and their segments would otherwise halve the throughput for seconds.
const REST: u32 = 3;
const LONGEST_REST: Duration = Duration::from_secs(2);

/// The pools' threads return once this is dropped.
pub(super) struct Workers {
    queues: Vec<(Class, Sender<Job>)>,
}

impl Workers {
    pub(super) fn start(computing: u8, disk: FileDisk, threads: &mut Threads) -> io::Result<Self> {
        let (disk, mut queues) = (Arc::new(disk), Vec::new());
        for (class, name, count) in [
            (Class::Sequencing, "sequencing", computing.max(2)),
            (Class::Checking, "checking", computing),
            (Class::Reading, "reading", 4),
            (Class::Storing, "storing", 3),
            (Class::Sealing, "sealing", 1),
        ] {
            let (queue, jobs) = crossbeam_channel::unbounded::<Job>();
            queues.push((class, queue));
            for _ in 0..count {
                let (jobs, disk) = (jobs.clone(), disk.clone());
                threads.spawn(name, move |shared| {
                    for job in jobs.iter().take_while(|_| !shared.is_stopped()) {
                        let began = Instant::now();
                        shared.node.post([NodeMail::Done(Box::new(job.run(&*disk)))]);
                        if class == Class::Sealing && shared.is_overloaded() {
                            std::thread::sleep((began.elapsed() * REST).min(LONGEST_REST));
                        }
                    }
                    Ok(())
                })?;
            }
        }
        Ok(Self { queues })
    }

    pub(super) fn submit(&self, job: Job) {
        let (_, queue) = self.queues.iter().find(|it| it.0 == job.class()).expect("a pool a class");
        // A pool is gone only if the relay is stopping.
        drop(queue.send(job));
    }
}
