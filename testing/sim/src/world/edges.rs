//! Edges' machines, and their connections to relays.
//!
//! An edge is a host like a server, numbered after them, and runs the same [gateways](super::gateways).

use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::EDGE_SUFFIX;
use hawser_relay::edge::{Action, Identity, Uplink};
use hawser_relay::link::Update;
use hawser_relay::node::Load;

use super::servers::{End, Porter, peer};
use super::{Alarm, EdgeStep, ServerStep, World};
use crate::dice::ms;
use crate::shape::Plant;

/// One way, within a region.
const HOP: Duration = ms(1);

pub(crate) struct Edge {
    /// What each byte from its relay takes of its link.
    pub(crate) byte_time: Duration,
    pub(super) run: u64,
    pub(super) thaws: Instant,
    /// Nothing passes between it and any relay before this.
    cut_until: Instant,
    pub(super) powered: bool,
    pub(super) process: Option<EdgeProcess>,
}

pub(super) struct EdgeProcess {
    pub(super) uplink: Uplink,
    pub(super) porters: Vec<Porter>,
    /// Its connection to a relay.
    wire: Option<u64>,
    alarm: Alarm,
}

/// A connection from an edge to a relay. Like TCP, it keeps order and loses only its end.
pub(super) struct Wire {
    pub(super) edge: usize,
    server: usize,
    /// When the last thing sent each way arrives.
    up: Instant,
    down: Instant,
    /// When the edge's link will have taken all that the relay has sent.
    pub(super) busy_until: Instant,
}

impl Edge {
    pub(super) fn new(now: Instant) -> Self {
        let byte_time = Duration::ZERO;
        Self { byte_time, run: 0, thaws: now, cut_until: now, powered: true, process: None }
    }

    /// The relay that it is linked to.
    #[cfg(test)]
    pub(crate) fn relay(&self) -> Option<usize> {
        self.process.as_ref()?.uplink.relay()?.strip_prefix("node")?.parse().ok()
    }
}

impl World {
    /// Which edge a host is, if it is not a server.
    pub(super) fn edge_at(&self, host: usize) -> Option<usize> {
        host.checked_sub(self.servers.len())
    }

    pub(super) fn host_name(&self, host: usize) -> String {
        match self.edge_at(host) {
            Some(edge) => format!("edge{edge}{EDGE_SUFFIX}"),
            None => peer(&self.shape, host).name,
        }
    }

    pub(super) fn host_named(&self, name: &str) -> usize {
        let host =
            (0..self.servers.len() + self.edges.len()).find(|it| self.host_name(*it) == name);
        host.expect("only hosts that exist are dialled")
    }

    pub(super) fn host_region(&self, host: usize) -> usize {
        let regions = usize::from(self.shape.layout.regions);
        self.edge_at(host).map_or_else(|| self.shape.region(host), |edge| edge % regions)
    }

    /// What an attacker dials in place of a server: mostly an edge of its region, if there are any.
    pub(super) fn front(&mut self, server: usize) -> usize {
        let hosts = (0..self.edges.len()).map(|edge| self.servers.len() + edge);
        let near =
            Vec::from_iter(hosts.filter(|it| self.host_region(*it) == self.host_region(server)));
        self.dice.pick(near).filter(|_| !self.dice.one_in(8)).unwrap_or(server)
    }

    /// Starts an edge, unless it is running.
    pub(crate) fn start_edge(&mut self, edge: usize) {
        if self.edges[edge].process.is_some() {
            return;
        }
        self.narrate(format_args!("edge {edge} starts"));
        let (host, gateways) = (self.servers.len() + edge, self.shape.gateways);
        let (name, region) = (self.host_name(host), self.host_region(host));
        let (mut near, far): (Vec<_>, Vec<_>) =
            (0..self.servers.len()).partition(|it| self.host_region(*it) == region);
        self.dice.shuffle(&mut near);
        let relays = Vec::from_iter(near.into_iter().chain(far).map(|it| self.host_name(it)));
        let identity =
            Identity { address: format!("{name}:443"), name, region: region as u32, gateways };
        let uplink = Uplink::new(self.now(), identity, relays);
        let porters = self.new_porters(host, gateways);
        let machine = &mut self.edges[edge];
        machine.process =
            Some(EdgeProcess { uplink, porters, wire: None, alarm: Alarm::default() });
        (machine.run, machine.powered) = (machine.run + 1, true);
        self.turn_uplink(edge);
    }

    pub(crate) fn stop_edge(&mut self, edge: usize, end: End) {
        let now = self.now();
        let machine = &mut self.edges[edge];
        (machine.run, machine.thaws, machine.powered) = (machine.run + 1, now, end == End::Killed);
        let Some(process) = machine.process.take() else { return };
        self.narrate(format_args!("edge {edge} ends: {end:?}"));
        for stats in process.porters.iter().map(|it| it.gateway.stats()) {
            self.coverage.add("edge: live deliveries", stats.live_deliveries);
            self.coverage.add("edge: deliveries from history", stats.history_deliveries);
        }
        self.orphan_links(self.servers.len() + edge, end);
        if let Some(wire) = process.wire.filter(|_| end == End::Killed) {
            self.send_to_relay(wire, EdgeStep::Frame(wire, None));
        }
    }

