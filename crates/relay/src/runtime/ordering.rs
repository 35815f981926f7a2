//! The thread that runs the node: the log, the sequencer and the archive's bookkeeping.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use hawser_cluster::Driver;
use hawser_sequencer::Push;
use tokio::sync::mpsc::UnboundedSender;

use super::check::NO_SPARE_NODE;
use super::error::RelayError;
use super::kernel::tcp_counters;
use super::shared::{GatewayMail, Shared, now};
use super::workers::Workers;
use crate::flow::TcpCounters;
use crate::founding::Permit;
use crate::history::Input;
use crate::latency::Stage;
use crate::link::Update;
use crate::node::{Node, PARTING};
use crate::round::{Machine, Round};

/// A node that is leaving stays this long, for its devices to hear of it, and at most that long.
const LEAVING: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(5)];

/// On a pulse this short, waits matter more than wake-ups.
const BRISK: Duration = Duration::from_millis(5);

/// How often a node that has just started looks whether its snapshots have been decoded.
const STARTING_POLL: Duration = Duration::from_millis(2);

/// The real clock and kernel.
struct Host;

impl Machine for Host {
    fn instant(&mut self) -> Instant {
        Instant::now()
    }

    fn tcp_counters(&mut self) -> TcpCounters {
        tcp_counters()
    }
}

/// Runs the node until it has left the cluster, or fails.
/// If its devices are `balanced` with other nodes', that is the most that it may have.
///
/// Being woken costs more than most rounds do. So on a longer pulse rounds begin up to `rest`
/// apart, unless the node itself has something due, and the frames of one pulse tend to share one.
pub(super) fn run(
    mut node: Node,
    mut driver: Driver,
    (workers, pushes, history): (Workers, UnboundedSender<Push>, Sender<Input>),
    rest: Duration,
    balanced: Option<usize>,
    permit: Permit,
    shared: &Shared,
) -> Result<(), RelayError> {
    let (mut mail, mut round) = (Vec::new(), Round::new(balanced));
    let mut batches: Vec<Vec<GatewayMail>> = shared.gateways.iter().map(|_| Vec::new()).collect();
    let (mut began, mut host, mut leaving_since) = (Instant::now(), Host, None);
    let (mut starting, mut permit) = (true, Some(permit));
    while !shared.is_stopped() && !leaving_since.is_some_and(|since| has_left(&node, shared, since))
    {
        driver.flush(node.cluster_mut());
        let rested =
            node.deadline().min(began + rest.min(node.batch_interval().saturating_sub(BRISK) / 5));
        std::thread::sleep(rested.saturating_duration_since(Instant::now()).min(rest));
        let idle = !round.has_backlog() && shared.node.may_sleep();
        let deadline = if idle { node.deadline() } else { Instant::now() };
        match starting {
            // The logs would be replayed into memory while their snapshots were being decoded.
            true => std::thread::sleep(STARTING_POLL),
            false => driver.turn(node.cluster_mut(), Some(deadline))?,
        }
        permit.take_if(|_| node.cluster().is_founded()).inspect(Permit::spend);

        if let Some(tls) = shared.take_renewed() {
            driver.renew_tls(tls)?;
        }
        if shared.is_leaving() && leaving_since.is_none() {
            if node.cluster().status().restart_would_stop_cluster() {
                tracing::error!("{NO_SPARE_NODE}");
            }
            tracing::info!("handing over");
            node.cluster_mut().hand_over();
            leaving_since = Some(Instant::now());
        }

        shared.node.collect(&mut mail);
        let (now, load) = (now(), shared.take_load());
        began = now.instant;
        round.run(&mut node, now, mail.drain(..), load, &shared.backpressure, &mut host)?;
        starting &= node.is_decoding_snapshots();

        let applied = Instant::now();
        if sort_updates(began, &mut node, &mut batches) {
            node.record_latency(Stage::Apply, applied - began);
        }
        for (gateway, batch) in shared.gateways.iter().zip(&mut batches) {
            if !batch.is_empty() {
                gateway.mailbox.post(batch.drain(..));
            }
        }
        while let Some(order) = node.poll_order() {
            drop(history.send(Input::Order(order)));
        }
        while let Some(job) = node.poll_job() {
            workers.submit(job, shared);
        }
        // The channel closes only when the relay is stopping.
        std::iter::from_fn(|| node.poll_push()).for_each(|push| drop(pushes.send(push)));
    }
    Ok(())
}

/// Adds the node's updates to each gateway's batch. Returns whether there were any records.
fn sort_updates(now: Instant, node: &mut Node, batches: &mut [Vec<GatewayMail>]) -> bool {
    let mut has_records = false;
    loop {
        let Some(update) = node.poll_update() else { return has_records };
        match update.gateway() {
            // An answer to an earlier run of this node may name a gateway that it now lacks.
            Some(index) => {
                if let Some(batch) = batches.get_mut(usize::from(index)) {
                    batch.push(GatewayMail::Update(update));
                }
            }
            None if matches!(update, Update::Publish(_) | Update::Messages(_)) => {
                has_records = true;
                batches
                    .iter_mut()
                    .for_each(|it| it.push(GatewayMail::Records(now, update.clone())));
            }
            None => batches.iter_mut().for_each(|it| it.push(GatewayMail::Update(update.clone()))),
        }
    }
}

fn has_left(node: &Node, shared: &Shared, since: Instant) -> bool {
    let cluster = node.cluster();
    let alone =
        cluster.members().all(|other| other.id == cluster.id() || !cluster.is_live(other.id));
    let has_devices = shared.gateways.iter().any(|it| it.connections.load(Relaxed) > 0);
    since.elapsed()
        >= match (alone, cluster.has_handed_over(), has_devices) {
            (true, ..) | (_, true, false) => LEAVING[0],
            (_, true, true) => PARTING + 3 * LEAVING[0],
            (_, false, _) => LEAVING[1],
        }
}
