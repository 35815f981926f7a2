//! The thread that stands in the node's place at an edge: its link, and its flow controller.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::Builder;
use std::time::{Duration, Instant};

use hawser_protocol::Versions;
use mio::{Events, Poll, Token};

use super::control::{FromEdge, FromRelay, Hello, Report};
use super::{State, dial};
use crate::config::EdgeConfig;
use crate::edge::{Action, Identity, Uplink};
use crate::federation::edge_name;
use crate::flow::{Controller, Signals};
use crate::link::Update;
use crate::node::Load;
use crate::round::Machine;
use crate::runtime::devices::Places;
use crate::runtime::mailbox;
use crate::runtime::ordering::{Host, post_updates, sort_update};
use crate::runtime::pipe::{Frame, Pipe};
use crate::runtime::shared::{GatewayMail, NodeMail, Shared};

/// How often the relay is told of the load, and the flow controller of the round trip.
const REPORT: Duration = Duration::from_millis(100);
/// The most warnings while it has no relay.
const WARNINGS: usize = 16;

pub(super) struct Thread {
    state: Arc<State>,
    shared: Arc<Shared>,
    places: Arc<Places>,
    poll: Poll,
    uplink: Uplink,
    relays: dial::Relays,
    /// The relay that was last dialled, and the outcome once there is one.
    dial: Option<(String, mpsc::Receiver<io::Result<Pipe>>)>,
    link: Option<Link>,
    /// Why dials have failed since it last had a relay.
    warned_of: BTreeSet<String>,
    controller: Controller,
    host: Host,
    next_report: Instant,
    batches: Vec<Vec<Update>>,
}

struct Link {
    relay: String,
    pipe: Pipe,
    /// When each report that is yet to be echoed was sent.
    unechoed: VecDeque<Instant>,
    last_round_trip: Duration,
    least_round_trip: Duration,
}

impl Link {
    /// How long a round trip waits in queues.
    fn delay(&self, now: Instant) -> Duration {
        let oldest = self.unechoed.front().map_or(Duration::ZERO, |sent| now - *sent);
        oldest.max(self.last_round_trip).saturating_sub(self.least_round_trip)
    }
}

impl Thread {
    pub(super) fn new(
        poll: Poll,
        state: Arc<State>,
        shared: Arc<Shared>,
        places: Arc<Places>,
    ) -> io::Result<Self> {
        let (relays, now) = (dial::Relays::new(&state.config)?, Instant::now());
        let EdgeConfig { file, federation } = &state.config;
        let identity = Identity {
            name: edge_name(&file.name),
            region: federation.regions.iter().position(|it| *it == file.region).unwrap_or(0) as u32,
            address: file.address.clone(),
            gateways: shared.gateways.len(),
        };
        Ok(Self {
            uplink: Uplink::new(now, identity, relays.by_preference()),
            batches: shared.gateways.iter().map(|_| Vec::new()).collect(),
            state,
            shared,
            places,
            poll,
            relays,
            dial: None,
            link: None,
            warned_of: BTreeSet::new(),
            controller: Controller::default(),
            host: Host::default(),
            next_report: now,
        })
    }

    /// Runs until the edge has drained, or stops.
    pub(super) fn run(mut self) -> io::Result<()> {
        let (mut events, mut mail, mut began) =
            (Events::with_capacity(4), Vec::new(), Instant::now());
        let longest_rest = Duration::from_micros(self.state.config.file.threads.rest_us.into());
        while !self.shared.is_stopped() && !self.uplink.is_drained() {
            // As at a relay, resting spreads a round's fixed cost, and is worth its wait only under load.
            let rest = if self.controller.is_busy() { longest_rest } else { Duration::ZERO };
            self.shared.set_rest(rest);
            let is_busy = self.link.as_ref().is_some_and(|it| it.pipe.is_readable);
            if !is_busy {
                std::thread::sleep(rest.saturating_sub(began.elapsed()));
            }
            let deadline = Some(self.uplink.deadline().min(self.next_report)).filter(|_| !is_busy);
            mailbox::wait(&mut self.poll, &mut events, &self.shared.node, deadline)?;
            began = Instant::now();
            if let Some(link) = &mut self.link {
                link.pipe.is_readable |= events.iter().any(|it| it.token() != mailbox::WAKER);
            }
            self.shared.node.collect(&mut mail);
            self.round(began, mail.drain(..))?;
        }
        Ok(())
    }

    fn round(&mut self, now: Instant, mail: impl Iterator<Item = NodeMail>) -> io::Result<()> {
        for mail in mail {
            if let NodeMail::Command(command, charge, _) = mail {
                self.shared.backpressure.obey(charge.as_ref());
                self.uplink.handle_command(command, charge);
            }
        }
        if let Err(error) = self.finish_dial().and_then(|()| self.receive(now)) {
            self.fail(now, &error);
        }
        if self.uplink.deadline() <= now {
            self.uplink.handle_timeout(now);
        }
        if self.state.is_told_to_stop.swap(false, Relaxed) {
            self.uplink.drain(now);
        }
        if self.next_report <= now {
            self.report(now);
        }
        self.act()?;
        self.update_gateways(now);
        if let Some(Link { pipe, .. }) = &mut self.link
            && let Err(error) = pipe.flush(|| self.uplink.poll_frame())
        {
            self.fail(now, &error);
            self.shared.node.wake();
        }
        self.shared.backpressure.set_late(self.uplink.is_congested());
        Ok(())
    }

