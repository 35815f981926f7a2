//! What a node asks of the state that it has applied.

use hawser_protocol::{AccountId, DeviceId, GroupId};

use super::Sequencer;
use crate::state::Span;

impl Sequencer {
    /// What a device may read, as far as this node has applied: in order of group, then record.
    pub fn seats(&self, device: DeviceId) -> Vec<Span> {
        let mut spans = Vec::from_iter(self.state.spans(device));
        spans.sort_by_key(|span| span.group);
        spans
    }

    /// The last of its seats in one group that began at this record or before.
    pub fn seat_as_of(&self, device: DeviceId, group: GroupId, record: u64) -> Option<Span> {
        self.state.last_span_in(device, group, |span| span.record <= record)
    }

    /// Whose device this is, if this node knows of it.
    pub fn person(&self, device: DeviceId) -> Option<AccountId> {
        self.state.person(device)
    }

    /// The latest time on any entry that this node has applied.
    pub fn logged_ms(&self) -> u64 {
        let times = (0..self.state.layout.shards()).map(|shard| self.state.shard(shard).time_ms);
        times.max().unwrap_or(0)
    }

    /// How many devices the directory has.
    pub fn enrolled_devices(&self) -> usize {
        self.state.directories().map(|it| it.device_count()).sum()
    }

    /// The number of a group's next record, if this node knows of the group.
    pub fn head(&self, group: GroupId) -> Option<u64> {
        self.state.group(group).map(|group| group.next_record)
    }

    /// Whether a device has a last-resort key package, without which no group waits for it.
    pub fn has_stocked(&self, device: DeviceId) -> bool {
        self.state.device(device).is_some_and(|it| !it.last_resort.is_empty())
    }

    /// A group's current epoch, if this node knows of the group.
    pub fn epoch(&self, group: GroupId) -> Option<u64> {
        self.state.group(group).map(|group| group.epoch())
    }

    /// The number of a member's next message.
    pub fn next_sequence(&self, device: DeviceId, group: GroupId) -> Option<u64> {
        Some(self.state.group(group)?.find_seat(device)?.sequence)
    }
}
