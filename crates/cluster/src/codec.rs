//! The primitives of the wire and disk formats: varints and length-prefixed bytes.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::ids::{NodeId, ReplicaId};

/// Bytes that do not parse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub(crate) &'static str);

/// An encoder that refers to large payloads instead of copying them, so that one big entry queued
/// for forty peers is held once.
#[derive(Default)]
pub(crate) struct Writer {
    sealed: VecDeque<Bytes>,
    sealed_len: usize,
    open: BytesMut,
}

impl Writer {
    const COPY_BELOW_BYTES: usize = 2048;

    pub(crate) fn with_capacity(bytes: usize) -> Self {
        Self { open: BytesMut::with_capacity(bytes), ..Self::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.sealed_len + self.open.len()
    }

    pub(crate) fn byte(&mut self, byte: u8) {
        self.open.put_u8(byte);
    }

    pub(crate) fn varint(&mut self, value: u64) {
        put_varint(&mut self.open, value);
    }

    pub(crate) fn millis(&mut self, time: Duration) {
        self.varint(time.as_millis() as u64);
    }

    pub(crate) fn node(&mut self, node: NodeId) {
        self.varint(node.0.into());
    }

    /// Writes a replica's id without its node, which the reader must know.
    pub(crate) fn nonce(&mut self, id: ReplicaId) {
        self.open.put_uint_le(id.nonce(), ReplicaId::NONCE_BYTES);
    }

    pub(crate) fn text(&mut self, text: &str) {
        self.varint(text.len() as u64);
        self.open.put_slice(text.as_bytes());
    }

    pub(crate) fn bytes(&mut self, bytes: &Bytes) {
        self.varint(bytes.len() as u64);
        if bytes.len() < Self::COPY_BELOW_BYTES {
            return self.open.put_slice(bytes);
        }
        self.sealed_len = self.len() + bytes.len();
        self.sealed.extend([self.open.split().freeze(), bytes.clone()]);
    }

    /// Moves the first `count` bytes written to the end of `out`.
    pub(crate) fn drain_into(&mut self, out: &mut BytesMut, mut count: usize) {
        while let Some(piece) = self.sealed.front_mut() {
            let taken = count.min(piece.len());
            out.put_slice(&piece.split_to(taken));
            self.sealed_len -= taken;
            count -= taken;
            if !piece.is_empty() {
                return;
            }
            self.sealed.pop_front();
        }
        out.put_slice(&self.open[..count]);
        self.open.advance(count);
    }

    pub(crate) fn checksum(&mut self, checksum: u32) {
        checksum.to_le_bytes().into_iter().for_each(|it| self.byte(it));
    }

    pub(crate) fn finish(mut self) -> Bytes {
        let mut out = BytesMut::with_capacity(self.len());
        self.drain_into(&mut out, self.len());
        out.freeze()
    }
}

pub(crate) fn put_varint(out: &mut BytesMut, mut value: u64) {
    while value >= 0x80 {
        out.put_u8(value as u8 | 0x80);
        value >>= 7;
    }
    out.put_u8(value as u8);
}

/// The decoder for what [`Writer`] writes.
pub(crate) struct Reader(pub(crate) Bytes);

impl Reader {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn byte(&mut self) -> Result<u8, Malformed> {
        self.0.try_get_u8().map_err(|_| Malformed("ending"))
    }

    pub(crate) fn millis(&mut self) -> Result<Duration, Malformed> {
        self.varint().map(Duration::from_millis)
    }

    pub(crate) fn checksum(&mut self) -> Result<u32, Malformed> {
        Ok(u32::from_le_bytes([self.byte()?, self.byte()?, self.byte()?, self.byte()?]))
    }

    pub(crate) fn flag(&mut self) -> Result<bool, Malformed> {
        Ok(self.byte()? != 0)
    }

    pub(crate) fn varint(&mut self) -> Result<u64, Malformed> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Malformed("varint"))
    }

    pub(crate) fn short(&mut self) -> Result<u16, Malformed> {
        self.varint()?.try_into().map_err(|_| Malformed("id"))
    }

    pub(crate) fn node(&mut self) -> Result<NodeId, Malformed> {
        self.short().map(NodeId)
    }

    pub(crate) fn nonce(&mut self, node: NodeId) -> Result<ReplicaId, Malformed> {
        match self.0.try_get_uint_le(ReplicaId::NONCE_BYTES) {
            Ok(nonce @ 1..) => Ok(ReplicaId::from_parts(node, nonce)),
            _ => Err(Malformed("replica id")),
        }
    }

    pub(crate) fn bytes(&mut self) -> Result<Bytes, Malformed> {
        match usize::try_from(self.varint()?) {
            Ok(len) if len <= self.0.len() => Ok(self.0.split_to(len)),
            _ => Err(Malformed("length")),
        }
    }

    pub(crate) fn text(&mut self) -> Result<String, Malformed> {
        String::from_utf8(self.bytes()?.to_vec()).map_err(|_| Malformed("text"))
    }

    /// Reads a count and that many items. Every item takes a byte, so the input bounds the work.
    pub(crate) fn list<T, C: FromIterator<T>>(
        &mut self,
        mut item: impl FnMut(&mut Self) -> Result<T, Malformed>,
    ) -> Result<C, Malformed> {
        (0..self.varint()?).map(|_| item(self)).collect()
    }
}
