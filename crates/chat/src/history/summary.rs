//! What is known of a segment that is not in memory.

use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::Reminders;
use crate::conversation::{Clock, Conversation, Item};
use crate::history_limit::Age;
use crate::preferences::{GroupPreferences, Unread};
use crate::timeline::Position;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) group: GroupId,
    pub(super) items: usize,
    pub(super) first: Position,
    pub(super) last: Position,
    /// The lowest and the highest of its messages' records that are above all of earlier segments.
    /// So delayed messages make no ranges overlap. Only those of earlier history may overlap others.
    pub(super) records: Option<(u64, u64)>,
    /// Its other messages' records, in order.
    pub(super) late: Vec<u64>,
    /// When something in it that has been shown next disappears.
    pub(super) expiry_ms: Option<u64>,
    /// Its items up to here have been read.
    pub(super) read: Position,
    pub(super) unread: Unread,
    /// Its last item, abridged, if it is its group's last segment or is of earlier history.
    pub(super) latest: Option<Box<Item>>,
    /// When something unshown next disappears. Release 0.1.0 [stored](super::stored) nothing from here on.
    pub(super) unshown_expiry_ms: Option<u64>,
    pub(super) reminders: Reminders,
    /// How much of it counted towards the limit when it was last saved.
    pub(super) bytes: u64,
    /// The age of what it can lose to the limit, if anything, once that has been looked up.
    #[serde(skip)]
    pub(super) age: Option<Option<Age>>,
}

impl Summary {
    /// The segment must not be empty. `before` is the highest record in the segments before it.
    pub(super) fn of(
        group: GroupId,
        segment: &Conversation,
        before: Option<u64>,
        read: Position,
        me: &str,
        has_latest: bool,
    ) -> Self {
        let items = segment.items();
        let last = &items[items.len() - 1];
        let [expiry_ms, unshown_expiry_ms] = segment.next_expiries_ms();
        let mut summary = Self {
            group,
            items: items.len(),
            first: items[0].position,
            last: last.position,
            records: None,
            late: Vec::new(),
            expiry_ms,
            unshown_expiry_ms,
            reminders: Reminders::default(),
            bytes: 0,
            age: None,
            read,
            unread: GroupPreferences { read, ..GroupPreferences::default() }.unread(segment, me),
            latest: has_latest.then(|| Box::new(last.preview())),
        };
        for record in items.iter().filter_map(|item| item.said()?.record) {
            match before.is_some_and(|before| record <= before) {
                true => summary.late.push(record),
                false => summary.cover(Some(record)),
            }
        }
        summary.late.sort_unstable();
        summary
    }

    pub(super) fn highest(&self) -> Option<u64> {
        self.records.map(|(_, high)| high).max(self.late.last().copied())
    }

    pub(super) fn cover(&mut self, record: Option<u64>) {
        if let Some(record) = record {
            let (low, high) = self.records.unwrap_or((record, record));
            self.records = Some((low.min(record), high.max(record)));
        }
    }

    /// Whether it may hold the message in this record.
    pub(super) fn covers(&self, record: u64) -> bool {
        self.records.is_some_and(|(low, high)| (low..=high).contains(&record))
            || self.late.binary_search(&record).is_ok()
    }

    /// What the clock will show when something in it next disappears.
    pub(super) fn due_ms(&self, clock: Clock) -> Option<u64> {
        let unshown_ms = self.unshown_expiry_ms.and_then(|it| it.checked_add(clock.lead_ms()));
        self.expiry_ms.into_iter().chain(unshown_ms).min()
    }

    pub(super) fn is_due(&self, clock: Clock) -> bool {
        self.due_ms(clock).is_some_and(|time_ms| time_ms <= clock.now_ms)
    }
}
