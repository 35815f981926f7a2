//! Dating a leader's entries, and proposing them.

use std::time::Duration;

use hawser_protocol::V7;

use super::{LeaderState, Sequencer};
use crate::continuity::LONG_STEP_MS;
use crate::entry::{Action, LogEntry};
use crate::format;
use crate::layout::ShardId;
use crate::origin::Now;
use crate::output::{Fence, Output};
use crate::stamp_key::{BranchId, StampKey};

/// How far ending batches may put a log's time ahead.
const STEPS_AHEAD_MAX: Duration = Duration::from_millis(16);

impl Sequencer {
    /// Says that what has been proposed for a shard has gone into its log as one batch. A backup can end
    /// there, so later records get a later time, by which a lost one is known even while clocks stand still.
    pub fn end_batch(&mut self, now: Now, shard: ShardId) {
        let Ok(leadership) = self.leadership(shard) else { return };
        let until = leadership.stepped_until.map_or(now.instant, |it| it.max(now.instant));
        if until < now.instant + STEPS_AHEAD_MAX {
            leadership.stepped_until = Some(until + Duration::from_millis(1));
            leadership.time_ms += 1;
        }
    }

    /// The time that the shard's next entry will carry.
    pub(super) fn log_time_ms(&self, shard: ShardId) -> u64 {
        let proposed_ms = self.leaderships[usize::from(shard)]
            .as_ref()
            .map_or(0, |leadership| leadership.time_ms);
        proposed_ms.max(self.now.wall_ms)
    }

    /// The tag for a record with this time. It means nothing unless this node leads the shard.
    pub(super) fn time_tag(&mut self, shard: ShardId, time_ms: u64) -> u64 {
        let key = self.stamp_key(shard);
        let Ok(leadership) = self.leadership(shard) else { return 0 };
        let branch = leadership.branch.map_or(BranchId::TRUNK, |(id, _)| id);
        let known = leadership.time_tag.filter(|(of_ms, _)| *of_ms == time_ms);
        leadership.time_tag.insert(known.unwrap_or_else(|| (time_ms, key.tag(branch, time_ms)))).1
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
        let is_long_step = |it: &mut LeaderState| time_ms - it.time_ms > LONG_STEP_MS;
        if self.leadership(shard).is_ok_and(is_long_step)
            && !matches!(action, Action::Lead(_) | Action::Branch { .. })
        {
            self.propose(shard, Action::Lead(self.stamp_key(shard)));
        }
        let version = match action {
            Action::Branch { .. } | Action::StampShown(_) => format::VERSION,
            // A batch packs these, and unpacking gives them this version.
            Action::Record(_, None) | Action::AlertingMessage(..) => format::V15,
            _ => format::in_force(self.versions),
        };
        // A log remembers a stop only if an entry may have been in flight through it.
        let notes_stops = self.skips_stops && self.versions.in_force < V7;
        if let Ok(leadership) = self.leadership(shard) {
            leadership.time_ms = time_ms;
            let is_in_flight = leadership.applied < leadership.proposed;
            let in_flight = (is_in_flight || notes_stops).then_some(time_ms);
            let delayed_ms = leadership.delayed_ms.take().max(in_flight);
            leadership.proposed += 1;
            let entry = format::encode_as(version, &LogEntry { time_ms, delayed_ms, action });
            self.out.push_back(Output::Propose { shard, entry, fence });
        }
    }
}
