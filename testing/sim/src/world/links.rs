//! Connections between phones and servers. Like TCP, one keeps order and loses only its end.

use std::fmt::Debug;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_client::{Action, LinkId};
use hawser_protocol::wire::{DeviceFrame, Message, RelayFrame};

use super::servers::End;
use super::{EdgeStep, PhoneStep, ServerStep, Step, World};
use crate::dice::ms;

/// The device at one end of a link.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Client {
    Phone(usize),
    /// An attacker, and which of its devices.
    Hostile(usize, usize),
}

/// A connection that its device has not given up.
pub(super) struct Link {
    client: Client,
    pub(super) id: LinkId,
    server: usize,
    /// When the last thing sent each way arrives.
    up: Instant,
    down: Instant,
    /// Nothing more gets through, and neither end is told.
    silent: bool,
    /// Its server lost power, which the phone learns only by using it.
    orphaned: bool,
}

impl World {
    /// Breaks all of a phone's links, with or without its knowing.
    pub(crate) fn break_links(&mut self, phone: usize, silently: bool) {
        for link in self.links_where(|link| link.client == Client::Phone(phone)) {
            if !silently {
                self.send_up(link, ServerStep::HangsUp(link));
                self.reset(link);
            }
            self.links.entry(link).and_modify(|link| link.silent = true);
        }
    }

    /// How many links have been dialled.
    #[cfg(test)]
    pub(crate) fn dials(&self) -> u64 {
        self.links_made
    }

    /// The phones that have a link to an edge.
    #[cfg(test)]
    pub(crate) fn edge_phones(&self, edge: usize) -> Vec<usize> {
        let hosted = self.links.values().filter(|it| self.edge_at(it.server) == Some(edge));
        let phone = |link: &Link| match link.client {
            Client::Phone(phone) => Some(phone),
            Client::Hostile(..) => None,
        };
        hosted.filter_map(phone).collect()
    }

    /// Whether a phone has yet to give up a link that a fault has broken without its knowing.
    pub(crate) fn has_dead_link(&self, phone: usize) -> bool {
        let is_dead = |it: &Link| it.client == Client::Phone(phone) && (it.silent || it.orphaned);
        self.links.values().any(is_dead)
    }

    /// Has nothing that a phone sends on its present links arrive before this time has passed.
    #[cfg(test)]
    pub(crate) fn hold_frames(&mut self, phone: usize, time: Duration) {
        let until = self.now() + time;
        let links = self.links.values_mut().filter(|link| link.client == Client::Phone(phone));
        links.for_each(|link| link.up = until);
    }

    pub(super) fn act(&mut self, phone: usize, action: Action) {
        let client = Client::Phone(phone);
        let find = |id| self.links_where(|link| (link.client, link.id) == (client, id)).pop();
        match action {
            Action::Dial { link: id, to, .. } => {
                self.dial(client, id, self.host_named(&to.name));
            }
            Action::Send { link, frame } => {
                find(link).into_iter().for_each(|link| self.send_frame(link, frame.clone()));
            }
            Action::Close { link } => find(link).into_iter().for_each(|link| self.hang_up(link)),
        }
    }

    /// Returns the new link.
    pub(super) fn dial(&mut self, client: Client, id: LinkId, server: usize) -> u64 {
        tracing::trace!(target: "sim", "{:.3?} {client:?} dials node {server}", self.elapsed());
        // TCP, TLS and the upgrade take two round trips before the server hears of it.
        let (up, down) = (self.now() + 4 * self.one_way(client, server), self.now());
        self.links_made += 1;
        let link = self.links_made;
        self.links
            .insert(link, Link { client, id, server, up, down, silent: false, orphaned: false });
        self.send_up(link, ServerStep::Connects(link));
        link
    }

    pub(super) fn send_frame(&mut self, link: u64, frame: Bytes) {
        self.note::<DeviceFrame>(link, &frame);
        if let Some(&Link { client: client @ Client::Phone(phone), server, up, .. }) =
            self.links.get(&link)
            && let Some(rate) = self.phones[phone].up_bytes_per_ms
        {
            let began = up.max(self.now() + self.one_way(client, server));
            self.links.entry(link).and_modify(|it| it.up = began + ms(frame.len() as u64 / rate));
        }
        self.send_up(link, ServerStep::Frame(link, frame));
    }

