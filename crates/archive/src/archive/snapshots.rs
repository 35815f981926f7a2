//! The archive's calls for [snapshots](Snapshot).

use super::Archive;
use crate::{context::Context, model::ids::ShardId, model::snapshot::Snapshot};

impl Archive {
    /// The shard's replicated state, if its tail is empty, as it is right after a seal is applied.
    /// This copies a few hundred pointers at most, and one for each unsealed long-term record.
    pub fn capture(&self, shard: ShardId) -> Option<Snapshot> {
        let [records, annex, long_term] = shard.tiers().map(|it| &self.context.shards[it.index()]);
        records.capture(annex, long_term)
    }

    /// Whether the records before a snapshot captured here no longer need the log. Ask right after
    /// the capture, and again at each [`Output::Stored`](crate::Output::Stored).
    pub fn is_safe(&self, shard: ShardId, snapshot: &Snapshot) -> bool {
        let [records, long_term] = self.record_tiers(shard);
        records.has_stored(&snapshot.records) && long_term.has_stored(&snapshot.long_term)
    }

    /// Replaces a shard's state with a [decoded](Snapshot::decode) snapshot, from any node. Forget
    /// any snapshot of the shard that was captured earlier and is not yet safe.
    pub fn restore(&mut self, shard: ShardId, snapshot: Snapshot) {
        let Snapshot { records, long_term, long_term_tail, annex, arrivals } = snapshot;
        let Context { shards, outbox, .. } = &mut self.context;
        shards[shard.annex().index()].restore_annex(annex, outbox);
        shards[shard.long_term().index()].restore(long_term, long_term_tail, outbox);
        let state = &mut shards[shard.index()];
        state.restore(records, <_>::default(), outbox);
        arrivals.iter().for_each(|(node, process)| state.note_arrival(*node, *process));
        for tier in shard.tiers() {
            self.local_inventory.restart(tier, &self.context);
        }
        self.keeper.evict(&mut self.context);
        self.refill.restart();
        self.changes.shards.extend([shard, shard.long_term()]);
        arrivals.into_iter().for_each(|(node, process)| self.handle_arrival(shard, node, process));
    }
}
