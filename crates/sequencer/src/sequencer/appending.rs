//! Dating a leader's entries, and proposing them.

use super::Sequencer;
use crate::continuity::StampKey;
use crate::entry::{Action, LogEntry};
use crate::format;
use crate::layout::ShardId;
use crate::output::{Fence, Output};

impl Sequencer {
    /// The time that the shard's next entry will carry.
    pub(super) fn log_time_ms(&self, shard: ShardId) -> u64 {
        let proposed_ms = self.leaderships[usize::from(shard)]
            .as_ref()
            .map_or(0, |leadership| leadership.time_ms);
        proposed_ms.max(self.now.wall_ms)
    }

    /// The MAC for a record with this time. It means nothing unless this node leads the shard.
    pub(super) fn time_tag(&mut self, shard: ShardId, time_ms: u64) -> u64 {
        let latest = self.leadership(shard).ok().and_then(|leadership| leadership.time_tag);
        let known = latest.filter(|(of_ms, _)| *of_ms == time_ms);
        let tag = known.map_or_else(|| self.stamp_key(shard).tag(time_ms), |(_, tag)| tag);
        if let Ok(leadership) = self.leadership(shard) {
            leadership.time_tag = Some((time_ms, tag));
        }
        tag
    }

    /// Until the shard has a key, this node's is the one that its first entry will give it.
    pub(super) fn stamp_key(&self, shard: ShardId) -> StampKey {
        self.state.shard(shard).continuity.key().unwrap_or_else(|| self.spare_stamp_key.of(shard))
    }

    /// Appends to a shard's log, if this node still leads it.
    pub(super) fn propose(&mut self, shard: ShardId, action: Action) {
        self.propose_behind(Fence::None, shard, action);
    }

    pub(super) fn propose_behind(&mut self, fence: Fence, shard: ShardId, action: Action) {
        let time_ms = self.log_time_ms(shard);
        let version = match action {
            // A batch packs these, and unpacking gives them this version.
            Action::Record(_, None) | Action::AlertingMessage(..) => format::V15,
            _ => format::in_force(self.versions),
        };
        if let Ok(leadership) = self.leadership(shard) {
            leadership.time_ms = time_ms;
            let in_flight = (leadership.applied < leadership.proposed).then_some(time_ms);
            let delayed_ms = leadership.delayed_ms.take().max(in_flight);
            leadership.proposed += 1;
            let entry = format::encode_as(version, &LogEntry { time_ms, delayed_ms, action });
            self.out.push_back(Output::Propose { shard, entry, fence });
        }
    }
}
