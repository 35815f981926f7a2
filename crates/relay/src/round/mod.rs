//! One round of a node's thread, as production and the simulator both run it. It does no I/O.
//!
//! A round takes the mail, applies what the cluster has delivered, gives waiting requests their
//! turns, lets the node act on what is due, and then sets the [`Backpressure`] on the gateways.

mod backlog;
mod backpressure;
mod fair_queue;
mod lockstep;

use std::time::{Duration, Instant};

use hawser_sequencer::{Now, Push, PushOutcome};

use self::backlog::Backlog;
pub use self::backpressure::Backpressure;
pub use self::lockstep::Lockstep;
use crate::flow::{Controller, PacketCounters, Signals};
use crate::link::Command;
use crate::node::{Done, Load, Node, NodeError};
use crate::queue_quota::Charge;

type Visit = Box<dyn FnOnce(&mut Node) + Send>;

/// What reaches a node from the relay's other threads.
#[expect(clippy::large_enum_variant, reason = "nearly all mail is of the large kind")]
pub enum NodeMail {
    /// With when the gateway passed it on. It must have been [counted](Backpressure::count).
    Command(Command, Option<Charge>, Instant),
    /// The result of a job.
    Done(Box<Done>),
    /// The end of a try at a push.
    Pushed(Push, PushOutcome),
    /// The room on this node's disk.
    DiskSpace(hawser_archive::DiskSpace),
    /// Something that an operator or another thread wants of the node.
    Visit(Visit),
}

/// What a round may ask of the machine that runs it.
pub trait Machine {
    /// The monotonic clock. It is read before the first request of a round and after each, and the
    /// difference is what that request cost.
    fn instant(&mut self) -> Instant;

    /// The same clock, when a round has done its work.
    fn end_of_round(&mut self) -> Instant {
        self.instant()
    }

    /// The machine's totals of packets.
    fn packet_counters(&mut self) -> PacketCounters {
        PacketCounters::default()
    }
}

/// What all of a node's gateways are carrying.
#[derive(Debug, Clone, Copy, Default)]
pub struct GatewayLoad {
    /// Their open connections.
    pub connections: usize,
    /// How many of those are over QUIC.
    pub quic_connections: usize,
    /// How many more they may have. `None` unless devices are balanced with other nodes'.
    pub room: Option<usize>,
    /// All that their budgets have ever spent.
    pub spent: u64,
    /// How long the slowest has lately taken to write a record out.
    pub usual_lag: Duration,
    /// The longest that a record has waited in any of them since the last round.
    pub worst_lag: Duration,
    /// The [queueing delay to devices](crate::flow::DeviceDelay) that they all see.
    pub device_delay: Duration,
    /// Whether one has stopped running. It would still be given its share of new devices.
    pub is_any_stuck: bool,
}

/// The state that a node's rounds share.
#[derive(Default)]
pub struct Round {
    backlog: Backlog,
    controller: Controller,
}

impl Round {
    /// Runs a round. First collect the mail, then give the node the cluster's report, and then read
    /// the clock. Afterwards, drain the node's commands, updates, jobs and pushes.
    pub fn run(
        &mut self,
        node: &mut Node,
        now: Now,
        mail: impl IntoIterator<Item = NodeMail>,
        load: GatewayLoad,
        backpressure: &Backpressure,
        machine: &mut impl Machine,
    ) -> Result<(), NodeError> {
        node.handle_time(now);
        node.handle_gateway_lag(load.usual_lag);
        let visits =
            Vec::from_iter(mail.into_iter().filter_map(|it| self.open(it, node, backpressure)));
        for deferred in node.take_deferred()? {
            self.backlog.defer(now.instant, deferred, node);
        }
        visits.into_iter().for_each(|visit| visit(node));
        self.backlog.serve(now.instant, node, backpressure, || machine.instant());
        node.advance()?;
        node.record_lags(machine.end_of_round(), load.worst_lag);
        self.backlog.judge(now.instant, node, backpressure);
        self.review_load(now.instant, node, load, backpressure, machine);
        Ok(())
    }

    /// Whether requests are still waiting, so that the next round is due at once, and not only by
    /// the node's [deadline](Node::deadline).
    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// A visit is returned, to wait until the node has acted on all that the cluster has reported.
    fn open(
        &mut self,
        mail: NodeMail,
        node: &mut Node,
        backpressure: &Backpressure,
    ) -> Option<Visit> {
        match mail {
            NodeMail::Command(command, Some(charge), at) => self.backlog.push(at, command, charge),
            NodeMail::Command(
                read @ (Command::Read { .. } | Command::Peek { .. } | Command::Withdraw { .. }),
                ..,
            ) => self.backlog.push_read(read),
            NodeMail::Command(command, None, _) => {
                backpressure.obey(None);
                node.handle_command(command);
            }
            NodeMail::Done(done) => node.handle_done(*done),
            NodeMail::Pushed(push, outcome) => node.handle_push_outcome(&push, outcome),
            NodeMail::DiskSpace(space) => node.handle_disk_space(space),
            NodeMail::Visit(visit) => return Some(visit),
        }
        None
    }

    fn review_load(
        &mut self,
        now: Instant,
        node: &mut Node,
        load: GatewayLoad,
        backpressure: &Backpressure,
        machine: &mut impl Machine,
    ) {
        let GatewayLoad { connections, room, spent, worst_lag, device_delay, is_any_stuck, .. } =
            load;
        let egress_delay = node.cluster().egress_delay();
        node.set_link_shared(self.controller.is_busy());
        let is_stalled = node.cluster().stall().is_some();
        let regional_delay = node.cluster().regional_delay();
        let signals = Signals {
            is_stalled,
            egress_delay,
            regional_delay,
            device_delay,
            spent,
            connections,
            quic_connections: load.quic_connections,
            lag: worst_lag,
        };
        let limit = self.controller.review(now, signals, || machine.packet_counters());
        backpressure.set_write_limit(limit);
        backpressure.set_log_delay(node.cluster().log_delay(), node.log_bytes(), now);
        if let Some(room) = room {
            let link_delay = egress_delay.max(device_delay);
            let delay = node.cluster().log_lag() + self.backlog.wait + worst_lag + link_delay;
            let limit = if is_any_stuck { 0 } else { connections + room };
            node.handle_load(Load { devices: connections, limit, delay });
        }
    }
}
