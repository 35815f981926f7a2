//! What the runtime's threads have in common.
//!
//! An edge has no node and no consensus. Its uplink takes the node's mail.

use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Mutex, PoisonError, mpsc};
use std::time::{Duration, Instant, SystemTime};

use hawser_sequencer::Now;

use super::edge_post;
use super::handshake_limiter::{Occupant, Place};
use super::mailbox::{Mailbox, Slot};
use crate::consensus::{Commands, Consensus, Report};
use crate::flow::Class;
use crate::gateway::{FollowedGroups, Resource};
use crate::latency::Latencies;
use crate::link::{Command, Update};
use crate::queue_quota::Charge;
pub(super) use crate::round::NodeMail;
use crate::round::{Backpressure, GatewayLoad};
use crate::{edge, gateway, node};

/// A thread that takes longer than this to get to a visit is stuck.
const TIMEOUT: Duration = Duration::from_secs(3);
/// However idle a gateway is, it begins a round well within this time.
const ROUND_GAP: Duration = Duration::from_secs(1);

pub(super) struct Shared {
    pub(super) node: Mailbox<NodeMail>,
    pub(super) gateways: Vec<GatewayPost>,
    /// The thread that feeds the edges. An edge has none.
    pub(super) edges: edge_post::Post,
    /// How many connections were closed at once, for want of a place.
    pub(super) shut_out: AtomicU64,
    pub(super) backpressure: Backpressure,
    pub(super) consensus: Mailbox<ConsensusMail>,
    /// From the consensus thread to the node's, and back.
    pub(super) reports: Slot<Report>,
    pub(super) commands: Slot<Commands>,
    /// Set until the node has decoded the snapshots that it started from.
    pub(super) is_starting: AtomicBool,
    /// When the node's certificate expires, in seconds since 1970.
    pub(super) certificate_expires_s: AtomicU64,
    /// How many rounds the history's thread has begun, and whether the node's finds it stuck.
    pub(super) history_rounds: AtomicU64,
    pub(super) is_history_stuck: AtomicBool,
    /// The least time between two rounds of the node's thread, or of the consensus thread.
    rest_us: AtomicU64,
    history_stats: Mutex<hawser_archive::Stats>,
    /// Set when every thread should return.
    stopped: AtomicBool,
}

pub(super) enum ConsensusMail {
    Visit(Box<dyn FnOnce(&mut Consensus) + Send>),
    Renew(Box<hawser_cluster::Tls>),
    /// Hand over, and then return.
    Leave,
}

pub(super) enum GatewayMail {
    Update(Update),
    /// An update that publishes records, and when they were applied.
    Records(Instant, Update),
    /// Messages that nobody there seemed to follow, which have waited for the gateway to wake.
    Unfollowed(Update),
    /// The public key and the allowed hosts for push, which an edge learns from its relay.
    Push(bytes::Bytes, Vec<String>),
    Connection(TcpStream, Place),
    /// A connection, perhaps of another gateway, has lost its place.
    Evict(Occupant),
}

/// How to reach one gateway's thread, and what it says of itself.
pub(super) struct GatewayPost {
    pub(super) mailbox: Mailbox<GatewayMail>,
    pub(super) followed: FollowedGroups,
    /// By [`Resource`], the connections given to it and not yet closed.
    pub(super) open: [AtomicUsize; 2],
    /// Those on which a device has proved itself.
    pub(super) proven: [AtomicUsize; 2],
    /// All that it has spent of its budget.
    pub(super) spent: AtomicU64,
    /// Whether it is holding devices' backlogs back.
    pub(super) overloaded: AtomicBool,
    /// How long its rounds have lately ended after the oldest record that they wrote was applied.
    lag_us: AtomicU64,
    /// The longest that a record has waited there, for its budget too, since the node looked.
    pub(super) worst_lag_us: AtomicU64,
    /// Its latest [`DeviceDelay`](crate::flow::DeviceDelay).
    pub(super) device_delay_us: AtomicU64,
    /// When its latest round began.
    round_began: Mutex<Option<Instant>>,
    figures: Mutex<Figures>,
}

/// A gateway thread's figures.
#[derive(Clone, Copy, Default)]
pub(super) struct Figures {
    pub(super) gateway: gateway::Stats,
    /// By [`Class`].
    pub(super) writes: [u64; Class::ALL.len()],
    pub(super) written_bytes: [u64; Class::ALL.len()],
    /// Connections whose handshakes have begun, were abandoned before that, and are waiting for it.
    pub(super) admitted: u64,
    pub(super) abandoned: u64,
    pub(super) queued: u64,
    pub(super) quic: hawser_net::quic::Counts,
    pub(super) latencies: Latencies,
}

