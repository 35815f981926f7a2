//! The thread that runs the node: the log, the sequencer and the archive's bookkeeping.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use hawser_sequencer::Push;
use tokio::sync::mpsc::UnboundedSender;

use super::devices::Places;
use super::error::RelayError;
use super::history::Watchdog;
use super::kernel::{Drops, packet_counters, suspended};
use super::mailbox::Sleeper;
use super::rest::Rest;
use super::shared::{GatewayMail, GatewayPost, Shared, now};
use super::workers::Workers;
use crate::edge;
use crate::flow::PacketCounters;
use crate::history::Input;
use crate::latency::Stage;
use crate::link::Update;
use crate::node::{Faults, Node};
use crate::round::{GatewayLoad, Machine, Round};

/// The real clock and kernel.
#[derive(Default)]
pub(super) struct Host(Drops);

impl Machine for Host {
    fn instant(&mut self) -> Instant {
        Instant::now()
    }

    fn packet_counters(&mut self) -> PacketCounters {
        PacketCounters { dropped: self.0.read(), ..packet_counters() }
    }
}

/// Runs the node until the relay stops, or the node fails.
/// If its devices are `balanced` with other nodes', that is its room for them.
///
/// Rounds begin a [`Rest`] apart, of at most `longest_rest`, unless the node itself has something due.
pub(super) fn run(
    mut node: Node,
    mut sleeper: Sleeper,
    (workers, pushes, history): (Workers, UnboundedSender<Push>, Sender<Input>),
    longest_rest: Duration,
    balanced: Option<Arc<Places>>,
    shared: &Shared,
) -> Result<(), RelayError> {
    let (mut mail, mut edges, mut round) = (Vec::new(), Vec::new(), Round::default());
    let mut batches: Vec<Vec<Update>> = shared.gateways.iter().map(|_| Vec::new()).collect();
    let (mut began, mut host) = (Instant::now(), Host::default());
    let mut watchdog = Watchdog::default();
    let mut rests = Rest::new(began, longest_rest);
    let suspended_before = suspended();
    while !shared.is_stopped() {
        let rest = rests.duration(node.batch_interval());
        shared.set_rest(rest);
        let deadline = node.deadline();
        std::thread::sleep((deadline.min(began + rest) - Instant::now()).min(rest));
        if !round.has_backlog() && shared.node.may_sleep() {
            // The limit wakes the node even if the clock has gone back.
            sleeper.sleep((deadline - Instant::now()).min(deadline - began))?;
        }

        shared.node.collect(&mut mail);
        if let Some(report) = shared.reports.take() {
            node.cluster_mut().handle_report(report);
        }
        let room = balanced.as_ref().map(|places| places.room(shared));
        let (now, load) = (now(), GatewayLoad { room, ..shared.take_load() });
        let passed = now.instant.saturating_duration_since(began);
        let history_stuck = watchdog.finds_stuck(shared.history_rounds.load(Relaxed), passed);
        shared.is_history_stuck.store(history_stuck, Relaxed);
        let certificate_expired = now.wall_ms / 1000 > shared.certificate_expires_s.load(Relaxed);
        node.set_faults(Faults { certificate_expired, history_stuck });
        node.set_suspended(suspended().saturating_sub(suspended_before));
        began = now.instant;
        rests.count_mail(began, mail.len());
        round.run(&mut node, now, mail.drain(..), load, &shared.backpressure, &mut host)?;
        shared.is_starting.fetch_and(node.is_decoding_snapshots(), Relaxed);

        let applied = Instant::now();
        if shared.commands.put(node.cluster_mut().take_commands(applied)) {
            shared.consensus.wake();
        }
        if sort_updates(&mut node, &mut batches, &mut edges) {
            node.record_latency(Stage::Apply, applied - began);
        }
        shared.edges.update(edges.drain(..));
        for (gateway, batch) in shared.gateways.iter().zip(&mut batches) {
            post_updates(gateway, began, batch);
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

/// Adds the node's updates to each gateway's batch and to the edges'. Returns whether there were
/// any records.
fn sort_updates(node: &mut Node, batches: &mut [Vec<Update>], edges: &mut Vec<Update>) -> bool {
    let mut has_records = false;
    while let Some(update) = node.poll_update() {
        has_records |= matches!(update, Update::Publish(_) | Update::Messages(_));
        match update.gateway() {
            Some(edge::GATEWAY) => edges.push(update),
            Some(_) => sort_update(update, batches),
            None => {
                edges.push(update.clone());
                sort_update(update, batches);
            }
        }
    }
    has_records
}

/// Adds an update to the batch of each gateway that it is for.
pub(super) fn sort_update(update: Update, batches: &mut [Vec<Update>]) {
    match update.gateway() {
        // An answer to an earlier run of this node may name a gateway that it now lacks.
        Some(index) => {
            if let Some(batch) = batches.get_mut(usize::from(index)) {
                batch.push(update);
            }
        }
        None => batches.iter_mut().for_each(|it| it.push(update.clone())),
    }
}

/// Wakes the gateway, unless all are messages that nobody there follows.
pub(super) fn post_updates(gateway: &GatewayPost, applied: Instant, updates: &mut Vec<Update>) {
    if updates.is_empty() {
        return;
    }
    gateway.mailbox.post_with(|mail| {
        let earlier = mail.len();
        mail.extend(updates.drain(..).map(|update| match &update {
            Update::Messages(runs) if !gateway.followed.may_include_any(runs) => {
                GatewayMail::Unfollowed(update)
            }
            Update::Messages(_) | Update::Publish(_) => GatewayMail::Records(applied, update),
            _ => GatewayMail::Update(update),
        }));
        mail[earlier..].iter().any(|it| !matches!(it, GatewayMail::Unfollowed(_)))
    });
}
