//! The archive's calls for reading streams.

use std::ops::RangeInclusive;

use super::Archive;
use crate::{
    model::ids::{ShardId, Stream},
    model::page::Read,
    pace::LogDelay,
    read::prepared::PreparedRead,
    read::publication::Publication,
    read::walk::{Query, Span},
};

impl Archive {
    /// Reads a stream's records numbered `from` and up, as far as this node has applied them.
    /// A page holds at most `max_bytes` of data, unless its only record is larger.
    pub fn read(&mut self, shard: ShardId, stream: Stream, from: u64, max_bytes: usize) -> Read {
        self.read_through(shard, stream, from..=u64::MAX, max_bytes)
    }

    /// The same, for a reader that needs no record after these. It may be given some, but none
    /// is fetched for their sake.
    pub fn read_through(
        &mut self,
        shard: ShardId,
        stream: Stream,
        numbers: RangeInclusive<u64>,
        max_bytes: usize,
    ) -> Read {
        let (number, through) = numbers.into_inner();
        let shard = self.tier_of(shard, &stream, number);
        let query = Query { shard, stream, span: Span::From { number, through, max_bytes } };
        self.reads.start(query, None, &mut self.fetches, &mut self.context)
    }

    /// Reads the last record of a stream that is numbered `at_most` or lower, such as the
    /// checkpoint to start from. The page holds that record or none, and `more` is false. If it
    /// has expired, `expired_through` is set, though later records may have expired too.
    pub fn read_last(&mut self, shard: ShardId, stream: Stream, at_most: u64) -> Read {
        let shard = self.tier_of(shard, &stream, at_most);
        let query = Query { shard, stream, span: Span::Last { at_most } };
        self.reads.start(query, None, &mut self.fetches, &mut self.context)
    }

    /// Does the unsealed part of a [`read_through`](Self::read_through), and leaves the rest to a
    /// [`Reader`](crate::Reader).
    pub fn prepare_read(
        &mut self,
        shard: ShardId,
        stream: Stream,
        numbers: RangeInclusive<u64>,
        max_bytes: usize,
    ) -> PreparedRead {
        let (number, through) = numbers.into_inner();
        let shard = self.tier_of(shard, &stream, number);
        let query = Query { shard, stream, span: Span::From { number, through, max_bytes } };
        let prepared = PreparedRead::new(query, &self.context.shards[shard.index()]);
        self.context.stats.reads_ready += u64::from(prepared.is_unsealed());
        prepared
    }

    /// Says how the log is faring, about every tenth of a second. While its packets queue on this
    /// node's link, the archive and its reader serve and fetch less.
    pub fn set_log_delay(&mut self, delay: LogDelay) {
        let context = &mut self.context;
        let is_news = context.pace.pressure.set_delay(delay);
        // A reader with nothing to read need not be woken. It is told with the first segment.
        let has_history = |shard| !context.catalog(shard).retained().is_empty();
        self.changes.pressure |= is_news && context.shard_ids().any(has_history);
    }

    /// What the [`Reader`](crate::Reader) has yet to be told. Ask after every batch of calls.
    pub fn poll_publication(&mut self) -> Option<Publication> {
        self.changes.publish(&self.context)
    }
}
