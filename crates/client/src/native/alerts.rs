//! Following every group, for what is worth a notification.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, payload};

use super::handle::Handle;
use super::store::{End, Store};
use super::{Error, preferences, reader};
use crate::conversation::{Conversation, amended_record, mentions};
use crate::preferences::{Alert, GroupPreferences};
use crate::timeline::{Entry, Kind, Position};

/// Yields alerts in the timeline's order, by each group's preferences at the time. Like a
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
    /// Where those entries began.
    began: Position,
    /// The changes among those entries, by the record that each is about.
    changes: BTreeMap<(GroupId, u64), Vec<(Position, Entry)>>,
    due: VecDeque<(GroupId, Alert)>,
}

impl Alerts {
    pub(super) fn new(handle: Handle, me: String, after: Position) -> Self {
        let (changes, due) = Default::default();
        Self { handle, me, after, scanned: after, end: after, began: after, changes, due }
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
                self.began = self.end;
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
            groups.into_iter().map(|group| Ok((group, preferences::load(store, group)?))).collect()
        };
        let preferences: BTreeMap<GroupId, GroupPreferences> = self.handle.read(load).await?;
        let edits = page.iter().filter_map(|(_, entry)| mentioning_edit(entry, &self.me));
        let (edits, me, began, end) = (edits.collect(), self.me.clone(), self.began, self.end);
        let find = move |store: &Store| added_mentions(store, &edits, &me, began, end);
        let mut added = self.handle.read(find).await?;
        self.after = page.last().map_or(self.end, |(position, _)| *position);
        for (position, entry) in page {
            let alert =
                added.remove(&position).filter(|_| position > preferences[&entry.group].read);
            self.due.extend(alert.map(|alert| (entry.group, alert)));
            let Some(message) = entry.incoming() else { continue };
            let (group, mut conversation) = (entry.group, Conversation::new(entry.group));
            let changes = message.record.and_then(|record| self.changes.remove(&(group, record)));
            conversation.push(position, entry);
            for (position, change) in changes.unwrap_or_default() {
                conversation.push(position, change);
            }
            let alerts = preferences[&group].alerts(&conversation, 0, &self.me);
            self.due.extend(alerts.map(|alert| (group, alert)));
        }
        Ok(())
    }
}

/// The message that this entry edits, if the new words mention `me`.
fn mentioning_edit(entry: &Entry, me: &str) -> Option<(GroupId, u64)> {
    match Payload::parse(&entry.incoming()?.payload)?.kind? {
        payload::Kind::Edit(edit) if mentions(&edit.body, me) => Some((entry.group, edit.record)),
        _ => None,
    }
}

/// An alert for each of these messages that is no later than `began`, and to which an edit has
/// added a mention, by that edit's position. The store has no index of records, so this reads their
/// groups' timelines.
fn added_mentions(
    store: &Store,
    messages: &BTreeSet<(GroupId, u64)>,
    me: &str,
    began: Position,
    end: Position,
) -> Result<BTreeMap<Position, Alert>, Error> {
    let mut alerts = BTreeMap::new();
    for group in BTreeSet::from_iter(messages.iter().map(|(group, _)| *group)) {
        let is_wanted =
            |record: Option<u64>| record.is_some_and(|it| messages.contains(&(group, it)));
        let (mut conversation, mut edits, mut after) =
            (Conversation::new(group), BTreeMap::new(), 0);
        while after < end {
            let page = store.entries(Some(group), after + 1..end + 1, End::Oldest, reader::PAGE)?;
            after = page.last().map_or(end, |(position, _)| *position);
            for (at, entry) in page {
                if is_wanted(amended_record(&entry)) {
                    edits.extend(conversation.push_change(at, entry, me).map(|it| (it, at)));
                } else if matches!(&entry.kind, Kind::Message(it) if at <= began && is_wanted(it.record))
                {
                    conversation.push(at, entry);
                }
            }
        }
        for alert in
            GroupPreferences::default().alerts(&conversation, 0, me).filter(|it| it.mention)
        {
            let edit = edits.get(&alert.position);
            alerts.extend(edit.map(|&position| (position, Alert { position, ..alert })));
        }
    }
    Ok(alerts)
}
