//! The threads that serve sealed history: one for its core, one for the direct lane's sockets, and
//! pools that read the disk and decode.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::{Receiver, Sender, select};
use hawser_archive::{FileDisk, Job};
use hawser_cluster::{DirectLinks, DirectSender};

use super::job_queue::JobQueue;
use super::shared::{GatewayMail, NodeMail, Shared};
use super::threads::Threads;
use crate::history::{History, Input, Output};

/// How many reads the disk is given at once.
const DISK_THREADS: usize = 16;
const DECODING_THREADS: usize = 2;
/// The most inputs that are taken before their outputs are passed on.
const ROUND_INPUTS: usize = 256;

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
                let jobs = jobs.take_while(|_| !shared.is_stopped());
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
    while !shared.is_stopped() {
        let timer = history.deadline().map_or_else(crossbeam_channel::never, crossbeam_channel::at);
        let first = select! {
            recv(inputs) -> input => input.ok(),
            recv(timer) -> _ => None,
            recv(stopped) -> _ => return,
        };
        history.handle_time(Instant::now());
        for input in first.into_iter().chain(inputs.try_iter()).take(ROUND_INPUTS) {
            history.handle_input(input);
        }
        let (mut datagrams, mut updates) = (Vec::new(), Vec::new());
        while let Some(output) = history.poll() {
            match output {
                Output::Update(update) => updates.push(update),
                Output::Send(to, bytes) => datagrams.push((to, bytes)),
                Output::Job(job) if job.is_decoding() => ports.decoding.push(job),
                Output::Job(job) => ports.disk.push(job),
                Output::Report(report) => {
                    shared.node.post([NodeMail::Done(Box::new(report.into()))]);
                }
            }
        }
        ports.peers.send(datagrams);
        shared.set_history_stats(history.stats());
        for update in updates {
            if let Some(gateway) =
                update.gateway().and_then(|it| shared.gateways.get(usize::from(it)))
            {
                gateway.mailbox.post([GatewayMail::Update(update)]);
            }
        }
    }
}
