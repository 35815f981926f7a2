//! Whether a process has made good all that its node's disk lacked when it started.
//!
//! What it owes is fixed by its [arrival](crate::arrival): a fragment of each segment that was
//! sealed by then. Later segments come to it as to any running node, so load adds nothing to the
//! debt. A segment is struck off when its fragment is found on the disk, when it expires, or when
//! its leader finds it beyond repair.

use std::ops::Range;

use crate::{audit::Audit, context::Context, ids::ShardId};

/// How a node's disk compares with what was stored before its process started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    /// It has logs to apply or directories to list, and has found nothing lacking so far.
    Unknown,
    /// It lacks some fragments, which the leaders will rebuild.
    Lacking,
    /// It holds them all. This is final.
    Held,
}

pub(crate) struct Debts {
    /// For each shard, the segments not yet struck off. None until the arrival is applied.
    owed: Vec<Option<Range<u64>>>,
    share: Share,
}

impl Debts {
    pub(crate) fn new(shards: u16) -> Self {
        Self { owed: vec![None; shards.into()], share: Share::Unknown }
    }

    pub(crate) fn share(&self) -> Share {
        self.share
    }

    pub(crate) fn arrived(&mut self, shard: ShardId, audit: &mut Audit, context: &mut Context) {
        for shard in [shard, shard.annex()] {
            self.owed[shard.index()] = Some(context.catalog(shard).retained());
            audit.begin_pass(shard, context);
        }
        self.review(audit, context);
    }

    /// Strikes off what the audit has found, oldest first.
    pub(crate) fn review(&mut self, audit: &Audit, context: &Context) {
        if self.share == Share::Held {
            return;
        }
        let (mut paid, mut lacks) = (true, false);
        for (shard, debt) in context.shard_ids().zip(&mut self.owed) {
            let Some(debt) = debt.as_mut().filter(|_| audit.has_passed(shard)) else {
                (paid, lacks) = (false, lacks || audit.lacking(shard).next().is_some());
                continue;
            };
            let first = audit.repairable(shard, debt.start, context).next();
            debt.start = first.unwrap_or(debt.end).min(debt.end);
            lacks |= !debt.is_empty();
        }
        self.share = match (lacks, paid) {
            (true, _) => Share::Lacking,
            (false, true) => Share::Held,
            (false, false) => Share::Unknown,
        };
    }
}
