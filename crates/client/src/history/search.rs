//! A search of every conversation, which needs only a few segments in memory at a time.

use std::cmp::Reverse;

use hawser_protocol::GroupId;

use super::{History, Missing};
use crate::conversation::Item;
use crate::timeline::Position;

/// How many segments it asks for at once.
const STEP: usize = 16;

/// A search that is under way. The history may change between its steps.
pub struct Search {
    words: String,
    limit: usize,
    /// The groups that are left. The last is being searched, backwards.
    groups: Vec<GroupId>,
    /// That group has been searched from here on.
    before: Position,
    /// How many hits it has had.
    found: usize,
    hits: Vec<(GroupId, Item)>,
}

impl Search {
    /// For the latest `limit` messages that hold all of these words.
    pub fn new(history: &History, words: &str, limit: usize) -> Self {
        let groups = history.groups.keys().copied().collect();
        Self { words: words.into(), limit, groups, before: Position::MAX, found: 0, hits: vec![] }
    }

    /// What it is for.
    pub fn words(&self) -> &str {
        &self.words
    }

    /// Must be given all that [is erased](super::Changes::erased) meanwhile.
    pub fn forget(&mut self, erased: &[Position]) {
        self.hits.retain(|(_, item)| !erased.contains(&item.position));
    }

    /// Goes on from where it stopped. The hits are abridged, and newest first.
    pub fn advance(&mut self, history: &History) -> Result<&[(GroupId, Item)], Missing> {
        while let Some(&group) = self.groups.last() {
            let ids = history.ids(group);
            let left = &ids[..ids.partition_point(|id| history.summaries[id].first < self.before)];
            let Some(id) = left.last().filter(|_| self.found < self.limit) else {
                self.groups.pop();
                (self.before, self.found) = (Position::MAX, 0);
                continue;
            };
            if history.segment(*id).is_err() {
                history.require(left.iter().rev().take(STEP).copied())?;
            }
            let hits = history.segment(*id)?.search(&self.words);
            for item in hits.filter(|it| it.position < self.before).take(self.limit - self.found) {
                self.hits.push((group, item.abridged()));
                self.found += 1;
            }
            self.hits.sort_by_key(|(_, item)| Reverse(item.time_ms));
            self.hits.truncate(self.limit);
            self.before = history.summaries[id].first;
        }
        Ok(&self.hits)
    }
}
