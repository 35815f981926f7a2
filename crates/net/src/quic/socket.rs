//! UDP sockets that receive and send in batches.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::Range;

use bytes::BytesMut;
use quinn_proto::Transmit;
use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use socket2::SockRef;

/// The most that the kernel hands over as one, after joining a sender's datagrams.
const JOINED_BYTES: usize = 64 << 10;
/// The most datagrams that the kernel is given as one, to cut up.
const SEGMENTS: usize = 32;
/// How many sends are gathered for one system call.
const SEND_BATCH: usize = 32;
/// How much may wait for room in the kernel. More is dropped, which QUIC takes for congestion.
const QUEUE_BYTES: usize = 4 << 20;

/// Binds a port that this user's other sockets may share.
pub(super) fn bind_shared(address: SocketAddr) -> io::Result<UdpSocket> {
    let (socket, address) = crate::listener::open(address, socket2::Type::DGRAM)?;
    // A port that the kernel chooses must not be one that is in use already.
    socket.set_reuse_port(address.port() != 0)?;
    socket.bind(&address.into())?;
    socket.set_reuse_port(true)?;
    Ok(socket.into())
}

/// Finds whether a port is free. It does not share it, which would divert its holder's packets.
pub fn try_port(address: SocketAddr) -> io::Result<()> {
    let (socket, address) = crate::listener::open(address, socket2::Type::DGRAM)?;
    socket.bind(&address.into())
}

pub(super) struct Socket {
    pub(super) udp: UdpSocket,
    state: UdpSocketState,
}

impl Socket {
    /// Asks for buffers of this size. The system may give less.
    pub(super) fn new(udp: UdpSocket, buffer_bytes: usize) -> io::Result<Self> {
        let socket = SockRef::from(&udp);
        let _ = socket.set_recv_buffer_size(buffer_bytes);
        let _ = socket.set_send_buffer_size(buffer_bytes);
        Ok(Self { state: UdpSocketState::new((&udp).into())?, udp })
    }

    /// Hands over one batch of datagrams. Returns whether there may be more.
    pub(super) fn receive(&self, mut take: impl FnMut(&RecvMeta, BytesMut)) -> io::Result<bool> {
        thread_local!(static SCRATCH: RefCell<Vec<u8>> = vec![0; BATCH_SIZE * JOINED_BYTES].into());
        SCRATCH.with_borrow_mut(|scratch| {
            let mut parts = scratch.chunks_mut(JOINED_BYTES);
            let mut buffers: [_; BATCH_SIZE] =
                std::array::from_fn(|_| IoSliceMut::new(parts.next().unwrap_or_default()));
            let mut metas = [RecvMeta::default(); BATCH_SIZE];
            let count = match self.state.recv((&self.udp).into(), &mut buffers, &mut metas) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                count => count?,
            };
            for (meta, buffer) in metas[..count].iter().zip(&buffers) {
                buffer[..meta.len].chunks(meta.stride.max(1)).for_each(|it| take(meta, it.into()));
            }
            Ok(count == BATCH_SIZE)
        })
    }
}

/// Datagrams for one destination.
struct Queued {
    bytes: Range<usize>,
    to: SocketAddr,
    /// The address that was dialled, as a machine may have several.
    from: Option<IpAddr>,
    /// The size of each, if there are several.
    segment: Option<usize>,
}

/// Datagrams that wait for a batch to fill, or for room in the kernel.
#[derive(Default)]
pub(super) struct SendQueue {
    queued: VecDeque<Queued>,
    bytes: Vec<u8>,
    scratch: Vec<u8>,
    /// How many datagrams it has ever been given.
    pub(super) total: u64,
}

