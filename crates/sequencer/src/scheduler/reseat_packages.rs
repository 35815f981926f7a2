//! Choosing the key packages for a reseat.
//!
//! Each member's is its last resort. But anyone can see that one's leaf key, and copy it into a
//! package or a node of their own, and MLS then refuses the owner's as a duplicate. Nothing proves
//! whose a key is. So every member whose key is *contested* gets a one-time package instead, which
//! nobody has been handed yet. Those are in history, and the reseat waits briefly for them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_mls::{KeyPackage, PublicGroup};
use hawser_protocol::DeviceId;

use crate::state::State;

/// The longest that the group waits for history. A member whose packages are late keeps its last resort.
const TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct ReseatPackages {
    public: PublicGroup,
    /// As they were when the contests were found, so that a later Stock begins no other.
    packages: BTreeMap<DeviceId, Bytes>,
    /// The leaf keys of all the last resorts, and of the packages that have replaced some.
    keys: BTreeSet<Vec<u8>>,
    /// The contested members whose one-time packages have not been read yet.
    awaited: BTreeSet<DeviceId>,
    until: Instant,
}

impl ReseatPackages {
    pub(crate) fn new(public: &PublicGroup, state: &State, now: Instant) -> Self {
        let (mut packages, mut awaited) = (BTreeMap::new(), BTreeSet::new());
        let mut owners = BTreeMap::new();
        for member in public.members() {
            let device = DeviceId::from(member.id());
            let Ok(stocked) = state.active(device) else { continue };
            let Some(key) = leaf_key(&stocked.last_resort) else { continue };
            packages.insert(device, stocked.last_resort.clone());
            // Removing the member blanks its own leaf, and every node above it.
            if public.leaves_under_key(&key).is_some_and(|it| !it.contains(&member.leaf())) {
                awaited.insert(device);
            }
            let this = (stocked.last_resort_ms, device);
            let first = owners.entry(key).or_insert(this);
            if *first != this {
                awaited.extend([device, first.1]);
                // If neither has a one-time package, the one that was stocked first is offered.
                packages.remove(&this.max(*first).1);
                *first = this.min(*first);
            }
        }
        let (public, keys) = (public.clone(), owners.into_keys().collect());
        Self { public, packages, keys, awaited, until: now + TIMEOUT }
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.public.epoch().0
    }

    pub(crate) fn awaited(&self) -> impl Iterator<Item = DeviceId> {
        self.awaited.iter().copied()
    }

    /// Until when the reseat should wait, if it should.
    pub(crate) fn waits_until(&self, now: Instant) -> Option<Instant> {
        (!self.awaited.is_empty() && now < self.until).then_some(self.until)
    }

    /// Takes a contested member's unclaimed packages, in order. The last is the last to be claimed.
    /// An earlier reseat may have shown it, so it may have been copied too.
    pub(crate) fn supply(&mut self, device: DeviceId, one_time: Vec<Bytes>) {
        let mut is_fresh =
            |key: Vec<u8>| self.public.leaves_under_key(&key).is_none() && self.keys.insert(key);
        if self.awaited.remove(&device)
            && let Some(package) =
                one_time.into_iter().rfind(|it| leaf_key(it).is_some_and(&mut is_fresh))
        {
            self.packages.insert(device, package);
        }
    }

    pub(super) fn of(&self, device: DeviceId) -> Option<&Bytes> {
        self.packages.get(&device)
    }
}

fn leaf_key(package: &[u8]) -> Option<Vec<u8>> {
    Some(KeyPackage::from_bytes(package).ok()?.leaf_node.encryption_key().to_vec())
}
