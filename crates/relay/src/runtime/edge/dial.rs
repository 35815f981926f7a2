//! Which relay an edge tries first, and the handshake with it.

use std::hash::BuildHasher;
use std::io;
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use foldhash::quality::FixedState;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

use super::control::Member;
use crate::config::EdgeFile;
use crate::runtime::pipe::Pipe;

/// For each step. The uplink gives up sooner, so this only ends the thread that dials.
const TIMEOUT: Duration = Duration::from_secs(3);

/// The relays' names, best first. The order within a region differs for each edge, so the edges of
/// a relay that fails spread over the others.
pub(super) fn by_preference(relays: &[Member], edge: &EdgeFile) -> Vec<String> {
    let mut relays = Vec::from_iter(relays);
    relays.sort_by_key(|relay| {
        let draw = FixedState::default().hash_one((&edge.name, &relay.name));
        (relay.region != edge.region, draw)
    });
    relays.into_iter().map(|relay| relay.name.clone()).collect()
}

/// Blocks until the relay of this name has proved itself.
pub(super) fn connect(tls: Arc<ClientConfig>, name: &str, address: &str) -> io::Result<Pipe> {
    let mut dialled = Err(io::Error::other(format!("{address} has no address")));
    for address in address.to_socket_addrs()? {
        dialled = dialled.or_else(|_| TcpStream::connect_timeout(&address, TIMEOUT));
    }
    let mut socket = dialled?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.set_write_timeout(Some(TIMEOUT))?;
    let name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
    let mut tls = ClientConnection::new(tls, name).map_err(io::Error::other)?;
    while tls.is_handshaking() {
        tls.complete_io(&mut socket)?;
    }
    Pipe::new(socket, tls.into())
}
