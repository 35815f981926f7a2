//! Devices' sockets: QUIC, and WebSocket over TLS, on one thread for each gateway.

mod channel;
mod connection;
mod places;
mod quic;
mod server;
mod site;
mod tcp;
mod unread;
pub(crate) mod upgrade;
pub(crate) mod websocket;

use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hawser_net::quic::ResetTable;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub(super) use self::places::Places;
pub(super) use self::server::{Server, poll};
pub(crate) use self::site::Site;
use super::listener::Listener;
use super::shared::{GatewayMail, Shared};

/// Descriptors that devices may never take, so that the log and the peers always have some. Strangers
/// on the other two ports may hold nearly half of them.
const RESERVED: usize = 768;
/// Connections let in beyond the limit, only to be told that the node is full.
const DOORSTEP: usize = 64;
/// Unsent bytes that the kernel may hold for a device. More would only hide that it is slow.
const UNSENT_BYTES: u32 = 128 << 10;

/// Takes all the descriptors that the process may have, and lowers the limit on connections to
/// fit. Returns how many sockets devices may hold in all.
pub(super) fn make_room(connections: &mut usize) -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this fails, the lower limit stands.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let descriptors = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
    let room = descriptors
        .saturating_sub(RESERVED + DOORSTEP + super::push::sockets())
        .max(descriptors / 8);
    if room < *connections {
        tracing::info!(descriptors, connections = room, "descriptors limit the connections");
        *connections = room;
    }
    *connections + DOORSTEP.min(descriptors / 8)
}

pub(super) fn reset_table() -> Option<Arc<ResetTable>> {
    #[cfg(target_os = "linux")]
    if let Ok(file) = rustix::fs::memfd_create("resets", rustix::fs::MemfdFlags::CLOEXEC) {
        return Some(ResetTable::new(file.into()));
    }
    None
}

/// Gives each new TCP connection to the gateway that has fewest, until the relay stops.
pub(super) fn accept(mut listener: Listener, places: &Places, shared: &Shared) {
    while !shared.is_stopped() {
        let Some(socket) = listener.accept() else { continue };
        let Ok(peer) = socket.peer_addr() else { continue };
        let Some(place) = places.enter(peer.ip(), shared) else { continue };
        let emptiest = shared.gateways.iter().min_by_key(|it| it.connections.load(Relaxed));
        if let Some(gateway) = emptiest.filter(|_| prepare(&socket).is_ok()) {
            gateway.connections.fetch_add(1, Relaxed);
            gateway.mailbox.post([GatewayMail::Connection(socket, place)]);
        }
    }
}

fn prepare(socket: &TcpStream) -> io::Result<()> {
    socket.set_nonblocking(true)?;
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    Ok(())
}
