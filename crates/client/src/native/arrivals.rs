//! What the links have reported and the device has yet to handle, and the threads that verify it meanwhile.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};

use hawser_device::{Arrival, Device, FrameQueue, LinkId, VerifyJob};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::links::{Bell, News};
use super::seal::random;

/// The device's own thread cannot keep more busy.
const MOST_THREADS: usize = 3;

pub(super) struct Arrivals {
    pub(super) queue: FrameQueue,
    /// Each one's share of its link's memory.
    permits: VecDeque<Option<OwnedSemaphorePermit>>,
    threads: Arc<Semaphore>,
    sender: mpsc::Sender<(u32, Vec<u8>)>,
    results: mpsc::Receiver<(u32, Vec<u8>)>,
    runtime: Handle,
    bell: Bell,
}

impl Arrivals {
    pub(super) fn new(runtime: Handle, bell: Bell) -> Self {
        let spare_cores = std::thread::available_parallelism().map_or(0, |it| it.get() - 1);
        let threads = Arc::new(Semaphore::new(spare_cores.clamp(1, MOST_THREADS)));
        let ((sender, results), (queue, permits)) = (mpsc::channel(), Default::default());
        Self { queue, permits, threads, sender, results, runtime, bell }
    }

    pub(super) fn push(&mut self, link: LinkId, news: News) {
        let (arrival, permit) = match news {
            News::Frame(frame, permit) => (Arrival::Frame(frame), Some(permit)),
            News::Oversized => (Arrival::Oversized, None),
            News::Closed => (Arrival::Closed, None),
        };
        self.queue.push(link, arrival);
        self.permits.push_back(permit);
    }

    /// Gives the device the next arrival, if that is ready. Returns whether it was.
    pub(super) fn step(&mut self, device: &mut Device, now_ms: u64) -> bool {
        while let Some(job) = self.queue.poll_job(device) {
            self.start(job);
        }
        self.results.try_iter().for_each(|(id, output)| self.queue.handle_verified(id, &output));
        self.queue.deliver(device, now_ms) && self.permits.pop_front().is_some()
    }

    fn start(&self, VerifyJob { id, input }: VerifyJob) {
        let (threads, sender, bell) =
            (Arc::clone(&self.threads), self.sender.clone(), Arc::clone(&self.bell));
        // The job's thread may start while the process exits, when AWS-LC aborts any draw (bug N514).
        let seed = random();
        self.runtime.spawn(async move {
            let _thread = threads.acquire().await;
            let output = tokio::task::spawn_blocking(move || VerifyJob::run(input, seed)).await;
            drop(sender.send((id, output.unwrap_or_default())));
            bell();
        });
    }
}
