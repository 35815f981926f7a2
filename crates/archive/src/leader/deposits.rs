//! A leader's blobs, on their way from its memory to the disks.
//!
//! The log first gives a blob a segment, since fragments are named for theirs. It is then placed as
//! a recoded segment is. A later leader that is given the same blob carries on in the same segment;
//! if none is, the segment stays without a manifest until it expires.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;

use crate::{
    context::Context,
    leader::coordinator::SegmentCoordinator,
    leader::placement::RETRY,
    model::blob::{Blob, BlobName},
    model::control::Control,
    model::ids::{SegmentId, ShardId},
};

/// A deposit is dropped if the host has not repeated it for this long.
const TIME_LIMIT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Deposits(BTreeMap<(ShardId, BlobName), Deposit>);

struct Deposit {
    blob: Blob,
    since_ms: u64,
    bytes: Bytes,
    given: Duration,
    proposed: Option<Duration>,
}

impl Deposits {
    pub(crate) fn insert(
        &mut self,
        annex: ShardId,
        blob: Blob,
        since_ms: u64,
        bytes: Bytes,
        now: Duration,
    ) {
        let deposit = Deposit { blob, since_ms, bytes, given: now, proposed: None };
        self.0.entry((annex, blob.name)).or_insert(deposit).given = now;
    }

    /// Takes each deposit a step further, and forgets those that are over.
    pub(crate) fn advance(&mut self, coordinator: &mut SegmentCoordinator, context: &mut Context) {
        self.0.retain(|&(shard, name), deposit| {
            let (blob, since_ms, now) = (deposit.blob, deposit.since_ms, context.now);
            if !context.leads(shard) || now > deposit.given + TIME_LIMIT {
                return false;
            }
            match context.shards[shard.index()].register().since(name, since_ms) {
                Some(number) if !context.catalog(shard).is_unstored(number) => return false,
                Some(number) => {
                    coordinator.deposit(SegmentId { shard, number }, &deposit.bytes, context)
                }
                None if deposit.proposed.is_some_and(|at| now < at + RETRY) => {}
                None => {
                    deposit.proposed = Some(now);
                    context.outbox.propose(shard, &Control::Reserve { blob, since_ms });
                }
            }
            true
        });
    }
}
