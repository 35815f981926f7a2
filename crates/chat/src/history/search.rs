//! A search of every conversation, which needs only a few segments in memory at a time.

use std::cmp::Reverse;
use std::collections::VecDeque;

use hawser_protocol::GroupId;
use hawser_protocol::text::search_key;

use super::{History, Missing};
use crate::conversation::{Body, Item, Words};
use crate::timeline::Position;

/// How many segments it asks for at once.
const STEP: usize = 16;
/// A hit's words are cut so that its match ends within about this many characters.
const LEAD_CHARS: usize = 40;
/// A match is looked for in windows of twice this many bytes, which overlap by half.
const WINDOW_BYTES: usize = 512;

/// A search that is under way. The history may change between its steps.
pub struct Search {
    words: String,
    limit: usize,
    /// The groups that are left. They take turns, so that a long one hides no other's hits.
    groups: VecDeque<Progress>,
    hits: Vec<(GroupId, Item)>,
}

/// How far one group has been searched, backwards.
struct Progress {
    group: GroupId,
    /// It has been searched from here on.
    before: Position,
    /// How many hits it has had.
    found: usize,
}

impl From<GroupId> for Progress {
    fn from(group: GroupId) -> Self {
        Self { group, before: Position::MAX, found: 0 }
    }
}

impl Search {
    /// For the latest `limit` messages that hold all of these words.
    pub fn new(history: &History, words: &str, limit: usize) -> Self {
        let groups = history.groups.keys().copied().map(Progress::from).collect();
        Self { words: words.into(), limit, groups, hits: vec![] }
    }

    /// The same, in one group alone.
    pub fn within(self, group: GroupId) -> Self {
        Self { groups: [group.into()].into(), ..self }
    }

    /// What it is for.
    pub fn words(&self) -> &str {
        &self.words
    }

    /// The hits so far.
    pub fn hits(&self) -> &[(GroupId, Item)] {
        &self.hits
    }

    /// Must be given all that [is erased](super::Changes::erased) meanwhile.
    pub fn forget(&mut self, erased: &[Position]) {
        self.hits.retain(|(_, item)| !erased.contains(&item.position));
    }

    /// Goes on from where it stopped. The hits are abridged around their matches, and newest first.
    pub fn advance(&mut self, history: &History) -> Result<&[(GroupId, Item)], Missing> {
        let mut has_moved = false;
        while let Some(Progress { group, before, found }) = self.groups.front_mut() {
            let (group, ids) = (*group, history.ids(*group));
            let left = &ids[..ids.partition_point(|id| history.summaries[id].first < *before)];
            let Some(id) = left.last().filter(|_| *found < self.limit) else {
                self.groups.pop_front();
                has_moved = false;
                continue;
            };
            if history.segment(*id).is_err() {
                if std::mem::take(&mut has_moved) {
                    self.groups.rotate_left(1);
                    continue;
                }
                history.require(left.iter().rev().take(STEP).copied())?;
            }
            let hits = history.segment(*id)?.search(&self.words);
            for item in hits.filter(|it| it.position < *before).take(self.limit - *found) {
                self.hits.push((group, excerpt(item, &self.words)));
                *found += 1;
            }
            self.hits.sort_by_key(|(_, item)| Reverse(item.time_ms));
            self.hits.truncate(self.limit);
            (*before, has_moved) = (history.summaries[id].first, true);
        }
        Ok(&self.hits)
    }
}

/// A message, from a little before the first of these words that its text holds.
fn excerpt(item: &Item, words: &str) -> Item {
    let mut item = item.clone();
    if let Body::MessageView(said) = &mut item.body
        && let Words::Text(text) = &mut said.words
    {
        let end = search_key(words).split_whitespace().find_map(|word| match_end(text, word));
        let lead = end.and_then(|end| text[..end].char_indices().nth_back(LEAD_CHARS));
        if let Some((start, _)) = lead {
            let mut next = text[start..].char_indices().take(LEAD_CHARS / 4);
            let space = next.find(|(_, it)| it.is_whitespace()).map_or(0, |(at, _)| at);
            *text = format!("…{}", text[start + space..].trim_start());
        } else if let (None, Some(file)) = (end, &said.file) {
            *text = format!("{}: {text}", file.safe_name());
            text.truncate(text.trim_end_matches(": ").len());
        }
    }
    item.abridged()
}

/// Where the first match of a search key ends. A key has other offsets than its text, so this
/// bisects the text.
fn match_end(text: &str, key: &str) -> Option<usize> {
    let holds = |start, end| search_key(&text[start..end]).contains(key);
    let window = |at| [at, at + 2 * WINDOW_BYTES].map(|it| text.floor_char_boundary(it));
    let mut windows = (0..text.len()).step_by(WINDOW_BYTES).map(window);
    let [start, end] = windows.find(|[start, end]| holds(*start, *end))?;
    let ends = Vec::from_iter((start..=end).filter(|it| text.is_char_boundary(*it)));
    ends.get(ends.partition_point(|end| !holds(start, *end))).copied()
}
