//! Connections between phones and servers. Like TCP, one keeps order and loses only its end.

use std::fmt::Debug;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_client::{Action, LinkId};
use hawser_protocol::wire::{DeviceFrame, Message, RelayFrame};

use super::servers::End;
use super::{PhoneStep, ServerStep, World};
use crate::dice::ms;
use crate::shape::distance;

/// A connection that its phone has not given up.
pub(super) struct Link {
    phone: usize,
    pub(super) id: LinkId,
    server: usize,
    /// When the last thing sent each way arrives.
    up: Instant,
    down: Instant,
    /// Nothing more gets through, and neither end is told.
    silent: bool,
}

impl World {
    /// Breaks all of a phone's links, with or without its knowing.
    pub(crate) fn break_links(&mut self, phone: usize, silently: bool) {
        for link in self.links_where(|link| link.phone == phone) {
            if !silently {
                self.send_up(link, ServerStep::HangsUp(link));
                self.reset(link);
            }
            self.links.entry(link).and_modify(|link| link.silent = true);
        }
    }

    pub(super) fn act(&mut self, phone: usize, action: Action) {
        let find = |id| self.links_where(|link| (link.phone, link.id) == (phone, id)).pop();
        match action {
            Action::Dial { link: id, to, .. } => {
                let server = self.federation.relays.iter().position(|it| it.name == to.name);
                let server = server.expect("a device dials only relays that exist");
                tracing::trace!(target: "sim", "{:.3?} phone {phone} dials node {server}", self.elapsed());
                // TCP, TLS and the upgrade take two round trips before the server hears of it.
                let (up, down) = (self.now() + 4 * self.one_way(phone, server), self.now());
                self.links_made += 1;
                let link = self.links_made;
                self.links.insert(link, Link { phone, id, server, up, down, silent: false });
                self.send_up(link, ServerStep::Connects(link));
            }
            Action::Send { link, frame } => {
                let Some(link) = find(link) else { return };
                self.note::<DeviceFrame>(link, &frame);
                self.send_up(link, ServerStep::Frame(link, frame));
            }
            Action::Close { link } => find(link).into_iter().for_each(|link| self.hang_up(link)),
        }
    }

    /// The phone's process has ended.
    pub(super) fn hang_up_all(&mut self, phone: usize) {
        self.links_where(|link| link.phone == phone).into_iter().for_each(|it| self.hang_up(it));
    }

    /// The server's process has ended.
    pub(super) fn orphan_links(&mut self, server: usize, end: End) {
        if end == End::Killed {
            self.links_where(|link| link.server == server)
                .into_iter()
                .for_each(|it| self.reset(it));
        }
    }

    /// What a machine with no process does with a step.
    pub(super) fn refuse_dial(&mut self, server: usize, step: &ServerStep) {
        if let ServerStep::Connects(link) | ServerStep::Frame(link, _) = step
            && self.servers[server].powered
        {
            self.reset(*link);
        }
    }

    pub(super) fn send_down(&mut self, link: u64, frame: Bytes) {
        self.note::<RelayFrame>(link, &frame);
        self.reach_phone(link, PhoneStep::Frame(link, frame));
    }

    /// Tells the phone that the link is closed, after whatever is already on its way.
    pub(super) fn reset(&mut self, link: u64) {
        self.reach_phone(link, PhoneStep::Reset(link));
    }

    /// When a socket that has just been written to can take more, if it cannot now.
    pub(super) fn blocked_until(&self, link: u64) -> Option<Instant> {
        let link = self.links.get(&link)?;
        (!self.phones[link.phone].jitter.is_zero() && link.down > self.now()).then_some(link.down)
    }

    fn hang_up(&mut self, link: u64) {
        self.send_up(link, ServerStep::HangsUp(link));
        self.links.remove(&link);
    }

    fn send_up(&mut self, link: u64, step: ServerStep) {
        let Some((at, link)) = self.carry(link, |link| &mut link.up) else { return };
        let server = link.server;
        self.on_server(at, server, step);
    }

    fn reach_phone(&mut self, link: u64, step: PhoneStep) {
        let Some((at, link)) = self.carry(link, |link| &mut link.down) else { return };
        let phone = link.phone;
        self.on_phone(at, phone, step);
    }

    /// When something that is sent now arrives, if it does.
    fn carry(&mut self, link: u64, way: fn(&mut Link) -> &mut Instant) -> Option<(Instant, &Link)> {
        let &Link { phone, server, .. } = self.links.get(&link).filter(|link| !link.silent)?;
        let earliest = self.soon(self.phones[phone].jitter) + self.one_way(phone, server);
        let link = self.links.get_mut(&link)?;
        let last = way(link);
        *last = earliest.max(*last);
        Some((*last, link))
    }

    fn one_way(&self, phone: usize, server: usize) -> Duration {
        ms(10) + distance(self.shape.region(phone), self.shape.region(server))
    }

    fn links_where(&self, test: impl Fn(&Link) -> bool) -> Vec<u64> {
        self.links.iter().filter(|(_, link)| test(link)).map(|(key, _)| *key).collect()
    }

    fn note<F: Message + Default + Debug>(&mut self, link: u64, frame: &[u8]) {
        if let Some(Link { phone, server, .. }) = self.links.get(&link) {
            tracing::trace!(target: "sim", "{:.3?} phone {phone}, node {server}: {:?}", self.elapsed(), F::decode(frame));
        }
        self.trace.update(&self.elapsed().as_nanos().to_le_bytes());
        self.trace.update(&link.to_le_bytes());
        self.trace.update(frame);
    }
}
