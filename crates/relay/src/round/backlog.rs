//! What devices have asked of the node's thread, whichever node they came through.
//!
//! A round that took it all could outlast an election timeout, and the node's peers would give it
//! up just when it is needed most. So rounds are bounded, and people [take turns](super::fair_queue).
//! What shuts a device out, or lets one read, is urgent, and does not wait for the rest.
//! Gateways' reads of history are nobody's in particular, and have a small share of their own.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::backpressure::Backpressure;
use super::fair_queue::FairQueue;
use crate::latency::Stage;
use crate::link::Command;
use crate::node::{Deferred, Node};
use crate::overload::{Overload, is_removal};
use crate::queue_quota::{Charge, NODE_BYTES, QueueQuota, footprint};

/// While people wait longer than this for a first turn, new requests are refused. Their senders would
/// otherwise repeat them, and a refusal of any shorter wait would only lengthen it.
const TIMEOUT: Duration = Duration::from_secs(1);
/// The time in each round for reads of history. The gateways' windows bound how many wait.
const READS_SHARE: Duration = Duration::from_millis(4);

enum Work {
    Command(Command),
    Deferred(Deferred),
}

#[derive(Default)]
pub(super) struct Backlog {
    waiting: FairQueue<(Work, Charge)>,
    /// Reads and their withdrawals, in order.
    reads: VecDeque<Command>,
    /// For deferred requests, with their weight in all. Each gateway has its own for its commands.
    queue_quota: QueueQuota,
    deferred_bytes: usize,
    next_tidying: Option<Instant>,
    /// How long the first of them had waited for a turn, at the end of the last round.
    pub(super) wait: Duration,
}

impl Backlog {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.reads.is_empty()
    }

    /// Queues a gateway's read of history, or its withdrawal.
    pub(super) fn push_read(&mut self, command: Command) {
        self.reads.push_back(command);
    }

    /// Queues a command that a device asked for.
    pub(super) fn push(&mut self, now: Instant, command: Command, charge: Charge) {
        let is_urgent = match &command {
            Command::Request(from, request) => is_removal(request, from.device),
            _ => true,
        };
        self.waiting.push(now, charge.payer, is_urgent, (Work::Command(command), charge));
    }

    /// Queues a deferred request, or refuses it by the rules that gateways go by.
    pub(super) fn defer(&mut self, now: Instant, deferred: Deferred, node: &mut Node) {
        let (payer, bytes) =
            (node.payer(deferred.origin.device, deferred.request()), footprint(deferred.request()));
        let is_urgent = is_removal(deferred.request(), payer.device);
        self.queue_quota.is_short = self.deferred_bytes > NODE_BYTES;
        if self.wait > TIMEOUT && !is_urgent {
            node.refuse_deferred(&deferred, Overload::NodeThread);
        } else if !self.queue_quota.admits(payer, bytes) {
            node.refuse_deferred(&deferred, Overload::Person);
        } else {
            let charge = self.queue_quota.charge(payer, bytes);
            self.deferred_bytes += charge.weight();
            self.waiting.push(now, payer, is_urgent, (Work::Deferred(deferred), charge));
        }
    }

    /// Gives the node one round's share.
    pub(super) fn serve(
        &mut self,
        began: Instant,
        node: &mut Node,
        backpressure: &Backpressure,
        mut clock: impl FnMut() -> Instant,
    ) {
        if let Some(since) = self.waiting.waiting_since() {
            node.record_latency(Stage::Request, began - since);
        }
        let mut last = clock();
        self.waiting.serve(|(work, charge)| {
            match work {
                Work::Command(command) => {
                    backpressure.obey(Some(&charge));
                    node.handle_command(command);
                }
                Work::Deferred(deferred) => {
                    self.deferred_bytes -= charge.weight();
                    node.handle_deferred(deferred);
                }
            }
            let before = std::mem::replace(&mut last, clock());
            last - before
        });
        let reads_began = last;
        while last - reads_began < READS_SHARE
            && let Some(read) = self.reads.pop_front()
        {
            backpressure.obey(None);
            node.handle_command(read);
            last = clock();
        }
        if self.next_tidying.is_none_or(|due| due <= began) {
            self.next_tidying = Some(began + TIMEOUT);
            self.queue_quota.forget_idle();
        }
    }

    /// Tells the gateways and the cluster, at the end of a round, whether the node has fallen behind.
    pub(super) fn judge(&mut self, began: Instant, node: &mut Node, backpressure: &Backpressure) {
        self.wait = self.waiting.waiting_since().map_or(Duration::ZERO, |since| began - since);
        node.cluster_mut().set_request_wait(self.wait);
        backpressure.set_late(self.wait > TIMEOUT);
    }
}
