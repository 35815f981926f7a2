//! The threads that serve sealed history: one for its core, one for the direct lane's sockets, and
//! pools that read the disk and decode.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, select};
use hawser_archive::FileDisk;
use hawser_cluster::{Datagrams, DirectLinks, DirectSender};

use super::allocator::collecting;
use super::job_queue::JobQueue;
use super::shared::{NodeMail, Shared};
use super::threads::Threads;
use crate::ArchiveJob as Job;
use crate::history::{History, Input, Output};

/// How many reads the disk is given at once.
const DISK_THREADS: usize = 16;
const DECODING_THREADS: usize = 2;
/// The most inputs that are taken before their outputs are passed on.
const ROUND_INPUTS: usize = 256;
/// A thread that has had so many inputs in this time begins rounds no more often. Several datagrams
/// for one keeper then share a packet, and its acknowledgement.
const BUSY: (usize, Duration) = (16, Duration::from_millis(4));

/// However idle the history's thread is, it begins a round this often.
const ROUND_GAP: Duration = Duration::from_secs(1);
/// Every device is sent away from a relay that is stuck, so this is far longer than any round.
const STUCK_AFTER: Duration = Duration::from_secs(8);

/// Watches the history's thread from the node's. Time for which both were held up does not count.
#[derive(Default)]
pub(super) struct Watchdog {
    rounds: u64,
    silence: Duration,
}

impl Watchdog {
    /// Takes the count of its rounds, and the time since the last call.
    pub(super) fn finds_stuck(&mut self, rounds: u64, passed: Duration) -> bool {
        let has_run = std::mem::replace(&mut self.rounds, rounds) != rounds;
        self.silence = if has_run { Duration::ZERO } else { self.silence + passed.min(ROUND_GAP) };
        self.silence > STUCK_AFTER
    }
}

struct Ports {
    peers: DirectSender,
    disk: JobQueue<Job>,
    /// Decoding is how a node reads past its own disk, so it must not wait for that.
    decoding: JobQueue<Job>,
}

/// Returns the way to the history's thread.
pub(super) fn start(
    history: History,
    mut links: DirectLinks,
    disk: &Arc<FileDisk>,
    threads: &mut Threads,
) -> io::Result<Sender<Input>> {
    let (sender, inputs) = crossbeam_channel::unbounded();
    let mut pool = |name, count| {
        let queue = JobQueue::<Job>::new();
        for _ in 0..count {
            let (jobs, disk, results) = (queue.jobs(), disk.clone(), sender.clone());
            threads.spawn(name, move |shared| {
                let jobs = collecting(jobs).take_while(|_| !shared.is_stopped());
                // Here and below, a channel closes only when the relay is stopping.
                jobs.for_each(|job| drop(results.send(Input::Done(job.run(&*disk)))));
                Ok(())
            })?;
        }
        io::Result::Ok(queue)
    };
    let ports = Ports {
        peers: links.sender(),
        disk: pool("history-disk", DISK_THREADS)?,
        decoding: pool("history-decode", DECODING_THREADS)?,
    };
    let arrivals = sender.clone();
    // The core's thread cannot rely on a timer to notice a stop, as the clock may have gone back.
    let (running, stopped) = crossbeam_channel::bounded(0);
    threads.spawn("history-links", move |shared| {
        let _running = running;
        while !shared.is_stopped() {
            for (from, bytes) in links.turn()? {
                drop(arrivals.send(Input::Datagram(from, bytes)));
            }
        }
        Ok(())
    })?;
    threads.spawn("history", move |shared| {
        run(history, &inputs, &stopped, &ports, shared);
        Ok(())
    })?;
    Ok(sender)
}

fn run(
    mut history: History,
    inputs: &Receiver<Input>,
    stopped: &Receiver<()>,
    ports: &Ports,
    shared: &Shared,
) {
    let (mut since, mut taken) = (Instant::now(), 0);
    while !shared.is_stopped() {
        if taken >= BUSY.0 && inputs.len() < ROUND_INPUTS {
            std::thread::sleep(BUSY.1.saturating_sub(since.elapsed()));
        }
        if since.elapsed() >= BUSY.1 {
            (since, taken) = (Instant::now(), 0);
        }
        let timer = history.deadline().map_or_else(crossbeam_channel::never, crossbeam_channel::at);
        let first = select! {
            recv(inputs) -> input => input.ok(),
            recv(timer) -> _ => None,
            recv(stopped) -> _ => return,
            default(ROUND_GAP) => None,
        };
        shared.history_rounds.fetch_add(1, Relaxed);
        history.handle_time(Instant::now());
        for input in first.into_iter().chain(inputs.try_iter()).take(ROUND_INPUTS) {
            history.handle_input(input);
            taken += 1;
        }
        let (mut datagrams, mut updates) = (Datagrams::default(), Vec::new());
        while let Some(output) = history.poll() {
            match output {
                Output::Update(update) => updates.push(update),
                Output::Ask(to, bytes) => datagrams.requests.push((to, bytes)),
                Output::Send(to, bytes) => datagrams.answers.push((to, bytes)),
                Output::Job(job) if job.is_decoding() => ports.decoding.push(job),
                Output::Job(job) => ports.disk.push(job),
                Output::Report(report) => {
                    shared.node.post([NodeMail::Done(Box::new(report.into()))]);
                }
            }
        }
        ports.peers.send(datagrams);
        shared.set_history_stats(history.stats());
        updates.into_iter().for_each(|update| shared.update(update));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug F8.
    #[test]
    fn the_thread_is_stuck_once_it_alone_has_stood_still_for_seconds() {
        let (mut watchdog, step) = (Watchdog::default(), Duration::from_millis(250));
        assert!(!watchdog.finds_stuck(1, step));
        assert!(!watchdog.finds_stuck(1, Duration::from_secs(600)), "the whole process was paused");
        assert_eq!((0..100).position(|_| watchdog.finds_stuck(1, step)), Some(28));
        assert!(!watchdog.finds_stuck(2, step));
    }
}
