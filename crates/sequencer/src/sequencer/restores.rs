//! Installing a snapshot, without vouching for device lists that it has rewound.
//!
//! Each node checks a log's entries against a list's rules, but takes a snapshot on its sender's word.
//! So a captured node could otherwise have the rest attest a list in which a dead credential is alive.

use bytes::Bytes;
use hawser_protocol::DeviceId;
use hawser_protocol::wire::{DeviceList, ListEntry, Message};

use super::{LeaderState, Sequencer};
use crate::job::Work;
use crate::layout::ShardId;
use crate::origin::Now;
use crate::state::{RevokedClerks, Shard, Snapshot};
use crate::undone::Undone;

/// What snapshots have undone on this node.
#[derive(Default)]
pub(super) struct Rewinds {
    /// How many have yet to be compared with the states that they replaced.
    comparisons: usize,
    undone: Undone,
}

impl Rewinds {
    pub(super) fn note(&mut self, undone: Undone) {
        self.comparisons -= 1;
        self.undone.extend(undone);
    }

    /// Whether any of these may be revoked, though the node's state does not say so.
    pub(super) fn revive_any(&self, devices: &[DeviceId]) -> bool {
        devices.iter().any(|it| self.comparisons > 0 || self.undone.devices.contains(it))
    }

    /// Whether this list may lack something that the node has once applied.
    pub(super) fn cast_doubt_on(&self, list: &DeviceList, revoked: &RevokedClerks) -> bool {
        let is_revived = |entry: &Bytes| {
            let clerk = ListEntry::decode(entry.clone()).ok().and_then(|it| it.event?.clerk());
            clerk.is_some_and(|it| {
                self.undone.clerks.contains(&it.key) && !revoked.contains(&it.key)
            })
        };
        self.comparisons > 0
            || self.undone.accounts.contains(&list.account)
            || (!self.undone.clerks.is_empty() && list.entries.iter().any(is_revived))
    }
}

impl Sequencer {
    /// What snapshots have undone here. Save it, and [give it back](Self::recall_undone) after a restart.
    pub fn undone(&self) -> &Undone {
        &self.rewinds.undone
    }

    /// Takes what an earlier process had found.
    pub fn recall_undone(&mut self, undone: Undone) {
        self.rewinds.undone.extend(undone);
    }

    /// Compares a shard with an earlier snapshot that was never installed, as a later one overtook it.
    pub fn compare_with(&mut self, shard: ShardId, earlier: Snapshot) {
        let present = self.state.shard(shard).clone();
        self.rewinds.comparisons += 1;
        self.start(Work::Compare(Box::new(move || compare(&{ earlier }.shard, &present))));
    }

    /// A shard's state as of the last entry applied.
    pub fn snapshot(&self, shard: ShardId) -> Snapshot {
        Snapshot {
            shard: self.state.shard(shard).clone(),
            debts: self.quota.large_debts(),
            push: self.state.push(shard).clone(),
            blocks: self.state.block_lists(shard).clone(),
            decrees: self.state.decrees(shard).clone(),
            restoration: self.state.restoration(shard).clone(),
        }
    }

    /// Replaces a shard's state with a [decoded](Snapshot::decode) snapshot, from any node.
    pub fn restore(&mut self, now: Now, shard: ShardId, mut snapshot: Snapshot) {
        self.now = now;
        self.resign(shard);
        let debts = std::mem::take(&mut snapshot.debts);
        let (before, after) = (self.state.shard(shard).clone(), snapshot.shard.clone());
        self.rewinds.comparisons += 1;
        self.start(Work::Compare(Box::new(move || compare(&before, &after))));
        let old = self.state.replace(shard, snapshot);
        self.discard(old);
        debts.into_iter().for_each(|debt| self.quota.inherit(debt));
        // The entries that the snapshot skips may have revoked members of any group.
        self.leaderships.iter_mut().flatten().for_each(LeaderState::restart_review);
        self.push.restart_reviews();
        self.acknowledge_endings_everywhere();
        self.answer_revokers();
        self.answer_arrivals();
    }
}

fn compare(old: &Shard, new: &Shard) -> Undone {
    let lists = old.directory.lists();
    let rewound = lists.filter(|(id, list)| !new.directory.entries(*id).starts_with(list));
    let clerks = old.revoked_clerks.keys().filter(|it| !new.revoked_clerks.contains(it));
    let is_revived =
        |id: &DeviceId| old.directory.is_revoked(*id) && !new.directory.is_revoked(*id);
    Undone {
        accounts: rewound.map(|(id, _)| id).collect(),
        devices: old.directory.ended().filter(is_revived).collect(),
        clerks: clerks.cloned().collect(),
    }
}
