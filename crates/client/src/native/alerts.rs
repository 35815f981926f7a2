//! Following every group, for what is worth a notification.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hawser_chat::conversation::{Conversation, amended_record, mentions};
use hawser_chat::preferences::{Alert, GroupPreferences};
use hawser_chat::timeline::{Entry, Position};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

use super::handle::Handle;
use super::store::preferences::{self, Mark};
use super::store::{Amendments, End, Messages, Store};
use super::{Error, catch_up, reader};

/// Yields alerts in the timeline's order, by each group's preferences at the time. Like a
/// [`Reader`](super::Reader) it waits for the whole of a backlog, and it tells of each message as
/// that reads at the backlog's end.
pub struct Alerts {
    handle: Handle,
    me: String,
    in_order: Pass,
    /// Goes on from there while any backlog is under way, without those groups.
    early: Pass,
    /// The groups of which that pass has told since it was last extended.
    told_early: BTreeSet<GroupId>,
}

#[derive(Default)]
struct Pass {
    /// Alerts have been made up to `after`, of the entries from just after `began` up to `end`.
    after: Position,
    began: Position,
    end: Position,
    skipped: BTreeSet<GroupId>,
    /// Whether what is up to a group's [`Mark::NotifiedEarly`] has been told of.
    heeds_marks: bool,
    due: VecDeque<(GroupId, Alert)>,
}

impl Alerts {
    pub(super) fn new(handle: Handle, me: String, after: Position) -> Self {
        Self {
            handle,
            me,
            in_order: Pass::at(after),
            early: Pass::at(after),
            told_early: BTreeSet::new(),
        }
    }

    /// The next alert. Dropping the future loses none, so it can be used in `select!`.
    pub async fn next(&mut self) -> Result<(GroupId, Alert), Error> {
        loop {
            if let Some(alert) = self.in_order.next(&self.handle, &self.me).await? {
                return Ok(alert);
            }
            let end = reader::caught_up_past(&self.handle, None, self.in_order.end).await?;
            self.catch_up(end);
        }
    }

    /// The same, but no group waits for another's backlog. An alert that overtakes one comes with
    /// `true`, and comes again in its turn. Each group's alerts are in order both times. Set the group's
    /// [`Mark::NotifiedEarly`] after telling of such an alert, and skip any that is not beyond that.
    pub async fn next_or_early(&mut self) -> Result<(GroupId, Alert, bool), Error> {
        loop {
            for (pass, is_early) in [(&mut self.in_order, false), (&mut self.early, true)] {
                pass.heeds_marks = true;
                if let Some((group, alert)) = pass.next(&self.handle, &self.me).await? {
                    self.told_early.extend(is_early.then_some(group));
                    return Ok((group, alert, is_early));
                }
            }
            self.mark_early_pass().await?;
            let (in_order, early) = (self.in_order.end, self.early.end);
            let news = self.handle.read_until(move |store| {
                let (end, behind) = catch_up::newest(store)?;
                Ok((end > if behind.is_empty() { in_order } else { early })
                    .then_some((end, behind)))
            });
            let (end, behind) = news.await?;
            if behind.is_empty() {
                self.catch_up(end);
            } else {
                self.early.extend_to(end);
                self.early.skipped.extend(behind);
            }
        }
    }

    /// Moves the marks past the edits that were told of along with their messages.
    async fn mark_early_pass(&mut self) -> Result<(), Error> {
        while let Some(&group) = self.told_early.first() {
            let (note, end) = (Mark::NotifiedEarly(group).note(), self.early.end);
            self.handle.read(move |store| store.set_note(&note, end)).await?;
            self.told_early.remove(&group);
        }
        Ok(())
    }

    fn catch_up(&mut self, end: Position) {
        self.in_order.extend_to(end);
        self.early = Pass::at(end);
    }
}

impl Pass {
    fn at(after: Position) -> Self {
        Self { after, began: after, end: after, ..Self::default() }
    }

