//! The thread that runs the node: the log, the sequencer and the archive's bookkeeping.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use hawser_sequencer::Push;
use tokio::sync::mpsc::UnboundedSender;

use super::consensus::Turns;
use super::error::RelayError;
use super::kernel::tcp_counters;
use super::mailbox::{Mailbox, Sleeper};
use super::shared::{GatewayMail, GatewayPost, NodeMail, Shared, now};
use super::workers::Workers;
use crate::flow::TcpCounters;
use crate::history::Input;
use crate::latency::Stage;
use crate::link::Update;
use crate::node::Node;
use crate::round::{Machine, Round};

/// On a pulse this short, waits matter more than wake-ups.
const BRISK: Duration = Duration::from_millis(5);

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

/// How the node's thread passes the time between rounds.
pub(super) struct Idler {
    sleeper: Sleeper,
    turns: Arc<Turns>,
}

impl Idler {
    pub(super) fn new(turns: &Arc<Turns>) -> io::Result<(Self, Mailbox<NodeMail>)> {
        // The mailbox outlives the threads, and the cluster's ports and files must not.
        let ((sleeper, waker), weak) = (Sleeper::new()?, Arc::downgrade(turns));
        let mailbox = Mailbox::new(move || {
            if !weak.upgrade().is_some_and(|turns| turns.wake_stand_in()) {
                drop(waker.wake());
            }
        });
        Ok((Self { sleeper, turns: turns.clone() }, mailbox))
    }
}

/// Runs the node until the relay stops, or the node fails.
/// If its devices are `balanced` with other nodes', that is the most that it may have.
///
/// Being woken costs more than most rounds do. So on a short pulse this thread takes the cluster's
/// turns between its rounds. On a longer one rounds begin up to `rest` apart, unless the node itself
/// has something due, and so do the consensus thread's turns.
pub(super) fn run(
    mut node: Node,
    mut idler: Idler,
    (workers, pushes, history): (Workers, UnboundedSender<Push>, Sender<Input>),
    rest: Duration,
    balanced: Option<usize>,
    shared: &Shared,
) -> Result<(), RelayError> {
    let (mut mail, mut round) = (Vec::new(), Round::new(balanced));
    let mut batches: Vec<Vec<Update>> = shared.gateways.iter().map(|_| Vec::new()).collect();
    let mut host = Host;
    while !shared.is_stopped() {
        shared.node.collect(&mut mail);
        if let Some(report) = shared.reports.take() {
            node.cluster_mut().handle_report(report);
        }
        let (now, load) = (now(), shared.take_load());
        let began = now.instant;
        round.run(&mut node, now, mail.drain(..), load, &shared.backpressure, &mut host)?;
        shared.is_starting.fetch_and(node.is_decoding_snapshots(), Relaxed);

        let applied = Instant::now();
        let has_commands = shared.commands.put(node.cluster_mut().take_commands(applied));
        let may_stand_in = super::shared::x(0)
            && node.batch_interval() <= BRISK
            && !round.has_backlog()
            && !shared.is_starting.load(Relaxed);
        if has_commands && !may_stand_in {
            shared.consensus.wake();
        }
        if sort_updates(&mut node, &mut batches) {
            node.record_latency(Stage::Apply, applied - began);
        }
        for (gateway, batch) in shared.gateways.iter().zip(&mut batches) {
            if !batch.is_empty() {
                post_updates(gateway, began, batch);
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

        let rest = if super::shared::x(5) {
            rest
        } else {
            rest.min(node.batch_interval().saturating_sub(BRISK) / 5)
        };
        shared.set_rest(rest);
        let mut deadline = node.deadline();
        let mut open = node.open_batches().filter(|_| super::shared::x(8));
        if super::shared::x(9)
            && open.is_none()
            && let Some((theirs, due)) = node.neighbours_batches()
        {
            (open, deadline) = (Some(theirs), deadline.min(due));
        }
        shared.set_open_batches(open);
        if may_stand_in {
            match idler.turns.stand_in(shared, has_commands, deadline)? {
                true => continue,
                false if has_commands => shared.consensus.wake(),
                false => {}
            }
        }
        std::thread::sleep((deadline.min(began + rest) - Instant::now()).min(rest));
        if !round.has_backlog() && shared.node.may_sleep() {
            // The limit wakes the node even if the clock has gone back.
            idler.sleeper.sleep((deadline - Instant::now()).min(deadline - began))?;
        }
    }
    Ok(())
}

/// Adds the node's updates to each gateway's batch. Returns whether there were any records.
fn sort_updates(node: &mut Node, batches: &mut [Vec<Update>]) -> bool {
    let mut has_records = false;
    loop {
        let Some(update) = node.poll_update() else { return has_records };
        match update.gateway() {
            // An answer to an earlier run of this node may name a gateway that it now lacks.
            Some(index) => {
                if let Some(batch) = batches.get_mut(usize::from(index)) {
                    batch.push(update);
                }
            }
            None => {
                has_records |= matches!(update, Update::Publish(_) | Update::Messages(_));
                batches.iter_mut().for_each(|it| it.push(update.clone()));
            }
        }
    }
}

/// Wakes the gateway, unless all is messages that nobody there follows.
fn post_updates(gateway: &GatewayPost, applied: Instant, updates: &mut Vec<Update>) {
    gateway.mailbox.post_with(|mail| {
        let earlier = mail.len();
        mail.extend(updates.drain(..).map(|update| match &update {
            Update::Messages(runs)
                if super::shared::x(1) && !gateway.followed.may_include_any(runs) =>
            {
                GatewayMail::Unfollowed(update)
            }
            Update::Messages(_) | Update::Publish(_) => GatewayMail::Records(applied, update),
            _ => GatewayMail::Update(update),
        }));
        mail[earlier..].iter().any(|it| !matches!(it, GatewayMail::Unfollowed(_)))
    });
}
