//! Keeping a history within the user's limit, by the rule of [`crate::history_limit`].

use std::collections::BTreeMap;

use hawser_device::internal::encode;

use super::{History, Missing, SegmentId, stored};
use crate::conversation::{Body, Conversation, Item};
use crate::history_limit::{Age, is_kept, trimmed_gap};
use crate::timeline::{EARLIER, Position};

/// No message takes less, so an excess bounds the number of groups that can lose one.
const LEAST_MESSAGE_BYTES: u64 = 32;

impl History {
    /// About how much its segments take, but for the notices that are never deleted.
    pub fn size_bytes(&self) -> u64 {
        self.summaries.values().map(|it| it.bytes).sum()
    }

    /// The copies of files that must go for the rest to fit in a limit beside the history. It takes
    /// each one's position and size, in the order in which they were made. Those from before the
    /// [horizon](hawser_device::Device::file_horizon_ms) are left to [`Self::trim`].
    pub fn excess_copies(
        &mut self,
        limit_bytes: u64,
        copies: &[(Position, u64)],
        horizon_ms: u64,
    ) -> Result<Vec<Position>, Missing> {
        let mut used_bytes = self.size_bytes() + copies.iter().map(|(_, bytes)| bytes).sum::<u64>();
        let mut excess = Vec::new();
        self.last_copies.clear();
        for &(position, bytes) in copies {
            if used_bytes <= limit_bytes {
                break;
            } else if self.copy_time_ms(position)?.is_some_and(|it| it < horizon_ms) {
                self.last_copies.insert(position, bytes);
            } else {
                excess.push(position);
                used_bytes -= bytes;
            }
        }
        Ok(excess)
    }

    /// The time of the message at a position, unless that has gone.
    fn copy_time_ms(&mut self, position: Position) -> Result<Option<u64>, Missing> {
        if self.erased.contains(&position) {
            self.copy_times.remove(&position);
            return Ok(None);
        } else if let Some(time_ms) = self.copy_times.get(&position) {
            return Ok(Some(*time_ms));
        }
        let around =
            self.summaries.iter().filter(|(_, it)| (it.first..=it.last).contains(&position));
        let mut ids = around.map(|(id, _)| id);
        self.require(ids.clone().copied())?;
        let time_ms = ids.find_map(|id| Some(self.resident[id].item(position)?.time_ms));
        self.copy_times.extend(time_ms.map(|it| (position, it)));
        Ok(time_ms)
    }

    /// Deletes the oldest messages, in any group, until it takes no more than this. A group that
    /// loses any begins with a gap. It takes one step for each save, so call it before every save.
    pub fn trim(&mut self, limit_bytes: u64) -> Result<(), Missing> {
        let used_bytes = self.size_bytes() + self.last_copies.values().sum::<u64>();
        self.is_trimming = used_bytes > limit_bytes;
        self.limit_bytes = Some(limit_bytes).filter(|it| *it != u64::MAX);
        // A segment's size is known once it has been saved.
        if !self.is_trimming || !self.dirty.is_empty() {
            return Ok(());
        }
        let excess_bytes = used_bytes - limit_bytes;
        let fronts = self.fronts()?;
        let nearest = fronts.values().take(excess_bytes.div_ceil(LEAST_MESSAGE_BYTES) as usize);
        self.require(nearest.flat_map(|id| self.with_previous(*id)))?;
        self.is_trimming = !fronts.is_empty();
        for (id, count) in self.oldest(fronts, excess_bytes) {
            self.delete_first(id, count);
        }
        Ok(())
    }

    /// Whether it may be over that limit still.
    pub fn is_trimming(&self) -> bool {
        self.is_trimming || (self.limit_bytes.is_some() && !self.dirty.is_empty())
    }

