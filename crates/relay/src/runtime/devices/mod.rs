//! Devices' sockets: QUIC, and WebSocket over TLS, on one thread for each gateway.

mod channel;
mod connection;
mod front;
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

use hawser_net::quic::ResetTable;

pub(super) use self::front::{Front, RESETS};
pub(super) use self::places::Places;
pub(crate) use self::site::Site;
use super::listener::Listener;
use super::shared::{GatewayMail, Shared};
use crate::gateway::Resource;

/// Unsent bytes that the kernel may hold for a device. More would only hide that it is slow.
const UNSENT_BYTES: u32 = 128 << 10;

fn reset_table() -> Option<Arc<ResetTable>> {
    #[cfg(target_os = "linux")]
    if let Ok(file) = rustix::fs::memfd_create("resets", rustix::fs::MemfdFlags::CLOEXEC) {
        return Some(ResetTable::new(file.into()));
    }
    None
}

/// Gives each new TCP connection to the gateway that has fewest, until the relay stops.
fn accept(mut listener: Listener, places: &Places, shared: &Shared) {
    while !shared.is_stopped() {
        let Some(socket) = listener.accept() else { continue };
        let Ok(peer) = socket.peer_addr() else { continue };
        let Some(place) = places.enter(peer.ip(), true, shared) else { continue };
        let emptiest = shared.gateways.iter().min_by_key(|it| it.taken(Resource::Connections));
        if let Some(gateway) = emptiest.filter(|_| prepare(&socket).is_ok()) {
            gateway.note_opened(true);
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
