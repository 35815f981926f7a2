//! The archive's calls for [blobs](crate::Blob).

use bytes::Bytes;

use super::Archive;
use crate::{
    model::blob::{Blob, BlobName},
    model::fragment::Content,
    model::ids::{Extent, SegmentId, ShardId},
    model::page::Unavailable,
    output::Output,
    read::fetch::Operation,
};

impl Archive {
    /// Stores some bytes without putting them in the log, unless a blob of that name has been stored
    /// since `since_ms`. Only the shard's leader heeds this. Repeat it every few seconds until
    /// [`Output::BlobStored`].
    pub fn put_blob(&mut self, shard: ShardId, blob: Blob, since_ms: u64, bytes: Bytes) {
        assert!(
            !bytes.is_empty() && blob.time_ms >= since_ms,
            "a blob has bytes, and is not stale"
        );
        self.deposits.insert(shard.annex(), blob, since_ms, bytes, self.context.now);
        self.deposits.advance(&mut self.coordinator, &mut self.context);
    }

    /// Each time that a blob of this name was stored and has not expired, the earliest first.
    pub fn blobs(&self, shard: ShardId, name: BlobName) -> impl Iterator<Item = Blob> {
        self.stored(shard, name).map(|(_, blob, _)| blob)
    }

    /// A blob's bytes, if they are in memory.
    pub fn cached_blob(&mut self, name: BlobName) -> Option<Bytes> {
        self.blob_cache.get(&name).cloned()
    }

    /// Fetches a blob into memory. One [`Output::BlobRead`] answers all the calls made before it.
    pub fn read_blob(&mut self, shard: ShardId, name: BlobName) {
        match self.stored(shard, name).last() {
            Some((segment, _, content)) => {
                self.blob_reads.insert(content.whole(segment), name);
                self.fetches.want(content.whole(segment), Operation::Long);
            }
            None => self.context.outbox.push(Output::BlobRead { name, result: Err(Unavailable) }),
        }
    }

    /// Drops a shard's oldest blobs, as long as they are older than this. Like
    /// [`expire`](Self::expire), it changes replicated state.
    pub fn expire_blobs(&mut self, shard: ShardId, before_time_ms: u64) {
        self.expire(shard.annex(), before_time_ms);
    }

    /// The size of all stored blobs, before coding.
    pub fn blob_bytes(&self) -> u64 {
        let annexes = self.context.shard_ids().filter(|shard| shard.is_annex());
        annexes.map(|annex| self.context.catalog(annex).stored_bytes()).sum()
    }

    /// How much of that is [charged](Blob::charged_to) to one payer.
    pub fn blob_bytes_of(&self, payer: u64) -> u64 {
        self.context.shards.iter().map(|shard| shard.register().bytes_of(payer)).sum()
    }

    /// Whether a shard's latest blob has yet to be stored, by its log.
    pub fn is_blob_waiting(&self, shard: ShardId) -> bool {
        let catalog = self.context.catalog(shard.annex());
        catalog.retained().next_back().is_some_and(|last| catalog.is_unstored(last))
    }

    pub(super) fn blob_fetched(&mut self, extent: &Extent, bytes: Option<&Bytes>) {
        let Some(name) = self.blob_reads.remove(extent) else { return };
        if let Some(bytes) = bytes {
            self.blob_cache.insert(name, bytes.clone());
        }
        let result = bytes.cloned().ok_or(Unavailable);
        self.context.outbox.push(Output::BlobRead { name, result });
    }

    fn stored(
        &self,
        shard: ShardId,
        name: BlobName,
    ) -> impl Iterator<Item = (SegmentId, Blob, Content)> {
        let annex = &self.context.shards[shard.annex().index()];
        annex.register().named(name).filter_map(move |(number, blob)| {
            let content = annex.catalog().manifest(number)?.content;
            Some((SegmentId { shard: shard.annex(), number }, *blob, content))
        })
    }
}
