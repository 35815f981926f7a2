//! Following every group, for what is worth a notification.

use std::collections::{BTreeMap, VecDeque};

use hawser_protocol::GroupId;

use super::handle::Handle;
use super::{Error, Reader, habits};
use crate::conversation::Conversation;
use crate::habits::Alert;
use crate::timeline::Position;

/// Yields alerts in the timeline's order, by each group's habits at the time.
pub struct Alerts {
    handle: Handle,
    reader: Reader,
    me: String,
    /// Entries that come together are folded first, so that what was taken back is not told of.
    burst: BTreeMap<GroupId, Conversation>,
    due: VecDeque<(GroupId, Alert)>,
}

impl Alerts {
    pub(super) fn new(handle: Handle, me: String, after: Position) -> Self {
        let reader = Reader::new(handle.clone(), None, after);
        Self { handle, reader, me, burst: BTreeMap::new(), due: VecDeque::new() }
    }

    /// The next alert. Dropping the future loses none, so it can be used in `select!`.
    pub async fn next(&mut self) -> Result<(GroupId, Alert), Error> {
        loop {
            while self.due.is_empty() && (self.burst.is_empty() || self.reader.has_more()) {
                let (position, entry) = self.reader.next().await?;
                let conversation = self.burst.entry(entry.group);
                conversation.or_insert_with_key(|it| Conversation::new(*it)).push(position, entry);
            }
            while let Some(first) = self.burst.first_entry() {
                let group = *first.key();
                let habits = self.handle.read(move |store| habits::load(store, group)).await?;
                self.due.extend(habits.alerts(&first.remove(), 0, &self.me).map(|it| (group, it)));
                self.due.make_contiguous().sort_by_key(|(_, alert)| alert.position);
            }
            if let Some(alert) = self.due.pop_front() {
                return Ok(alert);
            }
        }
    }
}
