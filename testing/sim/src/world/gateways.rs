//! The threads that run a server's or an edge's gateways, and their ends of the phones' links.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hawser_relay::gateway::{Gateway, Lane, Limits, Settings};
use hawser_relay::link::{SessionId, Update};

use super::servers::{Porter, Socket};
use super::{ServerStep, World};

impl World {
    pub(super) fn new_porters(&mut self, server: usize, count: usize) -> Vec<Porter> {
        let mut porters = Vec::from_iter((0..count).map(|index| self.porter(server, index)));
        Gateway::share_pages(porters.iter_mut().map(|it| &mut it.gateway));
        porters
    }

    fn porter(&mut self, server: usize, index: usize) -> Porter {
        let mut limits = Limits { page_cache_mib: self.shape.page_cache_mib, ..Limits::default() };
        if let Some(subscriptions) = self.shape.subscriptions {
            limits = Limits { subscriptions, ..Limits::default() };
        }
        limits.requests_per_s *= self.shape.rate_multiple;
        let settings = Settings {
            index: index as u8,
            node: self.host_name(server),
            trust: self.authority.trust(),
            connections: self.shape.connections / self.shape.gateways,
            limits,
        };
        let mut gateway = Gateway::new(self.clock(server), settings, self.dice.seed());
        // An edge runs the release that the first relay runs as it starts.
        let program = self.servers.get(server).unwrap_or(&self.servers[0]).program;
        gateway.set_versions(hawser_protocol::Versions::up_to(program));
        let (sockets, mail, mailed_at, worst_lag, writes, busy_until, lag, alarm) =
            Default::default();
        Porter { gateway, sockets, mail, mailed_at, worst_lag, writes, busy_until, lag, alarm }
    }

    /// How many requests the running gateways have taken from devices.
    pub(crate) fn requests_taken(&self) -> u64 {
        let processes = self.servers.iter().filter_map(|it| it.process.as_ref());
        processes.flat_map(|it| &it.porters).map(|it| it.gateway.stats().requests).sum()
    }

