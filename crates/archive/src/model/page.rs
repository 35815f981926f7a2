//! What a read returns.

use bytes::Bytes;

/// One record of a stream, exactly as it was appended or [packed](crate::Packer).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Its place in the stream.
    pub number: u64,
    /// The log's time when it was appended.
    pub time_ms: u64,
    /// Its content. This may share a much larger buffer, so copy it to keep it for long.
    pub data: Bytes,
}

/// Consecutive records of one stream.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// Set if records that were asked for have expired: the number of the last that has.
    /// `records` then begins with the first that is still kept, if any is.
    pub expired_through: Option<u64>,
    /// The records in order, with none left out between them.
    pub records: Vec<Record>,
    /// Whether this node has applied later records of the stream. If so, `records` is not empty.
    /// A page may be short and yet have more after it.
    pub more: bool,
}

/// The immediate answer to a read.
#[derive(Debug)]
pub enum Read {
    /// Memory held the answer.
    Ready(Page),
    /// Exactly one [`Output::Read`](crate::Output::Read) will carry this ticket.
    Pending(Ticket),
}

/// Matches a read to its later answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

/// Too few holders answered, over several tries. The records may well exist: read again later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too few nodes answered for this part of the history")]
pub struct Unavailable;