impl Shared {
    pub(super) fn new(
        node: Mailbox<NodeMail>,
        consensus: Mailbox<ConsensusMail>,
        gateways: Vec<(Mailbox<GatewayMail>, FollowedGroups)>,
    ) -> Self {
        let post = |(mailbox, followed)| GatewayPost {
            mailbox,
            followed,
            open: Default::default(),
            proven: Default::default(),
            spent: 0.into(),
            overloaded: false.into(),
            lag_us: 0.into(),
            worst_lag_us: 0.into(),
            device_delay_us: 0.into(),
            round_began: Mutex::default(),
            figures: Mutex::default(),
        };
        Self {
            node,
            gateways: gateways.into_iter().map(post).collect(),
            edges: edge_post::Post::new(Mailbox::new(|| {})),
            shut_out: 0.into(),
            backpressure: Backpressure::default(),
            consensus,
            reports: Slot::new(),
            commands: Slot::new(),
            is_starting: true.into(),
            certificate_expires_s: u64::MAX.into(),
            history_rounds: 0.into(),
            is_history_stuck: false.into(),
            rest_us: 0.into(),
            history_stats: Mutex::default(),
            stopped: false.into(),
        }
    }

    /// Sends commands to the node, and returns whether it has fallen behind.
    pub(super) fn command(
        &self,
        now: Instant,
        commands: &mut Vec<(Command, Option<Charge>)>,
    ) -> bool {
        if !commands.is_empty() {
            self.backpressure.count(commands);
            self.node
                .post(commands.drain(..).map(|(it, charge)| NodeMail::Command(it, charge, now)));
        }
        self.backpressure.is_congested()
    }

    /// Passes on an update that comes from another thread than the node's.
    pub(super) fn update(&self, update: Update) {
        let is_for = |index| update.gateway().is_none_or(|it| usize::from(it) == index);
        for (_, gateway) in self.gateways.iter().enumerate().filter(|(index, _)| is_for(*index)) {
            gateway.mailbox.post([GatewayMail::Update(update.clone())]);
        }
        if is_for(edge::GATEWAY.into()) {
            self.edges.update([update]);
        }
    }

    /// What all the gateways but this one are using.
    pub(super) fn occupancy_without(&self, gateway: usize) -> [gateway::Occupancy; 2] {
        let mut others = <[gateway::Occupancy; 2]>::default();
        for (_, post) in self.gateways.iter().enumerate().filter(|(index, _)| *index != gateway) {
            for (resource, others) in others.iter_mut().enumerate() {
                others.sessions += post.open[resource].load(Ordering::Relaxed);
                others.proven += post.proven[resource].load(Ordering::Relaxed);
            }
        }
        others
    }

    /// What the gateways are carrying. Their worst lag starts afresh with each call.
    pub(super) fn take_load(&self) -> GatewayLoad {
        let mut load = GatewayLoad { device_delay: self.device_delay(), ..GatewayLoad::default() };
        for post in &self.gateways {
            let usual_lag = Duration::from_micros(post.lag_us.load(Ordering::Relaxed));
            let worst_lag = Duration::from_micros(post.worst_lag_us.swap(0, Ordering::Relaxed));
            let [sockets, connections] = Resource::ALL.map(|it| post.taken(it));
            load.connections += connections;
            load.quic_connections += connections.saturating_sub(sockets);
            load.spent += post.spent.load(Ordering::Relaxed);
            load.usual_lag = load.usual_lag.max(usual_lag);
            let silence = post.silence();
            load.worst_lag = load.worst_lag.max(worst_lag).max(silence.saturating_sub(ROUND_GAP));
            load.is_any_stuck |= silence > TIMEOUT;
        }
        load
    }

    /// The queueing delay to devices that every gateway sees. They share the link.
    pub(super) fn device_delay(&self) -> Duration {
        let delays_us = self.gateways.iter().map(|it| it.device_delay_us.load(Ordering::Relaxed));
        Duration::from_micros(delays_us.min().unwrap_or(0))
    }

    /// Whether a gateway's thread or the history's has stopped running.
    pub(super) fn is_any_thread_stuck(&self) -> bool {
        self.is_history_stuck.load(Ordering::Relaxed)
            || self.gateways.iter().any(|it| it.silence() > TIMEOUT)
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.gateways.iter().any(|it| it.overloaded.load(Ordering::Relaxed))
    }