impl SendQueue {
    /// Queues what `write` puts in a buffer, given how many datagrams that may be.
    /// Returns whether there was anything.
    pub(super) fn push(
        &mut self,
        socket: &Socket,
        write: impl FnOnce(usize, &mut Vec<u8>) -> Option<Transmit>,
    ) -> bool {
        self.scratch.clear();
        let segments = socket.state.max_gso_segments().min(SEGMENTS);
        let Some(transmit) = write(segments, &mut self.scratch) else { return false };
        let Transmit { destination: to, src_ip: from, segment_size: segment, size, .. } = transmit;
        self.total += segment.map_or(1, |each| size.div_ceil(each)) as u64;
        if self.bytes.len() < QUEUE_BYTES {
            let bytes = self.bytes.len()..self.bytes.len() + size;
            self.bytes.extend_from_slice(&self.scratch[..size]);
            self.queued.push_back(Queued { bytes, to, from, segment });
            if self.queued.len().is_multiple_of(SEND_BATCH) {
                self.flush(socket);
            }
        }
        true
    }

    /// Sends all that the kernel has room for. Returns whether that was all.
    pub(super) fn flush(&mut self, socket: &Socket) -> bool {
        while let Some(first) = self.queued.front() {
            let sent = match self.send_some(socket, first) {
                Ok(sent) => sent,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                // Such as a destination with no route. It counts as lost on the way.
                Err(_) => 1,
            };
            self.queued.drain(..sent);
        }
        let gone = self.queued.front().map_or(self.bytes.len(), |it| it.bytes.start);
        if 2 * gone >= self.bytes.len() {
            self.bytes.drain(..gone);
            for Queued { bytes, .. } in &mut self.queued {
                *bytes = bytes.start - gone..bytes.end - gone;
            }
        }
        self.queued.is_empty()
    }

    /// The same for a process that is ending. It waits up to a second for room.
    pub(super) fn flush_patiently(&mut self, socket: &Socket) {
        for _ in 0..1000 {
            if self.flush(socket) {
                return;
            }
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    }

    fn send_some(&self, socket: &Socket, first: &Queued) -> io::Result<usize> {
        #[cfg(target_os = "linux")]
        {
            let is_alike = |it: &&Queued| it.segment.is_none() && it.from == first.from;
            let count = self.queued.iter().take(SEND_BATCH).take_while(is_alike).count();
            if let Some(from) = first.from.filter(|_| count > 1) {
                return self.send_many(socket, from, count);
            }
        }
        let transmit = quinn_udp::Transmit {
            destination: first.to,
            ecn: None,
            contents: &self.bytes[first.bytes.clone()],
            segment_size: first.segment,
            src_ip: first.from,
        };
        socket.state.try_send((&socket.udp).into(), &transmit).map(|()| 1)
    }

    #[cfg(target_os = "linux")]
    fn send_many(&self, socket: &Socket, from: IpAddr, count: usize) -> io::Result<usize> {
        use std::os::fd::AsRawFd;

        use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
        use nix::sys::socket::{ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, sendmmsg};

        let (v4, v6);
        let (source, space) = match from {
            IpAddr::V4(ip) => {
                let ip = in_addr { s_addr: ip.to_bits().to_be() };
                v4 = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: ip, ipi_addr: ip };
                (ControlMessage::Ipv4PacketInfo(&v4), nix::cmsg_space!(in_pktinfo))
            }
            IpAddr::V6(ip) => {
                v6 = in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: in6_addr { s6_addr: ip.octets() } };
                (ControlMessage::Ipv6PacketInfo(&v6), nix::cmsg_space!(in6_pktinfo))
            }
        };
        let parts = |it: &Queued| {
            ([io::IoSlice::new(&self.bytes[it.bytes.clone()])], Some(SockaddrStorage::from(it.to)))
        };
        let (slices, to): (Vec<_>, Vec<_>) = self.queued.iter().take(count).map(parts).unzip();
        let (fd, mut headers) =
            (socket.udp.as_raw_fd(), MultiHeaders::preallocate(count, Some(space)));
        Ok(sendmmsg(fd, &mut headers, &slices, to, [source], MsgFlags::empty())?.count())
    }
}
