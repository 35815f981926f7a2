//! Telling devices that their relay's process has died, as the kernel does for TCP.
//!
//! A device that only listens would otherwise learn of it at its next ping. So each open connection
//! has a row in a file in memory, from which another process can send it a stateless reset
//! (RFC 9000, section 10.3). A row can end its connection, but not read it.

use std::collections::hash_map::{Entry, HashMap};
use std::fs::File;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use aws_lc_rs::hmac::{self, HMAC_SHA256};
use quinn_proto::{
    ConnectionId, ConnectionIdGenerator, EndpointConfig, RandomConnectionIdGenerator,
};

use super::live_ids::{Claim, Issued};
use super::socket;

/// A row is the relay's address, the device's and the token, as text with spaces to fill this.
const ROW_BYTES: usize = 160;

/// The table of a process's open connections.
pub struct ResetTable {
    file: File,
    /// The rows that are free, and how many there are in all.
    rows: Mutex<(Vec<u64>, u64)>,
}

impl ResetTable {
    /// Keeps the table in an empty file, to which writes must never block.
    pub fn new(file: File) -> Arc<Self> {
        Arc::new(Self { file, rows: Mutex::default() })
    }

    /// The file, for whoever will [send the resets](send_resets).
    pub fn file(&self) -> io::Result<File> {
        self.file.try_clone()
    }

    fn write(&self, row: u64, text: &str) {
        // If this fails, that device finds out by its ping.
        let _ = self.file.write_at(format!("{text:ROW_BYTES$}").as_bytes(), row * ROW_BYTES as u64);
    }
}

/// One connection's row. Dropping it clears that.
pub(super) struct Row(Arc<ResetTable>, u64);

impl Drop for Row {
    fn drop(&mut self) {
        self.0.write(self.1, "");
        self.0.rows.lock().unwrap_or_else(PoisonError::into_inner).0.push(self.1);
    }
}

/// Works out the reset token of each connection that one endpoint accepts.
pub(super) struct Resets {
    key: hmac::Key,
    issued: Issued,
    pub(super) table: Option<Arc<ResetTable>>,
}

impl Resets {
    /// Also returns the config that the endpoint must have.
    pub(super) fn new(secret: &[u8]) -> (Self, EndpointConfig) {
        let key = hmac::sign(&hmac::Key::new(HMAC_SHA256, b"hawser stateless reset"), secret);
        let (key, issued) = (hmac::Key::new(HMAC_SHA256, key.as_ref()), Issued::default());
        let (mut config, shared) = (EndpointConfig::new(Arc::new(key.clone())), issued.clone());
        config.cid_generator(move || Box::new(Ids(shared.clone())));
        // Every device of a restarted relay needs one, and each is smaller than what it answers.
        config.min_reset_interval(Duration::ZERO);
        (Self { key, issued, table: None }, config)
    }

    /// Must directly precede the endpoint's `accept`.
    pub(super) fn begin_claim(&self) -> Claim {
        Claim::new(self.issued.clone())
    }

    /// Must directly follow the endpoint's `accept`. A device goes on using its first connection ID.
    pub(super) fn add_row(&self, local: SocketAddr, remote: SocketAddr) -> Option<Row> {
        let table = self.table.clone()?;
        let tag = hmac::sign(&self.key, &self.issued.latest()?);
        let token = u128::from_be_bytes(*tag.as_ref().first_chunk()?);
        let row = {
            let (free, count) = &mut *table.rows.lock().unwrap_or_else(PoisonError::into_inner);
            free.pop().unwrap_or_else(|| std::mem::replace(count, *count + 1))
        };
        table.write(row, &format!("{local} {remote} {token:x}"));
        Some(Row(table, row))
    }
}

/// Connection IDs of 64 random bits. The library's default has 24, and it does not check that a
/// Retry's is free. A dial that draws one in use is never answered again.
struct Ids(Issued);

impl ConnectionIdGenerator for Ids {
    fn generate_cid(&mut self) -> ConnectionId {
        let id = RandomConnectionIdGenerator::new(self.cid_len()).generate_cid();
        self.0.push(id);
        id
    }

    fn cid_len(&self) -> usize {
        super::live_ids::ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// Resets every connection in the table of a process that has ended.
pub fn send_resets(table: &File) -> io::Result<()> {
    let mut rows = vec![0; table.metadata()?.len() as usize];
    table.read_exact_at(&mut rows, 0)?;
    let mut sockets = HashMap::<_, UdpSocket>::new();
    for (local, remote, token) in rows.chunks(ROW_BYTES).filter_map(parse) {
        let socket = match sockets.entry(local) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(socket::bind_shared(local)?),
        };
        // It looks like a short packet, and ends with the token.
        let mut packet = vec![0; 8];
        aws_lc_rs::rand::fill(&mut packet).map_err(io::Error::other)?;
        packet[0] = 0x40 | packet[0] >> 2;
        packet.extend(token.to_be_bytes());
        // One that cannot be reached must not keep the rest from hearing.
        let _ = socket.send_to(&packet, remote);
    }
    Ok(())
}

fn parse(row: &[u8]) -> Option<(SocketAddr, SocketAddr, u128)> {
    let mut words = str::from_utf8(row).ok()?.split(' ');
    let mut address = || {
        let mut address: SocketAddr = words.next()?.parse().ok()?;
        address.set_ip(address.ip().to_canonical());
        Some(address)
    };
    Some((address()?, address()?, u128::from_str_radix(words.next()?, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn a_full_relays_connection_ids_do_not_repeat() {
        let mut ids = Ids(Issued::default());
        assert_eq!((0..100_000).map(|_| ids.generate_cid()).collect::<HashSet<_>>().len(), 100_000);
    }
}
