//! The node's room for devices' connections, which both transports share.

use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::{Rlimit, getrlimit, setrlimit};

use crate::gateway::{Limits, Resource};
use crate::runtime::handshake_limiter::{HandshakeLimiter, Occupant, Place};
use crate::runtime::shared::{GatewayMail, Shared};

/// Descriptors that devices may never take, so that the log and the peers always have some. Strangers
/// on the other two ports may hold nearly half of them.
const RESERVED: usize = 768;
/// Connections let in beyond a limit, only to be told that the node is full.
const DOORSTEP: usize = 64;

pub(in crate::runtime) struct Places {
    /// By [`Resource`].
    limits: [usize; 2],
    doorstep: usize,
    handshake_limiter: HandshakeLimiter,
}

impl Places {
    /// Takes all the descriptors that the process may have.
    pub(in crate::runtime) fn new(limits: &Limits) -> Self {
        let files = rustix::process::Resource::Nofile;
        let maximum = getrlimit(files).maximum;
        // If this fails, the lower limit stands.
        let _ = setrlimit(files, Rlimit { current: maximum, maximum });
        let descriptors = getrlimit(files).current.map_or(usize::MAX, |it| it as usize);
        let sockets = descriptors
            .saturating_sub(RESERVED + DOORSTEP + crate::runtime::push::sockets())
            .max(descriptors / 8);
        if sockets < limits.connections {
            tracing::info!(descriptors, sockets, "descriptors limit the connections over TCP");
        }
        Self {
            limits: [sockets, limits.connections],
            doorstep: DOORSTEP.min(descriptors / 8),
            handshake_limiter: HandshakeLimiter::new(limits.handshakes),
        }
    }

    /// How many devices may be connected over TCP.
    pub(super) fn sockets(&self) -> usize {
        self.limits[Resource::Sockets as usize]
    }

    /// How many more devices there is room for, whichever transport they use.
    pub(in crate::runtime) fn room(&self, shared: &Shared) -> usize {
        self.least_left(true, 0, shared)
    }

    fn least_left(&self, has_socket: bool, extra: usize, shared: &Shared) -> usize {
        let left = |resource: Resource| {
            let taken = shared.gateways.iter().map(|it| it.taken(resource)).sum();
            self.limits[resource as usize].saturating_add(extra).saturating_sub(taken)
        };
        Resource::taken(has_socket).map(left).fold(usize::MAX, usize::min)
    }

    /// A place for a new connection from this address, unless it is to be shut out.
    pub(super) fn enter(
        &self,
        address: IpAddr,
        has_socket: bool,
        shared: &Shared,
    ) -> Option<Place> {
        let evict = |occupant: Occupant| {
            for gateway in &shared.gateways {
                gateway.mailbox.post([GatewayMail::Evict(occupant.clone())]);
            }
        };
        let room = self.least_left(has_socket, self.doorstep, shared);
        let place = self.handshake_limiter.enter(address, room, evict);
        if place.is_none() {
            shared.shut_out.fetch_add(1, Relaxed);
        }
        place
    }
}
