//! How far the leaders of one shard have applied the revocations and expiries of each shard.
//!
//! Logs are applied independently, so a group's leader may not know of a revocation that is already
//! committed. Each leader therefore logs what it has applied. Nothing after that entry adds a device
//! that had ended by then: its own leader knows of the ending, and a later one can tell if it does not.
//!
//! A device's first key packages take a mark in the same order, as they can make it due a seat anywhere.

use std::collections::BTreeMap;

use hawser_protocol::wire::Reason;
use hawser_protocol::{Denial, DeviceId};
use serde::{Deserialize, Serialize};

use super::State;
use crate::ending_mark::EndingMark;
use crate::layout::ShardId;

/// For each shard, the latest of its endings that this shard's log has acknowledged.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct KnownEndings(BTreeMap<ShardId, EndingMark>);

impl KnownEndings {
    fn of(&self, source: ShardId) -> EndingMark {
        self.0.get(&source).copied().unwrap_or_default()
    }

    pub(super) fn advance(&mut self, marks: Vec<(ShardId, EndingMark)>) {
        for (source, mark) in marks {
            self.0.insert(source, mark.max(self.of(source)));
        }
    }
}

impl State {
    /// The endings that this node has applied, and that a shard's log has yet to acknowledge, up to
    /// each source's `limit`.
    pub(crate) fn unacknowledged_endings(
        &self,
        shard: ShardId,
        limit: impl Fn(ShardId) -> Option<EndingMark>,
    ) -> Vec<(ShardId, EndingMark)> {
        let known = &self.shard(shard).known_endings;
        let latest = self.directories().map(|directory| directory.last_ending);
        let marks = (0..).zip(latest).map(|(source, mark)| (source, limit(source).unwrap_or(mark)));
        marks.filter(|(source, mark)| known.of(*source) < *mark).collect()
    }

    /// The latest of a source's marks that this shard's log has acknowledged.
    pub(crate) fn known_ending(&self, shard: ShardId, source: ShardId) -> EndingMark {
        self.shard(shard).known_endings.of(source)
    }

    /// The latest of a shard's marks that every shard's log has acknowledged.
    pub(crate) fn acknowledged_mark(&self, source: ShardId) -> EndingMark {
        self.shards().map(|it| it.known_endings.of(source)).min().unwrap_or_default()
    }

    /// A mark that covers a device's first key packages, if some leader may not know of those.
    pub(crate) fn unacknowledged_stock(&self, id: DeviceId) -> Option<EndingMark> {
        let source = self.layout.device_shard(id);
        let stocked_ms = self.device(id).filter(|it| !it.last_resort.is_empty())?.last_resort_ms;
        let (latest, known) =
            (self.shard(source).directory.last_ending, self.acknowledged_mark(source));
        (known < latest && known.time_ms <= stocked_ms).then_some(latest)
    }

    /// Whether a device has ended, and every shard's log has acknowledged that.
    pub(crate) fn is_ending_acknowledged(&self, device: DeviceId) -> bool {
        let source = self.layout.device_shard(device);
        let mark = self.shard(source).directory.ending_mark(device);
        mark.is_some_and(|mark| self.shards().all(|it| it.known_endings.of(source) >= mark))
    }

    /// Refuses if a shard's log has acknowledged an ending that may be this device's, and that this
    /// node has yet to apply. Only a new leader can be in that position.
    pub(crate) fn check_caught_up(&self, shard: ShardId, device: DeviceId) -> Result<(), Denial> {
        self.check_has_applied(shard, self.layout.device_shard(device))
    }

    /// The same, for any mark of this source's.
    pub(crate) fn check_has_applied(&self, shard: ShardId, source: ShardId) -> Result<(), Denial> {
        let (known, applied) = (self.shard(shard).known_endings.of(source), self.shard(source));
        // A log that has passed the ending's time without it has been rolled back.
        match applied.directory.last_ending < known && applied.time_ms <= known.time_ms {
            true => Err(Reason::Unavailable.because("the leader's directory is behind")),
            false => Ok(()),
        }
    }
}
