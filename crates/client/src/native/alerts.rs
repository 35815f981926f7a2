//! Following every group, for what is worth a notification.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hawser_protocol::GroupId;

use super::handle::Handle;
use super::store::Store;
use super::{Error, habits, reader};
use crate::conversation::{Conversation, amended_record};
use crate::habits::{Alert, Habits};
use crate::timeline::{Entry, Position};

/// Yields alerts in the timeline's order, by each group's habits at the time. Like a
/// [`Reader`](super::Reader) it waits for the whole of a backlog, and it tells of each message as
/// that reads at the backlog's end.
pub struct Alerts {
    handle: Handle,
    me: String,
    /// Alerts have been made up to `after`, and changes looked for up to `scanned`, of the entries
    /// up to `end`.
    after: Position,
    scanned: Position,
    end: Position,
    /// The changes among those entries, by the record that each is about.
    changes: BTreeMap<(GroupId, u64), Vec<(Position, Entry)>>,
    due: VecDeque<(GroupId, Alert)>,
}

impl Alerts {
    pub(super) fn new(handle: Handle, me: String, after: Position) -> Self {
        let (changes, due) = Default::default();
        Self { handle, me, after, scanned: after, end: after, changes, due }
    }

    /// The next alert. Dropping the future loses none, so it can be used in `select!`.
    pub async fn next(&mut self) -> Result<(GroupId, Alert), Error> {
        loop {
            if let Some(alert) = self.due.pop_front() {
                return Ok(alert);
            } else if self.scanned < self.end {
                self.scan_page().await?;
            } else if self.after < self.end {
                self.alert_page().await?;
            } else {
                self.changes.clear();
                self.end = reader::caught_up_past(&self.handle, None, self.end).await?;
            }
        }
    }

    async fn scan_page(&mut self) -> Result<(), Error> {
        let page = reader::page(&self.handle, None, self.scanned, self.end).await?;
        self.scanned = page.last().map_or(self.end, |(position, _)| *position);
        for (position, entry) in page {
            if let Some(record) = amended_record(&entry) {
                self.changes.entry((entry.group, record)).or_default().push((position, entry));
            }
        }
        Ok(())
    }

    async fn alert_page(&mut self) -> Result<(), Error> {
        let page = reader::page(&self.handle, None, self.after, self.end).await?;
        let groups = BTreeSet::from_iter(page.iter().map(|(_, entry)| entry.group));
        let load = move |store: &Store| {
            groups.into_iter().map(|group| Ok((group, habits::load(store, group)?))).collect()
        };
        let habits: BTreeMap<GroupId, Habits> = self.handle.read(load).await?;
        self.after = page.last().map_or(self.end, |(position, _)| *position);
        for (position, entry) in page {
            let Some(message) = entry.incoming() else { continue };
            let (group, mut conversation) = (entry.group, Conversation::new(entry.group));
            let changes = message.record.and_then(|record| self.changes.remove(&(group, record)));
            conversation.push(position, entry);
            for (position, change) in changes.unwrap_or_default() {
                conversation.push(position, change);
            }
            let alerts = habits[&group].alerts(&conversation, 0, &self.me);
            self.due.extend(alerts.map(|alert| (group, alert)));
        }
        Ok(())
    }
}