    /// The phone's process has ended.
    pub(super) fn hang_up_all(&mut self, phone: usize) {
        self.links_where(|link| link.client == Client::Phone(phone))
            .into_iter()
            .for_each(|it| self.hang_up(it));
    }

    /// The server's process has ended.
    pub(super) fn orphan_links(&mut self, server: usize, end: End) {
        for link in self.links_where(|link| link.server == server) {
            match end {
                End::Killed => self.reset(link),
                End::PowerCut => _ = self.links.entry(link).and_modify(|it| it.orphaned = true),
            }
        }
    }

    /// What a machine with no process does with a step.
    pub(super) fn refuse_dial(&mut self, is_powered: bool, step: &ServerStep) {
        match *step {
            _ if !is_powered => {}
            ServerStep::Connects(link) | ServerStep::Frame(link, _) => self.reset(link),
            ServerStep::Edge(EdgeStep::Connects(wire)) => self.send_to_edge(wire, None),
            _ => {}
        }
    }

    pub(super) fn send_down(&mut self, link: u64, frame: Bytes) {
        self.note::<RelayFrame>(link, &frame);
        self.reach_client(link, PhoneStep::Frame(link, frame));
    }

    /// Tells the phone that the link is closed, after whatever is already on its way.
    pub(super) fn reset(&mut self, link: u64) {
        self.reach_client(link, PhoneStep::Reset(link));
    }

    /// When a socket that has just been written to can take more, if it cannot now.
    pub(super) fn blocked_until(&self, link: u64) -> Option<Instant> {
        let link = self.links.get(&link)?;
        (!self.jitter(link.client).is_zero() && link.down > self.now()).then_some(link.down)
    }

    pub(super) fn hang_up(&mut self, link: u64) {
        self.send_up(link, ServerStep::HangsUp(link));
        self.links.remove(&link);
    }

    fn send_up(&mut self, link: u64, step: ServerStep) {
        let Some((at, link)) = self.carry(link, |link| &mut link.up) else { return };
        let server = link.server;
        self.on_server(at, server, step);
    }

    fn reach_client(&mut self, link: u64, step: PhoneStep) {
        let Some((at, link)) = self.carry(link, |link| &mut link.down) else { return };
        match link.client {
            Client::Phone(phone) => self.on_phone(at, phone, step),
            Client::Hostile(attacker, _) => self.agenda.add(at, Step::Attacker(attacker, step)),
        }
    }

    /// When something that is sent now arrives, if it does.
    fn carry(&mut self, link: u64, way: fn(&mut Link) -> &mut Instant) -> Option<(Instant, &Link)> {
        let &Link { client, server, .. } = self.links.get(&link).filter(|link| !link.silent)?;
        let earliest = self.soon(self.jitter(client)) + self.one_way(client, server);
        let link = self.links.get_mut(&link)?;
        let last = way(link);
        *last = earliest.max(*last);
        Some((*last, link))
    }

    fn jitter(&self, client: Client) -> Duration {
        match client {
            Client::Phone(phone) => self.phones[phone].jitter,
            Client::Hostile(..) => Duration::ZERO,
        }
    }

    /// An attacker is as near to each server as anyone can be.
    fn one_way(&self, client: Client, server: usize) -> Duration {
        let Client::Phone(phone) = client else { return ms(1) };
        let (shape, geography) = (&self.shape, self.shape.geography);
        ms(geography.client_rtt_ms.into()) / 2
            + geography.distance(shape.phone_region(phone), self.host_region(server))
    }

    fn links_where(&self, test: impl Fn(&Link) -> bool) -> Vec<u64> {
        self.links.iter().filter(|(_, link)| test(link)).map(|(key, _)| *key).collect()
    }

    fn note<F: Message + Default + Debug>(&mut self, link: u64, frame: &[u8]) {
        if let Some(Link { client, server, .. }) = self.links.get(&link) {
            tracing::trace!(target: "sim", "{:.3?} {client:?}, node {server}: {:.2000}", self.elapsed(), format!("{:?}", F::decode(frame)));
        }
        self.trace.update(&self.elapsed().as_nanos().to_le_bytes());
        self.trace.update(&link.to_le_bytes());
        self.trace.update(frame);
    }
}
