//! Keeping a history within the user's limit, by emptying its oldest segments.

use super::{History, Missing, SegmentId};
use crate::conversation::{Body, Conversation, Item};
use crate::storage::{is_kept, trimmed_gap};

impl History {
    /// About how much its segments take.
    pub fn size_bytes(&self) -> u64 {
        self.summaries.values().map(|it| it.bytes).sum()
    }

    /// Deletes the oldest messages, in any group, until it takes no more than this. A group that
    /// loses any begins with a gap. It stops early after a file, as the driver may have a copy to drop.
    pub fn trim(&mut self, limit_bytes: u64) -> Result<(), Missing> {
        let mut excess_bytes = self.size_bytes().saturating_sub(limit_bytes);
        self.is_trimming = true;
        while excess_bytes > 0 {
            if !self.erased.is_empty() {
                return Ok(());
            }
            let with_messages = self.summaries.iter().filter(|(_, it)| it.highest().is_some());
            let Some((&id, oldest)) = with_messages.min_by_key(|(_, it)| it.last) else { break };
            excess_bytes = excess_bytes.saturating_sub(oldest.bytes);
            self.empty(id)?;
        }
        self.is_trimming = false;
        Ok(())
    }

    fn empty(&mut self, id: SegmentId) -> Result<(), Missing> {
        let (group, gap) = (self.summaries[&id].group, Body::Notice(trimmed_gap()));
        let earlier = self.ids(group).iter().copied().take_while(|it| *it != id).last();
        self.require(earlier.into_iter().chain([id]))?;
        let is_spared = |it: &Item| matches!(&it.body, Body::Notice(kind) if is_kept(kind));
        let (mut kept, gone): (Vec<_>, Vec<_>) =
            self.take_items(id).into_iter().partition(is_spared);
        let files = gone.iter().filter(|it| it.said().is_some_and(|it| it.file.is_some()));
        self.erased.extend(files.map(|it| it.position));
        kept.extend(gone.last().map(|&Item { position, time_ms, .. }| Item {
            position,
            time_ms,
            body: gap.clone(),
        }));
        kept.sort_by_key(|it| it.position);
        let without_gap = earlier
            .map(|id| (id, self.take_items(id).into_iter().filter(|it| it.body != gap).collect()));
        for (id, items) in without_gap.into_iter().chain([(id, kept)]) {
            self.summaries.entry(id).and_modify(|it| it.bytes = 0);
            self.resident.insert(id, Conversation::from_items(group, items));
            self.settle(id);
        }
        Ok(())
    }

    fn take_items(&mut self, id: SegmentId) -> Vec<Item> {
        self.resident.remove(&id).expect("it has been required").into_items()
    }
}
