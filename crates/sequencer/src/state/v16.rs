//! What a [`Snapshot`] of format 16 has after the fields of format 15.
//!
//! Only entries of format 16 put anything here. So a snapshot that has nothing here is written as format
//! 15, and the previous release can read all that are taken before the upgrade is finished.

use std::sync::Arc;

use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::directory::{Bars, KeptRenewals};
use super::held_reports::HeldReports;
use super::{SkippedTime, Snapshot};
use crate::continuity::Branches;
use crate::paged_map::PagedMap;

/// Each is a field that serde skips in the place where it belongs.
#[derive(Serialize, Deserialize)]
pub(super) struct Added {
    reported: PagedMap<DeviceId, u64>,
    branches: Branches,
    skipped_time: SkippedTime,
    held: PagedMap<GroupId, Arc<HeldReports>>,
    saved_ms: u64,
    bars: Bars,
    renewals: KeptRenewals,
}

impl Added {
    /// `None` if format 15 can hold all of the snapshot.
    pub(super) fn of(snapshot: &Snapshot) -> Option<Self> {
        let reported = snapshot.restoration.reported.clone();
        let branches = snapshot.shard.continuity.branches.clone();
        let skipped_time = snapshot.shard.skipped_time.clone();
        let held = snapshot.restoration.held.clone();
        let saved_ms = snapshot.restoration.saved_ms;
        let bars = snapshot.shard.directory.bars.clone();
        let renewals = snapshot.shard.directory.renewals.clone();
        let is_empty = held.is_empty()
            && renewals.is_empty()
            && bars.is_empty()
            && saved_ms == 0
            && reported.is_empty()
            && branches.is_empty()
            && skipped_time.is_empty();
        (!is_empty).then_some(Self {
            reported,
            branches,
            skipped_time,
            held,
            saved_ms,
            bars,
            renewals,
        })
    }

    pub(super) fn complete(self, mut snapshot: Snapshot) -> Snapshot {
        let Self { reported, branches, skipped_time, held, saved_ms, bars, renewals } = self;
        snapshot.shard.directory.bars = bars;
        snapshot.shard.directory.renewals = renewals;
        snapshot.restoration.saved_ms = saved_ms;
        snapshot.shard.skipped_time = skipped_time;
        snapshot.restoration.held = held;
        snapshot.shard.continuity.branches = branches;
        snapshot.restoration.reported = reported;
        snapshot
    }
}
