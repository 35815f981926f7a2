//! Public ratchet trees, and a cache of those in use. Only committed epochs are cached.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_mls::{LeafIndex, PublicGroup};
use hawser_protocol::{DeviceId, GroupId};

use crate::history::Start;

/// A tree that has not been used for this long is dropped.
const IDLE: Duration = Duration::from_secs(15 * 60);
/// The most epochs of one group, and the most leaves in all.
const EPOCHS: usize = 3;
const LEAVES: usize = 500_000;

/// A group's public state in one epoch.
pub(crate) struct Tree {
    pub(crate) public: PublicGroup,
    pub(crate) start: Start,
    exported: OnceLock<Bytes>,
}

impl Tree {
    pub(crate) fn new(public: PublicGroup, start: Start) -> Self {
        Self { public, start, exported: OnceLock::new() }
    }

    /// The tree for joiners, made once for all of them. This is slow.
    pub(crate) fn exported(&self) -> Bytes {
        self.exported.get_or_init(|| self.public.export_tree().into()).clone()
    }

    /// The tree as history keeps it. This is slow.
    pub(crate) fn checkpoint(&self) -> Bytes {
        self.start.checkpoint(self.public.to_checkpoint().into())
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.public.epoch().0
    }

    pub(crate) fn path_cost(&self, device: DeviceId) -> usize {
        self.leaf(device).map_or(0, |leaf| self.public.path_cost(leaf) as usize)
    }

    /// How far the mean path's cost would fall if this member committed.
    pub(crate) fn healing_gain(&self, device: DeviceId) -> Option<f64> {
        let total = self.public.healing_gain(self.leaf(device)?);
        Some(total as f64 / self.public.member_count() as f64)
    }

    pub(crate) fn leaf(&self, device: DeviceId) -> Option<LeafIndex> {
        self.public.member_by_id(device.into()).map(|member| member.leaf())
    }
}

#[derive(Default)]
pub(crate) struct Trees {
    /// Each with when it was last used.
    cached: BTreeMap<(GroupId, u64), (Arc<Tree>, Instant)>,
}

impl Trees {
    /// The latest of a group's trees that is no later than this epoch.
    pub(crate) fn nearest(
        &mut self,
        group: GroupId,
        epoch: u64,
        now: Instant,
    ) -> Option<Arc<Tree>> {
        let (_, (tree, used)) = self.cached.range_mut((group, 0)..=(group, epoch)).next_back()?;
        *used = now;
        Some(tree.clone())
    }

    pub(crate) fn has(&self, group: GroupId, epoch: u64) -> bool {
        self.cached.contains_key(&(group, epoch))
    }

    pub(crate) fn keep(&mut self, group: GroupId, tree: Arc<Tree>, now: Instant) {
        self.cached.insert((group, tree.epoch()), (tree, now));
        let epochs = self.cached.range((group, 0)..=(group, u64::MAX));
        let surplus = epochs.clone().count() > EPOCHS;
        let least_used = epochs.min_by_key(|(_, (_, used))| *used).map(|(key, _)| *key);
        if let Some(key) = least_used.filter(|_| surplus) {
            self.cached.remove(&key);
        }
    }

    /// Returns the trees that it gives up, which may take long to free.
    pub(crate) fn evict(&mut self, now: Instant) -> Vec<Arc<Tree>> {
        let leaves = |(tree, _): &(Arc<Tree>, Instant)| tree.public.member_count();
        let (mut idle, mut evicted) = (IDLE, Vec::new());
        loop {
            let unused = self.cached.extract_if(.., |_, (_, used)| now >= *used + idle);
            evicted.extend(unused.map(|(_, (tree, _))| tree));
            if self.cached.values().map(leaves).sum::<usize>() <= LEAVES {
                return evicted;
            }
            idle /= 2;
        }
    }
}