    fn extend_to(&mut self, end: Position) {
        (self.began, self.end) = (self.end, end);
    }

    async fn next(&mut self, handle: &Handle, me: &str) -> Result<Option<(GroupId, Alert)>, Error> {
        while self.due.is_empty() && self.after < self.end {
            self.alert_page(handle, me.into()).await?;
        }
        Ok(self.due.pop_front())
    }

    async fn alert_page(&mut self, handle: &Handle, me: String) -> Result<(), Error> {
        let (skipped, began, after, end) = (self.skipped.clone(), self.began, self.after, self.end);
        let heeds_marks = self.heeds_marks;
        let read = move |store: &Store| {
            store.messages(|messages| {
                let page = store.entries(None, after + 1..end + 1, End::Oldest, reader::PAGE)?;
                let (last, mut alerts) = (page.last().map_or(end, |it| it.0), Vec::new());
                let groups = BTreeSet::from_iter(page.iter().map(|(_, entry)| entry.group));
                let load = |group| Ok((group, preferences::load(store, group)?));
                let preferences =
                    groups.into_iter().map(load).collect::<Result<BTreeMap<_, _>, Error>>()?;
                for (position, entry) in page {
                    let (group, preferences) = (entry.group, preferences[&entry.group]);
                    let alert = match mentioning_edit(&entry, &me) {
                        _ if position <= preferences.read || skipped.contains(&group) => None,
                        Some(record) => {
                            // A later message that is unread is told of by itself, with its edits.
                            let early = store.note(&Mark::NotifiedEarly(group).note())?;
                            let early = early.filter(|_| heeds_marks).unwrap_or(0);
                            let told = began.max(preferences.read).max(early);
                            added_mention(messages, group, record, &me, told)?
                                .filter(|it| it.position == position)
                        }
                        None => new_message(messages, position, entry)?
                            .and_then(|it| preferences.alerts(&it, 0, &me).next()),
                    };
                    alerts.extend(alert.map(|alert| (group, alert)));
                }
                Ok((last, alerts.into()))
            })
        };
        (self.after, self.due) = handle.read(read).await?;
        Ok(())
    }
}

/// This entry with its last edit, if it is another device's message.
fn new_message(
    messages: &mut Messages,
    position: Position,
    entry: Entry,
) -> Result<Option<Conversation>, Error> {
    let Some(message) = entry.incoming().filter(|_| amended_record(&entry).is_none()) else {
        return Ok(None);
    };
    let mut conversation = Conversation::new(entry.group);
    let entries = match message.record {
        Some(record) => messages.entries_about(entry.group, record, Amendments::LastEdit)?,
        None => [(position, entry)].into(),
    };
    for (position, entry) in entries {
        conversation.push(position, entry);
    }
    Ok(Some(conversation))
}

/// The record of the message that this entry edits, if the new words may mention `me`.
fn mentioning_edit(entry: &Entry, me: &str) -> Option<u64> {
    let payload = Payload::parse(&entry.incoming()?.payload)?;
    payload.traits().new_words().filter(|(_, words)| mentions(words, me)).map(|(record, _)| record)
}

/// An alert at the position of the edit that last added a mention to a message, if that is no later
/// than `told` and still has it.
fn added_mention(
    messages: &mut Messages,
    group: GroupId,
    record: u64,
    me: &str,
    told: Position,
) -> Result<Option<Alert>, Error> {
    let mut entries = messages.entries_about(group, record, Amendments::AllEdits)?.into_iter();
    let Some((position, message)) = entries.next().filter(|it| it.0 <= told) else {
        return Ok(None);
    };
    let (mut conversation, mut added) = (Conversation::new(group), None);
    conversation.push(position, message);
    for (position, edit) in entries {
        added = conversation.push_change(position, edit, me).and(Some(position)).or(added);
    }
    let alert = GroupPreferences::default().alerts(&conversation, 0, me).find(|it| it.mention);
    Ok(alert.zip(added).map(|(alert, position)| Alert { position, ..alert }))
}
