//! Listening on both families, whatever the system's defaults.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};

use rustix::io::Errno;
use socket2::{Domain, Socket, Type};

const BACKLOG: i32 = 8192;

/// Listens at an address. `[::]` means every address that the machine has: it takes IPv4 too, and
/// only IPv4 if the kernel has no IPv6.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let (socket, address) = open(address, Type::STREAM)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// A socket for listening at an address, and what to bind it to.
pub(crate) fn open(address: SocketAddr, kind: Type) -> io::Result<(Socket, SocketAddr)> {
    let is_dual = address.ip() == Ipv6Addr::UNSPECIFIED;
    let socket = match Socket::new(Domain::for_address(address), kind, None) {
        Err(error) if is_dual && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) => {
            return open((Ipv4Addr::UNSPECIFIED, address.port()).into(), kind);
        }
        socket => socket?,
    };
    if is_dual {
        socket.set_only_v6(false)?;
    }
    Ok((socket, address))
}
