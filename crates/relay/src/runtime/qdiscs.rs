//! The counters of Linux's queueing disciplines, which only netlink gives. See rtnetlink(7).

use std::collections::BTreeMap;
use std::io::{self, Read};

use socket2::{Domain, Socket, Type};

const AF_NETLINK: i32 = 16;
const RTM_NEWQDISC: u16 = 36;
const RTM_GETQDISC: u16 = 38;
/// `NLM_F_REQUEST | NLM_F_DUMP`.
const DUMP: u16 = 0x301;
/// An `nlmsghdr` and a `tcmsg`, and where the interface's index and the parent are in them.
const HEADER_BYTES: usize = 36;
const INDEX_AT: usize = 20;
const PARENT_AT: usize = 28;
const TC_H_ROOT: u32 = u32::MAX;
const TCA_KIND: u16 = 1;
const TCA_STATS: u16 = 3;

/// The packets that each interface's root discipline has sent and dropped, by the interface's index.
pub(super) fn read() -> io::Result<BTreeMap<u32, [u32; 2]>> {
    if !cfg!(target_os = "linux") {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let mut socket = Socket::new(Domain::from(AF_NETLINK), Type::DGRAM, None)?;
    // The kernel makes each part of its answer before the call for the last one returns.
    socket.set_nonblocking(true)?;
    let mut request = Vec::from((HEADER_BYTES as u32).to_ne_bytes());
    request.extend([RTM_GETQDISC, DUMP].into_iter().flat_map(u16::to_ne_bytes));
    request.resize(HEADER_BYTES, 0);
    socket.send(&request)?;
    let (mut roots, mut buffer) = (BTreeMap::new(), vec![0; 32 << 10]);
    loop {
        let length = socket.read(&mut buffer)?;
        let mut rest = &buffer[..length];
        while let Some(length) = field(rest, 0).map(u32::from_ne_bytes) {
            if field(rest, 4).map(u16::from_ne_bytes) != Some(RTM_NEWQDISC) {
                return Ok(roots);
            }
            roots
                .extend(parse(take(&mut rest, length as usize).ok_or(io::ErrorKind::InvalidData)?));
        }
    }
}

/// None unless it is a root. `netem` drops packets however few there are, and is left out.
fn parse(message: &[u8]) -> Option<(u32, [u32; 2])> {
    let word = |bytes, at| field(bytes, at).map(u32::from_ne_bytes);
    let attribute = |kind| {
        let mut rest = message.get(HEADER_BYTES..)?;
        loop {
            let length = u16::from_ne_bytes(field(rest, 0)?);
            let next = take(&mut rest, length.into())?;
            if u16::from_ne_bytes(field(next, 2)?) == kind {
                return next.get(4..);
            }
        }
    };
    let counts = word(message, PARENT_AT)? == TC_H_ROOT && attribute(TCA_KIND)? != b"netem\0";
    let stats = attribute(TCA_STATS).filter(|_| counts)?;
    Some((word(message, INDEX_AT)?, [word(stats, 8)?, word(stats, 12)?]))
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}

/// Splits off a record and its padding.
fn take<'a>(rest: &mut &'a [u8], length: usize) -> Option<&'a [u8]> {
    rest.split_off(..length.max(1).next_multiple_of(4))?.get(..length)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    #[test]
    fn the_kernel_tells_of_the_loopback_interface() {
        assert!(super::read().unwrap().contains_key(&1));
    }
}
