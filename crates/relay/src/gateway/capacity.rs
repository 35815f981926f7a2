//! A node's room for devices. Each takes a connection, and one over TCP takes a socket too.

use hawser_protocol::About;
use hawser_protocol::wire::{Reason, Subject};
use hawser_sequencer::Now;

use super::Gateway;
use crate::link::SessionId;

/// While no relay has room, each keeps one part in this many of its connections free for handshakes.
const SPARE: usize = 64;

/// Something that a node has only so many of, which all its gateways share.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Resource {
    /// Descriptors. QUIC's connections share one, and so take none.
    Sockets,
    /// Connections of either transport.
    Connections,
}

impl Resource {
    /// Each, in the order of their discriminants.
    pub const ALL: [Self; 2] = [Self::Sockets, Self::Connections];

    /// Those that a session takes.
    pub(crate) fn taken(has_socket: bool) -> impl Iterator<Item = Self> {
        Self::ALL.into_iter().skip(usize::from(!has_socket))
    }
}

/// How much of one [`Resource`] some of a node's gateways are using.
#[derive(Debug, Clone, Copy, Default)]
pub struct Occupancy {
    /// All their sessions that take it.
    pub sessions: usize,
    /// Those on which a device has proved itself.
    pub proven: usize,
}

/// Each array is by [`Resource`].
#[derive(Debug)]
pub(super) struct Capacity {
    limits: [usize; 2],
    own: [Occupancy; 2],
    others: [Occupancy; 2],
}

impl Capacity {
    pub(super) fn new(connections: usize) -> Self {
        let (own, others) = Default::default();
        Self { limits: [usize::MAX, connections], own, others }
    }

    /// Changes the count of each resource that a session takes.
    pub(super) fn count(&mut self, has_socket: bool, change: impl Fn(&mut Occupancy)) {
        Resource::taken(has_socket).for_each(|it| change(&mut self.own[it as usize]));
    }

    /// Whether more sessions are open than there is room for, of something that this one takes.
    pub(super) fn is_crowded(&self, has_socket: bool) -> bool {
        let mut taken = Resource::taken(has_socket).map(|it| it as usize);
        taken.any(|it| self.own[it].sessions + self.others[it].sessions > self.limits[it])
    }

    /// How many devices take a resource, and how many may.
    fn usage(&self, resource: Resource) -> (usize, usize) {
        let index = resource as usize;
        (self.own[index].proven + self.others[index].proven, self.limits[index])
    }
}

impl Gateway {
    /// What it is using, by [`Resource`].
    pub fn occupancy(&self) -> [Occupancy; 2] {
        self.capacity.own
    }

    /// Says what the node's other gateways are using. They share its limits, as the kernel divides
    /// QUIC connections among them at random.
    pub fn set_others(&mut self, others: [Occupancy; 2]) {
        self.capacity.others = others;
    }

    /// Limits the sessions that have a socket, on all the node's gateways together.
    pub fn limit_sockets(&mut self, sockets: usize) {
        self.capacity.limits[Resource::Sockets as usize] = sockets;
    }

    /// Whether this session's device can be taken, if need be in place of another.
    pub(super) fn has_place(&mut self, now: Now, id: SessionId) -> bool {
        self.resources_of(id).all(|resource| {
            let (used, limit) = self.capacity.usage(resource);
            used.checked_sub(limit).is_none_or(|over| {
                let evictor = &mut self.evictors[resource as usize];
                !self.referrer.sends_elsewhere(now.instant)
                    && over < evictor.available(now.instant, &mut self.sessions)
            })
        })
    }

    /// Evicts an idle session for one that has just been greeted, if there is no other room.
    pub(super) fn make_room(&mut self, now: Now, greeted: SessionId) {
        let victim = self.resources_of(greeted).find_map(|resource| {
            let (used, limit) = self.capacity.usage(resource);
            let spare = if self.referrer.has_room_elsewhere() { 0 } else { limit / SPARE };
            let evictor = &mut self.evictors[resource as usize];
            (used > limit - spare).then(|| evictor.pop(now.instant, &mut self.sessions))?
        });
        if let Some((id, wait)) = victim {
            self.stats.evictions += 1;
            self.sessions.get(id).into_iter().for_each(|session| session.hasten());
            let why = Reason::Unavailable.because("every node is full, so idle devices take turns");
            let mut refusal = About::subject(Subject::Connection).refusal(why);
            refusal.retry_after_ms = wait.as_millis() as u32;
            self.dismiss(now, id, refusal);
        }
    }

    fn resources_of(&mut self, id: SessionId) -> impl Iterator<Item = Resource> + use<> {
        Resource::taken(self.sessions.get(id).is_some_and(|it| it.has_socket))
    }
}
