//! The archive's calls for records that outlast the others.
//!
//! They have a tail and segments of their own. That tail is sealed only by its own size and age, and
//! snapshots carry it meanwhile. Sealing it for each snapshot would leave years of tiny segments.

use bytes::Bytes;

use super::Archive;
use crate::{
    model::ids::{ShardId, Stream},
    shard::Shard,
};

impl Archive {
    /// Like [`append`](Self::append), for a record that only
    /// [`expire_long_term`](Self::expire_long_term) drops.
    ///
    /// All later records of its stream must be long-term too. A read that begins before the first
    /// of them ends there, as if the stream did.
    pub fn append_long_term(
        &mut self,
        shard: ShardId,
        stream: Stream,
        number: u64,
        time_ms: u64,
        data: Bytes,
    ) {
        self.append(shard.long_term(), stream, number, time_ms, data);
    }

    /// Like [`expire`](Self::expire), for the long-term records.
    pub fn expire_long_term(&mut self, shard: ShardId, before_time_ms: u64) {
        self.expire(shard.long_term(), before_time_ms);
    }

    /// The states of a shard's ordinary records and of its long-term ones.
    pub(super) fn record_tiers(&self, shard: ShardId) -> [&Shard; 2] {
        [shard, shard.long_term()].map(|it| &self.context.shards[it.index()])
    }

    /// The one of those in which a record of this number would be.
    pub(super) fn tier_of(&self, shard: ShardId, stream: &Stream, number: u64) -> ShardId {
        let [_, long_term] = self.record_tiers(shard);
        let is_long_term = long_term.first_number(stream).is_some_and(|first| first <= number);
        if is_long_term { shard.long_term() } else { shard }
    }
}
