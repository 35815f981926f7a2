//! Edges' machines, the feeders at their relays, and the connections between the two.
//!
//! An edge is a host like a server, numbered after them, and runs the same [gateways](super::gateways).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::EDGE_SUFFIX;
use hawser_relay::Now;
use hawser_relay::edge::{Action, EdgeId, Feeder, GATEWAY, Identity, Uplink};
use hawser_relay::link::Update;
use hawser_relay::node::Load;

use super::servers::{End, Porter, peer};
use super::{Alarm, ServerStep, World};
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

/// A relay's thread for its edges.
pub(super) struct FeederThread {
    core: Feeder,
    mail: Vec<Update>,
    wires: BTreeMap<u64, EdgeId>,
    alarm: Alarm,
}

/// A connection from an edge to a relay. Like TCP, it keeps order and loses only its end.
pub(super) struct Wire {
    edge: usize,
    server: usize,
    /// When the last thing sent each way arrives.
    up: Instant,
    down: Instant,
    /// When the edge's link will have taken all that the relay has sent.
    busy_until: Instant,
}

/// What an edge's uplink or a relay's feeder does next. `None` for a frame ends the connection.
pub(super) enum EdgeStep {
    Wakes,
    Connects(u64),
    Frame(u64, Option<Bytes>),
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

impl FeederThread {
    pub(super) fn new(now: Now) -> Self {
        let (mail, wires, alarm) = Default::default();
        Self { core: Feeder::new(now.instant), mail, wires, alarm }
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
        let near = (0..self.servers.len()).filter(|it| self.host_region(*it) == region);
        let mut relays = Vec::from_iter(near.map(|it| self.host_name(it)));
        self.dice.shuffle(&mut relays);
        let identity =
            Identity { address: format!("{name}:443"), name, region: region as u32, gateways };
        let uplink = Uplink::new(self.now(), identity, relays);
        let porters = (0..gateways).map(|index| self.porter(host, index)).collect();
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

    pub(super) fn mail_feeder(&mut self, server: usize, update: &Update) {
        if let Some(feeder) = &mut self.process(server).feeder
            && update.gateway().is_none_or(|it| it == GATEWAY)
        {
            feeder.mail.push(update.clone());
            let at = self.soon(self.shape.lag);
            self.wake_feeder_at(server, at);
        }
    }

    pub(super) fn step_feeder(&mut self, server: usize, step: EdgeStep) {
        let (now, true_now) = (self.clock(server).instant, self.now());
        let name = |world: &Self, wire: u64| {
            world.host_name(world.servers.len() + world.wires[wire as usize].edge)
        };
        match step {
            EdgeStep::Wakes => {
                let FeederThread { core, mail, alarm, .. } = self.feeder(server);
                if !alarm.rings(true_now) {
                    return;
                }
                mail.drain(..).for_each(|update| core.handle_update(now, &update));
                core.handle_timeout(now);
            }
            EdgeStep::Connects(wire) => {
                let (name, feeder) = (name(self, wire), self.feeder(server));
                feeder.wires.insert(wire, feeder.core.open(now, &name));
            }
            EdgeStep::Frame(wire, frame) => {
                let FeederThread { core, wires, .. } = self.feeder(server);
                match (wires.get(&wire), frame) {
                    (Some(edge), Some(frame)) => core.handle_frame(now, *edge, &frame),
                    (None, Some(_)) => self.send_to_edge(wire, None),
                    (_, None) => wires.remove(&wire).into_iter().for_each(|edge| core.close(edge)),
                }
            }
        }
        self.turn_feeder(server);
    }

    fn turn_feeder(&mut self, server: usize) {
        while let Some(command) = self.feeder(server).core.poll_command() {
            self.command(server, command);
        }
        let process = self.process(server);
        process.feeder.iter_mut().for_each(|it| it.core.set_pressure(&process.backpressure));
        while let Some((edge, fault)) = self.feeder(server).core.poll_cut_off() {
            self.coverage.hit(&format!("edge: is cut off as {fault:?}"));
            let ended = self.feeder(server).wires.extract_if(.., |_, it| *it == edge).next();
            ended.into_iter().for_each(|(wire, _)| self.send_to_edge(wire, None));
        }
        let deadline = self.feeder(server).core.deadline();
        let mut wakes = self.time_of(server, deadline);
        for (wire, edge) in self.feeder(server).wires.clone() {
            while self.wires[wire as usize].busy_until <= self.now()
                && let Some(frame) = self.feeder(server).core.poll_frame(edge)
            {
                self.send_to_edge(wire, Some(frame));
            }
            let busy_until = self.wires[wire as usize].busy_until;
            wakes = if busy_until > self.now() { wakes.min(busy_until) } else { wakes };
        }
        self.wake_feeder_at(server, wakes);
    }

    fn feeder(&mut self, server: usize) -> &mut FeederThread {
        self.process(server).feeder.as_mut().expect("in a run with edges, every relay has one")
    }

    fn wake_feeder_at(&mut self, server: usize, at: Instant) {
        if self.feeder(server).alarm.set(at) {
            self.on_server(at, server, ServerStep::Edge(EdgeStep::Wakes));
        }
    }

    /// A relay's process has been killed, which closes its connections.
    pub(super) fn close_wires(&mut self, feeder: FeederThread) {
        feeder.wires.into_keys().for_each(|wire| self.send_to_edge(wire, None));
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