    /// Has an edge send its devices away and exit, whereupon it is started again.
    pub(crate) fn drain_edge(&mut self, edge: usize) {
        let now = self.now();
        self.edges[edge].process.iter_mut().for_each(|it| it.uplink.drain(now));
    }

    /// Stops all of an edge's threads for a while.
    pub(crate) fn freeze_edge(&mut self, edge: usize, time: Duration) {
        self.edges[edge].thaws = self.edges[edge].thaws.max(self.now() + time);
    }

    /// Parts an edge from all relays for a while, but not from its devices.
    pub(crate) fn cut_off_edge(&mut self, edge: usize, time: Duration) {
        self.edges[edge].cut_until = self.edges[edge].cut_until.max(self.now() + time);
    }

    pub(super) fn step_edge(&mut self, edge: usize, step: ServerStep) {
        let (host, now) = (self.servers.len() + edge, self.now());
        let Some(process) = &mut self.edges[edge].process else {
            return self.refuse_dial(self.edges[edge].powered, &step);
        };
        let _span = tracing::info_span!("edge", id = edge, at = ?(now - self.began)).entered();
        match step {
            ServerStep::Edge(EdgeStep::Wakes) if process.alarm.rings(now) => {
                let devices = process.porters.iter().map(|it| it.sockets.len()).sum();
                let lags = process.porters.iter_mut().map(|it| std::mem::take(&mut it.worst_lag));
                let (delay, limit) = (lags.max().unwrap_or_default(), self.shape.connections);
                process.uplink.handle_load(Load { devices, limit, delay });
                process.uplink.handle_timeout(now);
                if process.uplink.is_drained() {
                    self.coverage.hit("edge: is drained, and starts again");
                    self.stop_edge(edge, End::Killed);
                    return self.start_edge(edge);
                }
            }
            ServerStep::Edge(EdgeStep::Frame(wire, frame)) if process.wire == Some(wire) => {
                match frame {
                    Some(frame) => process.uplink.handle_frame(now, &frame),
                    None => process.uplink.handle_closed(now),
                }
            }
            ServerStep::Edge(_) => return,
            step => self.step_gateways(host, step),
        }
        self.turn_uplink(edge);
    }

    fn turn_uplink(&mut self, edge: usize) {
        let (host, now) = (self.servers.len() + edge, self.now());
        if let Some(action) = self.edge_process(edge).uplink.poll_action() {
            if let Some(wire) = self.edge_process(edge).wire.take() {
                self.send_to_relay(wire, EdgeStep::Frame(wire, None));
            }
            if let Action::Dial(name) = action {
                let (server, wire) = (self.host_named(&name), self.wires.len() as u64);
                self.wires.push(Wire {
                    edge,
                    server,
                    up: now + 4 * HOP,
                    down: now,
                    busy_until: now,
                });
                self.edge_process(edge).wire = Some(wire);
                self.send_to_relay(wire, EdgeStep::Connects(wire));
            }
        }
        while let Some(frame) = self.edge_process(edge).uplink.poll_frame() {
            let wire = self.edge_process(edge).wire.expect("it has frames only for a relay");
            self.send_to_relay(wire, EdgeStep::Frame(wire, Some(frame)));
        }
        while let Some(update) = self.edge_process(edge).uplink.poll_update() {
            let has_devices = self.porters(host).iter().any(|it| !it.sockets.is_empty());
            let update = match (update, self.shape.plant) {
                (Update::NewRelay, Some(Plant::EdgeKeepsSessions)) if has_devices => {
                    Update::Resumed
                }
                (Update::Messages(_), Some(Plant::EdgeMissesMessages)) if self.dice.one_in(3) => {
                    continue;
                }
                (update, _) => update,
            };
            if update == Update::NewRelay && has_devices {
                self.coverage.hit("edge: takes its devices to a new relay");
            }
            self.mail_porters(host, update);
        }
        let process = self.edge_process(edge);
        let at = process.uplink.deadline().max(now);
        if process.alarm.set(at) {
            self.on_server(at, host, ServerStep::Edge(EdgeStep::Wakes));
        }
    }

    pub(super) fn edge_process(&mut self, edge: usize) -> &mut EdgeProcess {
        self.edges[edge].process.as_mut().expect("only a running edge takes steps")
    }

    fn send_to_relay(&mut self, wire: u64, step: EdgeStep) {
        let now = self.now();
        let Wire { edge, server, up, .. } = &mut self.wires[wire as usize];
        *up = (now + HOP).max(*up).max(self.edges[*edge].cut_until);
        let (at, server) = (*up, *server);
        self.on_server(at, server, ServerStep::Edge(step));
    }

    pub(super) fn send_to_edge(&mut self, wire: u64, frame: Option<Bytes>) {
        let (now, bytes) = (self.now(), frame.as_ref().map_or(0, Bytes::len));
        let Wire { edge, down, busy_until, .. } = &mut self.wires[wire as usize];
        let Edge { byte_time, cut_until, .. } = self.edges[*edge];
        *busy_until = now.max(*busy_until) + byte_time * bytes as u32;
        *down = (*busy_until + HOP).max(*down).max(cut_until);
        let (at, host) = (*down, self.servers.len() + *edge);
        self.on_server(at, host, ServerStep::Edge(EdgeStep::Frame(wire, frame)));
    }
}