    /// How many the running relays have refused as overloaded, for each reason that they have given.
    pub(crate) fn refusals(&self) -> BTreeMap<&'static str, u64> {
        let mut totals = BTreeMap::new();
        for process in self.servers.iter().filter_map(|it| it.process.as_ref()) {
            let gateways = process.porters.iter().map(|it| it.gateway.stats().refusals);
            for refusals in gateways.chain([process.node.stats().refusals]) {
                for (reason, count) in refusals.iter().filter(|(_, count)| *count > 0) {
                    *totals.entry(reason).or_default() += count;
                }
            }
        }
        totals
    }

    /// How many writes the running gateways have made.
    #[cfg(test)]
    pub(crate) fn writes(&self) -> u64 {
        let processes = self.servers.iter().filter_map(|it| it.process.as_ref());
        processes.flat_map(|it| &it.porters).map(|it| it.writes).sum()
    }

    #[cfg(test)]
    pub(crate) fn connections(&mut self, server: usize) -> usize {
        self.porters(server).iter().map(|porter| porter.sockets.len()).sum()
    }

    pub(super) fn porters(&mut self, host: usize) -> &mut Vec<Porter> {
        match self.edge_at(host) {
            Some(edge) => &mut self.edge_process(edge).porters,
            None => &mut self.process(host).porters,
        }
    }

    pub(super) fn step_gateways(&mut self, host: usize, step: ServerStep) {
        match step {
            ServerStep::GatewayWakes(index) => self.wake_porter(host, index),
            ServerStep::Connects(link) => self.accept(host, link),
            ServerStep::Frame(link, frame) => self.receive(host, link, &frame),
            ServerStep::Writable(link) => self.release(host, link),
            ServerStep::HangsUp(link) => self.drop_session(host, link),
            _ => unreachable!("it is for another thread"),
        }
    }

    pub(super) fn mail_porters(&mut self, server: usize, update: Update) {
        for index in 0..self.shape.gateways {
            if update.gateway().is_none_or(|gateway| usize::from(gateway) == index) {
                let now = self.now();
                let porter = &mut self.porters(server)[index];
                porter.mail.push(update.clone());
                porter.mailed_at.get_or_insert(now);
                let at = self.soon(self.shape.lag);
                self.wake_porter_at(server, index, at);
            }
        }
    }

    fn wake_porter(&mut self, server: usize, index: usize) {
        let (now, true_now) = (self.clock(server), self.now());
        let porter = &mut self.porters(server)[index];
        if porter.alarm.rings(true_now) {
            let lag = true_now - porter.mailed_at.take().unwrap_or(true_now);
            porter.worst_lag = porter.worst_lag.max(lag);
            porter.mail.drain(..).for_each(|update| porter.gateway.handle_update(now, update));
            let expired = porter.gateway.handle_timeout(now);
            expired.into_iter().for_each(|session| self.close_session(server, session));
            self.serve(server, index);
        }
    }

    fn accept(&mut self, server: usize, link: u64) {
        let (now, index) = (self.clock(server), self.dice.between(0, self.shape.gateways - 1));
        let porter = &mut self.porters(server)[index];
        let session = porter.gateway.open(now);
        porter.sockets.insert(session, Socket { link, partial: Vec::new() });
        self.serve(server, index);
    }

    fn receive(&mut self, server: usize, link: u64, frame: &[u8]) {
        let now = self.clock(server);
        let Some(session) = self.session(server, link) else { return self.reset(link) };
        let index = usize::from(session.gateway());
        let gateway = &mut self.porters(server)[index].gateway;
        if frame.len() > gateway.frame_limit(session) {
            return self.close_session(server, session);
        }
        gateway.handle_frame(now, session, frame);
        self.serve(server, index);
    }

    fn release(&mut self, server: usize, link: u64) {
        let Some(session) = self.session(server, link) else { return };
        self.give_back(server, session);
        self.serve(server, session.gateway().into());
    }

    fn drop_session(&mut self, server: usize, link: u64) {
        if let Some(session) = self.session(server, link) {
            self.close_session(server, session);
        }
    }

    fn session(&mut self, server: usize, link: u64) -> Option<SessionId> {
        let mut sockets = self.porters(server).iter().flat_map(|porter| &porter.sockets);
        sockets.find(|(_, socket)| socket.link == link).map(|(session, _)| *session)
    }

    fn give_back(&mut self, server: usize, session: SessionId) {
        let now = self.clock(server);
        if !self.porters(server)[usize::from(session.gateway())].gateway.release(now, session) {
            self.close_session(server, session);
        }
    }

    fn close_session(&mut self, server: usize, session: SessionId) {
        let porter = &mut self.porters(server)[usize::from(session.gateway())];
        porter.gateway.close(session);
        if let Some(socket) = porter.sockets.remove(&session) {
            self.reset(socket.link);
        }
    }

    /// Writes all that the sockets will take, and passes on all that is for the node.
    fn serve(&mut self, server: usize, index: usize) {
        let write_time = self.servers.get(server).map_or(Duration::ZERO, |it| it.write_time);
        let true_now = self.now();
        loop {
            let Porter { gateway, sockets, writes, busy_until, lag, worst_lag, .. } =
                &mut self.porters(server)[index];
            let waiting = gateway.waiting(Lane::Live);
            if waiting > 0 {
                lag.queued(true_now, waiting);
            }
            if let Some(until) = busy_until.filter(|until| true_now < *until) {
                self.wake_porter_at(server, index, until);
                break;
            }
            // On a link that can fill, the lanes take turns.
            let first = if write_time.is_zero() { 0 } else { *writes as usize % Lane::ALL.len() };
            let mut lanes = Lane::ALL.into_iter().cycle().skip(first).take(Lane::ALL.len());
            let lent = lanes.find_map(|lane| gateway.poll_session(lane));
            let left = gateway.waiting(Lane::Live);
            *worst_lag = lag.wrote(true_now, waiting.saturating_sub(left), left).max(*worst_lag);
            *worst_lag = lag.standing().max(*worst_lag);
            gateway.set_busy_ms(lag.bound_ms());
            let Some(session) = lent else { break };
            (*writes, *busy_until) = (*writes + 1, Some(true_now + write_time));
            let Socket { link, partial } = sockets.get_mut(&session).expect("it is open");
            let (link, fragment) = (*link, gateway.poll_fragment(session, partial));
            if fragment.is_some_and(|fragment| fragment.last) {
                let frame = std::mem::take(partial);
                self.send_down(link, frame.into());
            }
            match self.blocked_until(link) {
                Some(at) => self.on_server(at, server, ServerStep::Writable(link)),
                None => self.give_back(server, session),
            }
        }
        let now = self.clock(server);
        while let Some(command) = self.porters(server)[index].gateway.poll_charged(now) {
            match self.edge_at(server) {
                Some(edge) => self.edge_process(edge).uplink.handle_command(command.0, command.1),
                None => self.command(server, command),
            }
        }
        let (is_congested, is_short) = match self.edge_at(server) {
            Some(edge) => (self.edge_process(edge).uplink.is_congested(), false),
            None => {
                let backpressure = &self.process(server).backpressure;
                (backpressure.is_congested(), backpressure.is_short_of_memory())
            }
        };
        let gateway = &mut self.porters(server)[index].gateway;
        gateway.set_congested(is_congested);
        gateway.set_short_of_memory(is_short);
        let deadline = gateway.deadline();
        self.wake_porter_at(server, index, self.time_of(server, deadline));
    }

    fn wake_porter_at(&mut self, server: usize, index: usize, at: Instant) {
        if self.porters(server)[index].alarm.set(at) {
            self.on_server(at, server, ServerStep::GatewayWakes(index));
        }
    }
}
