//! Several streams of items over one stream of frames, so that a large item holds up only its own.
//!
//! A frame is the number of a [`Lane`], and then that lane's next bytes. In each lane, an item is its
//! length in four bytes, and then its content.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes, BytesMut};

/// The largest frame.
pub const FRAME_BYTES: usize = 1 + (64 << 10);
/// The largest item: a request, a notice or a record, and what addresses it.
pub(super) const ITEM_BYTES: usize = hawser_protocol::limits::FRAME_BYTES + (9 << 20);
const LENGTH_BYTES: usize = 4;
/// The room with which an item begins, which suits most.
const SMALL_BYTES: usize = 128;

/// Why a link between an edge and a relay is given up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// The other end has sent what no sound program would.
    #[error("it sent a frame that cannot be read")]
    Unreadable,
    /// Nothing has come from the other end for too long.
    #[error("it has fallen silent")]
    Silent,
    /// Too much waits to be sent to the edge, or has waited too long.
    #[error("the edge reads more slowly than its groups are written to")]
    Lagging,
    /// Too much of what the edge has sent waits for the node.
    #[error("the edge sends more than the node can take")]
    Flooding,
    /// The relay takes no devices, or wants those that it has to leave.
    #[error("the relay is not serving")]
    NotServing,
    /// The operator has revoked the edge.
    #[error("the edge has been revoked")]
    Revoked,
    /// The edge is evening out the relays' edges.
    #[error("another relay feeds fewer edges")]
    Uneven,
    /// The connection has ended, or could not be made.
    #[error("the connection has closed")]
    Closed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    /// All whose order matters. It goes first.
    Live,
    /// Trees, ranges, lookups and slices of files, each of which somebody waits for.
    Answers,
    /// Backlogs, which take turns with those.
    Pages,
}

/// One lane's bytes that have yet to be sent, each item with whatever is to be held until it has gone.
#[derive(Debug)]
pub(super) struct Outbound<Held = ()> {
    lane: Lane,
    items: VecDeque<(Bytes, Held)>,
    bytes: usize,
}

impl<Held> Outbound<Held> {
    pub(super) fn new(lane: Lane) -> Self {
        Self { lane, items: VecDeque::new(), bytes: 0 }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// About the memory that they take, which for small items is far more.
    pub(super) fn weight(&self) -> usize {
        self.bytes + self.items.len() * 2 * SMALL_BYTES
    }

    /// Queues the item that `write` makes.
    pub(super) fn push(&mut self, held: Held, write: impl FnOnce(&mut Vec<u8>)) {
        let mut item = Vec::with_capacity(SMALL_BYTES);
        item.put_u32(0);
        write(&mut item);
        let length = (item.len() - LENGTH_BYTES) as u32;
        item[..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
        self.bytes += item.len();
        self.items.push_back((item.into(), held));
    }

    pub(super) fn poll_frame(&mut self) -> Option<Bytes> {
        self.items.front()?;
        let mut frame = Vec::with_capacity(FRAME_BYTES.min(1 + self.bytes));
        frame.put_u8(self.lane as u8);
        while frame.len() < FRAME_BYTES
            && let Some((item, _)) = self.items.front_mut()
        {
            let taken = item.len().min(FRAME_BYTES - frame.len());
            frame.put_slice(&item[..taken]);
            item.advance(taken);
            self.items.pop_front_if(|(item, _)| item.is_empty());
        }
        self.bytes -= frame.len() - 1;
        Some(frame.into())
    }
}

/// The bytes that have come, and are not yet taken as items.
#[derive(Debug, Default)]
pub(super) struct Inbound([BytesMut; 3]);

impl Inbound {
    pub(super) fn bytes(&self) -> usize {
        self.0.iter().map(BytesMut::len).sum()
    }

    pub(super) fn push(&mut self, frame: &[u8]) -> Result<(), Fault> {
        let (lane, bytes) = frame.split_first().ok_or(Fault::Unreadable)?;
        self.0.get_mut(usize::from(*lane)).ok_or(Fault::Unreadable)?.put_slice(bytes);
        Ok(())
    }

    pub(super) fn pop(&mut self) -> Result<Option<Bytes>, Fault> {
        for lane in &mut self.0 {
            let Some(length) = lane.first_chunk().map(|it| u32::from_be_bytes(*it) as usize) else {
                continue;
            };
            if length > ITEM_BYTES {
                return Err(Fault::Unreadable);
            }
            if lane.len() >= LENGTH_BYTES + length {
                lane.advance(LENGTH_BYTES);
                let item = lane.split_to(length).freeze();
                // The room that one large item needed is not kept.
                if length > 16 * FRAME_BYTES {
                    *lane = BytesMut::from(&lane[..]);
                }
                return Ok(Some(item));
            }
        }
        Ok(None)
    }
}
