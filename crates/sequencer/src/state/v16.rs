//! What a [`Snapshot`] of format 16 has after the fields of format 15.
//!
//! Only entries of format 16 put anything here. So a snapshot that has nothing here is written as format
//! 15, and the previous release can read all that are taken before the upgrade is finished.

use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

use super::Snapshot;
use crate::continuity::Branches;
use crate::paged_map::PagedMap;

/// Each is a field that serde skips in the place where it belongs.
#[derive(Serialize, Deserialize)]
pub(super) struct Added {
    reported: PagedMap<DeviceId, u64>,
    branches: Branches,
}

impl Added {
    /// `None` if format 15 can hold all of the snapshot.
    pub(super) fn of(snapshot: &Snapshot) -> Option<Self> {
        let reported = snapshot.restoration.reported.clone();
        let branches = snapshot.shard.continuity.branches.clone();
        (!reported.is_empty() || !branches.is_empty()).then_some(Self { reported, branches })
    }

    pub(super) fn complete(self, mut snapshot: Snapshot) -> Snapshot {
        let Self { reported, branches } = self;
        snapshot.shard.continuity.branches = branches;
        snapshot.restoration.reported = reported;
        snapshot
    }
}
