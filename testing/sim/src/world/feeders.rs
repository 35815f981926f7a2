//! The threads by which relays feed their edges.

use std::collections::BTreeMap;
use std::time::Instant;

use hawser_relay::Now;
use hawser_relay::edge::{EdgeId, Feeder, GATEWAY};
use hawser_relay::link::Update;

use super::{Alarm, EdgeStep, ServerStep, World};

/// A relay's thread for its edges.
pub(super) struct FeederThread {
    core: Feeder,
    mail: Vec<Update>,
    wires: BTreeMap<u64, EdgeId>,
    alarm: Alarm,
}

impl FeederThread {
    /// For this server's run of this number.
    pub(super) fn new(now: Now, (server, run): (usize, u64)) -> Self {
        let seed = hawser_mls::hash(&[&server.to_be_bytes(), &run.to_be_bytes()]);
        let (mail, wires, alarm) = Default::default();
        Self { core: Feeder::new(now.instant, seed), mail, wires, alarm }
    }
}

impl World {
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
                feeder.wires.insert(wire, feeder.core.open(now, &name, hawser_protocol::VERSION));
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
        let (now, process) = (self.clock(server).instant, self.process(server));
        process.feeder.iter_mut().for_each(|it| it.core.set_pressure(now, &process.backpressure));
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
}