    /// Each group's first segment that has anything to delete, in its earlier history and in the rest.
    fn fronts(&mut self) -> Result<BTreeMap<Age, SegmentId>, Missing> {
        let (mut fronts, mut unknown) = (BTreeMap::new(), Vec::new());
        let sides = self.groups.values().flat_map(|ids| ids.chunk_by(|a, b| self.is_alike(*a, *b)));
        for ids in Vec::from_iter(sides.map(Vec::from)) {
            for id in &ids {
                let summary = self.summaries.get_mut(id).expect("each segment has a summary");
                summary.age = summary.age.or_else(|| Some(age(self.resident.get(id)?.items())));
                match summary.age {
                    Some(None) => continue,
                    Some(Some(age)) => _ = fronts.insert(age, *id),
                    None => unknown.push(*id),
                }
                break;
            }
        }
        self.require(unknown).map(|()| fronts)
    }

    /// How many items each segment is to lose. It ends where it would need another segment.
    fn oldest(
        &self,
        mut fronts: BTreeMap<Age, SegmentId>,
        mut bytes: u64,
    ) -> BTreeMap<SegmentId, usize> {
        let mut counts = BTreeMap::new();
        while bytes > 0
            && let Some((_, id)) = fronts.pop_first()
            && self.require(self.with_previous(id)).is_ok()
        {
            let (items, count) = (self.resident[&id].items(), counts.entry(id).or_default());
            *count += 1 + items[*count..].iter().position(may_go).expect("it has an age");
            let item = &items[*count - 1];
            let copy_bytes = self.last_copies.get(&item.position).unwrap_or(&0);
            bytes = bytes.saturating_sub(encode(item).len() as u64 + copy_bytes);
            match age(&items[*count..]) {
                Some(age) => _ = fronts.insert(age, id),
                None if self.ids(self.summaries[&id].group).last() == Some(&id) => {}
                None => break,
            }
        }
        counts
    }

    /// Moves a group's gap to the last of a segment's first items, and deletes those.
    fn delete_first(&mut self, id: SegmentId, count: usize) {
        let (group, gap) = (self.summaries[&id].group, Body::Notice(trimmed_gap()));
        let end = self.resident[&id].items()[count - 1].position;
        for id in self.with_previous(id) {
            self.note_removed(id, end).expect("it has been required");
            let mut items = self.resident.remove(&id).expect("it has been required").into_items();
            items.retain_mut(|item| {
                if item.position > end || is_spared(item) {
                    return true;
                }
                self.erased.extend(item.said().map(|_| item.position));
                item.body = gap.clone();
                item.position == end
            });
            self.resident.insert(id, Conversation::from_items(group, items));
            self.settle(id);
        }
    }

    /// A segment, after the one before it, which may hold its group's gap.
    fn with_previous(&self, id: SegmentId) -> impl Iterator<Item = SegmentId> + use<> {
        let earlier = self.ids(self.summaries[&id].group).iter().take_while(|it| **it != id);
        earlier.last().copied().filter(|it| self.is_alike(*it, id)).into_iter().chain([id])
    }

    /// Whether two segments are both of earlier history, or neither is.
    fn is_alike(&self, one: SegmentId, other: SegmentId) -> bool {
        let [one, other] = [one, other].map(|it| EARLIER.contains(&self.summaries[&it].first));
        one == other
    }
}

/// A segment as it is saved, and how much of that counts towards the limit.
pub(super) fn write_and_weigh(segment: &Conversation) -> (Vec<u8>, u64) {
    let (bytes, spared) =
        (stored::write_segment(segment), segment.items().iter().filter(|it| is_spared(it)));
    let counted = bytes.len() - spared.map(|it| encode(it).len()).sum::<usize>();
    (bytes, counted as u64)
}

fn age(items: &[Item]) -> Option<Age> {
    let is_logged = |item: &Item| item.said().is_some_and(|it| it.record.is_some());
    Age::of(items.iter().filter(|it| may_go(it)).map(|it| (it.position, it.time_ms, is_logged(it))))
}

fn is_spared(item: &Item) -> bool {
    matches!(&item.body, Body::Notice(kind) if is_kept(kind))
}

fn may_go(item: &Item) -> bool {
    !is_spared(item) && !matches!(&item.body, Body::Notice(kind) if *kind == trimmed_gap())
}
