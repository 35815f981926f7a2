//! The node's room for devices' connections, which both transports share.

use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;

use crate::runtime::handshake_limiter::{HandshakeLimiter, Occupant, Place};
use crate::runtime::shared::{GatewayMail, Shared};

pub(in crate::runtime) struct Places {
    connections: usize,
    handshake_limiter: HandshakeLimiter,
}

impl Places {
    /// Room for so many connections, of which so many have not been greeted.
    pub(in crate::runtime) fn new(connections: usize, handshakes: usize) -> Self {
        Self { connections, handshake_limiter: HandshakeLimiter::new(handshakes) }
    }

    /// A place for a new connection from this address, unless it is to be shut out.
    pub(super) fn enter(&self, address: IpAddr, shared: &Shared) -> Option<Place> {
        let open: usize = shared.gateways.iter().map(|it| it.connections.load(Relaxed)).sum();
        let evict = |occupant: Occupant| {
            for gateway in &shared.gateways {
                gateway.mailbox.post([GatewayMail::Evict(occupant.clone())]);
            }
        };
        let room = self.connections.saturating_sub(open);
        let place = self.handshake_limiter.enter(address, room, evict);
        if place.is_none() {
            shared.shut_out.fetch_add(1, Relaxed);
        }
        place
    }
}
