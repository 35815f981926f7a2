//! The wire format by which a replica that is behind fetches its leader's log from any other.

use bytes::Bytes;
use raft::eraftpb::Entry;

use super::{Position, decode_entries, encode_entries};
use crate::codec::{Malformed, Reader, Writer};
use crate::storage::SnapshotMeta;

/// Each is about one [leader](crate::payload::Leader)'s log, and means nothing under another.
pub(crate) enum FetchItem {
    /// Sent to every peer on every heartbeat by a replica that is fetching, and in answer to that.
    Holding(Holding),
    Request(FetchRequest),
    /// With the [number](FetchRequest::number) of its request.
    Answer(u64, FetchAnswer),
}

pub(crate) enum FetchAnswer {
    /// The entries that follow a position, of which there is at least one.
    Entries(Position, Vec<Entry>),
    SnapshotPart(SnapshotPart),
    /// The sender cannot answer the request.
    Refusal,
}

/// What a replica can give to others.
#[derive(Clone, Copy)]
pub(crate) struct Holding {
    /// Up to here it has only a snapshot.
    pub(crate) base: u64,
    pub(crate) last: u64,
    pub(crate) is_fetching: bool,
    /// Whether its neighbours may leave it to fetch from other regions for them.
    pub(crate) can_import: bool,
}

/// Asks for entries, or for a snapshot if the first of them has been trimmed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FetchRequest {
    /// Tells its answer from a late one to a request that was given up.
    pub(crate) number: u64,
    pub(crate) first: u64,
    pub(crate) last: u64,
    pub(crate) max_bytes: u32,
    /// The [id](SnapshotPart::id) of a snapshot that the sender has begun to fetch, and how much of it has come.
    pub(crate) resume: (u64, u64),
}

pub(crate) struct SnapshotPart {
    /// Drawn at each loading, since a node that restarts may encode the same state in other bytes.
    pub(crate) id: u64,
    pub(crate) meta: SnapshotMeta,
    pub(crate) total_bytes: u64,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
}

impl FetchItem {
    pub(crate) fn encode(&self, out: &mut Writer) {
        match self {
            Self::Holding(Holding { base, last, is_fetching, can_import }) => {
                out.byte(0);
                [*base, *last].into_iter().for_each(|it| out.varint(it));
                [*is_fetching, *can_import].into_iter().for_each(|it| out.byte(it.into()));
            }
            &Self::Request(FetchRequest { number, first, last, max_bytes, resume }) => {
                out.byte(1);
                out.varint(number);
                let fields = [first, last, max_bytes.into(), resume.0, resume.1];
                fields.into_iter().for_each(|it| out.varint(it));
            }
            Self::Answer(number, answer) => {
                out.byte(2);
                out.varint(*number);
                answer.encode(out);
            }
        }
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(match input.byte()? {
            0 => Self::Holding(Holding {
                base: input.varint()?,
                last: input.varint()?,
                is_fetching: input.flag()?,
                can_import: input.flag()?,
            }),
            1 => Self::Request(FetchRequest {
                number: input.varint()?,
                first: input.varint()?,
                last: input.varint()?,
                max_bytes: input.varint()?.try_into().map_err(|_| Malformed("fetch"))?,
                resume: (input.varint()?, input.varint()?),
            }),
            2 => Self::Answer(input.varint()?, FetchAnswer::decode(input)?),
            _ => return Err(Malformed("fetch")),
        })
    }
}

impl FetchAnswer {
    fn encode(&self, out: &mut Writer) {
        match self {
            Self::Entries(previous, entries) => {
                out.byte(0);
                previous.encode(out);
                out.varint(entries.len() as u64);
                encode_entries(entries, out);
            }
            Self::SnapshotPart(SnapshotPart { id, meta, total_bytes, offset, data }) => {
                out.byte(1);
                meta.encode(out);
                [*id, *total_bytes, *offset].into_iter().for_each(|it| out.varint(it));
                out.bytes(data);
            }
            Self::Refusal => out.byte(2),
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(match input.byte()? {
            0 => {
                let (previous, count) = (Position::decode(input)?, input.varint()?);
                Self::Entries(previous, decode_entries(input, previous.index, count)?)
            }
            1 => Self::SnapshotPart(SnapshotPart {
                meta: SnapshotMeta::decode(input)?,
                id: input.varint()?,
                total_bytes: input.varint()?,
                offset: input.varint()?,
                data: input.bytes()?,
            }),
            2 => Self::Refusal,
            _ => return Err(Malformed("fetch")),
        })
    }
}