    fn act(&mut self) -> io::Result<()> {
        while let Some(action) = self.uplink.poll_action() {
            self.dial = None;
            self.link = None;
            let Action::Dial(name) = action else { continue };
            let target = self.relays.target(&name);
            let (tls, shared) = (self.state.certificate.for_relays(), self.shared.clone());
            let (sender, outcome) = mpsc::channel();
            self.dial = Some((name.clone(), outcome));
            Builder::new().name("dial".into()).spawn(move || {
                // Nobody listens if the uplink has given up.
                drop(sender.send(dial::connect(tls, &name, target)));
                shared.node.wake();
            })?;
        }
        Ok(())
    }

    fn finish_dial(&mut self) -> io::Result<()> {
        let Some((relay, Ok(outcome))) = self.dial.as_ref().map(|(to, it)| (to, it.try_recv()))
        else {
            return Ok(());
        };
        let (mut pipe, file) = (outcome?, &self.state.config.file);
        pipe.register(self.poll.registry(), Token(0))?;
        pipe.say(&FromEdge::Hello(Hello {
            protocol: Versions::default().newest,
            version: env!("CARGO_PKG_VERSION").into(),
            region: file.region.clone(),
            address: file.address.clone(),
        }));
        self.link = Some(Link {
            relay: relay.clone(),
            pipe,
            unechoed: VecDeque::new(),
            last_round_trip: Duration::ZERO,
            least_round_trip: Duration::MAX,
        });
        self.dial = None;
        Ok(())
    }

    fn fail(&mut self, now: Instant, error: &io::Error) {
        let relay = self.link.take().map(|it| it.relay).or(self.dial.take().map(|it| it.0));
        let failure = format!("{}: {error}", relay.unwrap_or_default());
        if self.state.link().failure.replace(failure.clone()).is_none() {
            self.warned_of.clear();
        }
        // An edge that no relay takes goes round them for ever, so each reason is a warning only once.
        match self.warned_of.len() < WARNINGS && self.warned_of.insert(error.to_string()) {
            true => tracing::warn!(failure, "no link to a relay"),
            false => tracing::debug!(failure, "still no link to a relay"),
        }
        self.uplink.handle_closed(now);
    }

    fn receive(&mut self, now: Instant) -> io::Result<()> {
        let Some(link) = &mut self.link else { return Ok(()) };
        let (mut frames, mut bytes) = (Vec::new(), 0);
        let outcome = link.pipe.receive(&mut frames);
        for frame in frames {
            match frame {
                Frame::Core(frame) => {
                    bytes += frame.len() as u64;
                    self.uplink.handle_frame(now, &frame);
                }
                Frame::Control(FromRelay::Welcome { protocol, .. })
                    if Versions::default().following(protocol).in_force != protocol =>
                {
                    return Err(io::Error::other("the relays must be upgraded"));
                }
                Frame::Control(FromRelay::Welcome { push_key, push_hosts, .. }) => {
                    for gateway in &self.shared.gateways {
                        let mail = GatewayMail::Push(push_key.clone().into(), push_hosts.clone());
                        gateway.mailbox.post([mail]);
                    }
                }
                Frame::Control(FromRelay::Refused(why)) => return Err(io::Error::other(why)),
                Frame::Control(FromRelay::Members(members)) => {
                    self.relays.learn(members);
                    self.uplink.set_relays(self.relays.by_preference());
                }
                Frame::Control(FromRelay::Echo) => {
                    link.last_round_trip = now - link.unechoed.pop_front().unwrap_or(now);
                    link.least_round_trip = link.least_round_trip.min(link.last_round_trip);
                }
            }
        }
        self.state.link().received_bytes += bytes;
        outcome
    }

    fn update_gateways(&mut self, now: Instant) {
        while let Some(update) = self.uplink.poll_update() {
            sort_update(update, &mut self.batches);
        }
        for (gateway, batch) in self.shared.gateways.iter().zip(&mut self.batches) {
            post_updates(gateway, now, batch);
        }
    }

    /// Sets the gateways' limit on writes, and tells the relay and the monitoring how things stand.
    fn report(&mut self, now: Instant) {
        self.next_report = now + REPORT;
        let (load, is_serving) = (self.shared.take_load(), self.uplink.is_serving());
        let delay = self.link.as_ref().map_or(Duration::ZERO, |it| it.delay(now));
        let signals = Signals {
            regional_delay: delay,
            egress_delay: Duration::ZERO,
            device_delay: load.device_delay,
            is_stalled: !is_serving,
            spent: load.spent,
            connections: load.connections,
            quic_connections: load.quic_connections,
            lag: load.worst_lag,
        };
        let limit = self.controller.review(now, signals, || self.host.packet_counters());
        self.shared.backpressure.set_write_limit(limit);

        let (devices, lag) = (load.connections, load.worst_lag + delay + load.device_delay);
        let room = if load.is_any_stuck { 0 } else { self.places.room(&self.shared) };
        self.uplink.handle_load(Load { devices, limit: devices + room, delay: lag });
        let is_draining = self.uplink.is_draining();
        if let Some(link) = &mut self.link {
            link.unechoed.push_back(now);
            link.pipe.say(&FromEdge::Report(Report {
                connections: devices as u32,
                room: room as u32,
                delay_ms: lag.as_millis() as u32,
                is_serving,
                is_draining,
                certificate_expires_s: self.state.certificate.expires_s(),
                web_warning: self.state.web_certificate().and_then(|it| it.warning),
            }));
        }
        let (mut figures, relay) = (self.state.link(), self.uplink.relay().filter(|_| is_serving));
        if relay.is_some() && (figures.relay.as_deref() != relay || figures.failure.is_some()) {
            (figures.links, figures.failure) = (figures.links + 1, None);
        }
        figures.relay = relay.map(Into::into);
        (figures.is_serving, figures.is_draining, figures.delay) = (is_serving, is_draining, delay);
    }
}
