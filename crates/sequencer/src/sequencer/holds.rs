//! Logging devices' holds on history, and keeping sweeps away from what they hold.

use hawser_protocol::wire::Hold;
use hawser_protocol::{Denial, V7};

use super::Sequencer;
use crate::entry::Action;
use crate::layout::ShardId;
use crate::origin::Origin;

impl Sequencer {
    pub(super) fn take_hold(&mut self, origin: Origin, hold: Hold) -> Result<(), Denial> {
        let (device, now_ms) = (origin.device, self.now.wall_ms);
        self.state.vouched(device)?;
        let is_news = match self.state.held_ms(device) {
            Some(held_ms) => now_ms >= held_ms + self.retention().hold_step_ms(now_ms) / 2,
            None => hold.is_wanted,
        };
        let shard = self.state.layout.device_shard(device);
        match is_news {
            true => self.propose(shard, Action::Hold(device, hold.is_wanted)),
            false => self.notify(origin, hold),
        }
        Ok(())
    }

    pub(super) fn propose_sweep(&mut self, shard: ShardId) {
        let aged_ms = self.log_skipped_time(shard);
        // A log of version 6 knows of no skipped time, so its sweeps are told what to keep.
        let is_unlogged = self.versions.in_force < V7 && aged_ms < self.now.wall_ms;
        let kept_ms = is_unlogged.then(|| self.shard_retention(shard).cutoff_ms(aged_ms));
        let held_ms = self.state.held_from_ms(shard, aged_ms).into_iter().chain(kept_ms).min();
        self.propose(shard, held_ms.map_or(Action::Sweep, Action::HeldSweep));
    }
}