    pub(super) fn write_limit(&self) -> Option<f64> {
        self.backpressure.write_limit()
    }

    pub(super) fn rest(&self) -> Duration {
        Duration::from_micros(self.rest_us.load(Ordering::Relaxed))
    }

    pub(super) fn set_rest(&self, rest: Duration) {
        self.rest_us.store(rest.as_micros() as u64, Ordering::Relaxed);
    }

    pub(super) fn history_stats(&self) -> hawser_archive::Stats {
        self.history_stats.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(super) fn set_history_stats(&self, stats: hawser_archive::Stats) {
        *self.history_stats.lock().unwrap_or_else(PoisonError::into_inner) = stats;
    }

    /// Runs something on the node's thread. `None` if that is stuck or the relay has stopped, though
    /// it may still be run.
    pub(super) fn visit<T: Send + 'static>(
        &self,
        visit: impl FnOnce(&mut node::Node) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, outcome) = mpsc::channel();
        self.node.post([NodeMail::Visit(Box::new(move |node| drop(sender.send(visit(node)))))]);
        (!self.is_stopped()).then(|| outcome.recv_timeout(TIMEOUT).ok())?
    }

    /// The same on the consensus thread. A later visit to the node finds it at least as far on.
    pub(super) fn visit_consensus<T: Send + 'static>(
        &self,
        visit: impl FnOnce(&mut Consensus) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, outcome) = mpsc::channel();
        self.consensus
            .post([ConsensusMail::Visit(Box::new(move |it| drop(sender.send(visit(it)))))]);
        (!self.is_stopped()).then(|| outcome.recv_timeout(TIMEOUT).ok())?
    }

    /// Also releases the visitors that wait, whose time never runs out if the clock has gone back.
    pub(super) fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
        self.node.wake();
        self.consensus.wake();
        self.node.collect(&mut Vec::new());
        self.consensus.collect(&mut Vec::new());
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }
}

impl GatewayPost {
    pub(super) fn taken(&self, resource: Resource) -> usize {
        self.open[resource as usize].load(Ordering::Relaxed)
    }

    pub(super) fn note_opened(&self, has_socket: bool) {
        for resource in Resource::taken(has_socket) {
            self.open[resource as usize].fetch_add(1, Ordering::Relaxed);
        }
    }

    pub(super) fn note_round(&self, began: Instant) {
        *self.round_began.lock().unwrap_or_else(PoisonError::into_inner) = Some(began);
    }

    fn silence(&self) -> Duration {
        let began = *self.round_began.lock().unwrap_or_else(PoisonError::into_inner);
        began.map_or(Duration::ZERO, |at| at.elapsed())
    }

    /// Only the gateway's own thread may call this. One stall barely shows.
    pub(super) fn note_lag(&self, lag: Duration) {
        let usual_us = self.lag_us.load(Ordering::Relaxed);
        let lag_us = (lag.as_micros() as u64).min(2 * usual_us + 1000);
        self.lag_us.store((15 * usual_us + lag_us) / 16, Ordering::Relaxed);
    }

    pub(super) fn figures(&self) -> Figures {
        *self.figures.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn set_figures(&self, figures: Figures) {
        *self.figures.lock().unwrap_or_else(PoisonError::into_inner) = figures;
    }
}

pub(super) fn now() -> Now {
    let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    Now { instant: Instant::now(), wall_ms }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_that_has_begun_no_round_for_seconds_is_late_and_stuck() {
        let gateways = vec![(Mailbox::new(|| {}), FollowedGroups::new())];
        let shared = Shared::new(Mailbox::new(|| {}), Mailbox::new(|| {}), gateways);
        assert!(!shared.is_any_thread_stuck());
        shared.gateways[0].note_round(Instant::now() - 2 * TIMEOUT);
        let load = shared.take_load();
        assert!(shared.is_any_thread_stuck() && load.is_any_stuck && load.worst_lag > TIMEOUT);
    }

    /// A visitor waits for as long as its sender exists.
    #[test]
    fn stopping_releases_a_visitor_that_the_node_will_never_answer() {
        let shared = Shared::new(Mailbox::new(|| {}), Mailbox::new(|| {}), Vec::new());
        let (sender, outcome) = mpsc::channel::<()>();
        shared.node.post([NodeMail::Visit(Box::new(move |_| drop(sender)))]);
        shared.stop();
        assert_eq!(outcome.try_recv(), Err(mpsc::TryRecvError::Disconnected));
    }
}
