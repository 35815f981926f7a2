//! Records that are not yet in a segment, by stream.

use foldhash::HashMap;

use crate::{model::ids::Stream, model::page::Record};

/// A tail is cut without waiting for a seal rather than span more log time than this, so that a
/// jump of the clock cannot tie old records to new ones. It is part of the replicated rules.
const MAX_SPAN_MS: u64 = 3_600_000;

/// It is also cut at this size, which keeps offsets within 32 bits whatever the leader does.
const MAX_BYTES: usize = 256 << 20;

/// What a record costs in memory beyond its data. Fixed, because cuts depend on it.
const RECORD_OVERHEAD: usize = 48;

#[derive(Default)]
pub(crate) struct Tail {
    streams: HashMap<Stream, Vec<Record>>,
    bytes: usize,
    first_time_ms: u64,
    latest_time_ms: u64,
}

impl Tail {
    pub(crate) fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn latest_time_ms(&self) -> u64 {
        self.latest_time_ms
    }

    /// Whether a record of this time belongs in a new tail.
    pub(crate) fn is_closed_to(&self, time_ms: u64) -> bool {
        self.bytes >= MAX_BYTES
            || (!self.is_empty() && time_ms.saturating_sub(self.first_time_ms) > MAX_SPAN_MS)
    }

    pub(crate) fn push(&mut self, stream: Stream, record: Record) {
        let records = self.streams.entry(stream).or_default();
        if records.last().is_some_and(|last| last.number >= record.number) {
            tracing::error!(?stream, record.number, "dropped a record whose number did not rise");
            return;
        }
        if self.bytes == 0 {
            self.first_time_ms = record.time_ms;
        }
        self.latest_time_ms = self.latest_time_ms.max(record.time_ms);
        self.bytes += record.data.len() + RECORD_OVERHEAD;
        records.push(record);
    }

    pub(crate) fn records(&self, stream: &Stream) -> &[Record] {
        self.streams.get(stream).map_or(&[], Vec::as_slice)
    }

    /// Every stream with its records, in the same order on every node.
    pub(crate) fn sorted(&self) -> Vec<(Stream, &[Record])> {
        let mut streams: Vec<_> =
            self.streams.iter().map(|(stream, records)| (*stream, &records[..])).collect();
        streams.sort_unstable_by_key(|(stream, _)| *stream);
        streams
    }
}
