//! Each sender's budget for the keys that it passes over in an epoch, which every reader must derive.

use std::collections::BTreeMap;

use hawser_protocol::DeviceId;
use hawser_protocol::limits::{EPOCH_GENERATIONS, GENERATION_GAP, MESSAGE_GENERATIONS};

/// How much each has spent, if any, by epoch.
#[derive(Default)]
pub(in crate::group) struct Skips(BTreeMap<(u64, DeviceId), u32>);

impl Skips {
    /// How many keys a message may skip, of which the first are `free`. If it has `skipped` no more,
    /// those are charged, whether or not it then proves authentic.
    pub(in crate::group) fn allow(
        &mut self,
        epoch: u64,
        sender: DeviceId,
        skipped: Option<u32>,
        free: u32,
    ) -> u32 {
        let spent = self.0.remove(&(epoch, sender)).unwrap_or(0);
        let spent = spent.saturating_sub(MESSAGE_GENERATIONS);
        let gap = free + GENERATION_GAP.min(EPOCH_GENERATIONS - spent);
        let spent = spent + skipped.filter(|it| *it <= gap).unwrap_or(0).saturating_sub(free);
        self.0.extend((spent > 0).then_some(((epoch, sender), spent)));
        gap
    }

    pub(in crate::group) fn forget_before(&mut self, oldest: u64) {
        while self.0.first_key_value().is_some_and(|((epoch, _), _)| *epoch < oldest) {
            self.0.pop_first();
        }
    }
}
