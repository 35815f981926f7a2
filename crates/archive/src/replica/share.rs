//! Whether a process has made good all that its node's disk lacked when it started.
//!
//! What it owes is fixed by its [arrival](crate::replica::arrival): a fragment of each segment that
//! was sealed by then. Later segments come to it as to any running node, so load adds nothing to
//! the debt. Once the disk has been listed and [inspected](crate::replica::startup_scrub), a
//! segment is struck off when its fragment is there, when it expires, or when its leader finds it
//! beyond repair.

use std::ops::Range;

use crate::{
    context::Context, model::fragment::Fragment, model::ids::ShardId,
    replica::local_inventory::LocalInventory, replica::startup_scrub::StartupScrub,
};

/// How a node's disk compares with what was stored before its process started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    /// It has logs to apply or files to check, and knows of nothing lacking.
    Unknown,
    /// It lacks some fragments, which the leaders will rebuild.
    Lacking,
    /// It holds them all. This is final.
    Held,
}

pub(crate) struct Debts {
    /// For each shard, the segments not yet struck off. None until the arrival is applied.
    owed: Vec<Option<Range<u64>>>,
    startup_scrub: Option<StartupScrub>,
    share: Share,
}

impl Debts {
    pub(crate) fn new(shards: u16) -> Self {
        Self { owed: vec![None; shards.into()], startup_scrub: None, share: Share::Unknown }
    }

    pub(crate) fn share(&self) -> Share {
        self.share
    }

    pub(crate) fn has_arrived(&self) -> bool {
        self.owed.iter().all(Option::is_some)
    }

    pub(crate) fn arrived(
        &mut self,
        shard: ShardId,
        local_inventory: &mut LocalInventory,
        context: &mut Context,
    ) {
        for shard in shard.tiers() {
            self.owed[shard.index()] = Some(context.catalog(shard).retained());
            local_inventory.begin_pass(shard, context);
        }
        self.review(local_inventory, context);
    }

    /// Returns whether the fragment was read for the inspection.
    pub(crate) fn checked(&mut self, fragment: &Fragment) -> bool {
        self.startup_scrub.as_mut().is_some_and(|it| it.checked(fragment))
    }

    pub(crate) fn review(&mut self, local_inventory: &LocalInventory, context: &mut Context) {
        if self.share == Share::Held {
            return;
        }
        let listed = context.shard_ids().all(|shard| local_inventory.has_passed(shard));
        if listed && self.startup_scrub.is_none() {
            let owed: Option<Vec<_>> = self.owed.iter().cloned().collect();
            self.startup_scrub = owed.map(|owed| StartupScrub::new(owed, context));
        }
        let inspected =
            self.startup_scrub.as_mut().is_some_and(|it| it.advance(local_inventory, context));
        self.share = if listed && inspected && self.strike_off(local_inventory, context) {
            Share::Held
        } else if context.shard_ids().any(|shard| local_inventory.lacking(shard).next().is_some()) {
            Share::Lacking
        } else {
            Share::Unknown
        };
    }

    /// Goes oldest first. Returns whether nothing is left.
    fn strike_off(&mut self, local_inventory: &LocalInventory, context: &Context) -> bool {
        for (shard, debt) in context.shard_ids().zip(self.owed.iter_mut().flatten()) {
            let first = local_inventory.repairable(shard, debt.start, context).next();
            debt.start = first.unwrap_or(debt.end).min(debt.end);
        }
        self.owed.iter().flatten().all(Range::is_empty)
    }
}
